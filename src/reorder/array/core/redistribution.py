"""Stores an expression in blocks of whole tiles, reading each file chunk once and sending each byte once."""

from itertools import pairwise
from math import prod

from reorder.array.core.column_strips import plan_strip_widths, store_strips
from reorder.array.core.materialization import MaterializationPolicy
from reorder.array.core.shuffle_waves import plan_waves
from reorder.driver.call_site import raises_on_floating_point
from reorder.driver.launch import Launch, OutputSpec
from reorder.primitives.buffers import MIN_FRAGMENT_BYTES, plan_buffer_loop
from reorder.primitives.expressions import Expression, Stored, get_nbytes, has_source
from reorder.primitives.layout import find_layout
from reorder.primitives.planning import get_output_blocks, plan_tile_loop
from reorder.primitives.shared_reads import has_map
from reorder.primitives.stage import Loop, Operand, make_identity_axes
from reorder.primitives.tiling import count_tiles, merge_runs
from reorder.protocol.grid import (
    Chunks,
    Grid,
    get_bounds,
    get_chunk_counts,
)
from reorder.protocol.version import Placement

MAX_FAN_IN = 64
"""If a block would read more than MAX_FAN_IN fragments below MIN_FRAGMENT_BYTES, the cost per
fragment exceeds that of a second transfer, and the data passes through an intermediate layout."""
MAX_PEER_COUNT = 128
"""So does data whose blocks would each read from more nodes than this.

See journal/measurements/separate-machines.md.
"""
MAX_REFINEMENT = 3
MIN_ALIGNED_FRAGMENT_BYTES = 4 * MIN_FRAGMENT_BYTES
"""The intermediate layout has up to MAX_REFINEMENT times the blocks, if its fragments keep this size."""


def get_policy(launch: Launch) -> MaterializationPolicy:
    return MaterializationPolicy(launch.session)  # type: ignore[arg-type]


def plan_blocks(launch: Launch, expression: Expression, tiles: Grid) -> tuple[Loop, Grid]:
    """Return the loop that would store expression, and its blocks in elements."""
    axes = make_identity_axes(len(tiles))
    loop = launch.plan_loop(tiles, [Operand(expression, axes)])
    return loop, get_output_blocks(loop, axes, expression.shape)


def can_store_tiles(launch: Launch, expression: Expression, tiles: Grid) -> bool:
    """Return whether the value of expression fits in the cluster, and its blocks fit on their nodes."""
    if (policy := get_policy(launch)).is_far_below_capacity(get_nbytes(expression)):
        return True
    loop, blocks = plan_blocks(launch, expression, tiles)
    return policy.can_store_blocks(expression, blocks, loop.placement)


def store_file_chunks(launch: Launch, expression: Expression, tiles: Grid) -> Stored:
    """Return the file-backed expression stored in blocks of whole chunks, for a shuffle."""
    loop = plan_buffer_loop(launch.session.cluster_shape, expression, tiles, launch.origin.launch_index)
    return store_blocks(launch, expression, loop)


def store_tiles(launch: Launch, expression: Expression, tiles: Grid) -> Stored:
    """Like Launch.evaluate, with a shuffle if the blocks of tiles cut across the chunks of a file.

    A function that can fail runs on tiles, so that its fault names a tile and not a chunk of the file. The
    planner of passes then buffers the files that it reads.
    """
    if not has_source(expression) or not get_policy(launch).is_amplified(
        expression, plan_blocks(launch, expression, tiles)[1]
    ):
        return launch.evaluate(expression, tiles)
    if not ((launch.fallible or raises_on_floating_point()) and has_map(expression)):
        return _shuffle_in_waves(launch, expression, tiles) or redistribute(
            launch, _store_shuffle_input(launch, expression, tiles), tiles
        )
    result = launch.evaluate(expression, tiles)
    launch.regrouped_stage = launch.stages[-1]
    return result


def _shuffle_in_waves(launch: Launch, expression: Expression, tiles: Grid) -> Stored | None:
    """Return None unless both steps of the shuffle of the file cross the network, and stay in memory."""
    cluster = launch.session.cluster_shape
    if cluster.node_count <= MAX_PEER_COUNT or get_policy(launch).would_spill(3 * get_nbytes(expression)):
        return None
    read_loop = plan_buffer_loop(cluster, expression, tiles, launch.origin.launch_index)
    source_blocks = get_output_blocks(read_loop, make_identity_axes(len(tiles)), expression.shape)
    loop, blocks = plan_blocks(launch, expression, tiles)
    if not _find_middle_blocks(launch, expression, source_blocks, blocks):
        return None
    if (plan := plan_waves(cluster, source_blocks, blocks)) is None:
        return None
    for step in (read_loop, plan_tile_loop(plan.middle_blocks, cluster.shard_count)):
        placement = Placement(step.placement.block_count, cluster.shard_count, 0, period=plan.period)
        expression = store_blocks(launch, expression, Loop(step.tiles, step.blocks, placement))
    return store_blocks(launch, expression, loop)


