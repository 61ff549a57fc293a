"""An epoch that no crash has caused waits for the launch with side effects, and so repeats none of them."""

from collections import Counter
from math import inf

import numpy as np
import pytest

import reorder as ro
from reorder.coordinator.handover import COMMIT_TIMEOUT
from reorder.node.scheduling.task import DETACHED_SECONDS
from tests.simulation.membership_adapter import get_draining_ids
from tests.simulation.test_stale_effects import TILE_COUNT, EffectRun, launch_tiles
from tests.support import mark_long_seeds


class CountedRun(EffectRun):
    def __init__(self, seed, domain_count=0):
        super().__init__(seed, domain_count=domain_count)
        self.effect_counts, self.launch_count = Counter(), 0
        self.cluster.on_task = self._count_effects

    def _count_effects(self, state):
        self.effect_counts.update([] if state.is_confined else state.tile_runs)

    def launch_effects(self, seconds):
        launch_tiles(seconds=seconds)
        self.launch_count += 1
        assert list(self.effect_counts.values()) == [self.launch_count] * TILE_COUNT

    def launch_effects_until(self, predicate, seconds=0):
        while not predicate():
            self.launch_effects(seconds)
        self.launch_effects(seconds)

    def get_draining_ids(self):
        return get_draining_ids(self.cluster.coordinators)

    def count_members(self):
        return len(self.backend.core.view.members)


@pytest.mark.parametrize("seed", mark_long_seeds(range(8), 1))
@pytest.mark.parametrize("step", range(8, 16))
def test_demotion_of_a_slow_host_repeats_no_effect(seed, step):
    run = CountedRun(seed)
    with run.connect():
        run.cluster.nodes["node-1"].slowdown = 20
        start_time = run.cluster.scheduler.now + step / 4
        while run.cluster.scheduler.now < start_time:
            launch_tiles(side_effects=False, seconds=0)
        run.launch_effects(seconds=2)


@pytest.mark.parametrize("seed", mark_long_seeds(range(8), 1))
def test_loop_with_effects_loses_a_slow_host_and_regains_it(seed):
    run = CountedRun(seed, domain_count=3)
    with run.connect():
        run.cluster.nodes["node-1"].slowdown = 20
        run.launch_effects_until(run.get_draining_ids)
        run.cluster.nodes["node-1"].slowdown = 1
        run.launch_effects_until(lambda: not run.get_draining_ids(), seconds=0.3)


@pytest.mark.parametrize("seed", mark_long_seeds(range(20), 2))
@pytest.mark.parametrize("seconds", [0, 0.3, 1])
def test_join_and_drain_repeat_no_effect(seconds, seed):
    run = CountedRun(seed)
    scheduler = run.cluster.scheduler
    with run.connect():
        scheduler.call_later(scheduler.random.random(), run.cluster.add_node)
        run.launch_effects_until(lambda: run.count_members() == 4, seconds)
        scheduler.call_later(scheduler.random.random(), run.cluster.nodes["node-1"].start_drain)
        run.launch_effects_until(lambda: run.count_members() == 3, seconds)


@pytest.mark.parametrize("seed", mark_long_seeds(range(10), 2))
@pytest.mark.parametrize("has_effects", [False, True])
def test_no_launch_with_effects_begins_shortly_before_the_timeout_of_a_drain(has_effects, seed):
    run = CountedRun(seed)
    with run.connect():
        run.cluster.scheduler.call_later(0.5, run.cluster.nodes["node-1"].start_drain)
        if not has_effects:
            launch_tiles(side_effects=False, seconds=COMMIT_TIMEOUT - 2)
        run.launch_effects_until(lambda: run.count_members() == 2, seconds=COMMIT_TIMEOUT - 3)


