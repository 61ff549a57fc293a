"""A node that plans a large expression stays a member."""

import numpy as np
import pytest

import reorder as ro

SLOW_PLANNING = """
import os, time
from reorder.primitives import stage

def collect_reads(*arguments, original=stage.collect_reads):
    if os.path.exists({marker!r}):
        os.unlink({marker!r})
        deadline = time.monotonic() + 7
        while time.monotonic() < deadline:
            sum(range(1000))
    original(*arguments)

stage.collect_reads = collect_reads
"""


@pytest.mark.long
def test_planning_of_one_task_outlasts_failure_timeout(tmp_path, monkeypatch):
    """The node is the first process to look for the inputs of a task."""
    (tmp_path / "sitecustomize.py").write_text(SLOW_PLANNING.format(marker=str(marker := tmp_path / "slow")))
    monkeypatch.syspath_prepend(tmp_path)
    with ro.LocalCluster(2, "256MiB", executors_per_node=1) as cluster, ro.connect(cluster) as client:
        values = ro.asarray(np.arange(4.0)).persist()
        client.sync()
        marker.touch()
        assert values.map_blocks(np.negative, dtype=float).compute().tolist() == [0, -1, -2, -3]
        assert not marker.exists()
        assert cluster.get_status().eviction_count == 0 and client.get_stats()["recoveries"] == 0
