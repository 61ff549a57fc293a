"""Decisions that depend on the free capacity, when that is nearly or only briefly exhausted."""

import numpy as np
import pytest
import xarray as xr

import reorder as ro
from tests.capacity_support import count_recomputed_tiles

pytestmark = pytest.mark.long

VALUES = np.random.default_rng(0).random((730, 96, 240), "f4")


def remove_mean(series):
    return series.astype(float) - series.mean(-1, keepdims=True)


def open_anomaly(directory):
    path, encoding = directory / "archive.nc", {"t": {"chunksizes": (10, 96, 240)}}
    xr.Dataset({"t": (("time", "y", "x"), VALUES)}).to_netcdf(path, encoding=encoding)
    return xr.apply_ufunc(
        remove_mean,
        xr.open_dataset(path, chunks={"time": 20}).t,
        input_core_dims=[["time"]],
        output_core_dims=[["time"]],
        dask="parallelized",
        output_dtypes=[float],
    ).transpose("time", ...)


def test_slabs_do_not_shrink_for_the_buffers_of_an_unretired_launch(tmp_path):
    with (
        ro.LocalCluster(2, "128MiB", executors_per_node=1, disk_limit="4MiB") as cluster,
        ro.connect(cluster.address) as client,
    ):
        anomaly = open_anomaly(tmp_path).data
        np.testing.assert_allclose(anomaly.compute(), VALUES - VALUES.mean(0), atol=1e-5)
        assert count_recomputed_tiles(client) < 100


def test_blocks_of_a_pass_with_core_dimensions_fit_on_small_nodes(tmp_path):
    with (
        ro.LocalCluster(2, "256MiB", executors_per_node=1, disk_limit="32MiB") as cluster,
        ro.connect(cluster.address),
    ):
        anomaly = open_anomaly(tmp_path)
        assert abs(anomaly.mean().item()) < 1e-6
        anomaly.to_zarr(tmp_path / "anomaly.zarr", consolidated=False)
    actual = xr.open_zarr(tmp_path / "anomaly.zarr", chunks=None, consolidated=False).t
    np.testing.assert_allclose(actual, VALUES - VALUES.mean(0), atol=1e-5)
