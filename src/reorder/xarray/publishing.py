"""Splits an xarray object into its distributed arrays and a pickle of everything else, and joins them."""

import io
import sys
import warnings
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from datetime import timedelta, timezone
from typing import Any
from zoneinfo import ZoneInfo

import cloudpickle
import numpy as np
import xarray as xr
from numpy.lib.format import drop_metadata

from reorder.array.core.array import Array
from reorder.array.core.lowering import MAX_LITERAL_BYTES, make_literal, upload_array
from reorder.array.core.reading import evaluate_on_driver
from reorder.driver.frontend import publication
from reorder.driver.frontend.session import Session
from reorder.driver.launch import Register
from reorder.files.object_store.credentials import is_store_or_file_system
from reorder.primitives.exceptions import ClassPreservingUnpickler
from reorder.primitives.public_pickles import remove_credentials
from reorder.primitives.tiling import make_single_tile
from reorder.xarray.objects import Labelled, get_variables, is_distributed
from reorder.xarray.stored_objects import reduce_object

_PORTABLE_PACKAGES = sys.stdlib_module_names | {"cftime", "numpy", "pandas", "pyarrow", "reorder", "xarray"}


class _UnwrittenArray(Array):
    """An array that nothing writes to. It may belong to no session, and then cannot launch a copy."""

    __slots__ = ()

    def __deepcopy__(self, memo: dict[int, Any]) -> Array:
        """The constructor of DataArray copies its coordinates."""
        return self


class UploadedArray(_UnwrittenArray):
    """The values of a NumPy variable. They are on the nodes or in a checkpoint, and not in the catalog."""

    __slots__ = ("numpy_dtype",)
    numpy_dtype: np.dtype[Any]
    """Unlike the dtype of an Array, it can have metadata."""


def mark_upload(array: Array, numpy_dtype: np.dtype[Any] | None = None) -> UploadedArray:
    result = UploadedArray.from_register(array.register)
    result.numpy_dtype = array.dtype if numpy_dtype is None else numpy_dtype
    return result


def has_metadata(dtype: np.dtype[Any]) -> bool:
    """Return whether dtype or one of its fields has metadata."""
    return drop_metadata(dtype) is not dtype


ArrayWrapper = Callable[[Any, np.dtype[Any] | None], Any]
"""Returns the data of a variable in a read-only client, from its array and any dtype with metadata."""


class _ArrayPickler(cloudpickle.Pickler):  # type: ignore[misc]
    arrays: list[Array]

    def reducer_override(self, value: Any) -> Any:
        reduced = reduce_object(value)
        return super().reducer_override(value) if reduced is NotImplemented else reduced

    def persistent_id(self, value: object) -> int | tuple[int, np.dtype[Any]] | None:
        """Return the index of an Array, or for an UploadedArray its complement, and a dtype with metadata."""
        if is_store_or_file_system(value):
            raise TypeError(
                f"the object refers to a {type(value).__name__}, which could hold credentials, so it is not "
                "published; remove it from attrs and encoding"
            )
        if not isinstance(value, Array):
            return None
        self.arrays.append(value)
        index = len(self.arrays) - 1
        if not isinstance(value, UploadedArray):
            return index
        return (~index, value.numpy_dtype) if has_metadata(value.numpy_dtype) else ~index


class _ArrayUnpickler(ClassPreservingUnpickler):
    arrays: Sequence[Array]
    wrap_array: ArrayWrapper | None

    def persistent_load(self, identifier: int | tuple[int, np.dtype[Any]]) -> Any:
        index, dtype = identifier if isinstance(identifier, tuple) else (identifier, None)
        array = self.arrays[~index if index < 0 else index]
        if self.wrap_array is not None:
            return self.wrap_array(array, dtype)
        return mark_upload(array, dtype) if index < 0 else array


class _OmittedObject(xr.Index):
    """Takes the place of any class or function in a pickle, and ignores its arguments and its state."""

    def __init__(self, *args: Any, **options: Any) -> None:
        pass

    __call__ = __setitem__ = __setstate__ = append = extend = __init__


class _PortableUnpickler(_ArrayUnpickler):
    def find_class(self, module_name: str, name: str) -> Any:
        if module_name == "pytz":  # pandas 3 does not install it.
            return lambda key="UTC", *details: (
                timezone(timedelta(minutes=key)) if name == "FixedOffset" else ZoneInfo(key)
            )
        if module_name.partition(".")[0] in _PORTABLE_PACKAGES:
            with suppress(ImportError, AttributeError):
                return super().find_class(module_name, name)
        return _OmittedObject


def split_object(data: object, session: Session | None = None) -> tuple[bytes, list[Array]]:
    """With session, the large NumPy variables are uploaded, and are among the arrays."""
    if not isinstance(data, xr.DataArray | xr.Dataset | xr.DataTree):
        raise TypeError(f"publish takes an Array, DataArray, Dataset or DataTree, not {type(data).__name__}")
    prepared = prepare_object(data)
    if session is not None:
        for item in _list_datasets(prepared):
            _upload_variables(session, item)
    return _dump_object(prepared)


