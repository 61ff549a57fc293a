"""Replaces the operations along a dimension that would gather an Array or need it in one tile."""

from collections.abc import Hashable
from typing import Any

import xarray as xr
from xarray.computation import fit
from xarray.core import missing, variable
from xarray.core.missing import _floatize_x

from reorder.array.core.array import Array
from reorder.array.numerics.series import fill_forward, fit_series, interpolate_linearly
from reorder.xarray.compat.patching import Original, Patch


def push_values(original: Original, array: Any, n: int | None, axis: int, **options: Any) -> Any:
    if type(array) is not Array:
        return original(array, n, axis, **options)
    return fill_forward(array, axis % array.ndim, n)


def interpolate(original: Original, var: Any, indexes_coords: Any, method: str, **options: Any) -> Any:
    """Interpolate linearly onto a rectilinear grid without SciPy, which needs each dimension whole."""
    if (
        type(var._data) is not Array
        or not (
            method == "linear" and var.dtype.char in "fd" and var.size and var.ndim > 1 and indexes_coords
        )
        or not set(options) <= {"bounds_error"}
        or any(options.values())
        or not all(_is_rectilinear(name, *pair) for name, pair in indexes_coords.items())
    ):
        return original(var, indexes_coords, method, **options)
    # Releases of xarray that keep the dtype import astype. Earlier ones return float64.
    array = var.data if hasattr(missing, "astype") else var.data.astype(float, copy=False)
    for name, (known, targets) in indexes_coords.items():
        (known,), (targets,) = _floatize_x([known], [targets])
        array = interpolate_linearly(array, var.get_axis_num(name), known.values, targets.values)
    return xr.Variable(var.dims, array, var.attrs)


def _is_rectilinear(dimension: Hashable, known: xr.Variable, targets: xr.Variable) -> bool:
    if targets.dims != (dimension,) or targets.chunks is not None or not targets.size or known.size < 2:
        return False
    is_signed = {known.dtype.kind, targets.dtype.kind} <= set("ifMO")
    return is_signed and bool((known.values[1:] > known.values[:-1]).all())


def solve_least_squares(
    original: Original, lhs: Any, rhs: Any, rcond: Any = None, skipna: bool = False
) -> Any:
    if type(rhs) is not Array:
        return original(lhs, rhs, rcond, skipna)
    return fit_series(lhs, rhs, rcond, skipna)


def is_module_available(original: Original, module: str, minversion: str | None = None) -> bool:
    """Make Variable.quantile call NumPy's function on the array, which it otherwise does only beside Dask.

    Its other path demands one tile along the reduced dimensions.
    """
    return module == "dask" or bool(original(module, minversion))


PATCHES = [
    Patch(missing, "interp", interpolate),
    Patch(missing, "push", push_values),
    Patch(fit, "least_squares", solve_least_squares),
    Patch(variable, "module_available", is_module_available),
]
PRIVATE_ATTRIBUTES = ["xarray:Variable._data"]
