"""A change of membership keeps the observed bits of built-in operations."""

import shutil

import numpy as np
import pytest
import zarr

import reorder as ro
from reorder.driver.core import replay
from tests.support import wait_until


@pytest.mark.long
def test_replay_of_ufuncs_on_views_gives_the_observed_bits():
    values = np.random.default_rng(0).normal(size=(900, 1200))
    values[values > 0.5] = np.nan
    with (
        ro.LocalCluster(nodes=3, hosts=3, executors_per_node=1, memory_limit="256MiB") as cluster,
        ro.connect(cluster.address, commit_interval=1000) as client,
    ):
        first, second = (ro.asarray(item, chunks=(300, 400)) for item in (values, -values))
        for index in range(2):
            client.sync()
            results = [np.exp(np.flip(first)[:, 7:]), first[:600, :-7] * second[300:, 7:]]
            expected = [result.compute().tobytes() for result in results]
            cluster.kill_node(index)
            client.sync()
            assert [result.compute().tobytes() for result in results] == expected
            cluster.restart_node(index)
            wait_until(lambda: not cluster.get_status().repairing_shard_count)


@pytest.mark.long
def test_join_does_not_repeat_a_short_launch_whose_file_was_removed(tmp_path, monkeypatch):
    monkeypatch.setattr(replay, "_measure_running_seconds", lambda entries: 0.0)
    zarr.create_array(path := tmp_path / "day", data=np.ones(100), chunks=(50,))
    with (
        ro.LocalCluster(nodes=2, executors_per_node=1, memory_limit="256MiB") as cluster,
        ro.connect(cluster.address, commit_interval=1000) as client,
    ):
        total = ro.asarray(np.zeros(100), chunks=50).persist()
        total += ro.from_zarr(path)
        assert total.sum().item() == 100
        shutil.rmtree(path)
        cluster.add_node()
        wait_until(lambda: client.get_stats()["node_count"] == 3)
        assert total.sum().item() == 100
