"""Writes an array through the client, for a target that tasks cannot write."""

from collections.abc import Iterator
from math import prod
from queue import SimpleQueue
from threading import Thread
from typing import Any

from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.core.lowering import create_array, create_snapshot
from reorder.array.core.redistribution import store_tiles
from reorder.primitives.buffers import choose_read_tiles, iterate_slabs
from reorder.primitives.expressions import (
    has_source,
    is_map,
    iterate_nodes,
)
from reorder.primitives.tiling import fit_tiles, get_box_region
from reorder.protocol.grid import Region, get_cell_region, get_chunk_counts, get_region_slices

MAX_SLAB_BYTES = 64 << 20
"""The client holds two slabs: one that it receives, and one that it writes."""


class _SlabWriter(Thread):
    """KeyboardInterrupt can leave the lock of a Future acquired, but not that of a SimpleQueue."""

    def __init__(self, target: Any) -> None:
        super().__init__(daemon=True)  # An interrupt in start can block the thread before run.
        self._target_array = target
        self._results: SimpleQueue[BaseException | None] = SimpleQueue()
        self.slabs: SimpleQueue[tuple[Any, NDArray[Any]] | None] = SimpleQueue()

    def run(self) -> None:
        for key, values in iter(self.slabs.get, None):
            try:
                self._target_array[key] = values
            except BaseException as error:
                self._results.put(error)
            else:
                self._results.put(None)

    def wait_for_write(self) -> None:
        if (error := self._results.get()) is not None:
            try:
                raise error
            finally:
                del error  # A cycle with the traceback would keep the caller's arrays alive.


def stream_array(array: Array, target: Any, starts: tuple[int, ...]) -> None:
    """Assign array to target at element starts, one slab at a time."""
    if not array.size:
        return
    array = create_snapshot(array)
    writer = _SlabWriter(target)
    try:
        writer.start()
        for slab_index, region in enumerate(_iterate_regions(array)):
            values = _gather_slab(array[(*get_region_slices(region), ...)])
            key = tuple(
                slice(start + low, start + high) for start, (low, high) in zip(starts, region, strict=True)
            )
            if slab_index:
                writer.wait_for_write()
            writer.slabs.put((key or ..., values))
        writer.wait_for_write()
    finally:
        writer.slabs.put(None)
        if writer.is_alive():
            writer.join()


def _iterate_regions(array: Array) -> Iterator[Region]:
    """Yield slabs in C order. Those of a file-backed array consist of whole chunks, if a chunk fits."""
    session, expression = array.session, array.get_expression()
    max_bytes = min(MAX_SLAB_BYTES, session.max_gather_bytes, session.get_free_bytes() // 4)
    max_elements = max(1, max_bytes // array.itemsize)
    if has_source(expression):
        tiles = choose_read_tiles(expression, array.tiles)
        tile_elements = prod(max(size for size, _ in chunks) for chunks in tiles)
        if tile_elements * array.itemsize <= min(session.max_gather_bytes, 4 * max_bytes):
            return (get_box_region(tiles, box) for box in iterate_slabs(tiles, max_elements))
    slabs = fit_tiles(array.shape, max_elements)
    return (get_cell_region(slabs, index) for index in range(prod(get_chunk_counts(slabs))))


def _gather_slab(slab: Array) -> NDArray[Any]:
    """Evaluate a function, such as an encoding that may raise, in a fallible launch."""
    expression = slab.get_expression()
    is_function = any(is_map(node) for node in iterate_nodes(expression))
    if is_function and not has_source(expression) and not slab.dtype.hasobject:
        with slab.session.begin_launch("encode", fallible=True) as launch:
            slab = create_array(launch, store_tiles(launch, expression, slab.tiles), slab.tiles)
    return slab.compute()
