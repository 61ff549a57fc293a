"""Runs tasks in real executor processes, without a node or a driver."""

import ctypes
import decimal
import gc
import os
import random
import signal
import sys
import time
import warnings
from functools import partial
from pathlib import Path

import netCDF4
import numpy as np
import psutil
import pytest
import xarray as xr

from reorder.errors import SourceChangedError
from reorder.executor.dispatch_level import get_dispatch_level
from reorder.executor.messages import TaskStatus
from reorder.primitives.exceptions import decode_exception, decode_task_output
from reorder.primitives.payload import pack_importable, pack_object
from reorder.protocol.dispatch_level import DispatchLevel, intersect_levels
from reorder.protocol.messages import TaskProperties
from reorder.user_code.cached_files import TIMESTAMP_TOLERANCE
from reorder.user_code.classification import declare_irreproducible
from reorder.user_code.file_reads import FileAccesses
from tests.executor_support import ExecutorProcess, open_socket


@pytest.fixture(scope="module")
def executor(tmp_path_factory):
    with ExecutorProcess(tmp_path_factory.mktemp("executor")) as process:
        yield process


def write_parameter(directory, value):
    np.save(directory / "next.npy", [value])
    (directory / "next.npy").replace(directory / "parameter.npy")
    with netCDF4.Dataset(directory / "next.nc", "w") as dataset:
        dataset.value = value
    (directory / "next.nc").replace(directory / "parameter.nc")
    (directory / "flag").unlink() if value else (directory / "flag").touch()


def read_netcdf(directory):
    with netCDF4.Dataset(f"{directory}/parameter.nc") as dataset:
        return dataset.value


READERS = {
    "open": lambda directory: np.load(directory / "parameter.npy")[0],
    "memory map": lambda directory: np.load(directory / "parameter.npy", mmap_mode="r")[0],
    "stat": lambda directory: os.path.getsize(directory / "parameter.npy"),
    "exists": lambda directory: Path(directory, "flag").exists(),
    "access": lambda directory: os.access(directory / "flag", os.F_OK),
    "listing": lambda directory: len(os.listdir(directory)),
    "glob": lambda directory: len(list(directory.glob("f*"))),
    "C library": read_netcdf,
}


@pytest.mark.long
@pytest.mark.parametrize("side_effects", [False, True])
@pytest.mark.parametrize("route", READERS)
def test_a_read_after_the_launch_has_returned_raises(executor, tmp_path, route, side_effects):
    read_parameter = READERS[route]

    def add_parameter(tile):
        return tile + read_parameter(tmp_path)

    write_parameter(tmp_path, 0.0)
    result = executor.run_task(add_parameter, side_effects=side_effects)
    assert result.status == TaskStatus.SUCCESS and TaskProperties.READS_FILES in result.summary.properties
    assert executor.run_task(add_parameter, is_predicted=True).status == TaskStatus.PREMATURE_READ
    assert pack_object(add_parameter).get_manifest().can_read_files
    if route != "C library":  # An executor cannot see this read, so only the wait protects it.
        result = executor.run_task(add_parameter, side_effects=side_effects, has_returned=True)
        error, _ = decode_exception(result.detail)
        assert isinstance(error, SourceChangedError) and str(tmp_path) in str(error)


def test_a_task_that_stops_before_its_first_tile_has_read_no_file(tmp_path):
    path = tmp_path / "log"

    def append_line(tile):
        with open(path, "a") as file:
            file.write("line")
        return tile

    path.write_text("")
    with ExecutorProcess(tmp_path) as executor:  # A new one sees the request to stop before its task.
        result = executor.run_task(append_line, is_stopped=True, side_effects=True, has_returned=True)
    assert (result.status, path.read_text()) == (TaskStatus.STOPPED, "")


def test_a_task_may_wait_for_a_file_that_appears_after_the_launch(executor, tmp_path):
    path = tmp_path / "ready"

    def wait_for_file(tile):
        while not path.exists():
            time.sleep(0.01)
        return tile

    path.touch()
    result = executor.run_task(wait_for_file, has_returned=True)
    assert result.status == TaskStatus.SUCCESS and TaskProperties.READS_FILES in result.summary.properties


