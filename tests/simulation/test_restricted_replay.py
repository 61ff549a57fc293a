"""The restricted replay against the full one, which is its oracle: equal values, and fewer repeated tiles."""

from collections import Counter
from contextlib import ExitStack
from unittest.mock import patch

import numpy as np
import pytest

import reorder as ro
from reorder.driver.core import replay_plan, restricted_replay
from reorder.driver.settings import Settings
from reorder.primitives.stage import Stage
from tests.simulation import driver_adapter, front_end_adapter, kernels, node_adapter
from tests.simulation.block_stores import NodeDisk
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.system import run_seed

NODE_COUNT = 12
SHAPE = (48, 6)
"""Each row is a tile."""
STEP_COUNT = 4
"""Of user functions before the fault, one of which is a stencil."""
VALUES = np.arange(SHAPE[0] * SHAPE[1]).reshape(SHAPE)


class JobRun:
    """A small main job: a shuffle, a reduction, a partial write, user functions and a stencil."""

    def __init__(self, seed, **settings):
        self.cluster = SimulatedCluster(seed, NODE_COUNT, mean_task_time=0.0005, memory_bytes=1 << 20)
        self.run_counts = Counter()
        self.cluster.on_task = lambda state: self.run_counts.update(state.tile_runs)
        settings = Settings(runahead=False, min_block_elements=1, commit_interval=1000, **settings)
        self.backend = self.cluster.start_driver(settings)
        self.session = front_end_adapter.open_session(self.backend)
        self.statistics = driver_adapter.get_statistics(self.backend.core)

    def compute_result(self, inject_fault):
        array = ro.asarray(VALUES, chunks=(-1, 1)).rechunk((1, -1))
        array = ro.map_blocks(kernels.transform_tile, array, step=0, dtype=np.int64)
        array = array - array.sum(axis=0)
        array[5:9] = 7
        array = ro.map_blocks(kernels.transform_tile, array, step=1, dtype=np.int64)
        array = ro.map_overlap(kernels.add_neighbors, array, depth=1, boundary="periodic", dtype=np.int64)
        for step in (2, 3):
            array = ro.map_blocks(kernels.transform_tile, array, step=step, dtype=np.int64)
        total = array.sum()
        total.compute()
        inject_fault(self)
        self.wait_until(lambda: self.statistics["recoveries"])
        values = (array + total).compute()
        self.session.sync()
        return values

    def wait_until(self, predicate):
        while not predicate():
            self.backend.sleep(0.0002)

    def kill_node(self, node_id):
        self.cluster.nodes.pop(node_id).process.kill()

    def count_repeated_tiles(self):
        return self.run_counts.total() - len(self.run_counts)


def compute_expected_result():
    values = 3 * VALUES
    values -= values.sum(axis=0)
    values[5:9] = 7
    values = 3 * (3 * kernels.add_neighbors(3 * values + 1) + 2) + 3
    return values + values.sum()


def kill_node(run):
    run.kill_node("node-2")


def kill_second_node_during_recovery(run):
    run.kill_node("node-2")
    run.wait_until(run.count_repeated_tiles)
    run.kill_node("node-7")


def restart_node(run):
    member = run.cluster.nodes["node-2"].member
    run.cluster.nodes["node-2"].process.kill()
    run.cluster.start_node(member.node_id, None, member.host, member.executor_count, NodeDisk())


def kill_node_during_commit(run):
    first_count = run.statistics["launches_committed"]
    copy_count = sum(map(len, run.cluster.storage.owners.values()))

    def kill_after_first_copies():
        if sum(map(len, run.cluster.storage.owners.values())) < copy_count + 3:
            run.cluster.scheduler.call_later(0.00001, kill_after_first_copies)
        elif run.statistics["launches_committed"] == first_count:
            run.kill_node("node-2")

    kill_after_first_copies()
    run.session.sync()


def add_node(run):
    run.cluster.add_node()


def drain_node(run):
    run.cluster.drained_members.add(run.cluster.nodes["node-2"].member)
    run.cluster.nodes["node-2"].start_drain()


def start_epoch(run):
    node_adapter.request_epoch(run.cluster.nodes["node-2"])


def detach_client(run):
    run.backend.process.pause()
    run.cluster.scheduler.call_later(20, run.backend.process.resume)


def kill_node_and_fill_memory(run):
    """Allocations fail until the restricted replay has given up."""

    def free_memory():
        if not run.statistics["replays_full"]:
            run.cluster.scheduler.call_later(0.00001, free_memory)
            return
        for node in run.cluster.nodes.values():
            node.store.full_probability = 0

    run.kill_node("node-2")
    for node in run.cluster.nodes.values():
        node.store.full_probability = 1
    free_memory()


def run_job(seed, inject_fault, replay_kind, **settings):
    with ExitStack() as stack:
        for replacement in driver_adapter.get_replay_constants(replay_kind):
            stack.enter_context(patch.object(*replacement))
        run = JobRun(seed, **settings)
        stack.callback(front_end_adapter.abandon_session, run.session)
        np.testing.assert_array_equal(run.compute_result(inject_fault), compute_expected_result())
        return run


NODE_TILE_COUNT = 2 * SHAPE[0] // NODE_COUNT
"""The most tiles of a launch that one node runs: some nodes have twice the executors of others."""
MAX_LOST_TILES = STEP_COUNT * NODE_TILE_COUNT + 2 * 2 * 4
"""The tiles of one node, and in the two launches before the stencil a block of halo on each side."""


