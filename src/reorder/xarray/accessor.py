"""The attribute reorder of Dataset and DataArray."""

import os
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import xarray as xr

from reorder.driver.frontend.session import get_session
from reorder.xarray.blocks import map_blocks
from reorder.xarray.writers import write_zarr


class ReorderAccessor:
    """Atomic writers and a distributed map_blocks."""

    def __init__(self, data: xr.Dataset | xr.DataArray) -> None:
        self._data = data

    def to_zarr(self, path: Any, mode: str | None = None, *, overwrite: bool = False, **options: Any) -> Any:
        """Like Dataset.to_zarr, but new variables get the chunks and codecs that reorder writes fastest.

        overwrite=True is mode="w". options are those of Dataset.to_zarr, such as append_dim and region. After
        an error or a crash path holds either the old or the new store. This is a sync point.
        """
        return write_zarr(self._data, path, mode, overwrite, options)

    def to_netcdf(self, path: str | os.PathLike[str], mode: Any = "w", **options: Any) -> Any:
        """Dataset.to_netcdf, but raises if no client is connected, without which that is not atomic."""
        get_session()
        return self._data.to_netcdf(path, mode=mode, **options)

    def map_blocks(
        self,
        func: Callable[..., Any],
        args: Sequence[Any] = (),
        kwargs: Mapping[str, Any] | None = None,
        template: xr.Dataset | xr.DataArray | None = None,
    ) -> Any:
        """See reorder.xarray.map_blocks."""
        return map_blocks(func, self._data, args, kwargs, template)


class _UncachedAccessor:
    """xarray caches an accessor on its object. That reference cycle would delay the drop of its arrays."""

    def __init__(self) -> None:
        self._accessor = ReorderAccessor  # classification.get_accessor reads it.

    def __get__(self, data: xr.Dataset | xr.DataArray | None, owner: type | None = None) -> Any:
        return self._accessor if data is None else self._accessor(data)


for _owner in (xr.DataArray, xr.Dataset):
    _owner.reorder = _UncachedAccessor()  # type: ignore[union-attr]
