"""Reads and writes against an S3 server on the loopback interface, and against Icechunk."""

import asyncio
import contextlib
import functools
import http.server
import itertools
import json
import logging
import shutil
import signal
import subprocess
import sys
import threading
import time
import traceback
import types
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
import zarr

import reorder as ro
from reorder.errors import CorruptSourceError, SourceChangedError
from reorder.files import zarr_transaction
from reorder.files.locations import add_s3_variables
from reorder.files.object_store import clients, publication, snapshots, staging
from reorder.files.object_store.event_loop import wait_for
from reorder.files.object_store.fsspec_clients import S3Client
from reorder.files.object_store.store_client import StoreClient

s3fs = pytest.importorskip("s3fs")
moto_application = pytest.importorskip("moto.moto_server.werkzeug_app")
serving = pytest.importorskip("werkzeug.serving")

pytestmark = pytest.mark.filterwarnings("ignore::zarr.errors.ZarrUserWarning")

SECRET = "dummy-secret-key"
VALUES = np.arange(1.0, 49).reshape(8, 6)


CLIENT_PROGRAM = """
import json, sys
import reorder as ro

address, url, options = sys.argv[1], sys.argv[2], json.loads(sys.argv[3])
with ro.connect(address):
    ro.to_zarr(-ro.from_zarr(url, storage_options=options), url, overwrite=True, storage_options=options)
"""

request_hooks = {}
"""By method and the end of the path and query. The server removes a hook and calls it before that request."""

UPLOAD_REQUEST = ("POST", "store.zarr/c/2/0?uploads")
COMPLETION_REQUEST = ("POST", "store.zarr/c/2/0?uploadId")


@pytest.fixture(scope="module")
def options():
    application = moto_application.create_backend_app("s3")

    def handle_request(environment, start_response):
        target = f"{environment['PATH_INFO']}?{environment['QUERY_STRING'].partition('=')[0]}".rstrip("?")
        for method, suffix in list(request_hooks):
            if environment["REQUEST_METHOD"] == method and target.endswith(suffix):
                request_hooks.pop((method, suffix))()
        return application(environment, start_response)

    logging.getLogger("werkzeug").setLevel(logging.ERROR)
    server = serving.make_server("127.0.0.1", 0, handle_request, threaded=True)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("AWS_EC2_METADATA_DISABLED", "true")
        threading.Thread(target=server.serve_forever, daemon=True).start()
        options = {
            "key": "dummy",
            "secret": SECRET,
            "endpoint_url": f"http://127.0.0.1:{server.server_port}",
        }
        s3fs.S3FileSystem(**options).makedirs("bucket", exist_ok=True)
        yield options
        server.shutdown()


@pytest.fixture(scope="module")
def cluster(options):
    """Its nodes inherit the environment in which the lookup of instance metadata is disabled."""
    with ro.LocalCluster(nodes=2, executors_per_node=1, memory_limit="256MiB") as cluster:
        yield cluster


@pytest.fixture(autouse=True)
def client(cluster):
    with ro.connect(cluster.address, min_block_elements=1) as client:
        yield client


@pytest.fixture
def url():
    return f"s3://bucket/{uuid.uuid4().hex}/store.zarr"


def read_objects(url, options):
    file_system = s3fs.S3FileSystem(**options, use_listings_cache=False)
    return {path: file_system.cat(path) for path in file_system.find(url)}


@pytest.mark.long
def test_nodes_read_and_write_and_no_credential_is_stored(client, cluster, url, options):
    ro.to_zarr(ro.asarray(VALUES, chunks=(4, 3)), url, storage_options=options)
    array = ro.from_zarr(url, storage_options=options)
    assert array.sum().item() == VALUES.sum()
    ro.to_zarr(array[:4] * 2, url, overwrite=True, storage_options=options)
    np.testing.assert_array_equal(array.compute(), VALUES)
    assert len(read_objects(url, options)) == 3
    array = ro.from_zarr(url, storage_options=options)
    np.testing.assert_array_equal(array.persist().compute(), VALUES[:4] * 2)
    array = ro.from_zarr(url, storage_options=options)
    client.sync()
    assert client.get_stats()["effect_reissues"] == 0
    catalog_keys = client.session.inspect_core(lambda core: list(core.tables.descriptions._use_counts))
    assert catalog_keys
    assert SECRET.encode() in array.get_expression().source.data
    assert SECRET.encode() not in array.get_expression().source.public_payload.data
    public_source = array.get_expression().source.public_payload.load()
    assert public_source.snapshot.client.store.fs.storage_options["endpoint_url"] == options["endpoint_url"]
    for directory in cluster.coordinator_directories:
        assert SECRET.encode() not in Path(directory, "record.log").read_bytes()


