"""Files whose bytes need more than the direct readers and writers, and files that other programs use."""

import json
import os
import time
import types

import netCDF4
import numcodecs
import numpy as np
import pytest
import xarray as xr
import zarr

import reorder as ro
from reorder.errors import CorruptSourceError, SourceChangedError
from reorder.files.netcdf3_header import check_file_length
from reorder.files.posix import fingerprints

pytestmark = pytest.mark.usefixtures("client")

VALUES = np.arange(1.0, 49).reshape(8, 6)


@pytest.mark.parametrize("file_format", ["NETCDF3_CLASSIC", "NETCDF3_64BIT_OFFSET", "NETCDF3_64BIT_DATA"])
@pytest.mark.parametrize("record_variable_count", [0, 1, 2])
def test_classic_file_without_its_last_value_is_refused(tmp_path, file_format, record_variable_count):
    with netCDF4.Dataset(path := str(tmp_path / "a.nc"), "w", format=file_format) as file:
        file.history = "long " * 500
        file.createDimension("time", None)
        file.createDimension("x", 3)
        for index, dimensions in enumerate([("x",), *[("time", "x")] * record_variable_count]):
            variable = file.createVariable(f"v{index}", "i2", dimensions)
            variable.valid_range = np.int16([0, 9, 9])
            variable[:] = np.full((5, 3)[-len(dimensions) :], 7)
    with open(path, "rb") as file:
        data_end = file.read().rindex(b"\0\7") + 2
    os.truncate(path, data_end)
    check_file_length(path)
    os.truncate(path, data_end - 1)
    with pytest.raises(CorruptSourceError, match="truncated"):
        xr.open_dataset(path, engine="netcdf4", chunks={})


def test_type_that_hdf5_converts_is_read_by_hdf5(tmp_path):
    h5py = pytest.importorskip("h5py")
    with h5py.File(path := tmp_path / "a.h5", "w") as file:
        (stored_type := h5py.h5t.STD_I16LE.copy()).set_precision(10)
        file.create_dataset("t", (2,), h5py.Datatype(stored_type), chunks=(1,), compression="gzip")[:] = [
            -5,
            5,
        ]
    assert xr.open_dataset(path, engine="netcdf4", chunks={}).t.values.tolist() == [-5, 5]


@pytest.mark.parametrize("mode", ["a", "w"])
def test_file_that_is_open_for_writing_is_not_replaced(tmp_path, mode):
    xr.Dataset({"t": ("x", [1.0])}).to_netcdf(path := tmp_path / "a.nc")
    with netCDF4.Dataset(path, "a") as file:
        with pytest.raises(PermissionError, match="open for writing"):
            xr.Dataset({"u": ("x", [2.0])}).to_netcdf(path, mode=mode)
        file["t"][:] = 3
    assert xr.load_dataset(path).t.item() == 3


def test_deferred_netcdf_write_of_dates(tmp_path):
    dataset = xr.Dataset({"start": ("x", xr.date_range("2000", periods=4)), "t": ("x", np.arange(4.0))})
    dataset.chunk(x=2).to_netcdf(path := tmp_path / "a.nc", compute=False).compute()
    np.testing.assert_array_equal(xr.load_dataset(path).start, dataset.start)


def test_zarr_2_compressor_gets_the_dtype_of_the_array(tmp_path):
    encoding = {"t": {"compressors": [numcodecs.Quantize(2, "f8")]}}
    xr.Dataset({"t": (("time", "x"), VALUES)}).chunk(time=4).to_zarr(
        tmp_path, zarr_format=2, encoding=encoding
    )
    np.testing.assert_array_equal(zarr.open_array(tmp_path / "t"), VALUES)


def test_reference_store_detects_a_changed_target(tmp_path):
    VALUES.tofile(path := tmp_path / "values.bin")
    zarr.create_array(
        objects := {}, shape=(8, 6), chunks=(4, 6), dtype=float, compressors=None, zarr_format=2
    )
    references = {key: data.to_bytes().decode() for key, data in objects.items()}
    references |= {f"{index}.0": [str(path), index * 192, 192] for index in range(2)}
    (tmp_path / "references.json").write_text(json.dumps(references))
    options = {"fo": str(tmp_path / "references.json"), "remote_protocol": "file"}
    array = ro.from_zarr("reference://", storage_options=options)
    np.testing.assert_array_equal(array.compute(), VALUES)
    (-VALUES).tofile(path)
    with pytest.raises(SourceChangedError):
        array.compute()


def test_backend_that_calls_open_zarr_stays_lazy(client, tmp_path):
    class NestedBackend(xr.backends.BackendEntrypoint):
        def open_dataset(self, filename_or_obj, *, drop_variables=None):
            return xr.open_zarr(filename_or_obj)

    xr.Dataset({"t": (("time", "x"), VALUES)}).to_zarr(tmp_path, zarr_format=2)
    opened = xr.open_dataset(tmp_path, engine=NestedBackend, chunks={})
    assert client.get_stats()["bytes_gathered"] == 0
    np.testing.assert_array_equal(opened.t, VALUES)


