"""Tasks send the requests of a large plan. No fault of theirs reaches the program or changes the store."""

from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import pytest
import s3fs
import zarr

import reorder as ro
from reorder.files import zarr_transaction
from reorder.files.object_store import publication, request_tasks
from reorder.files.object_store.bulk_requests import delete_batch
from reorder.files.object_store.event_loop import wait_for
from reorder.files.object_store.fsspec_clients import S3Client
from reorder.files.object_store.staging import ObjectStagingArea
from reorder.files.object_store.store_client import StoreClient
from tests.integration.stores.s3_requests import (
    COMPLETION_REQUEST,
    COPY_REQUEST,
    intercept_completions,
    list_uploads,
    read_objects,
    request_hooks,
)
from tests.publication_faults import OLD_VALUES, WRITES, format_values, read_values, write_values
from tests.support import wait_until

pytestmark = [
    pytest.mark.long,
    pytest.mark.filterwarnings("ignore::UserWarning"),
    pytest.mark.usefixtures("requests_in_tasks"),
]

SHAPE = (4, 200_000)
"""Each row is stored as one chunk."""


def write_rows(url, options, value):
    ro.to_zarr(ro.full(SHAPE, float(value), chunks=(1, -1)), url, overwrite=True, storage_options=options)


def check_rows(url, options, value):
    np.testing.assert_array_equal(
        zarr.open_array(url, mode="r", storage_options=options), np.full(SHAPE, value)
    )
    assert len(read_objects(url, options)) == SHAPE[0] + 1 and not list_uploads(url, options)


def check_write(url, options, kind, before_write):
    target, (values, write_options) = {"store": url, "storage_options": options}, WRITES[kind]
    if kind != "create":
        write_values(target, OLD_VALUES)
    before_write()
    write_values(target, values, **write_options)
    if kind == "append":
        values = {name: OLD_VALUES[name] + items for name, items in values.items()}
    assert read_values(target) == format_values(OLD_VALUES | values)
    assert not any(".reorder-staging" in key for key in read_objects(url, options))


@pytest.mark.parametrize("kind", WRITES)
def test_client_publishes_no_chunk(url, options, monkeypatch, kind):
    monkeypatch.setattr(request_tasks, "MAX_LAUNCH_KEY_COUNT", 3)
    check_write(url, options, kind, partial(intercept_completions, monkeypatch, (paths := []).append))
    assert not paths


def test_tasks_return_their_results_before_the_launch_times_out(client, monkeypatch):
    """A cancellation would close the connections of the completions in progress."""
    monkeypatch.setattr(request_tasks, "TASK_SECONDS", 0)
    store_client, keys = StoreClient(zarr.storage.MemoryStore()), dict.fromkeys("abcdefgh")
    launch_count = client.get_stats()["launches_retired"]
    assert request_tasks.send_in_tasks(client.session, partial(delete_batch, store_client), keys) == keys
    # Each of the two tasks of a launch has sent only its first request.
    assert client.get_stats()["launches_retired"] - launch_count >= 4


@pytest.mark.parametrize("is_replacement", [False, True])
@pytest.mark.parametrize("fault", ["node_is_replaced", "no_node_remains", "timeout"])
def test_write_succeeds_whatever_happens_to_its_request_tasks(
    url, options, monkeypatch, fault, is_replacement
):
    def inject_fault():
        if fault != "timeout":
            cluster.kill_node(0)
        if fault == "node_is_replaced":
            cluster.add_node()
        else:
            monkeypatch.setattr(request_tasks, "LAUNCH_TIMEOUT_SECONDS", 0)
        if fault == "timeout":
            wait_until(lambda: client.get_stats()["launches_squashed"])

    with (
        ro.LocalCluster(1, executors_per_node=1, memory_limit="256MiB") as cluster,
        ro.connect(cluster.address) as client,
    ):
        if is_replacement:
            write_rows(url, options, 1)
        request_hooks[request := COPY_REQUEST if is_replacement else COMPLETION_REQUEST] = inject_fault
        write_rows(url, options, 2)
        assert request not in request_hooks and not client.get_faults()
        check_rows(url, options, 2)
        if fault == "no_node_remains":
            cluster.add_node()
        assert ro.ones(3).sum().item() == 3


