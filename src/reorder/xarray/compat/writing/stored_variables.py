"""Converts encoded variables to the stored variables that they update, in every format and engine.

xarray assigns them by position, and leaves the cast to the format's library. The stored dtype and some or all
of the stored attributes remain, so the values must decode under those as they do under their own.
"""

import warnings
from collections.abc import Hashable, Mapping
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

import numpy as np
import xarray as xr
from numpy.typing import NDArray
from xarray import conventions
from xarray.coding.strings import bytes_to_char, char_to_bytes
from xarray.coding.times import _cleanup_netcdf_time_units

from reorder.files.value_checks import cast_values, check_round_trip
from reorder.xarray.compat.writing.encoding import VALUE_ATTRIBUTES, normalize_calendar
from reorder.xarray.storing import map_elements

_Attributes = Mapping[Any, Any]


def convert_to_stored(store: Any, variables: Mapping[Hashable, xr.Variable]) -> dict[Hashable, xr.Variable]:
    """Return the encoded variables with the dtypes and dimensions that they have in xarray's store."""
    is_zarr, stored_variables = isinstance(store, xr.backends.ZarrStore), store.get_variables()
    old = {name: item.attrs for name, item in stored_variables.items()}
    expected = old | {name: item.attrs for name, item in variables.items()}
    final = expected | {
        name: attributes if is_zarr else _merge_attributes(store, attributes, expected[name])
        for name, attributes in old.items()
    }
    expected_units, final_units = get_time_units(expected), get_time_units(final)
    expected_units |= {name: units for name, units in get_time_units(old).items() if name not in variables}
    converted = dict(variables)
    for name, stored in stored_variables.items():
        units, stored_units = expected_units.get(name, {}), final_units.get(name, {})
        # update_checks compares those of Zarr before xarray replaces them with the stored ones.
        if not is_zarr and stored_units and not (units and units.items() <= stored_units.items()):
            raise ValueError(f"variable {name!r} has the time units {units}, but the file has {stored_units}")
        if name in variables:
            variable = variables[name] if is_zarr else _align_dimensions(name, variables[name], stored)
            converted[name] = _convert_values(name, variable, stored.dtype, final[name])
    return converted


def _merge_attributes(store: Any, old: _Attributes, new: _Attributes) -> _Attributes:
    """Return the attributes of an updated NetCDF variable. Only SciPy can replace a _FillValue."""
    is_scipy = isinstance(store, xr.backends.ScipyDataStore)
    merged = {**old, **{key: value for key, value in new.items() if is_scipy or key != "_FillValue"}}
    return {key: _decode_attribute(value) for key, value in merged.items()}


def _decode_attribute(value: Any) -> Any:
    """Undo the encoding of NetCDF 3, which has bytes for strings and arrays for scalars."""
    if isinstance(value, np.ndarray) and value.size == 1:
        return value.flat[0]
    return value.decode(errors="replace") if isinstance(value, bytes) else value


def _normalize_time_units(units: str) -> str:
    """Return the spelling of xarray's encoder."""
    with suppress(ValueError):
        return _cleanup_netcdf_time_units(units)
    return units


def get_time_units(attributes: Mapping[Hashable, _Attributes]) -> dict[Hashable, dict[str, str]]:
    """Return the units and any calendar of each variable of dates. Bounds inherit them from their owner."""
    owners = {
        str(_decode_attribute(item["bounds"])): item for item in attributes.values() if "bounds" in item
    }
    time_units = {}
    for name, own in attributes.items():
        merged = {**owners.get(str(name), {}), **own}
        if "since" in (units := str(_decode_attribute(merged.get("units")))):
            time_units[name] = {"units": _normalize_time_units(units)}
            if "calendar" in merged:
                time_units[name]["calendar"] = normalize_calendar(str(_decode_attribute(merged["calendar"])))
    return time_units


