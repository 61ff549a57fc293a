"""Clusters with checkpoint=url."""

import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from math import inf

import numpy as np
import pytest
import xarray as xr

import reorder as ro
from reorder.files.checkpoints import cluster_records
from reorder.files.checkpoints.catalog import read_catalog, read_manifest
from reorder.files.checkpoints.writing import CheckpointWrite
from reorder.files.object_store.block_store import open_block_store
from reorder.protocol.coordination import STANDBY_DRIVER_PREFIX
from reorder.xarray import automatic_checkpoints
from tests.capacity_support import SERIES_CHUNKS, VALUES, open_archive
from tests.scratch_support import connect_with_scratch, list_scratch_arrays
from tests.support import wait_until

pytestmark = pytest.mark.long


def start_cluster(url, nodes=2, interval=3600, **options):
    return ro.LocalCluster(
        nodes, "256MiB", executors_per_node=1, checkpoint=url, checkpoint_interval=interval, **options
    )


@contextmanager
def connect_to_new_cluster(url, **options):
    with start_cluster(url, **options) as cluster, ro.connect(cluster) as client:
        yield client


def list_numbers(url):
    return read_catalog(open_block_store(url)).checkpoint_numbers


def list_latest_names(url):
    numbers = list_numbers(url)
    return sorted(read_manifest(open_block_store(url), numbers[-1]).values) if numbers else None


def set_deadline(monkeypatch, find_deadline):
    monkeypatch.setattr(automatic_checkpoints, "find_write_deadline", find_deadline)
    monkeypatch.setattr(automatic_checkpoints, "find_cancellation_deadline", find_deadline)


def test_next_cluster_resumes_the_published_names(tmp_path):
    with connect_to_new_cluster(tmp_path, nodes=3) as client:
        client.publish("x", ro.arange(1000, chunks=100))
        assert list_latest_names(tmp_path) == ["x"]
        client.publish("tas", xr.DataArray(ro.ones(6, chunks=2), dims="time", attrs={"units": "K"}))
        client.publish("old", ro.zeros(3))
        assert list_latest_names(tmp_path) == ["x"]  # The interval has not passed.
    numbers = list_numbers(tmp_path)
    with start_cluster(tmp_path) as cluster:
        with ro.connect(cluster) as client:
            assert client.get_published_names() == ["old", "tas", "x"]
            assert client.get_stats()["bytes_read"] == 0
            assert client.get_published("tas").attrs == {"units": "K"}
            np.testing.assert_array_equal(client.get_published("x"), np.arange(1000))
        with ro.connect(cluster) as client:
            pass
        assert list_numbers(tmp_path) == numbers
        with ro.connect(cluster) as client:
            for name in client.get_published_names():
                client.unpublish(name)
        with ro.connect(cluster) as client:
            assert client.get_published_names() == []
    assert list_latest_names(tmp_path) == []


def test_pruning_keeps_explicit_and_resumed_checkpoints(tmp_path, monkeypatch):
    monkeypatch.setattr(automatic_checkpoints, "MAX_TIME_FRACTION", float("inf"))
    with connect_to_new_cluster(tmp_path) as client:
        explicit_number = client.checkpoint(tmp_path, {"step": 3}).number
        client.publish("x", ro.full(100, -1))
    for _ in range(2):
        with connect_to_new_cluster(tmp_path, interval=0) as client:
            resumed = client.get_published("x")
            expected = np.asarray(resumed)
            for step in range(5):
                client.publish("x", ro.full(100, step))
            assert len(list_numbers(tmp_path)) == 4
            np.testing.assert_array_equal(resumed + 0, expected)
            assert ro.restore(tmp_path, explicit_number) == {"step": 3}


def test_failure_is_logged_and_is_no_fault_of_the_program(tmp_path, caplog, monkeypatch):
    monkeypatch.setattr(automatic_checkpoints, "RETRY_SECONDS", 0.1)
    with connect_to_new_cluster(tmp_path, interval=0) as client:
        (tmp_path / "objects").write_text("not a directory")
        x = ro.arange(100, chunks=10)
        client.publish("x", x)
        assert f"The checkpoint at {tmp_path} has failed" in caplog.text
        assert int(x.sum()) == 4950
        assert client.get_faults() == []
        (tmp_path / "objects").unlink()
        wait_until(lambda: list_latest_names(tmp_path) == ["x"])


