"""Ctrl-C between the last task of a write and its commit leaves no launch that a replay can fail."""

import numpy as np
import pytest
import xarray as xr

import reorder as ro
from reorder.driver.core.cut_policy import CutPolicy, CutUrgency
from reorder.driver.frontend.submission import LaunchQueue
from reorder.files.sessions import WriteBarrier
from tests.support import wait_until


@pytest.mark.long
@pytest.mark.parametrize("method_name", ["to_zarr", "to_netcdf"])
def test_interrupted_write_survives_a_node_loss_before_its_commit(tmp_path, monkeypatch, method_name):
    if method_name == "to_netcdf":
        pytest.importorskip("h5py")
    confirm_launch = LaunchQueue.confirm_launch

    def interrupt_confirmation(queue, launch, entry, **options):
        if not entry.stages_files:
            return confirm_launch(queue, launch, entry, **options)
        cluster.kill_node(1)
        while not queue.backend.wait_until(lambda: entry.is_replay, 1):
            pass
        confirm_launch(queue, launch, entry, **options)
        raise KeyboardInterrupt

    monkeypatch.setattr(LaunchQueue, "confirm_launch", interrupt_confirmation)
    with ro.LocalCluster(3, "256MiB", executors_per_node=1) as cluster, ro.connect(cluster) as client:
        counts = ro.asarray(np.arange(2_400_000).reshape(12, -1), chunks=(1, -1))
        client.sync()
        with pytest.raises(KeyboardInterrupt):
            getattr(xr.Dataset({"counts": (("y", "x"), counts)}), method_name)(tmp_path / "output")
        counts += 10
        client.sync()
        assert counts.min().item() == 10
    assert not list(tmp_path.iterdir())


@pytest.mark.long
@pytest.mark.parametrize("error_type", [KeyboardInterrupt, OSError])
@pytest.mark.parametrize("method_name", ["to_zarr", "to_netcdf"])
def test_write_that_raises_after_its_tasks_is_not_replayed(tmp_path, monkeypatch, method_name, error_type):
    if method_name == "to_netcdf":
        pytest.importorskip("h5py")

    def raise_error(barrier):
        raise error_type

    monkeypatch.setattr(CutPolicy, "get_urgency", lambda *_: CutUrgency.NONE)  # Only a wait starts a cut.
    monkeypatch.setattr("reorder.driver.core.replay.MIN_REPLAY_SECONDS", np.inf)  # Every replay is full.
    monkeypatch.setattr(WriteBarrier, "commit_launches", raise_error)
    with ro.LocalCluster(3, "256MiB", executors_per_node=1) as cluster, ro.connect(cluster) as client:
        counts = ro.asarray(np.arange(2_400_000).reshape(12, -1), chunks=(1, -1))
        client.sync()
        with pytest.raises(error_type):
            getattr(xr.Dataset({"counts": (("y", "x"), counts)}), method_name)(tmp_path / "output")
        counts += 10
        cluster.kill_node(1)
        wait_until(lambda: client.get_stats()["node_count"] == 2)
        client.sync()
        assert counts.min().item() == 10
    assert not list(tmp_path.iterdir())