def _align_dimensions(name: Hashable, variable: xr.Variable, stored: xr.Variable) -> xr.Variable:
    if variable.dtype == stored.dtype == "S1":
        variable = _resize_characters(name, variable, stored)
    if variable.dims != stored.dims and set(variable.dims) <= set(stored.dims):
        variable = variable.set_dims(stored.dims)  # type: ignore[no-untyped-call]
    if (variable.dims, variable.shape) != (stored.dims, stored.shape):
        raise ValueError(
            f"Unable to update size for existing dimensions: variable {name!r} has the dimensions "
            f"{dict(variable.sizes)}, but the file has {dict(stored.sizes)}"
        )
    return variable


def _resize_characters(name: Hashable, variable: xr.Variable, stored: xr.Variable) -> xr.Variable:
    """Replace the last dimension, which xarray has added. A variable of single characters may lack it."""
    dimensions, data = variable.dims[:-1], variable.data
    has_dimension = stored.ndim > len(dimensions)
    if (width := stored.shape[-1] if has_dimension else 1) != variable.shape[-1]:
        strings = char_to_bytes(variable.values)  # type: ignore[no-untyped-call]
        data = bytes_to_char(cast_values(name, np.dtype(f"S{width}"), strings))  # type: ignore[no-untyped-call]
    if has_dimension:
        return xr.Variable((*dimensions, stored.dims[-1]), data, variable.attrs, variable.encoding)
    return xr.Variable(dimensions, data[..., 0], variable.attrs, variable.encoding)


def _get_value_attributes(attributes: _Attributes) -> dict[str, Any]:
    """Return the attributes that change numbers when they are decoded. A fill value of NaN does not."""
    keys = (*VALUE_ATTRIBUTES, "units") if "dtype" in attributes else VALUE_ATTRIBUTES
    values = {key: _decode_attribute(attributes.get(key)) for key in keys}
    return {key: value for key, value in values.items() if value is not None and np.any(value == value)}


def _convert_values(
    name: Hashable, variable: xr.Variable, dtype: np.dtype[Any], attributes: _Attributes
) -> xr.Variable:
    dtype = dtype if dtype.isnative else dtype.newbyteorder("=")
    own, final = _get_value_attributes(variable.attrs), _get_value_attributes(attributes)
    is_text = variable.dtype.kind in "OSUT"
    if is_text or all(np.array_equal(own.get(key, ()), final.get(key, ())) for key in own | final):
        own = final = {}
    is_lossless = variable.dtype == dtype or (is_text and dtype.hasobject)
    if not variable.size or (is_lossless and not own and not final):
        return variable
    converter = _BlockConverter(name, dtype, own, final)
    if variable.chunks is None or variable.dtype.hasobject or dtype.hasobject:
        data = converter(variable.values)
    else:
        data = map_elements(converter, variable.data, dtype)
    return xr.Variable(variable.dims, data, variable.attrs, variable.encoding)


@dataclass(frozen=True)
class _BlockConverter:
    name: Hashable
    stored_dtype: np.dtype[Any]
    attributes: dict[str, Any]
    stored_attributes: dict[str, Any]

    def __call__(self, values: NDArray[Any]) -> NDArray[Any]:
        stored = cast_values(self.name, self.stored_dtype, values)
        if self.attributes or self.stored_attributes:
            check_round_trip(
                self.name,
                self._decode_values(values, self.attributes),
                self._decode_values(stored, self.stored_attributes),
                f"dtype={self.stored_dtype} and the stored attributes {self.stored_attributes}",
            )
        return stored

    def _decode_values(self, values: NDArray[Any], attributes: dict[str, Any]) -> NDArray[Any]:
        variable = xr.Variable("element", np.ravel(values), attributes)
        coder = xr.coders.CFTimedeltaCoder(decode_via_units=False)
        with warnings.catch_warnings(action="ignore"):
            decoded = conventions.decode_cf_variable(
                self.name, variable, decode_times=False, decode_timedelta=coder
            )
            # The wrapper of a Boolean variable converts only the values that are indexed.
            return decoded.values.astype(bool) if decoded.dtype == bool else decoded.values
