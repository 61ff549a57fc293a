"""A writer, a node or a request fails or is suspended during a write to an object store."""

import asyncio
import contextlib
import itertools
import json
import signal
import subprocess
import sys
import threading
import types
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import s3fs
import xarray as xr
import zarr

import reorder as ro
from reorder.files import zarr_transaction
from reorder.files.object_store import fsspec_clients, publication, staging
from reorder.files.object_store.event_loop import wait_for
from reorder.files.object_store.fsspec_clients import S3Client
from reorder.files.object_store.store_client import StoreClient
from tests.integration.stores.s3_requests import (
    COMPLETION_REQUEST,
    COPY_REQUEST,
    STAGING_REQUEST,
    UPLOAD_REQUEST,
    VALUES,
    intercept_completions,
    make_store_client,
    read_objects,
    request_hooks,
)
from tests.killed_writers import check_killed_writer

pytestmark = pytest.mark.filterwarnings("ignore::zarr.errors.ZarrUserWarning")

CLIENT_PROGRAM = """
import json, sys
import reorder as ro
from reorder.files.object_store import fsspec_clients

address, url, options = sys.argv[1], sys.argv[2], json.loads(sys.argv[3])
fsspec_clients.MIN_THREADED_UPLOADS = int(sys.argv[4])
with ro.connect(address):
    ro.to_zarr(-ro.from_zarr(sys.argv[5], storage_options=options), url, True, storage_options=options)
"""


@pytest.mark.usefixtures("completion_path")
def test_next_reader_completes_an_abandoned_publication(url, options, monkeypatch):
    zarr.create_array(url, data=VALUES, chunks=(2, 6), storage_options=options)

    def fail_second_chunk(path):
        if path.endswith("c/1/0"):
            raise ConnectionError

    def write_and_vanish():
        with pytest.raises(ConnectionError):
            ro.to_zarr(ro.asarray(-VALUES, chunks=(4, 6)), url, overwrite=True, storage_options=options)

    with monkeypatch.context() as patch:
        intercept_completions(patch, fail_second_chunk)
        patch.setattr(staging.ObjectStagingArea, "close", lambda area: None)
        (thread := threading.Thread(target=write_and_vanish)).start()
        thread.join()
    with pytest.raises(json.JSONDecodeError):
        zarr.open_array(url, mode="r", storage_options=options)
    nested = ro.from_zarr(url.removesuffix("/store.zarr"), "store.zarr", storage_options=options)
    np.testing.assert_array_equal(nested.compute(), -VALUES)
    np.testing.assert_array_equal(ro.from_zarr(url, storage_options=options).compute(), -VALUES)


def kill_writer(cluster, source_url, url, options, request_key):
    arguments = [cluster.address, url, json.dumps(options), str(fsspec_clients.MIN_THREADED_UPLOADS)]
    with subprocess.Popen([sys.executable, "-c", CLIENT_PROGRAM, *arguments, source_url]) as process:
        request_hooks[request_key] = process.kill
    assert process.returncode == -signal.SIGKILL


@pytest.mark.long
@pytest.mark.parametrize("request_key", [UPLOAD_REQUEST, COMPLETION_REQUEST])
@pytest.mark.usefixtures("completion_path")
def test_killed_client_leaves_no_store_or_the_new_one(client, cluster, url, options, request_key):
    zarr.create_array(f"{url}.source", data=VALUES, chunks=(2, 6), storage_options=options)
    client.close()
    kill_writer(cluster, f"{url}.source", url, options, request_key)
    with ro.connect(cluster.address):
        if request_key == UPLOAD_REQUEST:
            with pytest.raises(FileNotFoundError):
                ro.from_zarr(url, storage_options=options)
            ro.to_zarr(ro.asarray(-VALUES), url, storage_options=options)
        np.testing.assert_array_equal(ro.from_zarr(url, storage_options=options).compute(), -VALUES)


@pytest.mark.long
@pytest.mark.parametrize(("request_key", "sign"), [(STAGING_REQUEST, 1), (COPY_REQUEST, -1)])
def test_killed_client_leaves_the_old_or_the_new_store(client, cluster, url, options, request_key, sign):
    zarr.create_array(url, data=VALUES, chunks=(2, 6), storage_options=options)
    client.close()
    kill_writer(cluster, url, url, options, request_key)
    with ro.connect(cluster.address):
        array = ro.from_zarr(url, storage_options=options)
        np.testing.assert_array_equal(array.compute(), sign * VALUES)
        ro.to_zarr(array + 1, url, overwrite=True, storage_options=options)
    np.testing.assert_array_equal(zarr.open_array(url, mode="r", storage_options=options), sign * VALUES + 1)


