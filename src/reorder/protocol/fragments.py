"""Splits part of a block into messages of bounded size, and joins them again."""

from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.protocol.grid import Region, select_region
from reorder.protocol.messages import FRAGMENT_BYTES


def select_bytes(memory: Any, shape: tuple[int, ...], itemsize: int, region: Region) -> NDArray[np.void]:
    """Return one region of a C-ordered buffer, as opaque items."""
    return select_region(np.ndarray(shape, f"V{itemsize}", memory), region)


def iterate_fragments(values: NDArray[Any], offset: int = 0) -> Iterator[tuple[int, memoryview]]:
    """Yield (byte offset, bytes) in C order. Only a fragment that is not contiguous is copied."""
    if values.nbytes <= FRAGMENT_BYTES or values.size == 1:
        yield offset, np.ascontiguousarray(values).reshape(-1).view(np.uint8).data
        return
    row_bytes = values.nbytes // len(values)
    step = FRAGMENT_BYTES // row_bytes
    for start in range(0, len(values), max(step, 1)):
        rows = values[start : start + step] if step else values[start, ...]
        yield from iterate_fragments(rows, offset + start * row_bytes)


class FragmentAssembler:
    """Joins the fragments of one part of a block, which may arrive in any order."""

    __slots__ = ("missing_bytes",)

    def __init__(self, nbytes: int) -> None:
        self.missing_bytes = nbytes

    def add_fragment(self, memory: memoryview | None, offset: int, data: memoryview) -> bool:
        """Copy data into memory, or only count it if memory is None. Return whether it was the last."""
        if len(data) > self.missing_bytes:
            raise ValueError(f"a fragment of {len(data)} bytes exceeds missing_bytes={self.missing_bytes}")
        if memory is not None:
            memory[offset : offset + len(data)] = data
        self.missing_bytes -= len(data)
        return not self.missing_bytes


def copy_bytes(target: memoryview, source: bytes | memoryview) -> None:
    """Unlike an assignment to target, this releases the GIL."""
    np.copyto(np.frombuffer(target, np.uint8), np.frombuffer(source, np.uint8))
