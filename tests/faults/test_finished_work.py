"""P10 on real processes: finished tiles survive a node's loss and a caught error."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import reorder as ro
from tests.support import wait_until

TILE_COUNT = 36
VALUES = np.arange(float(TILE_COUNT))


@pytest.fixture(scope="module")
def cluster():
    with ro.LocalCluster(nodes=3, executors_per_node=1, memory_limit="256MiB") as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    with ro.connect(cluster.address) as client:
        yield client


def add_slowly(tile, addend=1.0):
    time.sleep(0.12)
    print(int(tile[0]))
    if tile[0] < 0:
        raise ValueError("negative input")
    return tile + addend


def add_random_number(tile):
    return add_slowly(tile, np.random.default_rng().random())


def fail_and_repair(function):
    array = ro.asarray(np.where(VALUES[-1] == VALUES, -1, VALUES), chunks=1)
    with pytest.raises(ValueError, match="negative") as caught:
        ro.map_blocks(function, array, dtype=float)
    array[ro.get_fault(caught.value).tile_slices] = VALUES[-1]
    return array


def test_retry_adopts_the_finished_tiles_and_prints_each_once(client, capsys):
    result = ro.map_blocks(add_slowly, fail_and_repair(add_slowly), dtype=float)
    np.testing.assert_array_equal(result, VALUES + 1)
    assert capsys.readouterr().out.split() == [str(tile) for tile in range(TILE_COUNT)]
    assert client.get_stats()["tasks_reused"] >= 2 * TILE_COUNT // 3


def test_retry_adopts_nothing_of_another_closure_or_of_a_random_function(client):
    def make_function(addend):
        return lambda tile: add_slowly(tile, addend)

    result = ro.map_blocks(make_function(2.0), fail_and_repair(make_function(1.0)), dtype=float)
    np.testing.assert_array_equal(result, VALUES + 2)
    ro.map_blocks(add_random_number, fail_and_repair(add_random_number), dtype=float).compute()
    assert client.get_stats()["tasks_reused"] == 0


def test_idle_nodes_run_the_tiles_of_a_slow_block(client):
    def get_executor_pid(tile):
        time.sleep(0.3 if tile[0] < TILE_COUNT // 3 else 0)
        return np.full(1, os.getpid())

    pids = ro.map_blocks(get_executor_pid, ro.asarray(VALUES, chunks=1), dtype=int).compute()
    assert len(set(pids[: TILE_COUNT // 3])) > 1


def test_replay_adopts_the_tiles_of_the_surviving_nodes(cluster, client, capsys):
    def kill_node_once_every_block_has_run():
        def count_tasks():
            return sum(entry.metrics.get("finished_block_tasks", 0) for entry in cluster.get_status().members)

        initial_count = count_tasks()
        wait_until(lambda: count_tasks() >= initial_count + 12)
        cluster.kill_node(1)

    values = np.arange(3.0 * TILE_COUNT)
    array = ro.asarray(values, chunks=1)
    client.sync()
    with ThreadPoolExecutor(1) as pool:
        kill = pool.submit(kill_node_once_every_block_has_run)
        result = ro.map_blocks(add_slowly, array, dtype=float).compute()
        kill.result()
    np.testing.assert_array_equal(result, values + 1)
    assert capsys.readouterr().out.split() == [str(tile) for tile in range(len(values))]
    assert client.get_stats()["tasks_reused"] > 0
    cluster.restart_node(1)
