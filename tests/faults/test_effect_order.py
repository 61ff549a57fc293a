"""Every older attempt with effects has ended before a launch with effects starts, replays or raises."""

import os
import subprocess
import sys
import time
from collections import Counter
from contextlib import suppress

import numpy as np
import psutil
import pytest

import reorder as ro
from tests.support import wait_until

pytestmark = pytest.mark.long

CLIENT_SCRIPT = """
import os, pathlib, sys, time
import reorder as ro
def run_forever(path):
    pathlib.Path(path + ".new").write_text(str(os.getpid()))
    os.rename(path + ".new", path)
    time.sleep(600)
ro.connect(sys.argv[1])
ro.map(run_forever, [sys.argv[2]], side_effects=True)
"""


@pytest.fixture
def cluster():
    with ro.LocalCluster(nodes=3, executors_per_node=1, memory_limit="256MiB") as cluster:
        yield cluster


def read_records(path):
    return [line.split() for line in path.read_text().splitlines()] if path.exists() else []


def append_record(path, *fields):
    with open(path, "a") as file:
        file.write(" ".join(map(str, fields)) + "\n")


def test_task_of_dead_client_ends_before_effects_of_the_next(tmp_path):
    path = tmp_path / "pid"
    with ro.LocalCluster(nodes=1, executors_per_node=2, memory_limit="256MiB") as cluster:
        with subprocess.Popen([sys.executable, "-c", CLIENT_SCRIPT, cluster.address, path]) as process:
            try:
                wait_until(path.exists)
            finally:
                process.kill()
        with ro.connect(cluster.address):
            assert ro.map(psutil.pid_exists, [int(path.read_text())], side_effects=True) == [False]


def count_started_tile(directory):
    """Return how many tiles this node has started. Reading the log would make the launch wait."""
    tile_count = 1
    while True:
        with suppress(FileExistsError), open(directory / f"started-{os.getppid()}-{tile_count}", "x"):
            return tile_count
        tile_count += 1


def run_until_released(tile, directory, seconds, block_id=None):
    """Each node finishes six tiles, and then waits in the next for the file 'release'."""
    append_record(directory / "log", "begin", block_id[0], os.getppid())
    time.sleep(seconds)
    is_waiting = count_started_tile(directory) > 6
    while is_waiting and not (directory / "release").exists():
        time.sleep(0.01)
    append_record(directory / "log", "end", block_id[0], os.getppid())
    return tile


class SlowlyLoadedSeconds(float):
    """Makes the setup of a task as long as it is on a loaded host."""

    def __reduce__(self):
        return load_seconds, (float(self),)


def load_seconds(seconds):
    time.sleep(seconds)
    return seconds


@pytest.mark.parametrize("seconds", [0.6, SlowlyLoadedSeconds(0.6)], ids=["plain", "slow-setup"])
def test_returning_node_repeats_no_finished_tile(cluster, tmp_path, seconds):
    with ro.connect(cluster.address, mode="deferred") as client:
        cluster.kill_node(0)
        wait_until(lambda: client.get_stats()["node_count"] == 2)
        _result = ro.zeros(24, chunks=1).map_blocks(
            run_until_released, tmp_path, seconds, dtype=float, side_effects=True
        )
        wait_until(lambda: len(read_records(tmp_path / "log")) == 26)
        cluster.restart_node(0)
        wait_until(lambda: client.get_stats()["node_count"] == 3)
        (tmp_path / "release").touch()
        client.sync()
    counts = Counter(index for event, index, _ in read_records(tmp_path / "log") if event == "end")
    assert list(counts.values()) == [1] * 24


def solve_tile(tile, failing_index, path):
    if tile[1, 0] == failing_index:
        raise ValueError("singular tile")
    if tile[1, 0] > failing_index:
        time.sleep(20)
        path.touch()
    return tile


def test_later_tile_leaves_its_core_to_a_failing_one_that_waits_for_its_halo(tmp_path):
    with (
        ro.LocalCluster(nodes=3, hosts=3, executors_per_node=1, memory_limit="256MiB") as cluster,
        ro.connect(cluster.address),
    ):
        values = ro.asarray(np.repeat(np.arange(12.0), 200_000).reshape(12, -1), chunks=(1, -1)).persist()
        options = {"depth": (1, 0), "boundary": "nearest", "dtype": float, "side_effects": True}
        for index in range(11):
            with pytest.raises(ValueError, match="singular"):
                ro.map_overlap(solve_tile, values, failing_index=index, path=tmp_path / "late", **options)
            assert not (tmp_path / "late").exists()


def test_cancellation_spares_the_background_process_of_an_earlier_launch(tmp_path):
    with (
        ro.LocalCluster(nodes=1, executors_per_node=1, memory_limit="256MiB") as cluster,
        ro.connect(cluster.address, mode="deferred") as client,
    ):
        (pid,) = ro.map(
            lambda _: subprocess.Popen(["sleep", "60"], start_new_session=True).pid, [0], side_effects=True
        )
        process = psutil.Process(pid)
        ro.zeros(1).map_blocks(
            lambda _: (tmp_path / "started").touch() or time.sleep(60), dtype=float, side_effects=True
        )
        wait_until((tmp_path / "started").exists)
        client.cancel()
        assert process.status() == psutil.STATUS_SLEEPING
        process.kill()


def mark_tile_after_failure(tile, path, block_id=None):
    if block_id == (0, 1):
        raise ValueError("singular tile")
    if block_id > (0, 1):
        path.touch()  # A tile that never ends would hide the error here.
    return tile


@pytest.mark.long
def test_one_core_runs_tiles_with_effects_in_order(tmp_path):
    with (
        ro.LocalCluster(nodes=1, executors_per_node=1, memory_limit="256MiB") as cluster,
        ro.connect(cluster.address, min_block_elements=1, max_block_elements=3),
    ):
        values = ro.asarray(np.zeros((3, 2)), chunks=1)
        with pytest.raises(ValueError, match="singular"):
            values.map_blocks(mark_tile_after_failure, tmp_path / "late", dtype=float, side_effects=True)
    assert not (tmp_path / "late").exists()
