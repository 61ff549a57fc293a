"""Shared file mappings and page-cache control through libc.

The mmap module is unsuitable: it keeps a duplicate descriptor per mapping, so a task with a thousand input
segments would exhaust them, and it holds the GIL during madvise.
"""

import ctypes
import errno
import mmap
import os
from ctypes import c_int, c_long, c_size_t, c_void_p

PAGE_BYTES = mmap.PAGESIZE
HUGE_PAGE_BYTES = 2 << 20
MADV_COLLAPSE = 25
_MAP_FIXED = 0x10
_PUNCH_HOLE_KEEP_SIZE = 0x03
_SYNC_FILE_RANGE_WRITE = 0x02
_SYNC_FILE_RANGE_WAIT_AFTER = 0x04
_MAP_FAILED = c_void_p(-1).value

_libc = ctypes.CDLL(None, use_errno=True)
_libc.mmap.argtypes = [c_void_p, c_size_t, c_int, c_int, c_int, c_long]
_libc.mmap.restype = c_void_p
_libc.munmap.argtypes = [c_void_p, c_size_t]
_libc.madvise.argtypes = [c_void_p, c_size_t, c_int]
_libc.sync_file_range.argtypes = [c_int, c_long, c_long, c_int]
_libc.fallocate.argtypes = [c_int, c_int, c_long, c_long]


class _Pages(ctypes.Array[ctypes.c_ubyte]):
    """Exports mapped pages to memoryview, and unmaps them when the last view is released."""

    # One oversized type serves all mappings: ctypes would otherwise create a type per length.
    _type_ = ctypes.c_ubyte
    _length_ = 1 << 47
    address: int
    nbytes: int
    pid: int

    def __del__(self) -> None:
        # After MADV_DONTFORK, a child process may have reused the addresses.
        if self.pid == os.getpid():
            _libc.munmap(self.address, self.nbytes)


class Mapping:
    """nbytes of a file, from a page-aligned offset. Slices of view keep the pages mapped."""

    __slots__ = ("address", "view")

    def __init__(
        self,
        descriptor: int,
        nbytes: int,
        *,
        writable: bool,
        populate: bool = False,
        offset: int = 0,
        is_private: bool = False,
    ) -> None:
        """With is_private, a write copies its page and does not reach the file."""
        # The kernel maps a huge page with one entry only if the address is aligned like the file offset.
        reserved_bytes = nbytes + HUGE_PAGE_BYTES
        reserved_address = _map_pages(None, reserved_bytes, 0, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS, -1)
        self.address = round_up(reserved_address, HUGE_PAGE_BYTES)
        pages = _Pages.from_address(self.address)
        pages.address, pages.nbytes, pages.pid = reserved_address, reserved_bytes, os.getpid()
        protection = mmap.PROT_READ | (mmap.PROT_WRITE if writable else 0)
        flags = (mmap.MAP_PRIVATE if is_private else mmap.MAP_SHARED) | _MAP_FIXED
        flags |= mmap.MAP_POPULATE if populate else 0
        _map_pages(self.address, nbytes, protection, flags, descriptor, offset)
        view = memoryview(pages).cast("B")[:nbytes]
        self.view = view if writable else view.toreadonly()

    def advise(self, advice: int, offset: int, nbytes: int) -> None:
        """Apply madvise to the pages that overlap a range. It is a hint, so a failure is ignored."""
        padding = offset % PAGE_BYTES
        _libc.madvise(self.address + offset - padding, nbytes + padding, advice)

    def exclude_from_fork(self) -> None:
        self.advise(mmap.MADV_DONTFORK, 0, len(self.view))


def _map_pages(
    address: int | None, nbytes: int, protection: int, flags: int, descriptor: int, offset: int = 0
) -> int:
    result: int = _libc.mmap(address, nbytes, protection, flags, descriptor, offset)
    if result == _MAP_FAILED:
        code = ctypes.get_errno()
        raise OSError(code, f"mmap of {nbytes} bytes failed: {os.strerror(code)}")
    return result


def punch_hole(descriptor: int, offset: int, nbytes: int) -> None:
    """Return the pages of a file range to the system. A failure only leaves them allocated."""
    _libc.fallocate(descriptor, _PUNCH_HOLE_KEEP_SIZE, offset, nbytes)


def start_writeback(descriptor: int, offset: int, nbytes: int, *, wait: bool) -> None:
    """Write the dirty pages of a file range. An error that this raises is not reported by a later fsync."""
    flags = _SYNC_FILE_RANGE_WRITE | (_SYNC_FILE_RANGE_WAIT_AFTER if wait else 0)
    if _libc.sync_file_range(descriptor, offset, nbytes, flags) and wait:
        code = ctypes.get_errno()
        if code not in (errno.ENOSYS, errno.EINVAL, errno.ESPIPE, errno.EOPNOTSUPP):
            raise OSError(code, os.strerror(code))


def round_up(nbytes: int, multiple: int) -> int:
    return -(-nbytes // multiple) * multiple
