"""Reductions whose result does not fit. The task that reads an element reduces its whole lane."""

from collections.abc import Sequence
from math import prod
from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.array.core.lazy_results import defer_kernel, make_unit_tiles
from reorder.array.core.lowering import pack_kernel
from reorder.array.reductions.reducers import AxisTuple, Reducer
from reorder.driver.launch import Launch, OutputSpec
from reorder.primitives.expressions import BoxContext, Expression
from reorder.primitives.stage import AxisMap, Operand
from reorder.primitives.strips import (
    REDUCTION_STRIP_ELEMENTS,
    iterate_series,
)


def defer_reduction(
    launch: Launch,
    reducer: Reducer,
    axes: AxisTuple,
    expressions: Sequence[Expression],
    dtype: np.dtype[Any],
    keepdims: bool,
) -> Expression | None:
    """Return the reduction of expressions, which have one shape, or None if launch has to store it."""
    shape = expressions[0].shape
    kept = [axis for axis in range(len(shape)) if axis not in axes]
    maps = tuple([None if axis in axes else AxisMap(kept.index(axis)) for axis in range(len(shape))])
    result_axes = range(len(shape)) if keepdims else kept
    output = OutputSpec(
        tuple([1 if axis in axes else shape[axis] for axis in result_axes]),
        dtype,
        tuple([maps[axis] for axis in result_axes]),
    )
    results = defer_kernel(
        launch,
        pack_kernel(_reduce_lanes, reducer, axes),
        make_unit_tiles([shape[axis] for axis in kept]),
        [Operand(expression, maps) for expression in expressions],
        [output],
        takes_context=True,
    )
    return results[0] if results else None


def _reduce_lanes(reducer: Reducer, axes: AxisTuple, context: BoxContext, *operands: NDArray[Any]) -> None:
    shape = operands[0].shape
    state_shape = [1 if axis in axes else length for axis, length in enumerate(shape)]
    output, length = context.outputs[0].reshape(state_shape, copy=False), prod(shape[axis] for axis in axes)
    for key in iterate_series(shape, axes, REDUCTION_STRIP_ELEMENTS):
        lanes = [
            np.moveaxis(values[key], axes, range(len(axes))).reshape(1, length, -1) for values in operands
        ]
        output[key] = reduce_in_order(reducer, *lanes)[0].reshape(output[key].shape)


def reduce_in_order(reducer: Reducer, *operands: NDArray[Any]) -> Sequence[NDArray[Any]]:
    """Reduce axis 1, with the same bits for each lane whatever the strides and the other lanes are.

    NumPy adds pairwise along the axis that is innermost in memory, and sequentially along any other.
    """
    group_count, length, *shape = operands[0].shape
    rows = [values.reshape(group_count, length, -1) for values in operands]
    rows = [np.ascontiguousarray(item if prod(shape) > 1 else item.repeat(2, 2)) for item in rows]
    result = reducer.finish(reducer.reduce((1,), ((0, 0),) * 3, *rows))
    return [result[:, 0, : prod(shape)].reshape(group_count, *shape)]
