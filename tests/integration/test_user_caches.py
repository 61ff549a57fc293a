"""A task has the entries of the user's caches and the handles of their modules, or it raises."""

import concurrent.futures
import os

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import reorder as ro
from reorder.user_code import cache_entries
from tests.integration.test_object_graph import LOCATIONS
from tests.integration.test_object_graph import define_program as define_program
from tests.integration.test_user_modules import write_module as write_module


@pytest.mark.parametrize("location", LOCATIONS)
def test_a_cached_method_has_its_entries_until_a_task_clears_them(client, define_program, location):
    source = """
        SCALE = 1
        @dataclasses.dataclass(frozen=True)
        class Model:
            gain: int
            @functools.cache
            def get_gains(self): return [self.gain * SCALE]
        def function(clears):
            if clears: Model.get_gains.cache_clear()
            return Model(3).get_gains()
    """
    program = define_program(source, location)
    program.function(False)
    program.SCALE = 2
    assert [ro.map(program.function, [clears]) for clears in (False, True)] == [[[3]], [[6]]]


@pytest.mark.parametrize("location", LOCATIONS)
@pytest.mark.parametrize("result", ["open(PATHS[INDEX], 'rb')", "np.full(1000, INDEX)"])
def test_an_entry_that_cannot_travel_is_computed_again_and_verified(
    client, define_program, tmp_path, monkeypatch, location, result
):
    monkeypatch.setattr(cache_entries, "MAX_SENT_BYTES", 1000)
    for name in "ab":
        (tmp_path / name).touch()
    source = f"""
        PATHS, INDEX = ["{tmp_path}/a", "{tmp_path}/b"], 0
        @functools.cache
        def load(): return {result}
        def function(_): return type(load()).__name__
    """
    program = define_program(source, location)
    expected = [program.function(0)]
    assert ro.map(program.function, [0]) == expected
    program.INDEX = 1
    with pytest.raises(RuntimeError, match=r"load returned another value.*cache_clear"):
        ro.map(program.function, [0])
    getattr(program.load(), "close", int)()
    program.load.cache_clear()
    assert ro.map(program.function, [0]) == expected


def test_a_handle_without_comparable_contents_raises_only_if_the_program_assigns_it(client, write_module):
    source = """
        import concurrent.futures
        {0} = concurrent.futures.ThreadPoolExecutor(1)
        def count_workers(_): return {0}._max_workers
    """
    assert ro.map(write_module("own_kept_pool", source.format("KEPT_POOL")).count_workers, [0]) == [1]
    module = write_module("own_replaced_pool", source.format("POOL"))
    module.POOL = concurrent.futures.ThreadPoolExecutor(2)
    with pytest.raises(RuntimeError, match=r"own_replaced_pool\.POOL differs"):
        ro.map(module.count_workers, [0])


def test_a_changed_database_in_memory_raises(client, write_module):
    source = """
        import sqlite3
        DATABASE = sqlite3.connect(":memory:")
        DATABASE.executescript("create table scales as select 1 as scale")
        def read_scale(_): return DATABASE.execute("select scale from scales").fetchone()[0]
    """
    module = write_module("own_database", source)
    assert ro.map(module.read_scale, [0]) == [1]
    module.DATABASE.executescript("update scales set scale = 2")
    with pytest.raises(RuntimeError, match=r"own_database\.DATABASE differs"):
        ro.map(module.read_scale, [0])
    module.DATABASE.close()


def test_a_cached_method_of_a_global_with_a_handle_has_its_entries(client, write_module):
    source = """
        import functools
        SCALE = 1
        class Catalog:
            def __init__(self): self.rows = (row for row in ())
            @functools.cache
            def get_scale(self): return SCALE
        CATALOG = Catalog()
        def get_scales(_): return CATALOG.get_scale(), Catalog().get_scale()
    """
    module = write_module("own_catalog", source)
    module.SCALE = module.CATALOG.get_scale() + 1
    assert ro.map(module.get_scales, [0]) == [module.get_scales(0)] == [(1, 2)]


