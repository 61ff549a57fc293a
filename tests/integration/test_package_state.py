"""A function sees the client's state of every installed package that it can reach, and no other task's."""

import importlib
import pickle
import sys
import textwrap
import types

import numpy as np
import pytest
import scipy.constants
import xarray as xr

import reorder as ro
from tests.integration.test_installed_packages import client as client
from tests.integration.test_installed_packages import cluster as cluster
from tests.integration.test_installed_packages import install_module as install_module
from tests.integration.test_installed_packages import install_package, retry_after_repair
from tests.integration.test_installed_packages import root as root
from tests.integration.test_user_modules import get_values

STATE_SOURCE = """
    import collections, configparser, contextvars, decimal, functools, threading, types
    import numpy, pandas
    TABLE = numpy.zeros(10_000) * 2
    SERIES = pandas.Series([0.0])
    cache, version, is_loaded, _private, AMOUNT = {"factor": 0}, 0, False, 0, decimal.Decimal(0)
    LONG, TAGS, QUEUE, PAIRS = list(range(-500, 501)), {0}, collections.deque([0]), ([0], [0])
    DEEP = {"a": {"b": {"c": {"d": {"e": [types.SimpleNamespace(level=0)]}}}}}
    BY_TYPE, REMOVABLE = {int: 0}, {"first": 3, "second": -3}
    HOOKS, model, _default = [], None, None
    parser, local = configparser.ConfigParser(), threading.local()
    variable = contextvars.ContextVar("variable", default=0)
    class Model:
        __slots__ = ("level", "lock")
        def __init__(self, level=0):
            self.level, self.lock = level, threading.Lock()
    class Options:
        def __init__(self, level=0):
            self.level = level
    shared = Model()
    def get_default():
        global _default
        if _default is None:
            _default = Model()
        return _default
    def make_accessors():
        level = 0
        def set_level(value):
            nonlocal level
            level = value
        return lambda: level, set_level
    get_level, set_level = make_accessors()
    _scaled = 0
    def set_scaled(value):
        global _scaled
        _scaled = float(value) / 2
    @functools.singledispatch
    def get_offset(value):
        return 0
    @functools.cache
    def get_cached():
        return _private
    def get_total(offset=0):
        total = TABLE.max() + SERIES.sum() + cache["factor"] + version + 3 * is_loaded + get_cached()
        total += sum(LONG) + sum(TAGS) + sum(QUEUE) + sum(PAIRS[1]) + float(AMOUNT) + offset
        total += DEEP["a"]["b"]["c"]["d"]["e"][0].level + sum(BY_TYPE.values()) + sum(REMOVABLE.values())
        total += sum(hook() for hook in HOOKS) + (model.level if model else 0) + shared.level
        total += parser.getint("main", "level", fallback=0) + getattr(local, "level", 0) + variable.get()
        return total + get_default().level + get_level() + _scaled + get_offset(1)
"""


def set_hooks(module, value):
    module.HOOKS[:] = [lambda: value] if value else []


def set_private(module, value):
    module._private = value
    module.get_cached.cache_clear()


CHANGES = {
    "reassigned array": lambda module, value: setattr(module, "TABLE", np.full(10_000, float(value))),
    "array element": lambda module, value: module.TABLE.put(7, value),
    "series": lambda module, value: module.SERIES.update([float(value)]),
    "cache": lambda module, value: module.cache.update(factor=value),
    "version": lambda module, value: setattr(module, "version", value),
    "flag": lambda module, value: setattr(module, "is_loaded", bool(value)),
    "cached function": set_private,
    "decimal": lambda module, value: setattr(module, "AMOUNT", type(module.AMOUNT)(value)),
    "long list": lambda module, value: module.LONG.__setitem__(500, value),
    "set": lambda module, value: (module.TAGS.clear(), module.TAGS.add(value)),
    "deque": lambda module, value: module.QUEUE.__setitem__(0, value),
    "list in tuple": lambda module, value: module.PAIRS[1].__setitem__(0, value),
    "deep": lambda module, value: setattr(module.DEEP["a"]["b"]["c"]["d"]["e"][0], "level", value),
    "class as key": lambda module, value: module.BY_TYPE.update({float: value}),
    "removed key": lambda module, value: (
        module.REMOVABLE.pop("second", None) if value else module.REMOVABLE.update(second=-3)
    ),
    "hook": set_hooks,
    "dispatch": lambda module, value: module.get_offset.register(int, lambda _: value),
    "new object": lambda module, value: setattr(module, "model", module.Options(value) if value else None),
    "slot beside a lock": lambda module, value: setattr(module.shared, "level", value),
    "parser": lambda module, value: module.parser.read_dict({"main": {"level": value}}),
    "thread local": lambda module, value: setattr(module.local, "level", value),
    "context variable": lambda module, value: module.variable.set(value),
    "lazy singleton": lambda module, value: setattr(module.get_default(), "level", value),
    "closure": lambda module, value: module.set_level(value),
    "computing setter": lambda module, value: module.set_scaled(2 * value),
    "default argument": lambda module, value: setattr(module.get_total, "__defaults__", (value,)),
}


