"""Credentials reach the tasks, and no log, representation or coordinator."""

import contextlib
import threading
import traceback
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import numpy as np
import pytest
import s3fs
import xarray as xr
import zarr

import reorder as ro
from reorder.primitives.s3_variables import add_s3_variables
from tests.integration.stores.s3_requests import SECRET, VALUES, read_objects
from tests.log_support import append_decompressed_streams, read_coordinator_files, read_log

pytestmark = pytest.mark.filterwarnings("ignore::zarr.errors.ZarrUserWarning")


def test_published_attribute_is_unreadable_without_the_connection_file(client, cluster):
    dataset = xr.Dataset({"t": ("x", VALUES[0])}, attrs={"password": "dummy-password"})
    client.publish("archive", dataset)
    client.sync(durable=True)
    xr.testing.assert_identical(client.get_published("archive"), dataset)
    client.unpublish("archive")

    directories = [*cluster.coordinator_directories, *cluster.node_directories]
    paths = [path for directory in directories for path in Path(directory).rglob("*.*")]
    assert b"dummy-password" in read_coordinator_files(cluster)
    for path in paths:
        with contextlib.suppress(FileNotFoundError, IsADirectoryError):
            assert b"dummy-password" not in append_decompressed_streams(path.read_bytes()), path


def test_published_dataset_stores_its_location_and_no_credential(client, cluster, url, options):
    xr.Dataset({"t": ("x", VALUES[0])}).to_zarr(url, storage_options=options)
    client.publish("archive", xr.open_zarr(url, storage_options=options))
    client.sync(durable=True)
    data = read_coordinator_files(cluster)
    client.unpublish("archive")
    assert url.split("/")[3].encode() in data
    assert SECRET.encode() not in data


def test_netcdf_file_over_http_stores_its_location_and_no_token(client, cluster, tmp_path):
    pytest.importorskip("h5netcdf")
    xr.Dataset({"t": ("x", VALUES[0])}).to_netcdf(tmp_path / "served.nc")
    handler = partial(SimpleHTTPRequestHandler, directory=tmp_path)
    with ThreadingHTTPServer(("127.0.0.1", 0), handler) as server, contextlib.ExitStack() as stack:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        stack.callback(server.shutdown)
        url = f"http://127.0.0.1:{server.server_port}/served.nc"
        options = {"headers": {"Authorization": f"Bearer {SECRET}"}}
        stack.enter_context(xr.open_dataset(url, engine="h5netcdf", chunks={}, storage_options=options))
        client.sync()
        data = read_coordinator_files(cluster)
        client.sync(durable=True)
        data += read_coordinator_files(cluster)
    assert url.encode() in data
    assert SECRET.encode() not in data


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
        assert SECRET.encode() not in read_log(cluster, Path(directory, "record.log"))


@pytest.mark.long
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
        assert not [path for path in logs if SECRET.encode() in read_log(cluster, path)]


@pytest.mark.long_except("True")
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


def test_credentials_of_a_session_reach_the_tasks_and_no_coordinator(url, options):
    (session := pytest.importorskip("aiobotocore.session").AioSession()).set_credentials("dummy", SECRET)
    session_options = {"session": session, "endpoint_url": options["endpoint_url"]}
    ro.to_zarr(ro.asarray(VALUES, chunks=(4, 3)), url, storage_options=session_options)
    array = ro.from_zarr(url, storage_options=session_options)
    assert array.sum().item() == VALUES.sum()
    assert SECRET.encode() not in array.get_expression().source.public_payload.data


@pytest.mark.long
def test_published_reference_uses_the_credentials_of_a_later_client(
    client, cluster, url, options, monkeypatch
):
    zarr.create_array(url, shape=(1 << 32,), chunks=(1 << 20,), dtype="u1", storage_options=options)[0] = 1
    # An array that fits would be stored, and the later client would not read the bucket.
    with monkeypatch.context() as patch:
        patch.setattr("reorder.files.selections.get_nbytes", lambda *args: 1 << 60)
        client.publish("archive", ro.from_zarr(url, storage_options=options), allow_references=True)
    client.close()
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", options["key"])
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", options["secret"])
    with ro.connect(cluster.address) as later_client:
        try:
            assert later_client.get_published("archive")[0].item() == 1
        finally:
            later_client.unpublish("archive")
