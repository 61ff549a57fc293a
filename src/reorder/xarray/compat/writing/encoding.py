"""Encodes variables by the CF conventions as xarray does, but raises where a value would be lost.

Rounding to the stored precision is no loss. Overflow is, and so are a missing value that becomes a number, a
number that becomes a missing value, a time that is not a whole number of an integer variable's units, and a
fraction in an integer variable without packing, unless the program has chosen that dtype.
"""

import warnings
from collections.abc import Hashable, Mapping
from dataclasses import dataclass
from typing import Any

import numpy as np
import pandas as pd  # type: ignore[import-untyped]
import xarray as xr
from numpy.typing import NDArray
from xarray import conventions
from xarray.backends.netcdf3 import _nc3_dtype_coercions
from xarray.coding.times import _numpy_dtype_to_netcdf_timeunit
from xarray.coding.variables import _is_time_like
from xarray.core.common import contains_cftime_datetimes

from reorder.files.value_checks import check_kinds, make_storage_error
from reorder.xarray.storing import map_elements

_SCALING_KEYS = ("scale_factor", "add_offset")
_PACKING_KEYS = (*_SCALING_KEYS, "_Unsigned")
_DECODED_KINDS = {("i", "true"): "u", ("u", "false"): "i"}
"""By the kind of the stored dtype and the value of _Unsigned."""
_FILL_KEYS = ("_FillValue", "missing_value")
_TIME_KEYS = ("units", "calendar")
_NAT_INTEGER = np.iinfo(np.int64).min
_MAX_EXACT_INTEGER = 2**53
"""In float64."""
_ORIGIN_KEYS = ("source", "preferred_chunks", "rasterio_dtype")
"""The encoding of a variable that was opened from a file has one of these."""
_CALENDAR_ALIASES = {
    "gregorian": "standard",
    "proleptic_gregorian": "standard",
    "365_day": "noleap",
    "366_day": "all_leap",
}

VALUE_ATTRIBUTES = (*_PACKING_KEYS, *_FILL_KEYS, "dtype")

_encode_unchecked = getattr(conventions.encode_cf_variable, "__wrapped__", conventions.encode_cf_variable)


def holds_times(variable: xr.Variable) -> bool:
    return variable.dtype.kind in "mM" or contains_cftime_datetimes(variable)


def normalize_calendar(calendar: str) -> str:
    return _CALENDAR_ALIASES.get(calendar.lower(), calendar.lower())


def describe_decoding(attributes: Mapping[Any, Any]) -> dict[str, str]:
    """Return the attributes that decoding uses, in a form that storing and loading them does not change."""
    keys = (*VALUE_ATTRIBUTES, *_TIME_KEYS, "_Encoding", "_ARRAY_DIMENSIONS")
    return {key: str(np.ravel(attributes.get(key, ())).tolist()) for key in keys}


def _is_inherited(variable: xr.Variable) -> bool:
    """A program names a dtype by a string or a type. Opening records a numpy.dtype, rioxarray its name."""
    encoding = variable.encoding
    if isinstance(dtype := encoding.get("dtype"), np.dtype):
        return any(key in encoding for key in _ORIGIN_KEYS)
    return isinstance(dtype, str) and dtype == encoding.get("rasterio_dtype")


def request_dtype(encoding: Mapping[Any, Any], dtype: np.dtype[Any]) -> dict[Any, Any]:
    """Return encoding for a write that rounds to dtype."""
    requested = {key: value for key, value in encoding.items() if key not in _ORIGIN_KEYS}
    is_packed = _get_packing(encoding) != (1, 0)
    return requested if dtype.kind in "iu" or is_packed else {**requested, "dtype": dtype}


def _has_decoded_unsigned_attribute(variable: xr.Variable) -> bool:
    """Other values with _Unsigned in attrs may be undecoded, and are then negative above the signed range."""
    is_decoded = variable.dtype.kind == "u" or any(key in variable.encoding for key in _SCALING_KEYS)
    return is_decoded and str(variable.attrs.get("_Unsigned")) == "true"


