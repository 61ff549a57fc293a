"""Tasks read a file whose filter hdf5plugin registers."""

import numpy as np
import pytest
import xarray as xr


@pytest.mark.long
def test_filter_of_hdf5plugin_is_read(client, tmp_path):
    pytest.importorskip("h5netcdf")
    encoding = {"t": dict(pytest.importorskip("hdf5plugin").Bitshuffle())}
    xr.Dataset({"t": ("x", np.ones(2000))}).to_netcdf(tmp_path / "a.nc", engine="h5netcdf", encoding=encoding)
    with xr.open_dataset(tmp_path / "a.nc", engine="h5netcdf", chunks={}) as opened:
        assert opened.t.sum().item() == 2000