def _list_datasets(data: Labelled | xr.DataTree) -> list[Labelled]:
    return [node.dataset for node in data.subtree] if isinstance(data, xr.DataTree) else [data]


def _upload_variables(session: Session, data: Labelled) -> None:
    for name, variable in get_variables(data).items():
        if name in data.xindexes or isinstance(variable, xr.IndexVariable):
            continue
        if (
            type(values := variable.data) is np.ndarray
            and not values.dtype.hasobject
            and values.nbytes > MAX_LITERAL_BYTES
        ):
            array = upload_array(session, "publish", values.view(drop_metadata(values.dtype)))
            variable.data = mark_upload(array, values.dtype)


def prepare_object(data: xr.DataArray | xr.Dataset | xr.DataTree) -> Any:
    """Return a copy in which the variables that are not distributed are loaded, so that they need no file."""
    data = data.copy(deep=False)
    for item in data.subtree if isinstance(data, xr.DataTree) else [data]:
        # The function that closes the file refers to its store, and so to the credentials.
        item.set_close(None)
        _clean_encoding(item.encoding)
        for variable in get_variables(item.dataset if isinstance(item, xr.DataTree) else item).values():
            _clean_encoding(variable.encoding)
            if not is_distributed(variable):
                variable.load()
    return data


def get_published(session: Session, name: str) -> Any:
    data = join_registers(*publication.copy_values(session, name), Array)
    for item in () if isinstance(data, Array) else _list_datasets(data):
        for variable in get_variables(item).values():
            if is_distributed(variable) and isinstance(variable.data, UploadedArray):
                variable.data = variable.data.compute().view(variable.data.numpy_dtype)
    return data


def join_registers(
    registers: list[Register], is_object: bool, array_type: type[Array] = _UnwrittenArray
) -> Any:
    first, arrays = Array.from_register(registers[0]), list(map(array_type.from_register, registers[1:]))
    return join_object(evaluate_on_driver(first.get_expression()).tobytes(), arrays) if is_object else first


def publish_references(session: Session, values: Mapping[str, Any], filename: str) -> None:
    """Publish all values in one commit, without reading their files. filename is that of their origins."""
    parts = {
        name: (None, [item]) if isinstance(item, Array) else split_object(item)
        for name, item in values.items()
    }
    with session.get_lock():
        publications = {}
        for name, (pickled, arrays) in parts.items():
            items = [(array.get_expression(), array.tiles) for array in arrays]
            if pickled is not None:
                header = make_literal(np.frombuffer(pickled, np.uint8))
                items.insert(0, (header, make_single_tile(header.shape)))
            publications[name] = publication.Publication(items, pickled is not None)
        if publications:
            publication.write_references(session, publications, filename)
            session.sync()


def _dump_object(data: object) -> tuple[bytes, list[Array]]:
    buffer = io.BytesIO()
    pickler = _ArrayPickler(buffer)
    pickler.arrays = []
    pickler.dump(data)
    return buffer.getvalue(), pickler.arrays


def _clean_encoding(encoding: dict[Any, Any]) -> None:
    if isinstance(source := encoding.get("source"), str):
        encoding["source"] = remove_credentials(source)


def join_object(pickled: bytes, arrays: Sequence[Any], wrap_array: ArrayWrapper | None = None) -> Any:
    """After an upgrade, omit the attributes, encodings and indexes whose classes may have changed."""
    try:
        return _load_object(_ArrayUnpickler, pickled, arrays, wrap_array)
    except Exception as error:
        data = _load_object(_PortableUnpickler, pickled, arrays, wrap_array)
        omitted_names: list[str] = []
        if isinstance(data, xr.DataTree):
            data = data.map_over_datasets(lambda dataset: _remove_omitted(dataset.copy(), omitted_names))
        else:
            data = _remove_omitted(data, omitted_names)
        if _has_omitted_object(data):
            raise
        message = f"the published object is loaded without {', '.join(omitted_names)}, because of {error!r}"
        warnings.warn(message, RuntimeWarning, stacklevel=4)
        return data


def _load_object(
    unpickler_type: type[_ArrayUnpickler],
    pickled: bytes,
    arrays: Sequence[Array],
    wrap_array: ArrayWrapper | None,
) -> Any:
    unpickler = unpickler_type(io.BytesIO(pickled))
    unpickler.arrays, unpickler.wrap_array = arrays, wrap_array
    return unpickler.load()


def _has_omitted_object(value: object) -> bool:
    return _OmittedObject.__name__.encode() in _dump_object(value)[0]


def _remove_omitted(data: Any, omitted_names: list[str]) -> Any:
    indexed_names = [name for name, index in data.xindexes.items() if _has_omitted_object(index)]
    omitted_names += [f"the index of {name!r}" for name in indexed_names]
    for item in (data, *get_variables(data).values()):
        for label, entries in (("attrs", item.attrs), ("encoding", item.encoding)):
            for key in [key for key, value in entries.items() if _has_omitted_object(value)]:
                omitted_names.append(f"{label}[{key!r}]")
                del entries[key]
    return data.drop_indexes(indexed_names)
