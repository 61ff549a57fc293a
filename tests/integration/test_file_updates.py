"""Every route to a file is atomic and checked, and live arrays keep their values."""

import os
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import xarray as xr
import zarr
from xarray import save_mfdataset

import reorder as ro
from reorder.errors import CorruptSourceError, SourceChangedError
from reorder.files import zarr_transaction
from reorder.primitives.expressions import Source, iterate_leaves

pytestmark = [
    pytest.mark.usefixtures("client"),
    pytest.mark.filterwarnings("ignore::zarr.errors.ZarrUserWarning"),
    pytest.mark.filterwarnings("ignore::zarr.errors.UnstableSpecificationWarning"),
    pytest.mark.filterwarnings("ignore::xarray.SerializationWarning"),
    pytest.mark.filterwarnings("ignore:Times can't be serialized"),
]

PACKING = {"dtype": "int16", "scale_factor": 0.25, "add_offset": 100.0, "_FillValue": -32768}


def make_dataset(start=0, stop=6):
    values = np.arange(3.0 * start, 3 * stop).reshape(-1, 3)
    times = np.arange(start, stop).astype("M8[D]").astype("M8[ns]")
    return xr.Dataset({"t": (("time", "y"), values, {"units": "K"})}, {"time": times, "y": [0.1, 0.2, 0.3]})


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def load_store(path, **options):
    return xr.load_dataset(path, engine="zarr", **options)


def make_tree(dataset):
    return xr.DataTree.from_dict({"ocean": dataset})


ROUTES = {
    "overwrite": lambda data, path: data.to_zarr(path / "store", mode="w"),
    "data_array": lambda data, path: data.t.to_zarr(path / "store", mode="w"),
    "file_url": lambda data, path: data.to_zarr(f"file://{path}/store", mode="w"),
    "local_store": lambda data, path: data.to_zarr(zarr.storage.LocalStore(path / "store"), mode="w"),
    "group": lambda data, path: data.to_zarr(path / "store", group="new"),
    "new_variable": lambda data, path: data.rename(t="u").to_zarr(path / "store", mode="a"),
    "append": lambda data, path: data.to_zarr(path / "store", append_dim="time"),
    "region": lambda data, path: data.drop_vars("y").to_zarr(path / "store", region={"time": slice(6)}),
    "tree_zarr": lambda data, path: make_tree(data).to_zarr(path / "store", mode="w"),
    "new_store": lambda data, path: data.to_zarr(path / "new"),
    "netcdf": lambda data, path: data.to_netcdf(path / "file.nc"),
    "netcdf_update": lambda data, path: data.to_netcdf(path / "file.nc", mode="a"),
    "tree_netcdf": lambda data, path: make_tree(data).to_netcdf(path / "file.nc"),
    "many_files": lambda data, path: xr.save_mfdataset(
        [data.isel(time=[0]), data], [path / "file.nc", path / "b.nc"]
    ),
    "imported_function": lambda data, path: save_mfdataset([data], [path / "file.nc"]),
}


@pytest.mark.long
@pytest.mark.parametrize("route", ROUTES)
def test_failed_task_changes_no_file_and_live_arrays_survive_the_retry(tmp_path, route):
    (make_dataset() + 1).to_zarr(tmp_path / "source", encoding={"t": {"chunks": (2, 3)}})
    make_dataset().to_zarr(tmp_path / "store", encoding={"t": {"chunks": (4, 2)}})
    make_dataset().to_netcdf(tmp_path / "file.nc")
    readers = [xr.open_zarr(tmp_path / "store"), xr.open_dataset(tmp_path / "file.nc", chunks={})]
    chunk_path = tmp_path / "source/t/c/2/0"
    chunk_bytes = chunk_path.read_bytes()
    chunk_path.write_bytes(b"garbage")
    before = read_files(tmp_path)
    with pytest.raises(CorruptSourceError, match="source/t/c/2/0"):
        ROUTES[route](xr.open_zarr(tmp_path / "source"), tmp_path)
    assert read_files(tmp_path) == before
    chunk_path.write_bytes(chunk_bytes)
    before = read_files(tmp_path)
    ROUTES[route](xr.open_zarr(tmp_path / "source"), tmp_path)
    assert read_files(tmp_path) != before
    for reader in readers:
        xr.testing.assert_identical(reader.compute(), make_dataset())
    assert not list(tmp_path.rglob("*.reorder-*"))


