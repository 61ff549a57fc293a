"""A node that waits after repeated evictions, on real processes."""

import numpy as np
import pytest

import reorder as ro
from tests.support import wait_until


@pytest.mark.long
def test_launch_that_needs_the_capacity_of_a_waiting_node_ends_its_wait():
    with (
        ro.LocalCluster(4, "64MiB", executors_per_node=1, disk_limit="1MiB", hosts=4) as cluster,
        ro.connect(cluster) as client,
    ):
        channel = client.session.channel
        values = np.random.default_rng(0).random((96, int(0.8 * channel.limits.capacity_bytes) // 8 // 96))
        for index in range(5):  # The last wait is 16 s.
            wait_until(lambda: len(channel.view.members) == 4)  # The client learns of a join later.
            cluster.kill_node(3)
            wait_until(lambda: len(channel.view.members) == 3)
            cluster.restart_node(3, wait=index < 4)
        wait_until(lambda: channel.waiting_storage_bytes or len(channel.view.members) == 4)
        np.testing.assert_array_equal(ro.asarray(values, chunks=(1, -1)).persist(), values)
