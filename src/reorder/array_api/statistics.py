"""Statistical and utility functions."""

from collections.abc import Callable
from typing import Any

import numpy as np

from reorder.array_api.array_object import Array, Axes, DType, compute_array


def all(x: Array, /, *, axis: Axes = None, keepdims: bool = False) -> Array:
    return compute_array(np.all, x, axis=axis, keepdims=keepdims)


def any(x: Array, /, *, axis: Axes = None, keepdims: bool = False) -> Array:
    return compute_array(np.any, x, axis=axis, keepdims=keepdims)


def max(x: Array, /, *, axis: Axes = None, keepdims: bool = False) -> Array:
    return compute_array(np.max, x, axis=axis, keepdims=keepdims)


def min(x: Array, /, *, axis: Axes = None, keepdims: bool = False) -> Array:
    return compute_array(np.min, x, axis=axis, keepdims=keepdims)


def mean(x: Array, /, *, axis: Axes = None, keepdims: bool = False) -> Array:
    return compute_array(np.mean, x, axis=axis, keepdims=keepdims)


def count_nonzero(x: Array, /, *, axis: Axes = None, keepdims: bool = False) -> Array:
    return compute_array(np.count_nonzero, x, axis=axis, keepdims=keepdims)


def sum(x: Array, /, *, axis: Axes = None, keepdims: bool = False, dtype: DType = None) -> Array:
    return compute_array(np.sum, x, axis=axis, keepdims=keepdims, dtype=dtype)


def prod(x: Array, /, *, axis: Axes = None, keepdims: bool = False, dtype: DType = None) -> Array:
    return compute_array(np.prod, x, axis=axis, keepdims=keepdims, dtype=dtype)


def _compute_dispersion(
    function: Callable[..., Any], x: Array, axis: Axes, keepdims: bool, correction: float
) -> Array:
    """Without a degree of freedom the standard requires NaN, where NumPy can return infinity."""
    result = compute_array(function, x, axis=axis, keepdims=keepdims, ddof=correction)
    if x.native.size <= correction * result.native.size:
        return compute_array(np.full_like, result, fill_value=np.nan)
    return result


def std(x: Array, /, *, axis: Axes = None, keepdims: bool = False, correction: float = 0.0) -> Array:
    return _compute_dispersion(np.std, x, axis, keepdims, correction)


def var(x: Array, /, *, axis: Axes = None, keepdims: bool = False, correction: float = 0.0) -> Array:
    return _compute_dispersion(np.var, x, axis, keepdims, correction)


def cumulative_sum(
    x: Array, /, *, axis: int | None = None, dtype: DType = None, include_initial: bool = False
) -> Array:
    return compute_array(np.cumulative_sum, x, axis=axis, dtype=dtype, include_initial=include_initial)


def cumulative_prod(
    x: Array, /, *, axis: int | None = None, dtype: DType = None, include_initial: bool = False
) -> Array:
    return compute_array(np.cumulative_prod, x, axis=axis, dtype=dtype, include_initial=include_initial)


def diff(
    x: Array, /, *, axis: int = -1, n: int = 1, prepend: Array | None = None, append: Array | None = None
) -> Array:
    ends = {name: end for name, end in (("prepend", prepend), ("append", append)) if end is not None}
    return compute_array(np.diff, x, n, axis, **ends)