def test_deadline_cancels_the_launch_that_delays_the_checkpoint(tmp_path, monkeypatch):
    url, marker = tmp_path / "store", tmp_path / "started"

    def sleep_in_task(tile):
        marker.touch()
        time.sleep(600)
        return tile

    def find_deadline(*_):
        return time.time() + (5 if marker.exists() else 1e6)

    set_deadline(monkeypatch, find_deadline)
    with connect_to_new_cluster(url) as client:
        client.publish("first", x := ro.arange(4, chunks=2))
        client.publish("second", x + 1)
        with pytest.raises(ro.ClusterError, match="wall time is near"):
            ro.map_blocks(sleep_in_task, x, dtype=x.dtype).persist()
        wait_until(lambda: list_latest_names(url) == ["first", "second"])
        assert int(x.sum()) == 6


def test_checkpoint_beside_a_block_delays_no_read_until_the_deadline(tmp_path, monkeypatch):
    with connect_to_new_cluster(tmp_path) as client, ThreadPoolExecutor() as pool:
        client.publish("first", x := ro.arange(4, chunks=2))
        client.publish("second", x + 1)
        with ro.deferred(wait=False) as job:
            _endless = ro.map_blocks(lambda tile: time.sleep(600), x, dtype=x.dtype)
        try:
            client._checkpointer._due_time = 0
            wait_until(lambda: list_latest_names(tmp_path) == ["first", "second"])
            assert pool.submit(x.compute).result(20).tolist() == [0, 1, 2, 3]
            assert not job.done()
        finally:
            job.cancel()
        with client._checkpointer._write_lock:  # The write in progress would include the next name.
            client._checkpointer._due_time = inf
        client.publish("third", x + 2)
        assert list_latest_names(tmp_path) == ["first", "second"]
        with ro.deferred(wait=False) as job:
            _endless = ro.map_blocks(lambda tile: time.sleep(600), x, dtype=x.dtype)
        try:
            set_deadline(monkeypatch, lambda *_: time.time() + 5)
            wait_until(lambda: list_latest_names(tmp_path) == ["first", "second", "third"])
            with pytest.raises(ro.ClusterError, match="wall time is near"):
                job.result(timeout=20)
        finally:
            job.cancel()
        assert int(x.sum()) == 6


def test_periodic_checkpoint_leaves_a_deferred_error_to_the_program(tmp_path):
    def raise_error(tile):
        raise KeyError("bad tile")

    with connect_to_new_cluster(tmp_path) as client:
        client.publish("first", x := ro.arange(4, chunks=2))
        client.publish("second", x + 1)
        with pytest.raises(KeyError, match="bad tile"), ro.deferred():
            y = ro.map_blocks(raise_error, x, dtype=x.dtype)
            client._checkpointer.write_changes()
            float(y.sum())
        wait_until(lambda: list_latest_names(tmp_path) == ["first", "second"])
        assert len(client.get_faults()) == 1


def test_standby_writes_for_a_killed_client(tmp_path):
    program = (
        "import os, sys, reorder as ro; client = ro.connect(sys.argv[1]); x = ro.arange(9) * 2\n"
        "client.publish('first', x); client.publish('second', x + 1); os._exit(0)"
    )
    with start_cluster(tmp_path) as cluster:
        subprocess.run([sys.executable, "-c", program, cluster.address], check=True)
        wait_until(lambda: list_latest_names(tmp_path) == ["first", "second"], timeout=60)
        with ro.connect(cluster) as client:
            assert 72 in [int(array.sum()) for array in client.recover_arrays().values()]


PUBLISHING_PROGRAM = """
import sys, time, reorder as ro
client = ro.connect(sys.argv[1])
marker_path = sys.argv[2]
x = ro.arange(9) * 2
client.publish("first", x)
client.publish("second", x + 1)
def block_executor(tile):
    open(marker_path, "w").close()
    time.sleep(600)
try:
    x.map_blocks(block_executor, dtype=int, side_effects=True).compute()
except ro.ClusterError as error:
    print(error, flush=True)
sys.stdin.read()
"""


def run_down_command(cluster):
    command = [sys.executable, "-m", "reorder", "down", "--connection-file", cluster.address]
    return subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)


