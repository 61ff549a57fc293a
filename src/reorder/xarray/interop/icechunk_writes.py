"""Makes Icechunk's to_icechunk a checked transaction, as to_zarr is."""

from typing import Any

import icechunk.xarray

from reorder.xarray.compat.patching import Original, Patch, patch_importers

_GRAPH_OPTIONS = ("chunkmanager_store_kwargs", "split_every")


def write_to_session(original: Original, obj: Any, session: Any, **options: Any) -> None:
    options = {name: value for name, value in options.items() if name not in _GRAPH_OPTIONS}
    obj.to_zarr(session.store, zarr_format=3, consolidated=False, **options)


def list_patches() -> list[Patch]:
    return patch_importers([Patch(icechunk.xarray, "to_icechunk", write_to_session)])
