"""Keeps freed memory for the next task's temporaries, which saves page faults, but only up to a limit."""

import ctypes
import gc
import mmap
import os

MAX_UNCHECKED_SECONDS = 0.002
"""Tasks that have run this long in total can have touched only a few MB of new memory."""
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_MMAP_MAX = -1, -3, -4
_MAX_C_INT = 2**31 - 1


def disable_heap_retention() -> None:
    """Return large freed buffers to the system at once. By default each thread could keep 64 MB of them."""
    for parameter in (_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_MMAP_MAX):
        ctypes.CDLL(None).mallopt(parameter, 1 << 20)


class ExecutorHeap:
    def __init__(self, retained_bytes: int) -> None:
        self._libc = ctypes.CDLL(None)
        self._libc.mallopt(_M_MMAP_MAX, 0)
        self._libc.mallopt(_M_TRIM_THRESHOLD, _MAX_C_INT)
        self._retained_bytes = retained_bytes
        self._unchecked_seconds = 0.0
        self._statistics_descriptor = os.open("/proc/self/statm", os.O_RDONLY)
        self._used_bytes = self._measure_private_bytes()
        """The private memory at the last time that none of it was free."""
        self._last_stage = b""
        self.has_excess = False
        """The free memory exceeds retained_bytes. It is kept only for another task of the same stage."""

    def begin_task(self, stage: bytes) -> None:
        """A task of the last stage would fault the excess in again, and its node has counted it."""
        if self.has_excess and stage != self._last_stage:
            self.release_free_memory()
        self._last_stage = stage

    def finish_task(self, task_seconds: float) -> None:
        """Call this between tasks. During a task, malloc returns no memory to the system."""
        self._unchecked_seconds += task_seconds
        if self._unchecked_seconds < MAX_UNCHECKED_SECONDS:
            return
        self._unchecked_seconds = 0.0
        # A function and its globals form a cycle, which can hold large arrays.
        gc.collect(1)
        self.has_excess = self._measure_private_bytes() > self._used_bytes + self._retained_bytes

    def release_free_memory(self) -> None:
        self._libc.malloc_trim(ctypes.c_size_t(0))
        self._used_bytes, self.has_excess = self._measure_private_bytes(), False

    def _measure_private_bytes(self) -> int:
        _, resident_pages, shared_pages, _ = os.pread(self._statistics_descriptor, 128, 0).split(None, 3)
        return (int(resident_pages) - int(shared_pages)) * mmap.PAGESIZE
