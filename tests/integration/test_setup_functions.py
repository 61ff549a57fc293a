"""Client.register_setup gives every executor of later launches the state that cannot travel."""

import csv
import functools
import os
import re
import sqlite3
import statistics
import string
import textwrap
import time
from pathlib import Path

import numcodecs
import numpy as np
import pandas as pd
import psutil
import pytest
import xarray as xr
import zarr

import reorder as ro
from reorder.user_code import deferral
from tests.capacity_support import VALUES, connect_with_capacity, count_recomputed_tiles, open_archive
from tests.integration.test_installed_packages import client as client
from tests.integration.test_installed_packages import cluster as cluster
from tests.integration.test_installed_packages import install_module as install_module
from tests.integration.test_installed_packages import root as root
from tests.integration.test_object_graph import LOCATIONS
from tests.integration.test_object_graph import define_program as define_program
from tests.integration.test_user_modules import write_module as write_module
from tests.support import wait_until


@pytest.fixture(autouse=True)
def remove_dialect():
    yield
    if "offset" in csv.list_dialects():
        csv.unregister_dialect("offset")


def make_setup(offset):
    """The dialects of csv are in compiled code, where no comparison finds them."""
    return lambda: csv.register_dialect("offset", delimiter=str(offset))


def add_offset(tile):
    return tile + (int(csv.get_dialect("offset").delimiter) if "offset" in csv.list_dialects() else 0)


def get_offsets():
    return set(ro.map_blocks(add_offset, ro.zeros(8, chunks=1), dtype=float).compute().tolist())


def test_setups_apply_in_program_order_and_not_to_the_next_client(cluster, monkeypatch):
    monkeypatch.setattr(deferral, "DEFERRED_PACKAGES", deferral.DEFERRED_PACKAGES | {"csv"})
    with ro.connect(cluster.address, mode="deferred", min_block_elements=1) as client:
        results = []
        for offset in (1, 2):
            results.append(ro.map_blocks(add_offset, ro.zeros(8, chunks=1), dtype=float))
            client.register_setup(make_setup(offset))
            assert add_offset(0) == offset
        assert [set(item.compute().tolist()) for item in results] == [{0}, {1}]
        assert get_offsets() == {2}
    with ro.connect(cluster.address, min_block_elements=1):
        assert get_offsets() == {0}


def test_a_replaced_executor_runs_the_setups_and_their_output_is_shown_once(client, capfd):
    client.register_setup(lambda: print("ready") or make_setup(3)())
    for pid in set(ro.map(lambda _: os.getpid(), range(8))):
        psutil.Process(pid).kill()
    assert get_offsets() == {3}
    with pytest.raises(ZeroDivisionError):
        ro.map(lambda item: csv.unregister_dialect("offset") or 1 / item, [0] * 8)
    assert get_offsets() == {3}
    assert capfd.readouterr().out.count("ready") == 1


@pytest.mark.long
def test_a_node_that_joins_later_runs_the_setups():
    with ro.LocalCluster(1, executors_per_node=1) as cluster, ro.connect(cluster.address) as client:
        client.register_setup(make_setup(4))
        cluster.add_node()
        wait_until(lambda: client.get_stats()["node_count"] == 2)
        results = ro.map(lambda item: (os.getppid(), add_offset(item)), [0] * 64)
        assert [len({pid for pid, _ in results}), {offset for _, offset in results}] == [2, {4}]


@pytest.mark.parametrize("fails_in_client", [True, False])
def test_a_setup_that_raises_is_not_registered(client, fails_in_client):
    client_pid, values = os.getpid(), ro.arange(8, chunks=1)

    def fail_after_change():
        make_setup(9)()
        if (os.getpid() == client_pid) == fails_in_client:
            raise LookupError("no license")

    client.register_setup(make_setup(1))
    with pytest.raises(LookupError, match="no license"):
        client.register_setup(fail_after_change)
    assert get_offsets() == {1}
    assert values.sum().item() == 28


def test_a_setup_that_fails_later_is_raised_by_a_launch_until_it_is_repaired(client, tmp_path):
    (path := tmp_path / "offset").write_text("5")
    client.register_setup(lambda: make_setup(path.read_text())())
    path.unlink()
    for pid in set(ro.map(lambda _: os.getpid(), range(8))):
        psutil.Process(pid).kill()
    with pytest.raises(FileNotFoundError) as raised:
        get_offsets()
    assert "The setup function" in "".join(raised.value.__notes__)
    assert (ro.ones(8, chunks=1) + 1).sum().item() == 16
    path.write_text("5")
    assert get_offsets() == {5}