@pytest.mark.parametrize("change", ["modified", "removed"])
def test_changed_object_is_named(url, options, change):
    stored = zarr.create_array(url, data=VALUES, chunks=(4, 6), storage_options=options)
    array = ro.from_zarr(url, storage_options=options)
    stored[4:] = 0 if change == "removed" else 7
    assert array[:4].sum().item() == VALUES[:4].sum()
    with pytest.raises(SourceChangedError, match=f"{url}/c/1/0 was {change}"):
        array.sum()


def test_failed_append_changes_nothing_and_readers_survive_the_retry(tmp_path, url, options):
    dataset = xr.Dataset({"t": (("time", "x"), VALUES)})
    dataset.isel(time=slice(5)).chunk(time=2).to_zarr(url, storage_options=options)
    dataset.isel(time=slice(5, 8)).to_zarr(tmp_path, encoding={"t": {"chunks": (1, 6)}})
    (tmp_path / "t/c/2/0").write_bytes(b"garbage")
    opened, before = xr.open_zarr(url, storage_options=options), read_objects(url, options)
    with pytest.raises(CorruptSourceError):
        xr.open_zarr(tmp_path).to_zarr(url, append_dim="time", storage_options=options)
    assert read_objects(url, options) == before
    dataset.isel(time=slice(5, 8)).chunk().to_zarr(url, append_dim="time", storage_options=options)
    np.testing.assert_array_equal(opened.t, VALUES[:5])
    np.testing.assert_array_equal(xr.open_zarr(url, storage_options=options).t, VALUES)


def test_next_reader_completes_an_abandoned_publication(url, options, monkeypatch):
    zarr.create_array(url, data=VALUES, chunks=(2, 6), storage_options=options)
    complete_upload = S3Client.complete_upload

    async def complete_or_fail(client, key, upload):
        if key == "c/1/0":
            raise ConnectionError
        await complete_upload(client, key, upload)

    def write_and_vanish():
        with pytest.raises(ConnectionError):
            ro.to_zarr(ro.asarray(-VALUES, chunks=(4, 6)), url, overwrite=True, storage_options=options)

    with monkeypatch.context() as patch:
        patch.setattr(S3Client, "complete_upload", complete_or_fail)
        patch.setattr(staging.ObjectStagingArea, "close", lambda area: None)
        (thread := threading.Thread(target=write_and_vanish)).start()
        thread.join()
    with pytest.raises(json.JSONDecodeError):
        zarr.open_array(url, mode="r", storage_options=options)
    with pytest.raises(SourceChangedError, match="is replacing"):
        ro.from_zarr(url.removesuffix("/store.zarr"), "store.zarr", storage_options=options)
    np.testing.assert_array_equal(ro.from_zarr(url, storage_options=options).compute(), -VALUES)


def test_obstore_store_is_written_and_checked(url, options):
    obstore = pytest.importorskip("obstore.store")
    backend = obstore.from_url(
        url,
        endpoint=options["endpoint_url"],
        access_key_id="dummy",
        secret_access_key=SECRET,
        client_options={"allow_http": True},
    )
    store = zarr.storage.ObjectStore(backend)
    ro.to_zarr(ro.asarray(VALUES, chunks=(4, 6)), store)
    array = ro.from_zarr(store)
    ro.to_zarr(array + 1, url, overwrite=True, storage_options=options)
    np.testing.assert_array_equal(array.compute(), VALUES)
    array = ro.from_zarr(store)
    assert array.sum().item() == (VALUES + 1).sum()
    assert SECRET.encode() not in array.get_expression().source.public_payload.data
    zarr.open_array(store)[0] = 5
    with pytest.raises(SourceChangedError):
        array.sum()


