"""Makes files, and the directory entries that lead to them, survive a power loss."""

import errno
import os
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path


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


def check_same_directory(directory: Path, descriptor: int) -> None:
    """Raise OSError unless directory is still the one that descriptor refers to."""
    if not os.path.samestat(directory.stat(), os.fstat(descriptor)):
        raise OSError(errno.ESTALE, f"directory={directory} was replaced after this server started")


def make_directory_check(directory: Path) -> Callable[[], None]:
    """Return check_same_directory for the present directory. Its descriptor stays open until the exit."""
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    return partial(check_same_directory, directory.resolve(), os.open(directory, os.O_PATH))
