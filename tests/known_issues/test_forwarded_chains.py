"""Chains of functions whose results go to scratch."""

from pathlib import Path

import numpy as np
import psutil
import pytest
import zarr

import reorder as ro
from reorder.driver.runahead import controller, predictor

MEMORY_LIMIT = 256 << 20


@pytest.fixture(autouse=True)
def extend_lookahead(monkeypatch):
    for module in (controller, predictor):
        monkeypatch.setattr(module, "LOOKAHEAD_SECONDS", 60.0)


def get_peak_bytes(process):
    status = Path(f"/proc/{process.pid}/status").read_text()
    return int(status.partition("VmHWM:")[2].split()[0]) << 10


@pytest.mark.long
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one task may always run")
def test_chain_on_tiles_of_a_third_of_the_memory_stays_within_the_limit(tmp_path):
    """The peak is three or four tiles, depending on the heap, plus the interpreter. Both exceed the limit."""
    row_length = MEMORY_LIMIT // 3 // 8
    zarr.create_array(tmp_path / "archive", shape=(5, row_length), chunks=(1, row_length), dtype=float)
    with (
        ro.LocalCluster(1, MEMORY_LIMIT, executors_per_node=1, disk_limit="1MiB") as cluster,
        ro.connect(cluster.address, scratch=tmp_path / "scratch"),
    ):
        rows = ro.from_zarr(tmp_path / "archive")
        for _ in range(3):
            rows = rows.map_blocks(np.cos, dtype=float)
        executors = psutil.Process(cluster.node_pids[0]).children(recursive=True)
        assert max(map(get_peak_bytes, executors)) <= MEMORY_LIMIT
