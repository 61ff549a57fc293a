"""Changes the tiles of an array."""

from itertools import pairwise
from math import prod
from typing import Any

from reorder.array.core.array import Array
from reorder.array.core.chunking import count_tiles, get_tile_elements, merge_runs, normalize_chunks
from reorder.array.core.dispatch import implements
from reorder.array.core.lowering import copy_expression, create_array, has_source
from reorder.driver.launch import Launch, OutputSpec
from reorder.primitives.expressions import Expression, Stored
from reorder.primitives.layout import count_leaf_elements, find_layout
from reorder.primitives.planning import get_output_blocks, plan_tile_loop
from reorder.primitives.stage import Loop, Operand, make_identity_axes
from reorder.protocol.grid import Chunks, Grid, get_bounds, get_chunk_counts

MAX_FAN_IN = 64
"""If a block would read from more blocks than this, the data passes through an intermediate layout."""


@implements("Array.rechunk")
def rechunk(array: Array, chunks: Any = "auto", *, block_size_limit: int | None = None) -> Array:
    """Return a copy with other tiles. No data moves if the blocks already consist of whole new tiles."""
    tiles = normalize_chunks(chunks, array.shape, array.dtype, array.tiles, block_size_limit)
    with array.session.begin_launch("rechunk") as launch:
        expression = array.get_expression()
        if tiles == array.tiles or array.dtype.hasobject or 2 * count_leaf_elements(expression) <= array.size:
            return copy_expression(launch, expression, tiles)
        if has_source(expression):
            if _can_read_directly(array.tiles, tiles, launch.session.cluster_shape.max_block_elements):
                return copy_expression(launch, expression, tiles)
            expression = _store_blocks(launch, expression, launch.plan_loop(array.tiles, ()))
        return create_array(launch, redistribute(launch, expression, tiles), tiles)


def _can_read_directly(old: Grid, new: Grid, max_block_elements: int) -> bool:
    """Return whether tasks over the new tiles should read the file themselves, whose chunks are like old."""
    if get_tile_elements(old) > max(max_block_elements, get_tile_elements(new)) and count_tiles(old) == 1:
        return True
    reads_per_chunk = prod(
        (len({*get_bounds(old_chunks), *get_bounds(new_chunks)}) - 1) / count
        for old_chunks, new_chunks, count in zip(old, new, get_chunk_counts(old), strict=True)
    )
    return reads_per_chunk <= 1.5


def _store_blocks(launch: Launch, expression: Expression, loop: Loop) -> Stored:
    axes = make_identity_axes(len(loop.tiles))
    output = OutputSpec(expression.shape, expression.dtype, axes)
    return launch.add_stage(loop, None, [Operand(expression, axes)], [output])[0]


def _find_middle_chunks(old: Chunks, new: Chunks) -> Chunks:
    """Merge neighbors in the finer partition, until the chunk count is the geometric mean of both."""
    coarse, fine = sorted((get_bounds(old), get_bounds(new)), key=len)
    group_size = round(((len(fine) - 1) / (len(coarse) - 1)) ** 0.5)
    return merge_runs((stop - start, 1) for start, stop in pairwise((*fine[:-1:group_size], fine[-1])))


def redistribute(launch: Launch, expression: Expression, tiles: Grid) -> Stored:
    """Return expression stored in blocks that consist of whole tiles."""
    axes = make_identity_axes(len(tiles))
    loop = launch.plan_loop(tiles, [Operand(expression, axes)])
    blocks = get_output_blocks(loop, axes, expression.shape)
    if type(expression) is Stored and (blocks, loop.placement) == (
        expression.version.blocks,
        expression.version.placement,
    ):
        return expression
    if layout := find_layout(expression):
        pairs = list(zip(get_chunk_counts(layout.blocks), get_chunk_counts(blocks), strict=True))
        if prod(-(-old // new) for old, new in pairs) > MAX_FAN_IN:
            # With the geometric mean of the block counts on each axis, both steps have a fan-in of sqrt(n).
            middle = tuple(map(_find_middle_chunks, layout.blocks, blocks))
            expression = _store_blocks(launch, expression, plan_tile_loop(middle, loop.placement.shard_count))
    return _store_blocks(launch, expression, loop)
