"""The leader demotes a host without asking the client, which may just have begun a launch with effects."""

from collections import Counter
from itertools import product

import pytest

from tests.simulation.test_stale_effects import TILE_COUNT, EffectRun, launch_tiles


def count_effect_runs(seed, delay_seconds):
    """Return the runs of each tile of a launch with effects, delay_seconds after a host became slow."""
    run, run_counts = EffectRun(seed), Counter()
    run.cluster.on_task = lambda state: run_counts.update([] if state.is_confined else state.tile_runs)
    with run.connect():
        run.cluster.nodes["node-1"].slowdown = 20
        start_time = run.cluster.scheduler.now + delay_seconds
        while run.cluster.scheduler.now < start_time:
            launch_tiles(side_effects=False, seconds=0)
        launch_tiles(seconds=2)
    return list(run_counts.values())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a demotion does not wait for the client")
def test_demotion_of_a_slow_host_repeats_no_effect():
    for seed, step in product(range(8), range(8, 16)):
        assert count_effect_runs(seed, delay_seconds=step / 4) == [1] * TILE_COUNT