@pytest.mark.parametrize("uses_down_command", [False, True], ids=["close", "down"])
@pytest.mark.parametrize("is_responsive", [False, True], ids=["silent", "responsive"])
def test_closing_cluster_writes_the_names_of_a_client_in_another_process(
    tmp_path, is_responsive, uses_down_command
):
    """Like a client that has just been killed, a stopped one is attached until the coordinators notice."""
    url, marker_path = tmp_path / "store", tmp_path / "marker"
    with start_cluster(url, driver_timeout=3) as cluster:
        command = [sys.executable, "-c", PUBLISHING_PROGRAM, cluster.address, marker_path]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
            try:
                wait_until(marker_path.exists)
                process.send_signal(signal.SIGCONT if is_responsive else signal.SIGSTOP)
                if uses_down_command:
                    result = run_down_command(cluster)
                    assert (result.returncode, result.stderr) == (0, "")
                else:
                    cluster.close()
                assert list_latest_names(url) == ["first", "second"]
                if is_responsive:
                    assert "the cluster has been shut down" in process.stdout.readline()
            finally:
                process.kill()
    with connect_to_new_cluster(url) as client:
        np.testing.assert_array_equal(client.get_published("second"), np.arange(9) * 2 + 1)


def test_down_command_reports_a_failed_final_checkpoint(tmp_path):
    with start_cluster(url := tmp_path / "store") as cluster:
        with ro.connect(cluster) as client:
            client.publish("x", ro.arange(9))
        shutil.rmtree(url)
        url.touch()
        result = run_down_command(cluster)
    assert result.returncode == 1
    assert f"its final checkpoint at {url} was not written" in result.stderr


@pytest.mark.parametrize("closer", ["client", "standby", "down"])
def test_final_checkpoint_is_written_with_fewer_nodes_than_replicas(tmp_path, closer):
    with start_cluster(tmp_path) as cluster, ro.connect(cluster) as client:
        client.publish("first", x := ro.arange(9, chunks=2) * 2)
        client.publish("second", x + 1)
        client.sync()
        client._checkpointer._is_due = lambda: False  # The loss of the node would start a write.
        cluster.launcher.kill_servers(["node-1"])
        wait_until(lambda: len(client.session.channel.view.members) == 1)
        if closer != "client":
            client._checkpointer.stop_thread()  # As for a client in another process.
        assert list_latest_names(tmp_path) == ["first"]
        if closer == "down":
            assert run_down_command(cluster).returncode == 0
        cluster.close()
    assert list_latest_names(tmp_path) == ["first", "second"]
    with connect_to_new_cluster(tmp_path) as client:
        np.testing.assert_array_equal(client.get_published("second"), np.arange(9) * 2 + 1)


def test_final_checkpoint_is_written_after_a_fatal_error_of_the_local_client(tmp_path):
    with start_cluster(tmp_path) as cluster:
        client = ro.connect(cluster)
        client.publish("first", x := ro.arange(9) * 2)
        client.publish("second", x + 1)
        client.sync()
        client.session.channel.stop(ro.ClusterError("detached"))
        wait_until(lambda: not client.session.is_usable)
    with suppress(ro.ClusterError):
        client.close()
    assert list_latest_names(tmp_path) == ["first", "second"]


def test_close_raises_after_a_failed_final_checkpoint(tmp_path):
    with start_cluster(url := tmp_path / "store") as cluster:
        with ro.connect(cluster) as client:
            client.publish("x", ro.arange(9))
        shutil.rmtree(url)
        url.touch()
        with pytest.raises(ro.ClusterError, match=f"its final checkpoint at {url} was not written"):
            cluster.close()


@pytest.mark.parametrize("uses_tasks", [False, True])
def test_late_manifest_of_a_displaced_client_is_not_created(tmp_path, monkeypatch, uses_tasks):
    create_manifest, pending_delays = CheckpointWrite.create_manifest, [True]

    def create_manifest_late(*arguments, **keywords):
        if pending_delays and pending_delays.pop():
            assert run_down_command(cluster).returncode == 0
            subprocess.run([sys.executable, "-c", program, tmp_path], check=True)
        return create_manifest(*arguments, **keywords)

    program = (
        "import sys, reorder as ro\n"
        "with ro.LocalCluster(2, '256MiB', executors_per_node=1, checkpoint=sys.argv[1]) as cluster:\n"
        "    ro.connect(cluster).publish('third', ro.ones(3))"
    )
    with start_cluster(tmp_path) as cluster, ro.connect(cluster) as client:
        checkpointer = client._checkpointer
        checkpointer._due_time = inf  # A third checkpoint would start a prune, which fences the write.
        client.publish("first", x := ro.arange(9) * 2)
        client.publish("second", x + 1)
        client.sync()
        monkeypatch.setattr(CheckpointWrite, "create_manifest", create_manifest_late)
        checkpointer.write_changes(uses_tasks=uses_tasks)
    assert not pending_delays
    assert list_latest_names(tmp_path) == ["first", "second", "third"]


