"""A host that is slow, hangs its tasks or kills its processes loses its shards, without an error."""

import os
import time
from contextlib import nullcontext

import numpy as np
import pytest

import reorder as ro
from benchmarks.harness.throttling import throttle_processes
from tests.faults.test_killed_executors import kill_executor_on
from tests.faults.test_stragglers import hang_on
from tests.support import wait_until

pytestmark = pytest.mark.long

OPTIONS = {"hosts": 3, "executors_per_node": 1}


def get_demoted_ids(cluster):
    return [entry.member.node_id for entry in cluster.get_status().members if entry.is_draining]


def test_launch_survives_a_host_that_kills_its_executors_and_transfer_processes(tmp_path, monkeypatch):
    def double_tile(tile):
        kill_executor_on(node_pids)
        return tile * 2

    values = np.arange(3.0 * (1 << 22)).reshape(3, -1)
    monkeypatch.setenv("KILLER_DIRECTORY", str(tmp_path))
    options = {**OPTIONS, "preload": ["tests.faults.transfer_killer"]}
    with ro.LocalCluster(3, "512MiB", **options) as cluster, ro.connect(cluster.address) as client:
        node_pids, array = cluster.node_pids[:1], ro.asarray(values, chunks=(1, -1))
        client.sync()
        (tmp_path / str(node_pids[0])).touch()
        result = ro.map_blocks(double_tile, array, dtype=float).persist()
        assert result.sum().item() == 2 * values.sum()


@pytest.mark.parametrize("fault", [kill_executor_on, hang_on, None], ids=["kill", "hang", "slow"])
def test_host_loses_its_shards_in_a_loop_with_right_values(fault):
    def increment_tile(tile):
        if fault is not None:
            fault(node_pids)
        sum(range(500_000))
        return tile + 1

    values, step_count = np.arange(6 * 65536.0).reshape(6, -1), 0
    with (
        ro.LocalCluster(3, "256MiB", **OPTIONS) as cluster,
        ro.connect(cluster, min_block_elements=1) as client,
    ):
        node_pids, array = cluster.node_pids[:1], ro.asarray(values, chunks=(1, -1))
        with nullcontext() if fault else throttle_processes(node_pids, 0.05):
            deadline = time.monotonic() + 90
            while not get_demoted_ids(cluster) and time.monotonic() < deadline:
                array, step_count = ro.map_blocks(increment_tile, array, dtype=float), step_count + 1
            assert get_demoted_ids(cluster) == ["node-0"]
            array = ro.map_blocks(increment_tile, array, dtype=float)
            client.sync()
            np.testing.assert_array_equal(array, values + step_count + 1)


def test_slow_host_does_not_repeat_side_effects(tmp_path):
    def append_text(index):
        with (tmp_path / str(index)).open("a") as file:
            file.write("text")
        while os.getppid() in node_pids and time.monotonic() < end_time:
            sum(range(100_000))

    with ro.LocalCluster(3, "256MiB", **OPTIONS) as cluster, ro.connect(cluster):
        node_pids, end_time = cluster.node_pids[:1], time.monotonic() + 12
        with throttle_processes(node_pids, 0.05):
            ro.map(append_text, range(6), side_effects=True)
    assert [path.read_text() for path in tmp_path.iterdir()] == ["text"] * 6


def test_array_that_fits_only_with_the_demoted_host_is_stored():
    def increment_tile(tile):
        hang_on(node_pids)
        return tile + 1

    with (
        ro.LocalCluster(3, "256MiB", disk_limit="1MiB", **OPTIONS) as cluster,
        ro.connect(cluster, min_block_elements=1) as client,
    ):
        node_pids, array = cluster.node_pids[:1], ro.asarray(np.zeros((6, 65536)), chunks=(1, -1))
        row_count = int(0.8 * client.session.get_free_bytes()) >> 20
        deadline = time.monotonic() + 90
        while not get_demoted_ids(cluster) and time.monotonic() < deadline:
            array = ro.map_blocks(increment_tile, array, dtype=float)
        wait_until(lambda: client.session.get_free_bytes() < row_count << 20)
        result = (ro.zeros((row_count, 1 << 17), chunks=(1, -1)) + 1).persist()
        client.sync()
        assert result.sum().item() == row_count << 17
