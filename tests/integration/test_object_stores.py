"""Reads and writes against an S3 server on the loopback interface, and against Icechunk."""

import copy
import functools
import http.server
import json
import logging
import shutil
import signal
import subprocess
import sys
import threading
import traceback
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import numpy as np
import pytest
import xarray as xr
import zarr

import reorder as ro
from reorder.errors import CorruptSourceError, SourceChangedError
from reorder.files import zarr_transaction
from reorder.files.object_store import clients, publication, staging
from reorder.files.object_store.event_loop import wait_for
from reorder.files.object_store.fsspec_clients import S3Client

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
"""The server removes a hook and calls it before the first PUT request whose path ends with its key."""


@pytest.fixture(scope="module")
def options():
    application = moto_application.create_backend_app("s3")

    def handle_request(environment, start_response):
        for suffix in list(request_hooks):
            if environment["REQUEST_METHOD"] == "PUT" and environment["PATH_INFO"].endswith(suffix):
                request_hooks.pop(suffix)()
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
    copy_object = S3Client.copy_object

    async def copy_or_fail(client, source_key, destination_key):
        if destination_key == "c/1/0":
            raise ConnectionError
        await copy_object(client, source_key, destination_key)

    def write_and_vanish():
        with pytest.raises(ConnectionError):
            ro.to_zarr(ro.asarray(-VALUES, chunks=(4, 6)), url, overwrite=True, storage_options=options)

    with monkeypatch.context() as patch:
        patch.setattr(S3Client, "copy_object", copy_or_fail)
        patch.setattr(staging.ObjectStagingArea, "close", lambda area: None)
        (thread := threading.Thread(target=write_and_vanish)).start()
        thread.join()
    with pytest.raises(FileNotFoundError):
        zarr.open_array(url, mode="r", storage_options=options)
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


def test_changes_are_detected_without_a_listing(tmp_path):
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


def test_abandoned_publication_has_one_successor(url, options):
    client = clients.make_client(zarr.storage.FsspecStore.from_url(url, storage_options=options))
    owner_name, staged_prefix = "0" * 16 + "-1-1-" + "0" * 12, ".reorder-staging/1-a/staged"
    plan = publication.Plan(owner_name, 0.0, staged_prefix)
    wait_for(client.write_object(".reorder-staging/plan.json", msgspec.json.encode(plan)))
    assert publication._take_over_plan(client, copy.copy(plan))
    with ThreadPoolExecutor(1) as pool:
        assert not pool.submit(publication._take_over_plan, client, copy.copy(plan)).result()


@pytest.mark.parametrize(("suffix", "sign"), [("/staged/c/2/0", 1), ("store.zarr/c/2/0", -1)])
def test_killed_client_leaves_the_old_or_the_new_store(client, cluster, url, options, suffix, sign):
    zarr.create_array(url, data=VALUES, chunks=(2, 6), storage_options=options)
    client.close()
    arguments = [cluster.address, url, json.dumps(options)]
    with subprocess.Popen([sys.executable, "-c", CLIENT_PROGRAM, *arguments]) as process:
        request_hooks[suffix] = process.kill
    assert process.returncode == -signal.SIGKILL
    with ro.connect(cluster.address):
        array = ro.from_zarr(url, storage_options=options)
        np.testing.assert_array_equal(array.compute(), sign * VALUES)
        ro.to_zarr(array + 1, url, overwrite=True, storage_options=options)
    np.testing.assert_array_equal(zarr.open_array(url, mode="r", storage_options=options), sign * VALUES + 1)


def test_write_completes_after_a_node_is_killed(cluster, url, options):
    zarr.create_array(url, data=VALUES, chunks=(2, 6), storage_options=options)
    array = -ro.from_zarr(url, storage_options=options)
    cluster.add_node()
    request_hooks["/staged/c/2/0"] = lambda: cluster.kill_node(0)
    ro.to_zarr(array, url, overwrite=True, storage_options=options)
    assert not request_hooks
    np.testing.assert_array_equal(zarr.open_array(url, mode="r", storage_options=options), -VALUES)
    np.testing.assert_array_equal(array.compute(), -VALUES)
