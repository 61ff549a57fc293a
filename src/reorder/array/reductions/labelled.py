"""Reduces the groups that an array of codes defines, over any axes, in one launch.

Unlike the codes of grouped.py, these may have several axes and stay on the cluster.
"""

from collections.abc import Callable, Sequence
from functools import partial
from math import prod
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.core.lowering import Input, create_array, load_input
from reorder.array.core.partial_results import PartialResults, add_partial_results, store_state
from reorder.array.core.streaming import (
    PieceGrid,
    choose_streaming_tiles,
    limit_state_size,
    plan_pieces,
    plan_streaming_loop,
)
from reorder.array.core.views import broadcast_expression
from reorder.array.reductions.functions import choose_reducer
from reorder.array.reductions.group_kernels import ignore_empty_groups
from reorder.array.reductions.kernels import LAYER_STRIP_ELEMENTS
from reorder.array.reductions.reducers import (
    AxisTuple,
    MeanReducer,
    Reducer,
    State,
    UfuncReducer,
    VarianceReducer,
    can_add_layers,
    fold_state,
)
from reorder.array.reductions.reduction_tree import plan_reduction
from reorder.primitives.execution import RegionReader, TaskContext
from reorder.primitives.expressions import has_source
from reorder.primitives.payload import pack_importable
from reorder.primitives.stage import Operand, make_identity_axes
from reorder.primitives.strips import (
    REDUCTION_STRIP_ELEMENTS,
    iterate_strips,
)
from reorder.protocol.grid import get_relative_slices, make_full_region

MIN_SHARING_COUNT = 4
"""Sorting the codes of a piece pays if this many elements, such as time steps, share each code."""
MIN_GROUP_ELEMENTS = 1 << 12
"""Per group and piece. Fewer do not repay one call of the reducer."""

LABELLED_FUNCTIONS = frozenset(
    getattr(np, name)
    for name in (
        "all",
        "any",
        *[prefix + name for prefix in ("", "nan") for name in ("max", "mean", "min", "std", "sum", "var")],
    )
)


def reduce_by_codes(
    array: Array,
    codes: Input,
    axes: AxisTuple,
    group_count: int,
    function: Callable[..., Any],
    **options: Any,
) -> Array:
    """Reduce axes for each group, and return the result with the groups along a new last axis.

    array is real and not empty, and function is one of LABELLED_FUNCTIONS. codes broadcast against array, and
    an element with code -1 is ignored. The extremum of a group without elements is unspecified.
    """
    with ignore_empty_groups():
        dtype = np.asarray(function(np.ones(3, array.dtype), **options)).dtype
    reducer = choose_reducer(function, array.dtype, dtype, options, None)
    assert isinstance(reducer, UfuncReducer | MeanReducer | VarianceReducer)
    plan = plan_reduction(_SilentReducer(reducer), axes, array.ndim + 1, [array.dtype], [dtype])
    state_bytes = group_count * sum(item.itemsize for item in plan.state_dtypes)
    with array.session.begin_launch("groupby") as launch:
        cluster, identity = launch.session.cluster_shape, make_identity_axes(array.ndim)
        expressions = [
            array.get_expression(),
            broadcast_expression(load_input(launch, codes).expression, array.shape),
        ]
        operands = [Operand(expression, identity) for expression in expressions]
        is_streaming = any(map(has_source, expressions))
        tiles = choose_streaming_tiles(cluster, expressions, array.tiles) if is_streaming else array.tiles
        tiles = limit_state_size(cluster, tiles, axes, state_bytes)
        if is_streaming:
            loop = plan_streaming_loop(launch, tiles, operands, axes, state_bytes)
        else:
            loop = launch.plan_loop(tiles, operands)
        kernel = partial(_CodeKernel, reducer, plan_pieces(cluster, tiles, axes), group_count)
        (result,) = add_partial_results(
            launch,
            PartialResults(plan.reducer, axes, plan.state_dtypes, (dtype,), trailing_shape=(group_count,)),
            loop,
            lambda is_last: pack_importable(kernel(is_last)),
            operands,
        )
        result_tiles = [chunks for axis, chunks in enumerate(array.tiles) if axis not in axes]
        return create_array(launch, result, (*result_tiles, ((group_count, 1),)))


