"""A task that has written to scratch or to a file is kept for a new epoch or a retry."""

import http.server
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from threading import Event

import numpy as np
import pytest
import zarr

import reorder as ro
from reorder.array.core import file_stages
from tests.capacity_support import (
    VALUES,
    connect_with_capacity,
    open_archive,
)
from tests.scratch_support import connect_with_scratch
from tests.support import wait_until

pytestmark = pytest.mark.long
SLOW_TASK_SECONDS = 0.15
"""Nodes keep the results of slow tasks only."""


@pytest.fixture
def cluster():
    with ro.LocalCluster(2, "256MiB", executors_per_node=1) as cluster:
        yield cluster


def test_join_is_no_conflict_for_a_random_function(cluster, tmp_path, monkeypatch):
    """With the default of MAX_SCRATCH_CONFLICTS, the error takes four joins."""

    def add_noise(tile, block_id=None):
        while block_id[0] == 23 and not (tmp_path / "joined").exists():
            time.sleep(0.01)
        return tile + np.random.normal(size=tile.shape)

    def add_node():
        try:
            wait_until(lambda: any(tmp_path.glob("scratch/*/*/0")))
            cluster.add_node()
            wait_until(lambda: len(client.session.channel.view.members) == 3)
        finally:
            (tmp_path / "joined").touch()

    monkeypatch.setattr(file_stages, "MAX_SCRATCH_CONFLICTS", 0)
    with connect_with_scratch(cluster, tmp_path) as client, ThreadPoolExecutor(1) as pool:
        future = pool.submit(add_node)
        open_archive(tmp_path, (1, 20, 24)).map_blocks(add_noise, dtype=float)
        future.result()


def test_drain_keeps_the_written_chunks_of_to_zarr(cluster, tmp_path):
    request_counts, chunk_count, is_drained = Counter(), 16, Event()

    class Handler(http.server.SimpleHTTPRequestHandler):
        def do_GET(self):
            if "/c/" in self.path and "Range" not in self.headers:
                request_counts[self.path] += 1
                if len(request_counts) == chunk_count:
                    is_drained.wait(120)
                time.sleep(SLOW_TASK_SECONDS)
            super().do_GET()

    def replace_node():
        try:
            wait_until(lambda: len(request_counts) == chunk_count)
            cluster.add_node()
            cluster.drain_node(0)
        finally:
            is_drained.set()

    zarr.create_array(tmp_path / "archive", data=VALUES[:chunk_count], chunks=(1, 20, 24))
    with (
        http.server.ThreadingHTTPServer(("127.0.0.1", 0), partial(Handler, directory=tmp_path)) as server,
        connect_with_capacity(cluster, 100),
        ThreadPoolExecutor(2) as pool,
    ):
        pool.submit(server.serve_forever)
        future = pool.submit(replace_node)
        try:
            result = ro.from_zarr(f"http://127.0.0.1:{server.server_port}/archive") + 1
            ro.to_zarr(result, tmp_path / "output")
        finally:
            server.shutdown()
        future.result()
    running_count = 4  # Two executors were running, or had not reported their last task.
    assert sum(count > 1 for count in request_counts.values()) <= running_count
