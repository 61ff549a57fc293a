"""P10 on real processes: a fault during the main job repeats only the work that was lost."""

import time
from contextlib import contextmanager
from math import inf

import numpy as np
import pytest

import reorder as ro
from reorder.demo.archive import write_archive
from reorder.demo.generator import GeneratedArchive
from reorder.demo.job import run_job
from reorder.demo.timing import StepTimer
from reorder.driver.core import reduced_versions, replay
from tests.support import wait_until

NODE_COUNT = 6
ARCHIVE = GeneratedArchive((48, 96, 60), 0)
INPUTS = ARCHIVE.make_inputs((4, 30))


class FaultTimer(StepTimer):
    """Calls inject_fault at the end of one step."""

    def __init__(self, step_name, inject_fault):
        super().__init__()
        self._step_name, self._inject_fault = step_name, inject_fault

    @contextmanager
    def measure_step(self, name):
        yield
        if name == self._step_name:
            self._inject_fault()


@pytest.fixture(scope="module")
def cluster():
    with ro.LocalCluster(NODE_COUNT, "256MiB", executors_per_node=1, hosts=NODE_COUNT) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def archive_path(tmp_path_factory):
    write_archive(ARCHIVE, path := tmp_path_factory.mktemp("job") / "archive.zarr")
    return path


@pytest.fixture(scope="module")
def expected(cluster, archive_path):
    with connect(cluster):
        return [np.asarray(array) for array in run_job(ro.from_zarr(archive_path), INPUTS, None, StepTimer())]


@pytest.fixture(autouse=True)
def restrict_every_replay(monkeypatch):
    """The outcome must not depend on how long this small job takes."""
    monkeypatch.setattr(replay, "MIN_REPLAY_SECONDS", 0)
    monkeypatch.setattr(replay, "PLANNED_BLOCKS_PER_SECOND", inf)
    monkeypatch.setattr(reduced_versions, "MIN_TASK_SECONDS", 0)


def connect(cluster):
    return ro.connect(cluster.address, min_block_elements=1, commit_interval=1000)


def run_disturbed_job(cluster, archive_path, expected, step_name, inject_fault):
    """Return the statistics of a run whose results have the bits of the undisturbed one."""
    with connect(cluster) as client:
        result = run_job(ro.from_zarr(archive_path), INPUTS, None, FaultTimer(step_name, inject_fault))
        wait_until(lambda: client.get_stats()["recoveries"])
        client.sync()
        for array, expected_values in zip(result, expected, strict=True):
            np.testing.assert_array_equal(array, expected_values)
        return client.get_stats()


@pytest.mark.long
@pytest.mark.parametrize(
    ("step_name", "index"),
    [
        ("global mean", 0),
        ("stencil", 3),
        *[
            pytest.param(name, index, marks=pytest.mark.long)
            for index, name in enumerate(["rechunk", "climatology", "regression", "stations", "filter"], 1)
        ],
    ],
)
def test_killed_node_costs_its_share_of_the_job(cluster, archive_path, expected, step_name, index):
    statistics = run_disturbed_job(
        cluster, archive_path, expected, step_name, lambda: cluster.kill_node(index)
    )
    cluster.restart_node(index)
    assert statistics["replays_restricted"] and not statistics["replays_full"]
    assert 0 < statistics["tasks_recomputed"] < statistics["tasks_committed"] // 2


@pytest.mark.long
def test_returning_node_costs_no_task(cluster, archive_path, expected):
    cluster.kill_node(2)
    wait_until(lambda: len(cluster.get_status().members) == NODE_COUNT - 1)
    statistics = run_disturbed_job(
        cluster, archive_path, expected, "stencil", lambda: cluster.restart_node(2)
    )
    assert statistics["replays_restricted"] and not statistics["replays_full"]
    assert statistics["tasks_recomputed"] == 0


def test_function_that_gives_other_values_falls_back_to_the_full_replay(cluster):
    def add_uptime(tile):
        return tile + time.monotonic()

    with connect(cluster) as client:
        values = ro.map_blocks(add_uptime, ro.zeros(24, chunks=1), dtype=float)
        differences = ro.map_blocks(np.negative, values, dtype=float)[::-1] + values[::-1]
        cluster.kill_node(1)
        wait_until(lambda: client.get_stats()["recoveries"])
        np.testing.assert_array_equal(differences, 0)
        assert client.get_stats()["replays_full"] == 1
    cluster.restart_node(1)
