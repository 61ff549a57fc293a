"""No task with effects outlives its launch or overlaps its replay, and a healthy node repeats none."""

from collections import Counter
from contextlib import contextmanager
from math import inf

import numpy as np
import pytest

import reorder as ro
from reorder.coordinator import handover
from reorder.driver.settings import Settings
from tests.simulation import front_end_adapter, kernels
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.processes import decode_task_stage
from tests.support import mark_long_seeds

TILE_COUNT = 12


class EffectRun:
    def __init__(self, seed, mean_task_time=0.02, domain_count=0, node_count=3):
        self.cluster = SimulatedCluster(seed, node_count, mean_task_time, 1 << 20, domain_count)
        self.run_counts = Counter()
        self.cluster.on_task = self._record_task

    def _record_task(self, state):
        self.run_counts.update(state.tile_runs)
        epochs = {}
        for request in self.get_running_effects():
            # The block of a subtask is an index into a grid of its own.
            for tile in range(*decode_task_stage(request).loop.get_tile_ranges(request.block)[0]):
                assert epochs.setdefault(tile, request.epoch) == request.epoch

    @contextmanager
    def connect(self, **settings):
        self.backend = self.cluster.start_driver(Settings(runahead=False, min_block_elements=1, **settings))
        session = front_end_adapter.open_session(self.backend)
        try:
            yield session
        finally:
            front_end_adapter.abandon_session(session)

    def get_running_effects(self):
        nodes = [node for node in self.cluster.nodes.values() if node.process.is_alive]
        return [
            item.request for node in nodes for item in node.executions.values() if item.request.side_effects
        ]

    def restart_node(self, node_id, downtime):
        node = self.cluster.nodes[node_id]
        node.process.kill()
        arguments = (node_id, None, node.member.host, node.member.executor_count, node.disk)
        self.cluster.scheduler.call_later(downtime, self.cluster.start_node, *arguments)


def launch_tiles(side_effects=True, **keywords):
    values = ro.zeros(TILE_COUNT, dtype=np.int64, chunks=1)
    return ro.map_blocks(kernels.stall_tile, values, dtype=np.int64, side_effects=side_effects, **keywords)


@pytest.mark.parametrize("seed", mark_long_seeds(range(10), 1))
@pytest.mark.parametrize("ending", ["error", "cancel", "interrupt", "success"])
def test_no_effect_runs_after_its_launch_has_ended(ending, seed):
    run = EffectRun(seed)
    scheduler = run.cluster.scheduler
    with run.connect() as session:
        if seed % 2 == 0:
            scheduler.call_later(
                scheduler.random.random(), run.restart_node, "node-1", scheduler.random.uniform(0, 8)
            )
        if ending == "error":
            with pytest.raises(kernels.TileError):
                launch_tiles(seconds=inf, failing=[(0,)])
        elif ending == "cancel":
            with ro.deferred():
                launch_tiles(seconds=inf)
                run.backend.sleep(1)
                session.cancel()
        elif ending == "interrupt":
            scheduler.call_later(0.2, setattr, run.backend, "is_interrupt_pending", True)
            with pytest.raises(KeyboardInterrupt):
                launch_tiles(seconds=inf)
        else:
            launch_tiles(seconds=10)
        assert not run.get_running_effects()


def test_healthy_nodes_finish_their_tiles_while_a_former_lease_expires():
    run = EffectRun(0)
    with run.connect(mode="deferred") as session:
        _result = launch_tiles(seconds=9)
        run.backend.sleep(1)
        executions = [
            item for name in ("node-2", "node-3") for item in run.cluster.nodes[name].executions.values()
        ]
        run.cluster.nodes["node-1"].process.kill()
        session.sync()
    assert executions and not any(execution.is_killed for execution in executions)


def test_cancellation_returns_if_a_killed_executor_does_not_exit():
    run = EffectRun(0)
    with run.connect(mode="deferred") as session:
        _result = launch_tiles(seconds=inf)
        run.backend.sleep(1)
        for node in run.cluster.nodes.values():
            node.kill_task = lambda slot: None
        assert session.cancel().error_type == "LaunchCancelledError"
        assert run.get_running_effects()


def test_interrupted_wait_for_effects_leaves_the_error_to_the_next_sync_point():
    run = EffectRun(0)
    with run.connect(mode="deferred") as session:
        for node in run.cluster.nodes.values():
            node.kill_task = lambda slot: None
        _result = launch_tiles(seconds=inf, failing=[(0,)])
        run.cluster.scheduler.call_later(1, setattr, run.backend, "is_interrupt_pending", True)
        with pytest.raises(KeyboardInterrupt):
            session.sync()
        assert session.channel.has_stale_effects
        with pytest.raises(kernels.TileError):
            session.sync()


def test_join_repeats_no_finished_fast_tile(monkeypatch):
    monkeypatch.setattr(handover, "COMMIT_TIMEOUT", 0)  # Otherwise the join follows the launch.
    run = EffectRun(0, mean_task_time=0.0001)
    with run.connect(mode="deferred") as session:
        _result = launch_tiles(seconds=0.005, slow=[(TILE_COUNT - 1,)])
        run.backend.sleep(1)
        run.cluster.add_node()
        session.sync()
        assert session.get_statistics()["recoveries"]
    assert {run.run_counts[0, (index,)] for index in range(TILE_COUNT // 2)} == {1}


def test_tiles_keep_running_while_their_client_is_suspended_repeatedly():
    run = EffectRun(0)
    with run.connect(recovery_timeout=10, mode="deferred") as session:
        _result = launch_tiles(side_effects=False, seconds=inf)
        run.backend.sleep(1)
        executions = [
            item for name in ("node-2", "node-3") for item in run.cluster.nodes[name].executions.values()
        ]
        for _ in range(12):
            run.backend.process.pause()
            run.cluster.scheduler.run_for(15)
            run.backend.process.resume()
            run.cluster.record_progress()
            run.backend.sleep(2)
        assert executions and not any(execution.is_killed for execution in executions)
        assert session.cancel().error_type == "LaunchCancelledError"
