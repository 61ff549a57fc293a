"""Makes an Array pass for a Dask array in other libraries, and runs their dask.array calls on the cluster.

A library decides between its eager and its lazy code with isinstance(data, dask.array.Array). The eager code
would gather an Array. The lazy code calls functions of dask.array, so those dispatch on their arguments.
"""

import importlib
import inspect
import sys
from functools import cache, partial
from types import FrameType, ModuleType
from typing import Any

import dask.array
import numpy as np

import reorder
from reorder.array.core.array import Array
from reorder.xarray.compat.patching import Original, Patch, patch_importers
from reorder.xarray.foreign_operands import compute_foreign_operands, is_foreign_array, list_operands
from reorder.xarray.interop.dask_functions import call_equivalent
from reorder.xarray.interop.sparse_weights import contract_with_sparse, is_sparse_dask_array

_EXACT_TYPE_PACKAGES = sys.stdlib_module_names | {"dask", "distributed", "flox", "pint", "reorder", "xarray"}
"""They dispatch on the type, or use more of a Dask array than its public interface."""


def get_apparent_class(original: Original, array: Array) -> type:
    """Return Dask's class to code that can refer to it, and the true class to all other code."""
    frame = sys._getframe(3)  # The caller of Array.__class__.
    package_name = str(frame.f_globals.get("__name__")).partition(".")[0]
    if package_name not in _EXACT_TYPE_PACKAGES and _refers_to_dask(frame):
        return dask.array.Array
    return type(array)


def _refers_to_dask(frame: FrameType) -> bool:
    """The names cover an import inside a function, and a type that another module has imported."""
    code = frame.f_code
    return any(
        name == "Array" or "dask" in name.lower() for name in (*code.co_names, *code.co_freevars)
    ) or any(
        item is dask or item is dask.array or item is dask.array.Array
        for value in frame.f_globals.values()
        for item in (value if type(value) is tuple else (value,))
    )


def call_ufunc(
    original: Original, array: Array, ufunc: np.ufunc, method: str, *inputs: Any, **options: Any
) -> Any:
    return original(array, ufunc, method, *compute_foreign_operands(inputs), **options)


def call_numpy_function(
    original: Original, array: Array, function: Any, types: Any, args: Any, kwargs: Any
) -> Any:
    if dask.array.Array not in types:
        return original(array, function, types, args, kwargs)
    if function is np.tensordot and len(args) > 1 and args[0] is array and is_sparse_dask_array(args[1]):
        return contract_with_sparse(*args, **kwargs)
    _, args, values = compute_foreign_operands((array, args, list(kwargs.values())))
    kwargs = dict(zip(kwargs, values, strict=True))
    if any(map(is_foreign_array, list_operands([args, values]))):
        return NotImplemented
    return function(*args, **kwargs)


_NAMESPACES = [
    (dask.array, (reorder, np)),
    (dask.array.fft, (np.fft,)),
    (dask.array.linalg, (reorder.linalg, np.linalg)),
    (dask.array.lib.stride_tricks, ()),
    (importlib.import_module("dask.array.gufunc"), (reorder,)),
]

PATCHES = [
    Patch(Array, "get_apparent_class", get_apparent_class),
    Patch(Array, "__array_ufunc__", call_ufunc),
    Patch(Array, "__array_function__", call_numpy_function),
]


@cache
def _make_replacement(namespaces: tuple[ModuleType, ...], name: str) -> Original:
    """Every connect gets the same object, so its signature is computed once."""
    return partial(call_equivalent, namespaces, name)


def list_patches() -> list[Patch]:
    return PATCHES + patch_importers(
        [
            Patch(module, name, _make_replacement(namespaces, name))
            for module, namespaces in _NAMESPACES
            for name, function in vars(module).items()
            if inspect.isfunction(function)
            and function.__globals__["__name__"].startswith("dask.array")
            and not name.startswith("_")
            and (module in (dask.array, dask.array.lib.stride_tricks) or function.__globals__ is vars(module))
        ]
    )