@pytest.mark.long
@pytest.mark.usefixtures("completion_path")
def test_writer_retries_after_a_reader_has_aborted_its_publication(url, options, monkeypatch):
    zarr.create_array(url, data=VALUES, chunks=(2, 6), storage_options=options)
    monkeypatch.setattr(publication, "LOCK_IDLE_TIMEOUT", 0)
    check_conflicts, observed = zarr_transaction.ZarrTransaction._check_conflicts, []

    def read_during_validation(transaction):
        if not observed:
            with ThreadPoolExecutor(1) as pool:
                pool.submit(publication.wait_for_publication, make_store_client(url, options)).result()
        observed.append(zarr.open_array(url, mode="r", storage_options=options)[...])
        check_conflicts(transaction)

    monkeypatch.setattr(zarr_transaction.ZarrTransaction, "_check_conflicts", read_during_validation)
    ro.to_zarr(ro.asarray(-VALUES, chunks=(4, 6)), url, overwrite=True, storage_options=options)
    np.testing.assert_array_equal(observed, [VALUES, VALUES])
    np.testing.assert_array_equal(zarr.open_array(url, mode="r", storage_options=options), -VALUES)
    assert len(read_objects(url, options)) == 3


@pytest.mark.long
@pytest.mark.usefixtures("completion_path")
def test_completion_that_outlasts_an_interrupt_changes_no_later_store(url, options, monkeypatch):
    is_interrupted, is_resumed = threading.Event(), threading.Event()

    def interrupt_and_block(path):
        if path.endswith("c/1/0") and not is_interrupted.is_set():
            is_interrupted.set()
            signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)
            is_resumed.wait()

    intercept_completions(monkeypatch, interrupt_and_block)
    old_threads, old_handler = (
        set(threading.enumerate()),
        signal.signal(signal.SIGINT, signal.default_int_handler),
    )
    try:
        with pytest.raises(KeyboardInterrupt, match="may have committed"):
            ro.to_zarr(ro.asarray(-VALUES, chunks=(4, 6)), url, overwrite=True, storage_options=options)
        np.testing.assert_array_equal(zarr.open_array(url, mode="r", storage_options=options), -VALUES)
        ro.to_zarr(ro.asarray(VALUES * 2, chunks=(4, 6)), url, overwrite=True, storage_options=options)
    finally:
        is_resumed.set()
        signal.signal(signal.SIGINT, old_handler)
    for thread in set(threading.enumerate()) - old_threads:
        if thread.name.startswith("reorder-requests"):
            thread.join()
    np.testing.assert_array_equal(zarr.open_array(url, mode="r", storage_options=options), VALUES * 2)


@pytest.mark.long
@pytest.mark.parametrize("has_uploads", [True, False])
def test_writer_that_resumes_at_any_request_changes_no_later_store(url, options, monkeypatch, has_uploads):
    """The writer pauses before request pause_index. Another client settles it and replaces the store."""
    monkeypatch.setattr(publication, "LOCK_IDLE_TIMEOUT", 0)
    monkeypatch.setattr(S3Client, "has_uploads", has_uploads)
    # The conditional deletion of S3, which this server ignores.
    monkeypatch.setattr(S3Client, "delete_versions", StoreClient.delete_versions)
    settle_publication, request_count = publication.settle_publication, 0

    def replace_store():
        publication.wait_for_publication(make_store_client(url, options))
        actual = zarr.open_array(url, mode="r", storage_options=options)[...]
        assert np.array_equal(actual, VALUES if pause_index == 0 else -VALUES[:4])
        zarr.create_array(objects := {}, data=VALUES * 2, chunks=(3, 6))
        s3fs.S3FileSystem(**options).pipe({f"{url}/{key}": data.to_bytes() for key, data in objects.items()})

    class PausingClient:
        def __init__(self, client):
            self._client = client

        def __getattr__(self, name):
            async def pause_and_call(*args):
                nonlocal request_count, replacement
                if (request_count := request_count + 1) == pause_index + 1:
                    replacement = asyncio.ensure_future(asyncio.to_thread(replace_store))
                if replacement is not None:
                    await replacement
                return await getattr(self._client, name)(*args)

            return pause_and_call

    async def settle_with_pause(client, lock, proposal, *args):
        is_owner = proposal.state == "committed"
        return await settle_publication(PausingClient(client) if is_owner else client, lock, proposal, *args)

    monkeypatch.setattr(publication, "settle_publication", settle_with_pause)
    for pause_index in itertools.count():
        zarr.create_array(url, data=VALUES, chunks=(4, 6), overwrite=True, storage_options=options)
        request_count, replacement = 0, None
        # Only an update that had not committed may fail, because of the later one.
        with pytest.raises(FileExistsError) if pause_index == 0 else contextlib.nullcontext():
            ro.to_zarr(ro.asarray(-VALUES[:4]), url, overwrite=True, storage_options=options)
        if replacement is None:
            break
        replacement.result()
        np.testing.assert_array_equal(zarr.open_array(url, mode="r", storage_options=options), VALUES * 2)
    assert pause_index > 8


