"""The planner of partial results: one state per block of a loop, and then a tree of merges.

Reductions, reductions by labels, contractions and histograms differ in the kernel of the first stage and in
their Reducer.
"""

from collections.abc import Callable, Sequence
from math import prod
from typing import Any, NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from reorder.array.core.lowering import pack_kernel
from reorder.driver.launch import Launch, OutputSpec
from reorder.primitives.execution import TaskContext
from reorder.primitives.expressions import Stored
from reorder.primitives.payload import Payload
from reorder.primitives.planning import ClusterShape, get_output_blocks, make_per_block_chunks, plan_tile_loop
from reorder.primitives.stage import Axes, AxisMap, Loop, Operand, make_identity_axes
from reorder.primitives.tiling import count_tiles, get_tile_elements, make_single_tile, subdivide_tiles
from reorder.protocol.grid import Grid, get_chunk_counts, get_grid_shape, make_regular_chunks
from reorder.protocol.grid_caches import cache_by_grid
from reorder.protocol.version import Placement

State = tuple[NDArray[Any], ...]
"""Arrays in which the reduced axes have one element per piece of the input."""

AxisTuple = tuple[int, ...]

MAX_FAN_IN = 64
"""The most states that one task merges."""

MIN_MERGE_ELEMENTS = 1 << 19

MAX_STATE_RATIO = 0.5
"""Partial states of a stored array that are larger, relative to it, cost more than moving the array."""


class StateReducer(Protocol):
    """The part of a Reducer that the stages after the first use."""

    def merge(self, axes: AxisTuple, state: State) -> State: ...

    def finish(self, state: State) -> NDArray[Any]: ...


class PartialResults(NamedTuple):
    """States and results have the axes of the loop, followed by trailing_shape."""

    reducer: StateReducer
    axes: AxisTuple
    """Of the loop. They are reduced."""
    state_dtypes: tuple[np.dtype[Any], ...]
    result_dtypes: tuple[np.dtype[Any], ...]
    keepdims: bool = False
    trailing_shape: tuple[int, ...] = ()


def add_partial_results(
    launch: Launch,
    plan: PartialResults,
    loop: Loop,
    make_kernel: Callable[[bool], Payload],
    operands: Sequence[Operand],
    *,
    lazy_operands: bool = True,
    keeps_tiles: bool = True,
    lane_operands: tuple[Operand, ...] = (),
) -> list[Stored]:
    """Add the stages that reduce operands over the blocks of loop, and return the results.

    make_kernel(is_last) returns the first kernel. It takes a context, and writes the state of its block, or
    the result if is_last. Unless keeps_tiles, a kernel that writes results is only called on whole lanes,
    because a part of a lane could fail where the lane does not. A fault in a merge names lane_operands.
    """
    if _is_last_loop(loop, plan.axes):
        loop = loop if keeps_tiles else _join_reduced_tiles(loop, plan.axes)
        return _add_stage(launch, plan, loop, make_kernel(True), operands, True, lazy_operands)
    states = _add_stage(launch, plan, loop, make_kernel(False), operands, False, lazy_operands)
    if plan.trailing_shape:
        tiles, blocks = make_single_tile(plan.trailing_shape), (((1, 1),),) * len(plan.trailing_shape)
        loop = Loop((*loop.tiles, *tiles), (*loop.blocks, *blocks), loop.placement)
        plan = plan._replace(trailing_shape=())
    while True:
        operands = [Operand(state, make_identity_axes(len(loop.tiles))) for state in states]
        if loop.placement.block_count > MAX_FAN_IN:
            loop = _plan_merge_loop(loop, plan.axes)
        else:
            loop = launch.plan_loop(_plan_states(loop, plan.axes)[0], operands)
        # A fault must name a tile of the input.
        loop = _split_merge(loop, plan.axes, launch.session.cluster_shape, keeps_tiles=launch.fallible)
        if lane_operands:
            launch.reported_operands[len(launch.stages)] = lane_operands
        is_last = _is_last_loop(loop, plan.axes)
        loop = _join_reduced_tiles(loop, plan.axes) if is_last else loop
        kernel = pack_kernel(_merge_states, plan.reducer, plan.axes, is_last)
        states = _add_stage(launch, plan, loop, kernel, operands, is_last, False)
        if is_last:
            return states


