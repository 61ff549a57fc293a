"""A suspended writer sends a request that the service cannot refuse."""

import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial

import numpy as np
import pytest
import s3fs
import zarr

import reorder as ro
from reorder.files import zarr_transaction
from reorder.files.object_store import late_changes, publication
from reorder.files.object_store.event_loop import wait_for
from reorder.files.object_store.fsspec_clients import S3Client
from reorder.files.object_store.store_client import StoreClient
from tests.integration.stores.s3_requests import (
    VALUES,
    intercept_completions,
    make_store_client,
    read_objects,
)


@pytest.fixture
def write_values(url, options, monkeypatch):
    monkeypatch.setattr(publication, "LOCK_IDLE_TIMEOUT", 0)
    monkeypatch.setattr(late_changes, "LOCK_IDLE_TIMEOUT", 0)
    # MinIO ignores the condition of a deletion, and obstore sends none.
    monkeypatch.setattr(S3Client, "delete_versions", S3Client.delete_objects)

    def write_values(values):
        ro.to_zarr(ro.asarray(values, chunks=(4, 6)), url, overwrite=True, storage_options=options)

    write_values(VALUES)
    return write_values


@contextmanager
def suspend_write(monkeypatch, write, method_name, key):
    """Run the block while write, in another thread, is about to send its first request for key."""
    is_suspended, is_resumed, method = threading.Event(), threading.Event(), getattr(S3Client, method_name)

    async def suspend_and_call(client, keys, *args):
        if key in ([keys] if isinstance(keys, str) else keys) and not is_suspended.is_set():
            is_suspended.set()
            await asyncio.to_thread(is_resumed.wait)
        return await method(client, keys, *args)

    def suspend_completion(path):
        if path.endswith(key) and not is_suspended.is_set():
            is_suspended.set()
            is_resumed.wait()

    if method_name == "complete_upload":
        intercept_completions(monkeypatch, suspend_completion)
    else:
        monkeypatch.setattr(S3Client, method_name, suspend_and_call)
    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(write)

        def resume_write():
            is_resumed.set()
            future.result()

        try:
            assert is_suspended.wait(60)
            yield resume_write
        finally:
            resume_write()


@pytest.mark.long
def test_late_deletion_removes_no_chunk_of_a_later_write(url, options, monkeypatch, write_values):
    with suspend_write(monkeypatch, lambda: write_values(-VALUES[:4]), "delete_versions", "c/1/0"):
        with pytest.raises(TimeoutError, match=r"could still change .*c/1/0"):
            write_values(VALUES)
        np.testing.assert_array_equal(zarr.open_array(url, storage_options=options), -VALUES[:4])
        write_values(VALUES[:4] * 2)
    np.testing.assert_array_equal(zarr.open_array(url, storage_options=options), VALUES[:4] * 2)
    write_values(VALUES)
    np.testing.assert_array_equal(zarr.open_array(url, storage_options=options), VALUES)


@pytest.mark.long
@pytest.mark.usefixtures("completion_path")
@pytest.mark.parametrize("row_count", [4, 8])
@pytest.mark.parametrize("is_upload", [True, False])
def test_late_completion_changes_no_later_write(
    url, options, monkeypatch, write_values, row_count, is_upload
):
    if is_upload:
        s3fs.S3FileSystem(**options).rm(url, recursive=True)
    with suspend_write(monkeypatch, lambda: write_values(-VALUES), "complete_upload", "c/1/0"):
        write_values(VALUES[:row_count] * 2)
        expected_objects = read_objects(f"{url}/c", options)
    assert read_objects(f"{url}/c", options) == expected_objects
    np.testing.assert_array_equal(zarr.open_array(url, storage_options=options), VALUES[:row_count] * 2)


@pytest.mark.long
@pytest.mark.parametrize(("row_count", "is_large"), [(4, False), (8, False), (8, True)])
def test_late_copy_through_the_client_changes_no_later_write(
    url, options, monkeypatch, write_values, row_count, is_large
):
    """The client of Azure copies like this, and that of S3 a large object."""
    monkeypatch.setattr(S3Client, "has_uploads", False)
    monkeypatch.setattr(S3Client, "has_server_copies", is_large)
    monkeypatch.setattr(publication, "MAX_SERVER_COPY_BYTES", 0)
    monkeypatch.setattr(S3Client, "copy_object", StoreClient.copy_object)
    with (
        suspend_write(monkeypatch, lambda: write_values(-VALUES), "write_object", "c/1/0"),
        pytest.raises(TimeoutError, match="could still change"),
    ):
        write_values(VALUES[:row_count] * 2)
    np.testing.assert_array_equal(zarr.open_array(url, storage_options=options), -VALUES)
    write_values(VALUES[:row_count] * 2)
    np.testing.assert_array_equal(zarr.open_array(url, storage_options=options), VALUES[:row_count] * 2)


@pytest.mark.long
def test_writer_whose_lock_is_deleted_late_still_excludes_others(url, options, monkeypatch, write_values):
    check_conflicts, store_client = (
        zarr_transaction.ZarrTransaction._check_conflicts,
        make_store_client(url, options),
    )
    observed = []

    def resume_and_check(transaction):
        resume_write()
        observed.append(wait_for(store_client.read_object(publication.LOCK_KEY)))
        observed.append(wait_for(publication.is_publishing(store_client)))
        check_conflicts(transaction)

    write = partial(write_values, -VALUES)
    with suspend_write(monkeypatch, write, "delete_versions", publication.LOCK_KEY) as resume_write:
        monkeypatch.setattr(zarr_transaction.ZarrTransaction, "_check_conflicts", resume_and_check)
        write_values(VALUES * 2)
    assert observed == [None, True]
    np.testing.assert_array_equal(zarr.open_array(url, storage_options=options), VALUES * 2)


@pytest.mark.usefixtures("completion_path")
def test_plan_whose_lock_was_deleted_is_completed_before_a_later_commit(
    url, options, monkeypatch, write_values
):
    store_client, acquire_lock = make_store_client(url, options), publication.acquire_lock
    # The later writer has begun before the earlier one took the lock, so it waits for no lock at first.
    with suspend_write(monkeypatch, lambda: write_values(-VALUES), "complete_upload", "c/1/0"):
        wait_for(store_client.delete_objects([publication.LOCK_KEY]))
        read_locks = publication.read_locks
        monkeypatch.setattr(publication, "read_locks", lambda client: asyncio.sleep(0, []))

        def restore_and_acquire(*args):
            monkeypatch.setattr(publication, "read_locks", read_locks)
            return acquire_lock(*args)

        monkeypatch.setattr(publication, "acquire_lock", restore_and_acquire)
        with pytest.raises(FileExistsError, match="another writer"):
            write_values(VALUES * 2)
        np.testing.assert_array_equal(zarr.open_array(url, storage_options=options), -VALUES)
    assert not [key for key in read_objects(url, options) if "claims" in key]


@pytest.mark.long
@pytest.mark.usefixtures("completion_path")
def test_client_without_uploads_leaves_their_plan_to_another(url, options, monkeypatch, write_values):
    (store_client := make_store_client(url, options)).has_uploads = False
    s3fs.S3FileSystem(**options).rm(url, recursive=True)
    with suspend_write(monkeypatch, lambda: write_values(-VALUES), "complete_upload", "c/1/0"):
        lock = wait_for(publication.read_locks(store_client))[0]
        with pytest.raises(OSError, match="open it once by its s3:// URL"):
            publication.settle_for_owner(store_client, lock)
        np.testing.assert_array_equal(ro.from_zarr(url, storage_options=options), -VALUES)