def test_join_waits_again_after_the_launch_that_exceeded_its_timeout_is_cancelled():
    run = CountedRun(0)
    with run.connect(mode="deferred") as session:
        _result = launch_tiles(seconds=inf)
        run.backend.sleep(1)
        run.cluster.add_node()
        run.backend.sleep(COMMIT_TIMEOUT + 1)
        session.cancel()
        run.effect_counts.clear()
        _result = launch_tiles(seconds=5)
        run.backend.sleep(2)
        run.cluster.add_node()
        run.backend.sleep(2)
        assert run.count_members() == 4
        session.sync()
        assert list(run.effect_counts.values()) == [1] * TILE_COUNT


@pytest.mark.parametrize("seed", mark_long_seeds(range(10), 2))
def test_demoted_node_takes_the_data_of_all_others_during_a_launch_with_effects(seed):
    run, values = CountedRun(seed, domain_count=3), np.arange(TILE_COUNT)
    stopping_nodes = [run.cluster.nodes[node_id] for node_id in ("node-2", "node-3")]
    with run.connect(mode="deferred") as session:
        run.cluster.nodes["node-1"].slowdown = 20
        while not run.get_draining_ids():
            launch_tiles(side_effects=False, seconds=0)
            session.sync()
        array = ro.asarray(values, chunks=1).persist()
        run.backend.sleep(5)
        _result = launch_tiles(seconds=inf)
        run.backend.sleep(1)
        assert run.get_draining_ids() == ["node-1"]
        for node in stopping_nodes:
            node.start_drain()
        run.backend.sleep(COMMIT_TIMEOUT / 2)
        for node in stopping_nodes:
            node.process.kill()
        run.cluster.add_node()
        session.cancel()
        np.testing.assert_array_equal(array.compute(), values)


@pytest.mark.parametrize("seed", mark_long_seeds(range(10), 2))
def test_nodes_that_wait_to_join_take_the_data_of_all_members(seed):
    run, values = CountedRun(seed, domain_count=3), np.arange(TILE_COUNT)
    stopping_nodes = list(run.cluster.nodes.values())
    with run.connect(mode="deferred") as session:
        array = ro.asarray(values, chunks=1).persist()
        session.commit()
        _result = launch_tiles(seconds=inf)
        run.backend.sleep(1)
        for _ in range(2):
            run.cluster.add_node()
        run.backend.sleep(1)
        assert run.count_members() == 3
        for node in stopping_nodes:
            node.start_drain()
        run.backend.sleep(COMMIT_TIMEOUT / 2)
        for node in stopping_nodes:
            node.process.kill()
        session.cancel()
        np.testing.assert_array_equal(array.compute(), values)


def test_join_and_drain_wait_for_an_endless_launch_only_until_their_timeout():
    run = CountedRun(0)
    with run.connect(mode="deferred"):
        _result = launch_tiles(seconds=inf)
        run.backend.sleep(1)
        run.cluster.add_node()
        run.backend.sleep(COMMIT_TIMEOUT - 1)
        assert run.count_members() == 3
        run.backend.sleep(2)
        assert run.count_members() == 4
        run.cluster.nodes["node-1"].start_drain()
        run.backend.sleep(COMMIT_TIMEOUT + 1)
        assert run.get_draining_ids() == ["node-1"]
        run.backend.sleep(DETACHED_SECONDS + 1)
        assert run.count_members() == 3


def test_join_that_a_commit_needs_does_not_wait():
    run = CountedRun(0)
    with run.connect(mode="deferred") as session:
        _result = launch_tiles(seconds=1)
        run.backend.sleep(0.5)
        for node_id in ("node-1", "node-2"):
            run.cluster.nodes[node_id].process.kill()
        run.backend.sleep(3)
        run.cluster.add_node()
        run.backend.sleep(1)
        assert run.count_members() == 2
        session.sync()


def test_host_that_kills_transfers_is_demoted_during_a_launch_with_effects():
    run = CountedRun(0, domain_count=3)
    with run.connect(mode="deferred"):
        _result = launch_tiles(seconds=inf)
        for _ in range(10):
            run.backend.sleep(0.5)
            run.cluster.nodes["node-1"].machine.health.record_transfer_crash(5)
        assert run.get_draining_ids() == ["node-1"]
