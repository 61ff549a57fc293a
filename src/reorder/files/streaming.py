"""Writes an array through the client, for a target that tasks cannot write."""

from math import prod
from typing import Any

from reorder.array.core.array import Array
from reorder.array.core.chunking import fit_tiles
from reorder.protocol.grid import get_cell_region, get_chunk_counts, get_region_slices

MAX_SLAB_BYTES = 128 << 20
"""How much of an array the client holds at a time."""


def stream_array(array: Array, target: Any, starts: tuple[int, ...]) -> None:
    """Assign array to target at element starts, one slab at a time."""
    if not array.size:
        return
    slabs = fit_tiles(array.shape, min(MAX_SLAB_BYTES, array.session.max_gather_bytes) // array.itemsize)
    for index in range(prod(get_chunk_counts(slabs))):
        region = get_cell_region(slabs, index)
        key = tuple(
            slice(start + low, start + high) for start, (low, high) in zip(starts, region, strict=True)
        )
        target[key or ...] = array[(*get_region_slices(region), ...)].persist().compute()