INVALID_APPENDS = {
    "missing": (lambda data: data.drop_vars("t"), "same variables"),
    "extra": (lambda data: data.assign(u=data.t), "same variables"),
    "reversed": (lambda data: data.isel(y=[2, 1, 0]), "coordinate 'y' has the label 0.3"),
    "hours": (lambda data: data.assign_coords(time=data.time + np.timedelta64(6, "h")), "cannot be stored"),
    "numeric_times": (lambda data: data.assign_coords(time=[6, 7]), "dtype=int64"),
    "calendar": (
        lambda data: data.assign_coords(
            time=xr.date_range("1970-01-07", periods=2, calendar="noleap", use_cftime=True)
        ),
        "calendar='noleap'",
    ),
    "units": (lambda data: data.assign(t=data.t.assign_attrs(units="degC")), "units='degC'"),
    "overflow": (lambda data: data * 1000, "cannot be stored"),
    "infinity": (lambda data: data + np.inf, "value inf"),
    "fill_collision": (lambda data: data * 0 + 100 - 32768 / 4, "cannot be stored"),
}


@pytest.mark.parametrize("name", INVALID_APPENDS)
def test_append_that_would_corrupt_the_store_is_refused(tmp_path, name):
    make_dataset().to_zarr(tmp_path, encoding={"t": PACKING})
    before, (change, message) = read_files(tmp_path), INVALID_APPENDS[name]
    for data in (change(make_dataset(6, 8)), change(make_dataset(6, 8)).chunk()):
        with pytest.raises(ValueError, match=message):
            data.to_zarr(tmp_path, append_dim="time")
    assert read_files(tmp_path) == before


def test_append_rounds_to_the_stored_precision(tmp_path):
    make_dataset().to_zarr(tmp_path, encoding={"t": PACKING, "y": {"dtype": "float32"}})
    data = make_dataset(6, 8) + 0.1
    data.t[0, 0] = np.nan
    data.chunk().to_zarr(tmp_path, append_dim="time")
    np.testing.assert_array_equal(load_store(tmp_path).t[6:], data.t.round())


def test_update_must_agree_with_the_stored_labels_and_lengths(tmp_path):
    make_dataset().to_zarr(tmp_path / "store")
    make_dataset().to_netcdf(tmp_path / "file.nc")
    before, other = read_files(tmp_path), make_dataset().rename(t="u").chunk()
    for write, path in (
        (xr.Dataset.to_zarr, tmp_path / "store"),
        (xr.Dataset.to_netcdf, tmp_path / "file.nc"),
    ):
        with pytest.raises(ValueError, match="coordinate 'y'"):
            write(other.isel(y=[2, 1, 0]), path, mode="a")
        with pytest.raises(ValueError, match="dimension 'y' has length 2"):
            write(other.isel(y=[0, 1]).drop_vars("y"), path, mode="a")
    with pytest.raises(ValueError, match="coordinate 'time'"):
        make_dataset(0, 2).drop_vars("y").to_zarr(tmp_path / "store", region={"time": slice(2, 4)})
    assert read_files(tmp_path) == before
    xr.Dataset(coords={"y": [1.0, 2.0, 3.0]}).to_zarr(tmp_path / "store", mode="a")
    assert load_store(tmp_path / "store").y.values.tolist() == [1, 2, 3]


def test_netcdf_update_uses_the_stored_packing(tmp_path):
    make_dataset().to_netcdf(tmp_path / "file.nc", encoding={"t": PACKING})
    (make_dataset() + 0.5).chunk().to_netcdf(tmp_path / "file.nc", mode="a")
    xr.testing.assert_equal(xr.load_dataset(tmp_path / "file.nc"), make_dataset() + 0.5)


ONSETS = np.array(["2001-06-03", "NaT", "2003-06-11"], "M8[ns]")
DAYS = {"units": "days since 1950-01-01"}


