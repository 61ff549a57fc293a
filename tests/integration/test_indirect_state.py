"""A function sees the client's changes to caches, to platform packages, and to code that it does not name."""

import contextlib
import functools
import gc
import importlib
import io
import pickle
import sys
import time
from unittest import mock

import numpy as np
import psutil
import pytest
import scipy.constants
import scipy.integrate
import scipy.ndimage
import xarray as xr

import reorder as ro
from reorder.user_code import classification, fresh_import
from reorder.user_code.assigned_globals import MAX_CACHE_BYTES
from tests.integration.test_installed_packages import client as client
from tests.integration.test_installed_packages import cluster as cluster
from tests.integration.test_installed_packages import install_module as install_module
from tests.integration.test_installed_packages import root as root
from tests.integration.test_user_modules import get_values

SOURCE = """
    import collections, functools, numpy
    PLAIN, ORDERED = {"a": 0, "b": 3}, collections.OrderedDict(a=0, b=3)
    DEFAULTS = collections.defaultdict(int)
    METHODS = {"a": lambda: 0, "b": lambda: 3}
    method, _table = METHODS["a"], None
    @functools.lru_cache
    def get_settings(): return {"level": 0}
    def get_table():
        global _table
        if _table is None:
            _table = numpy.zeros(LENGTH)
        return _table
    def get_first(): return 0
    def get_second(): return 0
    def add(tile):
        total = next(iter(PLAIN.values())) + next(iter(ORDERED.values())) + DEFAULTS.default_factory()
        return tile + total + method() + get_settings()["level"] + get_table()[0] + get_first() + get_second()
"""


def move_to_end(module, value):
    key = "a" if value else "b"
    module.PLAIN[key] = module.PLAIN.pop(key)


def wrap_function(module, value):
    original = getattr(module.get_first, "__wrapped__", module.get_first)
    module.get_first = functools.wraps(original)(lambda: original() + value) if value else original


CHANGES = {
    "order": move_to_end,
    "ordered dictionary": lambda module, value: module.ORDERED.move_to_end("a" if value else "b"),
    "default factory": lambda module, value: setattr(module.DEFAULTS, "default_factory", lambda: value),
    "other lambda": lambda module, value: setattr(module, "method", module.METHODS["b" if value else "a"]),
    "cached result": lambda module, value: module.get_settings().update(level=value),
    "table of 2 MiB": lambda module, value: module.get_table().put(0, value),
    "wrapper": wrap_function,
    "body": lambda module, value: setattr(
        module.get_second, "__code__", ((lambda: 3) if value else (lambda: 0)).__code__
    ),
}


@pytest.mark.parametrize("name", CHANGES)
def test_a_change_of_the_client_applies_while_it_lasts(install_module, name):
    module = sys.modules.get("changed") or install_module("changed", SOURCE + "    LENGTH = 1 << 18")
    for value in (3, 0):
        CHANGES[name](module, value)
        assert get_values(module.add) == {module.add(0)} == {value}


def test_a_cache_that_is_too_large_to_send_raises_only_while_it_differs(install_module):
    module = install_module("large_table", SOURCE + f"    LENGTH = {MAX_CACHE_BYTES // 4}")
    assert {module.add(0)} == get_values(module.add) == {0}
    module.get_table()[0] = 3
    with pytest.raises(RuntimeError, match=r"large_table\._table is too large to send"):
        get_values(module.add)
    module.get_table()[0] = 0
    assert get_values(module.add) == {0}


def test_a_cached_hash_stays_in_its_process(install_module):
    source = """
        class Unit:
            def __init__(self): self._hash = None
            def __hash__(self):
                self._hash = self._hash or hash("kelvin")
                return self._hash
        KELVIN = Unit()
        def add(tile): return tile + (hash(KELVIN) == hash(Unit()))
    """
    module = install_module("hashes", source)
    module.KELVIN._hash = hash("another seed")
    assert get_values(module.add) == {1}


def test_a_patch_of_an_internal_function_of_scipy_applies(client, monkeypatch):
    def smooth(tile):
        return scipy.ndimage.gaussian_filter(tile + 1, 1).round(6)

    original = (filters := scipy.ndimage._filters)._gaussian_kernel1d
    assert get_values(smooth) == {1}
    with monkeypatch.context() as patch:
        patch.setattr(filters, "_gaussian_kernel1d", functools.wraps(original)(lambda *a: 3 * original(*a)))
        assert get_values(smooth) == set(smooth(np.zeros(1))) == {3}
    with mock.patch.object(filters, "_gaussian_kernel1d", mock.Mock(return_value=np.array([2.0]))):
        assert get_values(smooth) == {2}
    assert get_values(smooth) == {1}


def test_a_table_that_scipy_reads_internally_has_the_clients_items(client, monkeypatch):
    monkeypatch.setitem(scipy.constants.physical_constants, "electron mass", (3.0, "kg", 0.0))
    assert get_values(lambda tile: tile + scipy.constants.value("electron mass")) == {3}