def resolve_unsigned_encoding(variable: xr.Variable) -> None:
    """Replace _Unsigned by the dtype and the fill values that it stands for. Rasters have no such flag."""
    encoding = variable.encoding
    unsigned = (variable.attrs if _has_decoded_unsigned_attribute(variable) else encoding).pop(
        "_Unsigned", None
    )
    if (unsigned := encoding.pop("_Unsigned", unsigned)) is None:
        return
    dtype = np.dtype(encoding.get("dtype", variable.dtype))
    if kind := _DECODED_KINDS.get((dtype.kind, str(unsigned))):
        encoding["dtype"] = encoding["rasterio_dtype"] = np.dtype(f"{kind}{dtype.itemsize}").name
        for key in _FILL_KEYS:
            if np.all(pd.notnull(encoding.get(key))):
                encoding[key] = np.asarray(encoding[key]).astype(np.int64).astype(encoding["dtype"])[()]


def _can_lose_values(variable: xr.Variable) -> bool:
    if variable.dtype.kind not in "biufc":
        return holds_times(variable) and not (variable.dtype.hasobject and variable.chunks)
    encoding = variable.encoding
    return (
        any(key in encoding for key in _PACKING_KEYS)
        or encoding.get("dtype", variable.dtype) != variable.dtype
    )


def encode_variable(variable: xr.Variable, name: Hashable, coders: Any = None) -> xr.Variable:
    """Like xarray's encode_cf_variable. The tasks that write a chunked variable encode and check it."""
    is_numeric = np.dtype(variable.encoding.get("dtype", object)).kind in "biufc"
    if variable.dtype.kind == "O" and is_numeric and not holds_times(variable):
        variable = _convert_objects(variable, name)
    if not variable.size or not _can_lose_values(variable):
        return _encode_unchecked(_widen_strings(variable, name), name=name, coders=coders)
    if variable.chunks is None:
        with np.errstate(invalid="ignore", over="ignore"):
            encoded = _encode_loaded(variable, name, coders)
        attributes = _get_encoding_attributes(variable, encoded)
        check_values(
            name,
            variable.values,
            encoded.values,
            attributes,
            _is_inherited(variable),
            has_integer_nat=_has_integer_nat(variable),
        )
        return encoded
    encoder, template = _make_encoder(variable, name, coders)
    # For NetCDF 3, xarray computes with these results, in launches that only a file makes fallible.
    is_coerced = coders is None and (holds_times(variable) or encoder.dtype.name in _nc3_dtype_coercions)
    array = map_elements(encoder, variable.data, encoder.dtype, is_coerced)
    return xr.Variable(variable.dims, array, template.attrs, template.encoding)


def _has_integer_nat(variable: xr.Variable) -> bool:
    """xarray masks integers with units such as "days" by _NAT_INTEGER, and encodes that as the fill value."""
    return (
        variable.dtype == np.int64
        and bool(_is_time_like(variable.attrs.get("units")))  # type: ignore[no-untyped-call]
        and any(np.all(pd.notnull(variable.encoding.get(key))) for key in _FILL_KEYS)
    )


def _encode_loaded(variable: xr.Variable, name: Hashable, coders: Any) -> xr.Variable:
    encoded = _pack_variable(variable, name, coders)
    # Without a fill value xarray omits _Unsigned. A dtype that the program names is taken as it is.
    dtype, unsigned = variable.encoding.get("dtype"), str(variable.encoding.get("_Unsigned"))
    if isinstance(dtype, np.dtype) and (dtype.kind, unsigned) in _DECODED_KINDS:
        encoded = encoded.copy(deep=False)
        encoded.attrs.setdefault("_Unsigned", encoded.encoding.pop("_Unsigned", unsigned))
    if "scale_factor" in variable.encoding:
        _check_integer_packing(name, variable.values, encoded)
    return encoded


def _pack_variable(variable: xr.Variable, name: Hashable, coders: Any) -> xr.Variable:
    """xarray packs in place, which NumPy refuses if the data or scale_factor makes the dtype an integer."""
    try:
        return _encode_unchecked(variable, name=name, coders=coders)
    except TypeError:
        packing = {key: variable.encoding[key] for key in _SCALING_KEYS if key in variable.encoding}
        if not packing or variable.dtype.kind not in "iuf":
            raise
    encoding = variable.encoding | {key: np.float64(value) for key, value in packing.items()}
    floats = xr.Variable(variable.dims, variable.values.astype(np.float64), variable.attrs, encoding)
    encoded = _encode_unchecked(floats, name=name, coders=coders)
    encoded.attrs.update(packing)
    if (values := variable.values).dtype.kind in "iu":
        is_lost = (values < -_MAX_EXACT_INTEGER) | (values > _MAX_EXACT_INTEGER)
        if is_lost.any():
            description = "the integer scale_factor or add_offset, which is applied in float64"
            raise make_storage_error(name, values[is_lost][0], description)
    return encoded


