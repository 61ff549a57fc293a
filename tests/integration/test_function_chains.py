"""A chain of unstored function results runs each function once per tile, also if tiles are large."""

import numpy as np
import pytest

import reorder as ro
from tests.capacity_support import count_recomputed_tiles

STRADDLES_TILES = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="each cell of a nested Graph reads several cells of the next"
)


@pytest.mark.long
@pytest.mark.parametrize(("step", "line_count"), [(1, 10), pytest.param(-1, 6, marks=STRADDLES_TILES)])
def test_chain_on_tiles_near_the_task_limit_is_not_exponential(step, line_count):
    def combine_tiles(first, second):
        return (first + second) / 2 + 1

    with (
        ro.LocalCluster(nodes=2, executors_per_node=1, memory_limit="8MB", disk_limit="8MB") as cluster,
        ro.connect(cluster) as client,
    ):
        values = ro.asarray(np.zeros((57, 100, 100)), chunks=(2, 100, 100))
        for _ in range(line_count):
            values = ro.map_blocks(combine_tiles, values, values if step == 1 else values[::step])
        np.testing.assert_array_equal(values, np.full(values.shape, line_count))
        # Without a cache, each line runs all earlier ones once, which is about half of this bound.
        assert count_recomputed_tiles(client) <= len(values.chunks[0]) * line_count**2
