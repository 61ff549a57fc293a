"""Ctrl-C between the last task of a write and its commit leaves no launch that a replay can fail."""

import numpy as np
import pytest
import xarray as xr

import reorder as ro
from reorder.driver.frontend.submission import LaunchQueue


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
