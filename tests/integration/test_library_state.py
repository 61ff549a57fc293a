"""What a discarded task has changed in an installed library reaches no later launch."""

import mimetypes
import os

import numpy as np
import psutil
import pytest
import scipy.linalg

import reorder as ro
from tests.executor_support import ExecutorProcess
from tests.support import connect_to_empty_cluster


def test_a_failed_launch_leaves_no_change_in_an_installed_library(client):
    def has_suffix(tile, block_id, is_failing):
        if is_failing:
            mimetypes.suffix_map[".own"] = ".tar"
            assert block_id != (11,)
        return tile + (".own" in mimetypes.suffix_map)

    zeros = ro.zeros(12, chunks=1)
    with pytest.raises(AssertionError):
        ro.map_blocks(has_suffix, zeros, is_failing=True, dtype=float)
    assert not ro.map_blocks(has_suffix, zeros, is_failing=False, dtype=float).any()


def read_umask():
    os.umask(mask := os.umask(0))
    return mask


PROCESS_CHANGES = {
    "numpy": (
        lambda: np.polynomial.Chebyshev([0, 1]).window.fill(0),
        lambda: np.polynomial.Chebyshev([0, 1])(0.5),
    ),
    "umask": (lambda: os.umask(0o023), read_umask),
}


@pytest.mark.parametrize(("change_state", "read_state"), PROCESS_CHANGES.values(), ids=PROCESS_CHANGES)
def test_a_failed_launch_leaves_no_change_in_the_process(client, change_state, read_state):
    def fail_after_change(index):
        change_state()
        return 1 / (index - 11)

    expected = ro.map(lambda _: read_state(), range(12))
    with pytest.raises(ZeroDivisionError):
        ro.map(fail_after_change, range(12))
    assert ro.map(lambda _: read_state(), range(12)) == expected


def test_compiled_code_that_overwrites_an_operand_changes_no_other_task(client):
    def solve_tile(tile, matrix):
        return scipy.linalg.solve(matrix.T, tile.T, overwrite_a=True).T

    matrix, array = np.array([[4.0, 1, 2], [2, 5, 1], [1, 3, 6]]), ro.asarray(np.ones((12, 3)), chunks=(1, 3))
    actual = ro.apply_gufunc(solve_tile, "(i),(i,j)->(j)", array, matrix, output_dtypes=float)
    np.testing.assert_allclose(actual, np.ones((12, 3)) @ np.linalg.inv(matrix))
    np.testing.assert_allclose(array @ matrix, np.ones((12, 3)) @ matrix)


def test_a_function_with_a_handler_gets_a_writable_tile(client):
    def fill_or_return_nan(tile):
        try:
            return np.nan_to_num(tile, copy=False)
        except Exception:
            return tile * np.nan

    array = ro.asarray([1.0, np.nan])
    np.testing.assert_array_equal(ro.map_blocks(fill_or_return_nan, array, dtype=float), [1, 0])
    np.testing.assert_array_equal(array, [1, np.nan])


def test_a_function_whose_library_needs_a_writable_tile_runs_once(client, capsys):
    def fill_tile(tile):
        print("called")
        return np.nan_to_num(tile, copy=False)

    assert ro.map_blocks(fill_tile, ro.asarray([np.nan]), dtype=float).item() == 0
    assert capsys.readouterr().out == "called\n"


@pytest.mark.long
def test_a_discarded_function_that_only_captures_an_array_costs_no_executor(tmp_path):
    def read_process_id(**options):
        executor.run_task(lambda tile: tile * 0 + os.getpid(), **options)
        return executor.values[0]

    weights = np.ones(1)
    with ExecutorProcess(tmp_path) as executor:
        process_id = read_process_id(sequence=1)
        executor.run_task(lambda tile: tile * weights, sequence=2)
        assert read_process_id(sequence=3, squashed_sequence=2) == process_id


def test_a_caught_error_keeps_the_executors_that_ran_only_retired_launches(shared_cluster):
    def read_process_ids():
        return set(ro.map(lambda _: os.getpid(), range(64)))

    def raise_error():
        with pytest.raises(np.linalg.LinAlgError):
            ro.linalg.inv(ro.zeros((2, 2)))

    with connect_to_empty_cluster(shared_cluster, runahead=False):
        raise_error()
        process_ids = read_process_ids()
        raise_error()
        read_process_ids()
        assert all(map(psutil.pid_exists, process_ids))
