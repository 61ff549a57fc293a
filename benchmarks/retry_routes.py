"""The ways in which a program repairs its input and calls a slow function again. See fault_cost.

A route holds an input of values, in tiles of tile_length elements. Its result is function(values).
"""

from collections.abc import Callable
from pathlib import Path
from typing import Any
from unittest.mock import patch

import numpy as np
import xarray as xr
import zarr

import reorder as ro
from reorder.driver.frontend.front_end import FrontEnd

TIME_LENGTH = 32
STORED_ROW_COUNT = 10


class ArrayRoute:
    """An assignment to an array, and ro.map_blocks."""

    def __init__(self, values: Any, tile_length: int, function: Callable[[Any], Any], path: Path) -> None:
        self.tile_length, self.function, self.path = tile_length, function, path
        self.input = self.create_input(values)

    def create_input(self, values: Any) -> Any:
        return ro.asarray(values, chunks=self.tile_length)

    def repair_tile(self, slices: slice, values: Any) -> None:
        self.input[slices] = values

    def compute_result(self) -> Any:
        return ro.map_blocks(self.function, self.input, dtype=float).compute()


class UfuncRoute(ArrayRoute):
    def create_input(self, values: Any) -> Any:
        return xr.DataArray(super().create_input(values), dims="time")

    def compute_result(self) -> Any:
        return xr.apply_ufunc(self.function, self.input, dask="parallelized", output_dtypes=[float]).values


class XarrayBlocksRoute(UfuncRoute):
    def compute_result(self) -> Any:
        return xr.map_blocks(self.function, self.input, template=self.input).values


class MapRoute(ArrayRoute):
    def create_input(self, values: Any) -> Any:
        return values

    def compute_result(self) -> Any:
        return np.concatenate(ro.map(self.function, list(self.input.reshape(-1, self.tile_length))))


class FileRoute(ArrayRoute):
    """One chunk of a Zarr store is replaced, and the store is opened again."""

    def create_input(self, values: Any) -> Any:
        return zarr.create_array(self.path, data=values, chunks=(self.tile_length,))

    def compute_result(self) -> Any:
        return ro.map_blocks(self.function, ro.from_zarr(self.path), dtype=float).compute()


class PassesRoute(ArrayRoute):
    """Each tile needs every chunk of a store, and the driver plans as if only a part of that fitted."""

    def create_input(self, values: Any) -> Any:
        zarr.create_array(self.path, data=np.tile(values, (TIME_LENGTH, 1)), chunks=(1, len(values)))
        with self.limit_storage(values.nbytes):
            return ro.from_zarr(self.path).rechunk((-1, self.tile_length))

    def limit_storage(self, row_bytes: int) -> Any:
        return patch.object(FrontEnd, "get_free_bytes", return_value=STORED_ROW_COUNT * row_bytes)

    def repair_tile(self, slices: slice, values: Any) -> None:
        with self.limit_storage(self.input.nbytes // TIME_LENGTH):
            self.input[:, slices] = values

    def compute_result(self) -> Any:
        function = self.function
        with self.limit_storage(self.input.nbytes // TIME_LENGTH):
            return ro.map_blocks(
                lambda tile: function(tile[0]), self.input, drop_axis=0, dtype=float
            ).compute()


ROUTES: dict[str, type[ArrayRoute]] = {
    "": ArrayRoute,
    "-xarray": UfuncRoute,
    "-xarray-blocks": XarrayBlocksRoute,
    "-map": MapRoute,
    "-file": FileRoute,
    "-passes": PassesRoute,
}
"""By the suffix of their scenarios."""
