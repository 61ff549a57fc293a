"""A value that cannot be stored is reported with the name of its variable."""

import pytest
import xarray as xr


@pytest.mark.usefixtures("client")
@pytest.mark.parametrize("writer", ["to_zarr", "to_netcdf"])
def test_overflow_names_the_variable(tmp_path, writer):
    dataset = xr.Dataset({"pr": ("x", [1.0]), "tas": ("x", [1e6])}).chunk()
    encoding = {name: {"dtype": "int16", "scale_factor": 0.01, "_FillValue": -32767} for name in dataset}
    with pytest.raises(ValueError, match="variable 'tas' has the value 1000000"):
        getattr(dataset, writer)(tmp_path / "output", encoding=encoding)
