"""A join stops the running tasks of the shards that move, although their node stays."""

import numpy as np

from tests.simulation.test_repeated_tasks import add_node
from tests.simulation.test_stale_effects import TILE_COUNT, EffectRun, launch_tiles
from tests.support import parametrize_trigger


@parametrize_trigger("the new primary waits for the results of its shards, so their tasks are stopped")
def test_join_repeats_no_running_task(has_trigger):
    run = EffectRun(0)
    with run.connect():
        for index in range(6 * has_trigger):  # Most shards move.
            run.cluster.scheduler.call_later(3 + index, add_node, run.cluster)
        np.testing.assert_array_equal(launch_tiles(side_effects=False, seconds=15), np.zeros(TILE_COUNT))
    assert max(run.run_counts.values()) == 1
