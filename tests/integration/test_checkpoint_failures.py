"""Unreadable names, lost nodes, failing stores and other writers on a cluster with checkpoint=url."""

import errno
import shutil
import threading
import time
from concurrent.futures import CancelledError
from math import inf

import numpy as np
import pytest
import xarray as xr
import zarr

import reorder as ro
from reorder.deploy.batch.deadline import estimate_lead
from reorder.driver.frontend.session import Session
from reorder.files.checkpoints.catalog import read_manifest
from reorder.files.checkpoints.client_writing import ClientWrite
from reorder.files.checkpoints.maintenance import prune_checkpoints
from reorder.files.checkpoints.objects import get_write_prefix, make_write_id
from reorder.files.checkpoints.threads import StoreProbe
from reorder.files.checkpoints.writing import CheckpointWrite
from reorder.files.object_store.block_store import open_block_store
from reorder.primitives.block_store import DirectoryBlockStore
from reorder.xarray import automatic_checkpoints
from reorder.xarray.checkpoint_resumption import list_published_names
from tests.checkpoint_support import read_saved_arrays
from tests.faults.checkpoint_histories import runner
from tests.integration.test_automatic_checkpoints import (
    connect_to_new_cluster,
    list_latest_names,
    list_numbers,
    set_deadline,
    start_cluster,
)
from tests.integration.test_checkpoint_delay import publish_reference
from tests.support import wait_until

pytestmark = pytest.mark.long


@pytest.fixture(autouse=True)
def shorten_retries(monkeypatch):
    monkeypatch.setattr(automatic_checkpoints, "FINAL_RETRY_SECONDS", 0)
    monkeypatch.setattr(automatic_checkpoints, "MAX_TIME_FRACTION", inf)


def make_array(seed):
    return ro.random.default_rng(seed).random(1000, chunks=250).persist()


def read_first_elements(url):
    return {name: values[0] for name, values in read_saved_arrays(url).items()}


def test_unreadable_names_keep_their_entries_and_the_others_are_written(tmp_path):
    url, archive = tmp_path / "store", tmp_path / "archive"
    zarr.create_array(archive, data=np.full(8, 7), chunks=(2,))
    with start_cluster(url) as cluster:
        client = ro.connect(cluster)
        client.publish("changed", ro.full(3, 1))
        client.publish("unstorable", ro.full(3, 2))
        publish_reference(client, "unchanged", ro.from_zarr(archive))
        client._checkpointer.write_changes()
        publish_reference(client, "changed", ro.from_zarr(archive))
        client.publish("unstorable", xr.DataArray(ro.full(3, 3), attrs={"function": len}))
        shutil.rmtree(archive)
        client.publish("result", ro.full(3, 4).persist())
        with pytest.raises(
            ro.ClusterError, match=r"names \['changed', 'unstorable'\]\. 'changed': .*Changed"
        ):
            client.close()
        assert read_first_elements(url) == {"changed": 1, "unstorable": 2, "unchanged": 7, "result": 4}
        with ro.connect(cluster) as client:
            client.unpublish("changed")
            client.unpublish("unstorable")
    assert read_first_elements(url) == {"unchanged": 7, "result": 4}


def test_lost_name_is_raised_once_and_stops_no_other(tmp_path, monkeypatch):
    with start_cluster(tmp_path, replicas=1) as cluster:
        client = ro.connect(cluster, data_loss_timeout=0.1)
        client.publish("first", ro.zeros(1))
        client.publish("lost", ro.random.default_rng(0).random((16, 1 << 18), chunks=(1, -1)).persist())
        cluster.kill_node(0)
        wait_until(lambda: client.get_stats()["node_count"] == 1)
        monkeypatch.setattr(automatic_checkpoints, "FAILURE_TIMEOUT", 0)
        monkeypatch.setattr(automatic_checkpoints, "find_write_deadline", lambda *_: -inf)
        monkeypatch.setattr(client._checkpointer, "_is_due", lambda: False)  # Only publish writes.
        with pytest.raises(ro.ClusterError, match=r"names \['lost'\]\. 'lost': DataLostError"):
            client.publish("result", ro.full(3, 1))
        client.publish("result", ro.full(3, 2))
        assert read_first_elements(tmp_path) == {"first": 0, "result": 2}
        with pytest.raises(ro.ClusterError, match=r"names \['lost'\]"):
            cluster.close()
        client.close()


