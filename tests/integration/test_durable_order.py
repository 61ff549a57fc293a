"""A commit saves the arrays that it must save before those that it may."""

import numpy as np
import pytest

import reorder as ro

pytestmark = pytest.mark.long


@pytest.mark.parametrize("is_enlarged_later", [False, True])
def test_unrelated_array_does_not_take_the_disk_space_of_a_durable_update(is_enlarged_later):
    with (
        ro.LocalCluster(2, "256MiB", executors_per_node=1, disk_limit="40MiB") as cluster,
        ro.connect(cluster, commit_interval=1000) as client,
    ):
        state = ro.asarray(np.arange(1 << 20), chunks=1 << 16)
        client.sync(durable=True)
        state += 1
        _unrelated = ro.map_blocks(np.sin, ro.arange(8 << 20, dtype=float, chunks=1 << 18), dtype=float)
        client.sync()
        if is_enlarged_later:
            state = np.concatenate([state, state]) + 0
            client.sync()
        cluster.restart()
        assert state.min().item() == 1
