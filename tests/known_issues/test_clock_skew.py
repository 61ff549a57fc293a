"""A deferred launch that reads a file compares no clocks."""

import time
from pathlib import Path

import pytest

import reorder as ro

pytestmark = pytest.mark.long


def read_scale(index=0):
    return int(Path(f"scale_{index}").read_text())


def test_the_first_launch_accepts_a_computed_path_although_the_clock_of_a_node_is_behind(
    tmp_path, monkeypatch
):
    monkeypatch.chdir(tmp_path)
    Path("scale_0").write_text("1")
    with ro.LocalCluster(2, "256MiB", executors_per_node=1) as cluster, monkeypatch.context() as patches:
        patches.setattr(time, "time", lambda: time.time_ns() / 1e9 + 600)
        with ro.connect(cluster), ro.deferred():
            assert ro.zeros(1).map_blocks(lambda tile: tile + read_scale(), dtype=float).item() == 1
