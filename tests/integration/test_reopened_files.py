"""An opening has the metadata and the values of one version of its files, whatever was opened before."""

import os
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import xarray as xr
import zarr
from xarray.backends.locks import NETCDFC_LOCK

import reorder as ro
from reorder.files import dataset_headers
from reorder.files.netcdf_source import NetcdfSource
from reorder.primitives.expressions import Source, iterate_leaves
from reorder.xarray.compat import many_files, opening
from tests.integration.test_opened_versions import create_repository

pytestmark = [pytest.mark.usefixtures("client"), pytest.mark.filterwarnings("ignore::UserWarning")]


def write_forecast(path, first_day, scale_factor=1.0, **options):
    """Each value equals its day."""
    days = first_day + np.arange(4)
    dataset = xr.Dataset({"rain": (("day", "station"), np.repeat(days[:, None], 50, 1) * 1.0)}, {"day": days})
    encoding = {"rain": {"dtype": "i2", "scale_factor": scale_factor, "_FillValue": -1}}
    dataset.to_netcdf(path, engine="netcdf4", unlimited_dims="day", encoding=encoding, **options)


@pytest.mark.parametrize("engine", ["netcdf4", "h5netcdf"])
def test_file_that_is_overwritten_in_place_is_opened_again(tmp_path, engine):
    pytest.importorskip(engine.replace("cdf4", "CDF4"))
    write_forecast(path := tmp_path / "latest.nc", 1, 0.125)
    write_forecast(tmp_path / "download.nc", 101, 0.5)
    old = xr.open_dataset(path, engine=engine)
    shutil.copy(tmp_path / "download.nc", path)
    new = xr.open_dataset(path, engine=engine, chunks={})
    assert new.day.values.tolist() == new.rain.max("station").values.tolist() == [101, 102, 103, 104]
    with pytest.raises(ro.SourceChangedError):
        old.load()


@pytest.mark.parametrize("replace_file", [shutil.copy, os.replace])
def test_handle_from_before_the_connection_is_not_shared(tmp_path, replace_file):
    write_forecast(path := tmp_path / "latest.nc", 1, 0.125)
    write_forecast(tmp_path / "download.nc", 101, 0.5)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(opening, "register_manager", lambda *_: None)
        old = xr.open_dataset(path)
    replace_file(tmp_path / "download.nc", path)
    with old, xr.open_dataset(path, chunks={}) as new:
        assert replace_file is shutil.copy or old.rain.max().item() == 4
        assert new.day.values.tolist() == new.rain.max("station").values.tolist() == [101, 102, 103, 104]


def test_dataset_stays_readable_after_a_change_of_permissions_and_another_opening(tmp_path):
    write_forecast(path := tmp_path / "a.nc", 1)
    with xr.open_dataset(path) as first:
        path.chmod(0o400)
        with xr.open_dataset(path) as second:
            xr.testing.assert_equal(first, second)


@pytest.fixture
def forecast_paths(tmp_path, monkeypatch):
    monkeypatch.setattr(opening, "MIN_DISTRIBUTED_FILE_COUNT", 2)
    monkeypatch.setattr(many_files, "MIN_SUMMARIZED_FILE_COUNT", 2)
    paths = [tmp_path / f"{index}.nc" for index in range(12)]
    for index, path in enumerate(paths):
        write_forecast(path, 4 * index, format="NETCDF3_64BIT")
    return paths


@pytest.mark.long
def test_truncated_file_among_many_raises_at_the_opening(forecast_paths):
    os.truncate(forecast_paths[5], forecast_paths[5].stat().st_size - 150)
    with pytest.raises(ro.CorruptSourceError, match=r"5\.nc: the file is truncated"):
        xr.open_mfdataset(forecast_paths, combine="nested", concat_dim="day")


@pytest.mark.long
@pytest.mark.parametrize("is_repeated", [False, True])
def test_repeated_or_missing_result_moves_no_header(forecast_paths, monkeypatch, is_repeated):
    def collect_results(*args):
        results = collect_all_results(*args)
        return [*results, *results[:3]] if is_repeated else results[::2]

    collect_all_results = dataset_headers.collect_results
    monkeypatch.setattr(dataset_headers, "collect_results", collect_results)
    opened = xr.open_mfdataset(forecast_paths, combine="nested", concat_dim="day")
    assert opened.day.values.tolist() == opened.rain.max("station").values.tolist() == list(range(48))


@pytest.mark.parametrize("copy_file", [shutil.copy2, os.link])
def test_older_copy_that_is_moved_in_and_gets_a_new_entry_is_detected(tmp_path, copy_file):
    zarr.create_array(tmp_path / "store", name="t", data=np.ones(4), chunks=(2,))
    shutil.copytree(tmp_path / "store", tmp_path / "copy", copy_function=copy_file)
    zarr.open_array(tmp_path / "copy/t")[:] = 2
    array = ro.from_zarr(tmp_path / "store/t")
    (tmp_path / "store").rename(tmp_path / "former")
    (tmp_path / "copy").rename(tmp_path / "store")
    (tmp_path / "store/README").touch()
    with pytest.raises(ro.SourceChangedError):
        array.sum().item()


