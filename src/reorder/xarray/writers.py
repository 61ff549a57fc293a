"""The writers of the accessor. They differ from xarray's methods only in the format of new variables."""

from collections.abc import Hashable, Mapping
from typing import Any

import xarray as xr
import zarr

from reorder.array.core.array import Array
from reorder.driver.frontend.session import get_session
from reorder.files.locations import resolve_location
from reorder.files.zarr_opening import find_zarr_format
from reorder.files.zarr_options import choose_storage_options

_STORAGE_ENCODINGS = ("chunks", "shards", "compressor", "compressors", "filters", "serializer")


def write_zarr(
    data: xr.Dataset | xr.DataArray, store: Any, mode: Any, overwrite: bool, options: dict[str, Any]
) -> Any:
    """See ReorderAccessor.to_zarr."""
    if overwrite and mode not in (None, "w"):
        raise ValueError(f"overwrite=True means mode='w', but mode={mode!r}")
    get_session()
    mode = "w" if overwrite else mode
    zarr_format = options.get("zarr_format") or zarr.config.get("default_zarr_format")
    location, node_path = resolve_location(store, options.get("storage_options"))
    if mode != "w" or options.get("group"):
        zarr_format = find_zarr_format(location, node_path) or zarr_format
    data, encoding = _choose_encoding(
        data, options.get("encoding") or {}, zarr_format, not isinstance(location, str)
    )
    result = data.to_zarr(store, mode=mode, **{**options, "encoding": encoding})
    return None if options.get("compute", True) else result


def _choose_encoding(
    data: xr.Dataset | xr.DataArray,
    encoding: Mapping[Hashable, Mapping[str, Any]],
    zarr_format: int,
    is_remote: bool,
) -> tuple[xr.Dataset | xr.DataArray, dict[Hashable, Any]]:
    """Replace the storage options inherited from a source file. Those in encoding take precedence."""
    data, merged = data.copy(deep=False), dict(encoding)
    if isinstance(data, xr.Dataset):
        variables = dict(data.variables)
    else:
        variables = {**data.coords.variables, data.name: data.variable}
    for name, variable in variables.items():
        variable.encoding = {
            key: value for key, value in variable.encoding.items() if key not in _STORAGE_ENCODINGS
        }
        if variable.chunks is None or not isinstance(variable.data, Array):
            continue
        options = choose_storage_options(variable.data, zarr_format, is_remote)
        variable.encoding.update(options)
        if name in merged:
            if {"chunks", "shards"} & set(merged[name]):
                options.pop("shards", None)
            if "compressor" in merged[name]:
                del options["compressors"]
            merged[name] = {**options, **merged[name]}
    return data, merged
