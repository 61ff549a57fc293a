"""State that a function uses without naming it as a global reaches its tasks, or the launch raises."""

import asyncio
import builtins
import logging
import marshal
import mimetypes
import os
import subprocess
import sys

import nbformat
import numpy as np
import pandas as pd
import pytest
from nbclient import NotebookClient
from pandas.tseries.holiday import AbstractHolidayCalendar, Holiday, USFederalHolidayCalendar

import reorder as ro
from reorder.user_code import code_loading
from tests.integration.test_function_files import read_deferred
from tests.integration.test_installed_packages import client as client
from tests.integration.test_installed_packages import cluster as cluster
from tests.integration.test_installed_packages import install_module as install_module
from tests.integration.test_installed_packages import root as root
from tests.integration.test_object_graph import define_program as define_program
from tests.integration.test_user_modules import write_module as write_module

pytestmark = pytest.mark.long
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


def test_a_curried_function_runs_from_a_notebook():
    cell = """
import operator, reorder, toolz
with reorder.LocalCluster(1, executors_per_node=1) as cluster, reorder.connect(cluster.address):
    assert reorder.map(toolz.curry(operator.add, 1), [1]) == [2]
"""
    notebook = nbformat.v4.new_notebook(cells=[nbformat.v4.new_code_cell(cell)])
    NotebookClient(notebook).execute()


def test_logger_levels_fill_values_and_mime_types_reach_tasks(client, caplog, monkeypatch):
    def read_settings(name):
        return logging.getLogger(name).level, np.ma.masked_all(1).filled()[0], mimetypes.guess_type(name)[0]

    mimetypes.init()
    with caplog.at_level(logging.DEBUG, "own.project"), monkeypatch.context() as patches:
        patches.setitem(np.ma.core.default_filler, "f", -999.0)
        patches.setitem(mimetypes.types_map, ".project", "text/x-own")
        assert set(ro.map(read_settings, ["own.project"] * 12)) == {(logging.DEBUG, -999, "text/x-own")}
    assert set(ro.map(read_settings, ["own.project"] * 12)) == {(logging.NOTSET, 1e20, None)}


@pytest.mark.parametrize("expression", ["sqlite3.connect(DIRECTORY + '/{}.db')", "({} for _ in range(9))"])
def test_a_replaced_connection_or_generator_raises(client, write_module, tmp_path, expression):
    source = f"""
        import sqlite3
        DIRECTORY = "{tmp_path}"
        HANDLE = {expression.format(1000)}
        def has_handle(_): return bool(HANDLE)
    """
    module = write_module("own_handles", source)
    assert ro.map(module.has_handle, [0]) == [True]
    module.HANDLE.close()
    module.HANDLE = eval(expression.format(2000), vars(module))
    with pytest.raises(RuntimeError, match=r"own_handles\.HANDLE differs"):
        ro.map(module.has_handle, [0])
    module.HANDLE.close()


def test_a_deferred_function_lists_its_output_directory_at_its_line(client, tmp_path):
    def count_inputs():
        (tmp_path / "report").write_text("done")
        return len(list(tmp_path.glob("*.input")))

    assert read_deferred(client, count_inputs, (tmp_path / "next.input").touch, side_effects=True) == 0


def test_a_deferred_launch_waits_if_its_function_names_listdir(client, tmp_path):
    assert read_deferred(client, lambda: len(os.listdir(tmp_path)), (tmp_path / "next.input").touch) == 0


def test_pandas_eval_finds_a_global_of_the_script(client, define_program):
    source = "import pandas as pd\nSCALE = 2\nfunction = lambda item: pd.eval('SCALE + 0')"
    assert ro.map(define_program(source, "script").function, [0]) == [2]


def test_a_name_that_was_added_to_builtins_reaches_tasks(client, monkeypatch):
    for scale in (2, 3):
        monkeypatch.setattr(builtins, "ADDED_SCALE", scale, raising=False)
        assert ro.map(lambda _: ADDED_SCALE, [0]) == [scale]  # noqa: F821


@pytest.mark.parametrize("name", ["display", "_"])
def test_a_builtin_of_ipython_or_gettext_reaches_tasks(client, define_program, monkeypatch, name):
    monkeypatch.setattr(builtins, name, str.upper, raising=False)
    assert ro.map(define_program(f"def function(text): return {name}(text)", "script").function, "a") == ["A"]


def count_holidays(year):
    return len(USFederalHolidayCalendar().holidays(f"{year}-01-01", f"{year}-12-31"))


