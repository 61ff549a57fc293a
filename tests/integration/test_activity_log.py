"""The samples that a node writes with REORDER_ACTIVITY_DIRECTORY."""

import csv
import time

import numpy as np

import reorder as ro


def test_samples_show_a_running_task_and_its_cpu_time(tmp_path, monkeypatch):
    directory = tmp_path / "activity"
    monkeypatch.setenv("REORDER_ACTIVITY_DIRECTORY", str(directory))

    def use_processor(tile):
        deadline = time.process_time() + 1
        while time.process_time() < deadline:
            pass
        return tile

    with ro.LocalCluster(nodes=1, executors_per_node=1) as cluster, ro.connect(cluster.address):
        result = ro.map_blocks(use_processor, ro.arange(4, chunks=4), dtype=int)
        np.testing.assert_array_equal(result, np.arange(4))
    (path,) = directory.iterdir()
    rows = list(csv.DictReader(path.read_text().splitlines()))
    running_rows = [row for row in rows if row["running_tasks"] == "1"]
    assert running_rows
    assert all(int(row["oldest_sequence"]) > 0 for row in running_rows)
    assert rows[0]["running_tasks"] == "0"
    assert float(rows[-1]["executor_seconds"]) > float(rows[0]["executor_seconds"])
