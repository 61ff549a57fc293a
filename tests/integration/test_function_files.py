"""A function sees its files as they were at the launching line, or its launch raises."""

import contextlib
import ctypes
import logging
import os
import signal
import time
from pathlib import Path

import netCDF4
import numpy as np
import pandas as pd
import pytest
import scipy.io
import scipy.signal
import xarray as xr

import reorder as ro
from reorder.executor.messages import TaskStatus
from reorder.primitives.payload import pack_object
from reorder.protocol.messages import TaskProperties
from tests.audit import functions as audit_functions
from tests.executor_support import ExecutorProcess
from tests.integration.test_user_modules import write_module as write_module


@pytest.fixture(autouse=True)
def enter_directory(tmp_path, monkeypatch):
    (tmp_path / "input").mkdir()
    monkeypatch.chdir(tmp_path / "input")


def read_deferred(client, read_value, change_files, **options):
    """Return the task's value. It runs after change_files, unless its launch waits."""
    window, waiter = client.session.core.window, client.session.waiter
    wait_for_completion = waiter.wait_for_completion
    array = ro.asarray(np.zeros(1))
    client.sync()
    with ro.deferred(), pytest.MonkeyPatch.context() as patches:
        patches.setattr(window, "_is_held", lambda entry, now: True)
        patches.setattr(
            waiter, "wait_for_completion", lambda entry: (patches.undo(), wait_for_completion(entry))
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


READERS = {
    "open": lambda path: int(open(path).read()),  # noqa: SIM115
    "pathlib": lambda path: int(Path(path).read_text()),
    "method": lambda path, read_text=Path.read_text: int(read_text(Path(path))),
    "size": lambda path: os.path.getsize(path),
    "alias": lambda path, get_status=os.stat: get_status(path).st_size,
    "numpy": lambda path: np.loadtxt(path),
    "pandas": lambda path: pd.read_csv(path, header=None).iloc[0, 0],
    "compiled alias": lambda path, read_array=np.fromfile: read_array(path, sep=" ")[0],
    "mode as a key": lambda path: int(next(open({"w": path}["w"]))),  # noqa: SIM115
    "mode in another call": lambda path: int(next(open(path)).strip("x")),  # noqa: SIM115
    "computed name": lambda path: getattr(np, "".join(["lo", "adtxt"]))(path),
}


def test_a_deferred_launch_waits_for_a_reader_in_an_object_array(client):
    (path := Path("scale_0")).write_text("1")
    readers = ro.asarray(np.array([np.loadtxt]))
    with ro.deferred():
        result = readers.map_blocks(lambda tile: tile[0](f"scale_{tile.size - 1}")[None], dtype=float)
        path.write_text("22")
    assert result.item() == 1


@pytest.mark.parametrize("name", READERS)
def test_a_deferred_function_reads_a_computed_path_at_its_line(client, name):
    (path := Path("scale_0")).write_text("1")
    read_path = READERS[name]
    assert (
        read_deferred(client, lambda index=0: read_path(f"scale_{index}"), lambda: path.write_text("22")) == 1
    )


def test_a_deferred_function_reads_with_scipy_at_its_line(client):
    scipy.io.savemat("scale.mat", {"scale": 1})
    assert (
        read_deferred(client, lambda: scipy.io.loadmat("scale.mat")["scale"].item(), Path("scale.mat").unlink)
        == 1
    )


def test_a_read_that_the_code_does_not_name_raises_after_the_line(client):
    def read_scale():
        return np.__getattribute__("loadtxt")("scale")

    Path("scale").write_text("1")
    with pytest.raises(ro.SourceChangedError, match="outside deferred mode"):
        read_deferred(client, read_scale, lambda: None)
    assert ro.zeros(1).map_blocks(lambda tile: tile + read_scale(), dtype=float).item() == 1


def append_line():
    with open("log", "a") as file:
        print("line", file=file)


def wait_for_release():
    while not os.path.exists("release"):
        time.sleep(0.01)


@pytest.mark.parametrize(
    "function",
    [
        lambda: print("tile"),
        lambda: logging.getLogger("own").info("tile"),
        lambda: np.random.default_rng(0).normal(),
        lambda: scipy.signal.detrend(np.arange(4.0)),
        lambda: pd.Series([1.0], pd.date_range("2000", periods=1, tz="Europe/Paris")).rolling(1).mean(),
        lambda: xr.DataArray([1.0]).mean(),
        lambda: xr.Dataset({"profile": 1.0}).profile,
        append_line,
        wait_for_release,
    ],
)
def test_a_deferred_function_that_reads_no_file_does_not_wait(client, function):
    array = ro.asarray(np.zeros(1))
    with ro.deferred():
        result = array.map_blocks(lambda tile: (function(), 1 // 0), dtype=float)
        Path("release").touch()
        with pytest.raises(ZeroDivisionError):
            result.item()


@pytest.mark.parametrize(
    "name", ["fail_tile", "check_tile", "step_tile", "append_line", "add_executor_state", "crash_tile"]
)
def test_a_function_of_the_audit_does_not_wait(name):
    manifest = pack_object(getattr(audit_functions, name)).get_manifest()
    assert not (manifest.can_read_files or manifest.has_untracked_file_access)


def retarget_link():
    Path("latest").unlink()
    Path("latest").symlink_to("new")


def swap_directories():
    Path("old").rename("archive")
    Path("new").rename("old")
    Path("old/swap.log").touch()


@pytest.mark.parametrize(("path", "change_files"), [("link", retarget_link), ("old/scale", swap_directories)])
def test_a_chain_of_links_and_a_swapped_directory_are_read_at_the_line(client, path, change_files):
    for name, text in [("old", "1"), ("new", "2")]:
        Path(name).mkdir()
        Path(name, "scale").write_text(text)
    Path("latest").symlink_to("old")
    Path("link").symlink_to("latest/scale")
    assert read_deferred(client, lambda: float(Path(path).read_text()), change_files) == 1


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
