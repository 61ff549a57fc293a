"""Allows distributed indexers, such as the result of argmax, without gathering them."""

from typing import Any

import numpy as np
import xarray as xr
from xarray.computation import computation
from xarray.core import indexing
from xarray.core.nputils import NumpyVIndexAdapter

from reorder.array.core.array import Array
from reorder.array.core.creation import asarray
from reorder.xarray.compat.patching import Original, Patch
from reorder.xarray.objects import is_distributed


def index_points(original: Original, adapter: Any, indexer: Any) -> Any:
    """The result is distributed, unless it holds Python objects, such as cftime dates."""
    if not any(isinstance(entry, Array) for entry in indexer.tuple):
        return original(adapter, indexer)
    values = np.asarray(adapter) if isinstance(adapter, indexing.PandasIndexingAdapter) else adapter.array
    if not isinstance(values, Array | np.ndarray):
        return original(adapter, indexer)
    if values.dtype.hasobject:
        key = tuple(entry.compute() if isinstance(entry, Array) else entry for entry in indexer.tuple)
        return NumpyVIndexAdapter(values)[key]  # type: ignore[no-untyped-call]
    return NumpyVIndexAdapter(asarray(values))[indexer.tuple]  # type: ignore[no-untyped-call]


def convert_scalar_indexers(original: Original, variable: Any, key: Any) -> Any:
    """xarray recognizes a chunked indexer without dimensions only if it is Dask's."""
    key = tuple(int(item) if type(item) is Array and not item.ndim else item for item in key)
    is_basic = all(isinstance(item, int | np.integer | slice) for item in key)
    return variable._broadcast_indexes_basic(key) if is_basic else original(variable, key)


def find_extreme_labels(original: Original, *, array: Any, **options: Any) -> Any:
    """In newer releases, idxmax of NumPy data promotes the labels only if a series is all NaN."""
    result = original(array=array, **options)
    if not is_distributed(array) or not array.size:
        return result
    results = result if isinstance(result, dict) else {result.name: result}
    if all(item.dtype == array[name].dtype for name, item in results.items()):
        return result
    if xr.DataArray([0.0], {"x": [0]}).idxmax("x").dtype.kind == "f" or not array.count(list(results)).all():
        return result

    def find_indices(*args: Any, **keywords: Any) -> Any:
        return options["func"](*args, **{**keywords, "skipna": options.get("skipna")})

    return original(array=array, **{**options, "func": find_indices, "skipna": False})


PATCHES = [
    Patch(computation, "_calc_idxminmax", find_extreme_labels),
    Patch(xr.Variable, "_broadcast_indexes_outer", convert_scalar_indexers),
    Patch(indexing.NumpyIndexingAdapter, "_vindex_get", index_points),
    Patch(indexing.PandasIndexingAdapter, "_vindex_get", index_points),
]
PRIVATE_ATTRIBUTES = ["xarray:Variable._broadcast_indexes_basic"]
