"""The user's own modules travel with a function. The shared cluster cannot import any of them."""

import importlib
import sys
import textwrap

import numpy as np
import pytest
import xarray as xr

import reorder as ro


@pytest.fixture
def write_module(tmp_path, monkeypatch):
    """Return a function that writes a module, and imports or reloads it."""
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setattr(sys, "dont_write_bytecode", True)

    def write_and_import(name, source, is_imported=True):
        path = tmp_path / f"{name.replace('.', '/')}.py"
        path.parent.mkdir(exist_ok=True)
        path.write_text(textwrap.dedent(source))
        importlib.invalidate_caches()
        if is_imported:
            return (
                importlib.reload(sys.modules[name]) if name in sys.modules else importlib.import_module(name)
            )
        return None

    yield write_and_import
    for name in [name for name in sys.modules if name.startswith("own_")]:
        del sys.modules[name]


def get_values(function, **keywords):
    return set(ro.map_blocks(function, ro.zeros(12, chunks=1), dtype=float, **keywords).compute().tolist())


def test_tasks_run_the_code_and_globals_that_the_driver_has(client, write_module):
    source = "SCALE = 1\ndef add_offset(tile):\n    return tile + SCALE * {}"
    module = write_module("own_offsets", source.format(1))
    assert get_values(module.add_offset) == {1}
    write_module("own_offsets", source.format(20), is_imported=False)
    assert get_values(module.add_offset) == {1}
    importlib.reload(module)
    assert get_values(module.add_offset) == {20}
    module.SCALE = 3
    assert get_values(lambda tile: module.add_offset(tile)) == {60}


def test_packages_classes_and_imports_inside_functions_need_no_shared_files(client, write_module, tmp_path):
    write_module("own_package.constants", "OFFSET = 4", is_imported=False)
    models = write_module(
        "own_package.models",
        """
        import dataclasses, threading

        lock = threading.Lock()

        class ModelError(Exception):
            pass

        @dataclasses.dataclass
        class Model:
            slope: float

            def __call__(self, tile):
                from . import constants
                import own_package.constants

                if self.slope < 0:
                    raise ModelError(self.slope)
                with lock:
                    return tile + self.slope * constants.OFFSET + own_package.constants.OFFSET
        """,
    )
    assert get_values(models.Model(2)) == {12}
    for path in (tmp_path / "own_package").glob("*.py"):
        path.unlink()
    assert get_values(models.Model(3)) == {16}
    with pytest.raises(models.ModelError):
        get_values(models.Model(-1))


@pytest.mark.parametrize("expression", ["next(numbers)", "globals()['OFF' + 'SET']"])
def test_a_module_that_cannot_be_captured_travels_as_source(client, write_module, expression):
    for offset in (1, 2):
        write_module("own_constants", f"OFFSET = {offset}")
        source = f"""
            from own_constants import OFFSET

            numbers = (OFFSET for _ in range(100))

            def add_offset(tile):
                return tile + {expression}
        """
        assert get_values(write_module("own_generators", source).add_offset) == {offset}


def test_a_module_that_travels_as_source_has_the_globals_and_code_of_the_driver(client, write_module):
    source = """
        import dataclasses, enum

        numbers, table, MISSING, SCALE = (0 for _ in range(100)), None, object(), 1

        class Unit(enum.Enum):
            KELVIN = 0

        @dataclasses.dataclass
        class Model:
            offset = 10

            @property
            def unit(self):
                return Unit.KELVIN

        def add_offset(tile, marker=MISSING):
            assert marker is MISSING
            return tile + next(numbers) + SCALE * Model.offset + Model().unit.value + {}
    """
    module = write_module("own_settings", source.format(100))
    module.SCALE, module.Model.offset = 2, 20
    write_module("own_settings", source.format(500), is_imported=False)
    assert get_values(module.add_offset) == {140}
    module.table = (0 for _ in range(1))
    with pytest.raises(RuntimeError, match=r"own_settings\.table differs from the value that its source"):
        get_values(module.add_offset)


