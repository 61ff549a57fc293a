"""Groups the tiles of a stage into blocks and places them, preferably where the operands already are."""

from bisect import bisect_left
from collections.abc import Sequence
from functools import lru_cache
from itertools import pairwise
from math import prod
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from reorder.primitives.expressions import Expression, Source, Stored, has_source, iterate_leaves
from reorder.primitives.layout import (
    MAX_MERGED_BLOCKS,
    Layout,
    count_leaf_elements,
    find_first_shard,
    find_layout,
    is_small_version,
    is_sparse,
)
from reorder.primitives.stage import Axes, Loop, Operand, Output, Stage
from reorder.protocol.grid import (
    Chunks,
    Grid,
    Region,
    encode_chunks,
    get_bounds,
    get_chunk_counts,
    get_grid_shape,
    group_chunks,
    make_regular_chunks,
    ravel_index,
    select_chunks,
)
from reorder.protocol.grid_caches import cache_by_grid
from reorder.protocol.version import Placement

MAX_MOVED_BLOCKS = 8


class ClusterShape(NamedTuple):
    shard_count: int
    max_block_elements: int
    min_block_elements: int = 1 << 17
    shards_per_executor: int = 1
    executor_bytes: int = 1 << 62
    """The least memory of a node, divided by its executors."""
    node_count: int = 1
    overloaded_shards: frozenset[int] = frozenset()
    """Their holders have much more than their share of the arrays with few blocks."""
    min_rotated_elements: int = 1 << 62
    """Larger arrays start at different shards, so that together they use all of them."""

    @property
    def executor_count(self) -> int:
        return max(1, self.shard_count // self.shards_per_executor)

    @property
    def small_element_count(self) -> int:
        """A built-in operation on fewer elements is one block."""
        return min(self.min_block_elements, self.max_block_elements)


def plan_loop(
    tiles: Grid,
    operands: Sequence[Operand],
    per_tile: bool,
    cluster: ClusterShape,
    seed: int,
    is_elementwise: bool = False,
) -> Loop:
    """Return the loop over tiles. A user function or a file has unknown cost, and uses every executor.

    seed places small arrays that have no stored operand. The blocks of a small version depend on measured
    times, so only a small elementwise result inherits them: the order of a sum must not.
    """
    min_elements = cluster.small_element_count
    if is_elementwise and prod(get_grid_shape(tiles)) < min_elements:
        min_elements = 0
    element_count = 0
    aligned: tuple[Layout, Axes] | None = None
    aligned_count = -1
    for operand in operands:
        operand_count = prod(operand.expression.shape)
        if operand_count > aligned_count and (layout := find_layout(operand.expression, min_elements)):
            aligned, aligned_count = (layout, operand.axes), operand_count
        elif is_sparse(operand.expression):
            operand_count = max(operand_count, count_leaf_elements(operand.expression))
        if operand_count > element_count:
            element_count = operand_count
    is_costly = per_tile or any(has_source(operand.expression) for operand in operands)
    loop, is_movable = _plan_blocks(tiles, element_count, aligned, is_costly, cluster)
    if is_movable:
        shard = find_first_shard([operand.expression for operand in operands])
        offset = (seed * cluster.shards_per_executor if shard is None else shard) % cluster.shard_count
        loop = Loop(tiles, loop.blocks, Placement(loop.placement.block_count, cluster.shard_count, offset))
    elif aligned is None and prod(get_grid_shape(tiles)) >= cluster.min_rotated_elements:
        loop = _rotate_loop(loop, cluster, seed)
    return _avoid_overloaded_shards(loop, cluster) if cluster.overloaded_shards else loop


def _rotate_loop(loop: Loop, cluster: ClusterShape, seed: int) -> Loop:
    """Move each block by less than the gap to the next, which mostly keeps it on the same node.

    Operands with different offsets exchange some blocks. So a loop stays if it gives each executor equally
    many blocks, or so few that _avoid_overloaded_shards can move them to other nodes when that is needed.
    """
    block_count = loop.placement.block_count
    if block_count % cluster.executor_count == 0 or block_count <= min(
        MAX_MOVED_BLOCKS, cluster.node_count // 2
    ):
        return loop
    if (gap := cluster.shard_count // block_count) < 2:
        return loop
    # Multiples of the golden ratio are spread evenly, whatever the step between the seeds of a loop.
    offset = int(seed * 0.6180339887 % 1 * gap)
    return Loop(loop.tiles, loop.blocks, Placement(block_count, cluster.shard_count, offset))


@cache_by_grid(maxsize=256)
def _avoid_overloaded_shards(loop: Loop, cluster: ClusterShape) -> Loop:
    """Move a loop of few blocks to the next offset at which no block is on an overloaded shard, if any."""
    placement, block_count = loop.placement, loop.placement.block_count
    for _ in range(cluster.shard_count if block_count <= MAX_MOVED_BLOCKS else 0):
        if cluster.overloaded_shards.isdisjoint(map(placement.get_shard, range(block_count))):
            return Loop(loop.tiles, loop.blocks, placement)
        placement = Placement(block_count, cluster.shard_count, (placement.offset + 1) % cluster.shard_count)
    return loop


@cache_by_grid(maxsize=1024)
def _plan_blocks(
    tiles: Grid,
    element_count: int,
    aligned: tuple[Layout, Axes] | None,
    is_costly: bool,
    cluster: ClusterShape,
) -> tuple[Loop, bool]:
    """Return the loop, and whether it has so few blocks that it should start at its operands' shard."""
    element_count = max(element_count, prod(get_grid_shape(tiles)))
    blocks = _group_tiles(get_chunk_counts(tiles), _choose_block_count(element_count, is_costly, cluster))
    block_count = prod(get_chunk_counts(blocks))
    if aligned is not None:
        layout, axes = aligned
        if layout.placement.block_count * 3 >= block_count * 2 and (
            inherited := _inherit_loop(tiles, layout.blocks, layout.placement, axes)
        ):
            return inherited, False
    is_movable = block_count == 1 or (block_count <= 8 and block_count * 4 <= cluster.executor_count)
    return Loop(tiles, blocks, Placement(block_count, cluster.shard_count, 0)), is_movable


def plan_merged_loop(tiles: Grid, operands: Sequence[Operand], cluster: ClusterShape) -> Loop:
    """Return the loop with one block, at the first block of the operands."""
    shard = find_first_shard([operand.expression for operand in operands]) or 0
    blocks = _group_tiles(get_chunk_counts(tiles), 1)
    loop = Loop(tiles, blocks, Placement(1, cluster.shard_count, shard % cluster.shard_count))
    return _avoid_overloaded_shards(loop, cluster)


def plan_ordered_loop(loop: Loop) -> Loop:
    """Return loop with blocks that are no larger, and each of which is a range of tiles in C order."""
    sizes = [max(size for size, _ in chunks) for chunks in loop.blocks]
    if all(count == 1 or prod(sizes[:axis]) == 1 for axis, count in enumerate(get_chunk_counts(loop.blocks))):
        return loop
    counts = get_chunk_counts(loop.tiles)
    blocks = tuple(
        make_regular_chunks(count, min(count, max(1, prod(sizes) // prod(counts[axis + 1 :]))))
        for axis, count in enumerate(counts)
    )
    placement = Placement(prod(get_chunk_counts(blocks)), loop.placement.shard_count, loop.placement.offset)
    return Loop(loop.tiles, blocks, placement)


def can_merge_blocks(loop: Loop, expressions: Sequence[Expression], cluster: ClusterShape) -> bool:
    """Return whether loop has several blocks, although expressions are small and read only small versions."""
    limit = cluster.small_element_count
    if not 1 < loop.placement.block_count <= MAX_MERGED_BLOCKS:
        return False
    for expression in expressions:
        if prod(expression.shape) >= limit:
            return False
        for leaf in iterate_leaves(expression):
            if type(leaf) is Source or (type(leaf) is Stored and not is_small_version(leaf.version, limit)):
                return False
    return True


def plan_tile_loop(tiles: Grid, shard_count: int, offset: int = 0) -> Loop:
    """Return the loop in which each tile is a block."""
    counts = get_chunk_counts(tiles)
    return Loop(tiles, tuple(((1, count),) for count in counts), Placement(prod(counts), shard_count, offset))


def _choose_block_count(element_count: int, is_costly: bool, cluster: ClusterShape) -> int:
    wave_elements = cluster.executor_count * cluster.max_block_elements
    # In a single wave, the temporaries of all blocks exist at once and take as much memory as the array.
    wave_count = max(2, -(-element_count // wave_elements)) if 2 * element_count > wave_elements else 1
    if is_costly or wave_count > 1:
        return wave_count * cluster.executor_count
    return max(1, min(cluster.executor_count, element_count // cluster.small_element_count))


@lru_cache(maxsize=1024)
def _group_tiles(tile_counts: tuple[int, ...], max_block_count: int) -> Grid:
    """Return at most max_block_count equal boxes of tiles, with the fewest tiles in the largest box."""
    if prod(tile_counts) <= max_block_count:
        return tuple(make_regular_chunks(count, 1) for count in tile_counts)
    sizes = _search_box(tile_counts, max_block_count)
    return tuple(make_regular_chunks(count, size) for count, size in zip(tile_counts, sizes, strict=True))


@lru_cache(maxsize=16384)
def _search_box(tile_counts: tuple[int, ...], max_block_count: int) -> tuple[int, ...]:
    """Among equal volumes, prefer to split the leading axes, which keeps rows contiguous."""
    count, *rest = tile_counts
    if prod(rest) == 1:
        return (-(-count // max_block_count), *rest)
    splits = np.arange(1, min(count, max_block_count) + 1)
    sizes = np.unique(-(-count // splits)).tolist()
    return min(
        ((size, *_search_box(tuple(rest), max_block_count // -(-count // size))) for size in sizes), key=prod
    )


def _inherit_loop(tiles: Grid, version_blocks: Grid, placement: Placement, axes: Axes) -> Loop | None:
    """Return the loop whose block b reads block b of a version, if the block bounds are tile bounds."""
    blocks: list[Chunks] = [((count, 1),) for count in get_chunk_counts(tiles)]
    previous_axis = -1
    for chunks, axis_map in zip(version_blocks, axes, strict=True):
        block_bounds = get_bounds(chunks)
        if len(block_bounds) == 2:
            continue
        if axis_map is None or axis_map.loop_axis <= previous_axis:
            return None
        previous_axis = axis_map.loop_axis
        tile_bounds = get_bounds(axis_map.chunks or tiles[previous_axis])
        if tile_bounds[-1] != block_bounds[-1]:
            return None  # The loop covers only part of the version.
        indices = [bisect_left(tile_bounds, bound) for bound in block_bounds[:-1]] + [len(tile_bounds) - 1]
        if len(set(indices)) < len(indices) or tuple(tile_bounds[index] for index in indices) != block_bounds:
            return None
        blocks[previous_axis] = encode_chunks(stop - start for start, stop in pairwise(indices))
    return Loop(tiles, tuple(blocks), placement)


@cache_by_grid(maxsize=1024)
def get_output_blocks(loop: Loop, axes: Axes, shape: tuple[int, ...]) -> Grid:
    """Return the block grid, in elements, of an output of loop."""
    block_counts = get_chunk_counts(loop.blocks)
    split_axes = [axis.loop_axis for axis in axes if axis is not None and block_counts[axis.loop_axis] > 1]
    if split_axes != [axis for axis, count in enumerate(block_counts) if count > 1]:
        raise ValueError(
            f"output axes={axes} must list each split axis of block_counts={block_counts} in order"
        )
    grid: list[Chunks] = []
    for axis_map, length in zip(axes, shape, strict=True):
        if axis_map is None:
            grid.append(((length, 1),))
            continue
        chunks, groups = axis_map.chunks or loop.tiles[axis_map.loop_axis], loop.blocks[axis_map.loop_axis]
        if loop.origin:
            first = loop.origin[axis_map.loop_axis]
            chunks = select_chunks(chunks, first, first + get_bounds(groups)[-1])
        bounds = get_bounds(chunks)
        if bounds[-1] != length or len(bounds) - 1 != get_bounds(groups)[-1]:
            raise ValueError(f"output axis {axis_map} does not partition length={length} like the loop")
        grid.append(group_chunks(chunks, groups))
    return tuple(grid)


@cache_by_grid(maxsize=1024)
def make_per_block_chunks(loop: Loop, loop_axis: int) -> Chunks:
    """Return AxisMap.chunks for an output that has one element per block, such as a partial reduction."""
    runs: list[tuple[int, int]] = []
    for size, count in loop.blocks[loop_axis]:
        runs.extend([(1, count)] if size == 1 else [(1, 1), (0, size - 1)] * count)
    return tuple(runs)


def derive_stage(stage: Stage, tile_ranges: Region) -> tuple[Stage, int]:
    """Return stage with other blocks, and the index of the one that consists of tile_ranges."""
    blocks = tuple(
        tuple((size, 1) for size in (start, stop - start, count - stop) if size)
        for (start, stop), count in zip(tile_ranges, get_chunk_counts(stage.loop.tiles), strict=True)
    )
    counts = get_chunk_counts(blocks)
    loop = Loop(stage.loop.tiles, blocks, Placement(prod(counts), 1, 0))
    outputs = tuple(
        Output(
            replace(item.version, blocks=get_output_blocks(loop, item.axes, item.version.shape)), item.axes
        )
        for item in stage.outputs
    )
    return replace(stage, loop=loop, outputs=outputs), ravel_index(
        [start > 0 for start, _ in tile_ranges], counts
    )
