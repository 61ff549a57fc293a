"""Writes arrays into the variables that xarray has created in a Zarr store or a NetCDF file."""

from collections.abc import Sequence
from math import prod
from typing import Any

import zarr

from reorder.array.core.array import Array
from reorder.array.core.chunking import fit_tiles
from reorder.files.zarr_metadata import get_local_directory
from reorder.files.zarr_writing import write_region
from reorder.protocol.grid import get_cell_region, get_chunk_counts, get_region_slices

MAX_SLAB_BYTES = 128 << 20
"""How much of an array the driver holds at a time for a target that tasks cannot write."""


class PendingWrite:
    """The data that a call of to_zarr or to_netcdf has yet to write. It is the result of compute=False."""

    def __init__(self, arrays: Sequence[Array], targets: Sequence[Any], regions: Sequence[Any]) -> None:
        # The copies share their blocks, and keep later assignments out of the file.
        self._writes = list(zip([array.copy() for array in arrays], targets, regions, strict=True))
        self.store: Any = None
        """Closed after the write."""

    def compute(self) -> None:
        """Write the values that the arrays had when this object was created."""
        for array, target, region in self._writes:
            starts = (0,) * array.ndim if not region else tuple(_get_starts(region, target.shape))
            directory = get_local_directory(target) if isinstance(target, zarr.Array) else None
            if directory is None or array.dtype.hasobject or target.dtype.hasobject:
                _stream_array(array, target, starts)
            else:
                write_region(array, target, directory, starts)
        if self.store is not None:
            self.store.close()


def _get_starts(region: Sequence[slice], shape: Sequence[int]) -> list[int]:
    return [range(length)[part].start for part, length in zip(region, shape, strict=True)]


def _stream_array(array: Array, target: Any, starts: tuple[int, ...]) -> None:
    """Write through the driver, one slab at a time."""
    if not array.size:
        return
    slabs = fit_tiles(array.shape, min(MAX_SLAB_BYTES, array.session.max_gather_bytes) // array.itemsize)
    for index in range(prod(get_chunk_counts(slabs))):
        region = get_cell_region(slabs, index)
        key = tuple(
            slice(start + low, start + high) for start, (low, high) in zip(starts, region, strict=True)
        )
        target[key or ...] = array[(*get_region_slices(region), ...)].persist().compute()
