"""A result goes to scratch through the nodes, which cannot hold a tile that exceeds their storage."""

import shutil

import numpy as np
import pytest
import xarray as xr

import reorder as ro
from tests.capacity_support import VALUES, open_archive
from tests.scratch_support import connect_with_scratch, list_scratch_arrays

FIELD = VALUES.astype("f4")


def open_single_tile(directory):
    xr.Dataset({"tas": (("time", "y", "x"), FIELD)}).to_netcdf(directory / "tas.nc")
    return xr.open_mfdataset([directory / "tas.nc"]).tas.astype(float)


def test_function_of_one_large_tile_runs_as_without_scratch(shared_cluster, tmp_path):
    with connect_with_scratch(shared_cluster, tmp_path, 0.33):
        field = open_single_tile(tmp_path)
        result = xr.apply_ufunc(np.negative, field, dask="parallelized", output_dtypes=[float])
        np.testing.assert_array_equal(result.max("time"), -FIELD.min(axis=0))


def test_one_large_tile_is_persisted_in_parts(shared_cluster, tmp_path):
    with connect_with_scratch(shared_cluster, tmp_path, 0.33):
        persisted = open_archive(tmp_path).rechunk(-1).persist()
        shutil.rmtree(tmp_path / "archive")
        assert persisted.numblocks == (1, 1, 1) and list_scratch_arrays(tmp_path)
        np.testing.assert_array_equal(persisted, VALUES)


@pytest.mark.xfail(strict=True, raises=ro.ClusterMemoryError, reason="the source has one chunk per file")
def test_contiguous_variable_is_persisted_in_parts(shared_cluster, tmp_path):
    with connect_with_scratch(shared_cluster, tmp_path, 0.33):
        np.testing.assert_array_equal(open_single_tile(tmp_path).data.persist(), FIELD)
