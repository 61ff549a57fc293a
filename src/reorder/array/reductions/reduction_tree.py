"""Lowers a reducer to stages: one partial state per block, then a tree of merges."""

from collections.abc import Sequence
from functools import lru_cache
from math import prod
from typing import Any, NamedTuple

import numpy as np

from reorder.array.core.lowering import Tiled, pack_kernel
from reorder.array.core.partial_sums import MAX_FAN_IN
from reorder.array.core.redistribution import get_policy
from reorder.array.core.streaming import choose_streaming_tiles, plan_pieces, plan_streaming_loop
from reorder.array.reductions.kernels import StreamingKernel, reduce_block
from reorder.array.reductions.lazy_reductions import defer_reduction
from reorder.array.reductions.reducers import AxisTuple, Reducer, narrow_state_dtypes
from reorder.driver.launch import Launch, OutputSpec
from reorder.primitives.expressions import Expression, Stored, has_source
from reorder.primitives.payload import Payload, pack_importable
from reorder.primitives.planning import ClusterShape, get_output_blocks, make_per_block_chunks, plan_tile_loop
from reorder.primitives.stage import AxisMap, Loop, Operand, make_identity_axes
from reorder.primitives.tiling import count_tiles, get_tile_elements, subdivide_tiles
from reorder.protocol.grid import Grid, get_chunk_counts, get_grid_shape, make_regular_chunks
from reorder.protocol.version import Placement

MIN_MERGE_ELEMENTS = 1 << 19

MAX_STATE_RATIO = 0.5
"""Partial states of a stored array that are larger, relative to it, cost more than moving the array."""


class ReductionPlan(NamedTuple):
    reducer: Reducer
    axes: AxisTuple
    kernels: dict[tuple[bool, bool], Payload]
    """Keyed by (is_first, is_last)."""
    state_dtypes: tuple[np.dtype[Any], ...]
    result_dtypes: tuple[np.dtype[Any], ...]


def plan_reduction(
    reducer: Reducer,
    axes: AxisTuple,
    ndim: int,
    input_dtypes: Sequence[np.dtype[Any]],
    result_dtypes: Sequence[np.dtype[Any]],
) -> ReductionPlan:
    state = reducer.reduce(axes, ((0, 1),) * ndim, *[np.ones((1,) * ndim, dtype) for dtype in input_dtypes])
    kernels = {
        (is_first, is_last): pack_kernel(reduce_block, reducer, axes, is_first, is_last)
        for is_first in (False, True)
        for is_last in (False, True)
    }
    return ReductionPlan(reducer, axes, kernels, tuple(part.dtype for part in state), tuple(result_dtypes))


def _merge_axes(grid: Grid, axes: AxisTuple) -> Grid:
    shape = get_grid_shape(grid)
    return tuple([((shape[axis], 1),) if axis in axes else chunks for axis, chunks in enumerate(grid)])


def _get_result_tiles(tiles: Grid, axes: AxisTuple, keepdims: bool) -> Grid:
    return tuple(
        ((1, 1),) if axis in axes else chunks
        for axis, chunks in enumerate(tiles)
        if keepdims or axis not in axes
    )


@lru_cache(maxsize=1024)
def _plan_last_stage(
    loop: Loop, axes: AxisTuple, keepdims: bool
) -> tuple[Loop, Grid, tuple[AxisMap | None, ...]] | None:
    """Return (loop, result tiles, result axes), or None if the loop splits a reduced axis into blocks."""
    block_counts = get_chunk_counts(loop.blocks)
    if any(block_counts[axis] > 1 for axis in axes):
        return None
    blocks = tuple(((1, 1),) if axis in axes else chunks for axis, chunks in enumerate(loop.blocks))
    result_axes = [axis for axis in range(len(blocks)) if keepdims or axis not in axes]
    return (
        Loop(_merge_axes(loop.tiles, axes), blocks, loop.placement),
        _get_result_tiles(loop.tiles, axes, keepdims),
        tuple(None if axis in axes else AxisMap(axis) for axis in result_axes),
    )


@lru_cache(maxsize=1024)
def _plan_states(loop: Loop, axes: AxisTuple) -> tuple[Grid, tuple[AxisMap, ...]]:
    """Return the tiles and the axes of states that have one element per block along axes."""
    block_counts = get_chunk_counts(loop.blocks)
    return (
        tuple(
            ((block_counts[axis], 1),) if axis in axes else chunks for axis, chunks in enumerate(loop.tiles)
        ),
        tuple(
            AxisMap(axis, make_per_block_chunks(loop, axis) if axis in axes else None)
            for axis in range(len(block_counts))
        ),
    )


