"""A connect that lacks the capacity to resume leaves no names that later count as newly published."""

from contextlib import suppress

import numpy as np
import pytest
import xarray as xr

import reorder as ro


@pytest.mark.long
def test_failed_resumption_does_not_supersede_a_later_checkpoint(tmp_path):
    def start_cluster(memory_limit, data_directory=None):
        options = {"executors_per_node": 1, "disk_limit": "1MiB", "checkpoint": tmp_path / "checkpoint"}
        return ro.LocalCluster(1, memory_limit, data_directory=data_directory, **options)

    generator = np.random.default_rng(0)
    with start_cluster("1GiB") as cluster, ro.connect(cluster) as client:
        client.publish("counts", ro.arange(3))
        for index in range(5):  # Together they exceed MAX_BINDING_BYTES.
            client.publish(f"result{index}", xr.DataArray(generator.random(4_000_000)))
    with (
        suppress(ro.ClusterError),
        start_cluster("64MiB", tmp_path / "data") as cluster,
        pytest.raises(ro.ClusterMemoryError),
    ):
        ro.connect(cluster)
    with start_cluster("1GiB") as cluster, ro.connect(cluster) as client:
        client.publish("counts", client.get_published("counts") + 100)
    with start_cluster("1GiB", tmp_path / "data") as cluster, ro.connect(cluster) as client:
        resumed_counts = client.get_published("counts").compute().tolist()
    with start_cluster("1GiB") as cluster, ro.connect(cluster) as client:
        latest_counts = client.get_published("counts").compute().tolist()
    assert (resumed_counts, latest_counts) == ([100, 101, 102], [100, 101, 102])
