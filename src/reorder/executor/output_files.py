"""The memory files that hold an executor's output and stack, which its node can read even after a crash."""

import fcntl
import mmap
import os
from typing import NamedTuple

from reorder.linux import create_memory_file
from reorder.primitives import execution
from reorder.primitives.execution import CURRENT_TILE, LOGGED_TILE

MAX_CHARACTERS = 64 * 1024


class OutputFiles(NamedTuple):
    tile_log: int
    """The text of the tile that LOGGED_TILE names."""
    stdout: int
    stderr: int
    """A pipe would deadlock C code that fills it while holding the GIL."""
    stack: int
    """The Python stack at a fatal signal, or at STACK_SIGNAL."""

    @classmethod
    def create(cls) -> "OutputFiles":
        files = cls(*[create_memory_file(f"reorder-{name}") for name in cls._fields])
        for descriptor in files:
            fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
        return files

    def read_tile_output(self, progress: memoryview) -> str:
        """Return the end of what the current tile has printed, logged and warned."""
        descriptors = self if progress[LOGGED_TILE] == progress[CURRENT_TILE] else self[1:]
        return "".join(map(read_file_end, descriptors))[-MAX_CHARACTERS:]


def read_file_end(descriptor: int) -> str:
    size = os.lseek(descriptor, 0, os.SEEK_END)
    if not size:
        return ""
    return read_range(descriptor, max(0, size - MAX_CHARACTERS), size).decode(errors="replace")


def read_range(descriptor: int, start: int, stop: int) -> bytes:
    """The kernel would count a call of read, and the task would seem to have read a file."""
    with mmap.mmap(descriptor, stop, access=mmap.ACCESS_READ) as mapping:
        return mapping[start:]


def remove_runtime_frames(text: str) -> str:
    """Cut the faulthandler stack that ends text at the runtime's call of the kernel."""
    return text.partition(f'  File "{execution.__file__}"')[0]
