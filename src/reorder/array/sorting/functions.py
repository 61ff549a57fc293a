"""Sorting, and lookups in sorted or tabulated values."""

from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_index
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.core.blockwise import apply_blockwise
from reorder.array.core.core_axes import apply_to_axes, check_task_size, is_long_axis
from reorder.array.core.creation import arange, asarray
from reorder.array.core.dispatch import implements
from reorder.array.core.lowering import Input, convert_input, find_session, pack_kernel
from reorder.array.core.partial_sums import sum_over_blocks
from reorder.array.core.safety import are_numeric
from reorder.array.elementwise.functions import apply_numpy_elementwise
from reorder.array.manipulation.shapes import moveaxis
from reorder.array.sorting.buckets import defer_long_sort
from reorder.array.sorting.columnsort import SORTABLE_KINDS, choose_sort_kind, store_columnsort
from reorder.primitives.strips import CACHE_STRIP_ELEMENTS, iterate_strips

MAX_COMPARED_EDGES = 32


def _sort_along_axis(function: Callable[..., Any], array: Array, axis: int | None, **options: Any) -> Array:
    if axis is None or (function is np.argsort and not array.ndim):
        array, axis = array.reshape(-1), 0
    axis = normalize_axis_index(axis, array.ndim)
    dtype = function(np.empty(0, array.dtype), **options).dtype
    length = array.shape[axis]
    if array.size and is_long_axis(array, length) and array.dtype.kind in SORTABLE_KINDS:
        lanes = moveaxis(array, axis, -1)
        is_stable = bool(options.get("stable")) or str(options["kind"])[0] in "sSmM"
        reverse = _reverse_order if options.get("descending") else asarray
        result = _sort_long_lanes(reverse(lanes.reshape(-1, length)), function is np.argsort, is_stable)
        result = result if function is np.argsort else reverse(result)
        return moveaxis(result.reshape(lanes.shape), -1, axis)
    if choose_sort_kind(array.dtype) == "stable":
        options.update(kind=None, stable=True)
    kernel = pack_kernel(function, axis=axis, **options)
    return apply_to_axes(function.__name__, kernel, array, [axis], array.shape, dtype, fallible=False)


def _sort_long_lanes(lanes: Array, return_indices: bool, is_stable: bool) -> Array:
    # Only the indices keep -0.0 and 0.0, which compare equal, in their order.
    carries_indices = return_indices or (is_stable and lanes.dtype.kind == "f")
    result = store_columnsort(lanes, return_indices, carries_indices)
    return defer_long_sort(lanes, return_indices, carries_indices) if result is None else result


def _reverse_order(array: Array) -> Array:
    """Apply a function that is its own inverse and reverses the order. NaN and NaT still sort last."""
    return apply_numpy_elementwise(_negate_values, array)


def _negate_values(values: NDArray[Any]) -> NDArray[Any]:
    if values.dtype.kind in "mM":
        return np.negative(values.astype(np.int64)).astype(values.dtype)
    return np.asarray(np.negative(values) if values.dtype.kind == "f" else np.invert(values), values.dtype)


@implements(np.sort)
def sort(a: Array, axis: int | None = -1, kind: Any = None, order: Any = None, **options: Any) -> Array:
    return _sort_along_axis(np.sort, a, axis, kind=kind, order=order, **options)


@implements(np.argsort)
def argsort(a: Array, axis: int | None = -1, kind: Any = None, order: Any = None, **options: Any) -> Array:
    return _sort_along_axis(np.argsort, a, axis, kind=kind, order=order, **options)


def _check_partition(array: Array, kth: Any, axis: int | None, kind: Any) -> None:
    np.partition(np.zeros(1), 0, kind=kind)
    length = array.size if axis is None else array.shape[normalize_axis_index(axis, array.ndim)]
    indices = np.asarray(kth)
    if indices.dtype.kind not in "iu":
        raise TypeError(f"kth must be an integer or a sequence of integers, not dtype={indices.dtype}")
    if length and ((indices < -length) | (indices >= length)).any():
        raise ValueError(f"kth={kth} is out of bounds for length={length}")


@implements(np.partition)
def partition(
    a: Array, kth: Any, axis: int | None = -1, kind: Any = "introselect", order: Any = None
) -> Array:
    """Sort, which is a valid partition for every kth."""
    _check_partition(a, kth, axis, kind)
    return sort(a, axis, order=order)


@implements(np.argpartition)
def argpartition(
    a: Array, kth: Any, axis: int | None = -1, kind: Any = "introselect", order: Any = None
) -> Array:
    _check_partition(a, kth, axis, kind)
    return argsort(a, axis, order=order)


