"""Analyses along time of an archive that has one map per chunk, and does not fit."""

from contextlib import suppress

import pytest
import xarray as xr
import zarr

import reorder as ro
from tests.array_support import make_values
from tests.scratch_support import connect_with_scratch
from tests.support import wait_until


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the reduction's tasks start inside segments")
def test_reduction_of_a_cumulative_sum_decodes_at_most_twice(shared_cluster, tmp_path):
    zarr.create_array(tmp_path / "archive", data=make_values((192, 20, 24)), chunks=(1, 20, 24))
    max_bytes = 2 * sum(path.stat().st_size for path in tmp_path.glob("archive/c/*/0/0"))
    with connect_with_scratch(shared_cluster, tmp_path, 1) as client:
        maps = xr.DataArray(ro.from_zarr(tmp_path / "archive"), dims=("time", "lat", "lon"))
        maps.cumsum("time").mean("time").to_numpy()
        client.sync()
        with suppress(TimeoutError):  # A node reports its reads shortly after their task.
            wait_until(lambda: client.get_stats()["bytes_read"] > max_bytes)
        assert client.get_stats()["bytes_read"] <= max_bytes
