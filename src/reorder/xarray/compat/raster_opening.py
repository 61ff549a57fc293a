"""Verifies the mask of a remote raster at its opening, and checks each read of it in the client."""

import os
import sys
import threading
from contextlib import ExitStack, nullcontext
from dataclasses import dataclass
from functools import partial
from typing import Any, Self

from numpy.typing import NDArray
from xarray.core.indexing import BasicIndexer

from reorder.files.backend_source import list_raster_files
from reorder.files.gdal_options import capture_gdal_options, get_gdal_option
from reorder.files.raster_masks import check_opened_mask
from reorder.files.remote_rasters import (
    RemoteRaster,
    Slices,
    apply_environment,
    clear_cache,
    find_remote_file,
    get_opener,
    has_remote_inputs,
    is_remote_name,
)
from reorder.xarray.compat.patching import Original, Patch
from reorder.xarray.compat.raster_openers import defer_read_errors
from reorder.xarray.compat.readers import (
    DirectZarrArray,
    check_object_version,
    get_object_info,
    get_recorded_identity,
    pin_backend,
    record_identity,
    record_object_info,
)

_OPENING_ATTRIBUTE = "_reorder_raster_opening"
_read_lock = threading.RLock()
"""Keeps other threads from replacing a dataset between its read and the check of its mask."""


@dataclass
class _RasterOpening:
    """What the copies of a reader share in the client."""

    raster: RemoteRaster
    token: bytes
    options: dict[str, Any]
    """GDAL's options at the opening, with the credentials."""
    opener_validator: str | None = None

    def __deepcopy__(self, memo: Any) -> Self:
        return self

    def __reduce__(self) -> tuple[Any, ...]:
        """A pickle must not hold options, and a task checks its own read."""
        return tuple, ()


@dataclass(frozen=True)
class _CheckedReader:
    opening: _RasterOpening
    reader: Any
    original: Original

    def __getitem__(self, slices: Slices) -> NDArray[Any]:
        opening, raster, manager = self.opening, self.opening.raster, self.reader.manager
        is_shared = raster.uses_source_masks or self.reader.lock is not sys.modules["rioxarray._io"].NO_LOCK
        with _read_lock if is_shared else nullcontext(), ExitStack() as stack:
            if not raster.is_versioned:  # The read may open the dataset again.
                stack.enter_context(apply_environment(opening.options))
            if (info := get_object_info(self.reader)) and info.version:
                stack.callback(check_object_version, self.reader)
            elif info:
                validator = check_object_version(self.reader)
                if not validator or validator != opening.opener_validator:
                    manager.close()  # It must not combine cached parts with those of another version.
                    opening.opener_validator = validator
            stack.enter_context(raster.check_versions_afterwards(opening.options))
            stack.enter_context(defer_read_errors())
            return raster.read_window(opening.token, manager, self._read_values, slices)

    def _read_values(self, slices: Slices) -> NDArray[Any]:
        return self.original(self.reader, BasicIndexer(slices))  # type: ignore[no-any-return]


@defer_read_errors()
def create_raster_reader(original: Original, reader: Any, *args: Any, **options: Any) -> None:
    """rioxarray.open_rasterio bypasses xarray's open_dataset."""
    original(reader, *args, **options)
    dataset = reader.manager.acquire()
    is_local_file = dataset.driver != "VRT" and os.path.exists(dataset.name)
    if not has_remote_inputs(dataset, () if is_local_file else list_raster_files(dataset, set())):
        return
    add_credentials = sys.modules["rasterio.env"].ensure_env_with_credentials
    add_credentials(partial(_check_mask, reader.manager))(dataset.name)
    record_object_info(reader)
    record_identity(reader)
    if (identity := get_recorded_identity(reader)) and (raster := identity.remote_raster):
        name = "GDAL_DISABLE_READDIR_ON_OPEN"  # It decides whether GDAL looks for masks.
        environment = {name: get_gdal_option("", name, "NO"), **dict(capture_gdal_options(reader))}
        opening = _RasterOpening(raster, identity.token, environment | raster.capture_environment())
        setattr(reader, _OPENING_ATTRIBUTE, opening)


def _check_mask(manager: Any, url: str) -> None:
    dataset = manager.acquire()
    if (names := dataset.files) and names[0].startswith("/vsi") and is_remote_name(names[0]):
        try:
            check_opened_mask(dataset, get_opener(manager))
        except OSError:
            manager.close()
            clear_cache(filter(None, map(find_remote_file, names)))
            raise


def read_raster_window(original: Original, reader: Any, key: Any) -> Any:
    if not isinstance(opening := vars(reader).get(_OPENING_ATTRIBUTE), _RasterOpening):
        with defer_read_errors():
            return original(reader, key)
    source: Any = _CheckedReader(opening, reader, original)
    source = source if opening.raster.is_versioned else pin_backend(reader, source)
    return DirectZarrArray(source, reader.shape, reader.dtype)[key]


def list_patches() -> list[Patch]:
    if not (module := sys.modules.get("rioxarray._io")):
        return []
    return [
        Patch(module.RasterioArrayWrapper, "__init__", create_raster_reader),
        Patch(module.RasterioArrayWrapper, "__getitem__", read_raster_window),
    ]
