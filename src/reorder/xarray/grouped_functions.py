"""Expresses xarray's reductions as NumPy functions, which tasks can run without importing xarray."""

from collections.abc import Callable, Mapping
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.sorting.quantiles import make_local_quantile

GroupReduction = Callable[..., Array]
"""Takes an array, a NumPy reduction function and its options, and reduces each group."""


def choose_numpy_function(name: str, dtype: np.dtype[Any], skipna: bool | None) -> Any:
    """Return the function that xarray applies for the reduction name, which is not count, first or last."""
    skips_nan = dtype.kind in "fc" and skipna in (None, True) and name not in ("all", "any")
    return getattr(np, f"nan{name}" if skips_nan else name)


def apply_reduction(reduce: GroupReduction, array: Array, name: str, options: Mapping[str, Any]) -> Array:
    """Compute xarray's reduction name of each group of a numeric array."""
    skipna = options.get("skipna")
    if name == "count":
        return reduce(np.logical_not(np.isnan(array)), np.sum)
    if name in ("first", "last"):
        return reduce(array, _select_end, is_last=name == "last", skips_nan=skipna in (None, True))
    function = choose_numpy_function(name, array.dtype, skipna)
    if name == "median":
        return reduce(array, make_local_quantile(function, array.dtype))
    if name == "quantile":
        estimate = make_local_quantile(
            function, array.dtype, q=np.array([options["q"]]), method=options["method"]
        )
        return reduce(array, partial(_select_first_result, estimate))
    result = reduce(array, function, **{"ddof": options["ddof"]} if "ddof" in options else {})
    # xarray ignores min_count unless it skips NaN, which for integers takes skipna=True.
    if options.get("min_count") and (skipna or function in (np.nansum, np.nanprod)):
        is_valid = apply_reduction(reduce, array, "count", {}) >= options["min_count"]
        missing = result.dtype.type(np.nan) if result.dtype.kind in "fc" else np.nan
        return np.where(is_valid, result, missing)  # type: ignore[return-value]
    return result


def _select_end(values: NDArray[Any], axis: int, is_last: bool, skips_nan: bool) -> NDArray[Any]:
    """Return the first or last element along axis, or the first or last that is not NaN."""
    values = np.flip(values, axis) if is_last else values
    if not skips_nan or values.dtype.kind not in "fcmM":
        return np.asarray(values.take(0, axis))
    return np.take_along_axis(values, np.isnan(values).argmin(axis, keepdims=True), axis).squeeze(axis)


def _select_first_result(function: Callable[..., Any], values: NDArray[Any], axis: int) -> Any:
    return function(values, axis=axis)[0]