def test_client_waits_for_the_standby(tmp_path, caplog):
    program = (
        "import sys; from reorder.cli.checkpoint_standby import _StandbyClient\n"
        "client = _StandbyClient(sys.argv[1]); print(flush=True); sys.stdin.read()"
    )
    with start_cluster(tmp_path) as cluster:
        command = [sys.executable, "-c", program, cluster.address]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
            process.stdout.readline()
            assert cluster.get_status().driver.startswith(STANDBY_DRIVER_PREFIX)
            caplog.handler.addFilter(lambda record: "Waiting" not in record.msg or not process.stdin.close())
            try:
                with ro.connect(cluster):
                    assert "Waiting for the cluster to finish a checkpoint" in caplog.text
            finally:
                caplog.handler.filters.clear()


def test_loss_names_the_latest_checkpoint_and_does_not_supersede_it(tmp_path):
    with start_cluster(tmp_path, nodes=3, replicas=1) as cluster, ro.connect(cluster) as client:
        x = ro.random.default_rng(0).random(3 << 20, chunks=1 << 18).persist()
        client.publish("x", x)
        expected = float(x.sum())
        x, published = (x + 1).persist(), x
        client.sync()
        cluster.kill_node(0)
        assert float(published.sum()) == expected
        with pytest.raises(ro.DataLostError, match=f"latest checkpoint is number 1 of .* at {tmp_path}"):
            float(x.sum())
        client.write_report(tmp_path / "report.html")
        assert "number 1 of" in (tmp_path / "report.html").read_text()
    assert list_latest_names(tmp_path) == ["x"]


def test_unchanged_names_survive_the_loss_of_half_of_the_hosts(tmp_path):
    with start_cluster(tmp_path, nodes=4, hosts=4) as cluster, ro.connect(cluster) as client:
        x = ro.random.default_rng(0).random(4 << 20, chunks=1 << 17).persist()
        expected = float(x.sum())
        client.publish("unchanged", xr.DataArray(x, dims="time"))
        client.publish("changed", x)
        client.checkpoint(tmp_path)
        client.publish("changed", (x + 1).persist())
        view = client.session.channel.view
        cluster.launcher.kill_servers([view.members[index].node_id for index in view.shards[0].holders])
        wait_until(lambda: len(client.session.channel.view.members) == 2)
        assert float(client.get_published("unchanged").sum()) == pytest.approx(expected)
        with pytest.raises(ro.DataLostError):
            float(client.get_published("changed").sum())
        client.unpublish("changed")
    assert list_latest_names(tmp_path) == ["unchanged"]


def test_name_is_resumed_after_a_crash_of_a_cluster_with_a_data_directory(tmp_path):
    with start_cluster(tmp_path / "store", data_directory=tmp_path / "data") as cluster:
        with ro.connect(cluster) as client:
            client.publish("x", x := ro.random.default_rng(0).random(1000, chunks=100).persist())
            expected = np.asarray(x)
        cluster.restart()
        with ro.connect(cluster) as client:
            np.testing.assert_array_equal(client.get_published("x"), expected)


def test_failed_checkpoint_is_repeated_before_the_interval_has_passed(tmp_path, monkeypatch):
    monkeypatch.setattr(automatic_checkpoints, "RETRY_SECONDS", 0.1)
    monkeypatch.setattr(automatic_checkpoints, "MAX_TIME_FRACTION", float("inf"))
    with connect_to_new_cluster(tmp_path) as client:
        (tmp_path / "objects").write_text("not a directory")
        client.publish("x", ro.arange(4))
        assert list_latest_names(tmp_path) is None
        (tmp_path / "objects").unlink()
        wait_until(lambda: list_latest_names(tmp_path) == ["x"])


