"""Makes the pending file operations of a data directory's previous owner harmless.

A server calls durability.check_ownership before it changes a file, but may be paused between the two. It
then holds a descriptor or a name from before the takeover. So each file that is written in place gets a
new inode, and each that is renamed or deleted gets a new name.
"""

import errno
import os
import secrets
import shutil
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from reorder.consensus.disk import LOG_FILE_NAME, NEW_LOG_PATTERN
from reorder.durability import sync_path
from reorder.errors import ClusterError
from reorder.node.disk_identity import IDENTITY_FILE_NAMES
from reorder.storage.segment import rename_segments

_MARKER_PATTERN = "takeover-*"
_NEW_CONNECTION_FILE_PATTERN = ".connection.json.????????"
"""Matches the temporary files of write_connection_file."""


def request_fencing(directory: Path) -> None:
    """Call this before the removal of the lease. A marker outlasts a crash of the new owner."""
    try:
        (directory / _MARKER_PATTERN.replace("*", secrets.token_hex(8))).touch(0o600)
    except OSError as error:
        raise _make_takeover_error(directory, error) from error


def fence_previous_owners(directory: Path, check_lease: Callable[[], None]) -> None:
    """Has no effect without request_fencing. check_lease raises once this process has lost directory too."""
    if not (marker_paths := list(directory.glob(_MARKER_PATTERN))):
        return
    for pattern in (f"*/{NEW_LOG_PATTERN}", f"*/blocks/{NEW_LOG_PATTERN}", _NEW_CONNECTION_FILE_PATTERN):
        for path in list(directory.glob(pattern)):
            with _skip_failed_disk(directory):
                path.unlink(missing_ok=True)
    for name in (LOG_FILE_NAME, *(f"blocks/{name}" for name in IDENTITY_FILE_NAMES)):
        for path in list(directory.glob(f"*/{name}")):
            with _skip_failed_disk(directory):
                _replace_inode(path, check_lease)
    for block_directory in directory.glob("*/blocks"):
        with _skip_failed_disk(directory):
            rename_segments(block_directory, check_lease)
    check_lease()
    for path in marker_paths:
        path.unlink(missing_ok=True)


def _make_takeover_error(directory: Path, error: OSError) -> ClusterError:
    return ClusterError(
        f"cannot take over data_directory={directory} from its previous owner, which may only be paused: "
        f"{error}. The data is intact; make the directory writable or free some space, and start again"
    )


@contextmanager
def _skip_failed_disk(directory: Path) -> Iterator[None]:
    """The failed disk of one server must not prevent a start. A full one still accepts an overwrite."""
    try:
        yield
    except OSError as error:
        if error.errno in (errno.ENOSPC, errno.EDQUOT):
            raise _make_takeover_error(directory, error) from error


def _replace_inode(path: Path, check_lease: Callable[[], None]) -> None:
    copy_path = path.with_name(NEW_LOG_PATTERN.replace("*", f".{secrets.token_hex(8)}"))
    try:
        shutil.copy(path, copy_path)
        sync_path(copy_path)
        check_lease()
        os.replace(copy_path, path)
    finally:
        copy_path.unlink(missing_ok=True)
    sync_path(path.parent)
