"""Makes tasks write the chunks for Icechunk's to_icechunk, which would gather any array but Dask's."""

from typing import Any

import icechunk.xarray

from reorder.xarray.compat.patching import Original, Patch, patch_importers
from reorder.xarray.objects import is_distributed

_GRAPH_OPTIONS = ("chunkmanager_store_kwargs", "split_every")


def write_to_session(original: Original, obj: Any, session: Any, **options: Any) -> None:
    if not is_distributed(obj):
        original(obj, session, **options)
        return
    options = {name: value for name, value in options.items() if name not in _GRAPH_OPTIONS}
    obj.to_zarr(session.store, zarr_format=3, consolidated=False, **options)


def list_patches() -> list[Patch]:
    return patch_importers([Patch(icechunk.xarray, "to_icechunk", write_to_session)])
