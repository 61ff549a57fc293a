"""A URL with a cache of fsspec is read by tasks."""

import os

import fsspec
import pytest
import xarray as xr

import reorder as ro
from tests.concurrent_writes import make_dataset
from tests.integration.test_http_versions import SERVER_PROGRAM, start_server
from tests.integration.test_opened_versions import serve_directory

pytestmark = [pytest.mark.long, pytest.mark.filterwarnings("ignore::UserWarning")]


@pytest.mark.parametrize("cache", ["simplecache", "filecache"])
def test_store_is_read_through_a_cache(url, options, tmp_path, cache):
    make_dataset(4, rain=1).chunk(time=1).to_zarr(url, storage_options=options)
    url, options = f"{cache}::{url}", {"s3": options, cache: {"cache_storage": str(tmp_path)}}
    assert xr.open_zarr(url, storage_options=options).rain.sum().item() == 4
    assert ro.from_zarr(url, "rain", storage_options=options).sum().item() == 4


@pytest.mark.parametrize("cache", ["simplecache", "filecache"])
def test_replaced_store_is_read_through_a_cache(url, options, tmp_path, cache):
    cache_options = {"s3": options, cache: {"cache_storage": str(tmp_path)}}
    for value in (1, 2):
        make_dataset(4, rain=value).chunk(time=1).to_zarr(url, mode="w", storage_options=options)
        assert xr.open_zarr(f"{cache}::{url}", storage_options=cache_options).rain.sum().item() == 4 * value
    assert list(tmp_path.glob("*.versioned"))


def test_server_is_read_through_a_cache(tmp_path):
    make_dataset(4, rain=1).chunk(time=1).to_zarr(tmp_path)
    with serve_directory(tmp_path) as url:
        assert xr.open_zarr(f"simplecache::{url}").rain.sum().item() == 4


@pytest.mark.parametrize("cache", ["simplecache", "filecache"])
def test_mapper_with_a_cache_is_read(url, options, tmp_path, cache):
    make_dataset(4, rain=1).chunk(time=1).to_zarr(url, storage_options=options)
    mapper = fsspec.get_mapper(f"{cache}::{url}", s3=options, **{cache: {"cache_storage": str(tmp_path)}})
    assert xr.open_zarr(mapper).rain.sum().item() == 4


@pytest.mark.parametrize("cache", ["simplecache", "filecache"])
def test_netcdf_file_is_downloaded_once_for_each_version(tmp_path, cache):
    pytest.importorskip("h5netcdf")
    options, change_times = {cache: {"cache_storage": str(tmp_path / "cache")}}, set()
    with start_server(SERVER_PROGRAM, tmp_path) as url:
        for value in (1, 1, 2):
            make_dataset(4, rain=value).to_netcdf(tmp_path / "a.nc")
            os.utime(tmp_path / "a.nc", (10**9, 10**9))
            with xr.open_dataset(
                f"{cache}::{url}/a.nc", engine="h5netcdf", storage_options=options
            ) as opened:
                assert opened.rain.chunk().sum().item() == 4 * value
            change_times.add(max((tmp_path / "cache").iterdir(), key=os.path.getsize).stat().st_mtime_ns)
    assert len(change_times) == 2
