"""Lowers a reduction along axes of an array, which is stored or read from files in pieces."""

from collections.abc import Callable, Sequence
from functools import partial
from math import prod
from typing import Any, NamedTuple

import numpy as np

from reorder.array.core.lowering import Tiled, pack_kernel
from reorder.array.core.partial_results import (
    PartialResults,
    add_partial_results,
    get_result_tiles,
    lengthen_blocks,
)
from reorder.array.core.redistribution import get_policy
from reorder.array.core.streaming import PieceGrid, choose_streaming_tiles, plan_pieces, plan_streaming_loop
from reorder.array.reductions.kernels import StreamingKernel, reduce_block
from reorder.array.reductions.lazy_reductions import defer_reduction
from reorder.array.reductions.reducers import AxisTuple, Reducer, narrow_state_dtypes
from reorder.driver.call_site import raises_on_floating_point
from reorder.driver.launch import Launch
from reorder.primitives.expressions import Expression, has_source
from reorder.primitives.payload import Payload, pack_importable
from reorder.primitives.stage import AxisMap, Operand, make_identity_axes
from reorder.protocol.grid import Grid


class ReductionPlan(NamedTuple):
    reducer: Reducer
    axes: AxisTuple
    kernels: tuple[Payload, ...]
    """Of the first stage over a stored array, by is_last."""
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
    kernels = tuple([pack_kernel(reduce_block, reducer, axes, is_last) for is_last in (False, True)])
    return ReductionPlan(reducer, axes, kernels, tuple(part.dtype for part in state), tuple(result_dtypes))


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
            return [Tiled(deferred, get_result_tiles(tiles, axes, keepdims))]
    operands = [Operand(expression, make_identity_axes(len(tiles))) for expression in expressions]
    dtypes = narrow_state_dtypes(plan.reducer, plan.state_dtypes, prod([shape[axis] for axis in axes]))
    state_bytes = sum([dtype.itemsize for dtype in dtypes])
    make_kernel: Callable[[bool], Payload] = plan.kernels.__getitem__
    if is_streaming := any(map(has_source, expressions)):
        read_tiles = choose_streaming_tiles(cluster, expressions, tiles)
        loop = plan_streaming_loop(launch, read_tiles, operands, axes, state_bytes)
        make_kernel = partial(
            _pack_streaming_kernel,
            plan.reducer,
            plan_pieces(cluster, read_tiles, axes).follow_scans(expressions[0]),
            dtypes,
        )
    else:
        loop = launch.plan_loop(tiles, operands)
        if axes and not launch.fallible:  # A fault must name a tile of the input.
            loop = lengthen_blocks(
                loop, axes, state_bytes / expressions[0].dtype.itemsize, cluster.shard_count
            )
    results = add_partial_results(
        launch,
        PartialResults(plan.reducer, axes, dtypes, plan.result_dtypes, keepdims),
        loop,
        make_kernel,
        operands,
        keeps_tiles=is_streaming and not (launch.fallible or raises_on_floating_point()),
        lane_operands=_make_lane_operands(expressions, axes),
    )
    return [Tiled(result, get_result_tiles(tiles, axes, keepdims)) for result in results]


def _pack_streaming_kernel(
    reducer: Reducer, pieces: PieceGrid, state_dtypes: tuple[np.dtype[Any], ...], is_last: bool
) -> Payload:
    return pack_importable(StreamingKernel(reducer, pieces, state_dtypes, is_last))
