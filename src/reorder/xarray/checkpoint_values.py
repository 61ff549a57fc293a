"""Converts the values of a checkpoint to JSON and back, without pickles. Reading one runs no stored code.

A JSON list is a tag and its arguments. Arrays are referred to by key.
"""

import base64
import datetime
import json
import math
import re
from collections.abc import Callable, Iterator
from contextlib import suppress
from decimal import Decimal
from pathlib import Path, PurePath
from typing import Any
from zoneinfo import ZoneInfo

import cftime
import numcodecs
import numpy as np
import pandas as pd  # type: ignore[import-untyped]
import xarray as xr
from numpy.typing import NDArray
from zarr.abc.codec import BaseCodec
from zarr.registry import get_codec_class

from reorder.array.core.array import Array
from reorder.array.core.chunking import normalize_chunks
from reorder.array.core.lowering import upload_array
from reorder.driver.frontend.session import Session
from reorder.protocol.grid import Grid, decode_chunks
from reorder.protocol.version import decode_dtype, encode_dtype
from reorder.xarray.publishing import UploadedArray, has_metadata, mark_upload, prepare_object
from reorder.xarray.stored_objects import create_data_array, create_dataset, create_tree, reduce_object

MAX_INLINE_BYTES = 4096
"""A larger NumPy array has objects, so that an unchanged one is not written again."""

_CFTIME_FIELDS = ("year", "month", "day", "hour", "minute", "second", "microsecond")
_BUILTIN_TYPES = {kind.__name__: kind for kind in (bool, bytes, complex, float, int, object, str)}
_REFERENCE_TAG = "numpy_reference"
"""No stored document has it."""
_XARRAY_TAGS: dict[Any, str] = {
    create_data_array: "DataArray",
    create_dataset: "Dataset",
    create_tree: "DataTree",
}


def _get_time_zone(value: Any) -> Any:
    """Return the name of the zone of a time or an index, its fixed offset, or None."""
    if (zone := value.tzinfo) is None:
        return None
    name = getattr(zone, "key", None) or getattr(zone, "zone", None) or _find_dateutil_zone(repr(zone))
    if (description := name or zone.utcoffset(None)) is None:
        raise TypeError(f"a checkpoint cannot store the time zone {zone!r}; use one of zoneinfo")
    return description


def _find_dateutil_zone(text: str) -> str | None:
    """Return the name of the zone in a text such as tzfile('/usr/share/zoneinfo/Europe/Paris')."""
    match = re.search(r"tzfile\('(?:.*/zoneinfo/)?([^/].*)'\)", text)
    return match[1] if match else None


def _make_extension_dtype(name: str) -> Any:
    """In an old checkpoint, name can hold the repr of a time zone of dateutil."""
    if not (match := re.fullmatch(r"datetime64\[(\w+), (tz(?:utc|offset|file|local)\(.*\))\]", name)):
        return pd.api.types.pandas_dtype(name)
    offset = re.search(r", (-?\d+)\)$", match[2])
    zone = _find_dateutil_zone(match[2]) or datetime.timedelta(seconds=int(offset[1]) if offset else 0)
    return pd.DatetimeTZDtype(match[1], _make_time_zone(zone))


def _make_time_zone(zone: Any) -> datetime.tzinfo | None:
    return None if zone is None else ZoneInfo(zone) if isinstance(zone, str) else datetime.timezone(zone)


def _localize_times(times: Any, zone: Any) -> Any:
    return times if zone is None else times.tz_localize("UTC").tz_convert(_make_time_zone(zone))


def _make_object_array(shape: tuple[int, ...], items: list[Any]) -> NDArray[Any]:
    return np.fromiter(items, object, len(items)).reshape(shape)


def _make_dtype(code: str, metadata: Any) -> np.dtype[Any]:
    return np.dtype(decode_dtype(code), metadata=metadata) if metadata else decode_dtype(code)


def _make_structured_dtype(description: Any, is_aligned: bool, metadata: Any) -> np.dtype[Any]:
    dtype: np.dtype[Any] = np.dtype(description, is_aligned)
    return np.dtype(dtype, metadata=metadata) if metadata else dtype


def _view_values(values: NDArray[Any] | UploadedArray, dtype: np.dtype[Any]) -> NDArray[Any] | UploadedArray:
    return mark_upload(values, dtype) if isinstance(values, Array) else values.view(dtype)


def _make_pandas_index(values: Any, name: Any, frequency: str | None) -> Any:
    index = pd.Index(values, values.dtype, name=name, tupleize_cols=False)
    if frequency is not None:
        with suppress(ValueError):  # In an old checkpoint, it can be the name of another offset.
            return type(index)(index, freq=frequency)
    return index


