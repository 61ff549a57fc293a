"""A corrupt chunk can be overwritten once no live array reads it."""

import numpy as np
import pytest
import xarray as xr

import reorder as ro

pytestmark = [pytest.mark.usefixtures("client"), pytest.mark.filterwarnings("ignore::UserWarning")]

DATASET = xr.Dataset({name: ("time", np.arange(24.0)) for name in ("t", "rain")})
REGION = {"time": slice(6, 12)}


@pytest.fixture
def path(tmp_path):
    DATASET.chunk(time=6).to_zarr(path := tmp_path / "a.zarr")
    (path / "t/c/1").write_bytes(b"corrupt")
    return path


def test_assigned_region_is_written_back(path):
    dataset = xr.open_zarr(path)
    dataset["t"][REGION] = DATASET.t[REGION]
    dataset.isel(REGION).to_zarr(path, region=REGION)
    xr.testing.assert_equal(xr.open_zarr(path).compute(), DATASET)
    xr.testing.assert_equal(dataset.compute(), DATASET)


@pytest.mark.parametrize("key", [slice(6, 12), slice(6, 11), slice(6, 12, 2)])
def test_assigned_array_keeps_its_values_when_its_chunk_is_overwritten(path, key):
    rain, expected = xr.open_zarr(path).rain, DATASET.rain.copy()
    rain[key] = expected[key] = -1
    (DATASET[["rain"]] + 100).isel(REGION).to_zarr(path, region=REGION)
    xr.testing.assert_equal(rain.compute(), expected)


def test_error_names_the_fault_that_keeps_a_reader(path):
    with pytest.raises(ro.CorruptSourceError):
        xr.open_zarr(path).mean()
    with pytest.raises(ro.CorruptSourceError, match=r"get_fault\(\)\.release\(\)"):
        DATASET.isel(REGION).to_zarr(path, region=REGION)
    ro.get_fault().release()
    DATASET.isel(REGION).to_zarr(path, region=REGION)