def _add_stage(
    launch: Launch,
    plan: PartialResults,
    loop: Loop,
    kernel: Payload,
    operands: Sequence[Operand],
    is_last: bool,
    lazy_operands: bool,
) -> list[Stored]:
    dtypes = plan.result_dtypes if is_last else plan.state_dtypes
    shape, axes = _plan_output(loop, plan.axes, plan.keepdims, plan.trailing_shape, is_last)
    outputs = [OutputSpec(shape, dtype, axes) for dtype in dtypes]
    return launch.add_stage(loop, kernel, operands, outputs, takes_context=True, lazy_operands=lazy_operands)


def _merge_states(
    reducer: StateReducer, axes: AxisTuple, is_last: bool, context: TaskContext, *state: NDArray[Any]
) -> None:
    store_state(reducer, reducer.merge(axes, state), is_last, context.outputs)


def store_state(reducer: StateReducer, state: State, is_last: bool, outputs: Sequence[NDArray[Any]]) -> None:
    for output, result in zip(outputs, finish_state(reducer, state) if is_last else state, strict=False):
        output[...] = result.reshape(output.shape)


def finish_state(reducer: StateReducer, state: State) -> State:
    """A second output of the last stage receives the second part of the state: the sum of weights."""
    return (reducer.finish(state), *state[1:])


@cache_by_grid(maxsize=1024)
def get_result_tiles(tiles: Grid, axes: AxisTuple, keepdims: bool) -> Grid:
    return tuple(
        ((1, 1),) if axis in axes else chunks
        for axis, chunks in enumerate(tiles)
        if keepdims or axis not in axes
    )


@cache_by_grid(maxsize=1024)
def _is_last_loop(loop: Loop, axes: AxisTuple) -> bool:
    block_counts = get_chunk_counts(loop.blocks)
    return all(block_counts[axis] == 1 for axis in axes)


@cache_by_grid(maxsize=1024)
def _join_reduced_tiles(loop: Loop, axes: AxisTuple) -> Loop:
    shape = get_grid_shape(loop.tiles)
    tiles = [((shape[axis], 1),) if axis in axes else chunks for axis, chunks in enumerate(loop.tiles)]
    blocks = [((1, 1),) if axis in axes else chunks for axis, chunks in enumerate(loop.blocks)]
    return Loop(tuple(tiles), tuple(blocks), loop.placement)


@cache_by_grid(maxsize=1024)
def _plan_output(
    loop: Loop, axes: AxisTuple, keepdims: bool, trailing_shape: tuple[int, ...], is_last: bool
) -> tuple[tuple[int, ...], Axes]:
    """Return the shape and the axes of the results of loop if is_last, and otherwise of its states."""
    if is_last:
        tiles, result_axes = get_result_tiles(loop.tiles, axes, keepdims), range(len(loop.tiles))
        maps = tuple(
            None if axis in axes else AxisMap(axis) for axis in result_axes if keepdims or axis not in axes
        )
    else:
        tiles, maps = _plan_states(loop, axes)
    return (*get_grid_shape(tiles), *trailing_shape), (*maps, *[None] * len(trailing_shape))


@cache_by_grid(maxsize=1024)
def _plan_states(loop: Loop, axes: AxisTuple) -> tuple[Grid, Axes]:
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


def lengthen_blocks(loop: Loop, axes: AxisTuple, size_ratio: float, shard_count: int) -> Loop:
    """Trade width for length in blocks that are so short along axes that their states would be large.

    size_ratio is the size of one state relative to one element.
    """
    blocks, counts = _get_block_grid(loop), get_chunk_counts(loop.blocks)
    state_ratio = size_ratio / get_tile_elements(blocks[axis] for axis in axes)
    axis = max(axes, key=counts.__getitem__)
    is_small = get_tile_elements(blocks) * max(1, state_ratio) < MIN_MERGE_ELEMENTS
    if state_ratio <= MAX_STATE_RATIO or counts[axis] < 3 or is_small:
        return loop
    growth = min(counts[axis], MAX_FAN_IN, int(4 * state_ratio / MAX_STATE_RATIO))
    chunks = make_regular_chunks(get_grid_shape(blocks)[axis], growth * max(blocks[axis])[0])
    return _subdivide_kept_axes((*blocks[:axis], chunks, *blocks[axis + 1 :]), axes, growth, shard_count)