@pytest.mark.parametrize("is_in_memory", [False, True])
def test_icechunk_session_gets_a_whole_write_or_nothing(client, tmp_path, is_in_memory):
    icechunk = pytest.importorskip("icechunk")
    storage = (
        icechunk.in_memory_storage() if is_in_memory else icechunk.local_filesystem_storage(str(tmp_path))
    )
    repository, values = icechunk.Repository.create(storage), np.random.default_rng(0).random((8, 100))
    dataset = xr.Dataset({"t": (("time", "x"), values)}, {"x": np.arange(100)})
    dataset.chunk(time=3).to_zarr((session := repository.writable_session("main")).store)
    assert (client.get_stats()["bytes_gathered"] > 0) == is_in_memory
    session.commit("first")
    opened = xr.open_zarr(repository.readonly_session("main").store)
    session = repository.writable_session("main")
    with pytest.raises(ValueError, match="cannot be stored"):
        (opened * 1000).to_zarr(session.store, mode="w", encoding={"t": {"dtype": "int8", "_FillValue": -1}})
    assert not session.has_uncommitted_changes
    (opened + 1).to_zarr(session.store, append_dim="time")
    (opened[["t"]].isel(time=slice(3)).drop_vars("x") * np.nan).to_zarr(
        session.store, region={"time": slice(3)}
    )
    session.commit("second")
    np.testing.assert_array_equal(opened.t, values)
    actual = xr.open_zarr(repository.readonly_session("main").store).t
    np.testing.assert_array_equal(actual, np.concatenate([values[:3] * np.nan, values[3:], values + 1]))
    opened = xr.open_zarr((session := repository.writable_session("main")).store).isel(time=slice(8, 16))
    bytes_stored = client.get_stats()["bytes_stored"]
    (opened * 2).to_zarr(session.store, mode="w")
    assert is_in_memory or client.get_stats()["bytes_stored"] <= bytes_stored
    np.testing.assert_array_equal(opened.t, values + 1)
    session.commit("third")
    np.testing.assert_array_equal(xr.open_zarr(repository.readonly_session("main").store).t, (values + 1) * 2)


def test_failed_overwrite_of_the_source_changes_nothing_and_shows_no_credential(
    client, cluster, url, options
):
    xr.Dataset({"t": (("time", "x"), VALUES)}).chunk(time=2).to_zarr(url, storage_options=options)
    opened, before = xr.open_zarr(url, storage_options=options), read_objects(url, options)
    encoding = {"t": {"dtype": "int8", "_FillValue": -1}}
    with pytest.raises(ValueError, match="cannot be stored") as caught:
        (opened * 3).to_zarr(url, mode="w", encoding=encoding, storage_options=options)
    assert read_objects(url, options) == before
    np.testing.assert_array_equal(opened.t, VALUES)
    fault = client.get_faults()[-1]
    texts = [
        repr(opened),
        opened._repr_html_(),
        repr(fault),
        str(fault),
        fault.output,
        repr(client.list_arrays()),
    ]
    assert SECRET not in "".join([*texts, *traceback.format_exception(caught.value)])
    for directory in (*cluster.coordinator_directories, *cluster.node_directories):
        logs = list(Path(directory).rglob("*.log"))
        assert logs
        assert not [path for path in logs if SECRET.encode() in path.read_bytes()]


def test_small_chunks_share_an_object(url, options):
    ro.to_zarr(ro.asarray(VALUES, chunks=(3, 2)), url, storage_options=options)
    assert len(read_objects(url, options)) == 2
    np.testing.assert_array_equal(zarr.open_array(url, mode="r", storage_options=options), VALUES)
    np.testing.assert_array_equal(ro.from_zarr(url, storage_options=options)[2:, 3], VALUES[2:, 3])


def test_store_that_appears_during_its_creation_is_kept(url, options, monkeypatch):
    run_staging_tasks = zarr_transaction.run_staging_tasks

    def run_and_create(*args):
        zarr.create_array(url, data=VALUES, storage_options=options)
        return run_staging_tasks(*args)

    monkeypatch.setattr(zarr_transaction, "run_staging_tasks", run_and_create)
    with pytest.raises(FileExistsError, match="another writer"):
        ro.to_zarr(ro.asarray(-VALUES), url, storage_options=options)
    assert len(read_objects(url, options)) == 2
    np.testing.assert_array_equal(ro.from_zarr(url, storage_options=options).compute(), VALUES)


def test_cached_listing_does_not_hide_a_store(url, options):
    store = zarr.storage.FsspecStore.from_url(url, storage_options={**options, "use_listings_cache": True})
    dataset = xr.Dataset({"t": (("time", "x"), VALUES)}).chunk()
    for group in ("a", "b"):
        dataset.to_zarr(store, group=group, mode="a", consolidated=False)
        assert group in xr.open_datatree(store, engine="zarr", consolidated=False)
        assert group in xr.open_datatree(url, engine="zarr", storage_options=options, consolidated=False)
    np.testing.assert_array_equal(
        xr.open_zarr(url, group="a", storage_options=options, consolidated=False).t, VALUES
    )