def _store_shuffle_input(launch: Launch, expression: Expression, tiles: Grid) -> Expression:
    """Like store_file_chunks, but in strips of columns if the input and the result are going to spill."""
    loop = plan_buffer_loop(launch.session.cluster_shape, expression, tiles, launch.origin.launch_index)
    if not get_policy(launch).would_spill(2 * get_nbytes(expression)):
        return store_blocks(launch, expression, loop)
    source_blocks = get_output_blocks(loop, make_identity_axes(len(tiles)), expression.shape)
    blocks = plan_blocks(launch, expression, tiles)[1]
    reader_blocks = _find_middle_blocks(launch, expression, source_blocks, blocks) or blocks
    widths = plan_strip_widths(loop, source_blocks, reader_blocks, expression.dtype.itemsize)
    return (
        store_strips(launch, expression, loop, widths) if widths else store_blocks(launch, expression, loop)
    )


def store_blocks(launch: Launch, expression: Expression, loop: Loop) -> Stored:
    axes = make_identity_axes(len(loop.tiles))
    output = OutputSpec(expression.shape, expression.dtype, axes)
    return launch.add_stage(loop, None, [Operand(expression, axes)], [output])[0]


def _find_middle_chunks(old: Chunks, new: Chunks) -> Chunks:
    """Merge neighbors in the finer partition, until the chunk count is the geometric mean of both."""
    coarse, fine = sorted((get_bounds(old), get_bounds(new)), key=len)
    group_size = round(((len(fine) - 1) / (len(coarse) - 1)) ** 0.5)
    return merge_runs((stop - start, 1) for start, stop in pairwise((*fine[:-1:group_size], fine[-1])))


def _align_middle_blocks(middle: Grid, old_blocks: Grid, blocks: Grid, node_count: int, nbytes: int) -> Grid:
    """Give each node whole chunks of the first split axis, so that one of the two steps stays on the node.

    A chunk can be sent only when all of it has been read, so shorter ones leave less to send after the reads.
    """
    axis = next((axis for axis, count in enumerate(get_chunk_counts(middle)) if count > 1), 0)
    coarse, fine = sorted((old_blocks, blocks), key=lambda grid: get_chunk_counts(grid)[axis])
    bounds = get_bounds(fine[axis])
    fine_count, count = len(bounds) - 1, get_chunk_counts(middle)[axis]
    max_count = min(
        MAX_REFINEMENT * count,
        fine_count,
        nbytes // (MIN_ALIGNED_FRAGMENT_BYTES * count_tiles(coarse)),
    )
    count = max(max_count // node_count, round(count / node_count)) * node_count
    if not 0 < count <= fine_count or node_count > MAX_PEER_COUNT:
        return middle
    cuts = [bounds[-(-index * fine_count // count)] for index in range(count + 1)]
    chunks = merge_runs((stop - start, 1) for start, stop in pairwise(cuts))
    return (*middle[:axis], chunks, *middle[axis + 1 :])


def _find_middle_blocks(
    launch: Launch, expression: Expression, old_blocks: Grid, blocks: Grid
) -> Grid | None:
    """Return the intermediate layout of a shuffle, if it needs one."""
    pairs = list(zip(get_chunk_counts(old_blocks), get_chunk_counts(blocks), strict=True))
    fan_in = prod(-(-old // new) for old, new in pairs)
    has_small_fragments = get_nbytes(expression) < MIN_FRAGMENT_BYTES * fan_in * count_tiles(blocks)
    has_many_peers = min(fan_in, launch.session.cluster_shape.node_count) > MAX_PEER_COUNT
    if fan_in > MAX_FAN_IN and (has_small_fragments or has_many_peers):
        # With the geometric mean of the block counts on each axis, both steps have a fan-in of sqrt(n).
        middle = tuple(map(_find_middle_chunks, old_blocks, blocks))
        node_count = launch.session.cluster_shape.node_count
        return _align_middle_blocks(middle, old_blocks, blocks, node_count, get_nbytes(expression))
    return None


def redistribute(launch: Launch, expression: Expression, tiles: Grid) -> Stored:
    """Return expression, which reads no file, stored in blocks that consist of whole tiles."""
    loop, blocks = plan_blocks(launch, expression, tiles)
    if type(expression) is Stored and (blocks, loop.placement) == (
        expression.version.blocks,
        expression.version.placement,
    ):
        return expression
    layout = find_layout(expression)
    middle = _find_middle_blocks(launch, expression, layout.blocks, blocks) if layout else None
    # The planner of passes sizes a launch that reads a file, and has stages already.
    if middle and (launch.stages or get_policy(launch).can_store_with_temporary(get_nbytes(expression))):
        expression = store_blocks(launch, expression, plan_tile_loop(middle, loop.placement.shard_count))
    return store_blocks(launch, expression, loop)
