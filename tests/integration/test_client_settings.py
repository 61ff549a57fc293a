"""A function sees the environment variables and library options of its launching line, and of no other."""

import calendar
import decimal
import locale
import math
import os
import subprocess
import sys
import time
import warnings
from contextlib import nullcontext
from unittest.mock import patch

import dask
import matplotlib
import numpy as np
import pandas as pd
import pytest
import scipy.special
import xarray as xr

import reorder as ro
from tests.integration.test_user_modules import get_values
from tests.integration.test_user_modules import write_module as write_module

OPTIONS = {
    "numpy": (lambda: np.printoptions(precision=2), lambda: len(str(np.array([1 / 3])))),
    "decimal": (lambda: decimal.localcontext(prec=3), lambda: float(decimal.Decimal(1) / 3)),
    "xarray": (
        lambda: xr.set_options(arithmetic_join="outer"),
        lambda: (xr.DataArray([1, 1], {"x": [0, 1]}) + xr.DataArray([1, 1], {"x": [1, 2]})).size,
    ),
    "pandas": (lambda: pd.option_context("display.precision", 2), lambda: len(str(pd.Series([1 / 3])))),
    "scipy": (
        lambda: scipy.special.errstate(singular="warn"),
        lambda: len(scipy.special.geterr()["singular"]),
    ),
    "matplotlib": (
        lambda: matplotlib.rc_context({"hist.bins": 3}),
        lambda: matplotlib.rcParams["hist.bins"],
    ),
}


@pytest.mark.long
@pytest.mark.parametrize("library", OPTIONS)
def test_an_option_applies_to_the_launches_within_its_scope(any_mode_client, library):
    set_option, read_effect = OPTIONS[library]

    def add_effect(tile):
        return tile + read_effect()

    with set_option():
        expected = read_effect()
        result = ro.map_blocks(add_effect, ro.zeros(12, chunks=1), dtype=float)
    assert expected != read_effect()
    assert get_values(add_effect) == {read_effect()}
    assert set(result.compute()) == {expected}


@pytest.mark.parametrize("interface", ["map_blocks", "inferred_dtype", "map_overlap", "apply_ufunc"])
def test_operators_of_object_operands_use_the_decimal_context(client, interface):
    def divide(tile):
        return (tile / 3).astype(float)

    values = np.array([decimal.Decimal(index) for index in range(6)], object)
    array = ro.asarray(values, chunks=2)
    launch = {
        "map_blocks": lambda: ro.map_blocks(divide, array, dtype=float),
        "inferred_dtype": lambda: ro.map_blocks(divide, array),
        "map_overlap": lambda: ro.map_overlap(divide, array, depth=1, dtype=float),
        "apply_ufunc": lambda: xr.apply_ufunc(divide, xr.DataArray(array), dask="parallelized").data,
    }[interface]
    for options in ({"prec": 3}, {"prec": 2, "rounding": decimal.ROUND_UP}, {}):
        with decimal.localcontext(**options):
            expected, result = divide(values), launch()
        np.testing.assert_array_equal(result.compute(), expected)
    with decimal.localcontext(traps=[decimal.Inexact]), pytest.raises(decimal.Inexact):
        launch()


def test_a_variable_is_set_changed_and_removed(client, monkeypatch):
    def add_offset(tile):
        return tile + float(os.environ.get("REORDER_TEST_OFFSET", -1))

    for value in (1, 2):
        monkeypatch.setenv("REORDER_TEST_OFFSET", str(value))
        assert get_values(add_offset) == {value}
    monkeypatch.delenv("REORDER_TEST_OFFSET")
    assert get_values(add_offset) == {-1}


def test_the_time_zone_applies(client, monkeypatch):
    monkeypatch.setenv("TZ", "XXX-5")
    assert get_values(lambda tile: tile + time.localtime(0).tm_hour) == {5}


def test_the_first_weekday_applies(client, monkeypatch):
    monkeypatch.setattr(calendar.c, "firstweekday", calendar.SUNDAY)
    assert get_values(lambda tile: tile + calendar.firstweekday()) == {calendar.SUNDAY}


def test_the_locale_applies(client):
    def is_default(tile):
        return tile + (locale.setlocale(locale.LC_TIME) == "C")

    original = locale.setlocale(locale.LC_TIME)
    try:
        for name, expected in [("C.UTF-8", 0), ("C", 1)]:
            locale.setlocale(locale.LC_TIME, name)
            assert get_values(is_default) == {expected}
    finally:
        locale.setlocale(locale.LC_TIME, original)


