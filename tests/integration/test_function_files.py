"""A function sees its files as they were at the launching line, or its launch raises."""

import contextlib
import ctypes
import os
import signal
import time
from pathlib import Path
from unittest.mock import Mock

import netCDF4
import numpy as np
import pandas as pd
import pytest

import reorder as ro
from reorder.executor.messages import TaskStatus
from reorder.protocol.messages import TaskProperties
from tests.executor_support import ExecutorProcess
from tests.integration.test_user_modules import write_module as write_module

SETTLING_SECONDS = 0.05
"""Exceeds the tolerance within which an earlier change counts as a later one."""


@pytest.fixture(autouse=True)
def enter_directory(tmp_path, monkeypatch):
    (tmp_path / "input").mkdir()
    monkeypatch.chdir(tmp_path / "input")


def read_deferred(client, read_value, change_files, **options):
    """Return the task's value. It runs after change_files, unless its launch waits."""
    window, waiter = client.session.core.window, client.session.waiter
    wait_for_completion, wait_for_entry = waiter.wait_for_completion, client.session.channel.wait_for_entry
    array = ro.asarray(np.zeros(1))
    client.sync()
    time.sleep(SETTLING_SECONDS)
    with ro.deferred(), pytest.MonkeyPatch.context() as patches:
        patches.setattr(window, "_is_held", lambda entry, now: True)
        patches.setattr(
            waiter, "wait_for_completion", lambda entry: (patches.undo(), wait_for_completion(entry))
        )
        patches.setattr(
            client.session.channel,
            "wait_for_entry",
            lambda *arguments: (patches.undo(), wait_for_entry(*arguments)),
        )
        array = ro.map_blocks(lambda tile: tile + read_value(), array, dtype=float, **options)
        change_files()
    return array.item()


def write_netcdf(value):
    with netCDF4.Dataset("forcing_0.nc", "w") as dataset:
        dataset.value = value


def read_netcdf(index=0):
    with contextlib.suppress(FileNotFoundError), netCDF4.Dataset(f"forcing_{index}.nc") as dataset:
        return dataset.value
    return 0


def test_a_deferred_launch_waits_if_compiled_code_can_open_files(client):
    write_netcdf(1)
    assert read_deferred(client, read_netcdf, lambda: write_netcdf(2)) == 1


def test_a_deferred_launch_waits_if_it_opens_a_file_for_update(client):
    np.ones(1).tofile("weight.bin")
    assert (
        read_deferred(
            client, lambda: np.memmap("weight.bin", float)[0], lambda: np.zeros(1).tofile("weight.bin")
        )
        == 1
    )


@pytest.mark.long
@pytest.mark.parametrize("read_value", [read_netcdf, lambda: ctypes.CDLL(None).access(b"missing", os.F_OK)])
def test_a_task_whose_compiled_code_misses_a_file_is_not_adopted(tmp_path, read_value):
    def add_value(tile):
        return tile + read_value()

    with ExecutorProcess(tmp_path) as executor:
        for _ in range(2):
            assert executor.run_task(add_value).summary.properties != TaskProperties.NONE
        assert executor.run_task(add_value, is_predicted=True).status == TaskStatus.PREMATURE_READ


def test_a_python_file_that_a_library_reads_is_checked(client):
    Path("scale_0.py").write_text("1")
    with pytest.raises(ro.SourceChangedError):
        read_deferred(
            client,
            lambda index=0: pd.read_csv(f"scale_{index}.py", header=None).iloc[0, 0],
            lambda: Path("scale_0.py").write_text("2"),
        )


@pytest.fixture
def hide_clock_lead(client, monkeypatch):
    """No node has reported its clock yet, so a deferred launch does not wait."""
    monkeypatch.setattr(type(client.session.channel), "clock_lead", 0.0)


@pytest.mark.usefixtures("hide_clock_lead")
def test_a_named_file_is_checked_although_the_clock_of_the_client_is_ahead(client, monkeypatch):
    (path := Path("scale.txt")).write_text("1")
    monkeypatch.setattr(time, "time", lambda: time.time_ns() / 1e9 + 600)
    with pytest.raises(ro.SourceChangedError):
        read_deferred(client, lambda: float(path.read_text()), lambda: path.write_text("2"))