def _check_integer_packing(name: Hashable, values: NDArray[Any], encoded: xr.Variable) -> None:
    """Without add_offset, xarray casts the stored values to the dtype of scale_factor, and unpacks in it."""
    scale_factor = np.asarray(encoded.attrs.get("scale_factor"))
    if scale_factor.dtype.kind not in "iu" or encoded.attrs.get("add_offset") is not None:
        return
    fill_values = [value for key in _FILL_KEYS if (value := encoded.attrs.get(key)) is not None]
    if any(np.any(pd.notnull(value)) for value in fill_values):
        raise ValueError(
            f"variable {name!r} has the integer scale_factor={scale_factor} and a fill value, which xarray "
            "cannot decode; make scale_factor a float"
        )
    # Stored floats with NaN as their fill value keep their dtype.
    if values.dtype.kind not in "iuf" or (fill_values and encoded.dtype.kind == "f"):
        return
    limits, stored = np.iinfo(scale_factor.dtype), encoded.values.astype(np.float64)
    unpacked = stored * scale_factor.item()
    if (
        is_lost := (unpacked < limits.min) | (unpacked >= limits.max + 1) | (np.trunc(stored) != stored)
    ).any():
        description = f"the integer scale_factor={scale_factor}, which xarray applies in {scale_factor.dtype}"
        raise make_storage_error(name, values[is_lost][0], description)


def _convert_objects(variable: xr.Variable, name: Hashable) -> xr.Variable:
    """Return variable with a numeric dtype. A None or a float makes that float64, which rounds integers."""
    objects, dtype = variable.values.ravel(), np.dtype(variable.encoding["dtype"])
    numbers = pd.to_numeric(objects)
    if numbers.dtype.kind == "f" and dtype.kind in "iu" and _get_packing(variable.encoding) == (1, 0):
        for index in np.flatnonzero(np.isfinite(numbers) & (abs(numbers) >= _MAX_EXACT_INTEGER)):
            if int(objects[index]) != int(numbers[index]):
                raise ValueError(
                    f"variable {name!r} has the value {objects[index]}, which cannot be stored exactly from "
                    f"an object array that converts to float64; fill missing values and cast to dtype={dtype}"
                )
    return xr.Variable(variable.dims, numbers.reshape(variable.shape), variable.attrs, variable.encoding)


def _widen_strings(variable: xr.Variable, name: Hashable) -> xr.Variable:
    """Widen an encoded dtype to which xarray would truncate the strings. S1 means a character array."""
    if variable.dtype.kind not in "OSUT" or not variable.size or holds_times(variable):
        return variable
    dtype = np.dtype(variable.encoding.get("dtype", variable.dtype))
    check_kinds(name, variable.dtype, dtype)
    if dtype.kind not in "SU" or not dtype.itemsize or dtype in (variable.dtype, "S1"):
        return variable
    sample = variable.values.astype(object) if variable.dtype.hasobject else np.empty(0, variable.dtype)
    encoding = {**variable.encoding, "dtype": np.promote_types(dtype, sample.astype(dtype.kind).dtype)}
    return xr.Variable(variable.dims, variable.data, variable.attrs, encoding)


def separate_fill_values(variable: xr.Variable) -> None:
    """xarray decodes a missing_value that differs from _FillValue, but writes one only from attrs."""
    fill_value, missing_value = map(variable.encoding.get, _FILL_KEYS)
    if fill_value is not None and missing_value is not None and np.any(fill_value != missing_value):
        variable.attrs = {**variable.attrs, "missing_value": variable.encoding.pop("missing_value")}


