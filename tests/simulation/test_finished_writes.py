"""A written object or chunk is a finished task, whichever node wrote it."""

from collections import Counter
from itertools import count
from unittest.mock import patch

import numpy as np
import pytest

import reorder as ro
from reorder.array.core import file_stages
from reorder.driver.frontend.front_end import FrontEnd
from reorder.driver.settings import Settings
from reorder.primitives import shared_reads
from reorder.primitives.execution import send_result
from tests.simulation import driver_adapter, files_adapter, front_end_adapter, kernels
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.source_files import SOURCE_PATHS, SimulatedSource, get_current_source
from tests.simulation.test_repeated_tasks import add_node, drain_node, kill_node, start_epoch

__reorder_installed__ = True  # Pickle by reference, so that the tasks share the state below.

SIZE = 64
"""Each column is a tile and a block."""
NODE_COUNT = 5
"""Each has one executor."""
FAULT_COUNTS = (SIZE // 4, SIZE // 2, 3 * SIZE // 4)
PLANNED_FAULTS = {
    "joins": [add_node] * 3,
    "drain": [add_node, drain_node, start_epoch],
}
FAULTS = PLANNED_FAULTS | {"crash": [start_epoch, kill_node, add_node]}

written_columns = {}
run_numbers = count(1)


def write_column(context, values):
    column = context.region[1][0]
    kernels.TaskCapture.state.tile_runs.append(column)
    written_columns[column] = values.copy()
    send_result(str(column))


def add_run_number(tile, block_id=None, prints=False):
    """The result differs in each run, and nothing tells the runtime so."""
    state, number = kernels.TaskCapture.state, next(run_numbers)
    state.tile_runs.append(block_id[1])
    if prints:
        state.outputs.append(("stdout", f"{block_id[1]} {number}\n"))
    return tile + number


class WriteRun:
    def __init__(self, seed):
        self.cluster = SimulatedCluster(seed, NODE_COUNT, 0.2, 1 << 20, executor_counts=(1,))
        settings = Settings(runahead=False, min_block_elements=1, max_block_elements=SIZE)
        self.backend = self.cluster.start_driver(settings)
        self.session = front_end_adapter.open_session(self.backend)
        self.statistics = driver_adapter.get_statistics(self.backend.core)
        self.source = get_current_source(SOURCE_PATHS[0], SIZE)
        self.tile_runs, self.column_reads = Counter(), Counter()

    def read_source(self, slices):
        rows, columns = (range(SIZE)[item] for item in slices)
        self.column_reads.update(columns if 0 in rows else ())
        return self.source.make_values()[slices]

    def open_columns(self):
        return files_adapter.open_source(self.source, (-1, 1), (-1, 1))

    def plan_faults(self, faults):
        """Call each of faults once the corresponding number in FAULT_COUNTS of tiles has run."""

        def record_task(state):
            self.tile_runs.update(state.tile_runs)
            if pending and pending[0][0] <= len(self.tile_runs):
                self.cluster.scheduler.call_later(0, pending.pop(0)[1], self.cluster)

        pending = list(zip(FAULT_COUNTS, faults, strict=True))
        self.cluster.on_task = record_task

    def count_repeated_tiles(self):
        assert self.statistics["recoveries"] >= 2
        return self.tile_runs.total() - SIZE


@pytest.fixture(params=[0, 1])
def run(request):
    run = WriteRun(request.param)
    written_columns.clear()
    with patch.object(SimulatedSource, "__getitem__", run.read_source):
        yield run
    front_end_adapter.abandon_session(run.session)


def check_written_columns(run, results):
    assert sorted(map(int, results)) == list(range(SIZE))
    actual = np.hstack([written_columns[column] for column in range(SIZE)])
    np.testing.assert_array_equal(actual, run.source.make_values())


@pytest.mark.parametrize("faults", FAULTS)
def test_writer_repeats_only_unfinished_chunks(run, faults):
    run.plan_faults(FAULTS[faults])
    check_written_columns(run, files_adapter.write_array(run.open_columns(), write_column))
    assert run.count_repeated_tiles() <= (0 if faults in PLANNED_FAULTS else NODE_COUNT)


@pytest.mark.parametrize("faults", FAULTS)
def test_writer_in_passes_does_not_read_the_input_of_a_finished_pass_again(run, faults):
    run.plan_faults(FAULTS[faults])
    with (
        patch.object(FrontEnd, "get_buffer_bytes", return_value=SIZE * SIZE),
        patch.object(shared_reads, "MAX_READ_AMPLIFICATION", 1.0),
    ):
        check_written_columns(
            run, files_adapter.write_array(files_adapter.open_columns(run.source), write_column)
        )
    assert run.count_repeated_tiles() <= (0 if faults in PLANNED_FAULTS else NODE_COUNT)
    assert run.column_reads[0] == 1 and max(run.column_reads.values()) <= 3


def read_run_numbers(run, array):
    numbers = np.asarray(array) - run.source.make_values()
    assert (numbers == numbers[0]).all()
    return numbers[0].tolist()


@pytest.mark.parametrize("faults", FAULTS)
def test_varying_function_into_scratch_has_no_conflict(run, faults, tmp_path, monkeypatch):
    monkeypatch.setattr(file_stages, "MAX_SCRATCH_CONFLICTS", 0)
    run.plan_faults(FAULTS[faults])
    with files_adapter.export_results(tmp_path):
        array = ro.map_blocks(add_run_number, run.open_columns(), dtype=np.int64)
    assert run.count_repeated_tiles() <= 4 * NODE_COUNT
    assert len(list(tmp_path.glob("cluster/*/*"))) == len(set(read_run_numbers(run, array))) == SIZE


@pytest.mark.parametrize("faults", FAULTS)
def test_text_of_a_varying_function_belongs_to_the_run_that_scratch_has(run, faults, tmp_path, capsys):
    run.plan_faults(FAULTS[faults])
    with files_adapter.export_results(tmp_path):
        array = ro.map_blocks(add_run_number, run.open_columns(), prints=True, dtype=np.int64)
    expected = [f"{column} {number}" for column, number in enumerate(read_run_numbers(run, array))]
    assert capsys.readouterr().out.splitlines() == expected
    if faults in PLANNED_FAULTS:
        assert len(list(tmp_path.glob("cluster/*"))) == 1
