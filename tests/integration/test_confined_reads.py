"""Reading a file must not end a confined executor, after which its launch would run again."""

import numpy as np
import pytest
import xarray as xr
import zarr

VALUES = np.arange(200.0).reshape(10, 20)
WRITERS = {
    "blosc.zarr": lambda data, path: data.to_zarr(
        path, encoding={"t": {"compressors": zarr.codecs.BloscCodec()}}
    ),
    "zstd.zarr": lambda data, path: data.to_zarr(path),
    "deflate.nc": lambda data, path: data.to_netcdf(path, encoding={"t": {"zlib": True}}),
    "classic.nc": lambda data, path: data.to_netcdf(path, format="NETCDF3_64BIT"),
}


@pytest.mark.filterwarnings("ignore:Consolidated metadata")
@pytest.mark.parametrize("name", WRITERS)
def test_decoding_is_not_an_external_effect(client, tmp_path, name):
    WRITERS[name](xr.Dataset({"t": (("y", "x"), VALUES)}), tmp_path / name)
    assert xr.open_dataset(tmp_path / name, chunks={}).t.sum().compute().item() == VALUES.sum()
    assert client.get_stats()["effect_reissues"] == 0