def test_earlier_publication_does_not_supersede_the_checkpoint_of_another_cluster(tmp_path, caplog):
    with start_cluster(tmp_path, nodes=1) as cluster:
        with pytest.raises(ro.ClusterError, match="another cluster has since"), ro.connect(cluster) as client:
            client.publish("x", ro.full(3, 1))
            client.publish("x", ro.full(3, 2))
            with connect_to_new_cluster(tmp_path, nodes=1) as successor:
                successor.publish("x", ro.full(3, 3))
        assert "another cluster has since written checkpoint number 2" in caplog.text
        with ro.connect(cluster) as client:
            assert int(ro.restore(tmp_path)["x"][0]) == 3
            client.publish("x", ro.full(3, 4))
            wait_until(lambda: int(ro.restore(tmp_path)["x"][0]) == 4)


@pytest.mark.long
def test_publication_without_a_write_supersedes_the_checkpoint_of_another_cluster(tmp_path, monkeypatch):
    monkeypatch.setattr(automatic_checkpoints, "CATALOG_TIMEOUT", 120)
    with connect_to_new_cluster(tmp_path, nodes=1) as client:
        client.publish("x", ro.full(3, 1))
        with connect_to_new_cluster(tmp_path, nodes=1) as other:
            other.publish("x", ro.full(3, 2))
        client.publish("x", ro.full(3, 3))
        assert int(ro.restore(tmp_path)["x"][0]) == 2
        series = client._checkpointer.series
        stored_record = cluster_records.read_cluster_record(series.store, series.cluster_id)
        assert stored_record.superseded_number == 2
    with connect_to_new_cluster(tmp_path, nodes=1) as client:
        assert int(client.get_published("x")[0]) == 3


def test_damaged_resumed_array_does_not_prevent_the_checkpoints_of_other_names(tmp_path, caplog, monkeypatch):
    monkeypatch.setattr(automatic_checkpoints, "MAX_TIME_FRACTION", float("inf"))
    with connect_to_new_cluster(tmp_path, nodes=1) as client:
        client.publish("damaged", ro.random.default_rng(0).random(1000))
    (path := max(tmp_path.glob("objects/*/*"), key=lambda path: path.stat().st_size)).unlink()
    with connect_to_new_cluster(tmp_path, nodes=1, interval=0) as client:
        for step in range(3):
            client.publish("x", ro.full(3, step))
        assert len(list_numbers(tmp_path)) == 4  # Nothing is pruned.
        assert f"{path} is missing" in caplog.text
        restored = ro.restore(tmp_path)
        assert int(restored["x"][0]) == 2
        with pytest.raises(ro.CorruptSourceError, match=f"{path} is missing"):
            np.asarray(restored["damaged"])


def test_publish_raises_if_the_wall_time_ends_its_checkpoint(tmp_path, monkeypatch):
    write_boxes = CheckpointWrite.write_boxes
    with start_cluster(tmp_path) as cluster:
        client = ro.connect(cluster, recovery_timeout=5)

        def kill_nodes_and_write(*arguments, **options):
            cluster.launcher.kill_servers([item.node_id for item in client.session.channel.view.members])
            return write_boxes(*arguments, **options)

        try:
            client.publish("first", x := ro.arange(4, chunks=2))
            monkeypatch.setattr(CheckpointWrite, "write_boxes", kill_nodes_and_write)
            set_deadline(monkeypatch, lambda *_: time.time() + 15)
            monkeypatch.setattr(client._checkpointer, "_cancel_near_deadline", lambda _: None)
            with pytest.raises(ro.NodeLostError, match="latest checkpoint is number 1 "):
                client.publish("second", x + 1)
        finally:
            with suppress(ro.NodeLostError):
                client.close()
    assert list_latest_names(tmp_path) == ["first"]


def test_published_array_in_scratch_is_resumed_without_scratch(tmp_path):
    with start_cluster(tmp_path / "store") as cluster, connect_with_scratch(cluster, tmp_path) as client:
        client.publish("series", series := open_archive(tmp_path).rechunk(SERIES_CHUNKS))
        assert list_scratch_arrays(tmp_path)
        client.publish("doubled", 2 * series)
    for name in ("archive", "scratch"):
        shutil.rmtree(tmp_path / name, ignore_errors=True)
    with connect_to_new_cluster(tmp_path / "store", nodes=1) as client:
        np.testing.assert_array_equal(client.get_published("doubled"), 2 * VALUES)