def test_changed_netcdf_object_is_named(url, options):
    pytest.importorskip("h5netcdf")
    file_system, dataset = s3fs.S3FileSystem(**options), xr.Dataset({"t": (("time", "x"), VALUES)})
    file_system.pipe(url, bytes(dataset.to_netcdf(engine="h5netcdf")))
    opened = xr.open_dataset(url, engine="h5netcdf", chunks={"time": 4}, storage_options=options)
    assert opened.t.sum().item() == VALUES.sum()
    assert SECRET.encode() not in opened.t.data.get_expression().source.public_payload.data
    file_system.pipe(url, bytes((-dataset).to_netcdf(engine="h5netcdf")))
    with pytest.raises(SourceChangedError, match=url):
        opened.t.sum().item()


def test_changes_are_detected_without_a_listing(tmp_path, monkeypatch):
    monkeypatch.setattr(
        snapshots, "time", types.SimpleNamespace(time=lambda: time.time() + 600, sleep=time.sleep)
    )
    stored = zarr.create_array(tmp_path, shape=(12, 6), dtype=float, chunks=(4, 6))
    stored[:8] = VALUES
    handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=tmp_path)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        array = ro.from_zarr(f"http://127.0.0.1:{server.server_port}")
        assert array.sum().item() == VALUES.sum()
        stored[4] = 1
        with pytest.raises(SourceChangedError, match="c/1/0 was modified"):
            array.sum()
        shutil.rmtree(tmp_path)
        with pytest.raises(SourceChangedError, match=r"zarr\.json was removed"):
            array[:4].sum()
        server.shutdown()


def test_zip_store_is_written_read_and_checked(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)

    def write_archive(values):
        xr.Dataset({"t": (("time", "x"), values)}).chunk(time=3).to_zarr(
            store := zarr.storage.ZipStore("a.zip", mode="w")
        )
        store.close()

    write_archive(VALUES)
    opened = xr.open_zarr(zarr.storage.ZipStore("a.zip"))
    np.testing.assert_array_equal(opened.t, VALUES)
    write_archive(-VALUES[:7])
    with pytest.raises(SourceChangedError, match=r"a\.zip"):
        opened.t.sum().item()


@pytest.mark.long
@pytest.mark.parametrize(("request_key", "sign"), [(UPLOAD_REQUEST, 1), (COMPLETION_REQUEST, -1)])
def test_killed_client_leaves_the_old_or_the_new_store(client, cluster, url, options, request_key, sign):
    zarr.create_array(url, data=VALUES, chunks=(2, 6), storage_options=options)
    client.close()
    arguments = [cluster.address, url, json.dumps(options)]
    with subprocess.Popen([sys.executable, "-c", CLIENT_PROGRAM, *arguments]) as process:
        request_hooks[request_key] = process.kill
    assert process.returncode == -signal.SIGKILL
    with ro.connect(cluster.address):
        array = ro.from_zarr(url, storage_options=options)
        np.testing.assert_array_equal(array.compute(), sign * VALUES)
        ro.to_zarr(array + 1, url, overwrite=True, storage_options=options)
    np.testing.assert_array_equal(zarr.open_array(url, mode="r", storage_options=options), sign * VALUES + 1)


def make_store_client(url, options):
    return clients.make_client(zarr.storage.FsspecStore.from_url(url, storage_options=options))


def list_uploads(url, options):
    prefix = url.removeprefix("s3://bucket/")
    page = s3fs.S3FileSystem(**options).call_s3("list_multipart_uploads", Bucket="bucket", Prefix=prefix)
    return page.get("Uploads", [])


def test_chunks_are_not_copied_and_a_failed_write_leaves_no_upload(tmp_path, url, options, monkeypatch):
    copied_keys, copy_object = [], S3Client.copy_object

    async def record_copy(client, source_key, destination_key):
        copied_keys.append(destination_key)
        await copy_object(client, source_key, destination_key)

    monkeypatch.setattr(S3Client, "copy_object", record_copy)
    xr.Dataset({"t": (("time", "x"), VALUES)}).chunk(time=2).to_zarr(url, storage_options=options)
    assert "t/zarr.json" in copied_keys
    assert not [key for key in copied_keys if key.startswith("t/c/")]
    monkeypatch.setattr(zarr_transaction.ZarrTransaction, "_check_conflicts", lambda transaction: 1 / 0)
    before = read_objects(url, options)
    with pytest.raises(ZeroDivisionError):
        xr.open_zarr(url, storage_options=options).to_zarr(url, append_dim="time", storage_options=options)
    assert (read_objects(url, options), list_uploads(url, options)) == (before, [])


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

    async def settle_with_pause(client, lock, proposal):
        is_owner = proposal.state == "committed"
        return await settle_publication(PausingClient(client) if is_owner else client, lock, proposal)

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


