"""Reductions and file writes work while the live arrays exceed the capacity of the current members."""

import dataclasses

import numpy as np
import pytest
import zarr

import reorder as ro
from reorder.cli.report import format_status
from tests.support import wait_until

pytestmark = pytest.mark.long


def commit_in_memory(client):
    """After a durable sync, sync() reports the arrays that do not fit on disk. They stay committed."""
    with pytest.raises(ro.ClusterMemoryError, match="committed in memory and nothing was rolled back"):
        client.sync()


def test_tasks_run_elsewhere_while_the_primary_has_no_space():
    with ro.LocalCluster(2, "128MiB", executors_per_node=1) as cluster, ro.connect(cluster) as client:
        array = ro.arange(10 << 20, chunks=1 << 17)
        client.sync()
        cluster._servers._resources = dataclasses.replace(
            cluster.resources, memory_limit=64 << 20, disk_limit=0
        )
        cluster.restart_node(0, wipe=True)
        assert array.max().item() == array.size - 1


@pytest.mark.parametrize("fault", ["lost node", "full disk"])
def test_reduction_runs_after_a_fault_has_lowered_the_capacity(fault, tmp_path):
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
        commit_in_memory(client)
        if fault == "full disk":
            counts += 1  # Node 0 keeps its shards, because the disks of the others cannot take them.
            commit_in_memory(client)
            assert array.max().item() == array.size - 1
        cluster.kill_node(1 if fault == "full disk" else 0)
        wait_until(lambda: not array.session.get_free_bytes())
        assert array.compute()[-1] == array.size - 1
        assert array.max().item() == array.size - 1
        wait_until(lambda: "no space for further copies" in format_status(cluster.get_status()))
        assert (array % 7).sum().item() == (np.arange(array.size) % 7).sum()
        ro.to_zarr(array, tmp_path / "array.zarr")
        assert np.array_equal(zarr.open_array(tmp_path / "array.zarr")[:], np.arange(array.size))
