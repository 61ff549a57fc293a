"""Records the version of a remote raster at its opening, and compares it after each read in the client."""

import sys
from collections import OrderedDict
from contextlib import ExitStack
from typing import Any

from reorder.files.backend_source import list_raster_files
from reorder.files.gdal_options import capture_gdal_credentials, capture_gdal_options, resolve_virtual_path
from reorder.files.remote_rasters import OPENER_PREFIX, find_remote_file
from reorder.xarray.compat.patching import Original, Patch
from reorder.xarray.compat.raster_openers import defer_read_errors
from reorder.xarray.compat.readers import (
    check_object_version,
    get_object_info,
    get_recorded_identity,
    record_identity,
    record_object_info,
)

_MAX_ENVIRONMENT_COUNT = 4096
"""xarray keeps 128 files open by default, and opens any other again in the active rasterio.Env."""
_environments: OrderedDict[bytes, tuple[dict[str, Any], object]] = OrderedDict()
"""By the token of an opening. As an attribute, the credentials would be pickled with the reader."""


def _capture_configuration(reader: Any) -> object:
    """Unlike capture_environment, this includes environment variables and set_gdal_config."""
    with sys.modules["rasterio.env"].env_ctx_if_needed():  # Any Env adds default options.
        return capture_gdal_options(reader), capture_gdal_credentials(reader)


@defer_read_errors()
def create_raster_reader(original: Original, reader: Any, *args: Any, **options: Any) -> None:
    """rioxarray.open_rasterio bypasses xarray's open_dataset."""
    original(reader, *args, **options)
    dataset = reader.manager.acquire()
    if find_remote_file(resolve_virtual_path(dataset.name)) or (
        dataset.driver == "VRT" and any(map(find_remote_file, list_raster_files(dataset, set())))
    ):
        record_identity(reader)
    if dataset.name.startswith(OPENER_PREFIX):
        record_object_info(reader)
        if get_object_info(reader) and len(dataset.files) > 1:
            record_identity(reader)
    if (identity := get_recorded_identity(reader)) and identity.remote_raster:
        options = identity.remote_raster.capture_environment()
        _environments[identity.token] = options, _capture_configuration(reader)
        if len(_environments) > _MAX_ENVIRONMENT_COUNT:
            _environments.popitem(last=False)


def read_raster_window(original: Original, reader: Any, key: Any) -> Any:
    with ExitStack() as stack:
        stack.callback(check_object_version, reader)
        if (identity := get_recorded_identity(reader)) and (raster := identity.remote_raster):
            options, configuration = _environments.get(identity.token, (None, None))
            # With other options, only the open dataset may have the credentials or the sidecar files.
            if (
                raster.mask_description
                and raster.capture_environment() == options
                and _capture_configuration(reader) == configuration
            ):
                stack.enter_context(raster.check_client_read(reader.manager, reader.lock))
            else:
                stack.enter_context(raster.check_versions_afterwards(options))
        with defer_read_errors():
            return original(reader, key)


def list_patches() -> list[Patch]:
    if not (module := sys.modules.get("rioxarray._io")):
        return []
    return [
        Patch(module.RasterioArrayWrapper, "__init__", create_raster_reader),
        Patch(module.RasterioArrayWrapper, "__getitem__", read_raster_window),
    ]
