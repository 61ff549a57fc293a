"""Admission refuses every launch while the live arrays exceed the capacity of the current members."""

import dataclasses

import pytest

import reorder as ro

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
