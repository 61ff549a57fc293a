"""Records the version of a remote raster at rioxarray.open_rasterio, which bypasses xarray's open_dataset."""

import sys
from typing import Any

from reorder.files.gdal_options import resolve_virtual_path
from reorder.files.remote_rasters import find_remote_file
from reorder.xarray.compat.patching import Original, Patch
from reorder.xarray.compat.readers import record_identity


def create_raster_reader(original: Original, reader: Any, *args: Any, **options: Any) -> None:
    original(reader, *args, **options)
    if find_remote_file(resolve_virtual_path(reader.manager.acquire().name)):
        record_identity(reader)


def list_patches() -> list[Patch]:
    module = sys.modules.get("rioxarray._io")
    return [Patch(module.RasterioArrayWrapper, "__init__", create_raster_reader)] if module else []