def test_invalid_setups_are_refused_before_they_run(client):
    with pytest.raises(TypeError, match="must be callable"):
        client.register_setup("setup.py")
    table = np.zeros(1 << 18)
    with pytest.raises(ValueError, match="MAX_SETUP_BYTES"):
        client.register_setup(lambda: table.fill(1))
    assert not table.any()


def test_a_setup_may_have_effects_and_its_executor_stays_confined(client, tmp_path):
    client.register_setup(lambda: (tmp_path / str(os.getpid())).touch())
    pids = ro.map(lambda _: os.getpid(), range(8))
    assert {*pids, os.getpid()} == {int(path.name) for path in tmp_path.iterdir()}
    with pytest.raises(ZeroDivisionError), ro.deferred():
        ro.map_blocks(lambda tile: time.sleep(0.3) or 1 // int(tile[0]), ro.zeros(1), dtype=int)
        ro.map_blocks(lambda tile: (tmp_path / "late").touch() or tile, ro.zeros(8, chunks=1), dtype=float)
    assert not (tmp_path / "late").exists()


@pytest.mark.parametrize("location", ["script", "module", "source"])
def test_each_process_has_its_own_handle_and_no_discarded_task_writes_to_it(
    client, define_program, tmp_path, location
):
    source = f"""
        import time
        LOG = None
        def open_log():
            global LOG
            LOG = LOG or open("{tmp_path}/log", "ab", buffering=0)
        def fail_slowly(tile): time.sleep(0.3); raise KeyError
        def function(tile): return tile + LOG.write(b"x")
    """
    program = define_program(source, location)
    client.register_setup(program.open_log)
    with program.LOG:
        with pytest.raises(KeyError), ro.deferred():
            ro.map_blocks(program.fail_slowly, ro.zeros(1), dtype=float)
            ro.map_blocks(program.function, ro.zeros(8, chunks=1), dtype=float)
        assert (tmp_path / "log").read_text() == ""
        assert ro.map(program.function, range(4)) == [1, 2, 3, 4]
    assert (tmp_path / "log").read_text() == "xxxx"


def test_later_changes_of_the_program_apply_on_top_of_a_setup(client, install_module, monkeypatch):
    module = install_module("setup_state", "SCALE, NAMES, HANDLE = 1, [], None")
    monkeypatch.setenv("SETUP_REGION", "north")

    def configure():
        module.SCALE, module.HANDLE = 2, (item for item in ())
        module.NAMES.append(os.environ["SETUP_REGION"])
        np.set_printoptions(precision=3)
        xr.set_options(display_width=50)

    def read_state(_):
        options = np.get_printoptions()["precision"], xr.get_options()["display_width"]
        return module.SCALE, module.NAMES, bool(module.HANDLE), options

    with np.printoptions(), xr.set_options(display_width=80):
        client.register_setup(configure)
        assert ro.map(read_state, range(4)) == [(2, ["north"], True, (3, 50))] * 4
    module.SCALE = 1
    assert ro.map(read_state, range(4)) == [(1, ["north"], True, (8, 80))] * 4


def test_a_read_runs_after_the_setups(client, tmp_path):
    class OffsetCodec(numcodecs.abc.Codec):
        codec_id = "test_offset"

        def encode(self, buffer):
            return np.frombuffer(buffer)

        def decode(self, buffer, out=None):
            return add_offset(np.frombuffer(buffer))

    numcodecs.register_codec(OffsetCodec)
    zarr.create_array(tmp_path, data=np.ones(4000), chunks=(1000,), zarr_format=2, filters=[OffsetCodec()])
    client.register_setup(make_setup(2))
    assert ro.from_zarr(tmp_path).mean().item() == 3


@pytest.mark.long
def test_a_recomputed_result_keeps_the_setups_of_its_launch(cluster, tmp_path):
    with connect_with_capacity(cluster, 0.4) as client:
        client.register_setup(make_setup(1))
        result = open_archive(tmp_path).map_blocks(add_offset, dtype=float)
        client.register_setup(make_setup(5))
        np.testing.assert_array_equal(result.max(axis=0).compute(), VALUES.max(axis=0) + 1)
        maxima = result.map_blocks(lambda tile: add_offset(tile[:, :1, :1]), dtype=float, chunks=(2, 1, 1))
        np.testing.assert_array_equal(maxima.compute(), VALUES[:, :1, :1] + 1 + 5)
        assert count_recomputed_tiles(client)


def test_an_event_loop_of_a_setup_does_not_make_functions_run_unconfined(client):
    client.register_setup(lambda: zarr.zeros(1)[0])
    statuses = ro.map(lambda _: Path("/proc/self/status").read_text(), range(4))
    own_count = re.search(r"Seccomp_filters:\s*(\d+)", Path("/proc/self/status").read_text())[1]
    assert all(f"Seccomp_filters:\t{int(own_count) + 1}" in status for status in statuses)


@pytest.mark.long
def test_a_retry_reuses_no_tile_from_before_a_setup(client):
    def add_slowly(tile):
        time.sleep(0.15)
        return np.array([6 // int(add_offset(tile)[0])])

    values = ro.asarray(np.array([1, 1, 1, 0]), chunks=1)
    with pytest.raises(ZeroDivisionError):
        values.map_blocks(add_slowly, dtype=int)
    client.register_setup(make_setup(2))
    assert values.map_blocks(add_slowly, dtype=int).compute().tolist() == [2, 2, 2, 3]


@pytest.mark.parametrize("location", ["script", "module", "source"])
@pytest.mark.parametrize("target", ["STATE['database']", "Settings.database", "SETTINGS.database"])
def test_a_setup_may_store_a_handle_in_an_object_that_still_travels(client, define_program, location, target):
    source = f"""
        import sqlite3
        class Settings: database = None
        STATE, SETTINGS = dict(scale=1), Settings()
        def connect(): {target} = sqlite3.connect(":memory:")
        def function(_): return {target}.execute("select 3").fetchone()[0] * STATE["scale"]
    """
    program = define_program(source, location)
    for program.STATE["scale"] in (1, 2):
        client.register_setup(program.connect)
        assert ro.map(program.function, [0]) == [3 * program.STATE["scale"]]
    program.STATE["scale"] = 4
    assert ro.map(program.function, [0]) == [12]


def subtract_offset(owner, name, uses_wraps=True):
    original = getattr(owner, name)

    def call_original(*args, **options):
        return original(*args, **options) - 100

    setattr(owner, name, functools.wraps(original)(call_original) if uses_wraps else call_original)


WRAPPED_CALLS = {
    "pandas": (pd, "to_numeric", lambda value: pd.to_numeric(value)),
    "method": (pd.Series, "median", lambda value: pd.Series([value]).median()),
    "numpy": (np, "nanmean", lambda value: np.nanmean(value)),
    "ufunc": (np, "cbrt", lambda value: np.cbrt(value)),
    "standard library": (statistics, "fmean", lambda value: statistics.fmean([value])),
}


@pytest.mark.parametrize("uses_wraps", [False, True])
@pytest.mark.parametrize("case", WRAPPED_CALLS)
def test_tasks_apply_the_same_wrappers_as_the_client(client, monkeypatch, case, uses_wraps):
    owner, name, function = WRAPPED_CALLS[case]
    monkeypatch.setattr(owner, name, original := getattr(owner, name))
    wrap_function = functools.partial(subtract_offset, owner, name, uses_wraps)
    call_original = (lambda value: original(pd.Series([value]))) if case == "method" else None
    call_original = call_original or (lambda value: np.sum(original([value])))

    def check_value(expected):
        tiles = ro.map_blocks(lambda tile: tile * 0 + function(1.0), ro.zeros(1), dtype=float)
        assert ro.map(function, [1.0]) == [function(1.0)] == tiles.compute().tolist() == [expected]
        assert ro.map(call_original, [1.0]) == [1]

    check_value(1)
    client.register_setup(wrap_function)
    check_value(-99)
    client.register_setup(wrap_function)
    check_value(-199)
    wrap_function()
    check_value(-299)
    setattr(owner, name, original)
    check_value(1)
    wrap_function()
    client.register_setup(wrap_function)
    check_value(-199)


def test_replacement_of_a_setup_may_hold_a_handle(client, monkeypatch):
    def replace_function():
        connection = sqlite3.connect(":memory:")
        statistics.fmean = lambda values: connection.execute("select 7").fetchone()[0]

    monkeypatch.setattr(statistics, "fmean", statistics.fmean)
    client.register_setup(replace_function)
    assert ro.map(lambda values: statistics.fmean(values), [[1]]) == [7]


ASSIGNING_PROGRAM = """
import functools, statistics, numpy as np
GENERATOR, OPTIONS, OFFSET = np.random.default_rng(0), {"factor": 1}, 0
get_offset = functools.cache(lambda: OFFSET)
class Converter:
    scale = 1
    def __call__(self, factor):
        OPTIONS["factor"] *= factor
        return OPTIONS["factor"] * self.scale + get_offset(), GENERATOR.random()
def assign_converter():
    statistics.fmean = Converter()
def convert_value(factor):
    return statistics.fmean(factor)
"""


def test_code_that_a_setup_assigns_starts_each_task_from_the_state_of_the_client(
    client, define_program, monkeypatch
):
    monkeypatch.setattr(statistics, "fmean", statistics.fmean)
    module = define_program(ASSIGNING_PROGRAM, "script")
    client.register_setup(module.assign_converter)
    assert len({draw for _, draw in ro.map(module.convert_value, [10] * 16)}) == 16
    statistics.fmean.scale, module.OFFSET = 2, 5
    assert [value for value, _ in ro.map(module.convert_value, [1] * 8)] == [7] * 8


def test_setup_overrides_a_direct_change(client, monkeypatch):
    monkeypatch.setitem(np.typecodes, "Float", "d")
    client.register_setup(lambda: np.typecodes.update(Float="f"))
    assert ro.map(lambda name: getattr(np, name)["Float"], ["typecodes"] * 8) == ["f"] * 8


CONVERTER_PROGRAM = """
import contextlib, sqlite3, types
SCALE, OFFSETS, OPTIONS = 1, [0], types.SimpleNamespace(sign=1)
def make_functions():
    shift = 0
    def set_shift(value):
        nonlocal shift
        shift = value
    return lambda text: (adjust(int(text)) * SCALE + OFFSETS[0] + shift) * OPTIONS.sign, set_shift
def adjust(value):
    return value
unpack_value, set_shift = make_functions()
def function(_):
    sqlite3.register_converter("packed", unpack_value)
def read_value(packed):
    with contextlib.closing(sqlite3.connect(":memory:", detect_types=sqlite3.PARSE_COLNAMES)) as connection:
        return connection.execute('select ? as "value [packed]"', (packed,)).fetchone()[0]
"""


@pytest.mark.parametrize("location", LOCATIONS)
def test_function_that_a_setup_registers_sees_the_variables_of_each_launch(client, define_program, location):
    module = define_program(CONVERTER_PROGRAM, location)
    client.register_setup(functools.partial(module.function, None))
    changes = "SCALE = 2", "OFFSETS[0] = 1", "OPTIONS.sign = -1", "set_shift(10)", "SCALE = 1"
    results = []
    for statement in (*changes, "def adjust(value): return value * OFFSETS[0] * 3"):
        exec(statement, vars(module))
        results += ro.map(module.read_value, [5])
    assert results == [10, 11, -11, -21, -16, -26]


@pytest.mark.parametrize("location", ["script", "module"])
def test_class_that_a_setup_registers_has_the_state_of_each_launch(client, define_program, location):
    source = """
        class Unpacker:
            offset = 0
            def __call__(self, text): return int(text) * SCALE + self.offset
        unpack_value = Unpacker()
    """
    module = define_program(CONVERTER_PROGRAM + textwrap.dedent(source), location)
    client.register_setup(functools.partial(module.function, None))
    module.SCALE = 2
    assert ro.map(module.unpack_value, [5] * 8) == [10] * 8
    module.SCALE, module.Unpacker.offset = 3, 1
    assert ro.map(module.read_value, [5] * 8) == [16] * 8


def test_unsendable_variable_of_a_setup_raises_only_if_a_task_uses_it(client, define_program):
    module = define_program(CONVERTER_PROGRAM, "script")
    client.register_setup(functools.partial(module.function, None))
    module.OFFSETS = [0, ro.zeros(2)]
    assert ro.map(lambda value: os.fspath(value), ["a"]) == ["a"]
    with pytest.raises(RuntimeError, match="'OFFSETS' in code of a setup"):
        ro.map(module.read_value, [5])


def test_subclass_that_a_setup_assigns_in_place_of_its_base_is_applied_once(client, monkeypatch):
    def replace_template_class():
        base = string.Template

        class MarkedTemplate(base):
            def substitute(self, **values):
                return base.substitute(self, **values) + "!"

        string.Template = MarkedTemplate

    monkeypatch.setattr(string, "Template", string.Template)
    client.register_setup(replace_template_class)
    assert ro.map(lambda text: string.Template(text).substitute(), ["a"]) == ["a!"]
