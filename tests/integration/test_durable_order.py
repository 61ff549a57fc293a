"""A commit saves the arrays that it must save before those that it may."""

import numpy as np
import pytest

import reorder as ro


@pytest.mark.long
def test_unrelated_array_does_not_take_the_disk_space_of_a_durable_update():
    with (
        ro.LocalCluster(2, "256MiB", executors_per_node=1, disk_limit="20MiB") as cluster,
        ro.connect(cluster, commit_interval=1000) as client,
    ):
        state = ro.arange(1 << 19, chunks=1 << 16).persist()
        client.sync(durable=True)
        state += 1
        _unrelated = ro.asarray(np.arange(1 << 22), chunks=1 << 16)
        client.sync()
        cluster.restart()
        assert state.min().item() == 1
