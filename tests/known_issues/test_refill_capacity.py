"""A refill stores the lost blocks on the remaining nodes."""

import numpy as np
import pytest

import reorder as ro
from tests.faults.test_refill import kill_holders
from tests.support import wait_until


@pytest.mark.long
@pytest.mark.xfail(strict=True, raises=ro.DataLostError, reason="the array stays bound to its stored version")
def test_checkpointed_array_that_no_longer_fits_is_read_from_its_checkpoint(tmp_path):
    with (
        ro.LocalCluster(4, "64MiB", disk_limit="1MiB", executors_per_node=1, hosts=4) as cluster,
        ro.connect(cluster, data_loss_timeout=0.5) as client,
    ):
        row_count = int(0.85 * client.session.channel.limits.capacity_bytes) >> 16
        array = ro.random.default_rng(0).random((row_count, 1 << 13), chunks=(4, -1)).persist()
        expected = float(array.max())
        client.checkpoint(tmp_path, {"array": array})
        kill_holders(cluster, client)
        wait_until(lambda: client.get_stats()["refills"])
        assert float(ro.asarray(np.arange(1000)).sum()) == 499_500  # The refill has left space for tasks.
        assert float(array.max()) == expected
