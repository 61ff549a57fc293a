"""Keeps arithmetic with a masked array on the cluster. xarray replaces masked results by NaN."""

import importlib
import operator
from collections.abc import Sequence
from functools import cache
from typing import Any

import numpy as np
import xarray as xr
from xarray.core import dtypes, duck_array_ops

from reorder.array.core.array import Array
from reorder.array.core.masked_operands import has_masked_elements
from reorder.xarray.compat.patching import Original, Patch

_DIVISIONS = (operator.truediv, operator.floordiv, operator.mod, np.divide, np.floor_divide, np.mod, np.fmod)
_FINITE_FUNCTIONS = (*_DIVISIONS, operator.pow)
"""With a masked array as an operand, NumPy masks their infinite results, even if no element is masked."""


@cache
def _has_mask_filling_operators() -> bool:
    """Later releases of xarray replace masked elements by NaN before an operator, so a comparison is Boolean.

    Creating a Variable imports dask.array, so this must not run at import time.
    """
    return bool((xr.Variable("x", [0]) == np.ma.MaskedArray([0], mask=True)).dtype == bool)


def _masks_result(value: Any, function: Any) -> bool:
    is_masked_number = isinstance(value, np.ma.MaskedArray) and value.dtype.kind in "biufc"
    return is_masked_number and (function in _FINITE_FUNCTIONS or has_masked_elements(value))


def _apply_masks(result: Any, function: Any, operands: Sequence[Any]) -> Any:
    """result is the Variable that function gives if the masked elements of operands are filled."""
    is_valid: Any = True
    for operand in operands:
        if _masks_result(operand, function):
            is_valid = is_valid & ~np.ma.getmaskarray(operand)
    if function in _DIVISIONS and result.dtype.kind in "iu":
        is_valid = (operands[1].data != 0) & is_valid
    elif function in _FINITE_FUNCTIONS:
        is_valid = np.isfinite(result.data) & is_valid
    select_valid: Any = duck_array_ops.where_method
    return result.copy(data=select_valid(result.data, is_valid, dtypes.maybe_promote(result.dtype)[1]))


def apply_binary_operator(
    original: Original, variable: Any, other: Any, f: Any, reflexive: bool = False
) -> Any:
    if type(variable._data) is not Array or not _masks_result(other, f) or _has_mask_filling_operators():
        return original(variable, other, f, reflexive)
    operands = [other, variable] if reflexive else [variable, other]
    return _apply_masks(original(variable, other.filled(1), f, reflexive), f, operands)


def apply_elementwise_function(original: Original, func: Any, *args: Any, **options: Any) -> Any:
    is_ufunc = isinstance(func, np.ufunc) and func.nout == 1 and not func.signature
    if not (
        (is_ufunc or func is np.clip or func is duck_array_ops.clip)
        and any(_masks_result(item, func) for item in args)
        and any(type(getattr(item, "_data", None)) is Array for item in args)
    ):
        return original(func, *args, **options)
    operands = [item.filled(1) if _masks_result(item, func) else item for item in args]
    return _apply_masks(original(func, *operands, **options), func, args)


PATCHES = [
    Patch(xr.Variable, "_binary_op", apply_binary_operator),
    Patch(
        importlib.import_module("xarray.computation.apply_ufunc"),
        "apply_variable_ufunc",
        apply_elementwise_function,
    ),
]
PRIVATE_ATTRIBUTES = ["xarray:Variable._data", "xarray.core.dtypes:maybe_promote"]