@pytest.mark.parametrize("seed", [0, *(pytest.param(seed, marks=pytest.mark.long) for seed in range(1, 6))])
@pytest.mark.parametrize(
    ("inject_fault", "max_repeated_count", "settings"),
    [
        (kill_node, MAX_LOST_TILES, {}),
        (kill_node, MAX_LOST_TILES, {"max_window_launches": 1}),
        (kill_node, MAX_LOST_TILES, {"mode": "deferred"}),
        (kill_second_node_during_recovery, 3 * MAX_LOST_TILES, {}),
        (restart_node, 2 * MAX_LOST_TILES, {}),
        (kill_node_during_commit, MAX_LOST_TILES, {}),
        (add_node, 0, {}),
        (drain_node, 0, {}),
        (start_epoch, 0, {}),
        (detach_client, 0, {}),
    ],
    ids=lambda value: getattr(value, "__name__", str(value)),
)
def test_fault_repeats_only_the_lost_tiles(seed, inject_fault, max_repeated_count, settings):
    run = run_job(seed, inject_fault, "restricted", **settings)
    assert run.statistics["replays_full"] == 0
    assert run.count_repeated_tiles() <= max_repeated_count


def test_plan_returns_to_the_event_loop_after_each_slice(monkeypatch):
    """The driver sends heartbeats between two calls of advance."""
    block_counts, advance = [], restricted_replay.RestrictedReplay.advance

    def count_followed_blocks(replay, *arguments):
        with patch.object(Stage, "get_block_reads", autospec=True, side_effect=Stage.get_block_reads) as mock:
            advance(replay, *arguments)
        block_counts.append(mock.call_count)

    monkeypatch.setattr(replay_plan, "SLICE_COST", 3)
    monkeypatch.setattr(restricted_replay.RestrictedReplay, "advance", count_followed_blocks)
    run = run_job(0, kill_node, "restricted")
    assert (run.statistics["replays_restricted"], run.statistics["replays_full"]) == (1, 0)
    assert run.count_repeated_tiles() <= MAX_LOST_TILES
    assert max(block_counts) <= 3 < sum(block_counts)


@pytest.mark.parametrize("inject_fault", [kill_node, add_node, detach_client])
def test_full_replay_gives_the_same_values_and_repeats_every_tile(inject_fault):
    assert run_job(0, inject_fault, "full").count_repeated_tiles() >= STEP_COUNT * SHAPE[0]


@pytest.mark.parametrize("settings", [{}, {"max_window_launches": 1}], ids=str)
def test_backups_copy_the_surviving_blocks_while_the_replay_runs(monkeypatch, settings):
    for replacement in driver_adapter.get_replay_constants("restricted"):
        monkeypatch.setattr(*replacement)
    run, copy_counts = JobRun(0, **settings), []
    array = ro.asarray(VALUES, chunks=(1, -1))
    for step in range(STEP_COUNT):
        array = ro.map_blocks(kernels.transform_tile, array, step=step, dtype=np.int64)
    array[0, 0].compute()
    run.kill_node("node-2")
    run.cluster.mean_task_time = 0.02
    run.wait_until(lambda: run.statistics["recoveries"])
    owners = run.cluster.storage.owners
    run.cluster.on_task = lambda state: copy_counts.append(sum(len(item) > 1 for item in owners.values()))
    run.session.sync()
    assert copy_counts[len(copy_counts) // 2] >= NODE_COUNT // 2
    np.testing.assert_array_equal(array, 81 * VALUES + 18)
    front_end_adapter.abandon_session(run.session)


def test_second_copies_resume_after_an_epoch(monkeypatch):
    for replacement in (
        *driver_adapter.get_replay_constants("restricted"),
        *node_adapter.BULK_READ_CONSTANTS,
    ):
        monkeypatch.setattr(*replacement)
    run = JobRun(0)
    array = ro.map_blocks(kernels.transform_tile, ro.asarray(VALUES, chunks=(1, -1)), step=1, dtype=np.int64)
    array[0, 0].compute()
    run.cluster.max_read_seconds = 1.0
    run.cluster.scheduler.call_later(0.1, start_epoch, run)
    run.session.sync()
    assert sum(node.bulk.resumed_count for node in run.cluster.nodes.values()) > 0
    run.kill_node("node-2")
    np.testing.assert_array_equal(array, 3 * VALUES + 1)
    front_end_adapter.abandon_session(run.session)


def test_failed_allocation_falls_back_to_the_full_replay():
    statistics = run_job(0, kill_node_and_fill_memory, "restricted").statistics
    assert (statistics["replays_restricted"], statistics["replays_full"]) == (0, 1)


@pytest.mark.long
@pytest.mark.parametrize("scenario_name", [None, "lost_blocks", "resumed_launches"])
def test_both_replays_agree_with_the_model_under_random_faults(scenario_name):
    restricted, full = (
        sum((run_seed(seed, scenario_name, replay_kind=kind) for seed in range(25)), Counter())
        for kind in ("restricted", "full")
    )
    assert restricted["replays_restricted"] > 0 == full["replays_restricted"]
    assert restricted["replays_full"] < full["replays_full"]
