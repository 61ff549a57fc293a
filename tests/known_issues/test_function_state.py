"""State that a function sees in the client, but not in its tasks."""

import os
import pickle
import subprocess
import sys
import time
from contextlib import suppress
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pandas as pd
import pytest

import reorder as ro
from tests.integration.test_function_files import read_deferred
from tests.integration.test_installed_packages import client as client
from tests.integration.test_installed_packages import cluster as cluster
from tests.integration.test_installed_packages import install_module as install_module
from tests.integration.test_installed_packages import root as root
from tests.integration.test_map_iterators import expect_refusal
from tests.integration.test_object_graph import define_program as define_program
from tests.integration.test_setup_functions import CONVERTER_PROGRAM
from tests.integration.test_unnamed_state import COMPUTED_IMPORT_PROGRAM
from tests.integration.test_user_modules import write_module as write_module

pytestmark = pytest.mark.long
MARK_OPEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="see docs/known-issues.md")
WITH_AND_WITHOUT_SETUP = pytest.mark.parametrize("uses_setup", [True, pytest.param(False, marks=MARK_OPEN)])


def apply_change(client, change, uses_setup):
    client.register_setup(change) if uses_setup else change()


@WITH_AND_WITHOUT_SETUP
def test_a_changed_cached_object_of_a_package_reaches_tasks(client, install_module, uses_setup):
    source = """
        import functools, types
        OFFSET = 0
        @functools.cache
        def get_settings(name): return types.SimpleNamespace(scale=1)
        def get_scale(name): return get_settings(name).scale
    """
    module = install_module(f"cached_objects_{uses_setup}", source)
    apply_change(client, lambda: setattr(module.get_settings("ocean"), "scale", 3), uses_setup)
    for module.OFFSET in range(3):  # Another setting empties the caches that tasks have filled.
        assert (
            ro.map(lambda name: module.get_scale(name) + module.OFFSET, ["ocean", "land"] * 2)
            == [
                3 + module.OFFSET,
                1 + module.OFFSET,
            ]
            * 2
        )


def test_a_large_cache_of_the_user_reaches_tasks(client, write_module):
    source = """
        import functools, numpy
        SCALE = 1
        @functools.cache
        def get_field(): return numpy.full(2 << 20, SCALE)
    """
    module = write_module("own_fields", source)
    module.SCALE = module.get_field()[0] + 1
    assert ro.map(lambda index: module.get_field()[index], [0]) == [1]


@WITH_AND_WITHOUT_SETUP
def test_a_successful_launch_leaves_no_change_in_numpy(client, uses_setup):
    """A setup gives later launches new executors."""

    def count_items(_):
        return len(np.polynomial.Chebyshev([1])._superscript_mapping)

    ro.map(lambda _: np.polynomial.Chebyshev([1])._superscript_mapping.clear(), range(12))
    apply_change(client, lambda: None, uses_setup)
    assert ro.map(count_items, range(12)) == [count_items(0)] * 12


