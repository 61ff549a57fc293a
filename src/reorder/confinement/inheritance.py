"""Finds what a fork shares with its parent, descriptors and shared mappings, and gives it private copies."""

import ctypes
import fcntl
import mmap
import os
import re
import stat
import sys
from contextlib import suppress
from typing import NamedTuple

CHECKED_OPEN_FLAGS = os.O_DSYNC | os.O_NOCTTY
"""Marks an open that open_regular_file has checked. Both flags do nothing on a read-only regular file."""

_MREMAP_MAYMOVE_FIXED = 3
_SHARED_WRITABLE_MAPPING = re.compile(rb"\n([0-9a-f]+)-([0-9a-f]+) .w.s \S+ \S+ \S+ *(.*)")

libc = ctypes.PyDLL(None, use_errno=True)
"""Calls through PyDLL keep the GIL."""
libc.mmap.restype = libc.mremap.restype = ctypes.c_void_p


class OpenDescriptor(NamedTuple):
    number: int
    is_readable: bool
    offset: int | None
    """Position in a regular file that has content. None for any other object."""


class SharedMapping(NamedTuple):
    address: int
    nbytes: int
    path: bytes


def open_regular_file(path: str | bytes, flags: int = os.O_RDONLY) -> int:
    """Open path such that the filter of the fork allows it if it is a regular file with content.

    Opening or reading a FIFO, a device or an empty file such as /proc/kmsg can have an effect.
    """
    status = os.stat(path)
    is_regular = stat.S_ISREG(status.st_mode) and status.st_size > 0
    return os.open(path, flags | CHECKED_OPEN_FLAGS if is_regular else flags)


def get_console_descriptors() -> set[int]:
    numbers = {1, 2}
    for stream in (sys.stdout, sys.stderr):
        with suppress(AttributeError, OSError, ValueError):
            numbers.add(stream.fileno())
    return numbers


def list_descriptors() -> list[OpenDescriptor]:
    descriptors = []
    for number in map(int, os.listdir("/proc/self/fd")):
        # The descriptor of the listing itself is closed by now, and other threads may have closed more.
        with suppress(OSError):
            is_readable = fcntl.fcntl(number, fcntl.F_GETFL) & os.O_ACCMODE != os.O_WRONLY
            offset = None
            with suppress(OSError):
                status = os.fstat(number)
                if is_readable and stat.S_ISREG(status.st_mode) and status.st_size > 0:
                    offset = os.lseek(number, 0, os.SEEK_CUR)
            descriptors.append(OpenDescriptor(number, is_readable, offset))
    return descriptors


def reopen_regular_files(descriptors: list[OpenDescriptor], parent_pid: int) -> None:
    """Give each of the parent's readable files a read-only descriptor with an offset of its own."""
    for number, _, offset in descriptors:
        if offset is not None:
            with suppress(OSError):
                reopened = open_regular_file(f"/proc/{parent_pid}/fd/{number}")
                os.lseek(reopened, offset, os.SEEK_SET)
                os.dup2(reopened, number)
                os.close(reopened)


def list_writable_shared_mappings() -> list[SharedMapping]:
    with open(os.open("/proc/self/maps", os.O_RDONLY | CHECKED_OPEN_FLAGS), "rb", buffering=0) as file:
        text = b"\n" + file.read()
    return [
        SharedMapping(int(start, 16), int(stop, 16) - int(start, 16), path)
        for start, stop, path in _SHARED_WRITABLE_MAPPING.findall(text)
    ]


def copy_semaphores(mappings: list[SharedMapping]) -> None:
    """Replace each POSIX semaphore, such as tqdm's lock, with a private writable copy."""
    for address, nbytes, path in mappings:
        if path.startswith(b"/dev/shm/sem."):
            size, target = ctypes.c_size_t(nbytes), ctypes.c_void_p(address)
            protection, flags = mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS
            copy = ctypes.c_void_p(libc.mmap(None, size, protection, flags, -1, ctypes.c_long(0)))
            # Unlike a direct read, this fails without a signal on a mapping that the fork did not inherit.
            if libc.mprotect(target, size, mmap.PROT_READ) == 0:
                ctypes.memmove(copy, target, nbytes)
                libc.mremap(copy, size, size, _MREMAP_MAYMOVE_FIXED, target)
