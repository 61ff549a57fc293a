"""Requests that are concurrent, or are omitted after a first write, keep the guarantees of a write."""

import threading

import numpy as np
import pytest
import s3fs
import zarr
from zarr.storage import StorePath

import reorder as ro
from reorder.files import zarr_transaction
from reorder.files.object_store import publication, staging
from reorder.files.object_store.event_loop import wait_for
from reorder.files.object_store.fsspec_clients import S3Client
from tests.integration.stores.s3_requests import VALUES, list_uploads, make_store_client, read_objects


def abandon_write_before_its_mark(url, options, monkeypatch):
    """Leave a committed plan whose staged objects have been removed."""
    write_object = S3Client.write_object

    async def write_unless_decision(client, key, data):
        if "/decision-" in key:
            raise ConnectionError
        await write_object(client, key, data)

    def write_and_exit():
        with pytest.raises(ConnectionError):
            ro.to_zarr(ro.asarray(-VALUES, chunks=(4, 6)), url, overwrite=True, storage_options=options)

    with monkeypatch.context() as patch:
        patch.setattr(S3Client, "write_object", write_unless_decision)
        patch.setattr(staging.ObjectStagingArea, "close", lambda area: None)
        (thread := threading.Thread(target=write_and_exit)).start()
        thread.join()
    client = make_store_client(url, options)
    lock = wait_for(publication.read_locks(client))[0]
    assert wait_for(publication.read_plan(client, lock)).state == "committed"
    assert not wait_for(client.list_objects(lock.staged_prefix))
    return client


@pytest.mark.long
def test_plan_is_completed_without_its_staged_objects(url, options, monkeypatch):
    client = abandon_write_before_its_mark(url, options, monkeypatch)
    np.testing.assert_array_equal(ro.from_zarr(url, storage_options=options), -VALUES)
    assert not wait_for(publication.read_locks(client))


def test_plan_does_not_accept_other_contents_as_its_copy(url, options, monkeypatch):
    client = abandon_write_before_its_mark(url, options, monkeypatch)
    wait_for(client.write_object("zarr.json", publication.PLACEHOLDER))
    with pytest.raises(OSError, match=r"another program has changed zarr\.json"):
        ro.from_zarr(url, storage_options=options)


def test_array_in_a_group_is_checked_with_the_first_requests(url, options):
    store = make_store_client(url, options).store
    zarr.create_group(store, path="a", attributes={"title": "kept"})
    ro.to_zarr(ro.asarray(VALUES), StorePath(store, "a/b/c"))
    with pytest.raises(FileExistsError, match="overwrite=True"):
        ro.to_zarr(ro.asarray(-VALUES), StorePath(store, "a/b/c"))
    s3fs.S3FileSystem(**options).pipe(f"{url}/a/notes/text", b"text")
    with pytest.raises(FileExistsError, match="not a Zarr store"):
        ro.to_zarr(ro.asarray(VALUES), StorePath(store, "a/notes"), overwrite=True)
    ro.to_zarr(ro.asarray(-VALUES[0]), StorePath(store, "a/b/c"), overwrite=True)
    group = zarr.open_group(store, path="a", mode="r")
    assert group.attrs["title"] == "kept"
    np.testing.assert_array_equal(group["b"]["c"], -VALUES[0])
    assert [key.partition("/a/b/c/")[2] for key in read_objects(f"{url}/a/b/c", options)] == [
        "c/0",
        "zarr.json",
    ]


def test_array_that_appears_in_a_group_during_its_creation_is_kept(url, options, monkeypatch):
    zarr.create_group(store := make_store_client(url, options).store)
    run_staging_tasks = zarr_transaction.run_staging_tasks

    def run_and_create(*args):
        zarr.create_array(store, name="a", data=VALUES)
        return run_staging_tasks(*args)

    monkeypatch.setattr(zarr_transaction, "run_staging_tasks", run_and_create)
    with pytest.raises(FileExistsError, match="another writer"):
        ro.to_zarr(ro.asarray(-VALUES), StorePath(store, "a"), overwrite=True)
    np.testing.assert_array_equal(zarr.open_array(store, path="a"), VALUES)


def test_aborted_upload_is_detected_on_a_service_that_lists_no_uploads(url, options, monkeypatch):
    call_service, listing_calls = s3fs.S3FileSystem._call_s3, []
    run_staging_tasks = zarr_transaction.run_staging_tasks

    async def call_or_list_nothing(file_system, method, *arguments, **keywords):
        if method == "list_multipart_uploads":
            listing_calls.append(keywords)
            return {}
        return await call_service(file_system, method, *arguments, **keywords)

    def run_and_abort(*args):
        results, upload = run_staging_tasks(*args), list_uploads(url, options)[0]
        s3fs.S3FileSystem(**options).call_s3(
            "abort_multipart_upload", Bucket="bucket", Key=upload["Key"], UploadId=upload["UploadId"]
        )
        return results

    monkeypatch.setattr("reorder.files.object_store.fsspec_clients._services_without_upload_listing", set())
    monkeypatch.setattr(s3fs.S3FileSystem, "_call_s3", call_or_list_nothing)
    ro.to_zarr(ro.asarray(VALUES), url, storage_options=options)
    s3fs.S3FileSystem(**options).rm(url, recursive=True)
    monkeypatch.setattr(zarr_transaction, "run_staging_tasks", run_and_abort)
    with pytest.raises(OSError, match="discarded"):
        ro.to_zarr(ro.asarray(-VALUES), url, overwrite=True, storage_options=options)
    assert len(listing_calls) == 1
    assert not read_objects(url, options)
