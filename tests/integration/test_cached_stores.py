"""A Zarr store behind simplecache or filecache has its present values at each opening."""

import os
import shutil

import numpy as np
import pytest
import xarray as xr
import zarr

import reorder as ro
from tests.integration.test_opened_versions import serve_directory

pytestmark = [
    pytest.mark.long,
    pytest.mark.filterwarnings("ignore::UserWarning"),
    pytest.mark.parametrize("cache", ["simplecache", "filecache"]),
    pytest.mark.usefixtures("client"),
]


def set_times(directory, offset):
    """Make the files old enough to be cached."""
    for path in directory.rglob("*"):
        os.utime(path, (1e9 + offset,) * 2)


def write_dataset(directory, start):
    dataset = xr.Dataset({"t": ("x", np.arange(4.0) + start, {"start": start})}, {"x": np.arange(4) + start})
    dataset.to_zarr(directory, mode="w", encoding={"t": {"chunks": (1,), "shards": (2,)}})
    set_times(directory, start)
    return dataset


def test_replaced_store_is_opened_again_through_a_cache(tmp_path, cache):
    stored = zarr.create_array(tmp_path / "store", data=np.ones(4), chunks=(2,))
    set_times(tmp_path / "store", 1)
    options = {cache: {"cache_storage": str(tmp_path / "cache")}}
    with serve_directory(tmp_path / "store") as url:
        ro.from_zarr(f"{cache}::{url}", storage_options=options)[:2].compute()
        stored[:] = 2
        set_times(tmp_path / "store", 2)
        assert ro.from_zarr(f"{cache}::{url}", storage_options=options).compute().tolist() == [2] * 4


@pytest.mark.parametrize("has_times", [True, False])
@pytest.mark.parametrize("chunks", [None, {}])
def test_coordinates_and_attributes_are_validated(tmp_path, cache, has_times, chunks):
    options = {cache: {"cache_storage": str(tmp_path / "cache")}}
    with serve_directory(tmp_path / "store", has_times) as url:
        for start in (1, 2):
            expected = write_dataset(tmp_path / "store", start)
            opened = xr.open_zarr(f"{cache}::{url}", storage_options=options, chunks=chunks)
            xr.testing.assert_identical(opened.compute(), expected)


@pytest.mark.parametrize("cache_options", [{}, {"check_files": False}])
def test_unchanged_version_is_read_from_the_cache(tmp_path, cache, cache_options):
    options = {cache: {"cache_storage": str(tmp_path / "cache"), **cache_options}}
    expected = write_dataset(tmp_path / "store", 1)
    with serve_directory(tmp_path / "store") as url:
        for _ in range(2):
            opened = xr.open_zarr(f"{cache}::{url}", storage_options=options)
            xr.testing.assert_identical(opened.compute(), expected)
            (path := tmp_path / "store/t/c/0").write_bytes(bytes(path.stat().st_size))
            os.utime(path, (1e9 + 1,) * 2)


@pytest.mark.parametrize("archive_format", ["zip", "tar"])
def test_other_archive_with_the_same_members_shares_a_cache(tmp_path, cache, archive_format):
    options = {cache: {"cache_storage": str(tmp_path / "cache")}}
    for start in (1, 2):
        expected = write_dataset(tmp_path / "store", start)
        path = shutil.make_archive(tmp_path / str(start), archive_format, tmp_path, "store")
        opened = xr.open_zarr(f"{cache}::{archive_format}://store::{path}", storage_options=options)
        xr.testing.assert_identical(opened.compute(), expected)
