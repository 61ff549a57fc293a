"""Patches the functions of xarray that open files."""

from typing import Any

import xarray as xr

from reorder.driver.frontend.session import get_session
from reorder.xarray.compat.patching import Original, Patch


def open_files(original: Original, *args: Any, **options: Any) -> Any:
    """Ignore parallel=True, which opens the files in Dask."""
    if options.get("errors", "raise") != "raise":
        # xarray would take the pending error of a deferred launch for an invalid file.
        get_session().sync()
    return original(*args, **{**options, "parallel": False})


PATCHES = [
    Patch(xr, "open_mfdataset", open_files),
]