@pytest.fixture(scope="module")
def large_package(root, cluster):
    """Return a package of 42 modules that imports a second package, and the module of that with the state."""
    inner = install_package(root, "state_owner", STATE_SOURCE)
    (directory := root / "site-packages" / "large").mkdir()
    for index in range(41):
        (directory / f"part_{index}.py").write_text("from state_owner import add_total")
    imports = "".join(f"from .part_{index} import add_total as _add\n" for index in range(41))
    (directory / "__init__.py").write_text(imports + "def add_total(tile): return _add(tile)")
    importlib.invalidate_caches()
    return importlib.import_module("large"), inner.config


@pytest.mark.parametrize("name", CHANGES)
def test_a_change_of_the_client_applies_while_it_lasts(client, large_package, name):
    package, module = large_package
    for value in (3, 0):
        CHANGES[name](module, value)
        assert get_values(package.add_total) == {package.add_total(0)} == {value}


@pytest.mark.long
@pytest.mark.parametrize("name", CHANGES)
def test_the_change_of_a_task_reaches_no_other_function(client, root, name):
    source = STATE_SOURCE.replace(", pandas", "").replace("pandas.Series", "numpy.array")  # A faster import.
    package_name = f"changed_{list(CHANGES).index(name)}"
    package = install_package(root, package_name, STATE_SOURCE if name == "series" else source)
    change = CHANGES[name]
    assert get_values(lambda tile: (change(package.config, 3), package.add_total(tile))[1]) == {3}
    assert get_values(package.add_total) == {0}


def test_every_task_starts_with_the_same_counter(install_module):
    source = "count = 0\ndef increment(tile):\n global count\n count += 1\n return tile + count"
    module = install_module("counting", source)
    counts = get_values(module.increment)
    assert min(counts) == 1 and get_values(module.increment) == counts


def test_a_submodule_that_only_the_client_imported_has_its_effect(client, root):
    package = install_package(root, "modes", "LEVEL = 0\ndef get_total(): return LEVEL")
    (root / "site-packages/modes/fast.py").write_text("from . import config\nconfig.LEVEL = 3")
    assert get_values(package.add_total) == {0}
    importlib.invalidate_caches()
    importlib.import_module("modes.fast")
    assert get_values(package.add_total) == {3}


def test_the_packages_of_a_hook_and_of_an_item_have_the_clients_state(install_module):
    inner = install_module("indirect", "LEVEL = 0\nclass Item:\n def get_level(self): return LEVEL")
    outer = install_module("hooked", "hook = None\ndef add(tile): return tile + hook()")
    inner.LEVEL, outer.hook = 3, lambda: inner.Item().get_level()
    assert get_values(outer.add) == {3}
    assert ro.map(lambda item: item.get_level(), [inner.Item(), inner.Item()]) == [3, 3]


def test_a_variable_that_an_import_reads_has_the_value_of_the_clients_import(install_module, monkeypatch):
    source = """
        import os
        _LEVEL = int(os.getenv("REORDER_TEST_" + "level".upper(), 0))
        def add(tile): return tile + _LEVEL
    """
    monkeypatch.setenv("REORDER_TEST_LEVEL", "1")
    module = install_module("import_variable", source)
    assert get_values(module.add) == {1}
    monkeypatch.setenv("REORDER_TEST_LEVEL", "2")
    assert get_values(module.add) == {1}
    assert get_values(importlib.reload(module).add) == {2}


@pytest.mark.parametrize("setter", ["", "def set_source(source): global SOURCE; SOURCE = source"])
def test_a_change_that_cannot_be_sent_raises_until_it_is_undone(install_module, setter):
    source = f"SOURCE = None\ndef add(tile): return tile + (SOURCE is not None)\n{setter}"
    module = install_module("unsendable", source)
    module.SOURCE = types.SimpleNamespace(rows=(row for row in [1]))
    for _ in range(2):
        with pytest.raises(pickle.PicklingError, match=r"has changed unsendable\.SOURCE"):
            get_values(module.add)
    module.SOURCE = None
    assert get_values(module.add) == {0}