def _make_multi_index(levels: Any, codes: Any, names: Any, name: Any) -> Any:
    index = pd.MultiIndex(levels, codes, names=names)
    index.name = name
    return index


def _make_cftimes(type_name: str, calendar: str, has_year_zero: bool, fields: NDArray[Any]) -> NDArray[Any]:
    """xarray compares the types of times. The last axis of fields has _CFTIME_FIELDS."""
    time_types: list[Any] = [cftime.datetime, *cftime.datetime.__subclasses__()]
    time_type = {kind.__name__: kind for kind in time_types}[type_name]
    options = {"has_year_zero": has_year_zero, **({"calendar": calendar} if type_name == "datetime" else {})}
    times = [time_type(*row, **options) for row in fields.reshape(-1, len(_CFTIME_FIELDS)).tolist()]
    return _make_object_array(fields.shape[:-1], times)


_CONSTRUCTORS: dict[str, Callable[..., Any]] = {
    "list": lambda *items: list(items),
    "tuple": lambda *items: items,
    "set": lambda *items: set(items),
    "frozenset": lambda *items: frozenset(items),
    "float": float,
    "complex": complex,
    "bytes": base64.b64decode,
    "decimal": Decimal,
    "path": Path,
    "range": range,
    "slice": slice,
    "type": lambda name: _BUILTIN_TYPES.get(name) or np.dtype(name).type,
    "date": datetime.date.fromisoformat,
    "time": datetime.time.fromisoformat,
    "datetime": lambda text, fold, zone: datetime.datetime.fromisoformat(text).replace(
        fold=fold, tzinfo=_make_time_zone(zone)
    ),
    "timedelta": datetime.timedelta,
    "dtype": _make_dtype,
    "structured_dtype": _make_structured_dtype,
    "array_view": _view_values,
    "scalar": lambda values: values[()],
    "inline_array": lambda code, shape, data: np.ndarray(shape, decode_dtype(code), bytearray(data)),
    "masked_array": lambda data, mask, fill_value: np.ma.MaskedArray(data, mask, fill_value=fill_value),
    "string_array": lambda values: values.astype("T"),
    "cftime": lambda name, calendar, has_year_zero, *fields: _make_cftimes(
        name, calendar, has_year_zero, np.array(fields)
    )[()],
    "cftime_array": _make_cftimes,
    "NA": lambda: pd.NA,
    "NaT": lambda: pd.NaT,
    "Timestamp": lambda time, zone: _localize_times(pd.Timestamp(time), zone),
    "Timedelta": pd.Timedelta,
    "Interval": pd.Interval,
    "Period": lambda ordinal, frequency: pd.Period(ordinal=ordinal, freq=frequency),
    "Index": _make_pandas_index,
    "RangeIndex": lambda values, name: pd.RangeIndex.from_range(values, name),
    "CFTimeIndex": xr.CFTimeIndex,
    "MultiIndex": _make_multi_index,
    "Categorical": pd.Categorical.from_codes,
    "IntervalArray": pd.arrays.IntervalArray.from_arrays,
    "PeriodArray": lambda ordinals, name: pd.arrays.PeriodArray(ordinals, pd.api.types.pandas_dtype(name)),
    "DatetimeArray": lambda times, zone: _localize_times(pd.DatetimeIndex(times), zone).array,
    "ExtensionArray": lambda values, dtype: pd.array(values, dtype),
    "CategoricalDtype": pd.CategoricalDtype,
    "StringDtype": lambda na_value: pd.StringDtype(na_value=na_value),
    "ExtensionDtype": _make_extension_dtype,
    "DatetimeTZDtype": lambda unit, zone: pd.DatetimeTZDtype(unit, _make_time_zone(zone)),
    "numcodecs": numcodecs.get_codec,
    "zarr_codec": lambda document: get_codec_class(document["name"]).from_dict(document),
    **{tag: function for function, tag in _XARRAY_TAGS.items()},
}


def _get_calendar(time: Any) -> tuple[Any, ...] | None:
    is_cftime = isinstance(time, cftime.datetime) and type(time).__module__.startswith("cftime")
    return (type(time).__name__, time.calendar, time.has_year_zero) if is_cftime else None


def _get_cftime_fields(time: Any) -> list[int]:
    return [getattr(time, name) for name in _CFTIME_FIELDS]


