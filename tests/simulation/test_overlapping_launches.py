"""Two launches whose results exceed a quarter of the memory run together if the arenas have space."""

from contextlib import contextmanager, nullcontext
from random import Random

import numpy as np
import pytest

import reorder as ro
from reorder.driver.settings import Settings
from tests.simulation import front_end_adapter, kernels
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.cluster_faults import FaultInjector, Profile
from tests.support import mark_long_seeds

TILE_COUNT = 12
VALUES = np.arange(TILE_COUNT * 100)


@contextmanager
def open_cluster(seed, memory_ratio, **settings):
    """Yield three nodes whose arenas together have memory_ratio times VALUES.nbytes, and their session."""
    memory_bytes = int(memory_ratio * VALUES.nbytes / 3)
    cluster = SimulatedCluster(seed, 3, 0.02, memory_bytes, executor_counts=[1])
    cluster.on_task = lambda state: None
    settings = {"mode": "deferred", "commit_interval": 1000, "runahead": False, **settings}
    session = front_end_adapter.open_session(cluster.start_driver(Settings(min_block_elements=1, **settings)))
    try:
        yield cluster, session
    finally:
        front_end_adapter.abandon_session(session)


def create_values():
    return ro.asarray(VALUES, chunks=VALUES.size // TILE_COUNT)


@pytest.mark.parametrize(
    ("memory_ratio", "settings", "expected_count"),
    [(3.8, {}, 2), (3, {}, 1), (3.8, {"max_window_bytes": VALUES.nbytes}, 1), (6, {}, 2)],
)
def test_window_holds_two_large_results_only_if_they_fit(memory_ratio, settings, expected_count):
    with open_cluster(0, memory_ratio, **settings) as (_, session):
        array, expected = create_values(), VALUES
        array[0].compute()
        for step in range(6):
            array = ro.map_blocks(kernels.transform_tile, array, step, dtype=np.int64)
            expected = 3 * expected + step
        np.testing.assert_array_equal(array, expected)
        assert session.get_statistics()["window_peak_bytes"] // VALUES.nbytes == expected_count


@pytest.mark.parametrize("seed", mark_long_seeds(range(20), 4))
def test_overlapping_launches_have_precise_errors_while_a_node_fails(seed):
    random = Random(seed)
    failing_step = random.randrange(2, 9)
    with open_cluster(seed, 6, commit_interval=random.choice([0.5, 1000])) as (cluster, session):
        injector = FaultInjector(cluster, Profile.SINGLE, ("restart_node", "replace_node"), lambda *_: None)
        array, expected = create_values(), VALUES
        cluster.scheduler.call_later(random.uniform(0, 0.8), injector.schedule_fault)
        with pytest.raises(kernels.TileError) if failing_step < 6 else nullcontext():
            for step in range(6):
                failing = [(7,)] * (step == failing_step)
                array[...] = ro.map_blocks(
                    kernels.transform_tile, array, step, failing=failing, dtype=np.int64
                )
            session.sync()
        for step in range(min(6, failing_step)):
            expected = 3 * expected + step
        np.testing.assert_array_equal(array, expected)
