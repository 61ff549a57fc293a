"""An array that is lost for good does not keep a healthy node from leaving."""

import numpy as np
import pytest

import reorder as ro


@pytest.mark.long
def test_drain_hands_over_the_blocks_that_exist():
    with (
        ro.LocalCluster(nodes=5, hosts=5, executors_per_node=1, memory_limit="128MiB") as cluster,
        ro.connect(
            cluster.address, min_block_elements=1, max_block_elements=10, data_loss_timeout=1
        ) as client,
    ):
        lost = ro.arange(1000, chunks=10)
        client.sync(durable=True)
        cluster.launcher.kill_servers(["node-0", "node-1"])  # A repair could finish between two kills.
        for index in (0, 1):
            cluster.restart_node(index, wipe=True)
        kept = ro.arange(1000, chunks=10)
        client.sync()
        cluster.drain_node(2, 3, timeout=30)
        np.testing.assert_array_equal(kept, np.arange(1000))
        with pytest.raises(ro.DataLostError):
            lost.compute()
