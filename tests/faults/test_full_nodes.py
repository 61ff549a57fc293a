"""Nodes without space for the shards that they are given hide no data, and do not block a repair."""

import dataclasses
import shutil
from contextlib import nullcontext

import numpy as np
import pytest

import reorder as ro
from tests.support import wait_until

pytestmark = pytest.mark.long

SMALL = {"executors_per_node": 1, "memory_limit": "128MiB"}


def test_reads_use_the_backup_while_the_primary_has_no_space():
    expected = np.arange(10 << 20)
    with ro.LocalCluster(2, **SMALL) as cluster, ro.connect(cluster, data_loss_timeout=1) as client:
        array = ro.arange(len(expected), chunks=1 << 17)
        client.sync()
        cluster._servers._resources = dataclasses.replace(
            cluster.resources, memory_limit=64 << 20, disk_limit=0
        )
        cluster.restart_node(0, wipe=True)
        assert np.array_equal(array.compute(), expected)


def test_tasks_run_on_the_backup_while_the_primary_has_no_space():
    with (
        ro.LocalCluster(2, preload=["tests.faults.full_disk"], **SMALL) as cluster,
        ro.connect(cluster) as client,
    ):
        array = ro.arange(20 << 20, chunks=1 << 17).persist()
        client.sync()
        cluster.kill_node(0)
        shutil.rmtree(cluster.node_directories[0] / "blocks")
        (cluster.node_directories[0] / "full").touch()
        cluster.restart_node(0)
        assert array.max().item() == array.size - 1


def count_draining_nodes(cluster):
    return sum(entry.is_draining for entry in cluster.get_status().members)


@pytest.mark.parametrize("full_count", [1, 2, 3])
def test_durable_update_needs_space_on_only_as_many_nodes_as_replicas(tmp_path, full_count):
    expected = np.arange(1 << 16)
    with ro.LocalCluster(3, data_directory=tmp_path, preload=["tests.faults.full_disk"], **SMALL) as cluster:
        marker_paths = [directory / "full" for directory in cluster.node_directories[:full_count]]
        with ro.connect(cluster, min_block_elements=1) as client:
            client.publish("result", ro.asarray(expected, chunks=1 << 10))
            client.sync(durable=True)
            for path in marker_paths:
                path.touch()
            with nullcontext() if full_count == 1 else pytest.raises(ro.ClusterMemoryError):
                client.publish("result", (client.get_published("result") + 1).persist())
                client.sync(durable=True)
            expected = expected + 1  # Nothing is rolled back, and close() makes it durable.
            assert count_draining_nodes(cluster) == (full_count == 1)
            for path in marker_paths:
                path.unlink()
            wait_until(lambda: not count_draining_nodes(cluster))
            wait_until(lambda: not cluster.get_status().repairing_shard_count)
        cluster.restart()
        wait_until(lambda: not cluster.get_status().repairing_shard_count)
        cluster.kill_node(1)
        with ro.connect(cluster) as client:
            assert np.array_equal(client.get_published("result").compute(), expected)


def test_repair_ends_on_a_nearly_full_cluster():
    with ro.LocalCluster(4, disk_limit="100MiB", **SMALL) as cluster, ro.connect(cluster) as client:
        arrays = [ro.arange(index, 2_157_000 + index, chunks=1 << 14).persist() for index in range(16)]
        client.sync()

        def is_every_node_full():
            members = cluster.get_status().members
            return sum(entry.metrics.get("disk_used_bytes", 0) > 97 << 20 for entry in members) == 3

        cluster.kill_node(0)
        wait_until(is_every_node_full)
        cluster.restart_node(0, wipe=True)
        wait_until(lambda: not cluster.get_status().repairing_shard_count)
        cluster.kill_node(1)
        for index, array in enumerate(arrays):
            assert np.array_equal(array.compute(), np.arange(index, 2_157_000 + index))


def test_drain_without_space_is_cancelled(monkeypatch):
    monkeypatch.setattr("reorder.coordinator.admin.NO_SPACE_TIMEOUT", 1)
    with ro.LocalCluster(4, disk_limit="8MiB", **SMALL) as cluster, ro.connect(cluster) as client:
        arrays = [ro.arange(1 << 20, chunks=1 << 15).persist() for _ in range(9)]
        client.sync()
        with pytest.raises(ro.ClusterError, match="no space"):
            cluster.drain_node(0, 1)
        wait_until(lambda: not cluster.get_status().repairing_shard_count)
        assert not any(entry.is_draining for entry in cluster.get_status().members)
        for array in arrays:
            assert np.array_equal(array.compute(), np.arange(1 << 20))
