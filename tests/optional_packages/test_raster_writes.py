"""rio.to_raster publishes a complete raster with its sidecar files, or changes nothing."""

import http.server
import threading
from functools import partial

import dask
import numpy as np
import pytest
import xarray as xr

from tests.integration.test_file_updates import read_files
from tests.integration.test_write_failures import interrupt_after_first_rename

rasterio = pytest.importorskip("rasterio")
rioxarray = pytest.importorskip("rioxarray")
pytest.importorskip("rasterio.shutil")

pytestmark = [pytest.mark.usefixtures("client"), pytest.mark.filterwarnings("ignore")]

PACKING = {"dtype": "int16", "scale_factor": 0.25, "_FillValue": -9999}


def make_raster(value, dtype="uint8", origin=0):
    coordinates = {"y": np.arange(40)[::-1] + 0.5, "x": np.arange(40) + 0.5 + origin}
    return xr.DataArray(np.full((40, 40), value, dtype), coordinates, ("y", "x")).rio.write_crs(3857)


def read_value_and_origin(path):
    with rioxarray.open_rasterio(path, mask_and_scale=True) as raster:
        assert raster.rio.crs
        return raster.values[0, -1, -1], raster.rio.bounds()[0]


@pytest.mark.parametrize("name", ["a.tif", "2020-01-01T06:00.tif"])
@pytest.mark.parametrize(
    ("value", "encoding", "options"),
    [(1e4, PACKING, {}), (300, {}, {"dtype": "uint8"}), (np.nan, {}, {"dtype": "int16"})],
)
def test_value_that_does_not_fit_is_refused(tmp_path, name, value, encoding, options):
    valid, invalid = make_raster(7, "f8"), make_raster(value, "f8")
    valid.encoding = invalid.encoding = encoding
    valid.chunk().rio.to_raster(tmp_path / name, **options)
    for raster in (invalid, invalid.chunk(), invalid.chunk(chunked_array_type="dask")):
        with pytest.raises(ValueError, match="cannot be stored"):
            raster.rio.to_raster(tmp_path / name, lock=threading.Lock(), **options)
    assert read_value_and_origin(tmp_path / name) == (7, 0)


@pytest.mark.parametrize(("dtype", "expected"), [("float32", 1.75), ("uint8", 2)])
def test_requested_dtype_decides_the_rounding(tmp_path, dtype, expected):
    make_raster(7).rio.to_raster(path := tmp_path / "a.tif")
    raster = xr.load_dataarray(path, engine="rasterio")
    raster /= 4
    raster.rio.to_raster(path, dtype=dtype)
    assert read_value_and_origin(path) == (expected, 0)


@pytest.mark.parametrize("chunks", [None, 20])
@pytest.mark.parametrize("name", ["b.tif", "b.zarr"])
@pytest.mark.parametrize(
    "open_raster",
    [partial(xr.open_dataarray, engine="rasterio"), partial(rioxarray.open_rasterio, masked=True)],
    ids=["xarray", "rioxarray"],
)
def test_fraction_is_refused_in_an_inherited_dtype(tmp_path, open_raster, name, chunks):
    make_raster(12).rio.write_nodata(0).rio.to_raster(tmp_path / "a.tif")
    raster = open_raster(tmp_path / "a.tif", chunks=chunks)
    write = raster.rio.to_raster if name == "b.tif" else partial(raster.to_zarr, mode="w")
    raster /= 4
    write(tmp_path / name)
    raster /= 4
    with pytest.raises(ValueError, match=r"0\.75, which cannot be stored"):
        write(tmp_path / name)


@pytest.mark.xfail(strict=True, raises=ValueError, reason="rioxarray has recorded the same string")
def test_fraction_is_rounded_if_the_program_names_the_dtype_of_the_raster_again(tmp_path):
    make_raster(7).rio.write_nodata(0).rio.to_raster(path := tmp_path / "a.tif")
    raster = xr.load_dataarray(path, engine="rasterio")
    raster /= 4
    raster.encoding["dtype"] = "uint8"
    raster.rio.to_raster(path)
    assert read_value_and_origin(path) == (2, 0)


def test_packed_variables_of_a_dataset_keep_their_values(tmp_path):
    (raster := make_raster(7, "f8")).encoding.update(PACKING)
    xr.Dataset({"u": raster, "v": raster}).rio.to_raster(tmp_path / "a.tif")
    assert read_value_and_origin(tmp_path / "a.tif") == (7, 0)


