"""A crash turns remote inputs into local ones, which must not change the bits of a built-in operation."""

import numpy as np
import pytest

import reorder as ro
from tests.support import wait_until


@pytest.mark.long
def test_replay_of_ufuncs_on_views_gives_the_observed_bits():
    values = np.random.default_rng(0).normal(size=(900, 1200))
    values[values > 0.5] = np.nan
    with (
        ro.LocalCluster(nodes=3, hosts=3, executors_per_node=1, memory_limit="256MiB") as cluster,
        ro.connect(cluster.address, commit_interval=1000) as client,
    ):
        first, second = (ro.asarray(item, chunks=(300, 400)) for item in (values, -values))
        for index in range(2):
            client.sync()
            results = [np.exp(np.flip(first)[:, 7:]), first[:600, :-7] * second[300:, 7:]]
            expected = [result.compute().tobytes() for result in results]
            cluster.kill_node(index)
            client.sync()
            assert [result.compute().tobytes() for result in results] == expected
            cluster.restart_node(index)
            wait_until(lambda: not cluster.get_status().repairing_shard_count)