@pytest.mark.parametrize("location", LOCATIONS)
@pytest.mark.parametrize(
    ("result", "read"),
    [
        ("scipy.spatial.cKDTree(np.eye(50))", "load().query(np.eye(50)[7])[1]"),
        ("Grid()", "load().total"),
        ("xarray.open_dataset(PATH, engine='scipy')", "load().rain.values.sum()"),
        ("Reader()", "load().read_byte(2)"),
    ],
)
def test_a_large_entry_may_fill_its_own_caches_when_it_is_read(
    client, define_program, tmp_path, monkeypatch, location, result, read
):
    monkeypatch.setattr(cache_entries, "MAX_SENT_BYTES", 1000)
    xr.Dataset({"rain": ("x", np.ones(1000))}).to_netcdf(tmp_path / "rain.nc", engine="scipy")
    source = f"""
        import os, scipy.spatial, xarray
        PATH = "{tmp_path}/rain.nc"
        class Grid:
            def __init__(self): self.areas = np.ones(1000)
            @functools.cached_property
            def total(self): return self.areas.sum()
        class Reader:
            def __init__(self): self.file, self.values = open(PATH, "rb"), dict()
            def read_byte(self, index):
                return self.values.setdefault(index, os.pread(self.file.fileno(), 1, index))
        @functools.cache
        def load(): return {result}
        def function(_): return {read}
    """
    program = define_program(source, location)
    expected = [program.function(0)]
    assert ro.map(program.function, [0]) == expected
    getattr(getattr(program.load(), "file", program.load()), "close", int)()


@pytest.mark.parametrize("change", ["attrs.update(units='K')", "coords.update({'station': ['a', 'c']})"])
def test_the_metadata_of_an_unsent_data_array_is_verified(client, define_program, monkeypatch, change):
    monkeypatch.setattr(cache_entries, "MAX_SENT_BYTES", 1000)
    source = """
        import xarray
        @functools.cache
        def load(): return xarray.DataArray(np.ones((2, 500)), dict(station=["a", "b"]), ["station", "x"])
        def function(_): return load().attrs, load().station.values.tolist()
    """
    program = define_program(source, "module")
    expected = [program.function(0)]
    assert ro.map(program.function, [0]) == expected
    exec(f"load().{change}", vars(program))
    with pytest.raises(RuntimeError, match="load returned another value"):
        ro.map(program.function, [0])


@pytest.mark.parametrize("location", LOCATIONS)
def test_a_repeated_call_does_not_change_the_globals_twice(client, define_program, location):
    source = """
        import logging
        LEVELS, FACTOR = [], 1
        def add_levels(): LEVELS.extend([850, 500])
        @functools.cache
        def initialize():
            global FACTOR
            logging.getLogger("levels").debug("loading")
            FACTOR *= 10
            add_levels()
        def function(_): return initialize() or (LEVELS, FACTOR)
    """
    program = define_program(source, location)
    assert [program.function(0)] == ro.map(program.function, [0]) == [([850, 500], 10)]


def test_a_computed_import_in_a_module_is_sent_or_raises(client, write_module):
    source = """
        import importlib
        def read_scale(index): return importlib.import_module(f"own_region_{index}").SCALE
        def read_any_scale(name): return importlib.import_module(name[::-1]).SCALE
    """
    module = write_module("own_importer", source)
    for name in ("own_region_1", "own_other"):
        write_module(name, "SCALE = 1").SCALE = 2
    assert ro.map(module.read_scale, [1]) == [2]
    with pytest.raises(RuntimeError, match="Write `import own_other` in the function"):
        ro.map(module.read_any_scale, ["own_other"[::-1]])


