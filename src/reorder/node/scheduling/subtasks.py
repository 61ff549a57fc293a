"""The geometry of subtasks. A subtask is a box of a block's tiles that are consecutive in C order.

A tile's rank is its index in C order among the tiles of its block.
"""

from math import prod

from reorder.primitives.input_keys import has_tile_keys
from reorder.primitives.stage import Loop, Stage
from reorder.protocol.grid import Region, get_chunk_counts, get_region_shape, ravel_index, unravel_index


def can_split_block(stage: Stage, tile_count: int) -> bool:
    if not has_tile_keys(stage, tile_count) or stage.base is not None:
        return False
    split_axes = {axis for axis, count in enumerate(get_chunk_counts(stage.loop.tiles)) if count > 1}
    return all(split_axes <= {axis.loop_axis for axis in item.axes if axis} for item in stage.outputs)


def get_tile_rank(loop: Loop, block: int, tile: int) -> int:
    """Return the rank of the tile with the linear index tile."""
    ranges = loop.get_tile_ranges(block)
    indices = unravel_index(tile, get_chunk_counts(loop.tiles))
    offsets = [index - start for index, (start, _) in zip(indices, ranges, strict=True)]
    return ravel_index(offsets, get_region_shape(ranges))


def find_subtask_ranges(block_ranges: Region, rank: int, max_tile_count: int) -> Region:
    """Return the largest subtask that starts at rank and has at most max_tile_count tiles."""
    shape = get_region_shape(block_ranges)
    offsets, lengths = unravel_index(rank, shape), [1] * len(shape)
    for axis in reversed(range(len(shape))):
        lengths[axis] = min(shape[axis] - offsets[axis], max_tile_count // prod(lengths))
        if lengths[axis] < shape[axis]:
            break
    return tuple(
        (start + offset, start + offset + length)
        for (start, _), offset, length in zip(block_ranges, offsets, lengths, strict=True)
    )