@pytest.mark.parametrize("lost_object", ["upload", "metadata", "report"])
def test_update_that_is_not_wholly_staged_is_discarded(url, options, monkeypatch, lost_object):
    zarr.create_array(url, data=VALUES, chunks=(2, 6), storage_options=options)
    file_system, before = s3fs.S3FileSystem(**options, use_listings_cache=False), read_objects(url, options)
    run_staging_tasks = zarr_transaction.run_staging_tasks

    def run_and_remove(*args):
        results, upload = run_staging_tasks(*args), list_uploads(url, options)[0]
        if lost_object == "upload":
            file_system.call_s3(
                "abort_multipart_upload", Bucket="bucket", Key=upload["Key"], UploadId=upload["UploadId"]
            )
        elif lost_object == "report":
            del results[-2:]
        else:
            file_system.rm(file_system.glob(f"{url}/.reorder-staging/*/staged/zarr.json"))
        return results

    monkeypatch.setattr(zarr_transaction, "run_staging_tasks", run_and_remove)
    with pytest.raises(OSError, match="discarded"):
        ro.to_zarr(ro.asarray(-VALUES, chunks=(4, 6)), url, overwrite=True, storage_options=options)
    assert read_objects(url, options) == before


def test_service_without_conditional_writes_is_refused_before_any_task(client, url, options, monkeypatch):
    monkeypatch.setattr(S3Client, "create_object", S3Client.write_object)
    monkeypatch.setattr(zarr_transaction, "run_staging_tasks", None)
    with pytest.raises(NotImplementedError, match="If-None-Match"):
        ro.to_zarr(ro.asarray(VALUES), url, storage_options=options)
    assert not read_objects(url, options)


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


@pytest.mark.parametrize("omitted_name", ["zarr.json", "c/1/0"])
def test_incomplete_listing_gives_no_fill_values(url, options, monkeypatch, omitted_name):
    zarr.create_array(url, data=VALUES, chunks=(4, 6), storage_options=options)
    list_objects = S3Client.list_objects

    async def list_some_objects(client, prefix):
        objects = await list_objects(client, prefix)
        return (
            {}
            if omitted_name == "zarr.json" and not prefix
            else {name: info for name, info in objects.items() if name != omitted_name}
        )

    monkeypatch.setattr(S3Client, "list_objects", list_some_objects)
    array = ro.from_zarr(url, storage_options=options)
    if omitted_name == "c/1/0":
        with pytest.raises(SourceChangedError, match="missing from the listing"):
            array.compute()
        return
    np.testing.assert_array_equal(array.compute(), VALUES)
    with pytest.raises(OSError, match=r"omits zarr\.json"):
        ro.to_zarr(ro.zeros(3), url, overwrite=True, storage_options=options)


@pytest.mark.parametrize("seed", range(4))
def test_writes_to_one_icechunk_session_equal_those_to_memory(tmp_path, seed):
    icechunk, random = pytest.importorskip("icechunk"), np.random.default_rng(seed)
    repository = icechunk.Repository.create(icechunk.local_filesystem_storage(str(tmp_path)))
    session, expected_store = repository.writable_session("main"), zarr.storage.MemoryStore()
    for step in range(8):
        values = np.where(random.random((4, 1)) < 0.4, np.nan, random.random((4, 3)))
        dataset = xr.Dataset({"t": (("time", "x"), values)}, attrs={"step": step})
        choices = [
            {"mode": "w"},
            {"append_dim": "time"},
            {"append_dim": "time"},
            {"region": {"time": slice(4)}},
        ]
        arguments = choices[random.integers(4) if step else 0]
        dataset.to_zarr(expected_store, consolidated=False, **arguments)
        dataset.chunk(time=1).to_zarr(session.store, consolidated=False, **arguments)
        if step % 4 == 3:
            session.commit("four writes")
            session = repository.writable_session("main")
        actual, expected = (
            xr.open_zarr(store, chunks=None, consolidated=False) for store in (session.store, expected_store)
        )
        xr.testing.assert_identical(actual, expected)


