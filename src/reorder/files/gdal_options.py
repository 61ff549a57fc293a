"""The GDAL configuration under which a raster is read, and access to the library."""

import ctypes
import os
import re
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from ctypes import POINTER, c_char_p, c_double, c_int, c_size_t, c_uint64, c_void_p
from dataclasses import dataclass
from functools import cache
from importlib import import_module
from itertools import count, takewhile
from typing import Any

from reorder.user_code.client_settings import get_changed_variable_names

GdalOptions = tuple[tuple[str, Any], ...]

_CREDENTIAL_NAME = re.compile("AUTH|BEARER|COOKIE|HEADER|KEY|PASS|PWD|SAS|SECRET|TOKEN|USER")
_SHORT_VALUE = re.compile(r"[A-Za-z_]{1,24}\d{0,2}|[-+.\de]{1,16}")
_OPTION_PREFIXES = ("CPL", "GDAL", "OSR")
"""The options of a driver begin with its name."""
_BUCKET_OPTIONS = {"AWS_NO_SIGN_REQUEST", "AWS_REQUEST_PAYER", "AZURE_NO_SIGN_REQUEST", "GS_NO_SIGN_REQUEST"}
_KEY_VARIABLES = {"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"}
_RESOURCE_OPTIONS = {"GDAL_CACHEMAX", "GDAL_NUM_THREADS"}
"""Outside a rasterio.Env, these describe the host of the client."""
_STRING_LIST = POINTER(c_char_p)
_SIGNATURES: dict[str, tuple[Any, ...]] = {
    "CPLGetConfigOption": (c_char_p, c_char_p, c_char_p),
    "CPLGetConfigOptions": (_STRING_LIST,),
    "CPLGetLastErrorMsg": (c_char_p,),
    "CPLGetThreadLocalConfigOptions": (_STRING_LIST,),
    "GDALGetDatasetDriver": (c_void_p, c_void_p),
    "GDALGetDescription": (c_char_p, c_void_p),
    "GDALGetDriverByName": (c_void_p, c_char_p),
    "GDALGetMaskFlags": (c_int, c_void_p),
    "GDALGetRasterBand": (c_void_p, c_void_p, c_int),
    "GDALGetRasterCount": (c_int, c_void_p),
    "GDALGetRasterNoDataValue": (c_double, c_void_p, c_void_p),
    "VSIFCloseL": (c_int, c_void_p),
    "VSIFOpenExL": (c_void_p, c_char_p, c_char_p, c_int),
    "VSIFOpenL": (c_void_p, c_char_p, c_char_p),
    "VSIFReadL": (c_size_t, c_void_p, c_size_t, c_size_t, c_void_p),
    "VSIFSeekL": (c_int, c_void_p, c_uint64, c_int),
    "VSIFTellL": (c_uint64, c_void_p),
    "VSIFWriteL": (c_size_t, c_void_p, c_size_t, c_size_t, c_void_p),
    "VSIGetFileMetadata": (_STRING_LIST, c_char_p, c_char_p, c_void_p),
    "VSIGetLastErrorMsg": (c_char_p,),
    "VSIGetPathSpecificOption": (c_char_p, c_char_p, c_char_p, c_char_p),
}
"""The result type and the argument types of each function."""


@dataclass(frozen=True, repr=False)
class GdalCredentials:
    """Stored descriptions name this class, and public_pickles removes its argument."""

    options: GdalOptions = ()

    def __reduce__(self) -> tuple[Any, ...]:
        return type(self), (self.options,)


def _read_active_options(backend: object) -> list[tuple[str, Any]]:
    """Return the options of environment variables, set_gdal_config and the active rasterio.Env."""
    module = sys.modules.get("rasterio.env")
    if not (type(backend).__module__.startswith("rioxarray.") and module):
        return []
    gdal = load_gdal()
    lists = (gdal.CPLGetConfigOptions(), gdal.CPLGetThreadLocalConfigOptions())
    names = {name for lines in lists for name in consume_string_list(lines)} | _BUCKET_OPTIONS
    for name in filter(str.isascii, os.environ):
        prefix, separator, _ = name.partition("_")
        if separator and (prefix in _OPTION_PREFIXES or gdal.GDALGetDriverByName(prefix.encode())):
            names.add(name)
    options = {
        name: value.decode(errors="replace")
        for name in names - _RESOURCE_OPTIONS
        if (value := gdal.CPLGetConfigOption(name.encode(), None)) is not None
    }
    return sorted((options | (module.getenv() if module.hasenv() else {})).items())


def capture_gdal_options(backend: object) -> GdalOptions:
    """Return the active options that are switches or numbers. A coordinator may store them."""
    return tuple(
        (name, value)
        for name, value in _read_active_options(backend)
        if _SHORT_VALUE.fullmatch(str(value)) and not _CREDENTIAL_NAME.search(name.upper())
    )


def capture_gdal_credentials(backend: object) -> GdalCredentials | None:
    """Return the active options with which GDAL authenticates, and the program's own AWS_* variables."""
    names = get_changed_variable_names()
    names = names | _KEY_VARIABLES if names & _KEY_VARIABLES else names
    options = {
        name: os.environ[name] for name in sorted(names) if name.startswith("AWS_") and os.getenv(name)
    }
    options |= {
        name: value
        for name, value in _read_active_options(backend)
        if name.startswith("AWS_")
        or (name.upper().startswith("GDAL_HTTP_") and _CREDENTIAL_NAME.search(name.upper()))
    }
    if "AWS_ACCESS_KEY_ID" in options:
        options.setdefault("AWS_SESSION_TOKEN", "")  # That of a node belongs to other keys.
    return GdalCredentials(tuple(options.items())) if options else None


@contextmanager
def apply_gdal_options(options: GdalOptions) -> Iterator[None]:
    """The constructor of rasterio.Env refuses keys as options."""
    if not options:
        yield
        return
    module = import_module("rasterio.env")
    with module.Env(**{name: value for name, value in options if name not in _KEY_VARIABLES}):
        module.setenv(**{name: value for name, value in options if name in _KEY_VARIABLES})
        yield


def resolve_virtual_path(url: str) -> str:
    """Return the /vsi path that rasterio passes to GDAL for url."""
    return str(import_module("rasterio._path")._parse_path(url).as_vsi())


def consume_string_list(lines: Any) -> dict[str, str]:
    """Parse and free a list of NAME=VALUE strings that GDAL has returned. It may be a null pointer."""
    if not lines:
        return {}
    fields = [line.decode("latin-1").partition("=") for line in takewhile(bool, (lines[i] for i in count()))]
    load_gdal().CSLDestroy(ctypes.cast(lines, ctypes.c_void_p))
    return {name: value for name, _, value in fields}


def get_gdal_option(path: str, name: str, default: str) -> str:
    """Return the value that applies to path, in upper case."""
    value: bytes = (
        load_gdal().VSIGetPathSpecificOption(path.encode(), name.encode(), None) or default.encode()
    )
    return value.decode(errors="replace").upper()


@cache
def load_gdal(library_type: type[ctypes.CDLL] = ctypes.CDLL) -> ctypes.CDLL:
    """The symbols of an extension module include those of the GDAL that it links."""
    gdal = library_type(import_module("rasterio._base").__file__)
    for name, (result_type, *argument_types) in _SIGNATURES.items():
        function = getattr(gdal, name)
        function.restype, function.argtypes = result_type, argument_types
    return gdal
