"""A second Ctrl-C ends the wait for the commit of a write to S3, which a node loss can still replay."""

from math import inf
from unittest.mock import Mock

import pytest

import reorder as ro
from reorder.driver.channel import Channel
from reorder.driver.core.cut_policy import CutPolicy, CutUrgency
from reorder.driver.frontend.submission import LaunchQueue
from tests.optional_packages.test_remote_rasters import options, s3fs  # noqa: F401
from tests.support import wait_until

pytestmark = [pytest.mark.long, pytest.mark.filterwarnings("ignore")]


def test_write_that_is_interrupted_twice_survives_a_node_loss(options, monkeypatch):  # noqa: F811
    confirm_launch, url = LaunchQueue.confirm_launch, "s3://bucket/interrupted.zarr"

    def interrupt_confirmation(queue, launch, entry, **arguments):
        confirm_launch(queue, launch, entry, **arguments)
        if entry.stages_files:
            raise KeyboardInterrupt

    monkeypatch.setattr(CutPolicy, "get_urgency", lambda *_: CutUrgency.NONE)  # Only a wait starts a cut.
    monkeypatch.setattr("reorder.driver.core.replay.MIN_REPLAY_SECONDS", inf)  # Every replay is full.
    with ro.LocalCluster(3, "128MiB", executors_per_node=1) as cluster, ro.connect(cluster) as client:
        counts = ro.arange(1000, chunks=100).persist()
        ro.to_zarr(-counts, url, storage_options=options)
        expected_keys = s3fs.S3FileSystem(**options, use_listings_cache=False).find(url)
        client.sync()
        with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
            patch.setattr(LaunchQueue, "confirm_launch", interrupt_confirmation)
            patch.setattr(Channel, "wait_for_commit_or_failure", Mock(side_effect=KeyboardInterrupt))
            ro.to_zarr(counts, url, overwrite=True, storage_options=options)
        counts += 10
        assert counts.min().item() == 10
        cluster.kill_node(1)
        wait_until(lambda: client.get_stats()["node_count"] == 2)
        client.sync()
        assert counts.min().item() == 10
        assert ro.from_zarr(url, storage_options=options).sum().item() == -sum(range(1000))
        ro.to_zarr(counts, url, overwrite=True, storage_options=options)  # It removes what the replay staged.
        assert s3fs.S3FileSystem(**options, use_listings_cache=False).find(url) == expected_keys
