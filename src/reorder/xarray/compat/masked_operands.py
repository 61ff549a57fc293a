"""Keeps arithmetic with a masked array on the cluster. xarray replaces masked results by NaN."""

import importlib
import operator
from collections.abc import Sequence
from typing import Any

import numpy as np
import xarray as xr
from xarray.core import dtypes, duck_array_ops

from reorder.array.core.array import Array
from reorder.array.core.masked_operands import has_masked_elements
from reorder.xarray.compat.patching import Original, Patch

_FINITE_FUNCTIONS = (operator.truediv, operator.floordiv, operator.pow, np.divide, np.floor_divide)
"""With a masked operand, NumPy also masks their infinite results."""
_OPERATORS_FILL_MASKS = (xr.Variable("x", [0]) == np.ma.MaskedArray([0], mask=True)).dtype == bool
"""Later releases of xarray replace masked elements by NaN before an operator, so a comparison is Boolean."""


def _is_masked_number(value: Any) -> bool:
    return has_masked_elements(value) and value.dtype.kind in "biufc"


def _apply_masks(result: Any, function: Any, operands: Sequence[Any]) -> Any:
    """result is the Variable that function gives if the masked elements of operands are filled."""
    is_valid: Any = True
    for operand in filter(_is_masked_number, operands):
        is_valid = is_valid & ~np.ma.getmaskarray(operand)
    if function in _FINITE_FUNCTIONS:
        is_valid = np.isfinite(result.data) & is_valid
    select_valid: Any = duck_array_ops.where_method
    return result.copy(data=select_valid(result.data, is_valid, dtypes.maybe_promote(result.dtype)[1]))


def apply_binary_operator(
    original: Original, variable: Any, other: Any, f: Any, *args: Any, **options: Any
) -> Any:
    if _OPERATORS_FILL_MASKS or type(variable._data) is not Array or not _is_masked_number(other):
        return original(variable, other, f, *args, **options)
    return _apply_masks(original(variable, other.filled(1), f, *args, **options), f, [other])


def apply_elementwise_function(original: Original, func: Any, *args: Any, **options: Any) -> Any:
    is_ufunc = isinstance(func, np.ufunc) and func.nout == 1 and not func.signature
    if not (
        (is_ufunc or func is np.clip or func is duck_array_ops.clip)
        and any(map(_is_masked_number, args))
        and any(type(getattr(item, "_data", None)) is Array for item in args)
    ):
        return original(func, *args, **options)
    operands = [item.filled(1) if _is_masked_number(item) else item for item in args]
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
