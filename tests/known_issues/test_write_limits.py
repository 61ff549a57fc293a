"""Writes that are known to lose values."""

import dask.array
import numpy as np
import pytest
import xarray as xr
import zarr

from reorder.xarray import dask_writes

pytestmark = pytest.mark.long


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the graph does not name the store that it reads"
)
def test_large_deferred_write_over_a_store_whose_path_a_dask_task_computes(client, tmp_path, monkeypatch):
    def read_values(directory):
        return zarr.open_array(f"{directory}/a.zarr/v", mode="r")[:]

    monkeypatch.setattr(dask_writes, "_fits_in_memory", lambda byte_count: False)
    options = {"store": tmp_path / "a.zarr", "mode": "w", "consolidated": False}
    xr.Dataset({"v": ("x", np.ones(3))}).to_zarr(**options)
    values = dask.array.from_delayed(dask.delayed(read_values)(tmp_path), (3,), float)
    xr.Dataset({"v": ("x", values + 1)}).to_zarr(compute=False, **options).compute()
    assert read_values(tmp_path).tolist() == [2, 2, 2]
