"""Checkpoints in an object store."""

import errno

import numpy as np
import pytest
import xarray as xr
from botocore.exceptions import ClientError, EndpointConnectionError

import reorder as ro
from reorder.files.checkpoints.catalog import read_catalog
from reorder.files.checkpoints.maintenance import prune_checkpoints, verify_checkpoint
from reorder.files.object_store.block_store import open_block_store
from tests.integration.stores.s3_requests import SECRET, read_objects, request_hooks
from tests.log_support import read_coordinator_files

VALUES = np.random.default_rng(0).random((64, 4096))


def test_write_restore_verify_and_prune(client, cluster, url, options):
    store, array = open_block_store(url, options), ro.asarray(VALUES, chunks=(16, -1))
    full_bytes = client.checkpoint(url, {"a": xr.DataArray(array)}, storage_options=options).written_bytes
    array[3] = 0
    record = client.checkpoint(url, {"a": xr.DataArray(array)}, storage_options=options)
    assert record.written_bytes < 0.1 * full_bytes
    assert prune_checkpoints(store, 1).dropped_numbers == [1]
    restored = ro.restore(url, storage_options=options)["a"]
    np.testing.assert_array_equal(restored.compute(), array.compute())
    np.testing.assert_array_equal(ro.map_blocks(np.negative, restored.data).compute(), -array.compute())
    client.sync()
    assert client.get_stats()["effect_reissues"] == 0
    assert list(verify_checkpoint(store, 2, set())) == []
    stored_data = read_coordinator_files(cluster)
    assert url.split("/")[3].encode() in stored_data
    assert SECRET.encode() not in stored_data + b"".join(read_objects(url, options).values())

    sizes = store.list_objects()
    store.delete_objects([key := max(sizes, key=sizes.get)])
    with pytest.raises(ro.CorruptSourceError, match=f"{url}/{key} is missing"):
        restored.compute()


def test_other_writer_takes_the_number(client, url, options, tmp_path):
    client.checkpoint(tmp_path, {"writer": "other"})
    store = open_block_store(url, options)
    request_hooks["PUT", "manifest-1"] = lambda: store.put_object(
        "manifest-1", [(tmp_path / "manifest-1").read_bytes()]
    )
    assert client.checkpoint(url, {"writer": "this"}, storage_options=options).number == 2
    writers = [ro.restore(url, number, storage_options=options)["writer"] for number in (1, 2)]
    assert writers == ["other", "this"]


@pytest.mark.long
def test_lost_blocks_are_refilled_with_the_credentials_of_the_checkpoint(url, options):
    with (
        ro.LocalCluster(2, "256MiB", executors_per_node=1, replicas=1) as cluster,
        ro.connect(cluster) as client,
    ):
        array = ro.asarray(VALUES, chunks=(16, -1)).persist()
        client.checkpoint(url, {"a": array}, storage_options=options)
        cluster.kill_node(0)
        np.testing.assert_array_equal(array.compute(), VALUES)
        assert client.get_stats()["refills"]


@pytest.mark.long
def test_later_client_reads_a_resumed_name_with_the_checkpoint_options(url, options):
    settings = {"executors_per_node": 1, "checkpoint": url, "checkpoint_options": options}
    with ro.LocalCluster(1, "256MiB", **settings) as cluster, ro.connect(cluster) as client:
        client.publish("a", ro.asarray(VALUES, chunks=(16, -1)))
    with ro.LocalCluster(1, "256MiB", **settings) as cluster:
        for _ in range(2):
            with ro.connect(cluster) as client:
                np.testing.assert_array_equal(client.get_published("a"), VALUES)
    assert read_catalog(open_block_store(url, options)).checkpoint_numbers == [1]


@pytest.mark.parametrize(
    ("error", "expected_errno"),
    [
        (EndpointConnectionError(endpoint_url="http://127.0.0.1"), errno.EIO),
        (ClientError({"ResponseMetadata": {"HTTPStatusCode": 507}}, "PutObject"), errno.ENOSPC),
        (ClientError({"Error": {"Code": "QuotaExceeded"}}, "PutObject"), errno.ENOSPC),
    ],
)
def test_errors_of_the_store_are_os_errors(url, options, monkeypatch, error, expected_errno):
    def raise_error(*arguments):
        raise error

    store = open_block_store(url, options)
    for name in ("upload_object", "delete_objects"):
        monkeypatch.setattr(store._client, name, raise_error)
    for send_request in (lambda: store.put_object("key", [b""]), lambda: store.delete_objects(["key"])):
        with pytest.raises(OSError, match=url) as info:
            send_request()
        assert info.value.errno == expected_errno
