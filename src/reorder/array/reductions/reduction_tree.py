"""Lowers a reducer to stages: one partial state per block, then a tree of merges."""

from collections.abc import Sequence
from functools import lru_cache
from math import prod
from typing import Any, NamedTuple

import numpy as np

from reorder.array.core.chunking import count_tiles, subdivide_tiles
from reorder.array.core.lowering import Tiled, pack_kernel
from reorder.array.reductions.reducers import AxisTuple, Reducer, reduce_block
from reorder.driver.launch import Launch, OutputSpec
from reorder.primitives.expressions import Expression
from reorder.primitives.payload import Payload
from reorder.primitives.planning import get_output_blocks, make_per_block_chunks, plan_tile_loop
from reorder.primitives.stage import AxisMap, Loop, Operand, make_identity_axes
from reorder.protocol.grid import Grid, get_chunk_counts, get_grid_shape, make_regular_chunks
from reorder.protocol.version import Placement

MAX_FAN_IN = 64
"""The most partial states that one task merges."""

MIN_MERGE_ELEMENTS = 1 << 19


class ReductionPlan(NamedTuple):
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
    return ReductionPlan(axes, kernels, tuple(part.dtype for part in state), tuple(result_dtypes))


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


def _split_kept_axes(loop: Loop, axes: AxisTuple) -> Loop:
    """Spread a merge of large states over idle shards, even if that cuts the tiles of the result."""
    block_count, shard_count = loop.placement.block_count, loop.placement.shard_count
    shape = get_grid_shape(loop.tiles)
    factor = min(MAX_FAN_IN, shard_count // block_count, prod(shape) // (block_count * MIN_MERGE_ELEMENTS))
    if factor < 2:
        return loop
    blocks = get_output_blocks(loop, make_identity_axes(len(shape)), shape)
    kept = iter(
        subdivide_tiles(tuple(chunks for axis, chunks in enumerate(blocks) if axis not in axes), factor)
    )
    tiles = tuple(chunks if axis in axes else next(kept) for axis, chunks in enumerate(blocks))
    return plan_tile_loop(tiles, shard_count)


def _make_lane_operands(expressions: Sequence[Expression], axes: AxisTuple) -> tuple[Operand, ...]:
    """Return the operands from which a tile of the result is reduced."""
    maps = tuple([None if axis in axes else AxisMap(axis) for axis in range(len(expressions[0].shape))])
    return tuple([Operand(expression, maps) for expression in expressions])


def add_reduction(
    launch: Launch, plan: ReductionPlan, expressions: Sequence[Expression], tiles: Grid, keepdims: bool
) -> list[Tiled]:
    """Add the stages that reduce expressions, which all have the shape of tiles, and return the results."""
    identity = make_identity_axes(len(tiles))
    operands = [Operand(expression, identity) for expression in expressions]
    loop = launch.plan_loop(tiles, operands)
    is_first = True
    while (last_stage := _plan_last_stage(loop, plan.axes, keepdims)) is None:
        state_tiles, state_axes = _plan_states(loop, plan.axes)
        outputs = [OutputSpec(get_grid_shape(state_tiles), dtype, state_axes) for dtype in plan.state_dtypes]
        kernel = plan.kernels[is_first, False]
        states = launch.add_stage(loop, kernel, operands, outputs, takes_context=True, lazy_operands=is_first)
        operands = [Operand(state, identity) for state in states]
        is_wide = loop.placement.block_count > MAX_FAN_IN
        loop = _plan_merge_loop(loop, plan.axes) if is_wide else launch.plan_loop(state_tiles, operands)
        if not launch.fallible:  # A fault must name a tile of the input.
            loop = _split_kept_axes(loop, plan.axes)
        launch.reported_operands[len(launch.stages)] = _make_lane_operands(expressions, plan.axes)
        is_first = False
    loop, last_tiles, result_axes = last_stage
    outputs = [OutputSpec(get_grid_shape(last_tiles), dtype, result_axes) for dtype in plan.result_dtypes]
    kernel = plan.kernels[is_first, True]
    results = launch.add_stage(loop, kernel, operands, outputs, takes_context=True, lazy_operands=is_first)
    tiles = last_tiles if is_first else _get_result_tiles(tiles, plan.axes, keepdims)
    return [Tiled(result, tiles) for result in results]
