"""File system calls that the standard library lacks."""

import ctypes
import os
import shutil

from reorder.durability import sync_path

_AT_FDCWD = -100
_RENAME_EXCHANGE = 2
_libc = ctypes.CDLL(None, use_errno=True)


def sync_tree(path: str) -> None:
    """Make a file, or a directory and everything in it, durable."""
    for directory, subdirectory_names, file_names in os.walk(path):
        for name in (*file_names, *subdirectory_names):
            sync_path(os.path.join(directory, name))
    sync_path(path)


def link_tree(source: str, destination: str) -> None:
    """Copy a directory with hard links. The copy may be changed only by replacing or removing its files."""
    shutil.copytree(source, destination, copy_function=_link_file)


def _link_file(source: str, destination: str) -> None:
    try:
        os.link(source, destination)
    except OSError:
        # The file belongs to another user, or is reached by a symbolic link to another file system.
        shutil.copy2(source, destination)


def exchange_paths(first: str, second: str) -> None:
    """Swap two paths atomically. Raises OSError with EINVAL on a file system that cannot, such as NFS."""
    if _libc.renameat2(_AT_FDCWD, os.fsencode(first), _AT_FDCWD, os.fsencode(second), _RENAME_EXCHANGE):
        error_number = ctypes.get_errno()
        raise OSError(error_number, os.strerror(error_number), first, None, second)
