"""Keeps the values of the arrays that read a raster file, before rasterio opens that file for writing."""

import os
import sys
from typing import Any

from reorder.files.posix.staging import wait_for_publications
from reorder.files.sessions import WriteBarrier
from reorder.xarray.compat.patching import Original, Patch


def open_raster(original: Original, fp: Any, mode: Any = "r", *args: Any, **options: Any) -> Any:
    """rioxarray's to_raster truncates its target before it reads the array that it writes."""
    if isinstance(fp, str | os.PathLike) and os.path.isfile(fp):
        wait_for_publications(path := os.path.realpath(fp))
        if mode != "r":
            (barrier := WriteBarrier()).protect_readers([path])
            barrier.commit_launches()
    return original(fp, mode, *args, **options)


def list_patches() -> list[Patch]:
    return [Patch(sys.modules["rasterio"], "open", open_raster)] if "rasterio" in sys.modules else []
