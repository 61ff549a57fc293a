"""A shuffle in waves, whose reads wait for an object store, while nodes fail."""

from contextlib import contextmanager
from random import Random
from unittest.mock import patch

import numpy as np
import pytest

from reorder.array.core import redistribution
from reorder.driver.settings import Settings
from reorder.node.scheduling import store_clients
from reorder.primitives.stage import Stage, make_decoder
from tests.simulation import files_adapter, front_end_adapter
from tests.simulation.cached_stencils import FAULT_NAMES, RandomSource
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.cluster_faults import FaultInjector, Profile
from tests.support import mark_long_seeds

NODE_COUNT = 6
SHAPE = (24, 6, 18)
decode_stage = make_decoder(Stage)


@contextmanager
def open_cluster(seed, slowdown=1):
    """Yield a cluster that plans like a large one, and for which RandomSource is in an object store."""
    with (
        patch.multiple(redistribution, MAX_PEER_COUNT=2, MAX_FAN_IN=2),
        patch.object(store_clients, "CLIENT_LIBRARIES", (b"RandomSource",)),
    ):
        cluster = SimulatedCluster(seed, NODE_COUNT, 0.05, 1 << 30, executor_counts=[1])
        cluster.on_task = lambda state: None
        for node in cluster.nodes.values():
            node.slowdown = slowdown
        settings = Settings(runahead=False, min_block_elements=1, max_block_elements=SHAPE[1] * SHAPE[2])
        session = front_end_adapter.open_session(cluster.start_driver(settings))
        try:
            yield cluster, session
        finally:
            front_end_adapter.abandon_session(session)


def record_running_stages(cluster):
    """Return a list that gets, whenever a task runs, the stages that each node is running."""
    samples = []
    cluster.on_task = lambda state: samples.append(
        [
            [decode_stage(item.request.stage) for item in node.executions.values()]
            for node in cluster.nodes.values()
        ]
    )
    return samples


def is_read(stage):
    return stage.outputs[0].version.block_counts == (SHAPE[0], 1, 1)


def rechunk_source(source):
    return files_adapter.open_maps(source).rechunk((-1, 2, 2))


def test_intermediate_blocks_are_made_before_the_last_wave_is_read():
    with open_cluster(0) as (cluster, _):
        samples, source = record_running_stages(cluster), RandomSource(0, SHAPE)
        series = rechunk_source(source)
        stages = [[stage for node in sample for stage in node] for sample in samples]
        first_copy = next(index for index, items in enumerate(stages) if not all(map(is_read, items)))
        assert stages[0][0].loop.placement.period == NODE_COUNT
        assert first_copy <= 0.75 * SHAPE[0]
        assert not series.get_expression().version.placement.period
        np.testing.assert_array_equal(series, source[...])


@pytest.mark.parametrize(("slowdown", "expected_count"), [(1, 1), (40, 2)])
def test_second_read_starts_only_beside_a_slow_one(slowdown, expected_count):
    with open_cluster(0, slowdown) as (cluster, _):
        samples, source = record_running_stages(cluster), RandomSource(0, SHAPE)
        series = rechunk_source(source)
        running = [node for sample in samples for node in sample]
        assert max(map(len, running)) == expected_count
        assert all(any(map(is_read, stages)) for stages in running if len(stages) > 1)
        np.testing.assert_array_equal(series, source[...])


@pytest.mark.parametrize("seed", mark_long_seeds(range(20), 4))
def test_shuffle_has_the_right_values_while_a_node_fails(seed):
    random, source = Random(seed), RandomSource(seed, SHAPE)
    slowdown = random.choice([1, 10])
    with open_cluster(seed, slowdown) as (cluster, session):
        injector = FaultInjector(cluster, Profile.SINGLE, FAULT_NAMES, lambda *_: None)
        cluster.scheduler.call_later(random.uniform(0, 1.5 * slowdown), injector.schedule_fault)
        series = rechunk_source(source)
        cluster.record_progress()
        result = series + 1
        session.backend.sleep(random.choice([0, 0.2]))
        np.testing.assert_array_equal(result, source[...] + 1)
        session.sync()
