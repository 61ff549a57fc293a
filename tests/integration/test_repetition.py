"""Tight loops are predicted without a fork, and a wrong prediction leaves no trace."""

import time
from unittest.mock import patch

import numpy as np
import pytest

import reorder as ro
from reorder.driver.runahead import repetition
from tests.support import wait_until

VALUES = np.arange(6.0)


@pytest.fixture
def array(client, monkeypatch):
    """Every task counts as short, and the driver never forks."""
    monkeypatch.setattr(repetition, "MAX_BLOCK_SECONDS", 1000)
    monkeypatch.setattr(client.session.runahead, "_can_fork", lambda *arguments: False)
    return ro.asarray(VALUES, chunks=1)


def add_tiles(tile, other):
    print(int(tile[0]))
    return tile + other


def get_counts(client):
    statistics = client.get_stats()
    return statistics["runahead_hits"], statistics["predictions_squashed"]


def test_loop_of_two_launches_with_an_invariant_operand(client, array, capsys):
    ones = ro.ones(6, chunks=1) + 0
    client.sync()
    for _ in range(20):
        half = ro.map_blocks(add_tiles, array, ones, dtype=float)
        array = ro.map_blocks(add_tiles, half[::-1], ones, dtype=float)
    np.testing.assert_array_equal(array, VALUES + 40)
    hit_count, squashed_count = get_counts(client)
    assert hit_count >= 30
    assert squashed_count > 0
    assert sum(map(int, capsys.readouterr().out.split())) == 40 * VALUES.sum() + 6 * sum(range(40))


@pytest.mark.parametrize("iteration_count", [12, 13])
def test_failure_is_raised_only_if_the_loop_reaches_it(client, array, iteration_count):
    def advance_tile(tile):
        if tile[0] == 12 + VALUES[-1]:
            raise KeyError("iteration 12")
        return tile + 1

    try:
        for index in range(iteration_count):  # noqa: B007
            array = ro.map_blocks(advance_tile, array, dtype=float)
    except KeyError as error:
        assert (index, ro.get_fault(error).tile_index) == (12, (5,))
    np.testing.assert_array_equal(array, VALUES + 12)
    assert len(client.get_faults()) == iteration_count - 12
    assert get_counts(client)[0] >= 8


@pytest.mark.parametrize("wait_index", [9, 7])
def test_iteration_after_the_last_has_no_effect_and_may_be_endless(client, array, tmp_path, wait_index):
    """If the predicted effect is stopped before the loop ends, window.fault is reset by a later iteration."""

    def advance_tile(tile, block_id=None):
        if tile[0] - block_id[0] == 10:
            if block_id[0]:
                time.sleep(600)
            (tmp_path / "effect").touch()
        return tile + 1

    window = client.session.core.window
    with patch.object(window, "_halt_after", wraps=window._halt_after) as halt_after:
        for index in range(10):
            array = ro.map_blocks(advance_tile, array, dtype=float)
            if index == wait_index:
                wait_until(lambda: halt_after.called)
    np.testing.assert_array_equal(ro.map_blocks(np.negative, array, dtype=float), -VALUES - 10)
    assert not (tmp_path / "effect").exists()


def test_changed_function_is_never_adopted_and_prediction_resumes(client, array):
    for step in [1] * 15 + [100] * 15:
        array = ro.map_blocks(np.add, array, step, dtype=float)
    np.testing.assert_array_equal(array, VALUES + 1515)
    assert get_counts(client)[0] > 15


def test_short_loops_stop_being_predicted(client, array):
    squashed_counts = []
    for _ in range(3):
        for _ in [None] * 4:  # The end of a range would be known.
            array = ro.map_blocks(np.negative, array, dtype=float)
        client.sync()
        squashed_counts.append(get_counts(client)[1])
    assert squashed_counts[0] == squashed_counts[-1] > 0