@pytest.mark.parametrize(
    "arguments",
    [
        '".c" + name, __package__',
        '".c%s" % name, __package__',
        'f".c{name}", __spec__.parent',
        '"{}.c{}".format(__package__, name)',
    ],
)
def test_a_computed_import_executes_the_other_modules_of_its_package_only_if_it_is_relative(
    client, write_module, arguments
):
    source = """
        import importlib, logging
        logger = logging.getLogger(__name__)
        def read_value(name): return importlib.import_module({}).pi
    """
    write_module("own_tools.__init__", "", is_imported=False)
    write_module("own_tools.circle", "pi = 1").pi = 3
    assert ro.map(write_module("own_tools.plugins", source.format(arguments)).read_value, ["ircle"]) == [3]
    write_module("own_tools.plots", f"import os; assert os.getpid() == {os.getpid()}")
    assert ro.map(write_module("own_tools.loader", source.format("name")).read_value, ["math"]) == [np.pi]


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="assignments are found in source text")
def test_a_handle_that_is_assigned_by_a_computed_name_raises(client, write_module):
    source = """
        import concurrent.futures
        WORKERS = concurrent.futures.ThreadPoolExecutor(1)
        def count_workers(_): return WORKERS._max_workers
    """
    module = write_module("own_configured_pool", source)
    vars(module).update({"workers".upper(): concurrent.futures.ThreadPoolExecutor(2)})
    with pytest.raises(RuntimeError, match="WORKERS differs"):
        ro.map(module.count_workers, [0])


INITIALIZER_SOURCE = """
    import logging, pandas, types
    class Settings:
        factor = 1
        def __init__(self): self.levels = np.ones(2)
        def scale(self): Settings.factor *= 10
    SETTINGS, OPTIONS = Settings(), types.SimpleNamespace(gain=1)
    TABLE = pandas.DataFrame(dict(rain=[1.0]))
    @functools.cache
    def initialize():
        logging.getLogger("levels").debug("loading %d rows", len(TABLE))
        {update}
    def function(_): return initialize() or (Settings.factor, SETTINGS.levels.sum(), OPTIONS.gain)
"""


@pytest.mark.parametrize("location", LOCATIONS)
@pytest.mark.parametrize(
    "update", ["Settings.factor *= 10", "SETTINGS.scale()", "SETTINGS.levels *= 10", "OPTIONS.gain *= 10"]
)
def test_a_repeated_call_does_not_change_an_attribute_twice(client, define_program, location, update):
    program = define_program(INITIALIZER_SOURCE.format(update=update), location)
    assert [program.function(0)] == ro.map(program.function, [0])


def test_the_call_for_an_unsent_entry_does_not_change_an_attribute_twice(client, define_program):
    source = INITIALIZER_SOURCE.format(update="Settings.factor *= 10; return (row for row in ())")
    program = define_program(source.replace("initialize() or", "initialize() and"), "module")
    assert [program.function(0)] == ro.map(program.function, [0])


def test_a_repeated_call_raises_if_it_changes_an_object_of_a_library_twice(client, define_program):
    program = define_program(INITIALIZER_SOURCE.format(update="TABLE['rain'] *= 10"), "module")
    program.function(0)
    with pytest.raises(RuntimeError, match="initialize, which has changed a DataFrame a second time"):
        ro.map(program.function, [0])


@pytest.mark.parametrize("update", ["environ['STATION_MODE'] = '1'", "environ['STATION_MODE'] += '1'"])
def test_a_repeated_call_may_assign_to_an_imported_environ(client, define_program, monkeypatch, update):
    monkeypatch.setenv("STATION_MODE", "0")
    monkeypatch.setenv("STATION_COUNT", "1")
    source = f"""
        import logging
        from os import environ
        @functools.cache
        def initialize(): {update}; logging.getLogger("levels")
        def function(_): return initialize() or environ["STATION_MODE"]
    """
    program = define_program(source, "script")
    assert [program.function(0)] == ro.map(program.function, [0])


@pytest.mark.parametrize(
    ("update", "read"),
    [
        ("logging.getLogger('repeated_level').setLevel(LEVEL)", "logging.getLogger('repeated_level').level"),
        ("pandas.set_option('display.max_rows', LEVEL)", "pandas.get_option('display.max_rows')"),
        pytest.param(
            "csv.register_dialect('repeated', delimiter=str(len(str(LEVEL))))",
            "csv.get_dialect('repeated').delimiter",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="LEVEL is updated twice"),
        ),
    ],
)
def test_a_repeated_call_passes_the_same_value_to_a_library(client, define_program, update, read):
    source = f"""
        import csv, logging, pandas
        LEVEL = 1
        @functools.cache
        def initialize():
            global LEVEL
            LEVEL *= 10
            {update}
        def function(_): return initialize() or {read}
    """
    program = define_program(source, "script")
    with pd.option_context("display.max_rows", 60):
        assert [program.function(0)] == ro.map(program.function, [0])