def test_crash_of_one_of_two_nodes_starts_a_write(tmp_path):
    with start_cluster(tmp_path) as cluster, ro.connect(cluster) as client:
        client.publish("first", ro.zeros(1))
        client.publish("second", array := make_array(0))
        expected = array.compute()
        cluster.kill_node(1)
        np.testing.assert_array_equal(
            wait_until(lambda: read_saved_arrays(tmp_path).keys() - {"first"})
            and read_saved_arrays(tmp_path)["second"],
            expected,
        )


def test_publish_raises_once_the_store_has_failed_for_too_long(tmp_path, monkeypatch):
    with connect_to_new_cluster(tmp_path, nodes=1, interval=0) as client:
        (tmp_path / "objects").write_text("not a directory")
        monkeypatch.setattr(automatic_checkpoints, "FAILURE_TIMEOUT", inf)
        client.publish("x", ro.full(3, 1))
        monkeypatch.setattr(automatic_checkpoints, "FAILURE_TIMEOUT", 0)
        with pytest.raises(ro.ClusterError, match=r"names \['x', 'y'\]\. \w+Error"):
            client.publish("y", ro.full(3, 2))
        (tmp_path / "objects").unlink()
        client.publish("z", ro.full(3, 3))
        assert read_first_elements(tmp_path) == {"x": 1, "y": 2, "z": 3}


def test_store_that_does_not_answer_blocks_no_launch_and_no_publish(tmp_path, monkeypatch):
    read_path, has_request, is_answering = (
        DirectoryBlockStore._read_path,
        threading.Event(),
        threading.Event(),
    )

    def read_late(*arguments):
        has_request.set()
        assert is_answering.wait(120)
        return read_path(*arguments)

    with connect_to_new_cluster(tmp_path, nodes=1) as client:
        client.publish("first", x := ro.arange(4))
        client.publish("second", x + 1)
        monkeypatch.setattr(DirectoryBlockStore, "_read_path", read_late)
        monkeypatch.setattr(automatic_checkpoints, "STORE_TIMEOUT", 0.5)
        monkeypatch.setattr(automatic_checkpoints, "FAILURE_TIMEOUT", 0)
        try:
            client._checkpointer._due_time = 0
            assert has_request.wait(60)
            assert client.session.lock.acquire(timeout=30)
            client.session.lock.release()
            with pytest.raises(ro.ClusterError, match="has not answered"):
                client.publish("third", x + 2)
        finally:
            is_answering.set()
    assert list_latest_names(tmp_path) == ["first", "second", "third"]


@pytest.mark.parametrize("deadline", [-inf, 0.0])
def test_passed_or_unknown_deadline_causes_writes_and_no_cancellation(tmp_path, monkeypatch, deadline):
    monkeypatch.setattr(automatic_checkpoints, "find_write_deadline", lambda *_: deadline)
    with connect_to_new_cluster(tmp_path, nodes=1) as client:
        for step in range(4):
            client.publish("x", ro.full(3, step))
            assert read_first_elements(tmp_path) == {"x": step}
        assert len(list_numbers(tmp_path)) == 2


@pytest.mark.parametrize("closes_client", [False, True])
def test_publish_raises_if_the_jobs_end_after_its_commit_and_close_does_not(
    tmp_path, monkeypatch, closes_client
):
    def publish_and_end_jobs(session, *arguments):
        publish(session, *arguments)
        cluster.kill_node(0)
        wait_until(lambda: not session.channel.view.members)

    publish = Session.publish
    set_deadline(monkeypatch, lambda members, *_: time.time() + 1e6 if members else inf)
    with start_cluster(tmp_path, nodes=1) as cluster:
        client = ro.connect(cluster)
        client.publish("x", ro.full(3, 1))
        monkeypatch.setattr(Session, "publish", publish_and_end_jobs)
        with pytest.raises(ro.NodeLostError, match=r"names \['x'\].*latest checkpoint is number 1 "):
            client.publish("x", make_array(0))
        if closes_client:
            client.close()
    client.close()
    assert read_first_elements(tmp_path) == {"x": 1}


