"""reorder.map raises if its iterator changes a setting, since all calls would get the last one."""

import contextlib
import decimal
import os
import pickle
import warnings
from unittest import mock

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import reorder as ro

SETTINGS = {
    "directory": (lambda _: contextlib.chdir(os.sep), lambda _: os.getcwd()),
    "warnings": (lambda _: warnings.catch_warnings(action="error", category=BytesWarning), callable),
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
def test_a_changed_setting_raises_although_it_is_undone(client, name):
    make_context, read_setting = SETTINGS[name]
    with pytest.raises(pickle.PicklingError, match=r"changes the setting .* list\(items\)"):
        ro.map(read_setting, generate_items(make_context, range(1, 9)))
    items = list(generate_items(make_context, range(1, 9)))
    assert ro.map(read_setting, items) == list(map(read_setting, items))


@pytest.mark.parametrize("name", SETTINGS)
def test_an_iterator_may_change_a_setting_between_its_items(client, name):
    def generate_numbers():
        for value in range(1, 4):
            with make_context(value):
                read_setting(None)
            yield value

    make_context, read_setting = SETTINGS[name]
    assert ro.map(read_setting, generate_numbers()) == [read_setting(None)] * 3
