"""The file systems of fsspec for archives are not thread-safe."""

import pickle
import shutil
import tarfile
import time
import zipfile
from concurrent.futures import ThreadPoolExecutor, wait
from unittest.mock import Mock

import numpy as np
import pytest
import xarray as xr
import zarr

import reorder as ro
from reorder.files.object_store.clients import make_client
from reorder.files.object_store.event_loop import wait_for_all

pytest.importorskip("fsspec")

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
VALUES = np.arange(64 * 4096.0)


def create_archive_url(directory, protocol):
    zarr.create_array(directory / "store", data=VALUES, chunks=(4096,), compressors=None)
    return f"{protocol}::{shutil.make_archive(directory / 'a', protocol, directory / 'store')}"


def read_chunks(url, monkeypatch, get_object):
    """Read concurrently from an unpickled store, as a task does. get_object replaces Store.get."""
    store_client = make_client(pickle.loads(pickle.dumps(zarr.open_array(url, mode="r").store)))
    monkeypatch.setattr(type(store_client.store), "get", get_object)
    wait_for_all(*(store_client.read_object(f"c/{index}") for index in range(2)))


@pytest.mark.parametrize("protocol", ["tar", "zip"])
def test_member_index_is_complete_before_a_thread_reads(tmp_path, monkeypatch, protocol):
    async def check_index(store, key, *_):
        assert key in (store.fs.sync_fs.dir_cache or {})

    read_chunks(create_archive_url(tmp_path, protocol), monkeypatch, check_index)


@pytest.mark.usefixtures("client")
@pytest.mark.parametrize("protocol", ["tar", "zip"])
def test_tasks_read_the_values_of_an_archive(tmp_path, protocol):
    np.testing.assert_array_equal(np.asarray(ro.from_zarr(create_archive_url(tmp_path, protocol))), VALUES)


@pytest.mark.usefixtures("client")
@pytest.mark.parametrize("reader", ["store_client", "xarray", "xarray_with_cache"])
def test_reads_of_tar_members_do_not_overlap(tmp_path, monkeypatch, reader):
    def open_archive(*args, fileobj, **options):
        def seek_and_switch_threads(*arguments):
            fileobj.seek(*arguments)
            time.sleep(0.01)

        return open_tar(*args, fileobj=Mock(wraps=fileobj, seek=seek_and_switch_threads), **options)

    open_tar, values = tarfile.TarFile, np.arange(16.0)
    encoding = {name: {"chunks": (1,), "compressors": None} for name in "tx"}
    expected = xr.Dataset({"t": ("x", values + 100)}, {"x": values})
    expected.to_zarr(tmp_path / "store", encoding=encoding)
    url = f"tar://store::{shutil.make_archive(tmp_path / 'a', 'tar', tmp_path, 'store')}"
    monkeypatch.setattr(tarfile, "TarFile", open_archive)
    if reader == "store_client":
        store_client = make_client(pickle.loads(pickle.dumps(zarr.storage.FsspecStore.from_url(url))))
        chunks = wait_for_all(*(store_client.read_object(f"x/c/{index}") for index in range(16)))
        assert b"".join(chunks) == values.tobytes()
        return
    options = {"simplecache": {"cache_storage": str(tmp_path / "cache")}} if reader != "xarray" else None
    actual = xr.open_zarr(f"simplecache::{url}" if options else url, chunks=None, storage_options=options)
    xr.testing.assert_equal(actual, expected)


@pytest.mark.long
@pytest.mark.parametrize("prefix", ["", "simplecache::"])
def test_new_executors_read_many_small_tar_members(tmp_path, prefix):
    expected = xr.Dataset({name: ("x", np.arange(256.0) + ord(name)) for name in "ab"})
    expected.to_zarr(tmp_path / "store", encoding={name: {"chunks": (2,)} for name in expected})
    url = f"{prefix}tar://store::{shutil.make_archive(tmp_path / 'a', 'tar', tmp_path, 'store')}"
    with ro.LocalCluster(1, "256MiB", executors_per_node=1) as cluster, ro.connect(cluster):
        xr.testing.assert_equal(xr.open_zarr(url, chunks={}).compute(), expected)


@pytest.mark.parametrize("prefix", ["zip::", "simplecache::zip://::"])
def test_no_thread_sees_an_incomplete_zip_index(tmp_path, prefix):
    class PausingZipInfo(zipfile.ZipInfo):
        __slots__ = ()

        def is_dir(self):
            """fsspec calls this while it fills the index."""
            if not lookups:
                lookups.append(pool.submit(archive.exists, "c/0"))
                wait(lookups, timeout=0.5)
            return super().is_dir()

    url = create_archive_url(tmp_path, "zip").replace("zip::", prefix)
    file_system = make_client(zarr.storage.FsspecStore.from_url(url)).store.fs.sync_fs
    archive, lookups = getattr(file_system, "fs", file_system), []
    archive.zip.getinfo("c/0").__class__ = PausingZipInfo
    with ThreadPoolExecutor(1) as pool:
        assert archive.exists("c/0")
        assert lookups[0].result()


@pytest.mark.usefixtures("client")
def test_cache_directory_of_an_archive_is_not_an_input(tmp_path):
    expected = xr.Dataset({"a": ("x", np.arange(1.0, 61))})
    expected.to_zarr(tmp_path / "store", encoding={"a": {"chunks": (10,)}})
    url = f"simplecache::zip://::{shutil.make_archive(tmp_path / 'a', 'zip', tmp_path / 'store')}"
    options = {"simplecache": {"cache_storage": str(tmp_path / "cache")}}
    xr.testing.assert_equal(xr.open_zarr(url, chunks={}, storage_options=options).compute(), expected)
