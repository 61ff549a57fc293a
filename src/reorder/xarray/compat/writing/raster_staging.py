"""Stages rioxarray's to_raster, so that a failure leaves the old file."""

import os
import shutil
import sys
from contextlib import suppress
from pathlib import Path
from typing import Any

from reorder.files.locations import resolve_path
from reorder.files.posix.filesystem import sync_tree
from reorder.files.posix.staging import begin_attempt
from reorder.files.sessions import WriteBarrier
from reorder.xarray.compat.patching import Original, Patch

_SIDECAR_SUFFIXES = (".aux.xml", ".msk", ".ovr")
"""GDAL removes these files when it replaces their raster."""


def write_raster(original: Original, self: Any, raster_path: Any, **options: Any) -> Any:
    is_local = isinstance(raster_path, str | os.PathLike) and ":" not in os.fspath(raster_path)
    is_in_place = not options.get("compute", True)
    if not is_local or is_in_place or not Path(raster_path).parent.is_dir() or Path(raster_path).is_dir():
        return original(self, raster_path, **options)
    with begin_attempt(target := resolve_path(raster_path)) as attempt:
        # The name selects the driver, and the names of the sidecar files.
        new_path = Path(attempt.temporary_directory, Path(raster_path).name)
        if "append_subdataset" in map(str.lower, options):
            for suffix in ("", *_SIDECAR_SUFFIXES):
                with suppress(FileNotFoundError):
                    shutil.copyfile(os.fspath(raster_path) + suffix, f"{new_path}{suffix}")
        result = original(self, new_path, **options)
        sync_tree(attempt.temporary_directory)
        (barrier := WriteBarrier()).protect_readers([target])
        barrier.commit_launches()
        new_path.rename(attempt.staged_path)
        attempt.publish()
        for suffix in _SIDECAR_SUFFIXES:
            Path(os.fspath(raster_path) + suffix).unlink(missing_ok=True)
        for sidecar in Path(attempt.temporary_directory).iterdir():
            sidecar.replace(Path(target).with_name(sidecar.name))
    return result


def list_patches() -> list[Patch]:
    module = sys.modules.get("rioxarray.raster_array")
    return [Patch(module.RasterArray, "to_raster", write_raster)] if module else []
