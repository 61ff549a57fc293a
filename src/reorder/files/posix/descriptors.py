"""Makes the program's temporary files follow a rename over their paths.

The libraries write a file in place, so programs write to NamedTemporaryFile().name and read the file object.
"""

import fcntl
import os
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress


def _get_inode(file: str | int) -> tuple[int, int] | None:
    with suppress(OSError):
        status = os.stat(file)
        return status.st_dev, status.st_ino
    return None


def _is_temporary_file(descriptor: int) -> bool:
    """tempfile opens with O_NOFOLLOW. Any other handle of a non-empty file may be reading its contents."""
    with suppress(OSError):
        flags = fcntl.fcntl(descriptor, fcntl.F_GETFL)
        is_writable = flags & os.O_ACCMODE != os.O_RDONLY
        return is_writable and (bool(flags & os.O_NOFOLLOW) or not os.fstat(descriptor).st_size)
    return False


def _reopen_descriptor(descriptor: int, path: str) -> None:
    """O_NOFOLLOW makes the descriptor follow later writes too."""
    flags = fcntl.fcntl(descriptor, fcntl.F_GETFL) & (os.O_ACCMODE | os.O_APPEND | os.O_SYNC)
    replacement = os.open(path, flags | os.O_NOFOLLOW)
    try:
        os.lseek(replacement, os.lseek(descriptor, 0, os.SEEK_CUR), os.SEEK_SET)
        os.dup2(replacement, descriptor, os.get_inheritable(descriptor))
    finally:
        os.close(replacement)


@contextmanager
def reopen_temporary_files(paths: Iterable[str]) -> Iterator[None]:
    """The block replaces or removes the files at paths, unless it raises."""
    paths_by_inode = {
        inode: path for path in paths if not os.path.islink(path) and (inode := _get_inode(path))
    }
    descriptors = map(int, os.listdir("/proc/self/fd") if paths_by_inode else ())
    inodes = {descriptor: _get_inode(descriptor) for descriptor in filter(_is_temporary_file, descriptors)}
    yield
    for descriptor, inode in inodes.items():
        if (
            inode in paths_by_inode
            and inode == _get_inode(descriptor)
            and os.path.isfile(paths_by_inode[inode])
        ):
            _reopen_descriptor(descriptor, paths_by_inode[inode])
