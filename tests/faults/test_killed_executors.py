"""A host that kills its executors, as one that is short of memory does, must not fail a correct launch."""

import os
import signal
import time
from pathlib import Path

import numpy as np
import psutil
import pytest

import reorder as ro
from tests.support import wait_until

VALUES = np.arange(12 * 4096.0).reshape(12, 4096)


@pytest.fixture
def cluster():
    """A host that kept killing executors over several tests would lose its shards."""
    with ro.LocalCluster(nodes=3, hosts=3, executors_per_node=1, memory_limit="256MiB") as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    with ro.connect(cluster.address, min_block_elements=1) as client:
        yield client


def kill_executor_on(node_pids):
    if os.getppid() in node_pids:
        os.kill(os.getpid(), signal.SIGKILL)


@pytest.mark.parametrize("host_count", [1, 2])
@pytest.mark.parametrize("chunks", [(1, 512), (4, -1)])
def test_tasks_run_on_another_host(cluster, client, host_count, chunks):
    node_pids = cluster.node_pids[:host_count]

    def double_tile(tile):
        kill_executor_on(node_pids)
        return tile * 2

    result = ro.map_blocks(double_tile, ro.asarray(VALUES, chunks=chunks), dtype=float)
    np.testing.assert_array_equal(result, VALUES * 2)
    assert client.get_stats()["tasks_stolen"]


def test_large_results_of_map_come_from_another_host(cluster, client):
    node_pids = cluster.node_pids[:1]

    def make_result(value):
        kill_executor_on(node_pids)
        return np.full(5_000_000, value, np.uint8)

    results = ro.map(make_result, range(9))
    assert [(item.size, item.min(), item.max()) for item in results] == [(5_000_000, i, i) for i in range(9)]


def test_moved_task_raises_its_own_error(cluster, client):
    node_pids = cluster.node_pids[:2]

    def check_tile(tile, block_id=None):
        kill_executor_on(node_pids)
        if block_id[0] >= 5:
            raise KeyError(block_id[0])
        return tile

    with pytest.raises(KeyError) as caught:
        ro.map_blocks(check_tile, ro.asarray(VALUES, chunks=(1, -1)), dtype=float)
    assert ro.get_fault(caught.value).tile_index == (5, 0)


def test_error_names_the_crash_and_not_a_kill(cluster, client):
    node_pids = cluster.node_pids[:2]

    def crash_executor(tile, block_id=None):
        kill_executor_on(node_pids)
        return os._exit(7) if block_id[0] == 6 else tile

    with pytest.raises(ro.ExecutorCrashError, match="exit code 7, 3 attempts") as caught:
        ro.map_blocks(crash_executor, ro.asarray(VALUES, chunks=(1, -1)), dtype=float)
    assert ro.get_fault(caught.value).tile_index == (6, 0)
    assert all(f"node-{index}" in str(caught.value) for index in range(3))


def test_crash_with_side_effects_does_not_wait_for_later_items(client, tmp_path):
    def crash_or_sleep(index):
        (tmp_path / f"started-{index}").touch()
        if index:
            time.sleep(20)
            (tmp_path / f"finished-{index}").touch()
        else:
            wait_until(lambda: len(list(tmp_path.iterdir())) >= 3)
            os._exit(7)

    with pytest.raises(ro.ExecutorCrashError, match="exit code 7, 3 attempts"):
        ro.map(crash_or_sleep, range(3), side_effects=True)
    assert list(tmp_path.glob("finished-*")) == []


def test_killed_task_with_side_effects_runs_on_another_host(cluster, client, tmp_path):
    node_pids = cluster.node_pids[:2]

    def append_text(index):
        kill_executor_on(node_pids)
        with (tmp_path / str(index)).open("a") as file:
            file.write("text")

    ro.map(append_text, range(6), side_effects=True)
    assert [path.read_text() for path in tmp_path.iterdir()] == ["text"] * 6


@pytest.mark.long
def test_third_attempt_leaves_the_host_of_the_second(tmp_path):
    def run_item(_):
        host = hosts[os.getppid()]
        if not (path := tmp_path / "first_host").exists():
            path.write_text(host)
        elif path.read_text() == host:
            return True
        return os.kill(os.getpid(), signal.SIGKILL)

    with ro.LocalCluster(nodes=6, hosts=2, executors_per_node=1, memory_limit="128MiB") as cluster:
        hosts = dict(zip(cluster.node_pids, cluster.node_hosts, strict=True))
        with ro.connect(cluster.address):
            for index in range(6):
                (tmp_path / "first_host").unlink(missing_ok=True)
                assert ro.map(lambda item, index=index: item == index and run_item(item), range(6))[index]


def test_kernel_prefers_to_kill_an_executor(cluster, client):
    def read_score(pid):
        return int(Path(f"/proc/{pid}/oom_score_adj").read_text())

    (executor_pid,) = ro.map(lambda _: os.getpid(), [0])
    assert read_score(executor_pid) > read_score(psutil.Process(executor_pid).ppid())
