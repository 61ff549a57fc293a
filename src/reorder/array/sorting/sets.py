"""Unique elements and set operations. They sort on the nodes, and wait for the size of the result."""

from functools import partial
from typing import Any

import numpy as np

from reorder.array.core.array import Array
from reorder.array.core.core_axes import is_long_axis
from reorder.array.core.creation import arange, asarray, ones
from reorder.array.core.dispatch import implements
from reorder.array.core.lowering import convert_input
from reorder.array.core.partial_sums import sum_over_blocks
from reorder.array.elementwise.functions import apply_numpy_elementwise
from reorder.array.sorting.columnsort import SORTABLE_KINDS, differs_ignoring_nan
from reorder.array.sorting.functions import argsort, look_up_keys, searchsorted, sort, take_along_axis
from reorder.array.sorting.tile_uniques import find_tile_uniques


@implements(np.unique)
def find_unique(
    ar: Any,
    return_index: bool = False,
    return_inverse: bool = False,
    return_counts: bool = False,
    axis: int | None = None,
    *,
    equal_nan: bool = True,
    sorted: bool = True,
) -> Any:
    array = asarray(ar)
    if axis is not None and (array.ndim != 1 or axis not in (0, -1)):
        raise TypeError(f"unique of reorder.Array does not accept axis={axis} for ndim={array.ndim}")
    flags = return_index, return_inverse, return_counts
    # The inverse is looked up, which cannot tell one NaN from another.
    can_look_up = equal_nan or not return_inverse or array.dtype.kind in "biu"
    candidates = find_tile_uniques(array, return_index, equal_nan) if can_look_up else None
    if candidates is None:
        results = _sort_unique(array, *flags, equal_nan)
    else:
        results = _merge_candidates(array, candidates, *flags, equal_nan)
    return tuple(results) if len(results) > 1 else results[0]


def _merge_candidates(
    array: Array,
    candidates: list[Any],
    return_index: bool,
    return_inverse: bool,
    return_counts: bool,
    equal_nan: bool,
) -> list[Any]:
    """candidates come from find_tile_uniques."""
    if return_index:
        order = argsort(candidates[2])
        candidates = [take_along_axis(item, order) for item in candidates]
    values, first, inverse = _sort_unique(candidates[0], True, True, False, equal_nan)
    results = [values]
    if return_index:
        results.append(take_along_axis(candidates[2], first))
    if return_inverse:
        results.append(searchsorted(values.compute(), array))
    if return_counts:
        results.append(np.bincount(inverse, candidates[1]).astype(np.intp))
    return results


def _sort_unique(
    array: Array, return_index: bool, return_inverse: bool, return_counts: bool, equal_nan: bool
) -> list[Any]:
    values = sort(array, axis=None)
    differs = apply_numpy_elementwise(
        differs_ignoring_nan if equal_nan else np.not_equal, values[1:], values[:-1]
    )
    is_first: Any = np.concatenate([ones(min(1, array.size), bool), differs])
    results = [values[is_first]]
    if return_index or return_inverse:
        order = argsort(array, axis=None, stable=True)
        if return_index:
            results.append(order[is_first])
        if return_inverse:
            results.append(take_along_axis(is_first.cumsum() - 1, argsort(order)).reshape(array.shape))
    if return_counts:
        results.append(np.diff(np.flatnonzero(is_first), append=array.size))  # type: ignore[arg-type]
    return results


def _find_unique_fields(result_type: Any, x: Array, /) -> Any:
    flags = [name in result_type._fields for name in ("indices", "inverse_indices", "counts")]
    return result_type._make(find_unique(x, *flags, equal_nan=False))


for _function in (np.unique_all, np.unique_counts, np.unique_inverse):
    implements(_function)(partial(_find_unique_fields, type(_function(np.empty(0)))))
implements(np.unique_values)(partial(find_unique, equal_nan=False))


@implements(np.isin)
def isin(
    element: Any, test_elements: Any, assume_unique: bool = False, invert: bool = False, *, kind: Any = None
) -> Array:
    """No task holds more of test_elements than one block, unless their dtype cannot be sorted."""
    keys, table = convert_input(element), convert_input(test_elements)
    np.isin(np.empty(0, keys.dtype), np.empty(0, table.dtype), kind=kind)
    array = keys if isinstance(keys, Array) else asarray(table)
    if is_long_axis(array, table.size) and not keys.dtype.hasobject and not table.dtype.hasobject:
        if not is_long_axis(array, keys.size):
            labels = [("table", axis) for axis in range(table.ndim)]
            inputs = [(keys, range(keys.ndim)), (table, labels)]
            found = sum_over_blocks(
                "isin", np.isin, inputs, labels, keys.shape, np.dtype(bool), fallible=False
            )
            return ~found if invert else found
        if _is_joint_sort_exact(keys.dtype, table.dtype):
            found = _find_by_sorting(asarray(keys).reshape(-1), asarray(table).reshape(-1)).reshape(
                keys.shape
            )
            return ~found if invert else found
    return look_up_keys("isin", partial(np.isin, invert=invert), keys, [table])


def _is_joint_sort_exact(first: np.dtype[Any], second: np.dtype[Any]) -> bool:
    kinds = {first.kind, second.kind}
    if not (kinds <= set("biuf") or (len(kinds) == 1 and first.kind in SORTABLE_KINDS)):
        return False
    return "f" in kinds or np.promote_types(first, second).kind != "f"


def _find_by_sorting(keys: Array, table: Array) -> Array:
    """Sort table followed by keys stably: a run of equal values then starts with one of table, if any."""
    joined: Any = np.concatenate([table, keys])
    values, order = sort(joined), argsort(joined, stable=True)
    is_first = np.concatenate([ones(1, bool), values[1:] != values[:-1]])
    # The index of a run makes its mark the greatest so far, and the lowest bit is the answer.
    marks = np.maximum.accumulate(np.where(is_first, 2 * arange(joined.size) + (order < table.size), 0))
    return take_along_axis(marks % 2 == 1, argsort(order)[table.size :])


@implements(np.union1d)
def compute_union(ar1: Any, ar2: Any) -> Any:
    return find_unique(np.concatenate([asarray(ar1).reshape(-1), asarray(ar2).reshape(-1)]))


@implements(np.intersect1d)
def compute_intersection(ar1: Any, ar2: Any, assume_unique: bool = False) -> Any:
    first, second = find_unique(ar1), find_unique(ar2)
    return first[isin(first, second)].astype(np.result_type(first, second), copy=False)


@implements(np.setdiff1d)
def compute_difference(ar1: Any, ar2: Any, assume_unique: bool = False) -> Any:
    first = asarray(ar1).reshape(-1) if assume_unique else find_unique(ar1)
    return first[isin(first, find_unique(ar2), invert=True)]