@pytest.mark.parametrize("name", ["median", "_median"])
def test_a_patch_of_numpy_applies_to_a_stateless_function(client, monkeypatch, name):
    def add_median(tile):
        return tile + np.median(tile)

    owner = np if name == "median" else sys.modules[np.median.__wrapped__.__globals__["__name__"]]
    original = getattr(owner, name)
    assert get_values(add_median) == {0}
    with monkeypatch.context() as patch:
        patch.setattr(owner, name, lambda *arguments, **options: original(*arguments, **options) + 3)
        assert get_values(add_median) == {3}
    assert get_values(add_median) == {0}


@pytest.mark.long
def test_a_patch_of_an_internal_function_of_xarray_applies(client, monkeypatch):
    def add_sum(tile):
        return tile + xr.DataArray(tile).sum().item()

    assert get_values(add_sum) == {0}
    monkeypatch.setattr(xr.core.duck_array_ops, "sum", lambda *arguments, **options: np.float64(3))
    assert get_values(add_sum) == set(add_sum(np.zeros(1))) == {3}


def test_the_package_of_an_object_in_a_tile_has_the_clients_state(install_module):
    module = install_module("tile_items", "LEVEL = 0\nclass Item:\n def __float__(self): return LEVEL * 1.0")
    items = ro.asarray(np.array([module.Item(), module.Item()]), chunks=1)
    for module.LEVEL in (3, 0):
        result = ro.map_blocks(lambda a, b: a + b.astype(float), ro.zeros(2, chunks=1), items, dtype=float)
        assert set(result.compute()) == {module.LEVEL}


ENGINE_SOURCE = """
    import numpy, xarray
    from xarray.backends import BackendArray, BackendEntrypoint
    from xarray.core import indexing
    LEVEL = 0
    class LevelArray(BackendArray):
        shape, dtype = (4,), numpy.dtype(float)
        def __getitem__(self, key):
            return indexing.explicit_indexing_adapter(key, (4,), indexing.IndexingSupport.BASIC, self.read)
        def read(self, key):
            return numpy.full(4, float(LEVEL))[key]
    class Engine(BackendEntrypoint):
        def open_dataset(self, filename_or_obj, *, drop_variables=None):
            return xarray.Dataset({"level": ("x", indexing.LazilyIndexedArray(LevelArray()))})
"""


@pytest.mark.long
def test_the_package_of_an_engine_has_the_clients_state(install_module, root):
    module = install_module("level_engine", ENGINE_SOURCE)
    arrays = []
    for module.LEVEL in (3, 0):
        arrays.append(xr.open_dataset("levels", engine=module.Engine, chunks={"x": 2}).level)
    module.LEVEL = 5
    assert get_values(lambda tile: tile + module.LEVEL) == {5}
    assert [float(array.mean()) for array in arrays] == [3, 0]

    (directory := root / "site-packages/level_engine-1.dist-info").mkdir()
    (directory / "METADATA").write_text("Name: level_engine\nVersion: 1")
    (directory / "entry_points.txt").write_text("[xarray.backends]\nlevels = level_engine:Engine")
    importlib.invalidate_caches()
    classification._list_engines.cache_clear()
    module.LEVEL = 7

    def add_level(tile):
        xr.backends.refresh_engines()
        return tile + xr.open_dataset("levels", engine="levels").level.values[0]

    def add_guessed_level(tile):
        xr.backends.refresh_engines()
        return tile + xr.open_dataset("a.levels").level.values[0]

    assert get_values(add_level) == {7}
    module.LEVEL, module.Engine.guess_can_open = 8, lambda self, path: path == "a.levels"
    assert get_values(add_guessed_level) == {8}


def test_a_deleted_global_with_a_computed_name_is_deleted_in_tasks(install_module):
    module = install_module(
        "legacy_scale", "SCALE = 5\ndef add(tile): return tile + globals().get('scale'.upper(), 1)"
    )
    del module.SCALE
    assert get_values(module.add) == {1}


def test_a_package_finds_the_programs_subclasses(install_module):
    source = (
        "class Base: pass\ndef add(tile): return tile + sum(item.level for item in Base.__subclasses__())"
    )
    module = install_module("plugins", source)
    assert get_values(module.add) == {0}

    class Plugin(module.Base):
        level = 3

    # Repeated, because each task loads the class again.
    assert [get_values(module.add) for _ in range(25)] == [{Plugin.level}] * 25


def test_a_package_does_not_find_a_subclass_that_the_program_has_replaced(install_module):
    source = (
        "class Base: pass\ndef add(tile): return tile + sum(item.level for item in Base.__subclasses__())"
    )
    module = install_module("replaced_plugins", source)
    for index in range(12):

        class Plugin(module.Base):
            level = index

        gc.collect()
        assert get_values(module.add) == {Plugin.level}


def test_subclasses_of_a_copied_class_are_required_to_be_captured(client):
    script = """
class Model: pass
class Linear(Model): level = 3
def add_levels(tile): return tile + sum(item.level for item in Model.__subclasses__())
def count_linear(tile): return tile + Model.__subclasses__().count(Linear)
"""
    exec(script, namespace := {"__name__": "__main__"})
    with pytest.raises(pickle.PicklingError, match="would not find Linear below Model"):
        get_values(namespace["add_levels"])
    assert get_values(namespace["count_linear"]) == {1}