@pytest.mark.parametrize("is_truncated", [False, True])
def test_damage_that_gdal_does_not_report_is_detected(tmp_path, monkeypatch, is_truncated):
    make_raster(1).rio.to_raster(path := tmp_path / "a.tif")
    old_files, write_raster = read_files(tmp_path), rioxarray.raster_writer.RasterioWriter.to_raster

    def write_and_damage(writer, **options):
        write_raster(writer, **options)
        data = writer.raster_path.read_bytes()
        writer.raster_path.write_bytes(
            data[:-800] if is_truncated else data.replace(b"\2" * 800, bytes(800), 1)
        )

    monkeypatch.setattr(rioxarray.raster_writer.RasterioWriter, "to_raster", write_and_damage)
    with pytest.raises(OSError):
        make_raster(2).rio.to_raster(path)
    assert read_files(tmp_path) == old_files


def test_deferred_write_keeps_the_old_file_until_it_is_computed(tmp_path):
    make_raster(1).rio.to_raster(path := tmp_path / "a.tif")
    raster = make_raster(2).chunk(y=10, chunked_array_type="dask")
    pending = raster.rio.to_raster(path, lock=threading.Lock(), compute=False)
    assert read_value_and_origin(path) == (1, 0)
    dask.compute(pending.persist())
    assert read_value_and_origin(path) == (2, 0)


@pytest.mark.parametrize(("suffix", "driver"), [(".png", "PNG"), (".img", "ENVI")])
def test_link_and_its_target_both_get_the_sidecar_files(tmp_path, suffix, driver):
    (tmp_path / "archive").mkdir()
    make_raster(1).rio.to_raster(target := tmp_path / f"archive/2020{suffix}", driver=driver)
    (link := tmp_path / f"latest{suffix}").symlink_to(target)
    make_raster(2, "uint16", origin=100).rio.to_raster(link, driver=driver)
    assert read_value_and_origin(link) == read_value_and_origin(target) == (2, 100)


def test_interrupt_does_not_separate_a_raster_from_its_sidecar_file(tmp_path):
    make_raster(1).rio.to_raster(path := tmp_path / "a.png")
    with interrupt_after_first_rename():
        make_raster(2, origin=100).rio.to_raster(path)
    assert read_value_and_origin(path) == (2, 100)


def test_failed_write_to_a_virtual_file_system_keeps_the_old_raster(tmp_path):
    make_raster(7).rio.to_raster(path := f"/vsimem/{tmp_path.name}.tif")
    with pytest.raises(ValueError, match="cannot be stored"):
        make_raster(300, "f8").rio.to_raster(path, dtype="uint8")
    assert read_value_and_origin(path) == (7, 0)


def test_virtual_file_system_gets_the_sidecar_files_of_the_new_raster_only(tmp_path):
    make_raster(1, origin=100).rio.to_raster(path := f"/vsimem/{tmp_path.name}", driver="PNG")
    assert read_value_and_origin(path) == (1, 100)
    make_raster(2).rio.to_raster(path, driver="GTiff")
    assert read_value_and_origin(path) == (2, 0)


def test_memory_file_is_written_by_its_name(tmp_path):
    with rasterio.MemoryFile() as file:
        make_raster(1).rio.to_raster(file.name)
        make_raster(2).rio.to_raster(file.name, append_subdataset=True)
        (path := tmp_path / "a.tif").write_bytes(file.read())
    assert [read_value_and_origin(f"GTIFF_DIR:{index}:{path}")[0] for index in (1, 2)] == [1, 2]


@pytest.mark.long
def test_refused_upload_keeps_the_old_raster(tmp_path, monkeypatch):
    objects = {}

    class ObjectHandler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def handle_request(self):
            data, status = self.rfile.read(int(self.headers.get("Content-Length", 0))), 404
            if self.command == "PUT":
                status = 200 if objects.setdefault(self.path, data) == data else 403
            elif self.command == "DELETE":
                objects.pop(self.path, None)
            self.send_response(status)
            self.send_header("Content-Length", "0")
            self.end_headers()

        do_DELETE = do_GET = do_HEAD = do_PUT = handle_request

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), ObjectHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        variables = {"ACCESS_KEY_ID": "dummy", "SECRET_ACCESS_KEY": "dummy", "EC2_METADATA_DISABLED": "true"}
        variables |= {
            "S3_ENDPOINT": f"127.0.0.1:{server.server_port}",
            "HTTPS": "NO",
            "VIRTUAL_HOSTING": "NO",
        }
        for name, value in variables.items():
            monkeypatch.setenv(f"AWS_{name}", value)
        try:
            make_raster(1).rio.to_raster(url := "s3://bucket/a.tif", driver="COG")
            with pytest.raises(ValueError, match="cannot be stored"):
                make_raster(300, "f8").rio.to_raster(url, driver="COG", dtype="uint8")
            with pytest.raises(OSError, match="cannot write"):
                make_raster(2).rio.to_raster(url, driver="COG")
        finally:
            server.shutdown()
    (path := tmp_path / "a.tif").write_bytes(objects["/bucket/a.tif"])
    assert read_value_and_origin(path) == (1, 0)