def test_plan_that_release_0_2_left_is_completed(url, options, monkeypatch):
    monkeypatch.setattr(publication, "LOCK_IDLE_TIMEOUT", 0)
    zarr.create_array(url, data=VALUES, chunks=(4, 6), storage_options=options)
    zarr.create_array(
        f"{url}/{(prefix := '.reorder-staging/1-a/staged')}", data=-VALUES, storage_options=options
    )
    steps = {"removed_metadata": ["zarr.json"], "removed_chunks": ["c/1/0"], "copied": ["c/0/0", "zarr.json"]}
    plan = {"owner_name": "a", "heartbeat_time": 0.0, "staged_prefix": prefix, "steps": steps, "format": 1}
    wait_for(make_store_client(url, options).write_object(publication.LOCK_KEY, json.dumps(plan).encode()))
    np.testing.assert_array_equal(ro.from_zarr(url, storage_options=options).compute(), -VALUES)


@pytest.mark.long
def test_write_completes_after_a_node_is_killed(cluster, url, options):
    zarr.create_array(url, data=VALUES, chunks=(2, 6), storage_options=options)
    array = -ro.from_zarr(url, storage_options=options)
    cluster.add_node()
    request_hooks[STAGING_REQUEST] = lambda: cluster.kill_node(0)
    ro.to_zarr(array, url, overwrite=True, storage_options=options)
    assert not request_hooks
    np.testing.assert_array_equal(zarr.open_array(url, mode="r", storage_options=options), -VALUES)
    np.testing.assert_array_equal(array.compute(), -VALUES)


@pytest.mark.long
@pytest.mark.parametrize("is_reply_lost", [False, True])
def test_append_that_raises_because_of_one_request_has_changed_nothing(
    url, options, monkeypatch, is_reply_lost
):
    dataset = xr.Dataset({"t": (("time", "x"), VALUES[:1])})
    dataset.to_zarr(url, storage_options=options)
    call_service, state = s3fs.S3FileSystem._call_s3, types.SimpleNamespace(remaining_count=-1)

    async def call_or_fail(file_system, method, *arguments, **keywords):
        is_change = not method.startswith(("get", "head", "list"))
        state.remaining_count -= is_change
        is_failing = is_change and state.remaining_count == 0
        if is_failing and not is_reply_lost:
            raise ConnectionError
        response = await call_service(file_system, method, *arguments, **keywords)
        if is_failing:
            raise ConnectionError
        return response

    monkeypatch.setattr(s3fs.S3FileSystem, "_call_s3", call_or_fail)
    length = 1
    for index in itertools.count(1):
        state.remaining_count = index
        with contextlib.suppress(ConnectionError):
            dataset.chunk().to_zarr(url, append_dim="time", storage_options=options)
            length += 1
        has_failed, state.remaining_count = state.remaining_count <= 0, -1
        stored = zarr.open_array(url, path="t", storage_options=options)
        np.testing.assert_array_equal(stored[:], VALUES[[0] * length])
        if not has_failed:
            break
    assert 1 < length <= index


@pytest.mark.long
@pytest.mark.parametrize("seed", range(8))
def test_writes_beside_a_killed_writer_equal_a_serial_order(url, options, monkeypatch, seed):
    check_killed_writer(monkeypatch, url, seed, options)