@pytest.mark.parametrize(
    "examine_file",
    [
        lambda path: sum(entry.stat().st_size for entry in os.scandir(os.path.dirname(path))),
        lambda path: ctypes.CDLL(None).access(path.encode(), os.W_OK),
    ],
)
def test_a_status_call_that_python_does_not_report_counts_as_a_read(executor, tmp_path, examine_file):
    path = tmp_path / "progress.log"
    path.write_text("first")
    function = partial(lambda tile, path: tile + examine_file(path), path=str(path))
    assert TaskProperties.READS_FILES in executor.run_task(function).summary.properties
    assert pack_object(function).get_manifest().can_read_files


def test_a_forked_child_that_exits_through_python_sends_no_result(executor):
    def exit_in_child(tile):
        if (pid := os.fork()) == 0:
            sys.exit(3)
        return tile * 0 + os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])

    assert executor.run_task(exit_in_child, side_effects=True).status == TaskStatus.SUCCESS
    assert (executor.values == 3).all()


def test_the_cache_of_an_installed_library_does_not_outlive_a_change(executor, tmp_path):
    path = tmp_path / "table.txt"

    def add_table(tile):
        import installed_cache

        return tile + installed_cache.load_number(path)

    for value in (1, 2):
        path.write_text(str(value))
        time.sleep(2 * TIMESTAMP_TOLERANCE)
        for _ in range(2):
            assert TaskProperties.READS_FILES in executor.run_task(add_table).summary.properties
            assert (executor.values == np.arange(4) + value).all()


def test_a_change_during_a_task_is_found_although_the_clock_of_the_node_is_ahead(tmp_path):
    path = tmp_path / "table.txt"

    def add_table(tile):
        import installed_cache

        value = installed_cache.load_number(path)
        if tile[0] == 0:
            for accesses in (item for item in gc.get_objects() if type(item) is FileAccesses):
                accesses.start_time += 600
            with open(tmp_path / "link", "w") as file:  # The executor does not attribute this to path.
                file.write("2")
        return tile + value

    path.write_text("1")
    (tmp_path / "link").symlink_to(path)
    with ExecutorProcess(tmp_path) as executor:
        executor.run_task(add_table, side_effects=True)
        assert (executor.values == np.arange(4) + 1).all()
        executor.run_task(add_table, start=4, side_effects=True)
        assert (executor.values == np.arange(4, 8) + 2).all()


def test_a_tile_that_an_installed_library_retains_reaches_no_later_task(executor):
    def add_first_tile(tile):
        import installed_cache

        return tile + installed_cache.retained.setdefault("tile", tile)

    for start in (10, 20):
        result = executor.run_task(add_first_tile, start=start)
        assert TaskProperties.IRREPRODUCIBLE in result.summary.properties
        assert (executor.values == np.arange(4) + 2 * start).all()


def test_an_exception_that_a_library_keeps_does_not_retain_the_tile(executor):
    def keep_exception(tile):
        import installed_cache

        try:
            raise KeyError
        except KeyError as error:
            installed_cache.retained["error"] = error
        return tile

    assert executor.run_task(keep_exception).summary.properties == TaskProperties.NONE


@pytest.mark.long
def test_an_executor_is_replaced_only_if_a_library_may_hold_changes_of_a_discarded_or_younger_task(tmp_path):
    def count_calls(tile):
        import installed_cache

        return tile * 0 + next(installed_cache.counter)

    def get_count(tile):
        import installed_cache

        return tile * 0 + (repr(installed_cache.counter) != "count(0)")

    def has_changes(**options):
        executor.run_task(get_count, **options)
        return executor.values[0] > 0

    with ExecutorProcess(tmp_path) as executor:
        executor.run_task(count_calls, sequence=1)
        executor.run_task(lambda tile: np.sqrt(tile), sequence=2)
        assert has_changes(sequence=3, squashed_sequence=2)
        assert not has_changes(sequence=4, squashed_sequence=1)
        executor.run_task(count_calls, sequence=6)
        assert not has_changes(sequence=5)


def test_a_task_leaves_no_precision_of_decimal(executor):
    executor.run_task(lambda tile: (setattr(decimal.getcontext(), "prec", 3), tile)[1])
    executor.run_task(lambda tile: tile * 0 + decimal.getcontext().prec)
    assert (executor.values == decimal.Context().prec).all()


