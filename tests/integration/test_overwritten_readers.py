"""Live arrays keep their values if the files that they read do not fit, or are changed by store."""

import gc

import numpy as np
import pytest
import xarray as xr
import zarr

import reorder as ro
from tests.capacity_support import VALUES, connect_with_capacity, open_archive
from tests.scratch_support import connect_with_scratch

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

DIMENSIONS = ("time", "y", "x")


@pytest.fixture(params=["precise", "deferred"])
def scratch_client(request, shared_cluster, tmp_path):
    with connect_with_scratch(shared_cluster, tmp_path, mode=request.param) as client:
        yield client


@pytest.mark.usefixtures("scratch_client")
def test_source_that_does_not_fit_is_overwritten_through_scratch(tmp_path):
    archive = open_archive(tmp_path)
    doubled, part = 2 * archive, archive[:, :10]
    ro.to_zarr(archive + 1, tmp_path / "archive", overwrite=True)
    np.testing.assert_array_equal(zarr.open_array(tmp_path / "archive"), VALUES + 1)
    for array, expected in ((archive, VALUES), (doubled, 2 * VALUES), (part, VALUES[:, :10])):
        np.testing.assert_array_equal(array.compute(), expected)


@pytest.mark.usefixtures("scratch_client")
@pytest.mark.parametrize("step", [4, 12])
def test_loop_of_region_writes_continues_in_scratch(tmp_path, step):
    encoding = {"t": {"chunks": (2, *VALUES.shape[1:])}}
    xr.Dataset({"t": (DIMENSIONS, VALUES)}).to_zarr(path := tmp_path / "archive", encoding=encoding)
    archive = xr.open_zarr(path)
    for start in range(0, len(VALUES), step):
        region = {"time": slice(start, start + step)}
        (archive.isel(region) + 1).to_zarr(path, region=region)
    np.testing.assert_array_equal(zarr.open_array(path / "t"), VALUES + 1)
    np.testing.assert_array_equal(archive.t, VALUES)


@pytest.mark.usefixtures("scratch_client")
def test_variable_is_added_to_an_opened_netcdf_file_that_does_not_fit(tmp_path):
    encoding = {"t": {"chunksizes": (2, *VALUES.shape[1:])}}
    xr.Dataset({"t": (DIMENSIONS, VALUES)}).to_netcdf(path := tmp_path / "archive.nc", encoding=encoding)
    archive = xr.open_dataset(path, chunks={"time": 2})
    archive.t[0].rename("first").to_netcdf(path, mode="a")
    np.testing.assert_array_equal(xr.load_dataset(path)["first"], VALUES[0])
    np.testing.assert_array_equal(archive.t, VALUES)


def test_refused_overwrite_succeeds_after_the_reader_is_deleted(shared_cluster, tmp_path):
    def overwrite_archive():
        ro.to_zarr(ro.ones(2), tmp_path / "archive", overwrite=True)

    with connect_with_capacity(shared_cluster, 0.25):
        archive = open_archive(tmp_path)
        gc.disable()
        try:
            with pytest.raises(ro.ClusterMemoryError, match="Delete that array"):
                overwrite_archive()
            ro.get_fault().release()
            del archive
            overwrite_archive()
        finally:
            gc.enable()
    assert zarr.open_array(tmp_path / "archive")[:].tolist() == [1, 1]


@pytest.mark.usefixtures("client")
@pytest.mark.parametrize("region", [slice(None), slice(3, 9), slice(1, None, 5)])
def test_store_keeps_the_values_of_the_readers_of_its_target(tmp_path, monkeypatch, region):
    monkeypatch.setattr("reorder.array.indexing.storing.SLAB_BYTES", 500)
    archive, expected = open_archive(tmp_path), VALUES.copy()
    expected[region] = VALUES[region][::-1]
    archive[region][::-1].store(zarr.open_array(tmp_path / "archive"), (region,))
    np.testing.assert_array_equal(zarr.open_array(tmp_path / "archive"), expected)
    np.testing.assert_array_equal(archive.compute(), VALUES)


@pytest.mark.usefixtures("client")
def test_store_writes_to_an_array_of_strings(tmp_path):
    ro.store(ro.asarray(np.array(["a", "b"])), target := zarr.create_array(tmp_path, shape=2, dtype=str))
    assert target[:].tolist() == ["a", "b"]