def _plan_merge_loop(loop: Loop, axes: AxisTuple) -> Loop:
    """Return the next level of the tree, in which each block merges neighboring blocks of loop."""
    block_counts = get_chunk_counts(loop.blocks)
    fan_in = prod(block_counts[axis] for axis in axes)
    budget = fan_in if fan_in <= MAX_FAN_IN else min(MAX_FAN_IN, int(fan_in**0.5) + 1)
    tiles, blocks = list(loop.tiles), list(loop.blocks)
    for axis in sorted(axes, reverse=True):
        group_size = min(budget, block_counts[axis])
        budget //= group_size
        tiles[axis] = make_regular_chunks(block_counts[axis], group_size)
        blocks[axis] = ((1, -(-block_counts[axis] // group_size)),)
    placement = Placement(count_tiles(tuple(blocks)), loop.placement.shard_count, loop.placement.offset)
    return Loop(tuple(tiles), tuple(blocks), placement)


def _get_block_grid(loop: Loop) -> Grid:
    """Return the blocks of loop in elements."""
    return get_output_blocks(loop, make_identity_axes(len(loop.tiles)), get_grid_shape(loop.tiles))


def _subdivide_kept_axes(grid: Grid, axes: AxisTuple, factor: int, shard_count: int) -> Loop:
    kept = iter(
        subdivide_tiles(tuple(chunks for axis, chunks in enumerate(grid) if axis not in axes), factor)
    )
    tiles = tuple(chunks if axis in axes else next(kept) for axis, chunks in enumerate(grid))
    return plan_tile_loop(tiles, shard_count)


def _split_merge(loop: Loop, axes: AxisTuple, cluster: ClusterShape, keeps_tiles: bool) -> Loop:
    """Split a merge that is too large for one task. Unless keeps_tiles, also use idle executors."""
    block_count, blocks = loop.placement.block_count, _get_block_grid(loop)
    element_count = get_tile_elements(blocks)
    spread = min(MAX_FAN_IN, cluster.executor_count // block_count, element_count // MIN_MERGE_ELEMENTS)
    max_elements = max(MIN_MERGE_ELEMENTS, cluster.max_block_elements // 2)
    factor = max(-(-element_count // max_elements), 1 if keeps_tiles else spread)
    return loop if factor < 2 else _subdivide_kept_axes(blocks, axes, factor, cluster.shard_count)


def _lengthen_blocks(loop: Loop, axes: AxisTuple, size_ratio: float, shard_count: int) -> Loop:
    """Trade width for length in blocks that are so short along axes that their states would be large.

    size_ratio is the size of one state relative to one element.
    """
    blocks, counts = _get_block_grid(loop), get_chunk_counts(loop.blocks)
    state_ratio = size_ratio / get_tile_elements(blocks[axis] for axis in axes)
    axis = max(axes, key=counts.__getitem__)
    if state_ratio <= MAX_STATE_RATIO or counts[axis] < 3 or get_tile_elements(blocks) < MIN_MERGE_ELEMENTS:
        return loop
    growth = min(counts[axis], MAX_FAN_IN, int(4 * state_ratio / MAX_STATE_RATIO))
    chunks = make_regular_chunks(get_grid_shape(blocks)[axis], growth * max(blocks[axis])[0])
    return _subdivide_kept_axes((*blocks[:axis], chunks, *blocks[axis + 1 :]), axes, growth, shard_count)


def _make_lane_operands(expressions: Sequence[Expression], axes: AxisTuple) -> tuple[Operand, ...]:
    """Return the operands from which a tile of the result is reduced."""
    maps = tuple([None if axis in axes else AxisMap(axis) for axis in range(len(expressions[0].shape))])
    return tuple([Operand(expression, maps) for expression in expressions])


def add_reduction(
    launch: Launch, plan: ReductionPlan, expressions: Sequence[Expression], tiles: Grid, keepdims: bool
) -> list[Tiled]:
    """Add the stages that reduce expressions, which all have the shape of tiles, and return the results."""
    axes, cluster, shape = plan.axes, launch.session.cluster_shape, expressions[0].shape
    result_bytes = plan.result_dtypes[0].itemsize * prod(shape) // prod([shape[axis] for axis in axes])
    if len(plan.result_dtypes) == 1 and not get_policy(launch).should_store_result(result_bytes):
        deferred = defer_reduction(launch, plan.reducer, axes, expressions, plan.result_dtypes[0], keepdims)
        if deferred is not None:
            return [Tiled(deferred, _get_result_tiles(tiles, axes, keepdims))]
    operands = [Operand(expression, make_identity_axes(len(tiles))) for expression in expressions]
    dtypes = narrow_state_dtypes(plan.reducer, plan.state_dtypes, prod([shape[axis] for axis in axes]))
    state_bytes = sum([dtype.itemsize for dtype in dtypes])
    is_streaming = any(map(has_source, expressions))
    if is_streaming:
        read_tiles = choose_streaming_tiles(cluster, expressions, tiles)
        loop = plan_streaming_loop(launch, read_tiles, operands, axes, state_bytes)
    else:
        loop = launch.plan_loop(tiles, operands)
        if axes and not launch.fallible:  # A fault must name a tile of the input.
            loop = _lengthen_blocks(
                loop, axes, state_bytes / expressions[0].dtype.itemsize, cluster.shard_count
            )
    last_stage = _plan_last_stage(loop, axes, keepdims)
    kernel = plan.kernels[True, last_stage is not None]
    if is_streaming:
        pieces = plan_pieces(cluster, read_tiles, axes)
        kernel = pack_importable(StreamingKernel(plan.reducer, pieces, dtypes, last_stage is not None))
    if last_stage is None:
        states = add_state_stage(launch, loop, axes, kernel, operands, dtypes, True)
        results = add_merge_stages(
            launch, plan, loop, states, keepdims, _make_lane_operands(expressions, axes)
        )
    else:
        results = _add_last_stage(launch, last_stage, kernel, operands, plan.result_dtypes, True)
    return [Tiled(result, _get_result_tiles(tiles, axes, keepdims)) for result in results]


def add_merge_stages(
    launch: Launch,
    plan: ReductionPlan,
    loop: Loop,
    states: Sequence[Stored],
    keepdims: bool,
    reported_operands: tuple[Operand, ...] = (),
) -> list[Stored]:
    """Add the stages that merge and finish states, which have one element per block of loop."""
    axes, dtypes = plan.axes, [state.dtype for state in states]
    while True:
        operands = [Operand(state, make_identity_axes(len(loop.tiles))) for state in states]
        is_wide = loop.placement.block_count > MAX_FAN_IN
        loop = (
            _plan_merge_loop(loop, axes)
            if is_wide
            else launch.plan_loop(_plan_states(loop, axes)[0], operands)
        )
        # A fault must name a tile of the input.
        loop = _split_merge(loop, axes, launch.session.cluster_shape, keeps_tiles=launch.fallible)
        if reported_operands:
            launch.reported_operands[len(launch.stages)] = reported_operands
        if last_stage := _plan_last_stage(loop, axes, keepdims):
            return _add_last_stage(
                launch, last_stage, plan.kernels[False, True], operands, plan.result_dtypes
            )
        states = add_state_stage(launch, loop, axes, plan.kernels[False, False], operands, dtypes)


def add_state_stage(
    launch: Launch,
    loop: Loop,
    axes: AxisTuple,
    kernel: Payload,
    operands: Sequence[Operand],
    dtypes: Sequence[np.dtype[Any]],
    is_first: bool = False,
) -> list[Stored]:
    """Add a stage that stores one state per block of loop. The first stage reads its operands lazily."""
    tiles, state_axes = _plan_states(loop, axes)
    outputs = [OutputSpec(get_grid_shape(tiles), dtype, state_axes) for dtype in dtypes]
    return launch.add_stage(loop, kernel, operands, outputs, takes_context=True, lazy_operands=is_first)


def _add_last_stage(
    launch: Launch,
    stage: tuple[Loop, Grid, tuple[AxisMap | None, ...]],
    kernel: Payload,
    operands: Sequence[Operand],
    dtypes: Sequence[np.dtype[Any]],
    is_first: bool = False,
) -> list[Stored]:
    loop, tiles, result_axes = stage
    outputs = [OutputSpec(get_grid_shape(tiles), dtype, result_axes) for dtype in dtypes]
    return launch.add_stage(loop, kernel, operands, outputs, takes_context=True, lazy_operands=is_first)
