"""Lets apply_ufunc(dask="parallelized") take split core dimensions, and operands of other libraries."""

import importlib
from functools import partial
from typing import Any

import numpy as np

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
    if indices := _find_scalar_arguments(args, options):
        func = partial(call_with_scalars, func, indices)
    return original(func, *operands, **options)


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
