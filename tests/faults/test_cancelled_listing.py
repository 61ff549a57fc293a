"""A commit cancels every open command to the replicas, also the listing that a repair of the cache awaits."""

import threading

import numpy as np
import pytest

import reorder as ro
from reorder.driver.core.dispatch import Dispatcher
from tests.capacity_support import SERIES_CHUNKS, VALUES, connect_with_capacity, open_archive
from tests.support import wait_until


@pytest.mark.long
def test_drop_during_a_repair_of_the_cache_does_not_hang_the_read(tmp_path, monkeypatch):
    cancel_replication = Dispatcher.cancel_replication

    def cancel_and_resume(self):
        cancel_replication(self)
        is_cancelled.set()

    def resume_node():
        is_cancelled.wait(30)
        cluster.resume_node(1)
        if not has_returned.wait(120):
            client.cancel()

    is_cancelled, has_returned = threading.Event(), threading.Event()
    with (
        ro.LocalCluster(4, "256MiB", executors_per_node=1, failure_timeout=60) as cluster,
        connect_with_capacity(cluster, 1.2, runahead=False) as client,
    ):
        small, series = [ro.arange(4).persist()], open_archive(tmp_path).rechunk(SERIES_CHUNKS)
        client.sync()
        cluster.kill_node(0)
        wait_until(lambda: client.get_stats()["recoveries"])
        client.sync()
        cluster.pause_node(1)
        monkeypatch.setattr(Dispatcher, "cancel_replication", cancel_and_resume)
        (thread := threading.Thread(target=resume_node)).start()
        small.clear()
        try:
            np.testing.assert_array_equal(series.max(axis=0).compute(), VALUES.max(axis=0))
        finally:
            has_returned.set()
            thread.join()
        assert is_cancelled.is_set()
