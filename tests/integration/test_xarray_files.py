"""Lazy opening of datasets, and the atomic and plain writers."""

import os

import numpy as np
import pytest
import xarray as xr
import zarr

import reorder as ro
from reorder.errors import CorruptSourceError, SourceChangedError

pytestmark = [
    pytest.mark.usefixtures("client"),
    pytest.mark.filterwarnings("ignore::zarr.errors.ZarrUserWarning"),
    pytest.mark.filterwarnings("ignore::zarr.errors.UnstableSpecificationWarning"),
]

PACKING = {"dtype": "int16", "scale_factor": 0.25, "add_offset": 280.0, "_FillValue": -32768}
FORMATS = ["zarr2", "zarr3", "NETCDF3_64BIT", "NETCDF4"]


def make_dataset(start=0, stop=30):
    time = xr.date_range("2000-01-01", periods=101, freq="10D", calendar="360_day", use_cftime=True)
    values = 280 + np.random.default_rng(0).integers(-40, 40, size=(100, 6, 5)) / 4
    values[:, 1, 1] = np.nan
    dataset = xr.Dataset(
        {
            "t": (("time", "y", "x"), values),
            "time_bnds": (("time", "bounds"), np.stack([time[:-1], time[1:]], axis=1)),
        },
        {"time": ("time", time[:-1], {"bounds": "time_bnds"}), "y": np.arange(6.0)},
    )
    dataset.time.encoding["units"] = "days since 2000-01-01"
    return dataset.isel(time=slice(start, stop))


def write_file(dataset, path, file_format, **encoding):
    if file_format.startswith("zarr"):
        dataset.to_zarr(
            path, zarr_format=int(file_format[-1]), encoding={"t": {"chunks": (7, 4, 5), **encoding}}
        )
    else:
        dataset.to_netcdf(path, format=file_format, encoding={"t": encoding})


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def load_store(path, **options):
    return xr.open_zarr(path, chunks=None, **options).load()


@pytest.mark.long_except("NETCDF4", "zarr3")
@pytest.mark.parametrize("file_format", FORMATS)
def test_open_is_lazy_and_decodes(client, tmp_path, file_format):
    paths = [tmp_path / f"part{index}" for index in range(3)]
    for index, path in enumerate(paths):
        write_file(make_dataset(30 * index, 30 * index + 30), path, file_format, **PACKING)
    engine = "zarr" if file_format.startswith("zarr") else "netcdf4"
    with xr.open_mfdataset(paths, engine=engine, parallel=True, data_vars="minimal") as dataset:
        client.sync()
        assert client.get_stats()["bytes_read"] == client.get_stats()["bytes_stored"] == 0
        assert isinstance(dataset.t.data, ro.Array)
        xr.testing.assert_identical(dataset.persist().compute(), make_dataset(0, 90))
    with xr.open_dataset(paths[0], engine=engine) as dataset:
        selection = {"time": slice(25, 2, -3), "y": [4, 0], "x": 2}
        xr.testing.assert_equal(dataset.t.isel(selection).chunk(time=3) + 0, make_dataset().t.isel(selection))


@pytest.mark.parametrize("file_format", ["zarr3", "NETCDF4"])
def test_replaced_file_is_named(tmp_path, file_format):
    write_file(make_dataset(), tmp_path / "data", file_format, **PACKING)
    write_file(make_dataset(30, 60), tmp_path / "other", file_format, **PACKING)
    dataset = xr.open_dataset(tmp_path / "data", chunks={}, engine="zarr" if file_format == "zarr3" else None)
    os.rename(tmp_path / "data", tmp_path / "moved")
    with pytest.raises(SourceChangedError, match=r"/data.* was removed"):
        dataset.t.mean()
    os.rename(tmp_path / "other", tmp_path / "data")
    with pytest.raises(SourceChangedError, match=r"/data.* was modified"):
        dataset.t.mean()