@pytest.mark.parametrize(
    ("values", "encoding", "is_storable"),
    [
        (ONSETS, {}, True),
        (ONSETS, {**DAYS, "dtype": "int32", "_FillValue": -9999}, True),
        (ONSETS, {**DAYS, "dtype": "float32"}, True),
        (ONSETS - ONSETS[0], {"units": "days", "dtype": "int16", "_FillValue": -1}, True),
        (ONSETS[::2], {"units": "days since 1700-01-01", "dtype": "int16"}, False),
        (np.array([1.0, np.nan]), {"dtype": "int16"}, False),
        (np.array([1.0, 1e300]), {"dtype": "float32"}, False),
        (np.array([1, 300]), {"dtype": "int8"}, False),
        (np.array([1j, 2]), {"dtype": "float64"}, False),
        (np.array([200.0, np.nan]), {"dtype": "int8", "_Unsigned": "true", "_FillValue": -1}, True),
    ],
)
@pytest.mark.filterwarnings("ignore::numpy.exceptions.ComplexWarning")
def test_encoding_keeps_the_values_or_raises(tmp_path, values, encoding, is_storable):
    dataset = xr.Dataset({"v": ("x", values)})
    for index, data in enumerate((dataset, dataset.chunk(x=1))):
        path = tmp_path / f"{index}.nc"
        if is_storable:
            data.to_netcdf(path, encoding={"v": encoding})
            np.testing.assert_array_equal(xr.open_dataset(path, chunks={}).v, values)
        else:
            with pytest.raises((ValueError, OverflowError), match=r"cannot be stored|Not possible to cast"):
                data.to_netcdf(path, encoding={"v": encoding})
            assert not path.exists()


@pytest.mark.long_except("3")
@pytest.mark.parametrize("zarr_format", [2, 3])
def test_update_stores_only_what_it_changes_of_a_sparse_live_array(client, tmp_path, zarr_format):
    expected = make_dataset(0, 41)
    expected.t[4:8] = expected.t[:, 2] = np.nan
    expected.to_zarr(tmp_path, zarr_format=zarr_format, encoding={"t": {"chunks": (4, 1)}})
    opened = xr.open_zarr(tmp_path)
    untouched_inode = next((tmp_path / "t").rglob("0*" if zarr_format == 2 else "0/0")).stat().st_ino
    for start in (41, 45):
        make_dataset(start, start + 4).chunk().to_zarr(tmp_path, append_dim="time")
    make_dataset(5, 6).drop_vars("y").chunk().to_zarr(tmp_path, region={"time": slice(5, 6)})
    client.sync()
    assert client.get_stats()["bytes_stored"] <= 5 * 3 * 8
    xr.testing.assert_identical(opened.compute(), expected)
    assert untouched_inode in {path.stat().st_ino for path in tmp_path.rglob("*")}
    expected.t[5] = make_dataset().t[5]
    xr.testing.assert_identical(load_store(tmp_path), xr.concat([expected, make_dataset(41, 49)], "time"))


def test_empty_chunks_follow_the_option_and_remove_old_files(tmp_path):
    data = make_dataset().chunk(time=2)
    data.to_zarr(tmp_path)
    data.where(data.t < 6).to_zarr(tmp_path, mode="r+")
    assert [path.parent.name for path in (tmp_path / "t/c").glob("*/*")] == ["0"]
    xr.testing.assert_equal(load_store(tmp_path), make_dataset().where(make_dataset().t < 6))
    data.where(data.t < 6).to_zarr(tmp_path, mode="r+", write_empty_chunks=True)
    assert len(list((tmp_path / "t/c").glob("*/*"))) == 3


@pytest.mark.parametrize(("other_start", "is_conflict"), [(1, True), (4, False)])
def test_concurrent_region_writes_conflict_only_in_one_file(tmp_path, monkeypatch, other_start, is_conflict):
    expected = make_dataset().drop_vars("y")
    expected.to_zarr(tmp_path, encoding={"t": {"chunks": (2, 3)}})
    run_tasks = zarr_transaction.ZarrTransaction._run_tasks

    def write_row(start, is_chunked):
        data = -expected.isel(time=[start])
        (data.chunk() if is_chunked else data).to_zarr(tmp_path, region={"time": slice(start, start + 1)})
        expected.t[start] *= -1

    def launch_and_interleave(*args):
        monkeypatch.undo()
        results = run_tasks(*args)
        with ThreadPoolExecutor(1) as pool:
            pool.submit(write_row, other_start, is_chunked=False).result()
        return results

    monkeypatch.setattr(zarr_transaction.ZarrTransaction, "_run_tasks", launch_and_interleave)
    if is_conflict:
        with pytest.raises(FileExistsError, match="another writer"):
            write_row(0, is_chunked=True)
    else:
        write_row(0, is_chunked=True)
    xr.testing.assert_equal(load_store(tmp_path), expected)


