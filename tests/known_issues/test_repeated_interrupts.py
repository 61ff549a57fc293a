"""A second Ctrl-C ends the wait for the commit of a writer's launch, which a node loss can still replay."""

from math import inf
from unittest.mock import Mock

import pytest

import reorder as ro
from reorder.driver.channel import Channel
from reorder.driver.core.cut_policy import CutPolicy, CutUrgency
from reorder.driver.frontend.submission import LaunchQueue
from tests.support import wait_until

pytestmark = pytest.mark.long


def test_write_that_is_interrupted_twice_survives_a_node_loss(tmp_path, monkeypatch):
    confirm_launch = LaunchQueue.confirm_launch

    def interrupt_confirmation(queue, launch, entry, **options):
        confirm_launch(queue, launch, entry, **options)
        if entry.stages_files:
            raise KeyboardInterrupt

    monkeypatch.setattr(LaunchQueue, "confirm_launch", interrupt_confirmation)
    monkeypatch.setattr(Channel, "wait_for_commit_or_failure", Mock(side_effect=KeyboardInterrupt))
    monkeypatch.setattr(CutPolicy, "get_urgency", lambda *_: CutUrgency.NONE)  # Only a wait starts a cut.
    monkeypatch.setattr("reorder.driver.core.replay.MIN_REPLAY_SECONDS", inf)  # Every replay is full.
    with ro.LocalCluster(3, "128MiB", executors_per_node=1) as cluster, ro.connect(cluster) as client:
        counts = ro.arange(1000, chunks=100).persist()
        client.sync()
        with pytest.raises(KeyboardInterrupt):
            ro.to_zarr(counts, tmp_path / "output")
        counts += 10
        assert counts.min().item() == 10
        cluster.kill_node(1)
        wait_until(lambda: client.get_stats()["node_count"] == 2)
        client.sync()
        assert counts.min().item() == 10
        wait_until(lambda: not list(tmp_path.iterdir()))
