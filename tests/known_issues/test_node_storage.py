"""The placement of shards ignores temporary directories, and the space that a node has left."""

import dataclasses

import pytest

import reorder as ro
from tests.simulation.link_clients import LinkCluster

pytestmark = pytest.mark.long


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="temporary nodes that joined first stay")
def test_each_shard_has_a_holder_with_a_data_directory():
    cluster = LinkCluster(node_count=3, has_data_directory=True)
    cluster.scheduler.run_until(cluster.is_settled)
    cluster.start_node(3, has_data_directory=True)
    cluster.scheduler.run_until(cluster.is_settled)
    assert all("node-3" in shard.holders for shard in cluster.get_record().shards)


@pytest.mark.xfail(strict=True, raises=ro.ClusterMemoryError, reason="a full node keeps its shards")
def test_tasks_run_elsewhere_while_the_primary_has_no_space():
    with ro.LocalCluster(2, "128MiB", executors_per_node=1) as cluster, ro.connect(cluster) as client:
        array = ro.arange(10 << 20, chunks=1 << 17)
        client.sync()
        cluster._servers._resources = dataclasses.replace(
            cluster.resources, memory_limit=64 << 20, disk_limit=0
        )
        cluster.restart_node(0, wipe=True)
        assert array.max().item() == array.size - 1