def _describe_standard_value(value: Any) -> tuple[Any, ...] | None:
    """Return the tag of value and the arguments of its constructor. So do the next functions."""
    kind = type(value)
    if kind in (list, tuple, set, frozenset):
        return kind.__name__, *value
    if kind is float:
        return "float", repr(value)
    if kind is complex:
        return "complex", value.real, value.imag
    if kind is bytes:
        return "bytes", base64.b64encode(value).decode()
    if kind in (range, slice):
        return kind.__name__, value.start, value.stop, value.step
    if kind in (datetime.date, datetime.time):
        return kind.__name__, value.isoformat()
    if kind is datetime.datetime:
        return "datetime", value.replace(tzinfo=None).isoformat(), value.fold, _get_time_zone(value)
    if kind is datetime.timedelta:
        return "timedelta", value.days, value.seconds, value.microseconds
    if kind is Decimal or isinstance(value, PurePath):
        return "decimal" if kind is Decimal else "path", str(value)
    if kind is type and (value in _BUILTIN_TYPES.values() or value in np.sctypeDict.values()):
        return "type", value.__name__ if value in _BUILTIN_TYPES.values() else np.dtype(value).str
    if calendar := _get_calendar(value):
        return "cftime", *calendar, *_get_cftime_fields(value)
    if isinstance(value, BaseCodec):
        return "zarr_codec", value.to_dict()
    return ("numcodecs", value.get_config()) if isinstance(value, numcodecs.abc.Codec) else None


def _describe_dtype(dtype: np.dtype[Any]) -> tuple[Any, ...]:
    metadata = dtype.metadata and dict(dtype.metadata)
    fields: dict[str, Any] = dict(dtype.fields or {})
    if not any(has_metadata(item[0]) for item in fields.values()):
        return "dtype", encode_dtype(dtype), metadata
    items: list[Any] = [(*fields[name], None) for name in dtype.names or ()]
    description = {
        "names": dtype.names,
        "formats": [item[0].subdtype or item[0] for item in items],
        "offsets": [item[1] for item in items],
        "titles": [item[2] for item in items],
        "itemsize": dtype.itemsize,
    }
    return "structured_dtype", description, dtype.isalignedstruct, metadata


def _describe_numpy_value(value: Any) -> tuple[Any, ...] | None:
    if isinstance(value, np.dtype):
        return _describe_dtype(value)
    if isinstance(value, np.generic):
        return "scalar", np.asarray(value)
    if isinstance(value, np.ma.MaskedArray):
        return "masked_array", np.asarray(value.data), np.ma.getmaskarray(value), value.fill_value
    if type(value) is not np.ndarray:
        return None
    if value.dtype.kind == "T" and encode_dtype(value.dtype):
        return "string_array", value.astype(object)
    calendars = set(map(_get_calendar, value.flat)) if value.dtype == object else set()
    if len(calendars) != 1 or (calendar := calendars.pop()) is None:
        return None
    return (
        "cftime_array",
        *calendar,
        np.reshape(list(map(_get_cftime_fields, value.flat)), (*value.shape, -1)),
    )


def _describe_pandas_value(value: Any) -> tuple[Any, ...] | None:
    if value is pd.NA or value is pd.NaT:
        return ("NA" if value is pd.NA else "NaT",)
    if isinstance(value, pd.Timestamp):
        return "Timestamp", value.asm8, _get_time_zone(value)
    if isinstance(value, pd.Timedelta):
        return "Timedelta", value.asm8
    if isinstance(value, pd.Interval):
        return "Interval", value.left, value.right, value.closed
    if isinstance(value, pd.Period):
        return "Period", value.ordinal, value.freqstr
    if isinstance(value, pd.Index):
        return _describe_pandas_index(value)
    if isinstance(value, pd.api.extensions.ExtensionArray):
        return _describe_extension_array(value)
    if isinstance(value, pd.CategoricalDtype):
        return "CategoricalDtype", value.categories, value.ordered
    if isinstance(value, pd.StringDtype):
        return "StringDtype", value.na_value
    if isinstance(value, pd.DatetimeTZDtype):
        return "DatetimeTZDtype", value.unit, _get_time_zone(pd.Timestamp(0, tz=value.tz))
    return ("ExtensionDtype", str(value)) if isinstance(value, pd.api.extensions.ExtensionDtype) else None


