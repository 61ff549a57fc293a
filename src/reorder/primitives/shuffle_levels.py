"""Plans a shuffle through scratch: its levels, and the objects and ranges of each."""

from math import ceil, log, prod
from typing import NamedTuple

from reorder.primitives.buffers import choose_read_tiles
from reorder.primitives.expressions import Expression
from reorder.primitives.planning import ClusterShape, get_output_blocks, plan_loop
from reorder.primitives.stage import Loop, Operand, make_identity_axes
from reorder.primitives.tiling import count_tiles, get_tile_elements
from reorder.protocol.grid import Grid, get_chunk_counts, group_chunks, make_regular_chunks

MAX_OBJECT_BYTES = 256 << 20
OBJECTS_PER_EXECUTOR = 8
"""An object takes at most this fraction of an executor's memory, because its task holds several copies."""
MIN_FAN_OUT = 32
"""No level is added for an object with this many ranges, however small they are."""


class ShufflePlan(NamedTuple):
    loop: Loop
    """Reads whole chunks of the source. Each block is one object of the first level."""
    levels: list[Grid]
    """The ranges of each level, which are the objects of the next."""


def plan_shuffle(
    cluster: ClusterShape, expression: Expression, ranges: Grid, min_range_bytes: int, budget: int
) -> ShufflePlan:
    """Plan to write expression so that a reader of one cell of ranges reads only large fragments."""
    itemsize, axes = expression.dtype.itemsize, make_identity_axes(len(ranges))
    object_bytes = min(
        max(cluster.max_block_elements * itemsize, count_tiles(ranges) * min_range_bytes),
        MAX_OBJECT_BYTES,
        cluster.executor_bytes // OBJECTS_PER_EXECUTOR,
        budget // (2 * cluster.executor_count),
    )
    cluster = cluster._replace(
        max_block_elements=max(1, object_bytes // itemsize, cluster.small_element_count)
    )
    loop = plan_loop(choose_read_tiles(expression, ranges), [Operand(expression, axes)], False, cluster, 0)
    objects = get_output_blocks(loop, axes, expression.shape)
    max_fan_out = max(MIN_FAN_OUT, get_tile_elements(objects) * itemsize // min_range_bytes)
    level_count = ceil(log(count_fan_out(objects, ranges), max_fan_out) - 1e-9)
    levels = []
    for remaining_count in range(level_count, 1, -1):
        levels.append(objects := _interpolate_grids(objects, ranges, 1 / remaining_count))
    # A streaming task reads a larger range in pieces, but a merge holds its object whole.
    levels = [item for item in levels if get_tile_elements(item) * itemsize <= cluster.executor_bytes // 2]
    return ShufflePlan(loop, [*levels, ranges])


def count_fan_out(objects: Grid, ranges: Grid) -> int:
    """Return about how many cells of ranges one cell of objects intersects."""
    return prod(-(-new // old) for old, new in zip(*map(get_chunk_counts, (objects, ranges)), strict=True))


def _interpolate_grids(old: Grid, new: Grid, fraction: float) -> Grid:
    """Merge the chunks of the finer grid on each axis, until their count is that fraction of the way."""
    grid = []
    for old_chunks, new_chunks, old_count, new_count in zip(
        old, new, get_chunk_counts(old), get_chunk_counts(new), strict=True
    ):
        chunks, count = (old_chunks, old_count) if old_count > new_count else (new_chunks, new_count)
        size = max(1, round(count / (old_count ** (1 - fraction) * new_count**fraction)))
        grid.append(group_chunks(chunks, make_regular_chunks(count, size)))
    return tuple(grid)