def make_counter():
    calls = []
    return lambda tile: (calls.append(1), time.sleep(0.03), tile + len(calls))[-1]


def import_and_print(tile):
    import colorsys

    print(colorsys.ONE_THIRD)
    os.write(1, b"descriptor")
    warnings.warn("warning", stacklevel=1)
    return tile + np.random.default_rng(0).random()


@pytest.mark.parametrize(
    "function",
    [
        lambda tile: tile + 0 * np.random.rand(),
        lambda tile: tile + 0 * np.random.default_rng().random(),
        lambda tile: tile + 0 * random.random(),
        lambda tile: tile + 0 * random.Random().random(),
        lambda tile: tile + 0 * os.urandom(1)[0],
        lambda tile: tile + os.getpid(),
        lambda tile: tile + time.perf_counter(),
        lambda tile: tile + ctypes.CDLL(None).rand(),
        lambda tile, generator=np.random.default_rng(0): tile + 0 * generator.random(),  # noqa: B008
        make_counter(),
        declare_irreproducible(np.negative),
    ],
)
def test_irreproducible_functions_are_detected(executor, function):
    for _ in range(2):
        assert executor.run_task(function).summary.properties == TaskProperties.IRREPRODUCIBLE
    assert executor.run_task(lambda tile: tile + 1).summary.properties == TaskProperties.NONE


def test_imports_output_and_seeded_numbers_are_reproducible(executor):
    first, second = (executor.run_task(import_and_print) for _ in range(2))
    assert first.summary.digest == second.summary.digest
    assert first.summary.properties == second.summary.properties == TaskProperties.NONE
    assert first.outputs == second.outputs


def test_a_task_leaves_no_seed_or_environment_variable(executor):
    def change_process(tile):
        np.random.seed(0)
        os.environ["TASK_OFFSET"] = "5"
        raise KeyError

    executor.run_task(change_process)
    executor.run_task(lambda tile: tile * 0 + int(os.environ.get("TASK_OFFSET", 0)) + np.random.rand())
    assert executor.values[0] < 1 and executor.values[0] != np.random.RandomState(0).rand()


def test_a_task_leaves_no_library_setting(executor):
    def print_settings(tile, is_changing=False):
        import decimal

        import pandas as pd
        import xarray as xr

        if is_changing:
            xr.set_options(arithmetic_join="outer")
            pd.set_option("display.precision", 1)
            np.set_printoptions(precision=1)
            decimal.getcontext().prec = 1
            os.environ["TZ"] = "Etc/GMT-5"
            time.tzset()
            sys.path.append("missing")
            sys.setrecursionlimit(500)
            raise KeyError
        print(xr.get_options()["arithmetic_join"], pd.get_option("display.precision"), np.array([np.pi]))
        print(decimal.Decimal(1) / 3, time.localtime(0).tm_hour, sys.path[-1], sys.getrecursionlimit())
        return tile

    expected = executor.run_task(print_settings).outputs
    assert executor.run_task(partial(print_settings, is_changing=True)).status == TaskStatus.EXCEPTION
    assert expected and executor.run_task(print_settings).outputs == expected


def test_a_library_that_needs_a_writable_tile_gets_a_copy(executor):
    result = executor.run_task(lambda tile: np.nan_to_num(tile, copy=False) + 1)
    assert result.status == TaskStatus.SUCCESS and (executor.values == np.arange(4) + 1).all()


def fail_on_odd_tiles(tile):
    print("tile", int(tile[0]))
    if tile[0] % 2:
        warnings.warn("odd", stacklevel=1)
        raise ValueError(int(tile[0]))
    return tile + 1


def test_an_exception_carries_the_output_of_its_own_tile(executor):
    output = decode_task_output(executor.run_task(fail_on_odd_tiles).detail)
    assert output.startswith("tile 1\n") and output.endswith("UserWarning: odd\n")


def test_collecting_faults_runs_every_tile(executor):
    result = executor.run_task(fail_on_odd_tiles, collects_faults=True)
    assert (result.status, result.tile) == (TaskStatus.EXCEPTION, 1)
    assert [(tile, decode_exception(data)[0].args) for tile, data in result.failures] == [
        (1, (1,)),
        (3, (3,)),
    ]
    assert executor.values[::2].tolist() == [1, 3] and result.summary.properties == TaskProperties.NONE


