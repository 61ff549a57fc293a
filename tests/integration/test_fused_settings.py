"""A setting that a task makes ends with its launch, also if the next launch could be fused with it."""

import os
import time
import warnings

import numpy as np
import pytest

import reorder as ro
from tests.fusion_support import force_fusion, get_fusion_counts, pause_dispatch
from tests.integration.test_user_modules import write_module as write_module

STEP_COUNT = 6
SETTING_STEP = 2
ACCESSORS = {
    "error state": (lambda: np.seterr(divide="ignore"), lambda: np.geterr()["divide"] == "ignore"),
    "print options": (lambda: np.set_printoptions(precision=2), lambda: len(str(np.array([1 / 3]))) < 8),
    "warning filters": (
        lambda: warnings.filterwarnings("ignore", lineno=7),
        lambda: any(item[-1] == 7 for item in warnings.filters),
    ),
    "variable": (lambda: os.environ.update(REORDER_TEST_STEP="1"), lambda: "REORDER_TEST_STEP" in os.environ),
}


def run_steps(client, function):
    array = ro.map_blocks(function, ro.asarray(np.zeros(4), chunks=1), -1, dtype=float)
    client.sync()
    with ro.deferred(), pause_dispatch(client):
        for step in range(STEP_COUNT):
            array = ro.map_blocks(function, array, step, dtype=float)
    return array.compute()


@pytest.mark.parametrize("name", ACCESSORS)
def test_setting_of_a_task_reaches_no_later_launch(client, monkeypatch, name):
    force_fusion(client, monkeypatch, "deferred")
    change_setting, is_setting_changed = ACCESSORS[name]

    def count_changes(tile, step):
        if step == SETTING_STEP:
            change_setting()
        return tile + is_setting_changed()

    np.testing.assert_array_equal(run_steps(client, count_changes), 1)
    assert get_fusion_counts(client) == (0, 0)


def test_setting_that_a_later_launch_resets_hides_no_error(client, monkeypatch):
    def divide_tile(tile, step):
        if step in (SETTING_STEP, SETTING_STEP + 2):
            np.seterr(divide="ignore" if step == SETTING_STEP else "raise")
        return (tile + 1) / (step != SETTING_STEP + 1)

    force_fusion(client, monkeypatch, "deferred")
    with np.errstate(divide="raise"), pytest.raises(FloatingPointError):
        run_steps(client, divide_tile)


def test_each_launch_sees_the_class_attribute_of_its_line(client, monkeypatch):
    class Parameters:
        offset = 0

    def add_offset(tile):
        return tile + Parameters.offset

    force_fusion(client, monkeypatch, "deferred")
    array = ro.map_blocks(add_offset, ro.asarray(np.zeros(4), chunks=1), dtype=float)
    client.sync()
    with ro.deferred(), pause_dispatch(client):
        for Parameters.offset in [1, 1, 1, 10, 10, 10]:
            array = ro.map_blocks(add_offset, array, dtype=float)
    np.testing.assert_array_equal(array, 33)
    assert get_fusion_counts(client) == (0, 0)


def test_captured_value_that_only_a_later_chain_changes_reaches_no_other_launch(client, monkeypatch):
    """Both chains have the same kernel, and the first one leaves state unchanged."""
    state = {"increment": 1}

    def advance_tile(tile):
        if tile[0] == STEP_COUNT + 2:
            state["increment"] = 100
        return tile + state["increment"]

    force_fusion(client, monkeypatch, "deferred")
    array = ro.map_blocks(advance_tile, ro.asarray(np.zeros(1), chunks=1), dtype=float)
    for _ in range(2):
        client.sync()
        with ro.deferred(), pause_dispatch(client):
            for _ in range(STEP_COUNT):
                array = ro.map_blocks(advance_tile, array, dtype=float)
    np.testing.assert_array_equal(array, 2 * STEP_COUNT + 100)
    assert get_fusion_counts(client) == (0, 0)


def test_captured_value_that_a_later_launch_restores_reaches_no_other_launch(client, monkeypatch):
    state = {"increment": 1}

    def advance_tile(tile, step):
        if step in (SETTING_STEP, SETTING_STEP + 2):
            state["increment"] = 100 if step == SETTING_STEP else 1
        return tile + state["increment"]

    force_fusion(client, monkeypatch, "deferred")
    array = ro.asarray(np.zeros(2))
    for step_count in (1, STEP_COUNT):
        with ro.deferred(), pause_dispatch(client):
            for _ in range(step_count):
                array = ro.map_blocks(
                    lambda tile: [tile[0] + 1, advance_tile(*tile[::-1])], array, dtype=float
                )
    assert array[1].item() == STEP_COUNT + 100


def test_each_launch_sees_the_imported_module_of_its_line(client, monkeypatch, write_module):
    def add_forcing(tile):
        import own_forcing

        return tile + own_forcing.VALUE

    module = write_module("own_forcing", "VALUE = 0")
    force_fusion(client, monkeypatch, "deferred")
    array = ro.map_blocks(add_forcing, ro.asarray(np.zeros(4), chunks=1), dtype=float)
    client.sync()
    with ro.deferred(), pause_dispatch(client):
        for module.VALUE in range(STEP_COUNT):
            array = ro.map_blocks(add_forcing, array, dtype=float)
    np.testing.assert_array_equal(array, sum(range(STEP_COUNT)))


def test_function_that_reads_the_clock_is_not_fused(client, monkeypatch):
    """A fused launch can run again after its call has returned."""
    force_fusion(client, monkeypatch, "deferred")
    run_steps(client, lambda tile, step: tile + (time.time() > 0))
    assert get_fusion_counts(client) == (0, 0)
