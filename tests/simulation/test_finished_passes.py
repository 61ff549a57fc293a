"""A launch that runs in passes keeps those that have finished."""

from collections import Counter
from unittest.mock import patch

import numpy as np
import pytest

import reorder as ro
from reorder.driver.settings import Settings
from reorder.notebook.progress_counts import measure_progress
from reorder.protocol.tree import RetireTree
from tests.simulation import driver_adapter, files_adapter, front_end_adapter, kernels
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.source_files import SOURCE_PATHS, SimulatedSource, get_current_source
from tests.simulation.test_repeated_tasks import add_node, kill_node, start_epoch

SIZE = 64
"""Each column is a tile."""
PASS_COUNT = 8


class PassesRun:
    def __init__(self, commit_interval):
        self.cluster = SimulatedCluster(0, 12, mean_task_time=0.05, memory_bytes=1 << 20)
        settings = Settings(runahead=False, min_block_elements=1, commit_interval=commit_interval)
        self.backend = self.cluster.start_driver(settings)
        self.session = front_end_adapter.open_session(self.backend)
        self.statistics = driver_adapter.get_statistics(self.backend.core)
        self.source = get_current_source(SOURCE_PATHS[0], SIZE)
        self.tile_runs, self.column_reads = Counter(), Counter()

    def read_source(self, slices):
        rows, columns = (range(SIZE)[item] for item in slices)
        self.column_reads.update(columns if 0 in rows else ())
        return self.source.make_values()[slices]

    def map_columns(self, faults):
        """faults maps a number of tiles to the function that is called once they have run."""

        def record_task(state):
            self.tile_runs.update(state.tile_runs)
            for count in [count for count in faults if count <= len(self.tile_runs)]:
                self.cluster.scheduler.call_later(0, faults.pop(count), self.cluster)

        self.cluster.on_task = record_task
        array = files_adapter.open_columns(self.source)
        with files_adapter.limit_buffers(array.nbytes // PASS_COUNT):
            return ro.map_blocks(kernels.transform_tile, array, step=1, dtype=np.int64)

    def check_result(self, array):
        np.testing.assert_array_equal(array, 3 * self.source.make_values() + 1)
        assert self.statistics["replays_restricted"] > 0 == self.statistics["replays_full"]


@pytest.fixture
def run(request):
    run = PassesRun(getattr(request, "param", 0.01))
    with patch.object(SimulatedSource, "__getitem__", run.read_source):
        yield run
    front_end_adapter.abandon_session(run.session)


@pytest.mark.long_except("kill_node")
@pytest.mark.parametrize("inject_fault", [kill_node, add_node, start_epoch])
def test_fault_repeats_the_reads_of_the_last_passes_only(run, inject_fault):
    run.check_result(run.map_columns({SIZE * 5 // 8 + 1: inject_fault}))
    assert max(run.column_reads[column] for column in range(3 * SIZE // PASS_COUNT)) == 1


def test_progress_counts_the_finished_passes_of_an_earlier_epoch(run):
    def record_progress(cluster):
        samples.extend(map(measure_progress, run.backend.core.window.get_entries()))

    samples = []
    run.check_result(run.map_columns({SIZE * 5 // 8 + 1: start_epoch, SIZE - 1: record_progress}))
    (progress,) = [item for item in samples if item.total == SIZE]
    assert SIZE // 2 <= progress.reused <= progress.finished < SIZE


def test_pass_with_a_result_in_transit_runs_again(run, monkeypatch):
    def record_with_late_result(tree, key, *arguments):
        tree.record_late_result(key)
        record_summary(tree, key, *arguments)

    record_summary = RetireTree.record_summary
    monkeypatch.setattr(RetireTree, "record_summary", record_with_late_result)
    run.check_result(run.map_columns({SIZE * 5 // 8: start_epoch}))
    assert run.column_reads[0] == 2


def test_second_fault_keeps_the_passes_of_both_earlier_epochs(run):
    run.check_result(run.map_columns({SIZE * 3 // 8: start_epoch, SIZE * 7 // 8: kill_node}))
    assert run.column_reads.total() <= SIZE + 4 * SIZE // PASS_COUNT


@pytest.mark.parametrize("run", [1000], indirect=True)
@pytest.mark.parametrize("has_retired", [False, True])
def test_results_without_a_copy_are_restored_pass_by_pass(run, has_retired):
    array = run.map_columns({} if has_retired else {SIZE * 7 // 8: kill_node})
    if has_retired:
        kill_node(run.cluster)
    run.check_result(array)
    assert run.tile_runs.total() < SIZE * 3 // 2