class _SilentReducer(NamedTuple):
    """Finishes the states of empty groups without a warning."""

    reducer: Reducer

    def reduce(self, *args: Any, **options: Any) -> State:
        return self.reducer.reduce(*args, **options)

    def merge(self, axes: AxisTuple, state: State) -> State:
        return self.reducer.merge(axes, state)

    @ignore_empty_groups()
    @np.errstate(invalid="ignore", divide="ignore")
    def finish(self, state: State) -> NDArray[Any]:
        return self.reducer.finish(state)


class _CodeKernel(NamedTuple):
    reducer: UfuncReducer | MeanReducer | VarianceReducer
    pieces: PieceGrid
    group_count: int
    is_last: bool

    def __call__(self, context: TaskContext, values: RegionReader, codes: RegionReader) -> None:
        axes = self.pieces.reduced_axes
        empty = self._scatter(
            np.empty(0, values.evaluate_piece(((0, 0),) * len(values.region)).dtype), np.empty(0, np.intp), 1
        )
        shape = [1 if axis in axes else stop - start for axis, (start, stop) in enumerate(values.region)]
        totals = [np.full((*shape, self.group_count), part[0]) for part in empty]
        for _, pieces in self.pieces.iterate_lanes(values.region):
            for piece in pieces:
                slices = get_relative_slices(piece, values.region)
                parts = [total[_keep_axes(slices, axes)] for total in totals]
                self._fold_piece(parts, values.evaluate_piece(piece), codes.evaluate_piece(piece))
        store_state(_SilentReducer(self.reducer), tuple(totals), self.is_last, context.outputs)

    def _fold_piece(self, totals: Sequence[NDArray[Any]], values: NDArray[Any], codes: NDArray[Any]) -> None:
        axes = self.pieces.reduced_axes
        kept_size = prod(length for axis, length in enumerate(values.shape) if axis not in axes)
        if len(axes) == 1 and can_add_layers(self.reducer, [values.dtype], values.size // kept_size):
            for key in iterate_strips(totals[0].shape[:-1], LAYER_STRIP_ELEMENTS):
                for index in range(values.shape[axes[0]]):
                    layer = (*key[: axes[0]], slice(index, index + 1), *key[axes[0] + 1 :])
                    self._add_layer([total[key] for total in totals], values[layer], codes[layer])
            return
        is_shared = all(
            axis in axes or not codes.strides[axis] or codes.shape[axis] == 1 for axis in range(codes.ndim)
        )
        if (
            is_shared
            and kept_size >= MIN_SHARING_COUNT
            and values.size >= MIN_GROUP_ELEMENTS * self.group_count
        ):
            self._fold_groups(totals, values, codes)
            return
        state_size = kept_size * self.group_count
        # A strip should be larger than its state, unless that makes the state large.
        limit = (
            max(REDUCTION_STRIP_ELEMENTS // 4, 4 * self.group_count)
            if state_size <= values.size
            else max(1, REDUCTION_STRIP_ELEMENTS // self.group_count)
        )
        for key in iterate_strips(values.shape, limit):
            parts = [total[_keep_axes(key, axes)] for total in totals]
            shape, strip, strip_codes = parts[0].shape, values[key], codes[key]
            offsets = np.arange(0, prod(shape), self.group_count).reshape(shape[:-1])
            is_valid = strip_codes >= 0
            if self.reducer.skips_nan:
                is_valid = is_valid & (strip == strip)
            indices = strip_codes + offsets
            selected = (
                (strip.ravel(), indices.ravel()) if is_valid.all() else (strip[is_valid], indices[is_valid])
            )
            state = self._scatter(*selected, prod(shape))
            fold_state(self.reducer, axes[0], parts, tuple(part.reshape(shape) for part in state))

    def _fold_groups(self, totals: Sequence[NDArray[Any]], values: NDArray[Any], codes: NDArray[Any]) -> None:
        """Sort codes, which are equal along the kept axes, and reduce the members of each group."""
        axes = sorted(self.pieces.reduced_axes)
        shared_codes = codes[tuple(slice(None) if axis in axes else 0 for axis in range(codes.ndim))].ravel()
        order = np.argsort(shared_codes, kind="stable")
        bounds = np.searchsorted(shared_codes[order], np.arange(self.group_count + 1))
        # Adjacent axes merge without a copy.
        values = np.moveaxis(values, axes, range(axes[0], axes[0] + len(axes)))
        values = values.reshape(*values.shape[: axes[0]], -1, *values.shape[axes[0] + len(axes) :])
        for group in np.flatnonzero(np.diff(bounds)):
            members = values.take(order[bounds[group] : bounds[group + 1]], axes[0])
            state = self.reducer.reduce((axes[0],), make_full_region(members.shape), members)
            parts = [total[..., group] for total in totals]
            fold_state(self.reducer, axes[0], parts, tuple(part.reshape(parts[0].shape) for part in state))

    def _add_layer(self, totals: Sequence[NDArray[Any]], values: NDArray[Any], codes: NDArray[Any]) -> None:
        """Each value has a state of its own, so only the state of its group is updated."""
        is_valid = codes >= 0
        key = (*np.nonzero(is_valid), codes[is_valid])
        parts = [total[key] for total in totals]
        self.reducer.add_layer(parts, values[is_valid])
        for total, part in zip(totals, parts, strict=True):
            total[key] = part

    def _scatter(self, values: NDArray[Any], indices: NDArray[np.intp], length: int) -> State:
        """Return the state whose element i reduces the values with indices == i. Sums are float64."""
        reducer = self.reducer
        if isinstance(reducer, UfuncReducer):
            if reducer.ufunc is np.add and reducer.dtype.char in "fd":
                return (_sum_by_index(values, indices, length),)
            total = np.full(length, _get_identity(reducer.ufunc, reducer.dtype), reducer.dtype)
            with np.errstate(invalid="ignore"):
                reducer.ufunc.at(total, indices, values.astype(reducer.dtype, copy=False))
            return (total,)
        total, count = _sum_by_index(values, indices, length), np.bincount(indices, minlength=length)
        if isinstance(reducer, MeanReducer):
            return (
                (total, count, _find_constants_by_index(values, indices, length))
                if reducer.tracks_constants
                else (total, count)
            )
        center = total / np.maximum(count, 1)
        deviations = values - center[indices]
        return (
            count,
            center,
            _sum_by_index(deviations, indices, length),
            _sum_by_index(deviations**2, indices, length),
        )


def _keep_axes(slices: Sequence[slice], reduced_axes: AxisTuple) -> tuple[slice, ...]:
    return tuple(slice(None) if axis in reduced_axes else part for axis, part in enumerate(slices))


def _sum_by_index(values: NDArray[Any], indices: NDArray[np.intp], length: int) -> NDArray[np.float64]:
    return np.bincount(indices, values, length).astype(float, copy=False)


def _find_constants_by_index(values: NDArray[Any], indices: NDArray[np.intp], length: int) -> NDArray[Any]:
    constants = np.full(length, np.nan, values.dtype.type)
    constants[indices] = values
    constants[indices[constants[indices] != values]] = np.nan
    return constants


def _get_identity(ufunc: np.ufunc, dtype: np.dtype[Any]) -> Any:
    if ufunc.identity is not None:
        return ufunc.identity
    is_maximum = ufunc in (np.maximum, np.fmax)
    if dtype.kind == "f":
        return np.nan if ufunc in (np.fmax, np.fmin) else -np.inf if is_maximum else np.inf
    if dtype.kind == "b":
        return not is_maximum
    return np.iinfo(dtype).min if is_maximum else np.iinfo(dtype).max
