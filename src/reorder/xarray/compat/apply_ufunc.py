"""Lets apply_ufunc(dask="parallelized") take split core dimensions, and operands of other libraries."""

import importlib
from functools import partial
from typing import Any

import numpy as np
import xarray as xr

from reorder.array.core.lowering import convert_input
from reorder.array.mapping.gufunc import call_with_scalars
from reorder.xarray.compat.patching import Original, Patch
from reorder.xarray.foreign_operands import compute_foreign_operands, is_foreign_array
from reorder.xarray.objects import is_distributed


def apply_to_variables(original: Original, func: Any, *args: Any, **options: Any) -> Any:
    distributed = next(filter(is_distributed, args), None)
    if distributed is None or options.get("dask") != "parallelized":
        return original(func, *args, **options)
    operands = [
        item.copy(deep=False, data=compute_foreign_operands([distributed.data, item.data])[1])
        if is_foreign_array(getattr(item, "_data", None))
        else item
        for item in args
    ]
    if dtypes := options.get("output_dtypes"):
        # The str accessor declares the width of its input, which neither NumPy nor Dask enforces.
        options["output_dtypes"] = [
            item.kind if item.kind in "SU" else item for item in map(np.dtype, dtypes)
        ]
    options["dask_gufunc_kwargs"] = {"allow_rechunk": True, **(options.get("dask_gufunc_kwargs") or {})}
    if not (indices := _find_scalar_arguments(args, options)):
        return original(func, *operands, **options)
    results = original(partial(call_with_scalars, func, indices), *operands, **options)
    arrays = [item for item in operands if isinstance(item, xr.Variable | np.ndarray)]
    is_widened = options.get("vectorize") and any(item.dtype.char in "bhiBHIefF" for item in arrays)
    if dtypes or not is_widened or not all(item.size for item in arrays):
        return results
    # np.vectorize takes the dtypes from one more call, on the first elements as NumPy scalars.
    examples = original(func, *map(_select_first_element, operands), **options)
    if isinstance(results, tuple):
        return tuple(map(_narrow_result, results, examples))
    return _narrow_result(results, examples)


def _select_first_element(operand: Any) -> Any:
    values = operand if isinstance(operand, xr.Variable) else convert_input(operand)
    return values[(slice(1),) * values.ndim] if values.ndim else operand


def _narrow_result(result: Any, example: Any) -> Any:
    kinds = {result.dtype.kind, example.dtype.kind}
    if kinds in ({"f"}, {"c"}) or (kinds <= set("iu") and (result.astype(example.dtype) == result).all()):
        return result.astype(example.dtype, copy=False)
    return result


def _find_scalar_arguments(args: tuple[Any, ...], options: dict[str, Any]) -> list[int]:
    """Return the indices of the arguments that the function gets as Python scalars if no array is chunked."""
    if options.get("vectorize"):
        # Without output_dtypes, only NumPy scalars tell the unit of a result that is a time.
        kept_kinds = "" if options.get("output_dtypes") else "mM"
        kinds = [getattr(item, "dtype", np.dtype(object)).kind for item in args]
        indices = [index for index, kind in enumerate(kinds) if kind not in kept_kinds]
        return [] if options["signature"].all_core_dims else indices
    return [index for index, item in enumerate(args) if type(item) in (bool, int, float, complex, str, bytes)]


PATCHES = [
    Patch(
        importlib.import_module("xarray.computation.apply_ufunc"), "apply_variable_ufunc", apply_to_variables
    )
]
PRIVATE_ATTRIBUTES = ["xarray:Variable._data"]