def _describe_pandas_index(index: Any) -> tuple[Any, ...]:
    if isinstance(index, pd.MultiIndex):
        codes = list(map(np.asarray, index.codes))
        return "MultiIndex", list(index.levels), codes, list(index.names), index.name
    if isinstance(index, pd.RangeIndex):
        return "RangeIndex", range(index.start, index.stop, index.step), index.name
    if isinstance(index, xr.CFTimeIndex):
        return "CFTimeIndex", np.asarray(index), index.name
    has_frequency = isinstance(index, pd.DatetimeIndex | pd.TimedeltaIndex) and index.freq is not None
    is_named = False
    with suppress(
        ValueError
    ):  # The name of an offset omits its holidays, its hours or its lack of a weekday.
        is_named = has_frequency and pd.tseries.frequencies.to_offset(index.freqstr) == index.freq
    values = np.asarray(index) if isinstance(index.dtype, np.dtype) else index.array
    return "Index", values, index.name, index.freqstr if is_named else None


def _describe_extension_array(values: Any) -> tuple[Any, ...]:
    if isinstance(values, pd.Categorical):
        return "Categorical", values.codes, values.categories, values.ordered
    if isinstance(values, pd.arrays.IntervalArray):
        return "IntervalArray", values.left, values.right, values.closed
    if isinstance(values, pd.arrays.PeriodArray):
        return "PeriodArray", values.asi8, str(values.dtype)
    if isinstance(values, pd.arrays.DatetimeArray):
        return "DatetimeArray", values.asi8.view(f"M8[{values.unit}]"), _get_time_zone(values)
    if isinstance(values, pd.arrays.NumpyExtensionArray) and not isinstance(values.dtype, pd.StringDtype):
        return "ExtensionArray", np.asarray(values), values.dtype.numpy_dtype
    return "ExtensionArray", np.asarray(values.astype(object)), values.dtype


class ValueEncoder:
    def __init__(
        self,
        read_objects: Callable[[Array], NDArray[Any]] = Array.compute,
        is_key_reserved: Callable[[str], bool] = lambda key: False,
    ) -> None:
        """read_objects returns the values of an Array with dtype=object, which its document holds."""
        self._read_objects, self._is_key_reserved = read_objects, is_key_reserved
        self.arrays: dict[str, Array | NDArray[Any]] = {}
        """By a key that the same place in the same object has in the next checkpoint too."""
        self._keys: dict[int, str] = {}
        self._path_counts: dict[str, int] = {}

    def encode_document(self, value: Any, name: str) -> Any:
        """Like encode_value, but also raise TypeError if the result could not be restored."""
        document = json.loads(json.dumps(self.encode_value(value, name)))
        try:
            decode_value(None, document, lambda key, tiles: self.arrays[key])
        except Exception as error:
            raise TypeError(
                f"{name!r} holds a value that could not be restored from a checkpoint ({error!r}); remove "
                "it, or convert it to numbers, strings or arrays"
            ) from error
        return document

    def encode_value(self, value: Any, path: str) -> Any:
        if (
            value is None
            or type(value) in (bool, int, str)
            or (type(value) is float and math.isfinite(value))
        ):
            return value
        if isinstance(value, dict):
            items = [(key, item, f"{path}/{key}") for key, item in value.items()]
            return ["dict", *[self.encode_value(part, path) for *pair, path in items for part in pair]]
        if isinstance(value, UploadedArray):
            return self._add_metadata(["numpy_array", self._add_array(value, path)], value.numpy_dtype, path)
        if type(value) is np.ndarray:
            return self._add_metadata(self._encode_compound_value(value, path), value.dtype, path)
        return self._encode_compound_value(value, path)

    def _add_metadata(self, document: Any, dtype: np.dtype[Any], path: str) -> Any:
        """The dtype code in the document of an array has no metadata."""
        return ["array_view", document, self.encode_value(dtype, path)] if has_metadata(dtype) else document

    def _encode_compound_value(self, value: Any, path: str) -> Any:
        if isinstance(value, Array) and not value.dtype.hasobject:
            return ["array", self._add_array(value, path), value.tiles]
        if description := self._describe_value(value, path):
            return [description[0], *[self.encode_value(item, path) for item in description[1:]]]
        if type(value) is np.ndarray and value.dtype == object:
            text = json.dumps([self.encode_value(item, path) for item in value.flat], separators=(",", ":"))
            return [
                "object_array",
                value.shape,
                self.encode_value(np.frombuffer(text.encode(), np.uint8), path),
            ]
        if type(value) is np.ndarray and not value.dtype.hasobject:
            return ["numpy_array", self._add_array(value, path)]
        raise TypeError(
            f"{path!r} holds a {type(value).__module__}.{type(value).__qualname__}, which a checkpoint "
            "cannot store without a pickle; remove it, or convert it to numbers, strings or arrays"
        )

    def _describe_value(self, value: Any, path: str) -> tuple[Any, ...] | None:
        if isinstance(value, xr.DataArray | xr.Dataset | xr.DataTree):
            if (reduced := reduce_object(prepare_object(value))) is NotImplemented:
                raise TypeError(
                    f"{path!r} is a subclass or has an index that is not one of pandas, which a checkpoint "
                    "cannot store without a pickle; call drop_indexes, and set the index after restore"
                )
            return _XARRAY_TAGS[reduced[0]], *reduced[1]
        if isinstance(value, Array):
            return "distributed_objects", self._read_objects(value), tuple(map(decode_chunks, value.tiles))
        if type(value) is np.ndarray and not value.dtype.hasobject and value.nbytes <= MAX_INLINE_BYTES:
            return "inline_array", encode_dtype(value.dtype), value.shape, value.tobytes()
        return (
            _describe_standard_value(value) or _describe_numpy_value(value) or _describe_pandas_value(value)
        )

    def _add_array(self, array: Array | NDArray[Any], path: str) -> str:
        if id(array) not in self._keys:
            key = path
            while key in self.arrays or self._is_key_reserved(key):
                self._path_counts[path] = count = self._path_counts.get(path, 0) + 1
                key = f"{path}#{count}"
            self._keys[id(array)], self.arrays[key] = key, array
        return self._keys[id(array)]


