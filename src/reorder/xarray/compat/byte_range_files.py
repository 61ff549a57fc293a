"""Patches the reads of NetCDF files that netCDF-C requests by ranges, as for a URL with #mode=bytes."""

import re
import secrets
from typing import Any

from xarray.backends.netCDF4_ import NetCDF4ArrayWrapper, NetCDF4DataStore

from reorder.errors import CorruptSourceError
from reorder.files.indexed_sources import OuterSelection
from reorder.files.netcdf3_ranges import Netcdf3RangeVariable, read_remote_header
from reorder.files.reader_conversion import RANGE_VARIABLES_ATTRIBUTE, find_range_variable, normalize_axis_key
from reorder.files.request_errors import ServiceUnavailableError
from reorder.xarray.compat.patching import Original, Patch

BYTE_RANGE_URL_PATTERN = re.compile(r"(https?://[^#]*)#.*\bbytes\b.*")
_OPENING_FIELD_PATTERN = re.compile(r"&reorder_opening=\w+$")


def add_opening_field(url: str) -> str:
    """HDF5 gives a new handle the cached metadata of any open one with the same URL. No fragment is sent."""
    return url if _OPENING_FIELD_PATTERN.search(url) else f"{url}&reorder_opening={secrets.token_hex(8)}"


def remove_opening_field(url: str) -> str:
    return _OPENING_FIELD_PATTERN.sub("", url)


def create_data_store(original: Original, store: Any, *args: Any, **options: Any) -> None:
    original(store, *args, **options)
    if not (match := BYTE_RANGE_URL_PATTERN.fullmatch(store._filename)):
        return
    store._filename = remove_opening_field(store._filename)
    if store.format.startswith("NETCDF3"):
        try:
            vars(store._manager)[RANGE_VARIABLES_ATTRIBUTE] = _list_range_variables(match[1])
        except BaseException:
            store.close()
            raise


def _list_range_variables(url: str) -> dict[str, Netcdf3RangeVariable]:
    """Return none if only netCDF-C can read url, as with the credentials or certificates of its ~/.ncrc."""
    try:
        header, size = read_remote_header(url)
    except (CorruptSourceError, ServiceUnavailableError):
        raise
    except OSError:
        return {}
    return {name: Netcdf3RangeVariable(url, size, name, layout) for name, layout in header.items()}


def read_values(original: Original, backend: Any, key: tuple[Any, ...]) -> Any:
    if (variable := find_range_variable(backend)) is None:
        return original(backend, key)
    key = tuple(map(normalize_axis_key, key, backend.shape))
    return OuterSelection(variable, key)[(slice(None),) * len(key)]


PATCHES = [
    Patch(NetCDF4DataStore, "__init__", create_data_store),
    Patch(NetCDF4ArrayWrapper, "_getitem", read_values),
]
PRIVATE_ATTRIBUTES = ["xarray.backends:NetCDF4DataStore._filename"]
