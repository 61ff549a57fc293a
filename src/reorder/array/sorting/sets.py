"""Unique elements and set operations. They sort on the nodes, and wait for the size of the result."""

from functools import partial
from typing import Any

import numpy as np

from reorder.array.core.array import Array
from reorder.array.core.creation import asarray, ones
from reorder.array.core.dispatch import implements
from reorder.array.elementwise.functions import apply_numpy_elementwise
from reorder.array.sorting.columnsort import differs_ignoring_nan
from reorder.array.sorting.functions import argsort, isin, sort, take_along_axis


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
    return tuple(results) if len(results) > 1 else results[0]


def _find_unique_fields(result_type: Any, x: Array, /) -> Any:
    flags = [name in result_type._fields for name in ("indices", "inverse_indices", "counts")]
    return result_type._make(find_unique(x, *flags, equal_nan=False))


for _function in (np.unique_all, np.unique_counts, np.unique_inverse):
    implements(_function)(partial(_find_unique_fields, type(_function(np.empty(0)))))
implements(np.unique_values)(partial(find_unique, equal_nan=False))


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
