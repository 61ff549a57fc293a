"""close() keeps an array that has replaced a saved one, although it was not computed from it."""

import numpy as np
import pytest

import reorder as ro
from tests.simulation.test_durable_updates import VALUES, DurableRun, read_available_values

RESETS = [np.zeros_like, lambda array: ro.asarray(np.zeros(array.shape, int))]


def recover_values(run):
    with run.connect() as session:
        return read_available_values(session.recover_arrays().values())


@pytest.mark.parametrize("reset_array", RESETS)
def test_close_keeps_a_replacement_that_a_background_commit_has_made_durable(reset_array):
    run = DurableRun(0)
    with run.connect() as session:
        count, total = ro.asarray(np.arange(3)), run.save_array()
        count += 1
        total = reset_array(total)
        session.backend.sleep(2)
        total += VALUES
        session.close()
    assert recover_values(run) == [[1, 2, 3], VALUES.tolist()]


@pytest.mark.parametrize("idle_seconds", [0, 2])
@pytest.mark.parametrize("reset_count", [1, 3])
@pytest.mark.parametrize("reset_array", RESETS)
def test_close_keeps_all_replacements_from_one_line(reset_array, reset_count, idle_seconds):
    run = DurableRun(0)
    with run.connect() as session:
        count, first, second = ro.asarray(np.arange(3)), run.save_array(), run.save_array()
        for _ in range(reset_count):
            count += 1
            first, second, count = reset_array(first), reset_array(second), reset_array(count)
            session.backend.sleep(idle_seconds)
        first += VALUES
        second -= VALUES
        session.close()
    assert recover_values(run) == [VALUES.tolist(), (-VALUES).tolist(), [0, 0, 0]]


def test_drop_saves_only_the_arrays_of_its_shape_from_the_last_line():
    run = DurableRun(0)
    with run.connect() as session:
        array = run.save_array()
        _earlier = ro.asarray(-VALUES)
        _parts = [ro.asarray(values) for values in (VALUES + 1, VALUES[0], VALUES + 3)]
        del array
        session.close()
    assert recover_values(run) == [(VALUES + 1).tolist(), (VALUES + 3).tolist()]


@pytest.mark.parametrize("is_disk_full", [False, True])
@pytest.mark.parametrize("update_count", [1, 3])
def test_close_keeps_a_replacement_that_was_computed_from_another_saved_array(update_count, is_disk_full):
    run = DurableRun(0)
    with run.connect() as session:
        current, _previous = run.save_array(), run.save_array()
        if is_disk_full:
            run.fill_disks()
        for _ in range(update_count):
            _previous = current * 2
        session.close()
    assert recover_values(run) == [VALUES.tolist(), (VALUES * 2).tolist()]


@pytest.mark.parametrize("is_last_write", [False, True])
def test_exit_keeps_a_saved_local_whose_temporary_was_dropped_after_an_upload(is_last_write):
    run = DurableRun(0)
    with run.connect() as session:
        state = run.save_array()
        squares = state * state
        _globals = ro.asarray(VALUES + 1), is_last_write or ro.arange(5)
        del squares
        session.sync()
        del state
        session.postpone_drops()
        session.close()
    assert VALUES.tolist() in recover_values(run)


@pytest.mark.parametrize("is_disk_full", [False, True])
def test_close_keeps_two_replacements_that_one_line_has_computed_from_a_third_array(is_disk_full):
    run = DurableRun(0)
    with run.connect() as session:
        _first, _second, third = run.save_array(), run.save_array(), run.save_array()
        if is_disk_full:
            run.fill_disks()
        _first, _second = third * 3 + 1, third * 4 + 1
        session.close()
    assert recover_values(run) == [VALUES.tolist(), (VALUES * 3 + 1).tolist(), (VALUES * 4 + 1).tolist()]


@pytest.mark.parametrize("is_exit", [False, True])
def test_result_of_an_uncommitted_replacement_stays(is_exit):
    run = DurableRun(0)
    with run.connect(commit_interval=1000) as session:
        array, other = run.save_array(), run.save_array()
        array = other * 3
        array = array.sum(axis=0)
        array.compute()
        if is_exit:
            del array
            session.postpone_drops()
        session.close()
    assert recover_values(run) == [VALUES.tolist(), (VALUES * 3).sum(axis=0).tolist()]


def test_possible_replacement_need_not_fit_on_disk():
    run = DurableRun(0)
    with run.connect() as session:
        state = run.save_array()
        run.fill_disks()
        _weights, _energy = ro.asarray(VALUES * 3), (state * state).sum()
        del state, _energy
        session.sync()


@pytest.mark.parametrize("is_disk_full", [False, True])
def test_close_keeps_a_larger_possible_replacement_only_if_it_is_on_disk(is_disk_full):
    run = DurableRun(0)
    with run.connect() as session:
        mask, state = ro.asarray(VALUES % 3 == 0), run.save_array()
        if is_disk_full:
            run.fill_disks()
        _result = state * 2
        del mask
        session.close()
    assert recover_values(run) == [VALUES.tolist()] + ([] if is_disk_full else [(VALUES * 2).tolist()])