def encode_like(variable: xr.Variable, name: Hashable, stored: xr.Variable) -> NDArray[Any]:
    """Return the values that variable has in the encoding of stored, which is decoded, or raise."""
    attributes = (
        {"units": stored.attrs["units"]} if _has_integer_nat(stored) and variable.dtype == np.int64 else None
    )
    variable = xr.Variable(variable.dims, variable.values, attributes, stored.encoding)
    separate_fill_values(variable)
    if variable.dtype.kind in "OSUT" and stored.dtype.kind in "SU":
        return variable.values.astype(object).astype(stored.dtype.kind)
    if not variable.size or not _can_lose_values(variable):
        return variable.values
    with warnings.catch_warnings(action="ignore"):
        return _make_encoder(variable, name, None)[0](variable.values)


@dataclass(frozen=True)
class BlockEncoder:
    """Encodes any part of a variable to one dtype and one set of attributes."""

    name: Hashable
    encoding: dict[Any, Any]
    coders: Any
    dtype: np.dtype[Any]
    attributes: dict[str, Any]
    is_inherited: bool = False
    integer_time_units: str | None = None
    """The attribute units of an integer variable in which _NAT_INTEGER is the missing value."""

    def __call__(self, values: NDArray[Any]) -> NDArray[Any]:
        flat_values = np.asarray(values).reshape(-1)
        units = self.integer_time_units
        variable = xr.Variable("element", flat_values, {"units": units} if units else None, self.encoding)
        with warnings.catch_warnings(action="ignore"), np.errstate(all="ignore"):
            stored = _encode_loaded(variable, self.name, self.coders).values.astype(self.dtype, copy=False)
        check_values(
            self.name, flat_values, stored, self.attributes, self.is_inherited, has_integer_nat=bool(units)
        )
        return stored.reshape(np.shape(values))


def _make_encoder(variable: xr.Variable, name: Hashable, coders: Any) -> tuple[BlockEncoder, xr.Variable]:
    """Return the encoder of variable, and an encoded sample, without reading a chunked variable."""
    encoding, is_time = dict(variable.encoding), holds_times(variable)
    if is_time and "units" not in encoding:
        epoch = " since 1970-01-01" if variable.dtype.kind == "M" else ""
        encoding["units"] = _numpy_dtype_to_netcdf_timeunit(variable.dtype) + epoch
    if is_time:
        encoding.setdefault("dtype", np.dtype(np.int64))
    sample_values = (
        variable.values.reshape(-1)[:1] if variable.dtype.hasobject else np.zeros(1, variable.dtype)
    )
    sample = xr.Variable("element", sample_values, variable.attrs, encoding)
    with warnings.catch_warnings(), np.errstate(all="ignore"):
        warnings.filterwarnings("ignore", "Time(delta)?s can't be serialized")
        template = _encode_loaded(sample, name, coders)
    if is_time:
        # xarray refines the units to suit the sample.
        template.attrs["units"] = encoding["units"]
    dtype = np.dtype(encoding["dtype"]) if is_time else template.dtype
    encoding = {
        key: encoding[key] for key in ("dtype", *_PACKING_KEYS, *_FILL_KEYS, *_TIME_KEYS) if key in encoding
    }
    attributes = _get_encoding_attributes(sample, template)
    units = str(variable.attrs["units"]) if _has_integer_nat(variable) else None
    return BlockEncoder(name, encoding, coders, dtype, attributes, _is_inherited(variable), units), template


def _get_encoding_attributes(variable: xr.Variable, encoded: xr.Variable) -> dict[str, Any]:
    """Return the attributes that say how the stored values stand for those of variable."""
    keys = [key for key in (*_PACKING_KEYS, *_TIME_KEYS, "dtype") if key not in variable.attrs]
    if _has_decoded_unsigned_attribute(variable):
        keys.append("_Unsigned")
    return {key: encoded.attrs[key] for key in (*keys, *_FILL_KEYS) if key in encoded.attrs}


