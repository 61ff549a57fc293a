"""Selects and copies bytes of blocks, whatever their dtype."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.protocol.grid import Region, select_region


def select_bytes(memory: Any, shape: tuple[int, ...], itemsize: int, region: Region) -> NDArray[np.void]:
    """Return one region of a C-ordered buffer, as opaque items."""
    return select_region(np.ndarray(shape, f"V{itemsize}", memory), region)


def copy_bytes(target: memoryview, source: bytes | memoryview) -> None:
    """Unlike an assignment to target, this releases the GIL."""
    np.copyto(np.frombuffer(target, np.uint8), np.frombuffer(source, np.uint8))
