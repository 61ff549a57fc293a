"""A node's loss during and after a chain of fused launches, on real processes."""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import reorder as ro
from reorder.driver.core import replay
from reorder.user_code import purity
from tests.fusion_support import force_fusion, get_fusion_counts
from tests.support import kill_node_when, wait_for_recovery, wait_until

VALUES = np.arange(12.0) * 1000


@pytest.fixture(scope="module")
def cluster():
    with ro.LocalCluster(nodes=3, executors_per_node=1, memory_limit="256MiB") as cluster:
        yield cluster


@pytest.fixture
def client(cluster, monkeypatch):
    with ro.connect(cluster.address, commit_interval=1000, min_block_elements=1) as client:
        force_fusion(client, monkeypatch, "repetition")
        yield client
    cluster.restart_node(1, wipe=True)


def run_loop(function, step_count=12):
    array = ro.asarray(VALUES, chunks=1)
    for _ in range(step_count):
        array = ro.map_blocks(function, array, dtype=float)
    return array


def test_node_is_lost_while_a_chain_runs(cluster, client):
    def advance_tile(tile):
        time.sleep(0.15 if tile[0] % 1000 == 6 else 0)
        return tile + 1

    with ThreadPoolExecutor() as pool:
        future = pool.submit(kill_node_when, cluster, client, 1, lambda core: core.window.running_predictions)
        array = run_loop(advance_tile)
    future.result()
    np.testing.assert_array_equal(array, VALUES + 12)
    wait_for_recovery(client)


def test_node_is_lost_after_part_of_a_chain_has_returned(cluster, client):
    array = ro.asarray(VALUES, chunks=1)
    for index in range(12):
        array = ro.map_blocks(np.add, array, 1, dtype=float)
        if index == 5:
            assert client.session.core.window.complete
            cluster.kill_node(1)
            wait_until(lambda: client.session.core.statistics["recoveries"])
    np.testing.assert_array_equal(array, VALUES + 12)


@pytest.mark.parametrize("kind", ["restricted", "full"])
def test_replay_reproduces_the_digest_of_an_observed_chain(cluster, client, monkeypatch, kind):
    monkeypatch.setattr(replay, "MIN_REPLAY_SECONDS", 0 if kind == "restricted" else np.inf)
    monkeypatch.setattr(replay, "PLANNED_BLOCKS_PER_SECOND", np.inf)
    array = run_loop(np.negative)
    np.testing.assert_array_equal(array, VALUES)
    assert get_fusion_counts(client) == (11, 0)
    cluster.kill_node(1)
    client.sync()
    np.testing.assert_array_equal(array, VALUES)
    statistics = client.get_stats()
    assert (statistics[f"replays_{kind}"], statistics["digest_mismatches"]) == (1, 0)


def test_replay_detects_an_intermediate_that_is_not_reproducible(cluster, client, monkeypatch):
    monkeypatch.setattr(purity, "_is_code_pure", lambda code: True)  # No other function is fused.

    def advance_tile(tile):
        return (
            tile + 1 + (int(time.time_ns()) % 10**9 * 1000 if tile[0] % 1000 == 6 and tile[0] > 1000 else 0)
        )

    array = run_loop(advance_tile)
    array.compute()
    assert get_fusion_counts(client) == (11, 0)
    cluster.kill_node(1)
    with pytest.raises(ro.NodeLostError, match="not reproducible"):
        client.sync()
