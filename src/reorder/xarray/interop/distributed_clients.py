"""Makes a client of dask.distributed perform the result of compute=False in this process."""

import sys
from typing import Any

from reorder.xarray.compat.patching import Original, Patch
from reorder.xarray.interop.dask_evaluation import perform_pending_write


def submit_collections(original: Original, self: Any, collections: Any, *args: Any, **options: Any) -> Any:
    if isinstance(collections, list | tuple | set | frozenset):
        return original(self, list(map(perform_pending_write, collections)), *args, **options)
    return original(self, perform_pending_write(collections), *args, **options)


def list_patches() -> list[Patch]:
    module = sys.modules.get("distributed")
    return (
        [Patch(module.Client, name, submit_collections) for name in ("compute", "persist")] if module else []
    )
