"""Tasks read and write the variables of NetCDF-4 files. The NetCDF library checks the results."""

import io
import os

import netCDF4
import numpy as np
import pytest
import xarray as xr

import reorder as ro
from reorder.errors import CorruptSourceError
from reorder.files import netcdf_sinks
from reorder.xarray.compat.writing import netcdf_writer

pytest.importorskip("h5py")

VALUES = np.random.default_rng(0).normal(280, 9, (11, 7, 10)).astype(np.float32)
VALUES[:4, :5] = np.nan
DIMS = ("time", "y", "x")


@pytest.fixture(scope="module")
def client():
    with (
        ro.LocalCluster(nodes=2, executors_per_node=1) as cluster,
        ro.connect(cluster, min_block_elements=1) as client,
    ):
        yield client


@pytest.fixture(autouse=True)
def small_limits(client, monkeypatch):
    monkeypatch.setattr(netcdf_writer, "MIN_TASK_WRITE_BYTES", 1)
    monkeypatch.setattr(netcdf_sinks, "MIN_RUN_BYTES", 16)


def describe_file(path):
    with netCDF4.Dataset(path) as file:
        file.set_auto_maskandscale(False)
        return {
            name: (
                item.dimensions,
                item.dtype,
                item.chunking(),
                item.filters(),
                str(vars(item)),
                item[...].tobytes(),
            )
            for name, item in file.variables.items()
        }


@pytest.mark.parametrize(
    ("chunks", "encoding", "options", "is_gathered"),
    [
        ({"time": 3}, {}, {}, False),
        ({"y": 3, "x": 5}, {}, {"format": "NETCDF4_CLASSIC"}, False),
        ({"x": 2}, {"dtype": "int16", "scale_factor": 0.1, "_FillValue": -1}, {}, False),
        ({"time": 3}, {}, {"unlimited_dims": ["time"]}, False),
        ({"time": 4}, {"zlib": True, "chunksizes": (2, 4, 3)}, {}, False),
        ({"x": 4}, {"zlib": True, "shuffle": False, "dtype": "f8"}, {"unlimited_dims": ["time"]}, False),
        ({"time": 4}, {"zlib": True, "fletcher32": True}, {}, True),
        ({"time": 4}, {"least_significant_digit": 1}, {}, True),
        ({"time": 4}, {"significant_digits": 2}, {}, True),
        ({"time": 4}, {}, {"format": "NETCDF3_64BIT"}, True),
    ],
)
def test_file_equals_that_of_numpy(client, tmp_path, chunks, encoding, options, is_gathered):
    dataset = xr.Dataset({"t": (DIMS, VALUES), "u": (DIMS[::-1], VALUES.T + 1)}, {"x": np.arange(10.0)})
    options = {**options, "encoding": {"t": encoding}}
    dataset.to_netcdf(tmp_path / "expected.nc", **options)
    bytes_gathered = client.get_stats()["bytes_gathered"]
    dataset.chunk(chunks).to_netcdf(tmp_path / "actual.nc", **options)
    assert (client.get_stats()["bytes_gathered"] > bytes_gathered) == is_gathered
    assert describe_file(tmp_path / "actual.nc") == describe_file(tmp_path / "expected.nc")
    opened, expected = (
        xr.open_dataset(tmp_path / "actual.nc", chunks={}),
        xr.load_dataset(tmp_path / "expected.nc"),
    )
    for indexers in ({}, {"time": slice(1, None, 3), "x": 7}):
        xr.testing.assert_identical(opened.isel(indexers).compute(), expected.isel(indexers))


def test_groups_and_deferred_values_are_written(tmp_path):
    def scale_values(factor):
        """The variable has the name of a dimension, so HDF5 knows it by another."""
        return xr.Dataset({"x": (DIMS, ro.asarray(VALUES, chunks=(3, 7, 10)) * factor)})

    path = tmp_path / "a.nc"
    xr.save_mfdataset([scale_values(1), scale_values(2)], [path] * 2, "a", groups=["a", "a/b"])
    pending = scale_values(3).to_netcdf(path, mode="a", group="c", compute=False)
    assert np.isnan(xr.load_dataset(path, group="c")["x"]).all()
    pending.compute()
    for factor, group in enumerate(["a", "a/b", "c"], 1):
        np.testing.assert_array_equal(xr.open_dataset(path, group=group, chunks={})["x"], VALUES * factor)


