"""Plans reductions over files as long tasks that read their input in pieces.

An ordinary task holds its whole input, so it covers few tiles, and a reduction stores one partial state for
each task: more than the archive itself if a tile is one time step. A streaming task holds one piece and one
running state, so the number of tasks and of states depends on the cluster and not on the archive.
"""

from bisect import bisect_left, bisect_right
from collections import Counter
from collections.abc import Collection, Iterator, Sequence
from itertools import pairwise, product
from math import prod
from typing import NamedTuple, cast
from zlib import crc32

from reorder.driver.frontend.front_end import FrontEnd
from reorder.driver.launch import Launch
from reorder.primitives.expressions import (
    Expression,
    Reads,
    Source,
    Stored,
    collect_reads,
    get_read_grid,
    has_source,
    is_rechunk,
    is_scanned_backward,
    iterate_leaves,
    iterate_nodes,
)
from reorder.primitives.planning import ClusterShape, plan_loop, plan_tile_loop
from reorder.primitives.shared_reads import SharedReads, get_loop_box
from reorder.primitives.sibling_stages import find_scanned_source
from reorder.primitives.stage import Loop, Operand, make_identity_axes
from reorder.primitives.tiling import count_tiles, get_tile_elements, subdivide_tiles
from reorder.protocol.grid import (
    Chunks,
    Grid,
    Region,
    get_bounds,
    get_chunk_counts,
    get_grid_shape,
    make_regular_chunks,
)
from reorder.protocol.version import Placement, Version

PIECE_ELEMENTS = 1 << 21
"""Small tiles are read together up to this size."""

MAX_PIECE_ELEMENTS = 1 << 25
"""A larger tile is usually a contiguous variable, of which any part can be read on its own."""

MAX_PIECE_TILES = 64
"""Along one axis. An index array that selects more separate tiles would also read those in between."""

MAX_STATE_FRACTION = 0.01
"""Of the input. Up to this size, a reduction may store several partial states per executor."""

MAX_SCAN_STATE_FRACTION = 0.06
"""The same for an array in scratch, whose blocks several reductions can then share."""

MAX_CACHED_STATE_FRACTION = 0.05
"""The same for a cached array, whose blocks longer tasks would copy between nodes."""

MAX_STATE_CAPACITY = 0.85
"""Of the cluster's storage. The remainder is for the states of the merge levels."""

STATE_MEMORY_DIVISOR = 8
"""The states of one task take at most this fraction of the memory of its executor."""

MAX_TASKS_PER_EXECUTOR = 4
STATE_BYTE_COST = 4
"""The time to store, send and merge one byte of a partial state, relative to reading one byte of input."""


def get_task_budget(cluster: ClusterShape) -> int:
    """Return the bytes that a streaming task may hold in stored operands."""
    return 64 * cluster.max_block_elements


