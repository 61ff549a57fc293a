"""A connect that ends while it resumes a checkpoint leaves no names that later count as newly published."""

from contextlib import suppress

import numpy as np
import pytest
import xarray as xr

import reorder as ro
from reorder.driver.frontend.session import Session
from reorder.files.object_store.block_store import open_block_store
from reorder.xarray.checkpoint_series import CheckpointSeries
from reorder.xarray.checkpoints import publish_checkpoint
from tests.checkpoint_support import read_saved_arrays
from tests.integration.test_automatic_checkpoints import connect_to_new_cluster, start_cluster


def interrupt_after_commit(patch):
    def sync_and_interrupt(session):
        sync(session)
        raise KeyboardInterrupt

    sync = Session.sync
    patch.setattr(Session, "sync", sync_and_interrupt)


def interrupt_before_record(patch):
    def raise_interrupt(series):
        raise KeyboardInterrupt

    patch.setattr(CheckpointSeries, "save_record", raise_interrupt)


@pytest.mark.long
@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("inject_interrupt", [interrupt_after_commit, interrupt_before_record])
def test_interrupted_resumption_does_not_supersede_a_later_checkpoint(
    tmp_path, monkeypatch, inject_interrupt, is_restarted
):
    url = tmp_path / "checkpoint"
    with connect_to_new_cluster(url, nodes=1) as client:
        client.publish("counts", ro.arange(3))
        client.publish("obsolete", xr.DataArray(np.ones(100_000)))
    with start_cluster(url, nodes=1, data_directory=tmp_path / "data") as cluster:
        with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
            inject_interrupt(patch)
            ro.connect(cluster)
        with connect_to_new_cluster(url, nodes=1) as client:
            client.publish("counts", client.get_published("counts") + 100)
            client.unpublish("obsolete")
        if is_restarted:
            cluster.restart()
        with ro.connect(cluster) as client:
            assert client.get_published("counts").compute().tolist() == [100, 101, 102]
            client.publish("step", ro.arange(1))
    saved_values = {name: values.tolist() for name, values in read_saved_arrays(url).items()}
    assert saved_values == {"counts": [100, 101, 102], "step": [0]}


def test_names_of_a_checkpoint_are_published_in_one_commit(tmp_path, monkeypatch):
    with ro.LocalCluster(1, "256MiB", executors_per_node=1) as cluster, ro.connect(cluster) as client:
        client.checkpoint(tmp_path, {"first": ro.arange(3), "second": xr.DataArray(np.ones(100_000))})
        with monkeypatch.context() as patch, suppress(KeyboardInterrupt):
            interrupt_after_commit(patch)
            publish_checkpoint(client.session, open_block_store(tmp_path), "cluster")
        with ro.connect(cluster, read_only=True) as reader:
            assert reader.get_published_names() == ["first", "second"]