def test_envi_header_names_the_published_file(tmp_path):
    make_raster(7).assign_attrs(units="K").rio.to_raster(path := tmp_path / "a.img", driver="ENVI")
    with rioxarray.open_rasterio(path) as raster:
        assert (raster.attrs["description"], raster.attrs["units"]) == (str(path), "K")


@pytest.mark.parametrize("is_virtual", [False, True])
def test_georeferencing_files_of_the_replaced_raster_are_removed(tmp_path, is_virtual):
    directory = f"/vsimem/{tmp_path.name}" if is_virtual else tmp_path
    make_raster(1).rio.to_raster(path := f"{directory}/a.asc", driver="AAIGrid")
    make_raster(2).drop_vars("spatial_ref").drop_encoding().drop_attrs().rio.to_raster(path, driver="AAIGrid")
    with rasterio.open(path) as dataset:
        assert dataset.crs is None
    make_raster(1).rio.to_raster(path := f"{directory}/b.tif", tfw="YES", profile="BASELINE")
    make_raster(2, origin=100).rio.to_raster(path)
    with rasterio.open(path, GEOREF_SOURCES="WORLDFILE,INTERNAL") as dataset:
        assert dataset.bounds.left == 100


def test_source_of_a_replaced_vrt_is_kept(tmp_path):
    make_raster(1).rio.to_raster(source_path := tmp_path / "a.tif")
    rasterio.shutil.copy(source_path, path := tmp_path / "a.vrt", driver="VRT")
    make_raster(2).rio.to_raster(path, driver="GTiff")
    assert [read_value_and_origin(item)[0] for item in (source_path, path)] == [1, 2]


def test_deferred_write_of_an_array_can_be_computed(tmp_path):
    pending = make_raster(7).chunk().rio.to_raster(tmp_path / "a.tif", lock=threading.Lock(), compute=False)
    pending.compute()
    assert read_value_and_origin(tmp_path / "a.tif") == (7, 0)


def test_raster_in_memory_can_be_chunked():
    with rasterio.MemoryFile() as file:
        make_raster(7).rio.to_raster(file.name)
        with file.open() as dataset:
            for source in (dataset, file.name):
                assert rioxarray.open_rasterio(source, chunks={"x": 20}).mean().item() == 7


@pytest.mark.parametrize("dtype", ["int32", "float32"])
def test_integer_scale_factor_with_nodata_is_accepted(tmp_path, dtype):
    raster = make_raster(20, dtype)
    raster.encoding.update(dtype="int16", scale_factor=10, _FillValue=-999)
    raster.rio.to_raster(path := tmp_path / "a.tif")
    assert read_value_and_origin(path) == (20, 0)


def test_copy_of_a_jpeg_raster_is_accepted(tmp_path):
    (raster := make_raster(0)).values[:] = np.random.default_rng(0).integers(200, size=(40, 40))
    raster.rio.to_raster(tmp_path / "a.tif", compress="jpeg", jpeg_quality=95)
    with rioxarray.open_rasterio(tmp_path / "a.tif", chunks=True) as opened:
        opened.rio.to_raster(tmp_path / "b.tif")


def test_packing_without_a_dtype_is_checked_in_the_dtype_of_the_data(tmp_path):
    (raster := make_raster(20, "float32")).encoding.update(scale_factor=0.5, add_offset=100.0)
    raster.rio.to_raster(path := tmp_path / "a.tif")
    (raster := make_raster(200)).encoding.update(scale_factor=0.5)
    with pytest.raises(ValueError, match="cannot be stored"):
        raster.rio.to_raster(path)
    assert read_value_and_origin(path) == (20, 0)


