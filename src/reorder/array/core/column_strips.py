"""Stores the input of a shuffle as one version per range of columns, so that its readers read whole pages.

A reader of 126 float32 columns of a spilled block uses 504 bytes of each page that it reads and verifies.
See journal/decisions/page-checksums.md.
"""

from functools import partial
from itertools import accumulate, pairwise

import numpy as np

from reorder.driver.launch import Launch, OutputSpec
from reorder.primitives.expressions import Concatenate, Expression
from reorder.primitives.payload import pack_importable
from reorder.primitives.stage import Loop, Operand, make_identity_axes
from reorder.primitives.tiling import get_max_chunk, get_tile_elements
from reorder.protocol.grid import Grid, encode_chunks, get_bounds, get_chunk_counts
from reorder.protocol.version import encode_dtype
from reorder.storage.page_checksums import CHECKED_PAGE_BYTES, MIN_BLOCK_BYTES

MAX_STRIP_COUNT = 16
"""Each strip multiplies the blocks and the files of the shuffle's input."""


def plan_strip_widths(loop: Loop, blocks: Grid, reader_blocks: Grid, itemsize: int) -> list[int] | None:
    """Return the lengths on the last axis into which to split the blocks of loop, if that saves reads."""
    if (
        get_chunk_counts(loop.tiles)[-1] > 1
        or get_max_chunk(reader_blocks[-1]) * itemsize >= CHECKED_PAGE_BYTES
    ):
        return None
    bounds = get_bounds(reader_blocks[-1])
    max_count = min(MAX_STRIP_COUNT, get_tile_elements(blocks) * itemsize // MIN_BLOCK_BYTES)
    if min(len(bounds) - 1, max_count) < 2:
        return None
    group_size = -(-(len(bounds) - 1) // max_count)
    return [stop - start for start, stop in pairwise((*bounds[:-1:group_size], bounds[-1]))]


def store_strips(launch: Launch, expression: Expression, loop: Loop, widths: list[int]) -> Expression:
    *leading_shape, _ = expression.shape
    axes = (*make_identity_axes(len(leading_shape)), None)
    kernel = partial(np.split, indices_or_sections=list(accumulate(widths[:-1])), axis=-1)
    outputs = [OutputSpec((*leading_shape, width), expression.dtype, axes) for width in widths]
    strips = launch.add_stage(loop, pack_importable(kernel), [Operand(expression, axes)], outputs)
    dtype_code = encode_dtype(expression.dtype)
    return Concatenate(expression.shape, dtype_code, tuple(strips), len(leading_shape), encode_chunks(widths))
