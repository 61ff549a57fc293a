"""Keeps the values of the arrays that read a raster file, before rasterio opens that file for writing."""

import os
import sys
from functools import partial
from traceback import walk_stack
from typing import Any

from reorder.files.gdal_options import resolve_virtual_path
from reorder.files.posix.staging import wait_for_publications
from reorder.files.raster_masks import count_opening
from reorder.files.remote_rasters import clear_cache, find_remote_file
from reorder.files.sessions import WriteBarrier
from reorder.xarray.compat.patching import Original, Patch
from reorder.xarray.compat.raster_openers import open_through_opener


def _is_in_open_rasterio() -> bool:
    """Other callers keep GDAL's cache. Programs import that function by name, so it cannot be patched."""
    names = (
        (frame.f_globals.get("__name__"), frame.f_code.co_name) for frame, _ in walk_stack(sys._getframe())
    )
    return ("rioxarray._io", "open_rasterio") in names


@count_opening()
def open_raster(original: Original, fp: Any, mode: Any = "r", *args: Any, **options: Any) -> Any:
    """rioxarray's to_raster truncates its target before it reads the array that it writes."""
    path: str | None = None
    if isinstance(fp, str | os.PathLike):
        if os.path.isfile(fp):
            wait_for_publications(path := os.path.realpath(fp))
        elif (path := find_remote_file(resolve_virtual_path(os.fspath(fp)))) and _is_in_open_rasterio():
            # Tasks read the present object, so the client must not take its header from an earlier one.
            clear_cache([path])
    if path is not None and mode != "r":
        (barrier := WriteBarrier()).protect_readers([path])
        barrier.commit_launches()
    if mode == "r" and (opener := options.get("opener")) is not None:
        return open_through_opener(partial(original, fp, mode, *args, **options), opener)
    return original(fp, mode, *args, **options)


def list_patches() -> list[Patch]:
    return [Patch(sys.modules["rasterio"], "open", open_raster)] if "rasterio" in sys.modules else []