def test_error_of_the_service_is_not_corruption(tmp_path):
    class OverloadedHandler(http.server.SimpleHTTPRequestHandler):
        def do_GET(self):
            return self.send_error(400) if self.path.endswith("/c/1/0") else super().do_GET()

    zarr.create_array(tmp_path, data=VALUES, chunks=(4, 6))
    handler = functools.partial(OverloadedHandler, directory=tmp_path)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        with pytest.raises(OSError, match="400") as caught:
            ro.from_zarr(f"http://127.0.0.1:{server.server_port}").compute()
        server.shutdown()
    assert not isinstance(caught.value, CorruptSourceError | SourceChangedError)


def test_write_completes_after_a_node_is_killed(cluster, url, options):
    zarr.create_array(url, data=VALUES, chunks=(2, 6), storage_options=options)
    array = -ro.from_zarr(url, storage_options=options)
    cluster.add_node()
    request_hooks[UPLOAD_REQUEST] = lambda: cluster.kill_node(0)
    ro.to_zarr(array, url, overwrite=True, storage_options=options)
    assert not request_hooks
    np.testing.assert_array_equal(zarr.open_array(url, mode="r", storage_options=options), -VALUES)
    np.testing.assert_array_equal(array.compute(), -VALUES)


def test_threads_that_write_parts_of_one_icechunk_chunk_lose_nothing(tmp_path):
    icechunk = pytest.importorskip("icechunk")
    session = icechunk.Repository.create(icechunk.local_filesystem_storage(str(tmp_path))).writable_session(
        "main"
    )
    dataset = xr.Dataset({"t": (("time", "x"), VALUES)})
    (dataset * 0).chunk().to_zarr(session.store, consolidated=False)

    def write_rows(start):
        region = {"time": slice(start, start + 2)}
        dataset.isel(region).chunk().to_zarr(session.store, region=region, consolidated=False)

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(write_rows, range(0, 8, 2)))
    np.testing.assert_array_equal(zarr.open_array(session.store, path="t")[:], VALUES)


def test_array_in_a_local_obstore_is_replaced_with_one_of_lower_rank(tmp_path):
    store = zarr.storage.ObjectStore(pytest.importorskip("obstore.store").LocalStore(tmp_path))
    for values in (VALUES, VALUES[0]):
        ro.to_zarr(ro.asarray(values, chunks=2), store, overwrite=True)
        np.testing.assert_array_equal(zarr.open_array(store)[:], values)


@pytest.mark.parametrize("is_url", [True, False])
def test_variables_set_after_the_start_of_the_nodes_reach_the_tasks(
    client, url, options, monkeypatch, is_url
):
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", options["key"])
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", SECRET)
    # The explicit endpoint keeps every request on this host, whatever the nodes receive.
    endpoint = {"endpoint_url": options["endpoint_url"]}
    store = url if is_url else s3fs.S3FileSystem(**endpoint, skip_instance_cache=True).get_mapper(url)
    keywords = {"storage_options": endpoint} if is_url else {}
    ro.to_zarr(ro.asarray(VALUES, chunks=(4, 3)), store, **keywords)
    array = ro.from_zarr(store, **keywords)
    assert array.sum().item() == VALUES.sum()
    assert SECRET.encode() not in array.get_expression().source.public_payload.data


def test_explicit_options_outrank_variables(monkeypatch):
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "variable")
    monkeypatch.setenv("AWS_PROFILE", "variable")
    monkeypatch.setenv("AWS_ENDPOINT_URL", "http://127.0.0.1:1")
    assert add_s3_variables({"anon": True}) == {"anon": True, "endpoint_url": "http://127.0.0.1:1"}
    explicit = {"client_kwargs": {"aws_access_key_id": "explicit", "endpoint_url": "http://127.0.0.1:2"}}
    assert add_s3_variables(explicit) == explicit
    assert "profile" not in add_s3_variables({})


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


def test_credentials_of_a_session_reach_the_tasks_and_no_coordinator(url, options):
    (session := pytest.importorskip("aiobotocore.session").AioSession()).set_credentials("dummy", SECRET)
    session_options = {"session": session, "endpoint_url": options["endpoint_url"]}
    ro.to_zarr(ro.asarray(VALUES, chunks=(4, 3)), url, storage_options=session_options)
    array = ro.from_zarr(url, storage_options=session_options)
    assert array.sum().item() == VALUES.sum()
    assert SECRET.encode() not in array.get_expression().source.public_payload.data