def test_late_task_cannot_reach_the_published_file(tmp_path, monkeypatch):
    finish_file, late_files = netcdf_sinks._StagedFile.finish_file, []

    def open_and_finish(staged):
        os.mkdir(f"{staged._writers_directory}/late")
        late_files.append(os.open(staged._path, os.O_WRONLY))
        finish_file(staged)

    monkeypatch.setattr(netcdf_sinks._StagedFile, "finish_file", open_and_finish)
    xr.DataArray(VALUES, dims=DIMS, name="t").chunk(time=3).to_netcdf(tmp_path / "a.nc")
    with open(late_files[0], "wb") as file:
        file.write(bytes(20_000))
    np.testing.assert_array_equal(xr.load_dataarray(tmp_path / "a.nc"), VALUES)


def test_absent_chunks_and_short_variables_read_as_in_netcdf(tmp_path):
    with netCDF4.Dataset(path := tmp_path / "a.nc", "w") as file:
        file.createDimension("time", None)
        file.createDimension("x", 10)
        for name, stop in (("long", 11), ("short", 5)):
            variable = file.createVariable(
                name, ">f4", ("time", "x"), "zlib", endian="big", chunksizes=(2, 4), fill_value=-1
            )
            variable[3:stop, 5:] = VALUES[3:stop, 6, 5:]
    xr.testing.assert_identical(xr.open_dataset(path, chunks={}).compute(), xr.load_dataset(path))


def test_damaged_chunk_names_the_file(tmp_path):
    xr.DataArray(VALUES, dims=DIMS, name="t").to_netcdf(
        path := tmp_path / "a.nc", encoding={"t": {"zlib": True}}
    )
    path.write_bytes(path.read_bytes()[:-100] + bytes(100))
    with pytest.raises(CorruptSourceError, match=r"a\.nc"):
        xr.open_dataset(path, chunks={}).t.sum().item()


def test_truncated_classic_file_is_refused(tmp_path):
    xr.DataArray(VALUES, dims=DIMS, name="t").to_netcdf(path := tmp_path / "a.nc", format="NETCDF3_CLASSIC")
    os.truncate(path, 2000)
    with pytest.raises(CorruptSourceError, match=r"a\.nc: the file is truncated"):
        xr.open_dataset(path, chunks={}).t.sum().item()


@pytest.mark.parametrize("file_format", ["NETCDF3_CLASSIC", "NETCDF4"])
def test_open_file_of_the_client_is_loaded(tmp_path, file_format):
    pytest.importorskip("scipy" if file_format == "NETCDF3_CLASSIC" else "h5netcdf")
    xr.DataArray(VALUES, dims=DIMS, name="t").to_netcdf(path := tmp_path / "a.nc", format=file_format)
    with path.open("rb") as file, netCDF4.Dataset(path) as dataset:
        for source in (file, io.BytesIO(path.read_bytes()), xr.backends.NetCDF4DataStore(dataset)):
            np.testing.assert_array_equal(xr.open_dataset(source, chunks={}).t, VALUES)


def test_client_of_a_file_server_has_no_cached_page_when_tasks_write(tmp_path, monkeypatch):
    """NFS would extend the write of a task on this host over the bytes of another host."""
    events, run_tasks = [], netcdf_sinks.run_staging_tasks
    monkeypatch.setattr(netcdf_sinks, "is_network_path", lambda path: True)
    monkeypatch.setattr(os, "posix_fadvise", lambda descriptor, *args: events.append(args))
    monkeypatch.setattr(netcdf_sinks, "run_staging_tasks", lambda *args: events.append(run_tasks(*args)))
    xr.Dataset({"t": (DIMS, VALUES)}).chunk(time=3).to_netcdf(tmp_path / "a.nc")
    assert events == [(0, 0, os.POSIX_FADV_DONTNEED), []]
    np.testing.assert_array_equal(xr.load_dataset(tmp_path / "a.nc").t, VALUES)