def test_a_computed_path_is_checked_although_the_clock_of_its_server_is_behind(client, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (path := Path("scale_0")).write_text("1")
    monkeypatch.setattr(time, "time", lambda: time.time_ns() / 1e9 + 600)
    value = read_deferred(
        client, lambda index=0: int(Path(f"scale_{index}").read_text()), lambda: path.write_text("2")
    )
    assert value == 1


def test_a_directory_into_which_a_deferred_function_writes_is_checked(client, tmp_path):
    def count_inputs(list_directory=os.listdir):
        (tmp_path / "report").write_text("done")
        return list_directory(tmp_path).count("next.input")

    assert read_deferred(client, count_inputs, (tmp_path / "next.input").touch, side_effects=True) == 0


def test_a_large_captured_set_has_the_exact_type(client):
    value_types = {int, *range(64)}
    assert ro.map(lambda _: type(value_types) is set, [0]) == [True]


@WITH_AND_WITHOUT_SETUP
def test_unnamed_state_of_a_platform_package_reaches_tasks(client, monkeypatch, uses_setup):
    def read_typecodes(name):
        return getattr(np, name)["Float"]

    monkeypatch.setitem(np.typecodes, "Float", np.typecodes["Float"])
    apply_change(client, lambda: np.typecodes.update(Float="f"), uses_setup)
    assert ro.map(read_typecodes, ["typecodes"] * 12) == [read_typecodes("typecodes")] * 12 == ["f"] * 12


def test_a_replaced_handle_without_a_path_reaches_tasks(client, write_module):
    source = """
        def generate_numbers(number): yield number
        NUMBERS = generate_numbers(1)
        def take_number(_): return next(NUMBERS)
    """
    module = write_module("own_handles", source)
    module.NUMBERS = module.generate_numbers(2)
    with pytest.raises(RuntimeError, match=r"own_handles\.NUMBERS differs.*register_setup"):
        ro.map(module.take_number, [0])
    module.NUMBERS = None
    client.register_setup(lambda: setattr(module, "NUMBERS", module.generate_numbers(2)))
    assert ro.map(lambda _: module.NUMBERS.gi_frame.f_locals["number"], [0]) == [2]


def test_a_module_whose_whole_name_is_computed_has_the_clients_globals(tmp_path):
    (tmp_path / "own_scenario_1.py").write_text("SCALE = 1")
    program = COMPUTED_IMPORT_PROGRAM.replace('f"own_', 'f"{chr(111)}wn_')
    result = subprocess.run([sys.executable, "-c", program], cwd=tmp_path, text=True, capture_output=True)
    assert result.stdout == ""
    assert "Write `import own_scenario_1` in the function" in result.stderr
    program = program.replace("    sys.path.append(directory)", "    import own_scenario_1")
    assert subprocess.check_output([sys.executable, "-c", program], cwd=tmp_path, text=True) == "[2]\n"


def test_a_late_change_of_a_large_array_that_is_undone_raises(client):
    values = np.zeros(2 << 20)

    def generate_items(item_count):
        for index in range(item_count):
            values[0] = index == 100
            yield index

    for item_count in (101, 102):
        with expect_refusal("values"):
            ro.map(lambda _: values[0], generate_items(item_count))


@WITH_AND_WITHOUT_SETUP
def test_a_change_of_an_unpicklable_object_of_a_package_reaches_tasks(client, install_module, uses_setup):
    source = """
        import sqlite3
        DATABASE = None
        def get_database():
            global DATABASE
            if DATABASE is None:
                DATABASE = sqlite3.connect(":memory:")
            return DATABASE
        def read_version(_): return get_database().execute("pragma user_version").fetchone()[0]
    """
    module = install_module(f"package_database_{uses_setup}", source)
    apply_change(client, lambda: module.get_database().execute("pragma user_version = 3"), uses_setup)
    assert ro.map(module.read_version, range(12)) == [module.read_version(0)] * 12 == [3] * 12
    assert ro.map(lambda item: module.read_version(item) + 1, range(12)) == [4] * 12


def test_an_iterator_may_fill_a_cache_of_a_huge_object(client):
    mesh, results = SimpleNamespace(points=np.zeros(9 << 20), cache={}), None
    items = (mesh.cache.setdefault(index, index) for index in range(2))
    with suppress(pickle.PicklingError):
        results = ro.map(lambda index: mesh.points[index], items)
    assert results == [0, 0]


def test_each_call_has_the_package_state_of_its_item(install_module):
    module = install_module("item_scales", "SCALE = 1\ndef get_scale(_): return SCALE")
    with expect_refusal("SCALE"):
        ro.map(module.get_scale, (0 for module.SCALE in (2, 3)))


@pytest.mark.parametrize(
    ("result", "entry_count", "location"),
    [
        ("[operator.pos(SCALE)]", 1, "module"),
        ("[SCALE]", 1025, "module"),
        ("bytearray([SCALE])", 1, "module"),
        ("[SCALE]", 1, "source"),
    ],
)
def test_each_entry_of_a_cache_of_the_user_reaches_tasks(
    client, define_program, result, entry_count, location
):
    source = f"""
        import functools, operator
        SCALE = 1
        @functools.cache
        def get_scales(index): return {result}
        def function(index): return get_scales(index)[0]
    """
    program = define_program(source, location)
    for index in range(entry_count):
        program.get_scales(index)
    program.SCALE = 2
    assert ro.map(program.function, [0]) == [1]


def test_a_captured_frozenset_has_the_exact_type(client):
    # The two hashes collide, so a frozenset that is rebuilt in iteration order has the reverse order.
    elements = frozenset((7, 15))
    assert ro.map(lambda _: type(elements) is frozenset, [0]) == [True]


def test_each_of_many_captured_sets_has_the_exact_type(client):
    groups = [{object() for _ in range(60)} for _ in range(2)]
    assert ro.map(lambda _: all(type(group) is set for group in groups), [0]) == [True]


def test_a_formatter_has_the_globals_of_its_item(client, define_program):
    source = """
        import pandas
        DIGIT_COUNT = 0
        def format_value(value): return f"{value:.{DIGIT_COUNT}f}"
        def function(value): return pandas.Series([value]).to_string(index=False)
    """
    program = define_program(source, "script")
    with pd.option_context("display.float_format", program.format_value), expect_refusal("DIGIT_COUNT"):
        ro.map(program.function, (1.234 for program.DIGIT_COUNT in (1, 2)))


def test_a_formatter_that_is_set_once_has_the_closure_variables_of_its_item(client):
    digit_count = 0

    def generate_values():
        nonlocal digit_count
        for _ in range(2):
            digit_count += 1
            yield 1.234

    with (
        pd.option_context("display.float_format", lambda value: f"{value:.{digit_count}f}"),
        expect_refusal("digit_count"),
    ):
        ro.map(lambda value: pd.Series([value]).to_string(index=False), generate_values())


@MARK_OPEN
def test_a_function_that_a_setup_registers_leaves_no_change(client, define_program):
    source = CONVERTER_PROGRAM + "def adjust(value):\n    OFFSETS[0] += 1\n    return value"
    module = define_program(source, "script")
    client.register_setup(partial(module.function, None))
    # Each task starts from 0, and there are more launches than executors.
    assert [ro.map(module.read_value, [0])[0] for _ in range(12)] == [1] * 12