def test_a_change_of_a_holiday_calendar_reaches_tasks(client, monkeypatch):
    assert ro.map(count_holidays, [2024]) == [11]
    with monkeypatch.context() as patches:
        patches.setattr(USFederalHolidayCalendar, "rules", list(USFederalHolidayCalendar.rules))
        USFederalHolidayCalendar.rules.append(Holiday("Christmas Eve", month=12, day=24))
        patches.setattr(AbstractHolidayCalendar, "start_date", pd.Timestamp("2024-07-01"))
        assert ro.map(count_holidays, [2024] * 8) == [12] * 8
        assert ro.map(lambda _: USFederalHolidayCalendar().holidays()[0].month, [0]) == [7]
    assert ro.map(count_holidays, [2024] * 8) == [11] * 8
    assert set(ro.map(lambda _: USFederalHolidayCalendar().holidays()[0].year, range(8))) == {1970}


def test_a_task_leaves_no_change_in_a_holiday_calendar(client):
    def add_holiday(year):
        USFederalHolidayCalendar.rules.append(Holiday("Christmas Eve", month=12, day=24))
        return count_holidays(year)

    assert ro.map(add_holiday, [2024]) == [12]
    assert ro.map(count_holidays, [2024] * 8) == [11] * 8


def test_log_records_of_tasks_reach_the_handlers_of_the_client(client, caplog):
    def process_station(name):
        logging.getLogger("own.stations").debug("opened %s", name)
        logging.getLogger("own.stations").info("skipped %s", name, extra={"station": name})
        try:
            {}[name]
        except KeyError:
            logging.exception("no data")

    ro.map(lambda _: logging.basicConfig(level=logging.DEBUG), range(8))  # Its handler ends with the task.
    with caplog.at_level(logging.INFO):
        ro.map(process_station, ["oslo", "lima"])
        with pytest.raises(ZeroDivisionError) as raised:
            ro.map(lambda name: process_station(name) or 1 / 0, ["rome"])
    records = [item for item in caplog.records if item.funcName == "process_station"]
    assert [item.getMessage() for item in records] == ["skipped oslo", "no data", "skipped lima", "no data"]
    assert (records[2].name, records[2].station, records[3].levelno) == (
        "own.stations",
        "lima",
        logging.ERROR,
    )
    assert "KeyError: 'lima'" in caplog.text
    assert "skipped rome" in ro.get_fault(raised.value).output


def test_log_records_keep_numbers_and_follow_the_levels_of_the_client(client, caplog):
    def log_in_library(_):
        (loop := asyncio.new_event_loop()).default_exception_handler({"message": "library record"})
        loop.close()

    ro.map(lambda value: logging.warning("done", extra={"mean": value}), [np.float32(1.5)])
    assert [item.mean for item in caplog.records if item.name == "root"] == [1.5]
    for level, count in ((logging.CRITICAL, 0), (logging.ERROR, 1)):
        with caplog.at_level(level, "asyncio"):
            caplog.handler.setLevel(logging.NOTSET)
            ro.map(log_in_library, [0])
        assert caplog.text.count("library record") == count


def test_log_records_beyond_the_limit_of_output_are_truncated(client, caplog, capsys):
    ro.map(lambda count: [logging.warning("%0100d", index) for index in range(count)], [1000])
    assert 600 < sum(item.name == "root" for item in caplog.records) < 700
    assert "task output truncated" in capsys.readouterr().err


def test_a_handle_that_a_package_keeps_in_a_context_variable_stays_in_the_client(install_module):
    source = """
        import contextvars
        LOOP = contextvars.ContextVar("loop", default=None)
        def ensure_loop():
            if LOOP.get() is None: LOOP.set(index for index in range(9))
            return LOOP.get()
        def has_loop(_): return bool(ensure_loop())
    """
    module = install_module("context_handles", source)
    module.ensure_loop()
    assert ro.map(module.has_loop, [0]) == [True]


def test_stored_bytecode_without_a_version_is_refused_by_another_python():
    code = (lambda tile: abs(tile) + 1).__code__
    data = marshal.dumps(code)
    assert code_loading.create_function(data, {})(-1) == 2
    # The instructions of that lambda in Python 3.12 and 3.11.
    foreign_code = bytes.fromhex(
        "9700740100000000000000007c00ab0100000000000064017a0000005300"
        if sys.version_info < (3, 12)
        else "97007401000000000000000000007c00a6010000ab01000000000000000064017a0000005300"
    )
    native, foreign = (len(item).to_bytes(4, "little") + item for item in (code.co_code, foreign_code))
    with pytest.raises(RuntimeError, match="another minor version of Python"):
        code_loading.create_function(data.replace(native, foreign), {})
