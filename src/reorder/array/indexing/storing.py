"""store: copies Arrays through the driver into objects that support assignment to slices."""

from contextlib import nullcontext
from typing import Any

from reorder.array.core.array import Array
from reorder.array.core.dispatch import implements
from reorder.array.core.lowering import create_snapshot
from reorder.primitives.buffers import iterate_slabs
from reorder.primitives.tiling import get_box_region
from reorder.protocol.grid import get_region_slices

SLAB_BYTES = 128 << 20


@implements("Array.store")
def store(sources: Any, targets: Any, regions: Any = None, *, lock: Any = None) -> None:
    """Assign each source to its target, or to a tuple of slices of it, one slab of tiles at a time.

    The write is not atomic: after an error, a target holds the slabs before the one that failed. A lock
    object is held during each assignment. True and False have no effect, because the writes are sequential.
    """
    if isinstance(sources, Array):
        sources, targets = [sources], [targets]
    if not isinstance(regions, list):
        regions = [regions] * len(sources)
    if not len(sources) == len(targets) == len(regions) or not all(
        isinstance(item, Array) for item in sources
    ):
        raise ValueError("sources must be Arrays, and there must be as many targets and regions as sources")
    selections = list(map(select_ranges, sources, targets, regions))
    for source, target, ranges in zip(list(map(create_snapshot, sources)), targets, selections, strict=True):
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
