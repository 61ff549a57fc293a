"""Admission refuses every launch while the live arrays exceed the capacity of the current members."""

import dataclasses

import pytest

import reorder as ro
from tests.support import wait_until

pytestmark = pytest.mark.long


@pytest.mark.xfail(strict=True, raises=ro.ClusterMemoryError, reason="the smaller node lowers the capacity")
def test_tasks_run_elsewhere_while_the_primary_has_no_space():
    with ro.LocalCluster(2, "128MiB", executors_per_node=1) as cluster, ro.connect(cluster) as client:
        array = ro.arange(10 << 20, chunks=1 << 17)
        client.sync()
        cluster._servers._resources = dataclasses.replace(
            cluster.resources, memory_limit=64 << 20, disk_limit=0
        )
        cluster.restart_node(0, wipe=True)
        assert array.max().item() == array.size - 1


@pytest.mark.xfail(strict=True, raises=ro.ClusterMemoryError, reason="two nodes cannot hold two copies")
@pytest.mark.parametrize("fault", ["lost node", "full disk"])
def test_reduction_runs_after_a_fault_has_lowered_the_capacity(fault):
    options = {"executors_per_node": 1, "disk_limit": "8MiB", "preload": ["tests.faults.full_disk"]}
    with (
        ro.LocalCluster(3, "128MiB", **options) as cluster,
        ro.connect(cluster, min_block_elements=1) as client,
    ):
        counts = ro.arange(1 << 10, chunks=16).persist()
        client.sync(durable=True)
        if fault == "full disk":
            (cluster.node_directories[0] / "full").touch()
        array = ro.arange(8 << 20, chunks=1 << 15).persist()
        client.sync()
        if fault == "full disk":
            counts += 1  # The failed write to disk moves the shards of node 0 to the others.
            client.sync()
        else:
            cluster.kill_node(0)
        wait_until(lambda: not array.session.get_free_bytes())
        assert array.compute()[-1] == array.size - 1
        assert array.max().item() == array.size - 1
