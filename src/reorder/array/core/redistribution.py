"""Stores an expression in blocks of whole tiles, reading each file chunk once and sending each byte once."""

from bisect import bisect_right
from collections.abc import Iterator
from itertools import pairwise
from math import prod

from reorder.array.core.materialization import MaterializationPolicy, get_nbytes
from reorder.driver.launch import Launch, OutputSpec
from reorder.primitives.expressions import Expression, Stored, get_read_grid, has_source
from reorder.primitives.layout import find_layout
from reorder.primitives.planning import get_output_blocks, plan_loop, plan_tile_loop
from reorder.primitives.stage import Loop, Operand, make_identity_axes
from reorder.primitives.tiling import count_tiles, merge_runs
from reorder.protocol.grid import (
    Chunks,
    Grid,
    Region,
    get_bounds,
    get_chunk_counts,
    get_grid_shape,
    group_chunks,
    make_regular_chunks,
)

MAX_FAN_IN = 64
MIN_FRAGMENT_BYTES = 64 << 10
"""If a block would read more than MAX_FAN_IN fragments that are smaller than this, the cost per fragment
exceeds that of a second transfer, and the data passes through an intermediate layout."""
MAX_PEER_COUNT = 128
"""So does data whose blocks would each read from more nodes than this. See journal/separate-machines.md."""

READ_WAVE_COUNT = 4

MAX_READ_TILES = 4096
"""File chunks are merged into this many tiles, unless the array has more."""


def get_policy(launch: Launch) -> MaterializationPolicy:
    return MaterializationPolicy(launch.session)  # type: ignore[arg-type]


def plan_blocks(launch: Launch, expression: Expression, tiles: Grid) -> tuple[Loop, Grid]:
    """Return the loop that would store expression, and its blocks in elements."""
    axes = make_identity_axes(len(tiles))
    loop = launch.plan_loop(tiles, [Operand(expression, axes)])
    return loop, get_output_blocks(loop, axes, expression.shape)


def choose_read_tiles(expression: Expression, tiles: Grid) -> Grid:
    """Return tiles that consist of whole file chunks."""
    grid = list(get_read_grid(expression))
    for axis in reversed(range(len(grid))):
        factor = -(-count_tiles(tuple(grid)) // max(MAX_READ_TILES, count_tiles(tiles)))
        grid[axis] = group_chunks(grid[axis], make_regular_chunks(count_tiles((grid[axis],)), factor))
    return tuple(grid)


def store_file_chunks(launch: Launch, expression: Expression, tiles: Grid) -> Stored:
    """Return the file-backed expression stored in blocks of whole chunks, for a shuffle.

    A block travels as soon as it exists, so reading in several waves overlaps the two.
    """
    cluster, size = launch.session.cluster_shape, prod(expression.shape)
    receiver_count = max(cluster.executor_count, size // cluster.max_block_elements)
    block_elements = max(
        size // (READ_WAVE_COUNT * cluster.executor_count) + 1,
        READ_WAVE_COUNT * MIN_FRAGMENT_BYTES * receiver_count // max(1, expression.dtype.itemsize),
    )
    cluster = cluster._replace(max_block_elements=min(cluster.max_block_elements, block_elements))
    operands = [Operand(expression, make_identity_axes(len(expression.shape)))]
    loop = plan_loop(
        choose_read_tiles(expression, tiles), operands, False, cluster, launch.origin.launch_index
    )
    return _store_blocks(launch, expression, loop)


def store_tiles(launch: Launch, expression: Expression, tiles: Grid) -> Stored:
    """Like Launch.evaluate, with a shuffle if the blocks of tiles cut across the chunks of a file."""
    if has_source(expression) and get_policy(launch).is_amplified(
        expression, plan_blocks(launch, expression, tiles)[1]
    ):
        return redistribute(launch, store_file_chunks(launch, expression, tiles), tiles)
    return launch.evaluate(expression, tiles)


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
    """Return expression, which reads no file, stored in blocks that consist of whole tiles."""
    loop, blocks = plan_blocks(launch, expression, tiles)
    if type(expression) is Stored and (blocks, loop.placement) == (
        expression.version.blocks,
        expression.version.placement,
    ):
        return expression
    if layout := find_layout(expression):
        pairs = list(zip(get_chunk_counts(layout.blocks), get_chunk_counts(blocks), strict=True))
        fan_in = prod(-(-old // new) for old, new in pairs)
        has_small_fragments = get_nbytes(expression) < MIN_FRAGMENT_BYTES * fan_in * count_tiles(blocks)
        has_many_peers = min(fan_in, launch.session.cluster_shape.node_count) > MAX_PEER_COUNT
        if fan_in > MAX_FAN_IN and (has_small_fragments or has_many_peers):
            # With the geometric mean of the block counts on each axis, both steps have a fan-in of sqrt(n).
            middle = tuple(map(_find_middle_chunks, layout.blocks, blocks))
            expression = _store_blocks(launch, expression, plan_tile_loop(middle, loop.placement.shard_count))
    return _store_blocks(launch, expression, loop)


def iterate_slabs(tiles: Grid, max_elements: int) -> Iterator[Region]:
    """Yield boxes of tile indices in C order. Each has at most max_elements, or is a single tile."""
    if not tiles:
        yield ()
        return
    bounds, row_size = get_bounds(tiles[0]), prod(get_grid_shape(tiles[1:]))
    rest = tuple([(0, count) for count in get_chunk_counts(tiles[1:])])
    start = 0
    while start < len(bounds) - 1:
        stop = bisect_right(bounds, bounds[start] + max_elements // max(1, row_size)) - 1
        if stop > start:
            yield ((start, stop), *rest)
        else:
            stop = start + 1
            for box in iterate_slabs(tiles[1:], max_elements // (bounds[stop] - bounds[start])):
                yield ((start, stop), *box)
        start = stop