INDIRECT_LOOKUPS = {
    "globals": ("", "globals()['SCALE']", "module.SCALE = 2"),
    "modules": ("import sys", "sys.modules[__name__].SCALE", "module.SCALE = 2"),
    "query": (
        "import pandas",
        "len(pandas.DataFrame({'a': [0, 1]}).query('a < @SCALE'))",
        "module.SCALE = 2",
    ),
    "subclasses": ("class Base: pass\nclass One(Base): pass", "len(Base.__subclasses__())", ""),
    "module_getattr": (
        "import own_lookups\ndef __getattr__(name):\n    if name == 'computed': return SCALE\n"
        "    raise AttributeError(name)",
        "own_lookups.computed",
        "module.SCALE = 2",
    ),
    "singledispatch": (
        "import functools\n@functools.singledispatch\ndef convert(value): return 1",
        "convert(0.5)",
        "module.convert.register(float, lambda value: 2)",
    ),
}


@pytest.mark.long_except("globals", "query", "subclasses")
@pytest.mark.parametrize(
    ("definitions", "expression", "change"), INDIRECT_LOOKUPS.values(), ids=INDIRECT_LOOKUPS
)
def test_an_indirect_lookup_gives_the_value_of_the_driver(
    client, write_module, definitions, expression, change
):
    module = write_module(
        "own_lookups", f"SCALE = 1\n{definitions}\ndef add(tile): return tile + {expression}"
    )
    for statement in ("", change):
        exec(statement, {"module": module})
        assert get_values(module.add) == {module.add(0)}


@pytest.mark.parametrize("change", ["local.scale = 2", "variable.set(2)", "settings['scale'] = 2"])
def test_a_change_inside_an_object_that_cannot_be_pickled_raises(client, write_module, change):
    source = """
        import contextvars, threading

        local, variable = threading.local(), contextvars.ContextVar("scale")
        settings = {"scale": 1, "numbers": (0 for _ in range(9))}

        def add_scale(tile):
            return tile + settings["scale"] * variable.get(1) * getattr(local, "scale", 1)
    """
    module = write_module("own_objects", source)
    assert get_values(module.add_scale) == {1}
    exec(change, vars(module))
    with pytest.raises(RuntimeError, match="differs from the value that its source file gives it"):
        get_values(module.add_scale)


def test_attributes_with_computed_names_are_found(client, write_module):
    module = write_module("own_table", "def add_five(tile):\n    return tile + 5")
    assert get_values(lambda tile, suffix: getattr(module, "add_" + suffix)(tile), suffix="five") == {5}
    module.add_five = lambda tile: tile + 6
    assert get_values(lambda tile, suffix: getattr(module, "add_" + suffix)(tile), suffix="five") == {6}


def test_no_task_sees_the_module_state_of_another(client, write_module, tmp_path):
    module = write_module(
        "own_caches",
        """
        import functools, sys
        import numpy as np

        retained = {}

        class Settings:
            pass

        @functools.lru_cache
        def load_table(path):
            return np.load(path)

        def add_state(tile, weights, path, is_failing=False):
            if is_failing:
                Settings.offset = sys.task_offset = retained["offset"] = 1000
                raise KeyError
            offset = getattr(Settings, "offset", 0) + getattr(sys, "task_offset", 0)
            offset += retained.get("offset", 0)
            return tile + offset + load_table(path) + retained.setdefault("weights", weights)
        """,
    )
    path, zeros = tmp_path / "table.npy", ro.zeros(12, chunks=1)
    for step in range(3):
        np.save(path, 10.0 * step)
        with pytest.raises(KeyError):
            ro.map_blocks(module.add_state, zeros, zeros, path=path, is_failing=True, dtype=float)
        result = ro.map_blocks(module.add_state, zeros, zeros + step, path=path, dtype=float)
        assert set(result.compute().tolist()) == {11.0 * step}


def test_an_accessor_of_the_module_is_registered_in_the_executor(client, write_module):
    module = write_module(
        "own_accessors",
        """
        import xarray as xr

        @xr.register_dataarray_accessor("own_offset")
        def get_offset(array):
            return 7

        def add_offset(tile):
            return tile + xr.DataArray(tile).own_offset
        """,
    )
    try:
        assert ro.map_blocks(module.add_offset, ro.zeros(1), dtype=float).item() == 7
    finally:
        del xr.DataArray.own_offset


def test_a_task_can_use_a_process_pool_with_a_function_of_its_module(client, write_module):
    module = write_module(
        "own_pools",
        """
        import multiprocessing

        def add_one(values):
            return values + 1

        def add_in_pool(tile):
            with multiprocessing.get_context("fork").Pool(1) as pool:
                return pool.apply_async(add_one, [tile]).get(timeout=60)
        """,
    )
    assert ro.map_blocks(module.add_in_pool, ro.ones(1), dtype=float, side_effects=True).item() == 2