def test_a_handle_and_its_flag_stay_in_the_client(install_module):
    source = """
        import signal, sqlite3
        SCALE, _connection, _is_open, _has_handler = 1, None, False, False
        def install_handler():
            global _has_handler
            if not _has_handler:
                sqlite3.register_adapter(range, len)
                _has_handler = True
        def add(tile):
            global _connection, _is_open
            install_handler()
            if not _is_open:
                _connection, _is_open = sqlite3.connect(":memory:"), True
            return tile + SCALE * _connection.execute("select ?", [range(7)]).fetchone()[0]
    """
    module = install_module("handles", source)
    module.SCALE = 2
    assert get_values(module.add) == {module.add(0)} == {14}
    module._connection.close()


def test_named_data_and_patches_of_scipy_and_numpy_apply(client, monkeypatch):
    monkeypatch.setitem(scipy.constants.physical_constants, "electron mass", (3.0, "kg", 0.0))
    assert get_values(lambda tile: tile + scipy.constants.physical_constants["electron mass"][0]) == {3}
    monkeypatch.setattr(np, "trapezoid", lambda tile: 5)
    assert get_values(lambda tile: tile + np.trapezoid(tile)) == {5}


@pytest.mark.long
def test_a_replaced_method_and_the_state_of_an_accessor_of_xarray_apply(install_module, monkeypatch):
    source = """
        import xarray
        OFFSETS = [0]
        @xarray.register_dataarray_accessor("shifted")
        class Accessor:
            def __init__(self, array): self.array = array
            def add_offset(self): return self.array + OFFSETS[0]
    """
    install_module("accessors", source).OFFSETS[0] = 3
    zeros = xr.DataArray(ro.zeros(4, chunks=2))
    with monkeypatch.context() as patch:
        patch.setattr(xr.DataArray, "round", lambda array: array + 5)
        assert set(xr.map_blocks(lambda block: block.round(), zeros, template=zeros).values) == {5}
    assert set(xr.map_blocks(lambda block: block.round(), zeros, template=zeros).values) == {0}
    assert set(xr.map_blocks(lambda block: block.shifted.add_offset(), zeros, template=zeros).values) == {3}
    del xr.DataArray.shifted


KEPT_GENERATORS = {
    "global": """
        _generator = None
        def get_total():
            global _generator
            _generator = _generator or numpy.random.default_rng(SEED)
            return _generator.random()
    """,
    "cache": """
        get_generator = functools.cache(lambda: random.Random(SEED))
        def get_total():
            return get_generator().random()
    """,
    "seed": """
        _is_seeded = False
        def get_total():
            global _is_seeded
            if not _is_seeded:
                numpy.random.seed(SEED)
                _is_seeded = True
            return numpy.random.random()
    """,
}


@pytest.mark.long_except("0-global", "None-cache")
@pytest.mark.parametrize("name", KEPT_GENERATORS)
@pytest.mark.parametrize("seed", [0, None])
def test_a_generator_that_a_package_seeds_on_its_first_call_is_rejected(client, root, name, seed):
    source = f"import functools, numpy, random\nSEED = {seed}\n" + textwrap.dedent(KEPT_GENERATORS[name])
    package = install_package(root, f"kept_{name}_{seed}", source)
    for _ in range(2):
        if seed is None:
            assert len(get_values(package.add_total)) == 12
        else:
            with pytest.raises(RuntimeError, match="all blocks would draw the same numbers"):
                get_values(package.add_total)


def test_a_generator_that_the_clients_call_created_gives_distinct_draws(client, root):
    source = "import numpy\nSEED = 0\n" + textwrap.dedent(KEPT_GENERATORS["global"])
    package = install_package(root, "kept_by_client", source)
    package.config.get_total()
    assert len(get_values(package.add_total) | get_values(package.add_total)) == 24


@pytest.mark.long_except("import {0}")
@pytest.mark.parametrize("statement", ["import {0}", "{0} = __import__('_'.join({1}))"])
def test_a_retry_adopts_no_tile_after_a_dependency_that_only_tasks_import_changed(client, root, statement):
    outer, inner = f"outer_{len(statement)}", f"inner_{len(statement)}"
    path = root / "site-packages" / f"{inner}.py"
    path.write_text("def get_factor(): return 10")
    source = f"{statement.format(inner, inner.split('_'))}\ndef get_factor(): return {inner}.get_factor()"
    path.with_stem(outer).write_text(source)
    namespace = {"__name__": "__main__"}
    exec(f"def get_factor():\n import {outer}\n return {outer}.get_factor()", namespace)
    factors = retry_after_repair(
        namespace["get_factor"], lambda _: path.write_text("def get_factor(): return 2")
    )
    assert factors == {2} and client.get_stats()["tasks_reused"] == 0 and outer not in sys.modules
