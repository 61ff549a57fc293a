"""Makes files, and the directory entries that lead to them, survive a power loss."""

import errno
import os
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

LOCK_FILE_NAME = "process.lock"

ownership_checks: list[Callable[[], None]] = []
"""In a server, kills the process if another cluster has taken over its data directory."""


def check_ownership() -> None:
    """Call this before a change of the data directory, and again before its acknowledgement.

    The descriptors and the names that the change uses must exist before the call. See deploy.fencing.
    """
    for check in ownership_checks:
        check()


def create_private_directory(directory: Path) -> None:
    """Path.mkdir would give the missing parents the mode of the umask."""
    if not directory.parent.exists():
        create_private_directory(directory.parent)
    directory.mkdir(mode=0o700, exist_ok=True)


def sync_path(path: str | os.PathLike[str]) -> None:
    """Make the contents of a file, or the entries of a directory, durable."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def sync_ancestors(path: str | os.PathLike[str]) -> None:
    """Make the name of path durable, and those of its ancestors, which may be new too.

    The fsync of a file covers neither. An ancestor that this user cannot read was not created by this user.
    """
    parent = Path(path).absolute().parent.resolve()
    sync_path(parent)
    device = parent.stat().st_dev
    for directory in parent.parents:
        with suppress(PermissionError):
            if directory.stat().st_dev != device or not os.access(directory, os.W_OK):
                return
            sync_path(directory)


def read_lock_times(directory: Path) -> tuple[int, int] | None:
    """This must not open the lock file: closing any descriptor of it releases the lock of this process."""
    try:
        status = (directory / LOCK_FILE_NAME).stat()
    except FileNotFoundError:
        return None
    return status.st_mtime_ns, status.st_ctime_ns


def make_descriptor_check(directory: Path, descriptor: int) -> Callable[[], None]:
    """Return a function that raises OSError unless directory is still the one that descriptor refers to.

    A remount can change st_dev and st_ino. The times of the lock file then identify the directory: each
    server writes that file when it starts, and a copy of it has another st_ctime_ns.
    """
    initial_status, lock_times = os.fstat(descriptor), read_lock_times(directory)

    def check_directory() -> None:
        status = directory.stat()
        if status.st_dev == initial_status.st_dev:
            is_same = status.st_ino == initial_status.st_ino
        else:
            is_same = lock_times is not None and read_lock_times(directory) == lock_times
        if not is_same:
            raise OSError(errno.ESTALE, f"directory={directory} was replaced after this server started")

    return check_directory


def make_directory_check(directory: Path) -> Callable[[], None]:
    """Combine check_ownership with make_descriptor_check. The descriptor stays open until the exit."""
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    check_descriptor = make_descriptor_check(directory.resolve(), os.open(directory, os.O_PATH))

    def check_directory() -> None:
        check_ownership()
        check_descriptor()

    return check_directory