def test_a_crash_leaves_the_output_and_the_stack(executor):
    def read_null_pointer(tile):
        print("before the crash")
        return ctypes.string_at(0)

    exit_code, output = executor.run_task(read_null_pointer)
    assert exit_code == -signal.SIGSEGV
    assert output.startswith("before the crash\n") and "in read_null_pointer" in output


def test_breakpoint_points_to_rerun_task(executor):
    error, _ = decode_exception(executor.run_task(lambda tile: breakpoint()).detail)
    assert isinstance(error, RuntimeError) and "rerun_task" in str(error)


def test_the_longest_running_tile_is_described_with_its_stack(executor):
    def hang_on_third_tile(tile):
        time.sleep(300 * (tile[0] == 2))
        return tile

    running_tile = executor.run_task(hang_on_third_tile, is_interrupted=True)
    assert running_tile.tile == 2 and running_tile.stack.endswith("in hang_on_third_tile\n")


def test_only_a_built_in_task_moves_to_the_executor_with_network_access(executor):
    assert executor.run_task(open_socket, pack=pack_importable).status == TaskStatus.SUCCESS
    assert executor.run_task(open_socket)[0] == -signal.SIGSYS


def test_the_common_dispatch_level_is_one_that_every_member_can_run():
    skylake = DispatchLevel("x86_64", ("X86_V3", "X86_V4"), "SkylakeX")
    zen = DispatchLevel("x86_64", ("X86_V3",), "Zen")
    sandy_bridge = DispatchLevel("x86_64", (), "Sandybridge")
    common = intersect_levels(skylake, zen)
    assert common == DispatchLevel("x86_64", ("X86_V3",), "Haswell") == intersect_levels(common, skylake)
    assert intersect_levels(common, sandy_bridge) == DispatchLevel("x86_64", (), "Nehalem")
    assert intersect_levels(None, zen) == intersect_levels(zen, zen) == zen


def test_an_executor_adopts_the_dispatch_level_of_the_cluster(executor):
    own_level = get_dispatch_level()
    level = intersect_levels(own_level, DispatchLevel(own_level.machine, (), "another"))
    executor.run_task(lambda tile: tile * 0 + (get_dispatch_level() == level), dispatch_level=level)
    assert executor.values.all()


def test_freed_memory_inside_the_heap_returns_to_the_system(executor):
    def fragment_heap(tile):
        import installed_cache

        temporary = np.ones(100 << 20, np.uint8)
        installed_cache.retained[len(installed_cache.retained)] = bytes(temporary[: 8 << 20])
        return tile

    def measure_private_bytes(tile):
        memory = psutil.Process().memory_info()
        return tile * 0 + memory.rss - memory.shared

    executor.run_task(measure_private_bytes)
    initial_bytes = executor.values[0]
    executor.run_task(fragment_heap)
    executor.run_task(measure_private_bytes)
    assert executor.values[0] - initial_bytes < 60 << 20


def test_importing_an_http_library_is_no_effect(executor):
    def import_library(tile):
        import urllib3

        return tile + len(urllib3.__name__)

    assert executor.run_task(import_library).status == TaskStatus.SUCCESS


def test_the_captured_values_of_each_launch_are_checked_for_changes(executor):
    def extend_sequence(sequence, tile):
        sequence += (0,)
        return tile

    for sequence, expected in [((), TaskProperties.NONE), ([], TaskProperties.IRREPRODUCIBLE)]:
        function = partial(lambda sequence, tile: extend_sequence(sequence, tile + len(repr(0))), sequence)
        assert executor.run_task(function).summary.properties == expected


def test_reading_a_captured_dataset_is_no_change_of_state(executor):
    weights = xr.Dataset({"area": ("cell", [1.0, 2.0])}, {"cell": [3, 4]})
    result = executor.run_task(lambda tile: tile + weights.sel(cell=4).area.item() + len(weights.attrs))
    assert result.status == TaskStatus.SUCCESS and result.summary.properties == TaskProperties.NONE