def test_tasks_take_over_from_a_slow_client_write_once_a_block_has_ended(tmp_path, monkeypatch):
    def read_until_cancelled(write, *arguments):
        is_reading.set()
        assert write._is_cancelled.wait(120)
        raise CancelledError

    is_reading = threading.Event()
    monkeypatch.setattr(ClientWrite, "_read_region", read_until_cancelled)
    with connect_to_new_cluster(tmp_path, nodes=1) as client:
        client.publish("first", x := ro.arange(4))
        client.publish("second", x + 1)
        with ro.deferred(wait=False) as job:
            _endless = ro.map_blocks(lambda tile: time.sleep(600), x, dtype=x.dtype)
        client._checkpointer._due_time = 0
        assert is_reading.wait(60)
        job.cancel()
        wait_until(lambda: list_latest_names(tmp_path) == ["first", "second"])


def test_store_that_stops_during_the_tasks_of_a_write_releases_the_program(tmp_path, monkeypatch):
    def check_store(probe):
        if fault_path.with_suffix(".blocked").exists():
            raise TimeoutError

    monkeypatch.syspath_prepend(runner.DIRECTORY / "site")
    monkeypatch.setattr(StoreProbe, "check_store", check_store)
    with connect_to_new_cluster(url := tmp_path / "store", nodes=1) as client:
        (fault_path := tmp_path / "store.fault").write_text("blocked")
        try:
            client.publish("x", x := ro.arange(4).persist())
            assert int(x.map_blocks(np.negative).sum()) == -6
            assert client.get_faults() == []
        finally:
            fault_path.unlink()
            monkeypatch.undo()
    assert list_latest_names(url) == ["x"]


