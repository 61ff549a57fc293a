"""Tasks read rasters under the client's rasterio.Env."""

import numpy as np
import pytest

import reorder as ro

rasterio = pytest.importorskip("rasterio")
DatasetReader = pytest.importorskip("rasterio._io").DatasetReaderBase
rioxarray = pytest.importorskip("rioxarray")


@pytest.mark.long
def test_readers_and_functions_have_the_gdal_options_of_their_line(client, tmp_path):
    def read_value(_):
        # rasterio.open reaches botocore, which moto changes in a way that cannot be sent.
        with DatasetReader(str(path)) as raster:
            return raster.read(1)[0, 0].item()

    path, value = tmp_path / "elevation.asc", 16777217.25
    path.write_text(f"ncols 1\nnrows 2\nxllcorner 0\nyllcorner 0\ncellsize 1\n{value}\n1.5\n")
    with rasterio.Env(AAIGRID_DATATYPE="Float64"):
        assert rioxarray.open_rasterio(path).chunk(y=1).values[0, 0, 0] == value
        assert set(ro.map(read_value, range(12))) == {value}
    assert set(ro.map(read_value, range(12))) == {float(np.float32(value))}