def test_corrupt_netcdf_chunk_is_named(tmp_path):
    values = np.random.default_rng(0).random((100, 1000))
    path = tmp_path / "damaged.nc"
    xr.DataArray(values, name="t").to_netcdf(path, encoding={"t": {"zlib": True, "chunksizes": (10, 1000)}})
    with path.open("r+b") as file:
        file.seek(path.stat().st_size // 2)
        file.write(bytes(1000))
    with pytest.raises(CorruptSourceError, match=r"damaged\.nc") as caught:
        xr.open_dataset(path, chunks={}).t.sum()
    assert ro.get_fault(caught.value).filename == __file__


@pytest.mark.long_except("3")
@pytest.mark.parametrize("zarr_format", [2, 3])
def test_overwrite_append_and_region(tmp_path, zarr_format):
    path = tmp_path / "store"
    irregular = make_dataset().chunk(time=(3, 11, 7, 9), y=4)
    irregular.reorder.to_zarr(path, zarr_format=zarr_format, encoding={"t": PACKING})
    assert zarr.open_array(path / "t").dtype == np.int16
    with pytest.raises(FileExistsError, match="overwrite=True"):
        irregular.reorder.to_zarr(path)
    opened = xr.open_zarr(path)
    make_dataset(30, 55).chunk(time=4).reorder.to_zarr(path, append_dim="time")
    expected = make_dataset(0, 55)
    xr.testing.assert_identical(load_store(path), expected)
    patch = expected[["t"]].isel(time=slice(5, 40), y=slice(1, 5)) + 1
    patch.chunk(time=6).reorder.to_zarr(path, region="auto")
    expected.t[5:40, 1:5] += 1
    xr.testing.assert_identical(load_store(path), expected)
    xr.open_zarr(path).isel(time=slice(1, None)).reorder.to_zarr(path, overwrite=True)
    xr.testing.assert_identical(load_store(path), expected.isel(time=slice(1, None)))
    xr.testing.assert_identical(opened.compute(), make_dataset())
    assert os.listdir(tmp_path) == ["store"]


def test_groups_and_many_tiles(tmp_path):
    dataset = make_dataset(0, 100)
    dataset.chunk(time=1, y=2).reorder.to_zarr(tmp_path / "store", group="a")
    dataset.chunk(time=50).reorder.to_zarr(tmp_path / "store", group="b", overwrite=True)
    assert zarr.open_array(tmp_path / "store/a/t").shards is not None
    for group in "ab":
        xr.testing.assert_identical(load_store(tmp_path / "store", group=group), dataset)


@pytest.mark.parametrize("options", [{"overwrite": True}, {"append_dim": "time"}])
def test_failed_write_leaves_the_store_and_a_retry_writes_once(tmp_path, options):
    write_file(make_dataset(30, 60), tmp_path / "source", "zarr3")
    write_file(make_dataset(), tmp_path / "target", "zarr3")
    chunk_path = tmp_path / "source/t/c/2/1/0"
    chunk_bytes = chunk_path.read_bytes()
    chunk_path.write_bytes(b"garbage")
    before = read_files(tmp_path)
    with pytest.raises(CorruptSourceError, match="source/t/c/2/1/0"):
        xr.open_zarr(tmp_path / "source").reorder.to_zarr(tmp_path / "target", **options)
    assert read_files(tmp_path) == before
    chunk_path.write_bytes(chunk_bytes)
    xr.open_zarr(tmp_path / "source").reorder.to_zarr(tmp_path / "target", **options)
    xr.testing.assert_identical(
        load_store(tmp_path / "target"), make_dataset(30 * ("overwrite" in options), 60)
    )


WRITERS = {
    "atomic_zarr": lambda data, directory: data.reorder.to_zarr(directory / "store", overwrite=True),
    "atomic_netcdf": lambda data, directory: data.reorder.to_netcdf(directory / "file.nc"),
    "plain_zarr": lambda data, directory: data.to_zarr(directory / "store", mode="w"),
    "plain_netcdf": lambda data, directory: data.to_netcdf(directory / "file.nc"),
    "array": lambda data, directory: ro.to_zarr(data.t.data, directory / "store", overwrite=True),
}


@pytest.mark.parametrize("writer", WRITERS)
def test_write_after_a_failing_launch_has_no_effect(tmp_path, writer):
    write_file(make_dataset(), tmp_path / "store", "zarr3")
    write_file(make_dataset(), tmp_path / "file.nc", "NETCDF4")
    before, data = read_files(tmp_path), make_dataset(30, 60).chunk(time=7)
    with pytest.raises(ZeroDivisionError), ro.deferred():
        ro.map_blocks(lambda tile: 1 // 0, data.t.data, dtype=float)
        WRITERS[writer](data, tmp_path)
    assert read_files(tmp_path) == before


@pytest.mark.parametrize("writer", ["atomic_zarr", "atomic_netcdf", "plain_zarr", "plain_netcdf"])
def test_a_file_can_be_overwritten_with_a_view_of_itself(client, tmp_path, writer):
    path, file_format = (
        (tmp_path / "store", "zarr3") if "zarr" in writer else (tmp_path / "file.nc", "NETCDF4")
    )
    engine = "zarr" if "zarr" in writer else None
    write_file(make_dataset(), path, file_format, **PACKING)
    with xr.open_dataset(path, engine=engine, chunks={}) as dataset:
        flipped = dataset.isel(y=slice(None, None, -1))
    client.max_gather_bytes = 2000
    WRITERS[writer](flipped, tmp_path)
    xr.testing.assert_identical(
        xr.load_dataset(path, engine=engine), make_dataset().isel(y=slice(None, None, -1))
    )


def test_plain_writer_initializes_a_store_and_fills_regions(tmp_path):
    local = make_dataset()[["t"]]
    dataset = local.chunk(time=10)
    pending = dataset.to_zarr(tmp_path / "store", compute=False)
    assert load_store(tmp_path / "store").t.isnull().all()
    dataset.isel(time=slice(10, 20)).to_zarr(tmp_path / "store", region="auto")
    xr.testing.assert_equal(
        load_store(tmp_path / "store").dropna("time", how="all"), local.isel(time=slice(10, 20))
    )
    pending.compute()
    xr.testing.assert_equal(load_store(tmp_path / "store"), local)


def test_writers_refuse_other_directories(tmp_path):
    (tmp_path / "paper.tex").write_text("text")
    dataset = make_dataset().chunk()
    with pytest.raises(FileExistsError, match="not a Zarr store"):
        dataset.reorder.to_zarr(tmp_path, overwrite=True)
    with pytest.raises(FileExistsError, match="not a regular file"):
        dataset.reorder.to_netcdf(tmp_path)
    with pytest.raises(FileNotFoundError, match="cannot be appended"):
        dataset.reorder.to_zarr(tmp_path / "absent", append_dim="time")
    assert os.listdir(tmp_path) == ["paper.tex"]


@pytest.mark.parametrize("writer", ["atomic_zarr", "atomic_netcdf", "plain_zarr", "plain_netcdf"])
@pytest.mark.filterwarnings("ignore:Variable time has datetime type and a bounds variable")
def test_360_day_calendar_and_bounds_survive_resampling(sample_data, tmp_path, writer):
    path = sample_data / "A1B_north_america.nc"
    WRITERS[writer](xr.open_dataset(path, chunks="auto").resample(time="10YS").mean(), tmp_path)
    (written,) = tmp_path.iterdir()
    actual = xr.load_dataset(written, engine="zarr" if "zarr" in writer else None)
    assert actual.time.dt.calendar == actual.time_bnds.dt.calendar == "360_day"
    xr.testing.assert_allclose(actual, xr.load_dataset(path).resample(time="10YS").mean())


def test_without_a_client_only_explicit_chunking_fails(client, tmp_path):
    write_file(make_dataset(), tmp_path / "store", "zarr3")
    client.close()
    xr.testing.assert_identical(xr.open_zarr(tmp_path / "store"), make_dataset())
    with pytest.raises(ro.ClusterError, match="no client is connected"):
        xr.open_zarr(tmp_path / "store", chunked_array_type="reorder")