@pytest.mark.long
def test_a_changed_constant_inside_scipy_applies(client, monkeypatch):
    solver = importlib.import_module("scipy.integrate._ivp.rk")

    def count_steps(tile):
        return tile + scipy.integrate.solve_ivp(lambda time, y: -y, (0, 9), [1.0]).t.size

    assert get_values(count_steps) == (before := {count_steps(0)})
    monkeypatch.setattr(solver, "SAFETY", 0.5)
    assert get_values(count_steps) == {count_steps(0)} != before


def test_the_streams_and_shared_handles_of_a_package_stay_in_the_client(install_module):
    source = """
        import sys
        LEVEL, output = 0, sys.stdout
        class Bar:
            monitor = None
            def __new__(cls):
                cls.monitor = cls.monitor or (item for item in ())
                return object.__new__(cls)
        def add(tile, file=sys.stdout):
            Bar(), output.flush(), file.flush()
            return tile + LEVEL
    """
    with contextlib.redirect_stdout(io.StringIO()):
        module = install_module("console", source)
    module.LEVEL = 3
    assert {module.add(0)} == get_values(module.add) == {3}


@pytest.mark.long
def test_an_accessor_exists_although_the_function_does_not_import_its_package(install_module):
    source = """
        import xarray
        @xarray.register_dataarray_accessor("constant")
        class Accessor:
            def __init__(self, array): self.level = 3
    """
    install_module("unchanged_accessor", source)
    try:
        assert get_values(lambda tile: tile + xr.DataArray(tile).constant.level) == {3}
    finally:
        del xr.DataArray.constant


def test_a_process_that_an_import_starts_neither_blocks_nor_outlives_the_comparison(install_module, tmp_path):
    source = f"""
        import pathlib, subprocess, sys
        if "reorder.user_code.fresh_import" in sys.orig_argv[-1]:
            pathlib.Path("{tmp_path}/pid").write_text(str(subprocess.Popen(["sleep", "600"]).pid))
        def add(tile): return tile + 3
    """
    assert get_values(install_module("starts_process", source).add) == {3}
    with contextlib.suppress(psutil.NoSuchProcess):
        process = psutil.Process(int((tmp_path / "pid").read_text()))
        while process.status() != psutil.STATUS_ZOMBIE:
            time.sleep(0.01)


@pytest.mark.parametrize("parameters", ["tile", "tile, unused=0"])
@pytest.mark.parametrize("is_launched_before", [False, True])
def test_the_first_attribute_of_a_packages_function_arrives(install_module, parameters, is_launched_before):
    source = f"def add({parameters}): return tile + getattr(add, 'offset', 1)"
    module = install_module(f"function_attribute_{len(parameters)}_{is_launched_before}", source)
    if is_launched_before:
        assert get_values(module.add) == {1}
    module.add.offset = 2
    assert get_values(module.add) == {2}
    del module.add.offset
    assert get_values(module.add) == {1}


def test_a_later_session_describes_an_import_that_reads_the_clock_again(install_module):
    """Otherwise a program that sets a package's date to the previous day would seem to change nothing."""
    install_module("import_time", "import time; IMPORT_TIME = time.time_ns()")
    time.sleep(0.1)  # The modification time of the module then precedes both sessions.

    def describe_in_new_session():
        fresh_import._kept_states.clear()
        return fresh_import.find_fresh_state(["import_time"], ["import_time"], ()).modules["import_time"]

    assert describe_in_new_session()["IMPORT_TIME"] != describe_in_new_session()["IMPORT_TIME"]


def test_a_cached_hash_of_a_string_has_the_value_of_the_client(client):
    @functools.cache
    def get_seed(name):
        return hash(name) % 2**32

    expected = get_seed("temperature")
    assert get_values(lambda tile: tile + get_seed("temperature")) == {expected}


def test_the_constants_of_unittest_mock_are_no_patches(client):
    assert get_values(lambda tile: tile + (mock.call(1) == mock.ANY)) == {1}


def test_a_cached_table_has_the_clients_items(install_module):
    source = """
        import functools
        @functools.cache
        def get_settings(name, *, unit="K"): return {"scale": 1}
        def add_scales(tile): return tile + get_settings("ocean")["scale"] + get_settings("land")["scale"]
    """
    module = install_module("cached_tables", source)
    assert get_values(module.add_scales) == {2}
    for module.get_settings("ocean")["scale"] in (3, 4):
        assert get_values(module.add_scales) == {module.add_scales(0)}
    module.get_settings.cache_clear()
    assert get_values(module.add_scales) == {2}


def test_an_item_that_the_program_adds_to_a_weak_dictionary_raises(install_module):
    source = """
        import weakref
        WEIGHTS = weakref.WeakKeyDictionary()
        def add_weight(tile): return tile + WEIGHTS.get(add_weight, 1)
    """
    module = install_module("weak_weights", source)
    assert get_values(module.add_weight) == {1}
    module.WEIGHTS[module.add_weight] = 2
    with pytest.raises(pickle.PicklingError, match=r"weak_weights\.WEIGHTS"):
        get_values(module.add_weight)
