"""Each call of reorder.map has the settings with which its item was yielded."""

import contextlib
import decimal
import os
import subprocess
import sys
import warnings
from pathlib import Path
from unittest import mock

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import reorder as ro

SETTINGS = {
    "variable": (
        lambda value: mock.patch.dict(os.environ, REORDER_TEST_MEMBER=str(value)),
        lambda _: os.environ.get("REORDER_TEST_MEMBER"),
    ),
    "print_options": (lambda value: np.printoptions(precision=value), lambda _: str(np.ones(1) / 3)),
    "error_state": (
        lambda value: np.errstate(divide=["raise", "ignore"][value % 2]),
        lambda _: np.geterr()["divide"],
    ),
    "decimal": (lambda value: decimal.localcontext(prec=value), lambda _: decimal.Decimal(1) / 3),
    "pandas": (
        lambda value: pd.option_context("display.precision", value),
        lambda _: pd.get_option("display.precision"),
    ),
    "xarray": (
        lambda value: xr.set_options(display_width=value),
        lambda _: xr.get_options()["display_width"],
    ),
}


def generate_items(make_context, values):
    yield None
    for value in values:
        with make_context(value):
            yield from [value, value]
    yield None


@pytest.mark.parametrize("name", SETTINGS)
def test_each_call_has_the_setting_of_its_item(client, name):
    make_context, read_setting = SETTINGS[name]
    expected = [read_setting(item) for item in generate_items(make_context, range(1, 9))]
    assert ro.map(read_setting, generate_items(make_context, range(1, 9))) == expected
    assert ro.map(read_setting, range(12)) == [read_setting(None)] * 12


def test_a_variable_that_stays_set_is_absent_for_earlier_items(client, monkeypatch):
    def generate_members():
        for member in ("r1", "r2", "r3"):
            yield member
            monkeypatch.setenv("REORDER_TEST_MEMBER", member)

    assert ro.map(SETTINGS["variable"][1], generate_members()) == [None, "r1", "r2"]


def test_a_call_and_its_rerun_have_the_working_directory_of_the_item(client, tmp_path):
    def read_number(item):
        return item and int(Path("number").read_text())

    directories, original_directory = [tmp_path / name for name in ("1", "invalid")], os.getcwd()
    for directory in directories:
        directory.mkdir()
        (directory / "number").write_text(directory.name)
    with pytest.raises(ValueError, match="'invalid'"):
        ro.map(read_number, generate_items(contextlib.chdir, directories))
    with pytest.raises(ValueError, match="'invalid'"):
        ro.get_fault().rerun_task()
    assert os.getcwd() == original_directory
    assert ro.get_fault().inputs[0].tolist() == directories[1:]
    (directories[1] / "number").write_text("2")
    assert ro.map(read_number, generate_items(contextlib.chdir, directories)) == [None, 1, 1, 2, 2, None]


def test_a_call_may_ignore_a_working_directory_that_was_removed(client, tmp_path):
    def generate_numbers():
        with contextlib.chdir(tmp_path):
            yield -1
        tmp_path.rmdir()

    assert ro.map(abs, generate_numbers()) == [1]


@pytest.mark.parametrize("outer_action", ["error", "ignore"])
def test_each_call_has_the_warning_filters_of_its_item(client, outer_action):
    class MemberWarning(Warning):
        pass

    def is_warning_raised(_):
        try:
            warnings.warn("member", MemberWarning, stacklevel=1)
        except MemberWarning:
            return True
        return False

    items = generate_items(
        lambda action: warnings.catch_warnings(action=action, category=MemberWarning), ["error", "ignore"]
    )
    with warnings.catch_warnings(action=outer_action, category=MemberWarning):
        results = ro.map(is_warning_raised, items)
    assert results == [outer_action == "error", True, True, False, False, outer_action == "error"]


def test_a_formatter_has_the_closure_variables_of_its_item(client):
    def generate_values():
        for digit_count in (1, 2, 3):
            with pd.option_context("display.float_format", lambda value: f"{value:.{digit_count}f}"):  # noqa: B023
                yield 1.23456

    results = ro.map(lambda value: pd.Series([value]).to_string(index=False), generate_values())
    assert results == ["1.2", "1.23", "1.235"]


LATE_IMPORT_SOURCE = """
import sys, reorder

def generate_items():
    yield 0
    import matplotlib
    matplotlib.rcParams["figure.dpi"] = 300
    yield 1

def get_resolution(_):
    import matplotlib
    return matplotlib.rcParams["figure.dpi"]

with reorder.connect(sys.argv[1]):
    print(reorder.map(get_resolution, generate_items()))
"""


@pytest.mark.long
def test_items_before_an_import_have_the_initial_options(tmp_path):
    pytest.importorskip("matplotlib")
    (tmp_path / "matplotlibrc").write_text("figure.dpi: 50")
    with ro.LocalCluster(1, "128MiB", executors_per_node=1) as cluster:
        command = [sys.executable, "-c", LATE_IMPORT_SOURCE, cluster.address]
        assert subprocess.check_output(command, text=True, cwd=tmp_path).strip() == "[50.0, 300.0]"
