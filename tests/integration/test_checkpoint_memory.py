"""The memory that a checkpoint needs beside the stored data."""

import numpy as np
import pytest

import reorder as ro


@pytest.mark.long
def test_checkpoint_of_a_nearly_full_cluster(tmp_path):
    with (
        ro.LocalCluster(4, "48MiB", disk_limit="1MiB", executors_per_node=1, hosts=4) as cluster,
        ro.connect(cluster) as client,
    ):
        row_count = int(0.85 * client.session.channel.limits.capacity_bytes) >> 16
        array = ro.random.default_rng(0).random((row_count, 1 << 13), chunks=(4, -1)).persist()
        client.sync()
        client.checkpoint(tmp_path, {"array": array})
        values = array.compute()
        assert np.array_equal(ro.restore(tmp_path)["array"].compute(), values)
