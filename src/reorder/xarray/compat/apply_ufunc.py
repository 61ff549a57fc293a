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
    if not options.get("vectorize"):
        operands = _merge_tiles_under_sequences(operands, options["signature"])
    if dtypes := options.get("output_dtypes"):
        # The str accessor declares the width of its input, which neither NumPy nor Dask enforces.
        options["output_dtypes"] = [
            item.kind if item.kind in "SU" else item for item in map(np.dtype, dtypes)
        ]
    options["dask_gufunc_kwargs"] = {"allow_rechunk": True, **(options.get("dask_gufunc_kwargs") or {})}
    if indices := _find_scalar_arguments(args, options):
        func = partial(call_with_scalars, func, indices)
    return original(func, *operands, **options)


def _merge_tiles_under_sequences(operands: list[Any], signature: Any) -> list[Any]:
    """A tuple or list can be a set of parameters or an operand. Both work if each task receives all of it."""
    axis_count = max(
        np.ndim(convert_input(item)) - len(core) if isinstance(item, tuple | list) else 0
        for item, core in zip(operands, signature.input_core_dims, strict=True)
    )
    if axis_count <= 0:
        return operands
    names = dict.fromkeys(name for item in operands for name in getattr(item, "dims", ()))
    merged_names = [name for name in names if name not in signature.all_core_dims][-axis_count:]

    def merge_tiles(variable: Any) -> Any:
        chunks = {name: -1 for name in merged_names if len(variable.chunksizes.get(name, ())) > 1}
        return variable.chunk(chunks) if chunks else variable

    return [
        merge_tiles(item) if isinstance(item, xr.Variable) and is_distributed(item) else item
        for item in operands
    ]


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
