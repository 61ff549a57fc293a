"""Copies Arrays through the driver into objects that support assignment to slices."""

from contextlib import nullcontext
from typing import Any

import reorder
from reorder.array.core.array import Array
from reorder.array.core.dispatch import implements
from reorder.primitives.buffers import iterate_slabs
from reorder.primitives.tiling import get_box_region
from reorder.protocol.grid import get_region_slices

SLAB_BYTES = 128 << 20


@implements("Array.store")
def _store_array(*args: Any, **options: Any) -> None:
    reorder.store(*args, **options)


def write_slabs(source: Array, target: Any, ranges: list[range], lock: Any) -> None:
    for box in iterate_slabs(source.tiles, SLAB_BYTES // max(1, source.itemsize)):
        slices = get_region_slices(get_box_region(source.tiles, box))
        parts = map(range.__getitem__, ranges, slices)
        key = tuple(slice(part.start, None if part.stop < 0 else part.stop, part.step) for part in parts)
        values = source[(*slices, ...)].compute()
        with nullcontext() if lock is None or isinstance(lock, bool) else lock:
            target[key] = values


def select_ranges(source: Array, target: Any, region: tuple[slice, ...] | None) -> list[range]:
    slices = [*(region or ()), *[slice(None)] * (len(target.shape) - len(region or ()))]
    ranges = [range(length)[entry] for length, entry in zip(target.shape, slices, strict=True)]
    if tuple(map(len, ranges)) != source.shape:
        raise ValueError(
            f"a source of shape={source.shape} does not fit region={region} of shape={target.shape}"
        )
    return ranges
