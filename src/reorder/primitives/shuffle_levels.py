"""Plans a shuffle through scratch: its levels, and the objects and ranges of each."""

from itertools import pairwise
from math import ceil, log, prod
from typing import NamedTuple

from reorder.primitives.buffers import MIN_FRAGMENT_BYTES, choose_read_tiles
from reorder.primitives.expressions import Expression
from reorder.primitives.planning import ClusterShape, get_output_blocks, plan_loop
from reorder.primitives.shared_reads import SharedReads
from reorder.primitives.stage import Loop, Operand, make_identity_axes
from reorder.primitives.tiling import count_tiles, get_tile_elements, merge_runs
from reorder.protocol.grid import (
    Chunks,
    Grid,
    get_bounds,
    get_chunk_counts,
    group_chunks,
    make_regular_chunks,
)

MAX_OBJECT_BYTES = 256 << 20
OBJECTS_PER_EXECUTOR = 8
"""An object takes at most this fraction of an executor's memory, because its task holds several copies."""
MIN_FAN_OUT = 32
"""No level is added for an object with this many ranges, however small they are."""
MAX_EXCHANGE_FAN_IN = 128
"""The blocks, and therefore the nodes, from which one writer of an exchange receives a part."""
SLAB_FRACTION = 0.33
"""Of the budget, for the output of one slab and again for its buffers. The next slab may overlap with it."""
EXCHANGE_FRACTION = 0.2
"""The same for an exchange. It holds two slabs and the parts in transit, beside the clients of two stores."""
RESULT_READ_COUNT, TEMPORARY_READ_COUNT = 6, 2
"""The expected requests per fragment. A reader makes one and reads a table. A stencil makes four."""
LEVEL_COST, EXCHANGE_COST = 3, 1
"""Of the bytes, where a request costs as much as reading min_range_bytes. A write costs two reads."""


class Exchange(NamedTuple):
    """Replaces the first level of a shuffle: its blocks stay in memory, and travel between the nodes."""

    cells: Grid
    """Each consists of whole blocks of the source and of whole objects, and fits in a slab."""
    objects: Grid
    slab_elements: int


class ShufflePlan(NamedTuple):
    loop: Loop
    """Reads whole chunks of the source. Without an exchange, each block is one object of the first level."""
    levels: list[Grid]
    """The ranges of each level, which are the objects of the next."""
    exchange: Exchange | None = None


def plan_shuffle(
    cluster: ClusterShape,
    expression: Expression,
    ranges: Grid,
    min_range_bytes: int,
    budget: int,
    read_count: int = RESULT_READ_COUNT,
) -> ShufflePlan:
    """Plan to write expression so that a reader of one cell of ranges reads only large fragments.

    read_count is the expected number of requests for each fragment of the last level.
    """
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
    blocks = get_output_blocks(loop, axes, expression.shape)
    min_range_elements = max(1, min_range_bytes // itemsize)
    level_count = _count_levels(blocks, ranges, min_range_elements)
    plans = [ShufflePlan(loop, _plan_levels(cluster, blocks, ranges, itemsize, level_count))]
    exchange = _plan_exchange(blocks, ranges, itemsize, int(EXCHANGE_FRACTION * budget) // itemsize)
    # The slabs of an exchange leave no memory for the buffers of expression.
    if level_count > 1 and exchange and not SharedReads(loop, [Operand(expression, axes)]).nodes:
        plans += [
            ShufflePlan(loop, _plan_levels(cluster, exchange.objects, ranges, itemsize, count), exchange)
            for count in range(_count_levels(exchange.objects, ranges, min_range_elements), level_count + 1)
        ]

    def estimate_cost(plan: ShufflePlan) -> float:
        grids = [plan.exchange.objects if plan.exchange else blocks, *plan.levels]
        *merged_counts, last_count = [
            count_tiles(old) * count_fan_out(old, new) for old, new in pairwise(grids)
        ]
        request_count = TEMPORARY_READ_COUNT * sum(merged_counts) + read_count * last_count
        byte_cost = LEVEL_COST * len(plan.levels) + EXCHANGE_COST * bool(plan.exchange)
        return byte_cost * prod(expression.shape) + request_count * min_range_elements

    return min(plans, key=estimate_cost)


def _count_levels(objects: Grid, ranges: Grid, min_range_elements: int) -> int:
    max_fan_out = max(MIN_FAN_OUT, get_tile_elements(objects) // min_range_elements)
    return max(1, ceil(log(count_fan_out(objects, ranges), max_fan_out) - 1e-9))


def _plan_levels(
    cluster: ClusterShape, objects: Grid, ranges: Grid, itemsize: int, level_count: int
) -> list[Grid]:
    levels = []
    for remaining_count in range(level_count, 1, -1):
        levels.append(objects := _interpolate_grids(objects, ranges, 1 / remaining_count))
    # A streaming task reads a larger range in pieces, but a merge holds its object whole.
    levels = [item for item in levels if get_tile_elements(item) * itemsize <= cluster.executor_bytes // 2]
    return [*levels, ranges]


def _plan_exchange(blocks: Grid, ranges: Grid, itemsize: int, slab_elements: int) -> Exchange | None:
    """Merge as many blocks as a slab holds, and split them into objects of at most the size of a block."""
    block_elements, counts = get_tile_elements(blocks), get_chunk_counts(blocks)
    merged_axes = [axis for axis, count in enumerate(get_chunk_counts(ranges)) if count < counts[axis]]
    cells = [
        old if axis in merged_axes else _select_chunk_bounds(old, set(get_bounds(new)))
        for axis, (old, new) in enumerate(zip(blocks, ranges, strict=True))
    ]
    objects = [old if axis in merged_axes else ranges[axis] for axis, old in enumerate(blocks)]
    fan_in = min(
        max(MIN_FAN_OUT, block_elements * itemsize // MIN_FRAGMENT_BYTES),
        MAX_EXCHANGE_FAN_IN,
        slab_elements // max(1, get_tile_elements(cells)),
        block_elements // max(1, get_tile_elements(objects)),
    )
    if fan_in < 2 or not merged_axes:
        return None
    for axis in reversed(merged_axes):
        size = _balance_group_size(counts[axis], fan_in)
        cells[axis] = objects[axis] = group_chunks(blocks[axis], make_regular_chunks(counts[axis], size))
        fan_in //= size
    for axis in reversed([axis for axis in range(len(blocks)) if axis not in merged_axes]):
        bounds = get_bounds(ranges[axis])
        size = _balance_group_size(len(bounds) - 1, block_elements // get_tile_elements(objects))
        objects[axis] = _select_chunk_bounds(ranges[axis], {*bounds[::size], *get_bounds(cells[axis])})
    return Exchange(tuple(cells), tuple(objects), slab_elements)


def _balance_group_size(count: int, max_size: int) -> int:
    """Return the least size that divides count items into as few groups as max_size does."""
    return -(-count // -(-count // max(1, max_size)))


def _select_chunk_bounds(chunks: Chunks, selected_bounds: set[int]) -> Chunks:
    """Merge neighbors, except at selected_bounds, which include both ends."""
    bounds = sorted(selected_bounds.intersection(get_bounds(chunks)))
    return merge_runs((stop - start, 1) for start, stop in pairwise(bounds))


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
