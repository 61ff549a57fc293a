"""One scripted failure at a time, on real processes, with the outcome that the manual lists for it."""

import os
import signal
import subprocess
import sys
import threading
import time
import warnings

import numpy as np
import psutil
import pytest

import reorder as ro
from tests.support import get_next_lineno, kill_node_when, wait_for_recovery, wait_until

VALUES = np.arange(24 * 4096.0).reshape(24, 4096)


@pytest.fixture
def cluster():
    with ro.LocalCluster(nodes=4, executors_per_node=1, memory_limit="256MiB") as cluster:
        yield cluster


def connect(cluster, **options):
    return ro.connect(cluster.address, min_block_elements=1, **options)


def upload_values():
    return ro.asarray(VALUES, chunks=(2, -1))


def wait_for_repair(cluster, node_count):
    def is_repaired():
        status = cluster.get_status()
        return len(status.members) == node_count and not status.repairing_shard_count

    wait_until(is_repaired)


def get_holder_indices(client, shard=0):
    view = client.session.core.view
    return [int(view.members[index].node_id.rpartition("-")[2]) for index in view.shards[shard].holders]


def add_one_slowly(block):
    time.sleep(0.1)
    return block + 1


def test_node_killed_during_a_launch_costs_only_time(cluster):
    with connect(cluster) as client:
        array = upload_values()
        arguments = (
            cluster,
            client,
            1,
            lambda core: any(item.summary.call_count for item in core.window.running),
        )
        threading.Thread(target=kill_node_when, args=arguments).start()
        for _ in range(3):
            array = ro.map_blocks(add_one_slowly, array, dtype=float)
        np.testing.assert_array_equal(array, VALUES + 3)
        wait_for_recovery(client)
        assert client.get_faults() == []


@pytest.mark.long
def test_paused_node_is_evicted_and_rejoins_without_stale_data(cluster):
    with connect(cluster):
        array = upload_values()
        np.testing.assert_array_equal(array, VALUES)
        cluster.pause_node(2)
        array += 1
        np.testing.assert_array_equal(array, VALUES + 1)
        cluster.resume_node(2)
        wait_for_repair(cluster, 4)
        np.testing.assert_array_equal(array, VALUES + 1)


@pytest.mark.long
def test_every_node_restarts_in_turn_with_an_empty_disk(cluster):
    with connect(cluster) as client:
        noise = ro.map_blocks(
            lambda block: np.random.default_rng().random(block.shape), upload_values(), dtype=float
        )
        expected = np.asarray(noise)
        client.sync(durable=True)
        for index in range(4):
            cluster.restart_node(index, wipe=True)
            wait_for_repair(cluster, 4)
        np.testing.assert_array_equal(noise, expected)


@pytest.mark.long
def test_both_holders_lost_and_then_one_returns(cluster):
    with connect(cluster, data_loss_timeout=0.3) as client:
        array = upload_values()
        client.sync(durable=True)
        holders = get_holder_indices(client)
        for index in holders:
            cluster.pause_node(index)
        for index in holders:
            cluster.kill_node(index)
        with pytest.raises(ro.DataLostError):
            np.asarray(array)
        with pytest.raises(ro.DataLostError):
            float(array.sum())
        assert float(ro.arange(100, chunks=7).sum()) == 4950
        cluster.restart_node(holders[1])
        np.testing.assert_array_equal(array, VALUES)


@pytest.mark.long
def test_too_few_nodes_roll_back_to_the_last_commit():
    with (
        ro.LocalCluster(nodes=2, executors_per_node=1) as cluster,
        connect(cluster, recovery_timeout=2) as client,
    ):
        array = upload_values()
        client.sync()
        cluster.kill_node(0)
        array += 1
        newer = array * 2
        with pytest.raises(ro.NodeLostError, match="replicas=2"):
            client.sync()
        np.testing.assert_array_equal(array, VALUES)
        with pytest.raises(ro.DiscardedArrayError):
            np.asarray(newer)
        cluster.add_node()
        array += 1
        np.testing.assert_array_equal(array, VALUES + 1)


@pytest.mark.long
def test_refused_write_with_too_few_nodes_rolls_nothing_back(tmp_path):
    (tmp_path / "unrelated.txt").touch()
    with (
        ro.LocalCluster(nodes=2, executors_per_node=1) as cluster,
        connect(cluster, recovery_timeout=2) as client,
    ):
        array = upload_values()
        client.sync()
        cluster.kill_node(0)
        array += 1
        with pytest.raises(FileExistsError):
            ro.to_zarr(array, tmp_path)
        time.sleep(3)  # A commit that is still required would exceed recovery_timeout.
        cluster.add_node()
        client.sync()
        np.testing.assert_array_equal(array, VALUES + 1)