@pytest.mark.parametrize("chunks", [None, {}])
def test_replaced_file_behind_an_external_link_is_detected(tmp_path, chunks):
    h5py = pytest.importorskip("h5py")
    for value in (1, 2):
        with h5py.File(tmp_path / f"{value}.nc", "w") as file:
            file.create_dataset("t", data=np.full(4, value), chunks=(2,))
    with h5py.File(tmp_path / "master.nc", "w") as file:
        file["t"] = h5py.ExternalLink("1.nc", "t")
    with xr.open_dataset(tmp_path / "master.nc", engine="netcdf4", chunks=chunks) as opened:
        time.sleep(0.05)  # A file time has the resolution of a scheduler tick.
        (tmp_path / "2.nc").rename(tmp_path / "1.nc")
        with pytest.raises(ro.SourceChangedError, match=r"1\.nc"):
            opened.t.chunk().sum().item()


@pytest.mark.long
@pytest.mark.parametrize("is_committed", [False, True])
def test_dataset_without_chunks_sees_an_update_of_its_icechunk_session(tmp_path, is_committed):
    session = (repository := create_repository(tmp_path)).writable_session("main")
    xr.Dataset({"t": ("x", np.ones(4))}).to_zarr(session.store, consolidated=False)
    if is_committed:
        session.commit("Add a dataset")
        session = repository.writable_session("main")
    opened = xr.open_zarr(session.store, chunks=None, consolidated=False)
    assert opened.chunk().t.sum().item() == 4
    xr.Dataset({"t": ("x", np.full(4, 2.0))}).to_zarr(session.store, mode="r+", consolidated=False)
    assert opened.chunk().t.sum().item() == opened.t.sum().item() == 8


def open_directory(name):
    class DirectoryArray(xr.backends.BackendArray):
        def __init__(self, directory):
            self.directory, self.shape, self.dtype = directory, (4,), np.dtype(float)

        def __getitem__(self, key):
            return np.fromfile(f"{self.directory}/a.nc")[key.tuple]

    class DirectoryBackend(xr.backends.BackendEntrypoint):
        def open_dataset(self, filename_or_obj, *, drop_variables=None):
            return xr.Dataset(
                {"t": ("x", xr.core.indexing.LazilyIndexedArray(DirectoryArray(filename_or_obj)))}
            )

    return xr.open_dataset(name, engine=DirectoryBackend, chunks={})


def test_write_into_the_directory_of_an_engine_keeps_its_values(tmp_path, monkeypatch):
    (tmp_path / "project/shape").mkdir(parents=True)  # It has the name of an attribute.
    monkeypatch.chdir(tmp_path / "project")
    write_forecast("shape/a.nc", 1)
    (directory := tmp_path / "input").mkdir()
    np.ones(4).tofile(directory / "a.nc")
    opened = open_directory(str(directory))
    write_forecast("shape/a.nc", 2)
    assert type(opened.t.data.get_expression()) is Source
    write_forecast(directory / "a.nc", 1)
    assert opened.t.values.tolist() == [1] * 4


def test_many_files_are_opened_with_a_lock_that_cannot_be_pickled(forecast_paths):
    opened = xr.open_mfdataset(forecast_paths, lock=threading.Lock())
    assert opened.rain.max("station").values.tolist() == list(range(48))


@pytest.mark.parametrize("file_format", ["NETCDF3_64BIT", "NETCDF4"])
def test_threads_of_the_client_read_one_netcdf_file_at_a_time(tmp_path, monkeypatch, file_format):
    def open_file(*args):
        lock_states.append(NETCDFC_LOCK.locked())
        return open_unlocked_file(*args)

    write_forecast(tmp_path / "a.nc", 1, format=file_format)
    [leaf] = iterate_leaves(xr.open_dataset(tmp_path / "a.nc", chunks={}).rain.data.get_expression())
    lock_states, open_unlocked_file = [], NetcdfSource._open_file
    monkeypatch.setattr(NetcdfSource, "_open_file", open_file)
    with ThreadPoolExecutor(4) as pool:
        days = pool.map(lambda index: leaf.read_region(((index, index + 1), (0, 1))).item(), range(4))
        assert list(days) == [1, 2, 3, 4]
    assert lock_states == [True] * 4


def test_write_into_the_relative_directory_of_an_engine_keeps_its_values(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "data").mkdir()
    np.ones(4).tofile("data/a.nc")
    opened = open_directory("data")
    write_forecast("data/a.nc", 1)
    assert opened.t.values.tolist() == [1] * 4
