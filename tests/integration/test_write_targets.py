"""A write reaches the store that its name denotes, and keeps that store's permissions and readers."""

import os

import pytest
import xarray as xr
import zarr

from tests.concurrent_writes import make_dataset

pytestmark = [pytest.mark.usefixtures("client"), pytest.mark.filterwarnings("ignore::UserWarning")]


def test_relative_store_of_obstore_keeps_the_directory_of_its_creation(tmp_path, monkeypatch):
    obstore = pytest.importorskip("obstore.store")
    for name in ("first", "second"):
        make_dataset(1, rain=0).to_zarr(tmp_path / name / "a")
    monkeypatch.chdir(tmp_path / "first")
    store = zarr.storage.ObjectStore(obstore.LocalStore("a"))
    monkeypatch.chdir(tmp_path / "second")
    make_dataset(1, rain=1).to_zarr(store, mode="w")
    assert [zarr.open_array(tmp_path / name / "a/rain")[0] for name in ("first", "second")] == [1, 0]


def test_chained_url_is_no_relative_path(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    make_dataset(1, rain=0).to_zarr("a")
    make_dataset(1, rain=1).to_zarr(f"simplecache::{tmp_path}/a", mode="w")
    assert (os.listdir(), zarr.open_array("a/rain")[0]) == (["a"], 1)


def test_replaced_store_keeps_the_modes_of_its_files(tmp_path):
    make_dataset(1, rain=1).chunk().to_zarr(path := tmp_path / "a")
    expected = {"rain": 0o770, "rain/c/0": 0o660}
    for name, mode in expected.items():
        (path / name).chmod(mode)
    make_dataset(1, rain=2).chunk().to_zarr(path, mode="w")
    assert {name: (path / name).stat().st_mode & 0o777 for name in expected} == expected


def test_update_of_an_archive_keeps_the_arrays_of_its_other_members(tmp_path):
    with zarr.storage.ZipStore(path := tmp_path / "a.zip", mode="w") as store:
        make_dataset(2, rain=1).to_zarr(store)
    rain = xr.open_zarr(zarr.storage.ZipStore(path)).rain
    with zarr.storage.ZipStore(path, mode="a") as store:
        make_dataset(2, snow=2).to_zarr(store, mode="a")
    assert rain.values.tolist() == [1, 1]
