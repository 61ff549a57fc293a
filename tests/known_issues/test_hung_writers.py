"""A task that both reads and writes files hangs in its read, on one host."""

import os
import signal
import threading
from contextlib import suppress

import pytest

import reorder as ro
from reorder.node.scheduling.backups import UNCOMPARED_SECONDS
from tests.capacity_support import open_archive

pytestmark = pytest.mark.long


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a task that writes gets no backup")
def test_copy_of_an_archive_survives_reads_that_hang_on_one_host(tmp_path):
    options = {"hosts": 3, "executors_per_node": 1, "preload": ["tests.faults.hanging_reads"]}
    with ro.LocalCluster(3, "256MiB", **options) as cluster, ro.connect(cluster, min_block_elements=1):
        archive, is_written = open_archive(tmp_path / f"hang-{cluster.node_pids[0]}"), False
        timer = threading.Timer(2 * UNCOMPARED_SECONDS, os.kill, (os.getpid(), signal.SIGINT))
        timer.start()
        with suppress(KeyboardInterrupt):
            try:
                ro.to_zarr(archive, tmp_path / "copy")
                is_written = True
            finally:
                timer.cancel()
    assert is_written
