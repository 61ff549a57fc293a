"""Splits an xarray object into its distributed arrays and a pickle of everything else, and joins them."""

import io
import pickle
from collections.abc import Sequence
from typing import Any

import cloudpickle
import xarray as xr

from reorder.array.core.array import Array
from reorder.files.object_store.credentials import is_store_or_file_system
from reorder.primitives.public_pickles import remove_credentials
from reorder.xarray.objects import get_variables, is_distributed
from reorder.xarray.stored_objects import reduce_object


class _ArrayPickler(cloudpickle.Pickler):  # type: ignore[misc]
    arrays: list[Array]

    def reducer_override(self, value: Any) -> Any:
        reduced = reduce_object(value)
        return super().reducer_override(value) if reduced is NotImplemented else reduced

    def persistent_id(self, value: object) -> int | None:
        if is_store_or_file_system(value):
            raise TypeError(
                f"the object refers to a {type(value).__name__}, which could hold credentials, so it is not "
                "published; remove it from attrs and encoding"
            )
        if not isinstance(value, Array):
            return None
        self.arrays.append(value)
        return len(self.arrays) - 1


class _ArrayUnpickler(pickle.Unpickler):
    arrays: Sequence[Array]

    def persistent_load(self, index: int) -> Array:
        return self.arrays[index]


def split_object(data: object) -> tuple[bytes, list[Array]]:
    """Variables that are not distributed are loaded, so that the pickle depends on no file."""
    if not isinstance(data, xr.DataArray | xr.Dataset | xr.DataTree):
        raise TypeError(f"publish takes an Array, DataArray, Dataset or DataTree, not {type(data).__name__}")
    data = data.copy(deep=False)
    for item in data.subtree if isinstance(data, xr.DataTree) else [data]:
        # The function that closes the file refers to its store, and so to the credentials.
        item.set_close(None)
        _clean_encoding(item.encoding)
        for variable in get_variables(item.dataset if isinstance(item, xr.DataTree) else item).values():
            _clean_encoding(variable.encoding)
            if not is_distributed(variable):
                variable.load()
    buffer = io.BytesIO()
    pickler = _ArrayPickler(buffer)
    pickler.arrays = []
    pickler.dump(data)
    return buffer.getvalue(), pickler.arrays


def _clean_encoding(encoding: dict[Any, Any]) -> None:
    if isinstance(source := encoding.get("source"), str):
        encoding["source"] = remove_credentials(source)


def join_object(pickled: bytes, arrays: Sequence[Array]) -> Any:
    unpickler = _ArrayUnpickler(io.BytesIO(pickled))
    unpickler.arrays = arrays
    return unpickler.load()