@implements(np.take_along_axis)
def take_along_axis(arr: Any, indices: Any, axis: int | None = -1) -> Array:
    source, positions = asarray(arr), convert_input(indices)
    if axis is None:
        source, axis = source.reshape(-1), 0
    axis = normalize_axis_index(axis, source.ndim)
    if positions.dtype.kind not in "iu":
        raise IndexError(f"indices must be an integer array, not dtype={positions.dtype}")
    if positions.ndim != source.ndim:
        raise ValueError(f"indices has ndim={positions.ndim}, but arr has ndim={source.ndim}")
    labels = range(source.ndim)
    if is_long_axis(source, source.shape[axis]):
        key = [
            positions if label == axis else arange(length).reshape(-1, *[1] * (source.ndim - label - 1))
            for label, length in enumerate(source.shape)
        ]
        return source[tuple(key)]
    inputs = [(source, ["source" if label == axis else label for label in labels]), (positions, labels)]
    whole = [] if positions.shape[axis] > source.shape[axis] else [axis]
    kernel = pack_kernel(np.take_along_axis, axis=axis)
    return apply_blockwise("take_along_axis", kernel, inputs, [(labels, source.dtype)], whole=whole)[0]


def look_up_keys(operation: str, function: Callable[..., Any], keys: Any, tables: Sequence[Any]) -> Array:
    """Launch function(keys, *tables), which is elementwise in keys and sees each table whole."""
    values: list[Input] = [convert_input(keys), *map(convert_input, tables)]
    check_task_size(find_session(values), operation, sum(table.nbytes for table in values[1:]))
    # A built-in function checks its arguments on any key, so only a table on the nodes can still be invalid.
    probes = [
        np.zeros(np.minimum(table.shape, 1), table.dtype) if isinstance(table, Array) else table
        for table in values[1:]
    ]
    fallible = any(isinstance(table, Array) for table in values[1:]) or not are_numeric(
        value.dtype for value in values
    )
    # np.interp rejects an empty table only if there is a key.
    key_count = 0 if fallible else min(1, values[0].size)
    with np.errstate(all="ignore"):
        dtype = function(np.zeros(key_count, values[0].dtype), *probes).dtype
    inputs = [(value, [(index, axis) for axis in range(value.ndim)]) for index, value in enumerate(values)]
    return apply_blockwise(
        operation, pack_kernel(function), inputs, [(inputs[0][1], dtype)], fallible=fallible
    )[0]


def _search_table(keys: NDArray[Any], table: NDArray[Any], side: Any) -> Any:
    return np.searchsorted(table, keys, side)


@implements(np.searchsorted)
def searchsorted(a: Any, v: Any, side: str = "left", sorter: Any = None) -> Array:
    table, keys = convert_input(a), convert_input(v)
    if table.ndim != 1:
        raise ValueError(f"a must be one-dimensional, but has shape={table.shape}")
    if sorter is not None:
        if np.shape(sorter) != table.shape:
            raise ValueError(f"sorter has shape={np.shape(sorter)}, but a has shape={table.shape}")
        table = take_along_axis(table, sorter)
    function = partial(_search_table, side=side)
    if isinstance(table, Array) and is_long_axis(table, table.size) and not is_long_axis(table, keys.size):
        dtype = function(np.empty(0, keys.dtype), np.empty(0, table.dtype)).dtype
        inputs = [(keys, range(keys.ndim)), (table, "t")]
        return sum_over_blocks("searchsorted", function, inputs, "t", keys.shape, dtype, fallible=False)
    return look_up_keys("searchsorted", function, keys, [table])


@implements(np.digitize)
def digitize(x: Any, bins: Any, right: bool = False) -> Array:
    return look_up_keys("digitize", partial(_find_bins, right=right), x, [bins])


def _find_bins(keys: NDArray[Any], edges: NDArray[Any], right: bool) -> Any:
    """np.digitize. With few increasing edges, comparing with each is faster than a binary search."""
    is_real = keys.dtype.kind in "iuf" and edges.dtype.kind in "iuf"
    is_short = edges.ndim == 1 and 1 < edges.size <= MAX_COMPARED_EDGES < keys.size
    if not (is_real and is_short and (edges[:-1] < edges[1:]).all()):
        return np.digitize(keys, edges, right)
    dtype, compare = np.promote_types(keys.dtype, edges.dtype), np.less_equal if right else np.less
    result = np.empty(keys.shape, np.intp)
    for strip in iterate_strips(keys.shape, CACHE_STRIP_ELEMENTS):
        values = keys[strip].astype(dtype, copy=False)
        counts = np.full(values.shape, edges.size, np.uint8)  # NaN is in the last bin.
        for edge in edges.astype(dtype):
            counts -= compare(values, edge).view(np.uint8)
        result[strip] = counts
    return result


@implements(np.interp)
def interp(x: Any, xp: Any, fp: Any, left: Any = None, right: Any = None, period: Any = None) -> Array:
    if np.shape(xp) != np.shape(fp):
        raise ValueError(f"xp has shape={np.shape(xp)}, but fp has shape={np.shape(fp)}")
    xp, fp = (map(asarray, (xp, fp))) if Array in (type(xp), type(fp)) else (xp, fp)
    left, right, period = (item.item() if isinstance(item, Array) else item for item in (left, right, period))
    return look_up_keys("interp", partial(np.interp, left=left, right=right, period=period), x, [xp, fp])
