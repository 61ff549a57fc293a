"""P10 in the simulator: a fault repeats about the tiles that it affected, and not the launch."""

from collections import Counter

import numpy as np
import pytest

import reorder as ro
from reorder.driver.settings import Settings
from tests.simulation import driver_adapter, front_end_adapter, kernels, node_adapter
from tests.simulation.cluster import SimulatedCluster

CLUSTER_SIZE = 7
SHAPE = (14, 8)
"""Each element is a tile."""
TILE_COUNT = SHAPE[0] * SHAPE[1]
NODE_TILE_COUNT = 2 * TILE_COUNT // CLUSTER_SIZE
"""The most tiles of a launch that one node runs: some nodes have twice the executors of others."""
FAULT_DELAY = 0.25
"""After the start of a launch. Every task takes the simulator's maximum of 0.4 s."""


class CountedRun:
    def __init__(self, seed, mode, mean_task_time=100, **settings):
        self.cluster = SimulatedCluster(seed, CLUSTER_SIZE, mean_task_time=mean_task_time)
        self.run_counts = Counter()
        self.cluster.on_task = lambda state: self.run_counts.update(state.tile_runs)
        self.backend = self.cluster.start_driver(
            Settings(mode=mode, runahead=False, min_block_elements=1, **settings)
        )
        self.session = front_end_adapter.open_session(self.backend)

    def call_after_tiles(self, tile_count, function):
        if self.run_counts.total() >= tile_count:
            self.cluster.scheduler.call_later(FAULT_DELAY, function, self.cluster)
        else:
            self.cluster.scheduler.call_later(0.01, self.call_after_tiles, tile_count, function)

    def count_repeated_tiles(self):
        return self.run_counts.total() - len(self.run_counts)


@pytest.fixture(params=[(0, "precise"), (1, "deferred"), (2, "precise"), (3, "deferred")], ids=str)
def run(request):
    run = CountedRun(*request.param)
    yield run
    front_end_adapter.abandon_session(run.session)


def apply_slow_function(array, step):
    return ro.map_blocks(kernels.check_tile, array, step=step, dtype=np.int64)


def kill_node(cluster):
    cluster.nodes.pop("node-2").process.kill()


def add_node(cluster):
    cluster.add_node()


def drain_node(cluster):
    cluster.nodes["node-2"].start_drain()


def start_epoch(cluster):
    node_adapter.request_epoch(cluster.nodes["node-2"])


@pytest.mark.long_except("(0, *", "(1, *")
@pytest.mark.parametrize(
    ("inject_fault", "max_repeated_count"),
    [
        (kill_node, 2 * NODE_TILE_COUNT),
        (add_node, NODE_TILE_COUNT),
        (drain_node, NODE_TILE_COUNT),
        (start_epoch, 0),
    ],
)
def test_fault_late_in_a_chain_repeats_few_tiles(run, inject_fault, max_repeated_count):
    expected = np.arange(TILE_COUNT).reshape(SHAPE)
    array = ro.asarray(expected, chunks=1)
    run.call_after_tiles(2 * TILE_COUNT, inject_fault)
    for step in range(5):
        array, expected = apply_slow_function(array, step), 3 * expected + step
    np.testing.assert_array_equal(array, expected)
    assert driver_adapter.get_statistics(run.backend.core)["recoveries"]
    assert run.count_repeated_tiles() <= max_repeated_count


@pytest.mark.parametrize("is_input_committed", [True, False])
@pytest.mark.parametrize("returns_in_time", [False, True])
def test_survivors_run_tasks_while_a_second_node_is_silent(is_input_committed, returns_in_time):
    run = CountedRun(0, "deferred", commit_interval=1000)
    statistics = driver_adapter.get_statistics(run.backend.core)
    silent_process = run.cluster.nodes["node-5"].process
    expected = np.arange(TILE_COUNT).reshape(SHAPE)
    array = apply_slow_function(ro.asarray(expected, chunks=1), 0)
    array.compute()
    if is_input_committed:
        run.session.sync()
    kill_node(run.cluster)
    run.backend.sleep(0.001)
    silent_process.pause()
    array = apply_slow_function(array, 1)
    run.backend.sleep(1.2)
    assert statistics["recoveries"] == 1
    assert run.run_counts.total() > TILE_COUNT
    if returns_in_time:
        silent_process.resume()
    np.testing.assert_array_equal(array, 9 * expected + 1)
    assert statistics["replays_full"] == 0
    assert run.count_repeated_tiles() <= 3 * NODE_TILE_COUNT
    front_end_adapter.abandon_session(run.session)


@pytest.mark.parametrize("is_input_committed", [True, False])
@pytest.mark.parametrize("returns_in_time", [False, True])
def test_later_launch_runs_while_the_listing_waits_for_a_silent_node(
    is_input_committed, returns_in_time, monkeypatch
):
    for replacement in driver_adapter.get_replay_constants("restricted"):
        monkeypatch.setattr(*replacement)
    run = CountedRun(0, "deferred", mean_task_time=0.03, commit_interval=1000)
    statistics = driver_adapter.get_statistics(run.backend.core)
    silent_process = run.cluster.nodes["node-5"].process
    expected = np.arange(TILE_COUNT).reshape(SHAPE)
    array = apply_slow_function(ro.asarray(expected, chunks=1), 0)
    array.compute()
    if is_input_committed:
        run.session.sync()
    array = apply_slow_function(array, 1)
    run.backend.sleep(0.01)
    kill_node(run.cluster)
    silent_process.pause()
    while not statistics["recoveries"]:
        run.backend.sleep(0.01)
    array = apply_slow_function(array, 2)
    run.backend.sleep(1.0)
    assert statistics["recoveries"] == 1
    assert any(key[0] == 2 for key in run.run_counts)
    if returns_in_time:
        silent_process.resume()
    np.testing.assert_array_equal(array, 27 * expected + 5)
    assert statistics["replays_full"] == 0
    front_end_adapter.abandon_session(run.session)


def test_retry_repeats_only_the_block_of_the_repaired_tile(run):
    expected = np.arange(TILE_COUNT).reshape(SHAPE)
    array = ro.asarray(expected, chunks=1)
    array[-1, -1] = kernels.INVALID_VALUE
    with pytest.raises(kernels.TileError):
        apply_slow_function(array, 0).compute()
    array[-1, -1] = expected[-1, -1]
    np.testing.assert_array_equal(apply_slow_function(array, 0), 3 * expected)
    assert run.count_repeated_tiles() <= NODE_TILE_COUNT
