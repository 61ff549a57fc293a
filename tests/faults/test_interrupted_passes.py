"""A launch in passes on real processes: a node's loss does not read the archive again for finished passes."""

import time
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import patch

import numpy as np
import pytest
import zarr

import reorder as ro
from reorder.driver.frontend.front_end import FrontEnd
from tests.support import wait_until

VALUES = np.random.default_rng(0).integers(0, 100, (32, 2048))


def sum_slowly(tile):
    time.sleep(0.05)
    return tile.sum(axis=0)


@pytest.mark.long
def test_killed_node_costs_the_reads_of_the_last_passes(tmp_path):
    zarr.create_array(tmp_path / "archive", data=VALUES, chunks=(1, VALUES.shape[1]))
    with (
        ro.LocalCluster(nodes=4, executors_per_node=3, memory_limit="256MiB") as cluster,
        ro.connect(cluster.address, commit_interval=0.05) as client,
        patch.object(FrontEnd, "get_free_bytes", return_value=VALUES.nbytes // 6),
        ThreadPoolExecutor(1) as pool,
    ):

        def count_read_bytes():
            return client.get_stats().get("bytes_read", 0)

        def run_launch():
            start_bytes = count_read_bytes()
            array = ro.from_zarr(tmp_path / "archive").rechunk((-1, 4))
            result = ro.map_blocks(sum_slowly, array, drop_axis=0, dtype=VALUES.dtype)
            np.testing.assert_array_equal(result, VALUES.sum(axis=0))
            client.sync()
            return count_read_bytes() - start_bytes

        def kill_node():
            wait_until(lambda: count_read_bytes() >= 1.8 * undisturbed_bytes)
            cluster.kill_node(1)

        undisturbed_bytes = run_launch()
        injection = pool.submit(kill_node)
        disturbed_bytes = run_launch()
        injection.result()
        assert client.get_stats()["recoveries"]
        assert disturbed_bytes <= 1.5 * undisturbed_bytes
