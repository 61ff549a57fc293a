"""A host that keeps killing all children of its node: the executors and the transfer processes."""

import numpy as np
import pytest

import reorder as ro
from tests.faults.test_killed_executors import kill_executor_on

pytestmark = pytest.mark.long


@pytest.mark.xfail(
    strict=True,
    raises=(ro.NodeLostError, ro.ExecutorCrashError),
    reason="the host keeps its shards, and the results of moved tasks cannot reach it",
)
def test_launch_survives_a_host_that_kills_its_executors_and_transfer_processes(tmp_path, monkeypatch):
    def double_tile(tile):
        kill_executor_on(node_pids)
        return tile * 2

    values = np.arange(3.0 * (1 << 22)).reshape(3, -1)
    monkeypatch.setenv("KILLER_DIRECTORY", str(tmp_path))
    options = {"hosts": 3, "executors_per_node": 1, "preload": ["tests.known_issues.transfer_killer"]}
    with ro.LocalCluster(3, "512MiB", **options) as cluster, ro.connect(cluster.address) as client:
        node_pids, array = cluster.node_pids[:1], ro.asarray(values, chunks=(1, -1))
        client.sync()
        (tmp_path / str(node_pids[0])).touch()
        result = ro.map_blocks(double_tile, array, dtype=float).persist()
        assert result.sum().item() == 2 * values.sum()
