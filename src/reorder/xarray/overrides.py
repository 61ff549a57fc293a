"""Replacements for the functions of xarray that would gather an Array, need Dask, or write too early.

Each takes the function that it replaces, and calls it for data that is not an Array.
"""

import os
from collections.abc import Callable, Hashable
from typing import Any

import numpy as np
import xarray as xr
from xarray.core import duck_array_ops
from xarray.core.accessor_dt import _access_through_series
from xarray.core.missing import _floatize_x
from xarray.namedarray.pycompat import is_chunked_array
from zarr.storage import LocalStore

from reorder.array.core.array import Array
from reorder.array.numerics.series import fill_forward, fit_series, interpolate_linearly
from reorder.array.reductions.rolling import ROLLING_NAMES, reduce_windows
from reorder.driver.frontend.session import get_session
from reorder.files.dependents import materialize_dependents
from reorder.files.posix.staging import resolve_path
from reorder.xarray.blocks import is_distributed, map_blocks
from reorder.xarray.storing import PendingWrite

Original = Callable[..., Any]


def reduce_rolling(original: Original, rolling: Any, array_agg_func: Any, **options: Any) -> Any:
    data = rolling.obj
    if type(data.variable._data) is not Array:
        return original(rolling, array_agg_func, **options)
    # Of the rolling reductions, only the mean has no array_agg_func.
    names = (name for name in ROLLING_NAMES if getattr(duck_array_ops, name) is array_agg_func)
    name = "mean" if array_agg_func is None else next(names, None)
    if (
        name is None
        or data.dtype.char not in "fd"
        or not data.size
        or {"dim", "dtype", "min_count"} & set(options)
    ):
        options.update(bottleneck_move_func=None, numbagg_move_func=None)
        return original(rolling, array_agg_func, **options)
    halos = {}
    for dimension, window, is_centered in zip(rolling.dim, rolling.window, rolling.center, strict=True):
        before = window // 2 if is_centered else window - 1
        halos[data.get_axis_num(dimension)] = (before, window - 1 - before)
    array = reduce_windows(data.data, name, halos, rolling.min_periods)
    return data._replace(xr.Variable(data.dims, array, data.attrs if options["keep_attrs"] else None))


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
    array = var.data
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


def dispatch_map_blocks(
    original: Original, func: Any, obj: Any, args: Any = (), kwargs: Any = None, template: Any = None
) -> Any:
    function = map_blocks if any(map(is_distributed, (obj, *args))) else original
    return function(func, obj, args, kwargs, template)


def is_flox_compatible(original: Original, data: Any) -> bool:
    return not is_distributed(data) and bool(original(data))


def is_module_available(original: Original, module: str, minversion: str | None = None) -> bool:
    """Make Variable.quantile call NumPy's function on the array, which it otherwise does only beside Dask.

    Its other path demands one tile along the reduced dimensions.
    """
    return module == "dask" or bool(original(module, minversion))


def find_missing(original: Original, values: Any) -> Any:
    return np.isnat(values) if type(values) is Array and values.dtype.kind in "mM" else original(values)


def is_mappable(original: Original, values: Any) -> bool:
    """Make the dt accessor call the chunk manager's map_blocks, which it otherwise does only for Dask."""
    return (type(values) is Array and not values.dtype.hasobject) or bool(original(values))


def get_date_field(original: Original, values: Any, name: str, dtype: Any) -> Any:
    """Let the data choose the dtype: an integer field is floating-point if there is a NaT."""
    if (
        type(values) is not Array
        or values.dtype.hasobject
        or np.dtype(dtype).kind != "i"
        or name == "isocalendar"
    ):
        return original(values, name, dtype)
    field = values.map_blocks(_access_through_series, name)
    return field.astype(dtype) if field.dtype.kind == "i" else field


def index_points(original: Original, adapter: Any, indexer: Any) -> Any:
    """Allow a distributed indexer of a vector, which idxmax and idxmin use."""
    if type(adapter.array) is Array and adapter.array.ndim == 1:
        return adapter.array[indexer.tuple]
    return original(adapter, indexer)


def promote_operands(original: Original, operands: Any, *args: Any, **options: Any) -> Any:
    """Refuse to let where, concat or stack move an Array into another library's chunked array."""
    operands = list(operands)
    types = {type(item) for item in operands if is_chunked_array(item)}
    if Array in types and len(types) > 1:
        raise TypeError(f"chunked arrays of different types cannot be combined: {types}")
    return original(operands, *args, **options)


def open_files(original: Original, *args: Any, **options: Any) -> Any:
    """Ignore parallel=True, which opens the files in Dask."""
    if options.get("errors", "raise") != "raise":
        # xarray would take the pending error of a deferred launch for an invalid file.
        get_session().sync()
    return original(*args, **{**options, "parallel": False})


def write_zarr_in_place(original: Original, dataset: xr.Dataset, store: Any = None, **options: Any) -> Any:
    """Raise pending errors, and load the arrays that read the target, before xarray deletes or resizes it."""
    paths = _get_local_paths(store.root if isinstance(store, LocalStore) else store, options.get("group"))
    if options.get("mode") != "w":
        paths = [os.path.join(path, str(name)) for path in paths for name in dataset.variables]
    materialize_dependents(get_session(), paths)
    # One write never has two tasks in one stored chunk. Writes to regions might run concurrently.
    is_dask_free = all(
        item.chunks is None or isinstance(item._data, Array) for item in dataset.variables.values()
    )
    if is_dask_free and options.get("region") is None:
        options["safe_chunks"] = False
    return original(dataset, store, **options)


def write_netcdf_in_place(
    original: Original, dataset: xr.Dataset, path: Any = None, *args: Any, **options: Any
) -> Any:
    materialize_dependents(get_session(), _get_local_paths(path))
    return original(dataset, path, *args, **options)


def _get_local_paths(target: Any, group: str | None = None) -> list[str]:
    if not isinstance(target, str | os.PathLike) or "://" in os.fspath(target):
        return []
    return [resolve_path(os.path.join(target, (group or "").strip("/")))]


def defer_close(original: Original, write: Any, store: Any) -> Any:
    if not isinstance(write, PendingWrite):
        return original(write, store)
    write.store = store
    return write
