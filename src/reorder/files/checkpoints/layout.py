"""Divides an array into boxes, each with an object, and these into pages. No cluster property is an input."""

from math import prod
from typing import Any

import numpy as np
from msgspec import Struct

from reorder.primitives.tiling import get_max_chunk, get_tile_elements, merge_runs, split_chunks
from reorder.protocol.grid import (
    Grid,
    Region,
    get_cell_region,
    get_chunk_counts,
    get_grid_shape,
    group_chunks,
    make_regular_chunks,
    split_region,
)
from reorder.protocol.version import decode_dtype, encode_dtype

GROUPED_BOX_BYTES = 8 << 20
"""Smaller tiles share an object of up to this size, which amortizes its creation and its fsync."""
GROUPED_BOXES_PER_EXECUTOR = 16
"""A node copies the remote blocks of a box, which must fit beside its stored data."""
MAX_BOX_BYTES = 128 << 20
SMALL_PAGE_BYTES = 64 << 10
"""A page of at most this size is not split."""
MAX_PAGE_BYTES = 1 << 20
MIN_PAGE_ROW_BYTES = 128
PAGES_PER_AXIS = 64
"""Of the whole array. A changed slab of 1% along any axis then touches about 3% of the pages."""


class ArrayLayout(Struct, frozen=True):
    dtype_code: str
    boxes: Grid
    page_shape: tuple[int, ...]
    """Each box starts a regular grid of pages."""

    @property
    def shape(self) -> tuple[int, ...]:
        return get_grid_shape(self.boxes)

    @property
    def dtype(self) -> np.dtype[Any]:
        return decode_dtype(self.dtype_code)

    @property
    def nbytes(self) -> int:
        return prod(self.shape) * self.dtype.itemsize

    @property
    def box_count(self) -> int:
        return prod(get_chunk_counts(self.boxes)) if self.nbytes else 0

    def find_box(self, region: Region) -> int | None:
        """Return the index of the box that equals region, if any."""
        if any(stop > length for (_, stop), length in zip(region, self.shape, strict=True)):
            return None
        index = split_region(self.boxes, region)[0][0]
        return index if get_cell_region(self.boxes, index) == region else None


def _choose_boxes(tiles: Grid, itemsize: int, executor_bytes: int) -> Grid:
    grouped_bytes = min(GROUPED_BOX_BYTES, executor_bytes // GROUPED_BOXES_PER_EXECUTOR)
    boxes = list(map(merge_runs, tiles))
    for axis, count in reversed(list(enumerate(get_chunk_counts(tuple(boxes))))):
        if (factor := grouped_bytes // max(1, get_tile_elements(boxes) * itemsize)) > 1:
            boxes[axis] = group_chunks(boxes[axis], make_regular_chunks(count, factor))
    while get_tile_elements(boxes) * itemsize > max(MAX_BOX_BYTES, itemsize):
        lengths = list(map(get_max_chunk, boxes))
        axis = lengths.index(max(lengths))
        boxes[axis] = split_chunks(boxes[axis], -(-lengths[axis] // 2))
    return tuple(boxes)


def _choose_page_shape(boxes: Grid, itemsize: int) -> tuple[int, ...]:
    """Halve the first axis, which is usually time, and then the axis along which the pages are fewest."""
    shape, page = get_grid_shape(boxes), [max(1, get_max_chunk(chunks)) for chunks in boxes]
    while (nbytes := prod(page) * itemsize) > SMALL_PAGE_BYTES:
        axes = [axis for axis, length in enumerate(page) if length > 1]
        if page and page[-1] * itemsize < 2 * MIN_PAGE_ROW_BYTES:
            axes = [axis for axis in axes if axis != len(page) - 1]
        coarse_axes = [axis for axis in axes if page[axis] * PAGES_PER_AXIS > shape[axis]]
        if not (axes := coarse_axes or (axes if nbytes > MAX_PAGE_BYTES else [])):
            break
        axis = 0 if 0 in axes else max(axes, key=lambda axis: page[axis] / shape[axis])
        page[axis] = -(-page[axis] // 2)
    return tuple(page)


def plan_layout(
    tiles: Grid, dtype: np.dtype[Any], parent: ArrayLayout | None, executor_bytes: int
) -> ArrayLayout:
    """An array that has only grown or shrunk keeps the pages of its parent."""
    is_empty = 0 in get_grid_shape(tiles)
    boxes = tiles if is_empty else _choose_boxes(tiles, dtype.itemsize, executor_bytes)
    dtype_code = encode_dtype(dtype)
    if (
        parent is not None
        and parent.dtype_code == dtype_code
        and list(map(get_max_chunk, parent.boxes)) == list(map(get_max_chunk, boxes))
    ):
        return ArrayLayout(dtype_code, boxes, parent.page_shape)
    return ArrayLayout(dtype_code, boxes, _choose_page_shape(boxes, 0 if is_empty else dtype.itemsize))
