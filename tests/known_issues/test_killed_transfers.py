"""A host that keeps killing all children of its node: the executors and the transfer processes."""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import numpy as np
import psutil
import pytest

import reorder as ro
from tests.faults.test_killed_executors import kill_executor_on
from tests.faults.test_transfer_processes import get_transfer_pids

pytestmark = pytest.mark.long


@pytest.mark.xfail(
    strict=True,
    raises=(ro.NodeLostError, ro.ExecutorCrashError),
    reason="the host keeps its shards, and the results of moved tasks cannot reach it",
)
def test_launch_survives_a_host_that_kills_its_executors_and_transfer_processes():
    values, is_finished = np.arange(3.0 * (1 << 22)).reshape(3, -1), threading.Event()

    def kill_transfer_processes():
        while not is_finished.wait(0.001):
            for pid in get_transfer_pids(cluster, 0):
                with suppress(psutil.NoSuchProcess):
                    psutil.Process(pid).kill()

    def double_tile(tile):
        kill_executor_on(node_pids)
        return tile * 2

    with (
        ro.LocalCluster(nodes=3, hosts=3, executors_per_node=1, memory_limit="512MiB") as cluster,
        ro.connect(cluster.address) as client,
        ThreadPoolExecutor(1) as pool,
    ):
        node_pids, array = cluster.node_pids[:1], ro.asarray(values, chunks=(1, -1))
        client.sync()
        future = pool.submit(kill_transfer_processes)
        try:
            result = ro.map_blocks(double_tile, array, dtype=float).persist()
            assert result.sum().item() == 2 * values.sum()
        finally:
            is_finished.set()
            future.result()
