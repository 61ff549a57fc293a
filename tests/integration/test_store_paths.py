"""A local path names the same store for a write and for an opening."""

import numpy as np
import pytest
import xarray as xr

import reorder as ro

NAMES = ["run#1", "run?1", "run;1"]


@pytest.mark.parametrize("name", NAMES)
def test_array_path_is_not_parsed_as_a_url(client, tmp_path, name):
    ro.to_zarr(ro.zeros(3), tmp_path / "run")
    ro.to_zarr(ro.ones(3), tmp_path / name)
    assert ro.from_zarr(tmp_path / name).sum() == 3


@pytest.mark.parametrize("name", NAMES)
def test_dataset_path_is_not_parsed_as_a_url(client, tmp_path, name):
    for target, values in [("run", np.zeros(3)), (name, np.ones(3))]:
        xr.Dataset({"t": ("x", values)}).chunk().to_zarr(tmp_path / target, consolidated=False)
    assert xr.open_zarr(tmp_path / name, consolidated=False).t.sum() == 3