@pytest.mark.parametrize("name", ["store.zarr", "file.nc"])
def test_deferred_write_is_a_separate_update_of_the_values_at_its_line(tmp_path, name):
    dask = pytest.importorskip("dask")
    data = make_dataset().chunk(time=4)
    write = data.to_zarr if name.endswith("zarr") else data.to_netcdf
    pending = write(tmp_path / name, compute=False, encoding={"t": PACKING})
    assert not (xr.load_dataset(tmp_path / name).t == make_dataset().t).any()
    data.t[0] = -1
    dask.compute(pending)
    xr.testing.assert_identical(xr.load_dataset(tmp_path / name), make_dataset())


def test_dask_backed_dataset_is_staged_too(tmp_path):
    pytest.importorskip("dask")
    make_dataset().to_zarr(tmp_path, encoding={"t": {"chunks": (2, 3), **PACKING}})
    opened, before = xr.open_zarr(tmp_path), read_files(tmp_path)
    with pytest.raises(ValueError, match="cannot be stored"):
        (make_dataset(6, 10) * 300).chunk(time=2, chunked_array_type="dask").to_zarr(
            tmp_path, append_dim="time"
        )
    assert read_files(tmp_path) == before
    (make_dataset() + 1).chunk(time=2, chunked_array_type="dask").to_zarr(tmp_path, mode="r+")
    xr.testing.assert_equal(load_store(tmp_path), make_dataset() + 1)
    xr.testing.assert_equal(opened.compute(), make_dataset())


def test_store_in_the_memory_of_the_client_is_read_and_updated():
    store = zarr.storage.MemoryStore()
    make_dataset().chunk(time=4).to_zarr(store)
    opened = xr.open_zarr(store)
    (opened + 1).to_zarr(store, mode="w")
    xr.testing.assert_equal(xr.open_zarr(store).compute(), make_dataset() + 1)
    xr.testing.assert_equal(opened.compute(), make_dataset())


def test_plain_overwrite_refuses_a_directory_that_is_no_store(tmp_path):
    (tmp_path / "paper.tex").write_text("text")
    with pytest.raises(FileExistsError, match="not a Zarr store"):
        make_dataset().to_zarr(tmp_path, mode="w")
    assert os.listdir(tmp_path) == ["paper.tex"]


@pytest.mark.parametrize("engine", ["netcdf4", "scipy"])
def test_retargeted_link_never_changes_the_values(tmp_path, engine):
    for index in range(2):
        (make_dataset() + index).to_netcdf(tmp_path / f"{index}.nc", engine=engine)
    (link := tmp_path / "latest.nc").symlink_to("0.nc")
    opened = xr.open_dataset(link, engine=engine, chunks={})
    link.unlink()
    link.symlink_to("1.nc")
    if engine == "netcdf4":
        xr.testing.assert_equal(opened.compute(), make_dataset())
    else:
        with pytest.raises(SourceChangedError, match=r"latest\.nc"):
            opened.compute()


def test_file_replaced_between_opening_and_chunking_is_detected(tmp_path):
    make_dataset().to_netcdf(tmp_path / "file.nc")
    make_dataset().to_zarr(tmp_path / "store")
    with (
        xr.open_dataset(tmp_path / "file.nc") as file,
        xr.open_dataset(tmp_path / "store", engine="zarr") as store,
    ):
        make_dataset(6, 12).to_netcdf(tmp_path / "file.nc")
        make_dataset(6, 12).to_zarr(tmp_path / "store", mode="w", encoding={"t": PACKING})
        xr.testing.assert_identical(xr.load_dataset(tmp_path / "file.nc"), make_dataset(6, 12))
        for dataset in (file, store):
            with pytest.raises(SourceChangedError):
                dataset.chunk().compute()


