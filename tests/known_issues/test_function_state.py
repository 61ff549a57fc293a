"""State that a function sees in the client, but not in its tasks."""

import builtins
import logging
import marshal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

import nbformat
import numpy as np
import pytest
from nbclient import NotebookClient

import reorder as ro
from reorder.user_code import code_loading
from tests.integration.test_function_files import read_deferred
from tests.integration.test_installed_packages import client as client
from tests.integration.test_installed_packages import cluster as cluster
from tests.integration.test_installed_packages import install_module as install_module
from tests.integration.test_installed_packages import root as root
from tests.integration.test_object_graph import define_program as define_program
from tests.integration.test_user_modules import write_module as write_module

pytestmark = [pytest.mark.long, pytest.mark.xfail(strict=True, raises=AssertionError)]


def test_unnamed_state_of_a_platform_package_reaches_tasks(client, caplog):
    caplog.set_level(logging.DEBUG, "own_project")
    assert ro.map(lambda name: logging.getLogger(name).level, ["own_project"]) == [logging.DEBUG]


def test_a_changed_cached_object_of_a_package_reaches_tasks(install_module):
    source = """
        import functools, types
        @functools.cache
        def get_settings(name): return types.SimpleNamespace(scale=1)
        def get_scale(name): return get_settings(name).scale
    """
    module = install_module("cached_objects", source)
    module.get_settings("ocean").scale = 2
    assert ro.map(module.get_scale, ["ocean"]) == [2]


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


def test_a_replaced_handle_without_a_path_reaches_tasks(client, write_module):
    module = write_module(
        "own_handles", "NUMBERS = (1 for _ in range(9))\ndef take_number(_): return next(NUMBERS)"
    )
    module.NUMBERS = (2 for _ in range(9))
    assert ro.map(module.take_number, [0]) == [2]


COMPUTED_IMPORT_PROGRAM = """
import importlib, os, sys
import own_scenario_1, reorder
directory, own_scenario_1.SCALE = os.getcwd(), 2
def get_scale(index):
    sys.path.append(directory)
    return importlib.import_module(f"own_scenario_{index}").SCALE
with reorder.LocalCluster(1, executors_per_node=1) as cluster, reorder.connect(cluster.address):
    print(reorder.map(get_scale, [1]))
"""


def test_a_module_with_a_computed_name_has_the_clients_globals(tmp_path):
    """Such a function can use any loaded package, so its process must not have the state of other tests."""
    (tmp_path / "own_scenario_1.py").write_text("SCALE = 1")
    command = [sys.executable, "-c", COMPUTED_IMPORT_PROGRAM]
    assert subprocess.check_output(command, cwd=tmp_path, text=True) == "[2]\n"


def test_a_successful_launch_leaves_no_change_in_numpy(client):
    def count_items(_):
        return len(np.polynomial.Chebyshev([1])._superscript_mapping)

    expected = ro.map(count_items, range(12))
    ro.map(lambda _: np.polynomial.Chebyshev([1])._superscript_mapping.clear(), range(12))
    assert ro.map(count_items, range(12)) == expected


def test_a_computed_path_is_checked_although_the_clock_of_the_client_is_ahead(client, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (path := Path("scale_0")).write_text("1")
    monkeypatch.setattr(time, "time", lambda: time.time_ns() / 1e9 + 600)
    with suppress(ro.SourceChangedError):
        assert (
            read_deferred(
                client, lambda index=0: int(Path(f"scale_{index}").read_text()), lambda: path.write_text("2")
            )
            == 1
        )


def test_a_directory_into_which_a_deferred_function_writes_is_checked(client, tmp_path):
    def count_inputs():
        (tmp_path / "report").write_text("done")
        return len(list(tmp_path.glob("*.input")))

    with suppress(ro.SourceChangedError):
        assert read_deferred(client, count_inputs, (tmp_path / "next.input").touch, side_effects=True) == 0


def test_stored_bytecode_without_a_version_is_refused_by_another_python(monkeypatch):
    """The pickles of releases up to 0.3.0 pass only these two arguments."""
    monkeypatch.setattr(code_loading, "PYTHON_VERSION", (3, 99))
    with suppress(RuntimeError):
        assert not code_loading.create_function(marshal.dumps((lambda: 0).__code__), {})


def test_a_large_captured_set_has_the_exact_type(client):
    value_types = {int, *range(64)}
    assert ro.map(lambda _: type(value_types) is set, [0]) == [True]


REFUSED_PROGRAMS = {
    "pandas eval": "import pandas\nSCALE = 2\nfunction = lambda item: pandas.eval('SCALE + 0')",
    "msgspec": "import msgspec\nclass Point(msgspec.Struct): x: int\nfunction = lambda item: Point(2).x",
}


@pytest.mark.parametrize("name", REFUSED_PROGRAMS)
def test_a_valid_function_of_the_script_does_not_raise(client, define_program, name):
    function, results = define_program(REFUSED_PROGRAMS[name], "script").function, None
    with suppress(NameError, TypeError, AttributeError):
        results = ro.map(function, [0])
    assert results == [function(0)]


def test_a_name_that_was_added_to_builtins_reaches_tasks(client, monkeypatch):
    monkeypatch.setattr(builtins, "ADDED_SCALE", 2, raising=False)
    results = None
    with suppress(NameError):
        results = ro.map(lambda _: ADDED_SCALE, [0])  # noqa: F821
    assert results == [2]


def test_a_curried_function_runs_from_a_notebook():
    cell = """
import operator, reorder, toolz
with reorder.LocalCluster(1, executors_per_node=1) as cluster, reorder.connect(cluster.address):
    reorder.map(toolz.curry(operator.add, 1), [1])
"""
    notebook = nbformat.v4.new_notebook(cells=[nbformat.v4.new_code_cell(cell)])
    NotebookClient(notebook, allow_errors=True).execute()
    assert not [
        output.evalue for output in notebook.cells[0].outputs if output.get("ename") == "PicklingError"
    ]