def test_late_tasks_do_not_change_a_later_write(url, options, monkeypatch):
    def record_batch(session, send_requests, arguments):
        late_calls.append(partial(send_requests, dict(arguments), {}))
        return {}

    late_calls = []
    with monkeypatch.context() as patch:
        patch.setattr(request_tasks, "send_in_tasks", record_batch)
        write_rows(url, options, 1)
        write_rows(url, options, 2)
    write_rows(url, options, 3)
    # moto answers a repeated completion with status 500, which s3fs retries.
    monkeypatch.setattr(s3fs.S3FileSystem, "retries", 1)
    for send_requests in late_calls:
        wait_for(send_requests())
    assert len(late_calls) > 4
    check_rows(url, options, 3)


@pytest.fixture
def lose_uploads(url, options, monkeypatch):
    """Return a list. Each write takes one of its items, and then loses an upload before its completion."""
    run_staging_tasks, complete_upload = zarr_transaction.run_staging_tasks, S3Client.complete_upload

    def run_and_abort(*args):
        results = run_staging_tasks(*args)
        if losses and losses.pop():
            upload = list_uploads(url, options)[0]
            request = {"Bucket": "bucket", "Key": upload["Key"], "UploadId": upload["UploadId"]}
            s3fs.S3FileSystem(**options).call_s3("abort_multipart_upload", **request)
            aborted_ids.add(upload["UploadId"])
        return results

    async def complete_unless_aborted(client, key, upload):
        if upload.id in aborted_ids:  # moto answers with status 500.
            raise FileNotFoundError("NoSuchUpload")
        await complete_upload(client, key, upload)

    async def confirm_before_loss(area, uploads, retry_count):
        return not retry_count or await confirm_uploads(area, uploads, retry_count)

    aborted_ids, losses, confirm_uploads = set(), [], ObjectStagingArea._confirm_uploads
    monkeypatch.setattr(publication, "_RETRY_SECONDS", ())
    monkeypatch.setattr(zarr_transaction, "run_staging_tasks", run_and_abort)
    monkeypatch.setattr(S3Client, "complete_upload", complete_unless_aborted)
    monkeypatch.setattr(ObjectStagingArea, "_confirm_uploads", confirm_before_loss)
    return losses


def test_write_that_loses_an_upload_in_each_attempt_is_discarded(url, options, lose_uploads, monkeypatch):
    monkeypatch.setattr(zarr_transaction, "MAX_UPLOAD_ATTEMPTS", 2)
    lose_uploads += [True] * 2
    with pytest.raises(FileNotFoundError, match="discarded"):
        write_rows(url, options, 1)
    assert not lose_uploads and not read_objects(url, options) and not list_uploads(url, options)
    lose_uploads.append(True)
    write_rows(url, options, 2)
    check_rows(url, options, 2)


@pytest.mark.parametrize("kind", ["create", "append", "region"])
def test_write_is_repeated_if_a_completion_has_destroyed_its_upload(url, options, lose_uploads, kind):
    check_write(url, options, kind, lambda: lose_uploads.append(True))
    assert not lose_uploads and not list_uploads(url, options)


def test_error_of_another_thread_is_not_hidden(client, cluster, url, options, monkeypatch):
    send_in_tasks, errors = request_tasks.send_in_tasks, []

    def fail_and_send(*args):
        if not errors:
            errors.append(pool.submit(ro.map_blocks, lambda tile: 1 // 0, ro.ones(3), dtype=float).result())
        return send_in_tasks(*args)

    client.close()
    with ro.connect(cluster.address, mode="deferred") as deferred_client, ThreadPoolExecutor(1) as pool:
        monkeypatch.setattr(request_tasks, "send_in_tasks", fail_and_send)
        with pytest.raises(ZeroDivisionError):
            write_rows(url, options, 1)
            deferred_client.sync()
    check_rows(url, options, 1)
