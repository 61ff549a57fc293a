"""Allows the distributed indexers that xarray supports only for Dask."""

from typing import Any

from xarray.core import indexing

from reorder.array.core.array import Array
from reorder.xarray.compat.patching import Original, Patch


def index_points(original: Original, adapter: Any, indexer: Any) -> Any:
    """Allow a distributed indexer of a vector, which idxmax and idxmin use."""
    if type(adapter.array) is Array and adapter.array.ndim == 1:
        return adapter.array[indexer.tuple]
    return original(adapter, indexer)


PATCHES = [
    Patch(indexing.NdArrayLikeIndexingAdapter, "_vindex_get", index_points),
]