@pytest.mark.long
def test_thread_counts_stay_those_of_the_executor(client, monkeypatch):
    monkeypatch.setenv("OMP_NUM_THREADS", "64")
    assert get_values(lambda tile: tile + int(os.environ["OMP_NUM_THREADS"])) == {1}


def test_an_inherited_variable_applies_if_the_function_names_it(shared_cluster):
    program = f"""
import os, reorder as ro
with ro.connect({shared_cluster.address!r}):
    print(*ro.map(lambda _: (os.getenv("RUN_LABEL"), os.getenv("run_absent".upper())), [0]))
    try:
        ro.map(lambda _: os.getenv("run_other".upper()), [0])
    except RuntimeError as error:
        print(str(error).partition(",")[0])
"""
    environment = os.environ | {"RUN_LABEL": "first", "RUN_OTHER": "second"}
    output = subprocess.check_output([sys.executable, "-c", program], env=environment, text=True)
    assert output == "('first', None)\nthe function read the environment variable RUN_OTHER\n"


def test_a_private_class_attribute_reaches_a_module_that_travels_as_source(client, write_module):
    source = """
        import abc, enum
        class Mode(enum.Enum):
            FAST = 1
        class Settings(abc.ABC):
            _scale = 1
            __offset = 0
        def evaluate(tile):
            return tile + eval("Settings._scale + Settings._Settings__offset + Mode.FAST.value")
    """
    module = write_module("own_formulas", source)
    module.Settings._scale, module.Settings._Settings__offset = 20, 300
    assert get_values(module.evaluate) == {321}


def test_a_stateless_function_has_the_print_options(client):
    def measure_text(tile):
        return tile + len(f"{tile + 1 / 3}")

    with np.printoptions(precision=2):
        assert get_values(measure_text) == {len("[0.33]")}
    assert get_values(measure_text) == {len("[0.33333333]")}


@pytest.mark.parametrize(("action", "expected"), [("ignore", 0), ("always", 3)])
def test_a_function_that_records_warnings_has_all_filters(client, action, expected):
    def count_warnings(count):
        with warnings.catch_warnings(record=True) as records:
            for _ in range(count):
                warnings.warn("no convergence", stacklevel=1)
        return len(records)

    with warnings.catch_warnings():
        warnings.resetwarnings()
        warnings.simplefilter(action)
        assert ro.map(count_warnings, [3]) == [expected]


def test_each_block_of_catch_warnings_records_the_warning_of_a_line(client):
    for _ in range(2):
        with warnings.catch_warnings(record=True, action="default") as records:
            ro.map(warnings.warn, ["no convergence"])
        assert [str(record.message) for record in records] == ["no convergence"]


def test_a_filter_applies_to_the_warning_class_of_a_source_module(client, write_module):
    source = """
        import warnings
        class DivergenceWarning(UserWarning): pass
        def fit_value(value): warnings.warn("diverged", globals()["DivergenceWarning"])
    """
    module = write_module("own_fitting", source)
    with (
        warnings.catch_warnings(action="error", category=module.DivergenceWarning),
        pytest.raises(module.DivergenceWarning),
    ):
        ro.map(module.fit_value, [0])


@pytest.mark.long
def test_a_named_option_of_dask_reaches_each_launch(client):
    with dask.config.set({"project.scale": 3}):
        for _ in range(3):
            assert get_values(lambda tile: tile + dask.config.get("project.scale", 1)) == {3}


@pytest.mark.long_except("numpy.pi*", "numpy.cbrt*")
@pytest.mark.parametrize(
    ("name", "value", "function"),
    [
        ("numpy.pi", 3.0, lambda tile: tile + np.pi),
        ("math.e", 3.0, lambda tile: tile + math.e),
        ("numpy.cbrt", np.sqrt, lambda tile: np.cbrt(tile + 64)),
        ("scipy.special.erf", scipy.special.erfc, lambda tile: scipy.special.erf(tile)),
    ],
)
def test_an_assigned_constant_or_installed_function_applies(client, name, value, function):
    for context in (nullcontext(), patch(name, value), nullcontext()):
        with context:
            assert get_values(function) == {function(0.0)}