@pytest.mark.long
@pytest.mark.usefixtures("hide_clock_lead")
def test_a_computed_path_is_checked_although_the_clock_of_the_client_is_ahead(client, monkeypatch):
    def change_file():
        time.sleep(2)  # The nodes know the client's clock only to within the latency of a launch.
        path.write_text("2")

    (path := Path("scale_0")).write_text("1")
    monkeypatch.setattr(time, "time", lambda: time.time_ns() / 1e9 + 600)
    with pytest.raises(ro.SourceChangedError):
        read_deferred(client, lambda index=0: int(Path(f"scale_{index}").read_text()), change_file)
    assert read_deferred(client, lambda index=0: int(Path(f"scale_{index}").read_text()), lambda: None) == 2


@pytest.mark.usefixtures("hide_clock_lead")
def test_an_unchanged_named_file_is_accepted_although_the_clocks_of_the_nodes_are_behind(client, monkeypatch):
    (path := Path("scale.txt")).write_text("1")
    monkeypatch.setattr("reorder.driver.core.dispatch.time", Mock(time=lambda: time.time() + 600))
    assert read_deferred(client, lambda: float(path.read_text()), lambda: None) == 1


@pytest.mark.parametrize("is_computed", [False, True])
def test_a_later_change_is_not_read_if_the_nodes_report_the_lead_of_the_clock(
    client, monkeypatch, is_computed
):
    def read_computed_path(index=0):
        return int(Path(f"scale_{index}").read_text())

    (path := Path("scale_0")).write_text("1")
    monkeypatch.setattr(time, "time", lambda: time.time_ns() / 1e9 + 600)
    read_value = read_computed_path if is_computed else lambda: int(path.read_text())
    assert read_deferred(client, read_value, lambda: path.write_text("2")) == 1
    assert read_deferred(client, read_value, lambda: None) == 2


def retarget_link():
    Path("latest").unlink()
    Path("latest").symlink_to("new")


def swap_directories():
    Path("old").rename("archive")
    Path("new").rename("old")
    Path("old/swap.log").touch()


@pytest.mark.parametrize(("path", "change_files"), [("link", retarget_link), ("old/scale", swap_directories)])
def test_a_chain_of_links_and_a_swapped_directory_are_checked(client, path, change_files):
    for name, text in [("old", "1"), ("new", "2")]:
        Path(name).mkdir()
        Path(name, "scale").write_text(text)
    Path("latest").symlink_to("old")
    Path("link").symlink_to("latest/scale")
    with pytest.raises(ro.SourceChangedError):
        read_deferred(client, lambda: float(Path(path).read_text()), change_files)


def test_a_function_that_writes_elsewhere_has_its_listing_checked(client, tmp_path):
    def count_files(list_directory=os.listdir):  # A function that names listdir is not deferred.
        (tmp_path / "report").write_text("done")
        return len(list_directory())

    with pytest.raises(ro.SourceChangedError):
        read_deferred(client, count_files, Path("next_year").touch, side_effects=True)


@pytest.mark.long
def test_opening_a_named_pipe_is_an_effect(tmp_path):
    def open_pipe(tile):
        os.close(os.open(tmp_path / "records", os.O_RDONLY | os.O_NONBLOCK))
        return tile

    os.mkfifo(tmp_path / "records")
    with ExecutorProcess(tmp_path) as executor:
        assert executor.run_task(open_pipe, side_effects=True).status == TaskStatus.SUCCESS
        assert executor.run_task(open_pipe) == (-signal.SIGSYS, "")


def test_a_source_module_cannot_truncate_a_file_again(client, write_module):
    module = write_module(
        "own_logging", "LOG = open('run.log', 'w')\ndef log_item(item): print(item, file=LOG)"
    )
    with module.LOG:
        print("calibrated", file=module.LOG, flush=True)
        with pytest.raises(RuntimeError, match="would truncate"):
            ro.map(module.log_item, [0])
    assert Path("run.log").read_text() == "calibrated\n"


def test_the_directory_of_a_module_and_a_database_in_memory_do_not_count_as_read(
    client, write_module, tmp_path
):
    source = """
        import contextlib, sqlite3
        class Scales(dict):
            def __setitem__(self, name, value): super().__setitem__(name, value)
        SCALES = Scales(ocean=2)
        def get_scale():
            with contextlib.closing(sqlite3.connect(":memory:")):
                return SCALES["ocean"]
    """
    get_scale = write_module("own_scales", source).get_scale
    for path in (tmp_path / "notes", Path("notes")):
        assert read_deferred(client, get_scale, path.touch) == 2