def test_shared_bytes_do_not_count_as_a_measured_write(tmp_path):
    nbytes = 1 << 26
    with connect_to_new_cluster(tmp_path, nodes=1) as client:
        client.publish("large", ro.zeros(nbytes // 8))
    with connect_to_new_cluster(tmp_path, nodes=1) as client:
        client.publish("small", ro.zeros(1))
        client.publish("large", ro.ones(nbytes // 8))
        series = client._checkpointer.series
        unmeasured_lead = estimate_lead(nbytes - 4096, 1, 0, series.record.max_write_seconds)
        assert series.estimate_lead(list_published_names(client.session), 1) >= unmeasured_lead


def test_prune_keeps_the_latest_automatic_checkpoint_unless_it_is_released(tmp_path):
    store = open_block_store(tmp_path)
    with connect_to_new_cluster(tmp_path, nodes=1) as client:
        client.publish("x", ro.full(3, 1))
        client.checkpoint(tmp_path, {"other": 2})
        assert prune_checkpoints(store, 1).kept_numbers == [1, 2]
        assert prune_checkpoints(store, 1, released_numbers=[1]).kept_numbers == [2]
    assert read_first_elements(tmp_path) == {"x": 1}  # The end of the cluster has written it again.


@pytest.mark.parametrize("full_prefix", ["manifest-2", "reserve"])
def test_objects_of_a_killed_write_are_deleted_when_the_store_is_full(tmp_path, monkeypatch, full_prefix):
    write_file, store = DirectoryBlockStore._write_temporary_file, open_block_store(tmp_path)
    abandoned_key = f"{get_write_prefix(make_write_id(0))}/object"

    def write_within_quota(self, path, buffers, *arguments):
        is_prune = b'"kept_numbers":[1]' in b"".join(buffers := list(buffers))
        if path.endswith(full_prefix) and not is_prune and (tmp_path / abandoned_key).exists():
            raise OSError(errno.ENOSPC, "no space", path)
        return write_file(self, path, buffers, *arguments)

    with connect_to_new_cluster(tmp_path, nodes=1) as client:
        client.publish("x", ro.full(3, 1))
    store.put_object(abandoned_key, [b"data"])
    monkeypatch.setattr(DirectoryBlockStore, "_write_temporary_file", write_within_quota)
    with connect_to_new_cluster(tmp_path, nodes=1) as client:
        client.publish("x", ro.full(3, 2))
        assert read_first_elements(tmp_path) == {"x": 2}
    assert not (tmp_path / abandoned_key).exists()


def test_slow_write_does_not_supersede_the_checkpoint_of_a_later_cluster(tmp_path, monkeypatch):
    create_manifest, is_writing, may_finish = (
        CheckpointWrite.create_manifest,
        threading.Event(),
        threading.Event(),
    )

    def create_manifest_late(*arguments, **options):
        if not is_writing.is_set():
            is_writing.set()
            assert may_finish.wait(120)
        return create_manifest(*arguments, **options)

    with start_cluster(tmp_path, nodes=1) as cluster:
        client = ro.connect(cluster)
        client.publish("x", ro.full(3, 0))
        client.publish("x", ro.full(3, 1))
        monkeypatch.setattr(CheckpointWrite, "create_manifest", create_manifest_late)
        client._checkpointer._due_time = 0
        assert is_writing.wait(60)
        with connect_to_new_cluster(tmp_path, nodes=1) as successor:
            successor.publish("x", ro.full(3, 2))
        may_finish.set()
        with pytest.raises(ro.ClusterError, match="another cluster has since written"):
            cluster.close()
        client.close()
    assert read_first_elements(tmp_path) == {"x": 2}


def test_write_of_an_earlier_commit_supersedes_no_later_one(tmp_path, monkeypatch):
    """A client that was displaced while it was suspended still has its last commit."""
    with connect_to_new_cluster(tmp_path, nodes=1) as client:
        checkpointer = client._checkpointer
        client.publish("x", ro.full(3, 1))
        stale_names = checkpointer._fetch_names()
        client.publish("x", ro.full(3, 2))
        checkpointer.write_changes()
        with checkpointer._write_lock, monkeypatch.context() as patch:
            patch.setattr(checkpointer, "_fetch_names", lambda: stale_names)
            checkpointer.write_changes(uses_tasks=False)
        assert read_first_elements(tmp_path) == {"x": 2}


def test_loss_of_another_array_leaves_a_durable_name_in_the_cluster(tmp_path):
    with start_cluster(url := tmp_path / "store", nodes=1, data_directory=tmp_path / "data") as cluster:
        with ro.connect(cluster) as client:
            client.publish("result", array := make_array(0))
            expected = array.compute()
            client.sync(durable=True)
        with ro.connect(cluster, data_loss_timeout=0.1) as client:
            temporary = ro.asarray(2 * expected, chunks=250).persist()
            client.sync()
            cluster.restart()
            with pytest.raises(ro.DataLostError):
                temporary.compute()
            result = client.get_published("result")
            max(url.glob("objects/*/*"), key=lambda path: path.stat().st_size).unlink()
            np.testing.assert_array_equal(result, expected)
            del temporary


def test_lost_name_that_no_refill_covers_is_resumed_by_reference(tmp_path):
    with start_cluster(tmp_path, replicas=1) as cluster, ro.connect(cluster, data_loss_timeout=0.1) as client:
        array = ro.random.default_rng(0).random((16, 1 << 18), chunks=(1, -1)).persist()
        client.publish("x", array[:, 1:])
        expected = array[:, 1:].compute()
        del array
        cluster.kill_node(0)
        wait_until(lambda: client.get_stats()["node_count"] == 1)
        np.testing.assert_array_equal(client.get_published("x"), expected)
    assert list_numbers(tmp_path) == [1]


def test_durable_checkpoint_drops_the_arrays_that_are_no_longer_live(tmp_path):
    with connect_to_new_cluster(tmp_path, nodes=1) as client:
        arrays = [make_array(0)]
        for expected_count in (1, 0):
            client.sync()
            client._checkpointer.write_live_arrays()
            assert (
                len(read_manifest(open_block_store(tmp_path / "durable"), 2 - expected_count).values)
                == expected_count
            )
            arrays.clear()
