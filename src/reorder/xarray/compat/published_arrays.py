"""Presents the arrays of a read-only client as the variables of a file that xarray has opened lazily."""

from collections.abc import Iterable
from typing import Any

import numpy as np
from numpy.typing import NDArray
from xarray.backends import BackendArray
from xarray.core import indexing

from reorder.read_only.published_array import PublishedArray

PRIVATE_ATTRIBUTES = ["xarray.core.indexing:LazilyIndexedArray._updated_key"]


def _normalize_empty_slices(
    key: indexing.ExplicitIndexer, shape: tuple[int, ...]
) -> indexing.ExplicitIndexer:
    """For an empty slice with a negative step, xarray selects every element or raises IndexError."""
    items = [
        slice(0, 0) if isinstance(item, slice) and not range(length)[item] else item
        for item, length in zip(key.tuple, shape, strict=False)
    ]
    return type(key)(tuple(items))


class _PublishedBackendArray(BackendArray):
    def __init__(self, array: PublishedArray, dtype: np.dtype[Any]) -> None:
        """dtype differs from that of array only by its metadata."""
        self._array = array
        self.shape, self.dtype = array.shape, dtype

    def __getitem__(self, key: indexing.ExplicitIndexer) -> NDArray[Any]:
        if isinstance(key, indexing.VectorizedIndexer) and not any(type(item) is slice for item in key.tuple):
            return self._array[key.tuple].compute().view(self.dtype)
        key = _normalize_empty_slices(key, self.shape)
        values: NDArray[Any] = indexing.explicit_indexing_adapter(
            key, self.shape, indexing.IndexingSupport.OUTER, self._read_outer_selection
        )
        return values

    def _read_outer_selection(self, key: tuple[Any, ...]) -> NDArray[Any]:
        return self.select_outer(key).compute().view(self.dtype)

    def select_outer(self, key: tuple[Any, ...]) -> PublishedArray:
        array = self._array[tuple([slice(None) if isinstance(item, np.ndarray) else item for item in key])]
        for axis, item in enumerate(item for item in key if isinstance(item, slice | np.ndarray)):
            if isinstance(item, np.ndarray):
                array = array[(*[slice(None)] * axis, item)]
        return array


class _LazyArray(indexing.LazilyIndexedArray):
    __slots__ = ()

    def _updated_key(self, new_key: indexing.ExplicitIndexer) -> Any:
        return super()._updated_key(_normalize_empty_slices(new_key, self.shape))

    def transpose(self, order: Iterable[int]) -> "_LazyArray":
        """The base class would gather each element by its indices, and fails to select a single one."""
        array = self.array.select_outer(self.key.tuple).permute_axes(tuple(order))
        return _LazyArray(_PublishedBackendArray(array, self.dtype))


def wrap_array(array: PublishedArray, dtype: np.dtype[Any] | None = None) -> Any:
    """As in open_dataset, a variable keeps what it has loaded, and a write changes only that copy."""
    lazy_array: Any = _LazyArray(_PublishedBackendArray(array, array.dtype if dtype is None else dtype))
    return indexing.MemoryCachedArray(indexing.CopyOnWriteArray(lazy_array))  # type: ignore[no-untyped-call]
