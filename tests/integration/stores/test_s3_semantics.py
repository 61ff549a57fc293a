"""Behavior that the documents of Amazon S3 describe, and that moto lacks."""

from contextlib import nullcontext

import pytest
import s3fs
import xarray as xr
import zarr

import reorder as ro
from reorder.files.object_store import fsspec_clients, staging
from reorder.files.object_store.block_store import open_block_store
from reorder.files.object_store.event_loop import wait_for
from reorder.files.object_store.fsspec_clients import S3Client
from reorder.files.zarr_transaction import MAX_UPLOAD_ATTEMPTS
from tests.concurrent_writes import make_dataset
from tests.integration.stores.s3_requests import list_uploads, make_store_client, read_objects
from tests.integration.stores.test_paged_listings import replace_pages


@pytest.mark.parametrize("code", ["InternalError", "SlowDown", "ConditionalRequestConflict"])
def test_transient_error_of_one_key_in_a_deletion_is_retried(url, options, monkeypatch, code):
    monkeypatch.setattr(fsspec_clients, "_DELETE_RETRY_SECONDS", (0, 0))
    key_counts, failure_count = [], 2

    def fail_last_key(request):
        key_counts.append(len(objects := request["Delete"]["Objects"]))
        return {"Errors": [{**objects[-1], "Code": code}] * (len(key_counts) <= failure_count)}

    replace_pages(monkeypatch, "delete_objects", fail_last_key)
    (store := open_block_store(url, options)).delete_objects(["a", "b"])
    assert key_counts == [2, 1, 1]
    failure_count = 100
    with pytest.raises(OSError, match=f"cannot delete {url}/b: {code}"):
        store.delete_objects(["a", "b"])


def test_every_request_to_a_requester_pays_bucket_accepts_the_charge(url, options, monkeypatch):
    call_service, payers = s3fs.S3FileSystem._call_s3, {}

    async def record_payer(file_system, method, **request):
        payers[method] = request.get("RequestPayer")
        return await call_service(file_system, method, **request)

    monkeypatch.setattr(s3fs.S3FileSystem, "_call_s3", record_payer)
    store = open_block_store(url, {**options, "requester_pays": True})
    store.put_object("a/b", [b"1"])
    store.delete_prefix("a")
    assert payers == dict.fromkeys(["put_object", "list_objects_v2", "delete_objects"], "requester")


def test_uploads_are_listed_by_a_prefix_that_a_directory_bucket_accepts(url, options, monkeypatch):
    monkeypatch.setattr(fsspec_clients, "_services_without_upload_listing", set())
    store_client, prefixes = make_store_client(url, options), []
    uploads = {"a": wait_for(store_client.begin_upload("a"))}
    replace_pages(
        monkeypatch, "list_multipart_uploads", lambda request: prefixes.append(request["Prefix"]) or {}
    )
    assert wait_for(store_client.confirm_uploads(uploads))
    assert prefixes == [url.removeprefix("s3://bucket/") + "/"]


def test_object_beyond_the_limit_of_one_request_is_created_in_parts(url, options, monkeypatch):
    monkeypatch.setattr(fsspec_clients, "_MAX_PUT_BYTES", 1)
    monkeypatch.setattr(s3fs.S3FileSystem._pipe_file, "__defaults__", (1, None, "overwrite"))
    monkeypatch.setattr("moto.s3.models.S3_UPLOAD_PART_MIN_SIZE", 1)
    methods = replace_pages(monkeypatch, None, None)
    assert (store := open_block_store(url, options)).create_object("a", [b"12"])
    assert not store.create_object("a", [b"34"])
    assert store.read_object("a") == b"12"
    assert "put_object" not in methods