@pytest.mark.long
def test_launch_that_fails_only_in_the_replay_is_a_node_loss(cluster):
    node_pid = cluster.node_pids[3]

    def fail_after_node_exit(block):
        # A marker file would be detected, and the launch would then commit before it returns.
        os.getsid(node_pid)
        return block + 1

    with connect(cluster, commit_interval=3600) as client:
        array = upload_values()
        client.sync()
        array[...] = ro.map_blocks(fail_after_node_exit, array, dtype=float)
        cluster.kill_node(3)
        with pytest.raises(ro.NodeLostError) as caught:
            client.sync()
        assert isinstance(caught.value.__cause__, ProcessLookupError)
        np.testing.assert_array_equal(array, VALUES)


@pytest.mark.long
@pytest.mark.parametrize("terminate", [lambda: os._exit(7), lambda: os.kill(os.getpid(), signal.SIGSEGV)])
def test_task_that_terminates_its_executor_is_a_crash_error(client, terminate):
    def kernel(block, block_id=None):
        return terminate() if block_id[0] == 5 else block

    array = upload_values()
    with pytest.raises(ro.ExecutorCrashError, match="3 attempts") as caught:
        expected_lineno = get_next_lineno()
        ro.map_blocks(kernel, array, dtype=float)
    fault = ro.get_fault(caught.value)
    assert (fault.lineno, fault.tile_index) == (expected_lineno, (5, 0))
    np.testing.assert_array_equal(array + 1, VALUES + 1)


def test_killed_executor_is_replaced_and_its_task_runs_again(cluster):
    def kill_executors():
        for process in psutil.Process(cluster.node_pids[0]).children():
            process.kill()

    with connect(cluster) as client:
        threading.Timer(0.15, kill_executors).start()
        np.testing.assert_array_equal(ro.map_blocks(add_one_slowly, upload_values(), dtype=float), VALUES + 1)
        assert client.get_faults() == []


def test_leader_killed_between_commits(cluster):
    with connect(cluster):
        array = upload_values()
        for step in range(1, 4):
            leader = cluster.get_leader_index()
            cluster.kill_coordinator(leader)
            array += 1
            np.testing.assert_array_equal(array, VALUES + step)
            cluster.restart_coordinator(leader, wipe=step == 2)


@pytest.mark.long
def test_lost_majority_raises_and_the_launch_commits_when_it_returns(cluster):
    with connect(cluster, recovery_timeout=3) as client:
        array = upload_values()
        client.sync()
        cluster.pause_coordinator(0)
        cluster.pause_coordinator(1)
        array += 1
        with pytest.raises(ro.ClusterError, match="majority"):
            client.sync()
        cluster.resume_coordinator(0)
        cluster.resume_coordinator(1)
        cluster.get_status(timeout=60)
        np.testing.assert_array_equal(array, VALUES + 1)


def test_whole_cluster_restarts_from_its_disks_after_a_later_write(cluster):
    with connect(cluster) as client:
        array = upload_values()
        client.sync(durable=True)
        array += 1
        client.sync()
        cluster.restart()
        np.testing.assert_array_equal(array, VALUES + 1)