def get_state_limit(cluster: ClusterShape) -> int:
    """Return the bytes that a streaming task may hold in states, which may be private memory."""
    return max(1, min(cluster.executor_bytes // STATE_MEMORY_DIVISOR, get_task_budget(cluster)))


class PieceGrid(NamedTuple):
    """Divides the region of a task into pieces that consist of whole tiles."""

    tiles: Grid
    tile_counts: tuple[int, ...]
    """Per piece, along each axis."""
    reduced_axes: tuple[int, ...]
    is_reversed: bool = False

    def follow_scans(self, expression: Expression) -> "PieceGrid":
        """Return the grid whose pieces come in the order in which the scans in expression continue."""
        first = ((0, 1),) * len(expression.shape)
        last = tuple(
            [
                (size - 1, size) if axis in self.reduced_axes else (0, 1)
                for axis, size in enumerate(expression.shape)
            ]
        )
        return self._replace(
            is_reversed=0 not in expression.shape and is_scanned_backward(expression, first, last)
        )

    def iterate_lanes(self, region: Region) -> Iterator[tuple[Region, list[Region]]]:
        """Yield boxes that span region along the reduced axes, each with its pieces in order."""
        spans = []
        for chunks, tile_count, (start, stop) in zip(self.tiles, self.tile_counts, region, strict=True):
            bounds = get_bounds(chunks)
            cuts = bounds[
                bisect_right(bounds, start) - 1 + tile_count : bisect_left(bounds, stop) : tile_count
            ]
            spans.append(list(pairwise((start, *cuts, stop))))
        lane_spans = [
            [region[axis]] if axis in self.reduced_axes else item for axis, item in enumerate(spans)
        ]
        for lane in product(*lane_spans):
            piece_spans = [
                item if axis in self.reduced_axes else [lane[axis]] for axis, item in enumerate(spans)
            ]
            yield lane, list(product(*piece_spans))[:: -1 if self.is_reversed else 1]


def choose_streaming_tiles(cluster: ClusterShape, expressions: Sequence[Expression], tiles: Grid) -> Grid:
    """Return the chunks of the first of expressions that reads a file, unless tiles are more parallel."""
    chunks = get_read_grid(next(filter(has_source, expressions)))
    return chunks if count_tiles(chunks) >= min(count_tiles(tiles), cluster.executor_count) else tiles


def plan_pieces(cluster: ClusterShape, tiles: Grid, reduced_axes: Collection[int]) -> PieceGrid:
    """Return pieces that grow along the reduced axes first, because that leaves fewer states to merge."""
    tiles = subdivide_tiles(tiles, -(-get_tile_elements(tiles) // MAX_PIECE_ELEMENTS))
    remaining = min(PIECE_ELEMENTS, cluster.max_block_elements) // max(1, get_tile_elements(tiles))
    counts = list(get_chunk_counts(tiles))
    for axis in sorted(range(len(tiles)), key=lambda axis: (axis not in reduced_axes, -axis)):
        counts[axis] = max(1, min(counts[axis], remaining, MAX_PIECE_TILES))
        remaining //= counts[axis]
    return PieceGrid(tiles, tuple(counts), tuple(reduced_axes))


def limit_state_size(
    cluster: ClusterShape, tiles: Grid, reduced_axes: Collection[int], state_bytes: int
) -> Grid:
    """Split the kept axes until the state of a tile fits in a task, although several then decode a chunk."""
    kept_tiles = tuple(((1, 1),) if axis in reduced_axes else chunks for axis, chunks in enumerate(tiles))
    max_bytes = get_state_limit(cluster)
    split_tiles = subdivide_tiles(kept_tiles, -(-get_tile_elements(kept_tiles) * state_bytes // max_bytes))
    return tuple((tiles if axis in reduced_axes else split_tiles)[axis] for axis in range(len(tiles)))


def plan_streaming_loop(
    launch: Launch,
    tiles: Grid,
    operands: Sequence[Operand],
    reduced_axes: Collection[int],
    state_bytes: int,
) -> Loop:
    """Return a loop over tiles with about one block per executor, whose kernel must read it in pieces.

    A partial state has state_bytes for each element of the kept axes.
    """
    cluster = launch.session.cluster_shape
    tiles = limit_state_size(cluster, tiles, reduced_axes, state_bytes)
    loop = launch.plan_loop(tiles, operands)
    if (shared := SharedReads(loop, operands, is_streaming=True)).nodes:
        if shared.exchange_keys:  # Any part of a tile needs a whole exchange, so a longer block may not fit.
            return plan_tile_loop(tiles, cluster.shard_count)
        if _can_keep_cached_blocks(loop, operands, reduced_axes, state_bytes):
            return loop
        buffered = _plan_buffered_loop(launch, loop, reduced_axes, shared.count_bytes(get_loop_box(loop)))
        if shared.required_keys or _can_hold_states(launch, buffered, reduced_axes, state_bytes):
            return buffered
    elif scan_loop := _plan_scan_loop(launch, tiles, operands, reduced_axes, state_bytes):
        return scan_loop
    if loop.placement.block_count <= cluster.executor_count:
        return _rotate_by_source(cluster, loop, operands)
    kept_tiles = tuple(((1, 1),) if axis in reduced_axes else chunks for axis, chunks in enumerate(tiles))
    reduced_tiles = tuple(chunks if axis in reduced_axes else ((1, 1),) for axis, chunks in enumerate(tiles))
    max_cells = max(1, get_task_budget(cluster) // 8 // state_bytes)
    kept_blocks = plan_loop(kept_tiles, (), True, cluster._replace(max_block_elements=max_cells), 0).blocks
    lane_bytes = prod(get_grid_shape(reduced_tiles)) * max(
        item.expression.dtype.itemsize for item in operands
    )
    split_count = _choose_split_count(
        count_tiles(kept_blocks), count_tiles(reduced_tiles), state_bytes / lane_bytes, cluster.executor_count
    )
    read_limit = max(get_task_budget(cluster), 2 * _count_stored_bytes(loop, operands))
    while True:
        reduced_blocks = _split_tile_counts(get_chunk_counts(reduced_tiles), split_count)
        blocks = tuple(
            _balance_chunks((reduced_blocks if axis in reduced_axes else kept_blocks)[axis])
            for axis in range(len(tiles))
        )
        if count_tiles(blocks) >= loop.placement.block_count or split_count > 2 * count_tiles(reduced_tiles):
            return loop
        candidate = Loop(tiles, blocks, Placement(count_tiles(blocks), cluster.shard_count, 0))
        if _count_stored_bytes(candidate, operands) <= read_limit:
            return candidate
        split_count *= 2


def _plan_scan_loop(
    launch: Launch, tiles: Grid, operands: Sequence[Operand], reduced_axes: Collection[int], state_bytes: int
) -> Loop | None:
    """Return the blocks that every reduction of one array in scratch has, if they leave few states.

    Such reductions can share a pass. The order of their sums does not depend on whether they do.
    """
    source = find_scanned_source(operand.expression for operand in operands)
    if source is None or get_chunk_counts(chunks := get_read_grid(source)) != get_chunk_counts(tiles):
        return None
    operand = Operand(source, make_identity_axes(len(chunks)))
    source_loop = plan_loop(chunks, [operand], False, launch.session.cluster_shape, 0)
    loop, shape = Loop(tiles, source_loop.blocks, source_loop.placement), get_grid_shape(tiles)
    split_count, lane_length = (
        prod(values[axis] for axis in reduced_axes) for values in (get_chunk_counts(loop.blocks), shape)
    )
    if split_count > 1 and (
        split_count * state_bytes > MAX_SCAN_STATE_FRACTION * lane_length * source.dtype.itemsize
        or not _can_hold_states(launch, loop, reduced_axes, 4 * state_bytes)
    ):
        return None
    return None if SharedReads(loop, operands, is_streaming=True).nodes else loop


def _can_keep_cached_blocks(
    loop: Loop, operands: Sequence[Operand], reduced_axes: Collection[int], state_bytes: int
) -> bool:
    """Return whether loop, which has the blocks of a cached rechunk if it reads one, leaves few states."""
    shape, counts = get_grid_shape(loop.tiles), get_chunk_counts(loop.blocks)
    split_count, lane_length = (prod(values[axis] for axis in reduced_axes) for values in (counts, shape))
    return any(
        (split_count - 1) * state_bytes <= MAX_CACHED_STATE_FRACTION * lane_length * node.dtype.itemsize
        for operand in operands
        for node in filter(is_rechunk, iterate_nodes(operand.expression))
    )


def _can_hold_states(launch: Launch, loop: Loop, reduced_axes: Collection[int], state_bytes: int) -> bool:
    """Return whether the partial states of loop fit in an empty cluster. They have one copy."""
    shape, counts = get_grid_shape(loop.tiles), get_chunk_counts(loop.blocks)
    state_count = prod((counts if axis in reduced_axes else shape)[axis] for axis in range(len(shape)))
    limits = cast(FrontEnd, launch.session).channel.limits
    return state_count * state_bytes <= MAX_STATE_CAPACITY * limits.replica_count * limits.capacity_bytes


def _plan_buffered_loop(launch: Launch, loop: Loop, reduced_axes: Collection[int], shared_bytes: int) -> Loop:
    """Return a loop whose blocks read buffers, in passes. Long blocks leave few partial states."""
    cluster, counts = launch.session.cluster_shape, list(get_chunk_counts(loop.tiles))
    # The free storage must not matter: the order of a sum would depend on it.
    block_bytes = min(shared_bytes / cluster.executor_count, get_task_budget(cluster) / 2)
    remaining = int(loop.tile_count * block_bytes / max(1, shared_bytes))
    blocks = list(loop.blocks)
    for axis in sorted(range(len(counts)), key=lambda axis: (axis not in reduced_axes, -axis)):
        size = max(1, min(counts[axis], remaining))
        blocks[axis], remaining = make_regular_chunks(counts[axis], size), remaining // size
    return Loop(loop.tiles, tuple(blocks), Placement(count_tiles(tuple(blocks)), cluster.shard_count, 0))


def _rotate_by_source(cluster: ClusterShape, loop: Loop, operands: Sequence[Operand]) -> Loop:
    """Start a loop that leaves a third of the executors idle at a shard that depends on its first source.

    The variables of a dataset then use all executors, and each returns to those that cache its chunks.
    """
    block_count = loop.placement.block_count
    leaves = [leaf for operand in operands for leaf in iterate_leaves(operand.expression)]
    is_narrow = 1 < block_count <= 2 * cluster.executor_count / 3
    if not is_narrow or any(type(leaf) is Stored for leaf in leaves):
        return loop
    key = next((crc32(leaf.source.data) for leaf in leaves if type(leaf) is Source), 0)
    offset = key % cluster.executor_count * cluster.shards_per_executor
    return Loop(loop.tiles, loop.blocks, Placement(block_count, cluster.shard_count, offset))


def _choose_split_count(kept_count: int, tile_count: int, state_fraction: float, executor_count: int) -> int:
    """Return the number of blocks along the reduced axes, which have tile_count tiles.

    state_fraction is the size of the partial states per such block, relative to the input.
    """

    def estimate_time(split_count: int) -> float:
        task_time = -(-tile_count // split_count) / tile_count + STATE_BYTE_COST * state_fraction * (
            split_count > 1
        )
        return -(-kept_count * split_count // executor_count) * task_time

    max_count = min(
        MAX_TASKS_PER_EXECUTOR * executor_count // kept_count,
        max(executor_count // kept_count, int(MAX_STATE_FRACTION / state_fraction)),
        tile_count,
    )
    counts = {executor_count * waves // kept_count for waves in range(1, MAX_TASKS_PER_EXECUTOR + 1)}
    times = {
        count: estimate_time(count) for count in {1, max_count, *counts} if 1 <= count <= max(1, max_count)
    }
    # Of plans that are equally fast, the one with more tasks loses less to a slow or failed node.
    return max(count for count, time in times.items() if time <= 1.02 * min(times.values()))


def _split_tile_counts(tile_counts: Sequence[int], block_count: int) -> Grid:
    """Return at most block_count boxes of tiles, by splitting the leading axes first."""
    blocks = []
    for tile_count in tile_counts:
        size = -(-tile_count // max(1, block_count))
        blocks.append(make_regular_chunks(tile_count, size))
        block_count //= -(-tile_count // size)
    return tuple(blocks)


def _balance_chunks(chunks: Chunks) -> Chunks:
    """Return as many chunks, whose sizes differ by at most 1. The last, which may hold a short tile, is long.

    After a short block, an executor would take its neighbor's next one, and miss the decoded cache.
    """
    chunk_count = sum(count for _, count in chunks)
    size, long_count = divmod(get_bounds(chunks)[-1], chunk_count)
    return tuple(run for run in ((size, chunk_count - long_count), (size + 1, long_count)) if run[1])


def _count_stored_bytes(loop: Loop, operands: Sequence[Operand]) -> int:
    """Return the most bytes of versions that a task reads, from a sample. A node holds them all at once."""
    sizes = []
    for block in {0, loop.placement.block_count // 2, loop.placement.block_count - 1}:
        reads: Reads = []
        for operand in operands:
            collect_reads(operand.expression, operand.get_region(loop, loop.get_tile_ranges(block)), reads)
        totals: Counter[Version] = Counter()
        for version, region in set(reads):
            totals[version] += version.get_region_nbytes(region)
        sizes.append(sum(min(nbytes, version.nbytes) for version, nbytes in totals.items()))
    return max(sizes)