def test_raster_can_replace_its_own_source(tmp_path):
    rioxarray = pytest.importorskip("rioxarray")
    raster = xr.DataArray(VALUES, {"y": np.arange(8.0)[::-1], "x": np.arange(6.0)}, ("y", "x"))
    raster.rio.write_crs(32610).rio.to_raster(path := tmp_path / "a.tif")
    opened = rioxarray.open_rasterio(path, chunks=4)
    (opened + 1).rio.to_raster(path)
    np.testing.assert_array_equal(opened[0], VALUES)
    np.testing.assert_array_equal(rioxarray.open_rasterio(path)[0], VALUES + 1)


@pytest.mark.parametrize(("name", "driver"), [("a.tif", "GTiff"), ("a.tif", "COG"), ("a.img", "ENVI")])
def test_failed_raster_write_keeps_the_old_files(tmp_path, name, driver):
    rioxarray = pytest.importorskip("rioxarray")
    raster = xr.DataArray(VALUES, {"y": np.arange(8.0)[::-1], "x": np.arange(6.0)}, ("y", "x"))
    raster.to_dataset(name="t").chunk(y=4).to_zarr(source := tmp_path / "source.zarr")
    (source / "t/c/1/0").write_bytes(b"garbage")
    (directory := tmp_path / "rasters").mkdir()
    raster.rio.to_raster(path := directory / name, driver=driver)
    old_files = {item: item.read_bytes() for item in directory.iterdir()}
    with pytest.raises(OSError, match="c/1/0"):
        xr.open_zarr(source).t.rio.to_raster(path, driver=driver)
    assert {item: item.read_bytes() for item in directory.iterdir()} == old_files
    (raster[:4] + 1).chunk().rio.to_raster(path, driver=driver)
    assert set(directory.iterdir()) == old_files.keys()
    np.testing.assert_array_equal(rioxarray.open_rasterio(path)[0], VALUES[:4] + 1)


def test_failed_append_of_a_subdataset_keeps_the_old_file(tmp_path):
    rioxarray = pytest.importorskip("rioxarray")
    raster = xr.DataArray(VALUES, {"y": np.arange(8.0)[::-1], "x": np.arange(6.0)}, ("y", "x"))
    raster.to_dataset(name="t").chunk(y=4).to_zarr(source := tmp_path / "source.zarr")
    (source / "t/c/1/0").write_bytes(b"garbage")
    raster.rio.to_raster(path := tmp_path / "a.tif")
    old_data = path.read_bytes()
    with pytest.raises(OSError, match="c/1/0"):
        xr.open_zarr(source).t.rio.to_raster(path, APPEND_SUBDATASET="YES")
    assert path.read_bytes() == old_data
    (raster + 1).chunk().rio.to_raster(path, APPEND_SUBDATASET="YES")
    for index in (0, 1):
        np.testing.assert_array_equal(
            rioxarray.open_rasterio(f"GTIFF_DIR:{index + 1}:{path}")[0], VALUES + index
        )


def test_opening_a_recent_file_waits_for_a_tick_of_a_late_server(tmp_path, monkeypatch):
    monkeypatch.setattr(fingerprints, "_is_network_mount", lambda device: True)
    (path := tmp_path / "a.nc").touch()
    os.utime(path, (int(time.time()) - 600,) * 2)
    opening_time = time.time_ns()
    with fingerprints.combine_clock_waits() as deadlines:
        fingerprints.take_fingerprint(str(path))
        deadline, deadlines[:] = max(deadlines), [0]
    assert deadline >= opening_time + 10**9


@pytest.mark.parametrize(
    ("offset_seconds", "layout"), [(-600, "plain"), (600, "plain"), (600, "many files"), (600, "link")]
)
def test_change_is_detected_whatever_the_clock_of_a_file_server(
    tmp_path, monkeypatch, offset_seconds, layout
):
    offset = offset_seconds * 10**9
    clock = types.SimpleNamespace(
        time_ns=lambda: time.time_ns() + offset,
        clock_gettime_ns=lambda clock_id: time.clock_gettime_ns(clock_id) + offset,
        monotonic_ns=time.monotonic_ns,
        sleep=time.sleep,
    )
    stored = zarr.create_array(tmp_path, data=VALUES, chunks=(4, 6))
    if layout == "many files":
        for index in range(10_001):
            (tmp_path / f"c/0/{index + 1}").touch()
    elif layout == "link":
        (tmp_path / "c/0").rename(tmp_path / "moved")
        (tmp_path / "c/0").symlink_to(tmp_path / "moved")
    with monkeypatch.context() as patch:
        patch.setattr(fingerprints, "time", clock)
        patch.setattr(fingerprints, "_is_network_mount", lambda device: True)
        array = ro.from_zarr(tmp_path)
    np.testing.assert_array_equal(array.compute(), VALUES)
    stored[4:] = 1
    with pytest.raises(SourceChangedError, match="c/1/0"):
        array.compute()
