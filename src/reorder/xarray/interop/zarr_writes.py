"""The forms of dask.array.to_zarr that reorder.to_zarr lacks: a component, and an existing zarr.Array."""

from functools import partial
from typing import Any

import zarr
from zarr.storage import LocalStore, StorePath

from reorder.array.core.array import Array
from reorder.array.indexing.storing import select_ranges
from reorder.files.locations import join_key, resolve_location
from reorder.files.sessions import WriteBarrier
from reorder.files.value_checks import cast_values
from reorder.files.zarr_arrays import to_zarr
from reorder.files.zarr_transaction import begin_transaction, check_writable, repeat_interrupted_write
from reorder.xarray.storing import map_elements


def write_like_dask(
    array: Array,
    url: Any,
    component: str | None = None,
    storage_options: Any = None,
    region: tuple[slice, ...] | None = None,
    overwrite: bool = False,
) -> None:
    if isinstance(url, zarr.Array):
        write_region(array, url, region)
        return
    if region is not None:
        raise ValueError(f"region={region} requires url to be an existing zarr.Array")
    check_writable(url)
    location, path = resolve_location(url, storage_options)
    store = LocalStore(location) if isinstance(location, str) else location
    to_zarr(array, StorePath(store, join_key(path, component or "")), overwrite)  # type: ignore[arg-type]


@repeat_interrupted_write
def write_region(array: Array, target: zarr.Array[Any], region: tuple[slice, ...] | None) -> None:
    """Assign array to region of target in one transaction."""
    check_writable(target.store)
    location, path = resolve_location(target.store_path)
    with begin_transaction(location, WriteBarrier([array.session], is_transaction=True)) as transaction:
        staged = zarr.open_array(transaction.store, path=path, mode="r+").with_config(target.config)
        ranges = select_ranges(array, staged, region)
        if any(item.step != 1 for item in ranges):
            raise ValueError(f"region={region} must have steps of 1")
        if array.dtype != staged.dtype and not (array.dtype.hasobject or staged.dtype.hasobject):
            dtype = staged.dtype.newbyteorder("=")
            array = map_elements(partial(cast_values, path, dtype), array, dtype)
        transaction.add_write(array, staged, tuple(item.start for item in ranges))
        transaction.commit()
