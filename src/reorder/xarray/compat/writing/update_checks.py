"""Checks an update of an existing group against what is stored, before anything is staged."""

from collections.abc import Hashable, Mapping
from typing import Any, cast

import numpy as np
import xarray as xr

from reorder.xarray.compat.writing.encoding import encode_like, holds_times

_INTERPRETING_ATTRIBUTES = ("units", "calendar", "scale_factor", "add_offset")
_CALENDAR_ALIASES = {
    "gregorian": "standard",
    "proleptic_gregorian": "standard",
    "365_day": "noleap",
    "366_day": "all_leap",
}


def decode_shared_variables(dataset: xr.Dataset, stored: xr.Dataset) -> Mapping[Hashable, xr.Variable]:
    """Return the variables of stored, which is not decoded, that dataset also has. They stay lazy."""
    return xr.decode_cf(stored.drop_vars(stored.variables.keys() - dataset.variables.keys())).variables


def check_zarr_update(dataset: xr.Dataset, stored: xr.Dataset, append_dim: Hashable, region: Any) -> None:
    """Raise unless the group stays consistent, and the new values mean there what they mean in dataset."""
    if append_dim is not None:
        if append_dim not in stored.dims:
            return  # xarray raises.
        old_names, new_names = (
            {name for name, variable in item.variables.items() if append_dim in variable.dims}
            for item in (stored, dataset)
        )
        if old_names != new_names:
            raise ValueError(
                f"an append must have the same variables along append_dim={append_dim!r} as the store: "
                f"missing {sorted(map(str, old_names - new_names))}, "
                f"new {sorted(map(str, new_names - old_names))}"
            )
    decoded = decode_shared_variables(dataset, stored)
    for name, variable in decoded.items():
        _check_meaning(name, dataset.variables[name], stored.variables[name], variable)
        if dataset.variables[name].chunks is None:
            encode_like(dataset.variables[name], name, variable)
    if region is None:
        check_coordinates(dataset, stored, decoded, append_dim)
    elif isinstance(region, Mapping):
        slices = {name: part for name, part in region.items() if isinstance(part, slice)}
        # xarray finds an automatic region by the labels, and does not write index coordinates.
        for name in (dataset.xindexes.keys() & decoded.keys()) - (region.keys() - slices.keys()):
            _check_labels(name, dataset.variables[name], decoded[name].isel(slices, missing_dims="ignore"))


def check_coordinates(
    dataset: xr.Dataset,
    stored: xr.Dataset,
    decoded: Mapping[Hashable, xr.Variable],
    append_dim: Hashable = None,
) -> None:
    """Raise if the update would give other lengths or labels to values that it does not replace."""
    for dimension in (dataset.sizes.keys() & stored.sizes.keys()) - {append_dim}:
        kept_names = [
            name for name, item in stored.variables.items() if dimension in item.dims and name not in decoded
        ]
        if kept_names and dataset.sizes[dimension] != stored.sizes[dimension]:
            raise ValueError(
                f"dimension {dimension!r} has length {dataset.sizes[dimension]}, but the stored variable "
                f"{kept_names[0]!r} has length {stored.sizes[dimension]}"
            )
    for name in dataset.coords.keys() & decoded.keys():
        dimensions = set(dataset.variables[name].dims)
        labels_new_values = any(dimensions <= set(item.dims) for item in dataset.data_vars.values())
        labels_old_values = any(
            dimensions <= set(item.dims) and other not in decoded for other, item in stored.data_vars.items()
        )
        # A write of coordinates alone is the way to correct them.
        is_shared = (
            append_dim not in dimensions
            if append_dim is not None
            else labels_new_values and labels_old_values
        )
        if is_shared:
            _check_labels(name, dataset.variables[name], decoded[name])


def _check_labels(name: Hashable, variable: xr.Variable, stored: xr.Variable) -> None:
    if variable.sizes != stored.sizes:
        return  # xarray raises.
    variable = variable.transpose(*stored.dims)
    new, old = (encode_like(item, name, stored) for item in (variable, stored))
    if (is_different := np.asarray((new != old) & ((new == new) | (old == old)))).any():
        raise ValueError(
            f"coordinate {name!r} has the label {variable.values[is_different][0]} where the store has "
            f"{stored.values[is_different][0]}; reindex the dataset like the store, or drop the coordinate"
        )


def _check_meaning(name: Hashable, variable: xr.Variable, raw: xr.Variable, decoded: xr.Variable) -> None:
    """Raise if the attributes of the stored variable, which the update keeps, would misinterpret variable."""
    attributes = dict(variable.attrs)
    if variable.dtype.hasobject and variable.size and holds_times(variable):
        attributes["calendar"] = variable.values.flat[0].calendar
    for key in _INTERPRETING_ATTRIBUTES:
        new, old = cast(tuple[Any, Any], (attributes.get(key), raw.attrs.get(key)))
        if key == "calendar" and new is not None and old is not None:
            new, old = (_CALENDAR_ALIASES.get(item.lower(), item.lower()) for item in (new, old))
        if (
            new is not None
            and (old is not None or key not in ("units", "calendar"))
            and not np.array_equal(new, old)
        ):
            raise ValueError(f"variable {name!r} has {key}={new!r}, but the store has {key}={old!r}")
    is_stored_date = "since" in str(decoded.encoding.get("units"))
    is_date = holds_times(variable) and variable.dtype.kind != "m"
    is_raw_date = "since" in str(attributes.get("units"))
    is_unconverted = variable.dtype.kind == "m" and "units" not in decoded.encoding
    is_text, is_stored_text = (
        item.dtype.kind in "OSUT" and not holds_times(item) for item in (variable, decoded)
    )
    if variable.size and (
        (is_date != is_stored_date and not is_raw_date) or is_unconverted or is_text != is_stored_text
    ):
        raise ValueError(
            f"variable {name!r} has dtype={variable.dtype}, but the store has dtype={decoded.dtype}"
        )
