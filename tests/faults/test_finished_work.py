"""P10 on real processes: finished tiles survive a node's loss and a caught error."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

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


@pytest.mark.long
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


@pytest.mark.long
def test_retry_adopts_the_tiles_of_a_node_that_has_been_drained(cluster, client):
    array = fail_and_repair(add_slowly)
    cluster.drain_node(0)
    np.testing.assert_array_equal(ro.map_blocks(add_slowly, array, dtype=float), VALUES + 1)
    assert client.get_stats()["tasks_reused"] > 2 * TILE_COUNT // 3
    cluster.restart_node(0)


@contextmanager
def kill_node_during_launch(cluster):
    """Kill node 1 once it has finished some tasks, and restart it afterwards."""

    def count_tasks():
        members = {entry.member.node_id: entry for entry in cluster.get_status().members}
        return members["node-1"].metrics.get("finished_block_tasks", 0)

    def kill_node():
        initial_count = count_tasks()
        wait_until(lambda: count_tasks() >= initial_count + 8)
        cluster.kill_node(1)

    with ThreadPoolExecutor(1) as pool:
        kill = pool.submit(kill_node)
        yield
        kill.result()
    cluster.restart_node(1)


@pytest.mark.long
def test_replay_adopts_the_tiles_of_the_surviving_nodes(cluster, client, capsys):
    values = np.arange(3.0 * TILE_COUNT)
    array = ro.asarray(values, chunks=1)
    client.sync()
    with kill_node_during_launch(cluster):
        result = ro.map_blocks(add_slowly, array, dtype=float).compute()
    np.testing.assert_array_equal(result, values + 1)
    assert capsys.readouterr().out.split() == [str(tile) for tile in range(len(values))]
    statistics = client.get_stats()
    assert statistics["tasks_reused"] > 0 and 0 < statistics["tasks_recomputed"] <= len(values) // 2


@pytest.mark.long
def test_random_function_with_effects_has_one_value_after_a_kill(cluster, client, tmp_path):
    def save_random_number(tile):
        result = add_random_number(tile)
        np.save(tmp_path / str(int(tile[0])), result)
        return result

    array = ro.arange(2.0 * TILE_COUNT, chunks=1).persist()
    client.sync()
    with kill_node_during_launch(cluster):
        result = ro.map_blocks(save_random_number, array, dtype=float, side_effects=True).compute()
    assert result.tolist() == [np.load(tmp_path / f"{tile}.npy")[0] for tile in range(len(result))]
