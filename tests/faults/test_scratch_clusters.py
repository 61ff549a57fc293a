"""The default scratch of each kind of cluster, and an interrupt of a launch that writes there."""

import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

import reorder as ro
from tests.capacity_support import SERIES_CHUNKS, VALUES, connect_with_capacity, open_archive
from tests.integration.test_batch_cluster import scheduler, start_cluster  # noqa: F401
from tests.scratch_support import connect_with_scratch, list_scratch_arrays
from tests.support import wait_until


def check_default_scratch(cluster, directory):
    with connect_with_capacity(cluster, 0.25) as client:
        client.publish("series", open_archive(directory).rechunk(SERIES_CHUNKS))
    assert len(list_scratch_arrays(directory)) == 1
    with ro.connect(cluster.address, scratch=False) as client:
        np.testing.assert_array_equal(client.get_published("series"), VALUES)


@pytest.mark.long
def test_batch_cluster_deletes_its_scratch(start_cluster, tmp_path, monkeypatch):  # noqa: F811
    monkeypatch.chdir(tmp_path)
    cluster = start_cluster(scratch="scratch")
    cluster.scale(jobs=1)
    check_default_scratch(cluster, tmp_path)
    cluster.close()
    assert list_scratch_arrays(tmp_path) == []


@pytest.mark.long
def test_detached_cluster_resolves_a_relative_scratch(tmp_path):
    def run_command(*arguments):
        environment = os.environ | {"REORDER_CONNECTION_FILE": address}
        subprocess.run(
            [sys.executable, "-m", "reorder", *arguments], cwd=tmp_path, env=environment, check=True
        )

    address = str(tmp_path / "connection.json")
    run_command(
        *[
            "up",
            "--detach",
            "--nodes",
            "2",
            "--executors-per-node",
            "1",
            "--memory-limit",
            "256MiB",
            "--scratch",
            "scratch",
        ]
    )
    try:
        check_default_scratch(SimpleNamespace(address=address), tmp_path)
    finally:
        run_command("down")
    wait_until(lambda: not list_scratch_arrays(tmp_path))


@pytest.mark.parametrize("mode", ["precise", "deferred"])
def test_interrupt_leaves_no_object(shared_cluster, tmp_path, mode):
    marker = str(tmp_path / "interrupted")

    def negate_tile(tile, block_id):
        while block_id[1] == 4 and not os.access(marker, os.F_OK):
            time.sleep(0.01)
        return -tile

    def send_interrupt():
        try:
            wait_until(lambda: len(list_scratch_arrays(tmp_path)) == 2)
        finally:
            os.kill(os.getpid(), signal.SIGINT)

    with connect_with_scratch(shared_cluster, tmp_path, mode=mode), ThreadPoolExecutor(1) as pool:
        series = open_archive(tmp_path).rechunk(SERIES_CHUNKS)
        with pytest.raises(KeyboardInterrupt):
            pool.submit(send_interrupt)
            series[...] = series.map_blocks(negate_tile, dtype=float)
        Path(marker).touch()
        np.testing.assert_array_equal(series, VALUES)
        wait_until(lambda: len(list_scratch_arrays(tmp_path)) == 1)
        np.testing.assert_array_equal(series.map_blocks(negate_tile, dtype=float), -VALUES)