@pytest.mark.filterwarnings("ignore::zarr.errors.ZarrUserWarning")
@pytest.mark.parametrize("other_values", [[3], [0], [3, 4, 5, 6]], ids=["write", "deletion", "endless"])
def test_update_is_whole_although_later_requests_outrank_uploads(url, options, monkeypatch, other_values):
    """S3 confirms the completion of an upload that it ignores, because its key has changed since it began."""
    target = {"store": url, "storage_options": options, "consolidated": False}
    make_dataset(2, rain=1).chunk(time=1).to_zarr(**target, encoding={"rain": {"fill_value": 0}})
    array = zarr.open_array(url, path="rain", storage_options=options)
    prepare_tasks = staging.ObjectStagingArea.prepare_tasks

    def remove_before_tasks(*args):
        """Only an absent chunk is uploaded."""
        if remaining_values and remaining_values[0]:
            array[0] = 0
        prepare_tasks(*args)

    monkeypatch.setattr(staging.ObjectStagingArea, "prepare_tasks", remove_before_tasks)
    publish, complete_upload = staging.ObjectStagingArea.publish, S3Client.complete_upload
    remaining_values, outranked_ids = list(other_values), set()

    def write_before_publication(*args):
        if remaining_values:
            array[0] = remaining_values.pop(0)
            outranked_ids.update(item["UploadId"] for item in list_uploads(f"{url}/rain/c/0", options))
        publish(*args)

    async def complete_unless_outranked(client, key, upload):
        await (S3Client.abort_upload if upload.id in outranked_ids else complete_upload)(client, key, upload)

    monkeypatch.setattr(staging.ObjectStagingArea, "publish", write_before_publication)
    monkeypatch.setattr(S3Client, "complete_upload", complete_unless_outranked)
    is_endless = len(other_values) == MAX_UPLOAD_ATTEMPTS
    with pytest.raises(FileExistsError, match="rain/c/0") if is_endless else nullcontext():
        make_dataset(2, rain=2).chunk(time=1).to_zarr(**target, mode="r+")
    assert array[:].tolist() == ([6, 1] if is_endless else [2, 2])
    assert not list_uploads(url, options)
    assert not read_objects(f"{url}/.reorder-staging", options)


@pytest.mark.filterwarnings("ignore::zarr.errors.ZarrUserWarning")
@pytest.mark.parametrize("is_deferred", [False, True])
def test_repeated_uploads_repeat_no_function_and_no_increment(
    url, options, monkeypatch, tmp_path, is_deferred
):
    def increment(tile):
        with open(tmp_path / "calls", "a") as file:
            file.write("x")
        return tile + 1

    def write_before_publication(*args):
        if remaining_values:
            array[len(remaining_values) - 1] = remaining_values[-1]
            remaining_values.pop()
        publish(*args)

    target = {"store": url, "storage_options": options, "consolidated": False}
    encoding = {"rain": {"fill_value": 1, "write_empty_chunks": False}}
    make_dataset(2, rain=1).chunk(time=1).to_zarr(**target, encoding=encoding)
    array = zarr.open_array(url, path="rain", storage_options=options)
    publish, remaining_values = staging.ObjectStagingArea.publish, [7, 8]
    monkeypatch.setattr(staging.ObjectStagingArea, "publish", write_before_publication)
    with ro.deferred() if is_deferred else nullcontext():
        rain = xr.open_zarr(**target).rain
        results = ro.map_blocks(increment, rain.data, dtype=rain.dtype)
        (rain + rain.copy(data=results)).to_dataset(name="rain").to_zarr(**target, mode="r+")
    assert not remaining_values and array[:].tolist() == [3, 3]
    assert (tmp_path / "calls").read_text() == "xx"


@pytest.mark.filterwarnings("ignore::zarr.errors.ZarrUserWarning")
def test_update_is_discarded_if_a_delete_marker_outranks_an_upload(url, options, monkeypatch):
    """zarr-python deletes a chunk of fill values, even an absent one whose upload has begun."""
    complete_upload = S3Client.complete_upload

    async def complete_below_marker(client, key, upload):
        await complete_upload(client, key, upload)
        await client.delete_objects([key] if key == "rain/c/1" else [])

    target = {"store": url, "storage_options": options}
    make_dataset(1, rain=1).chunk().to_zarr(**target)
    old_objects = read_objects(url, options)
    monkeypatch.setattr(S3Client, "complete_upload", complete_below_marker)
    with pytest.raises(FileNotFoundError, match="the write was discarded"):
        make_dataset(2, rain=2).chunk(time=1).to_zarr(**target, append_dim="time")
    assert read_objects(url, options) == old_objects


def test_prefix_of_an_incomplete_upload_is_no_entry(url, options, monkeypatch):
    """With a delimiter, a directory bucket lists it."""
    list_names = S3Client.list_names

    async def list_with_uploads(client, prefix):
        return [*await list_names(client, prefix), "c"]

    monkeypatch.setattr(S3Client, "list_names", list_with_uploads)
    ro.to_zarr(ro.ones(2), url, storage_options=options)
    assert zarr.open_array(url, storage_options=options)[:].tolist() == [1, 1]
    s3fs.S3FileSystem(**options).pipe(f"{url}.other/c/text", b"text")
    with pytest.raises(FileExistsError, match="not a Zarr store"):
        ro.to_zarr(ro.ones(2), f"{url}.other", overwrite=True, storage_options=options)


def test_upload_is_completed_after_a_late_request_has_changed_the_etag_of_a_part(url, options):
    store_client = make_store_client(url, options)
    upload = wait_for(store_client.begin_upload("a"))
    store_client.upload_part("a", upload, 1, [b"data"])
    wait_for(store_client.complete_upload("a", upload._replace(part_tags=('"etag of the retry"',))))
    assert wait_for(store_client.read_object("a")) == b"data"
