"""Copies staged raster files to a virtual file system of GDAL, such as /vsis3 or /vsimem.

rasterio has no call that writes the bytes of one file there.
"""

import ctypes
import mmap
from importlib import import_module
from pathlib import Path

from reorder.files.gdal_options import load_gdal


def upload_file(source: Path, destination: str) -> None:
    """An object store replaces destination at the close, so one call writes all the bytes before that."""
    gdal, size, data = load_gdal(), source.stat().st_size, None
    if size:
        with source.open("r+b") as file:
            data = (ctypes.c_char * size).from_buffer(mmap.mmap(file.fileno(), size))
    gdal.CPLErrorReset()
    if handle := gdal.VSIFOpenL(destination.encode(), b"wb"):
        written_count = gdal.VSIFWriteL(data, 1, size, handle) if size else 0
        if gdal.VSIFCloseL(handle) == 0 and written_count == size:
            return
    message = gdal.CPLGetLastErrorMsg().decode(errors="replace")
    raise import_module("rasterio.errors").RasterioIOError(f"cannot write {destination}: {message}")


def remove_file(path: str) -> None:
    """As when GDAL replaces a raster, an absent file or a refused removal is not an error."""
    load_gdal().VSIUnlink(path.encode())
