"""Tasks read rasters under the client's rasterio.Env."""

import pickle

import numpy as np
import pytest

import reorder as ro
from reorder.primitives.expressions import iterate_leaves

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


@pytest.mark.long
@pytest.mark.parametrize("is_variable", [True, False])
def test_reader_has_the_options_outside_an_environment(client, tmp_path, monkeypatch, is_variable):
    path, value = tmp_path / "elevation.asc", 16777217.25
    path.write_text(f"ncols 1\nnrows 2\nxllcorner 0\nyllcorner 0\ncellsize 1\n{value}\n1.5\n")
    monkeypatch.setenv("GDAL_CACHEMAX", "512")
    monkeypatch.setenv("UNRELATED_PIN", "1234")
    (monkeypatch.setenv if is_variable else rasterio.env.set_gdal_config)("AAIGRID_DATATYPE", "Float64")
    try:
        raster = rioxarray.open_rasterio(path, chunks={"y": 1})
    finally:
        rasterio._env.del_gdal_config("AAIGRID_DATATYPE")
    [leaf] = iterate_leaves(raster.data.get_expression())
    assert b"UNRELATED_PIN" not in leaf.source.data
    assert raster.max().item() == value


@pytest.mark.filterwarnings("ignore:Dataset has no geotransform")
@pytest.mark.usefixtures("remove_moto_handlers")
def test_an_iterator_may_keep_a_raster_open_but_not_change_an_option(client, tmp_path):
    def generate_paths(open_context):
        with open_context():
            yield path

    def read_width(path):
        with rasterio.open(path) as raster:
            return raster.width

    rasterio.open(path := tmp_path / "a.tif", "w", "GTiff", width=2, height=2, count=1, dtype="uint8").close()
    assert ro.map(read_width, generate_paths(lambda: rasterio.open(path))) == [2]
    with pytest.raises(pickle.PicklingError, match="GTIFF_POINT_GEO_IGNORE"):
        ro.map(read_width, generate_paths(lambda: rasterio.Env(GTIFF_POINT_GEO_IGNORE=True)))
