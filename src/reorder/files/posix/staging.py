"""Builds a file or directory beside its target, and publishes it with one rename.

An attempt owns the directory .NAME.reorder-TOKEN beside the target NAME:

    lock        held with flock while the attempt is alive
    temporary/  files that are still being written
    staged      the new contents
    previous    the old contents, between the two renames of a file system without an atomic exchange
"""

import errno
import fcntl
import glob
import os
import secrets
import shutil
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from reorder.durability import sync_ancestors, sync_path
from reorder.files.posix.filesystem import exchange_paths

_DISCARDED_SUFFIX = ".discarded"


class Attempt:
    """One try at writing target."""

    def __init__(self, target: str, directory: str) -> None:
        self.target = target
        self.directory = directory
        self.staged_path = os.path.join(directory, "staged")
        self.temporary_directory = os.path.join(directory, "temporary")
        self.lock_path = os.path.join(directory, "lock")
        self._previous_path = os.path.join(directory, "previous")
        self._target_identity = _get_identity(target)

    def publish(self) -> None:
        """Replace target with staged_path, whose contents the caller has made durable."""
        if _get_identity(self.target) != self._target_identity:
            raise FileExistsError(
                f"another writer changed {self.target} during this write, which was discarded"
            )
        if self._target_identity is not None:
            shutil.copymode(self.target, self.staged_path)
        if os.path.isdir(self.target):
            self._exchange_directories()
        else:
            os.rename(self.staged_path, self.target)
        sync_ancestors(self.target)

    def _exchange_directories(self) -> None:
        try:
            exchange_paths(self.staged_path, self.target)
        except OSError as error:
            if error.errno not in (errno.EINVAL, errno.ENOSYS, errno.EOPNOTSUPP):
                raise
            os.rename(self.target, self._previous_path)
            os.rename(self.staged_path, self.target)

    def discard(self) -> None:
        """Undo a publication that stopped between its two renames, and remove the directory."""
        is_interrupted = os.path.exists(self._previous_path) and os.path.exists(self.staged_path)
        if is_interrupted and not os.path.exists(self.target):
            os.rename(self._previous_path, self.target)
            sync_path(os.path.dirname(self.target))
        # After this rename, neither a late task nor a live writer can use a partly removed tree.
        with suppress(FileNotFoundError):
            os.rename(self.directory, self.directory + _DISCARDED_SUFFIX)
        shutil.rmtree(self.directory + _DISCARDED_SUFFIX, ignore_errors=True)


def _get_identity(path: str) -> int | None:
    return os.stat(path).st_ino if os.path.exists(path) else None


def _get_attempt_prefix(target: str) -> str:
    parent, name = os.path.split(target)
    return os.path.join(parent, f".{name}.reorder-")


def resolve_path(path: str | os.PathLike[str]) -> str:
    """Return the absolute path without symbolic links, which names the same file for every process."""
    if not isinstance(path, str | os.PathLike):
        raise TypeError(f"path must be a str or os.PathLike, not {type(path).__name__}")
    if "://" in os.fspath(path):
        raise ValueError(f"path={path!r} is a URL; a path on a file system that all nodes share is required")
    if not os.fspath(path):
        raise ValueError("path is empty")
    return os.path.realpath(os.path.expanduser(path))


def recover_target(target: str) -> None:
    """Discard the attempts whose writers have died, and restore target if one of them moved it aside."""
    for directory in glob.glob(glob.escape(_get_attempt_prefix(target)) + "*"):
        if directory.endswith(_DISCARDED_SUFFIX):
            shutil.rmtree(directory, ignore_errors=True)
            continue
        attempt = Attempt(target, directory)
        # An OSError means that the writer is alive, or that this process cannot tell.
        with suppress(OSError), open(attempt.lock_path, "r+b") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            attempt.discard()


@contextmanager
def begin_attempt(target: str) -> Iterator[Attempt]:
    """Yield a new attempt. target is unchanged unless the block calls its publish method."""
    recover_target(target)
    attempt = Attempt(target, _get_attempt_prefix(target) + secrets.token_hex(8))
    os.makedirs(attempt.temporary_directory)
    try:
        unlocked_path = os.path.join(attempt.temporary_directory, "lock")
        with open(unlocked_path, "xb") as lock_file:
            # Without flock (some Lustre mounts), lock_path is absent, so recovery skips this.
            with suppress(OSError):
                fcntl.flock(lock_file, fcntl.LOCK_EX)
                os.rename(unlocked_path, attempt.lock_path)
            yield attempt
    finally:
        attempt.discard()