def check_values(
    name: Hashable,
    values: NDArray[Any],
    stored: NDArray[Any],
    attributes: Mapping[str, Any],
    is_inherited: bool,
    has_integer_nat: bool = False,
) -> None:
    if stored.dtype.kind not in "biufc":
        check_kinds(name, values.dtype, stored.dtype)
        return
    is_time, is_missing = values.dtype.kind in "mMO", np.asarray(values != values)
    if has_integer_nat:
        is_missing = np.asarray(values == _NAT_INTEGER)
    fill_values = [item for key in _FILL_KEYS if key in attributes for item in np.ravel(attributes[key])]
    is_stored_missing = np.isnan(stored) if stored.dtype.kind in "fc" else is_time & (stored == _NAT_INTEGER)
    for fill_value in fill_values:
        is_stored_missing = is_stored_missing | (stored == fill_value)
    if (
        is_time
        and normalize_calendar(attributes.get("calendar", "standard")) != "standard"
        and is_missing.any()
    ):
        raise make_storage_error(name, "NaT", f"calendar={attributes['calendar']!r}")
    if "_Unsigned" in attributes and stored.dtype.kind in "iu":
        stored = stored.astype(f"{'u' if attributes['_Unsigned'] == 'true' else 'i'}{stored.itemsize}")
    if attributes.get("dtype") == "bool":
        stored = stored.astype(bool)
    scale, offset = _get_packing(attributes)
    is_unpacked = not is_time and scale == 1 and offset == 0
    is_integral = is_inherited and is_unpacked and values.dtype.kind in "fc" and stored.dtype.kind in "iu"
    if (
        not is_integral
        and _is_within_range(values, stored.dtype, attributes)
        and np.array_equal(is_missing, is_stored_missing)
    ):
        return
    numbers = _convert_times(values, attributes) if is_time else values
    is_exact = is_integral or stored.dtype.kind == "b" or (is_time and scale == 1)
    is_lost = is_stored_missing | ~_is_rounded(numbers, stored, attributes, is_exact)
    if is_unpacked and is_lost.any():
        # A program may put the fill value into the data itself.
        is_lost = is_lost & ~(np.isin(numbers, fill_values) & is_stored_missing)
    if (is_lost := np.where(is_missing, ~is_stored_missing, is_lost)).any():
        fields = {"dtype": None, **{key: repr(value) for key, value in attributes.items()}}
        description = ", ".join(f"{key}={value}" for key, value in (fields | {"dtype": stored.dtype}).items())
        raise make_storage_error(name, np.asarray(values)[is_lost][0], description)


def _get_packing(attributes: Mapping[str, Any]) -> tuple[Any, Any]:
    return np.ravel(attributes.get("scale_factor", 1))[0], np.ravel(attributes.get("add_offset", 0))[0]


def _is_within_range(values: NDArray[Any], dtype: np.dtype[Any], attributes: Mapping[str, Any]) -> bool:
    """Packing is monotonic, so extremes inside the range of dtype spare a comparison of each element."""
    if values.dtype.kind not in "iuf" or dtype.kind not in "iuf":
        return False
    if "_Unsigned" in attributes or values.dtype == np.float16:
        return False  # An intermediate dtype of xarray may overflow.
    scale, offset = map(float, _get_packing(attributes))
    limits = np.finfo(dtype) if dtype.kind == "f" else np.iinfo(dtype)
    extremes = [float(function.reduce(values, axis=None)) for function in (np.fmin, np.fmax)]
    with np.errstate(all="ignore"):
        packed, margin = (
            (np.array(extremes) - offset) / scale,
            1e-6 * (np.abs(extremes) + abs(offset)) / abs(scale),
        )
        return bool(((limits.min <= packed - margin) & (packed + margin <= limits.max)).all())


def _convert_times(values: NDArray[Any], attributes: Mapping[str, Any]) -> NDArray[Any]:
    encoding = {key: attributes[key] for key in _TIME_KEYS if key in attributes}
    variable = xr.Variable(
        "element", values.reshape(-1), encoding={**encoding, "dtype": np.dtype(np.float64)}
    )
    return _encode_unchecked(variable).values.reshape(values.shape)


def _is_rounded(
    numbers: NDArray[Any], stored: NDArray[Any], attributes: Mapping[str, Any], is_exact: bool
) -> Any:
    """Return for each element whether stored is the packed number, within the precision of the arithmetic."""
    scale, offset = _get_packing(attributes)
    dtypes = [np.asarray(item).dtype for item in (numbers, stored, scale, offset)]
    epsilon = 4 * max([np.finfo(dtype).eps for dtype in dtypes if dtype.kind in "fc"], default=2.0**-52)
    step = np.finfo(stored.dtype).tiny if stored.dtype.kind in "fc" else 0 if is_exact else 1
    with np.errstate(all="ignore"):
        expected = (numbers.astype(np.result_type(numbers, np.float64)) - offset) / scale
        return np.isclose(stored, expected, epsilon, step + epsilon * abs(offset / scale))