def test_open_empty_file_reads_the_raster_that_is_written_to_its_name(tmp_path):
    with open(path := tmp_path / "a.tif", "w+b") as file:
        make_raster(1).rio.to_raster(path)
        assert file.read() == path.read_bytes()


def test_band_scales_are_stored_only_with_packed_values(tmp_path):
    counts = xr.concat([make_raster(100, "int16")] * 2, "band")
    counts.encoding.update(scales=(0.25, 0.5), offsets=(273.0, 0.0))
    counts.rio.to_raster(tmp_path / "counts.tif")
    with rioxarray.open_rasterio(tmp_path / "counts.tif", mask_and_scale=True) as unpacked:
        unpacked.rio.to_raster(tmp_path / "unpacked.tif")
        unpacked.copy(data=unpacked.values.astype("int16")).rio.to_raster(tmp_path / "rounded.tif")
    dataset = xr.Dataset({"a": make_raster(298, "int16"), "b": make_raster(50, "int16")})
    for variable in dataset.values():
        variable.encoding["scale_factor"] = 2.0
    dataset.rio.to_raster(tmp_path / "dataset.tif")
    for path in tmp_path.glob("*.tif"):
        with rioxarray.open_rasterio(path, mask_and_scale=True) as stored:
            assert stored.values[:, 0, 0].tolist() == [298, 50], path


@pytest.mark.parametrize("name", ["a.kml", "a.kmz"])
def test_kml_overlay_is_written_and_replaced(tmp_path, name):
    for value in (10, 20):
        raster = make_raster(value).rio.write_crs(4326).chunk()
        raster.rio.to_raster(tmp_path / name, driver="KMLSUPEROVERLAY", format="PNG")
        assert read_value_and_origin(tmp_path / name) == (value, 0)
    assert not list(tmp_path.rglob(".*"))


@pytest.mark.parametrize("other_name", ["0/notes", "0/0/notes", "0", "0/0/0.png/notes"])
def test_tiles_of_a_kml_overlay_keep_unrelated_files(tmp_path, other_name):
    (other_path := tmp_path / other_name).parent.mkdir(parents=True, exist_ok=True)
    other_path.write_text("unrelated")
    write_raster, old_files = make_raster(10).rio.write_crs(4326).rio.to_raster, read_files(tmp_path)
    if other_name in ("0", "0/0/0.png/notes"):
        with pytest.raises(FileExistsError, match="the raster needs a"):
            write_raster(tmp_path / "a.kml", driver="KMLSUPEROVERLAY", format="PNG")
        assert read_files(tmp_path) == old_files
    else:
        write_raster(tmp_path / "a.kml", driver="KMLSUPEROVERLAY", format="PNG")
        assert read_value_and_origin(tmp_path / "a.kml") == (10, 0)
    assert other_path.read_text() == "unrelated"


@pytest.mark.parametrize("dtype", [None, "uint8", "int16", "float32"])
@pytest.mark.parametrize("attributes", [{}, {"_FillValue": np.int8(-1), "scale_factor": 0.5}])
def test_unsigned_bytes_keep_their_values(tmp_path, dtype, attributes):
    stored = make_raster(-56, "int8").assign_attrs(_Unsigned="true", **attributes)
    stored[0, 0] = -1
    raster = xr.decode_cf(stored.to_dataset(name="v")).v
    raster.chunk().rio.to_raster(path := tmp_path / "a.tif", dtype=dtype)
    np.testing.assert_array_equal(xr.load_dataarray(path, engine="rasterio")[0], raster)
    raster.rio.to_raster(path, dtype=dtype)
    assert raster.encoding["_Unsigned"] == "true"


@pytest.mark.parametrize("dtype", ["int16", "int32", "float32"])
@pytest.mark.parametrize("encoding", [{}, {"_Unsigned": "true"}, {"scale_factor": 0.5}])
def test_nodata_may_fit_only_the_requested_dtype(tmp_path, dtype, encoding):
    raster = make_raster(3, "float32")
    raster[0, 0] = np.nan
    raster.encoding.update(encoding, dtype="uint16", rasterio_dtype="uint16")
    raster.rio.write_nodata(-9999, encoded=True).chunk().rio.to_raster(tmp_path / "a.tif", dtype=dtype)
    np.testing.assert_array_equal(xr.load_dataarray(tmp_path / "a.tif", engine="rasterio")[0], raster)