def iterate_array_keys(document: Any, read_array: Callable[[str], NDArray[Any]]) -> Iterator[str]:
    """Yield the keys that document refers to, in order."""
    if not isinstance(document, list) or not document:
        return
    if document[0] in ("array", "numpy_array"):
        yield document[1]
        return
    if document[0] == "object_array":
        text = decode_value(None, document[2], lambda key, tiles: read_array(key)).tobytes()
        if b'array",' in text:
            yield from iterate_array_keys(["list", *json.loads(text)], read_array)
    for item in document[1:]:
        yield from iterate_array_keys(item, read_array)


def iterate_refillable_keys(document: Any) -> Iterator[str]:
    """Yield the keys of distributed arrays and of NumPy arrays, which publish may upload, in order."""
    if isinstance(document, list) and document and document[0] != "distributed_objects":
        if document[0] in ("array", "numpy_array"):
            yield document[1]
        for item in document[1:]:
            yield from iterate_refillable_keys(item)


def refer_to_variables(document: Any, is_selected: Callable[[str], bool]) -> None:
    """Change document so that the NumPy variables with the selected keys are decoded as UploadedArray."""
    variable_fields = []
    match document:
        case ["DataTree", ["dict", *nodes], _]:
            for node in nodes[1::2]:
                refer_to_variables(node, is_selected)
        case ["DataArray", fields, ["tuple", ["dict", *coordinates], _], _]:
            variable_fields = [fields, *coordinates[1::2]]
        case ["Dataset", ["dict", *variables], ["tuple", ["dict", *coordinates], _], *_]:
            variable_fields = [*variables[1::2], *coordinates[1::2]]
    for _, _, values, *_ in variable_fields:
        values = values[1] if values and values[0] == "array_view" else values
        if values and values[0] == "numpy_array" and is_selected(values[1]):
            values[0] = _REFERENCE_TAG


def decode_value(
    session: Session | None, document: Any, open_array: Callable[[str, Grid | None], Any]
) -> Any:
    """open_array returns an Array with the given tiles, or any for (), or a NumPy array for None.

    Without session, an Array with dtype=object is returned as a NumPy array.
    """
    if not isinstance(document, list):
        return document
    tag, *arguments = document
    if tag == "array":
        return open_array(arguments[0], tuple(tuple(map(tuple, chunks)) for chunks in arguments[1]))
    if tag == "numpy_array":
        return open_array(arguments[0], None)
    if tag == _REFERENCE_TAG:
        return mark_upload(open_array(arguments[0], ()))
    if tag == "object_array":
        items = json.loads(decode_value(session, arguments[1], open_array).tobytes())
        return _make_object_array(arguments[0], [decode_value(session, item, open_array) for item in items])
    values = [decode_value(session, item, open_array) for item in arguments]
    if tag == "dict":
        return dict(zip(values[::2], values[1::2], strict=True))
    if tag == "distributed_objects":
        if session is None:
            return values[0]
        return upload_array(
            session, "restore", values[0], normalize_chunks(values[1], values[0].shape, values[0].dtype)
        )
    if tag not in _CONSTRUCTORS:
        raise ValueError(
            f"the checkpoint has a value with tag={tag!r}, which needs a later release of reorder"
        )
    return _CONSTRUCTORS[tag](*values)
