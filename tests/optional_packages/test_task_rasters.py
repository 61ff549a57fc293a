"""rio.to_raster inside a task is staged and checked."""

import pickle
from importlib import import_module

import numpy as np
import pytest
import xarray as xr

import reorder as ro

rioxarray = pytest.importorskip("rioxarray")


def write_raster(item):
    path, value = item
    data = xr.DataArray(np.full((2, 2), value), {"y": [3.0, 2.0], "x": [2.0, 3.0]})
    data.rio.to_raster(path, dtype="int16")


@pytest.mark.usefixtures("remove_moto_handlers")
def test_failed_raster_write_in_a_task_leaves_the_old_file(client, tmp_path):
    write_raster((path := tmp_path / "rain.tif", 1.0))
    expected = path.read_bytes()
    for _ in range(3):  # An executor installs the staged writer on its first call.
        with pytest.raises(ValueError, match="int16"):
            ro.map(write_raster, [(path, 1e6)], side_effects=True)
        assert path.read_bytes() == expected
    ro.map(write_raster, [(path, 2.0)], side_effects=True)
    with rioxarray.open_rasterio(path) as data:
        assert data.values.tolist() == [[[2, 2], [2, 2]]]


@pytest.mark.xfail(
    strict=True, raises=pickle.PicklingError, reason="moto's handler in botocore has no pickle"
)
def test_task_writes_a_raster_after_an_import_of_moto(client, tmp_path):
    import_module("moto.core.models")
    ro.map(write_raster, [(tmp_path / "rain.tif", 2.0)], side_effects=True)
    assert (tmp_path / "rain.tif").exists()
