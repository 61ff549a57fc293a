"""Prepares to_netcdf(mode="a"): checks the labels, and gives the existing variables their stored encoding."""

import os
from contextlib import ExitStack
from typing import Any

import numpy as np
import xarray as xr
from xarray.conventions import CF_RELATED_DATA

from reorder.files.locations import join_key
from reorder.xarray.compat.writing.encoding import holds_times, separate_fill_values
from reorder.xarray.compat.writing.groups import Tree, get_groups
from reorder.xarray.compat.writing.update_checks import TreeUpdate, check_coordinates, decode_shared_variables

_DECODING_OPTIONS = (
    "mask_and_scale",
    "decode_times",
    "decode_timedelta",
    "concat_characters",
    "decode_coords",
)
_FIXED_ENCODINGS = ("dtype", "_FillValue")
_INHERITED_ENCODINGS = ("scale_factor", "add_offset", "missing_value", "_Unsigned")
_REFERENCE_KEYS = (*CF_RELATED_DATA, "coordinates")
"""Attributes that name other variables, which decode_coords moves to the encoding."""


def _zero_times(stored: xr.Dataset, dataset: xr.Dataset) -> xr.Dataset:
    """Replace the stored times that dataset overwrites. Those that were never written cannot be decoded."""
    names = [
        name for name, item in dataset.data_vars.items() if name in stored and holds_times(item.variable)
    ]
    variables = {name: stored.variables[name] for name in names}
    return stored.assign(
        {
            name: item.copy(data=np.broadcast_to(np.zeros((), item.dtype), item.shape))
            for name, item in variables.items()
        }
    )


def prepare_update(data: Tree, path: str, options: dict[str, Any]) -> tuple[Tree, dict[str, Any]]:
    """Return the data and the options with which to_netcdf updates the file at path."""
    encoding, is_tree = dict(options.get("encoding") or {}), isinstance(data, xr.DataTree)
    data, root = data.copy(deep=False), (options.get("group") or "").strip("/")
    engine = options.get("engine") or "netcdf4"
    open_options: dict[str, Any] = {"engine": engine, "create_default_indexes": False}
    # open_groups ignores decode_cf.
    open_options |= dict.fromkeys(_DECODING_OPTIONS, False)
    stored_groups = (
        {"/": xr.open_dataset(path, **open_options)}
        if engine == "scipy"
        else xr.open_groups(path, **open_options)
    )
    with ExitStack() as stack:
        for stored in stored_groups.values():
            stack.enter_context(stored)
        groups = {key.strip("/"): stored for key, stored in stored_groups.items()}
        update = TreeUpdate(
            {join_key(root, group): dataset for group, dataset in get_groups(data).items()},
            groups.__getitem__,
            lambda parent: [key for key in groups if key and os.path.dirname(key) == parent],
        )
        for key, dataset in update.datasets.items():
            if key not in groups:
                continue
            decoded = decode_shared_variables(dataset, _zero_times(groups[key], dataset))
            check_coordinates(update, key, decoded)
            if is_tree and f"/{key}" in encoding:
                encoding[f"/{key}"] = dict(encoding[f"/{key}"])
            given = encoding.get(f"/{key}", {}) if is_tree else encoding
            for name, stored_variable in decoded.items():
                variable = dataset.variables[name]
                references = {key: item for key, item in variable.encoding.items() if key in _REFERENCE_KEYS}
                inherited = _inherit_encoding(variable, stored_variable.encoding, given.pop(name, {}))
                variable.encoding = references | inherited
                separate_fill_values(variable)
    return data, {**options, "encoding": encoding}


def _inherit_encoding(variable: xr.Variable, old: dict[Any, Any], given: dict[Any, Any]) -> dict[Any, Any]:
    """Return the encoding in which variable replaces one with the encoding old."""
    if variable.dtype.kind not in "iuf" and not holds_times(variable):
        is_character_array = variable.dtype.kind in "OSUT" and old.get("dtype") == "S1"
        own = {key: value for key, value in (given or variable.encoding).items() if key != "dtype"}
        return {**own, "dtype": "S1"} if is_character_array else own
    keys = set(_INHERITED_ENCODINGS) - variable.attrs.keys()
    if not variable.attrs.keys().isdisjoint(packing_keys := {"scale_factor", "add_offset"}):
        keys -= packing_keys
    if holds_times(variable):
        keys |= {"units"} if variable.dtype.hasobject and not variable.chunks else {"units", "calendar"}
    encoding = {key: old[key] for key in keys & (old.keys() - variable.attrs.keys())} | given
    encoding |= {key: old.get(key) for key in _FIXED_ENCODINGS if key not in variable.attrs}
    return encoding if "dtype" in given and given["dtype"] == old["dtype"] else {**encoding, "source": None}