def test_corrupt_segments_are_replaced_from_the_other_copy(cluster):
    with connect(cluster) as client:
        array = upload_values()
        client.sync(durable=True)
        cluster.kill_node(1)
        segment_paths = [
            path for path in (cluster.node_directories[1] / "blocks").rglob("*") if path.is_file()
        ]
        assert segment_paths
        for path in segment_paths:
            data = bytearray(path.read_bytes())
            data[len(data) // 2] ^= 0xFF
            path.write_bytes(data)
        cluster.restart_node(1)
        np.testing.assert_array_equal(array + 1, VALUES + 1)
        np.testing.assert_array_equal(array, VALUES)


DRIVER_SCRIPT = """
import sys, time
import reorder as ro

def run_forever(block):
    while True:
        time.sleep(0.01)

client = ro.connect(sys.argv[1], mode="deferred", max_window_launches=8)
array = ro.arange(100.0, chunks=10) + 1
client.publish("snapshot", array)
array *= 2
client.sync()
print("committed", flush=True)
ro.map_blocks(run_forever, array, dtype=float)
while True:
    array += 1
"""


@pytest.mark.long
def test_new_client_recovers_the_arrays_of_a_driver_killed_with_a_full_window(cluster):
    def count_running_tasks():
        return sum(member.metrics.get("running_tasks", 0) for member in cluster.get_status().members)

    with subprocess.Popen(
        [sys.executable, "-c", DRIVER_SCRIPT, cluster.address], stdout=subprocess.PIPE
    ) as driver:
        try:
            assert driver.stdout.readline() == b"committed\n"
            wait_until(count_running_tasks)
            with pytest.raises(ro.ClusterError, match="driver"):
                connect(cluster)
        finally:
            driver.kill()
    wait_until(lambda: not count_running_tasks())
    with connect(cluster) as client:
        (recovered,) = client.recover_arrays().values()
        np.testing.assert_array_equal(recovered, 2 * np.arange(1.0, 101))
        snapshot = client.get_published("snapshot")
        snapshot += 1
        np.testing.assert_array_equal(client.get_published("snapshot"), np.arange(1.0, 101))
        client.unpublish("snapshot")
    assert cluster.get_status().version_count == 0


@pytest.mark.long
def test_stopped_executor_is_replaced(cluster):
    with connect(cluster):
        (executor,) = psutil.Process(cluster.node_pids[0]).children()
        executor.suspend()
        np.testing.assert_array_equal(upload_values() + 1, VALUES + 1)


def test_client_of_a_closed_cluster_says_so():
    cluster = ro.LocalCluster(nodes=2, executors_per_node=1)
    with ro.connect(cluster) as client:
        array = upload_values()
        client.sync()
        cluster.close()
        with pytest.raises(ro.ClusterError, match="shut down"):
            np.asarray(array)


def test_array_in_a_fork_of_the_driver_is_refused(client):
    array = upload_values()
    with warnings.catch_warnings(action="ignore"):
        pid = os.fork()
    if not pid:
        try:
            array + 1
        except ro.ClusterError as error:
            os._exit(int("fork" not in str(error)))
        finally:
            os._exit(2)
    assert os.waitpid(pid, 0)[1] == 0


@pytest.mark.long
def test_orderly_stop_keeps_committed_arrays_and_closing_keeps_saved_ones(tmp_path):
    options = {"nodes": 2, "executors_per_node": 1, "data_directory": tmp_path}
    with ro.LocalCluster(**options) as cluster, connect(cluster) as client:
        saved = upload_values()
        client.sync(durable=True)
        client.publish("volatile", saved + 1)
    with ro.LocalCluster(**options) as cluster:
        for _ in range(2):
            with connect(cluster) as client:
                np.testing.assert_array_equal(client.get_published("volatile"), VALUES + 1)
                (saved,) = client.recover_arrays().values()
                np.testing.assert_array_equal(saved, VALUES)


@pytest.mark.long
def test_corrupt_restored_segments_do_not_count_as_copies(cluster):
    with connect(cluster, data_loss_timeout=1) as client:
        array = upload_values()
        client.sync(durable=True)
        primary, backup = get_holder_indices(client)
        cluster.kill_node(backup)
        for path in (cluster.node_directories[backup] / "blocks").rglob("*"):
            if path.is_file():
                data = bytearray(path.read_bytes())
                data[len(data) // 2] ^= 0xFF
                path.write_bytes(data)
        cluster.restart_node(backup)
        wait_for_repair(cluster, 4)
        cluster.kill_node(primary)
        np.testing.assert_array_equal(array, VALUES)


@pytest.mark.long
def test_launches_before_a_cancelled_one_survive_a_node_loss(cluster):
    with connect(cluster, mode="deferred", commit_interval=3600) as client:
        array = upload_values()
        array += 1
        ro.map_blocks(lambda block: time.sleep(3600), array, dtype=float)
        wait_until(lambda: client.get_stats()["launches_retired"] >= 2)
        assert client.cancel() is not None
        cluster.kill_node(0)
        np.testing.assert_array_equal(array, VALUES + 1)
        client.sync()
        assert client.get_stats()["launches_committed"] >= 2
        cluster.kill_node(1)
        np.testing.assert_array_equal(array, VALUES + 1)


@pytest.mark.long
def test_replay_stays_within_the_window(cluster):
    with connect(cluster, commit_interval=3600, max_window_launches=4) as client:
        array = upload_values()
        for _ in range(20):
            array = ro.map_blocks(lambda block: block + 1, array, dtype=float)
        cluster.kill_node(0)
        np.testing.assert_array_equal(array, VALUES + 20)
        statistics = client.get_stats()
        assert statistics["recoveries"] >= 1
        assert statistics["window_peak_launches"] <= 4
