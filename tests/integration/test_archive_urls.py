"""The file systems of fsspec for archives are not thread-safe."""

import asyncio
import pickle
import shutil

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


def test_reads_of_tar_members_do_not_overlap(tmp_path, monkeypatch):
    async def record_read(*_):
        events.append("start")
        await asyncio.sleep(0)
        events.append("end")

    events = []
    read_chunks(create_archive_url(tmp_path, "tar"), monkeypatch, record_read)
    assert events == ["start", "end"] * 2


@pytest.mark.usefixtures("client")
@pytest.mark.parametrize("protocol", ["tar", "zip"])
def test_tasks_read_the_values_of_an_archive(tmp_path, protocol):
    np.testing.assert_array_equal(np.asarray(ro.from_zarr(create_archive_url(tmp_path, protocol))), VALUES)


@pytest.mark.usefixtures("client")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="zarr-python's own reads take no lock")
def test_unchunked_reads_of_tar_members_do_not_overlap(tmp_path, monkeypatch):
    async def record_read(*_, **__):
        events.append("start")
        await asyncio.sleep(0)
        events.append("end")

    xr.Dataset({"t": ("x", [1.0, 2.0])}).to_zarr(tmp_path / "store", encoding={"t": {"chunks": (1,)}})
    url = f"tar::{shutil.make_archive(tmp_path / 'a', 'tar', tmp_path / 'store')}"
    dataset, events = xr.open_zarr(url, chunks=None, zarr_format=3), []
    monkeypatch.setattr(zarr.storage.FsspecStore, "get", record_read)
    dataset.load()
    assert events == ["start", "end"] * 2
