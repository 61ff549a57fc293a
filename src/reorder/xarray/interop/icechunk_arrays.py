"""Runs Icechunk's store_dask on Arrays. It would ask for a Dask graph of sessions."""

from typing import Any

import icechunk.dask

from reorder.array.core.array import Array
from reorder.xarray.compat.patching import Original, Patch, patch_importers
from reorder.xarray.interop.zarr_writes import write_region


def store_in_session(
    original: Original, *, sources: Any, targets: Any, regions: Any = None, **options: Any
) -> Any:
    """Return the session of targets, with the changes, for the caller to merge."""
    if not sources or not all(type(source) is Array for source in sources):
        return original(sources=sources, targets=targets, regions=regions, **options)
    for write in list(zip(sources, targets, regions or [None] * len(sources), strict=True)):
        write_region(*write)
    session, *others = {id(item.store): item.store.session for item in targets}.values()
    if others := [other for other in others if other is not session]:
        session.merge(*others)
    return session


def list_patches() -> list[Patch]:
    return patch_importers([Patch(icechunk.dask, "store_dask", store_in_session)])
