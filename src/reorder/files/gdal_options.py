"""The GDAL configuration under which a raster is read, and access to the library."""

import ctypes
import re
import sys
from contextlib import AbstractContextManager, nullcontext
from functools import cache
from importlib import import_module
from typing import Any

GdalOptions = tuple[tuple[str, Any], ...]

_CREDENTIAL_NAME = re.compile("AUTH|COOKIE|HEADER|KEY|PASS|PWD|SAS|SECRET|TOKEN|USER")
_SHORT_VALUE = re.compile(r"[A-Za-z_]{1,24}\d{0,2}|[-+.\de]{1,16}")


def capture_gdal_options(backend: object) -> GdalOptions:
    """Return the switches and numbers of the active rasterio.Env. A coordinator may store them."""
    module = sys.modules.get("rasterio.env")
    if not (type(backend).__module__.startswith("rioxarray.") and module and module.hasenv()):
        return ()
    return tuple(
        (name, value)
        for name, value in sorted(module.getenv().items())
        if _SHORT_VALUE.fullmatch(str(value)) and not _CREDENTIAL_NAME.search(name.upper())
    )


def apply_gdal_options(options: GdalOptions) -> AbstractContextManager[Any]:
    return import_module("rasterio").Env(**dict(options)) if options else nullcontext()


def resolve_virtual_path(url: str) -> str:
    """Return the /vsi path that rasterio passes to GDAL for url."""
    return str(import_module("rasterio._path")._parse_path(url).as_vsi())


@cache
def load_gdal() -> ctypes.CDLL:
    """The symbols of an extension module include those of the GDAL that it links."""
    gdal = ctypes.CDLL(import_module("rasterio._base").__file__)
    gdal.VSIFOpenL.restype = ctypes.c_void_p
    gdal.VSIFWriteL.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_size_t, ctypes.c_void_p]
    gdal.VSIFWriteL.restype = ctypes.c_size_t
    gdal.VSIFCloseL.argtypes = [ctypes.c_void_p]
    gdal.CPLGetLastErrorMsg.restype = ctypes.c_char_p
    gdal.VSIGetFileMetadata.restype = ctypes.POINTER(ctypes.c_char_p)
    return gdal
