"""Plans the stages that cache a rechunk, slab by slab along the chunks of its file.

Only one slab exists in both orders at a time, and each chunk is decoded once.
"""

from bisect import bisect_right
from math import prod

from reorder.driver.core.cached_versions import WORKING_BYTES_FACTOR
from reorder.primitives.buffers import make_region_view
from reorder.primitives.expressions import Blockwise, get_nbytes, get_read_grid
from reorder.primitives.planning import plan_tile_loop
from reorder.primitives.stage import Operand, Stage, make_identity_axes
from reorder.primitives.tiling import slice_grid
from reorder.protocol.grid import (
    Region,
    get_bounds,
    get_chunk_counts,
    make_full_region,
    replace_range,
)

MAX_SLAB_COUNT = 32
"""Each consumer of a tile joins one block of each slab."""


def get_slab_axis(node: Blockwise) -> int:
    """Return the axis along which a tile spans the most chunks."""
    counts = zip(*map(get_chunk_counts, (get_read_grid(node.operands[0]), get_read_grid(node))), strict=True)
    ratios = [chunk_count / tile_count for chunk_count, tile_count in counts]
    return ratios.index(max(ratios))


def split_rechunk(node: Blockwise, spare_bytes: int) -> list[Region]:
    """Return slabs of whole chunks, each of which can be shuffled in spare_bytes, or nothing."""
    axis = get_slab_axis(node)
    bounds, length = get_bounds(get_read_grid(node.operands[0])[axis]), node.shape[axis]
    max_length = spare_bytes // WORKING_BYTES_FACTOR * length // max(1, get_nbytes(node))
    slabs, start = list[Region](), 0
    while start < length:
        stop = bounds[max(0, bisect_right(bounds, start + max_length) - 1)]
        if stop <= start or len(slabs) == MAX_SLAB_COUNT:
            return []
        slabs.append(replace_range(make_full_region(node.shape), axis, start, stop))
        start = stop
    return slabs if prod(node.shape) else []


def plan_slab_stage(node: Blockwise, slab: Region) -> Stage:
    """Return the stage, without its output, that cuts slab into the blocks of node."""
    assert node.call.rechunk_layout is not None
    (blocks, placement), axes = node.call.rechunk_layout, make_identity_axes(len(slab))
    loop = plan_tile_loop(slice_grid(blocks, slab), placement.shard_count, placement.offset)
    return Stage(loop, (Operand(make_region_view(node.operands[0], slab), axes),), ())
