"""Replaces the operations along a dimension that would gather an Array or need it in one tile."""

from collections.abc import Hashable
from contextvars import ContextVar
from functools import partial
from typing import Any

import numpy as np
import xarray as xr
from xarray.computation import fit
from xarray.core import missing, variable
from xarray.core.missing import _floatize_x

from reorder.array.core.array import Array
from reorder.array.numerics.series import fill_forward, fill_gaps, interpolate_linearly, select_nearest
from reorder.array.numerics.splines import MIN_KNOT_COUNT, interpolate_cubically
from reorder.array.reductions.least_squares import fit_coefficients, fit_series
from reorder.primitives.strips import MIN_SERIES_COUNT
from reorder.xarray.compat.patching import Original, Patch
from reorder.xarray.objects import is_distributed

_INTERPOLATORS = {"linear": interpolate_linearly, "nearest": select_nearest, "cubic": interpolate_cubically}
_needs_residuals = ContextVar("needs_residuals", default=True)


def push_values(original: Original, array: Any, n: int | None, axis: int, method: str = "blelloch") -> Any:
    """method chooses Dask's algorithm."""
    if type(array) is not Array:
        return original(array, n, axis, method)
    return fill_forward(array, axis % array.ndim, n)


def interpolate(original: Original, var: Any, indexes_coords: Any, method: str, **options: Any) -> Any:
    """Interpolate onto a rectilinear grid without SciPy, which needs each dimension whole."""
    if type(var._data) is not Array:
        return original(var, indexes_coords, method, **options)
    # Releases of xarray that keep the dtype import astype. Earlier ones return float64 for NumPy data.
    scipy_keeps_dtype = method == "nearest" or (method == "pchip" and len(indexes_coords) > 1)
    scipy_keeps_dtype |= method == "linear" and _has_float32_weights(list(indexes_coords.values()))
    if not scipy_keeps_dtype and var.dtype.char == "f" and indexes_coords and not hasattr(missing, "astype"):
        var = var.astype(float)
    if (
        not (
            method in _INTERPOLATORS
            and var.dtype.char in "fd"
            and var.size
            and var.ndim > 1
            and indexes_coords
        )
        or not set(options) <= {"bounds_error"}
        or any(options.values())
        or not all(_is_rectilinear(name, *pair) for name, pair in indexes_coords.items())
        or (method == "cubic" and not _has_many_series(var, list(indexes_coords)))
    ):
        return original(var, indexes_coords, method, **options)
    array = var.data
    for name, (known, targets) in indexes_coords.items():
        (known,), (targets,) = _floatize_x([known], [targets])
        array = _INTERPOLATORS[method](array, var.get_axis_num(name), known.values, targets.values)
    return xr.Variable(var.dims, array, var.attrs)


def _has_float32_weights(pairs: list[tuple[xr.Variable, xr.Variable]]) -> bool:
    """pairs has (known, targets). Targets that share a dimension go to interpn, which uses float64."""
    dimensions = [dimension for _, targets in pairs for dimension in targets.dims]
    return len(set(dimensions)) == len(dimensions) and all(
        known.dtype.kind in "iuf"
        and targets.dtype.kind == "f"  # SciPy converts integer targets to float64.
        and np.promote_types(known.dtype, targets.dtype) == np.float32
        for known, targets in pairs
    )


def _has_many_series(var: xr.Variable, dimensions: list[Hashable]) -> bool:
    """SciPy fits a spline of several dimensions differently, and is faster for a few long series."""
    length = var.sizes[dimensions[0]]
    return len(dimensions) == 1 and length >= MIN_KNOT_COUNT and var.size >= MIN_SERIES_COUNT * length


def _is_rectilinear(dimension: Hashable, known: xr.Variable, targets: xr.Variable) -> bool:
    if targets.dims != (dimension,) or targets.chunks is not None or not targets.size or known.size < 2:
        return False
    is_signed = {known.dtype.kind, targets.dtype.kind} <= set("ifMO")
    return is_signed and bool((known.values[1:] > known.values[:-1]).all())


def apply_interpolator(original: Original, func: Any, *args: Any, **options: Any) -> Any:
    """Replace the call in which interpolate_na loops over the series, if its method is plainly linear."""
    if (
        isinstance(func, partial)
        and (func.func, func.args, func.keywords)
        == (missing.func_interpolate_na, (missing.NumpyInterpolator,), {"method": "linear"})
        and type(args[0].variable._data) is Array
        and args[0].dtype.char in "fd"
        and args[0].size
    ):
        func, options = fill_gaps, options | {"dask": "allowed", "vectorize": False}
    return original(func, *args, **options)


def fit_polynomial(
    original: Original,
    obj: Any,
    dim: Hashable,
    deg: int,
    skipna: bool | None = None,
    rcond: Any = None,
    w: Any = None,
    full: bool = False,
    cov: Any = False,
) -> Any:
    """Omit the residuals unless they are used, and the pass in which xarray searches for a NaN."""
    skipna = True if skipna is None and is_distributed(obj) else skipna
    token = _needs_residuals.set(bool(full or cov))
    try:
        return original(obj, dim, deg, skipna, rcond, w, full, cov)
    finally:
        _needs_residuals.reset(token)


def solve_least_squares(
    original: Original, lhs: Any, rhs: Any, rcond: Any = None, skipna: bool = False
) -> Any:
    if type(rhs) is not Array:
        return original(lhs, rhs, rcond, skipna)
    if _needs_residuals.get():
        coefficients, residuals = fit_series(lhs, rhs, rcond, skipna)
    else:
        coefficients, residuals = fit_coefficients(lhs, rhs, rcond, skipna), None
    # NumPy's fit of a series with an infinite value is NaN.
    return np.where(np.isinf(coefficients), np.nan, coefficients), residuals


def is_module_available(original: Original, module: str, minversion: str | None = None) -> bool:
    """Make Variable.quantile call NumPy's function on the array, which it otherwise does only beside Dask.

    Its other path demands one tile along the reduced dimensions.
    """
    return module == "dask" or bool(original(module, minversion))


PATCHES = [
    Patch(missing, "interp", interpolate),
    Patch(missing, "apply_ufunc", apply_interpolator),
    Patch(missing, "push", push_values),
    Patch(fit, "polyfit", fit_polynomial),
    Patch(fit, "least_squares", solve_least_squares),
    Patch(variable, "module_available", is_module_available),
]
PRIVATE_ATTRIBUTES = [
    "xarray.core.missing:func_interpolate_na",
    "xarray.core.missing:NumpyInterpolator",
    "xarray:Variable._data",
]