def test_cached_netcdf_file_does_not_block_another_writer(tmp_path):
    import netCDF4

    make_dataset().to_netcdf(tmp_path / "file.nc")
    with xr.open_dataset(tmp_path / "file.nc", chunks={}) as opened:
        assert ro.asarray(opened.t.data).sum().item() == 153
    with netCDF4.Dataset(tmp_path / "file.nc", "a") as file:
        file["t"][0, 0] = 1
    with pytest.raises(SourceChangedError):
        opened.t.sum().item()


def test_files_opened_by_tasks_behave_like_those_opened_by_the_client(client, tmp_path):
    paths = [tmp_path / f"{index}.nc" for index in range(3)]
    for index, path in enumerate(paths):
        make_dataset(2 * index, 2 * index + 2).assign(u=1).to_netcdf(path, encoding={"t": PACKING})
    options = {"drop_variables": ["u"], "mask_and_scale": False, "chunks": {"y": 2}}
    with (
        xr.open_mfdataset(paths, **options) as expected,
        xr.open_mfdataset(paths, parallel=True, **options) as actual,
    ):
        client.sync()
        assert client.get_stats()["tasks_committed"] >= 3
        assert (actual.t.chunks, actual.t.encoding) == (expected.t.chunks, expected.t.encoding)
        xr.testing.assert_identical(actual.compute(), expected.compute())
        paths[1].unlink()
        paths[1].write_text("garbage")
        with pytest.raises(SourceChangedError, match=r"1\.nc"):
            actual.compute()
    with pytest.raises(OSError, match=r"1\.nc"):
        xr.open_mfdataset(paths, parallel=True, engine="netcdf4")


@pytest.mark.long_except("3")
@pytest.mark.parametrize("zarr_format", [2, 3])
def test_live_arrays_survive_successive_region_writes(tmp_path, zarr_format):
    """The store is sparse, so writes create directories. Later regions enclose the earlier ones."""
    rng, values = np.random.default_rng(0), np.full((12, 4), np.nan)
    values[::3, 1:] = rng.random((4, 3))
    dims, encoding = ("time", "x"), {"t": {"chunks": (1, 1)}}
    xr.Dataset({"t": (dims, values)}).to_zarr(tmp_path, zarr_format=zarr_format, encoding=encoding)
    opened = xr.open_zarr(tmp_path).t
    selected = opened.isel(time=[0, 11, 6]) * 2
    for start, stop, column in [*[(row, row + 1, row % 3) for row in range(1, 12)], (0, 12, 1), (3, 9, 3)]:
        region = {"time": slice(start, stop), "x": slice(column, column + 1)}
        xr.Dataset({"t": (dims, rng.random((stop - start, 1)))}).to_zarr(tmp_path, region=region)
    assert sum(type(leaf) is Source for leaf in iterate_leaves(opened.data.get_expression())) == 1
    np.testing.assert_array_equal(opened, values)
    np.testing.assert_array_equal(selected, values[[0, 11, 6]] * 2)


@pytest.mark.parametrize("engine", ["netcdf4", "scipy"])
def test_unchunked_dataset_never_reads_the_file_that_replaced_its_own(tmp_path, engine):
    (expected := make_dataset()).to_netcdf(path := tmp_path / "a.nc", engine=engine)
    with xr.open_dataset(path, engine=engine, cache=False) as opened:
        (opened + 1).to_netcdf(path, engine=engine)
        for dataset in (opened, opened.copy(deep=True)):
            np.testing.assert_array_equal(dataset.t, expected.t)
    for dataset in (opened, opened.copy(deep=True)):
        with pytest.raises(SourceChangedError):
            dataset.t.sum().item()
        with pytest.raises(SourceChangedError):
            dataset.t.chunk().sum().item()
    np.testing.assert_array_equal(xr.load_dataset(path, engine=engine).t, expected.t + 1)


def test_unchunked_dataset_is_reopened_after_an_update_or_a_failed_replacement(tmp_path):
    (expected := make_dataset()).to_netcdf(path := tmp_path / "a.nc")
    with xr.open_dataset(path) as opened:
        expected.rename(t="u").to_netcdf(path, mode="a")
        with pytest.raises(ValueError, match="cannot be stored"):
            (expected * 1e9).to_netcdf(path, encoding={"t": PACKING})
    np.testing.assert_array_equal(opened.t, expected.t)
