"""A task loads one copy of the user's objects, with the structure that they have in the client."""

import copy
import csv
import functools
import importlib
import os
import pickle
import sys
import textwrap
from functools import partial
from types import ModuleType
from unittest.mock import patch

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import reorder as ro
from reorder.user_code import client_settings
from tests.integration.language_features import FEATURES, HEADER
from tests.integration.test_user_modules import write_module as write_module

LOCATIONS = ["script", "module", "source"]
UNPICKLABLE_GLOBAL = """
DATABASE, call_function = sqlite3.connect(":memory:"), function
function = lambda item: DATABASE and call_function(item)
"""


@pytest.fixture
def define_program(write_module, monkeypatch):
    """Return a function that executes source as the script, a module, or a module that travels as source."""

    def execute_source(source, location):
        source = HEADER + textwrap.dedent(source) + (UNPICKLABLE_GLOBAL if location == "source" else "")
        if location != "script":
            sys.modules.pop("own_program", None)
            return write_module("own_program", source)
        monkeypatch.setitem(sys.modules, "__main__", module := ModuleType("__main__"))
        exec(source, vars(module))
        return module

    return execute_source


@pytest.mark.parametrize("location", LOCATIONS)
@pytest.mark.parametrize("feature", FEATURES)
def test_map_equals_the_list_comprehension(client, define_program, feature, location):
    module = define_program(FEATURES[feature], location)
    for _ in range(2):
        assert ro.map(module.function, module.ITEMS * 6) == [
            module.function(item) for item in module.ITEMS * 6
        ]


def test_a_class_attribute_of_another_launch_is_removed(client):
    class BaseModel:
        scale = 1

    class Model(BaseModel):
        pass

    for _ in range(3):
        with patch.object(Model, "scale", 2):
            assert set(ro.map(lambda _: Model.scale, range(12))) == {2}
        assert set(ro.map(lambda _: Model.scale, range(12))) == {1}


def test_a_global_of_the_script_with_a_computed_name_raises_if_it_was_not_sent(client, define_program):
    module = define_program(
        "TABLE_1 = [2]\nfunction = lambda item: globals().get(f'TABLE_{item}', [1])[0]", "script"
    )
    with pytest.raises(RuntimeError, match="'TABLE_1' by a computed name"):
        ro.map(module.function, [1])


def test_an_iterator_may_change_the_item_that_it_has_yielded(client):
    settings = {}

    def iterate_items():
        for settings["year"] in range(3):
            yield settings

    assert ro.map(lambda item: item["year"], iterate_items()) == [0, 1, 2]
    with pytest.raises(pickle.PicklingError, match="changes the variable 'settings'"):
        ro.map(lambda item: item["year"] + len(settings), iterate_items())


def test_a_method_of_an_item_sees_an_inherited_variable(client, monkeypatch):
    class Member:
        def get_scenario(self):
            return os.environ.get("OWN_SCENARIO")

    monkeypatch.setitem(client_settings._read_initial_variables(), b"OWN_SCENARIO", b"ssp585")
    monkeypatch.setenv("OWN_SCENARIO", "ssp585")
    assert ro.map(lambda member: member.get_scenario(), [Member()]) == ["ssp585"]


def test_each_task_has_its_own_objects_of_an_operand(client):
    generator = np.random.default_rng(0)

    class Model:
        storage = 1

        def add_rainfall(self):
            self.storage += 100
            return self.storage + generator.random()

    def call_models():
        operands = ro.arange(12, chunks=1), models
        options = {"output_dtypes": float, "vectorize": True}
        return ro.apply_gufunc(
            lambda _, model: model.add_rainfall(), "(),()->()", *operands, **options
        ).compute()

    models = np.array([Model() for _ in range(12)])
    values = np.concatenate([call_models(), call_models()])
    assert set(values.astype(int)) == {101} and len(set(values)) == 24


def test_a_task_that_unpickles_or_imports_sees_assigned_globals(client, write_module):
    source = """
        import pickle
        SCALE = 1
        class Model:
            def get_scale(self):
                return SCALE
        def load_scale(data):
            return pickle.loads(data).get_scale()
    """
    module = write_module("own_hydrology", source)
    for module.SCALE in (2, 3):
        assert ro.map(module.load_scale, [pickle.dumps(module.Model())]) == [module.SCALE]
        assert ro.map(lambda _: importlib.import_module("own_hydrology").SCALE, [0]) == [module.SCALE]


def test_tasks_do_not_execute_the_top_level_of_a_module(client, write_module, tmp_path):
    source = """
        import dataclasses, functools, pathlib
        pathlib.Path(__file__).with_name("run.log").write_text("")
        Member, Result = (dataclasses.make_dataclass(name, []) for name in ("Member", "Result"))
        Member.__module__ = Result.__module__ = __name__
        @functools.singledispatch
        def run_member(member):
            return Result()
        @run_member.register
        def run_number(member: float):
            return None
    """
    module = write_module("own_ensemble", source)
    (tmp_path / "run.log").write_text("calibrated")
    assert ro.map(module.run_member, [module.Member()] * 2) == [module.Result()] * 2
    assert (tmp_path / "run.log").read_text() == "calibrated"


def test_a_package_has_its_version_and_its_data(client, write_module, tmp_path):
    source = """
        from importlib import resources
        __version__ = "2.0"
        def read_table():
            return resources.files("own_gases").joinpath("table.txt").read_text()
    """
    write_module("own_gases.__init__", source, is_imported=False)
    (tmp_path / "own_gases/table.txt").write_text("28")
    package = importlib.import_module("own_gases")
    assert ro.map(lambda _: (package.__version__, package.read_table()), [0]) == [("2.0", "28")]


def test_an_accessor_of_the_script_reaches_the_retry(client, define_program):
    def count_values(length):
        return xr.DataArray(np.zeros(length)).own_count

    with pytest.raises(AttributeError):
        ro.map(count_values, [2])
    define_program(
        "import xarray\nxarray.register_dataarray_accessor('own_count')(lambda array: array.size)", "script"
    )
    try:
        assert ro.map(count_values, [2]) == [2]
    finally:
        del xr.DataArray.own_count


def test_a_function_added_to_numpy_reaches_the_retry(client, monkeypatch):
    def integrate_series(series):
        return np.own_trapezoid(series)

    with pytest.raises(AttributeError):
        ro.map(integrate_series, [[1, 2]])
    monkeypatch.setattr(np, "own_trapezoid", lambda series: np.trapezoid(series), raising=False)
    assert ro.map(integrate_series, [[1, 2]]) == [1.5]


def test_a_module_may_have_the_name_of_one_in_the_standard_library(client, write_module):
    with patch.dict(sys.modules):
        sys.modules.pop("colorsys", None)
        module = write_module("colorsys", "def rgb_to_hsv(*values): return 'own'")
        assert ro.map(lambda value: module.rgb_to_hsv(value, 0, 0), [1]) == ["own"]


def test_an_edit_of_a_source_module_applies_only_after_a_reload(client, write_module):
    source = """
        import functools
        NUMBERS = (0 for _ in range(9))
        def forward_call(function):
            return lambda: function()
        @functools.lru_cache
        def get_cached(): return {0}
        @forward_call
        @forward_call
        def get_decorated(): return {0}
        class Base:
            def get_inherited(self): return 1
        class Physics(Base):
            @staticmethod
            def get_static(): return {0}
            class Soil:
                def get_nested(self): return {0}
            {1}
        def list_values(_):
            functions = get_cached, get_decorated, Physics.get_static, Physics.Soil().get_nested
            return NUMBERS and [function() for function in (*functions, Physics().get_inherited)]
    """
    module = write_module("own_physics", source.format(1, ""))
    write_module("own_physics", source.format(2, "def get_inherited(self): return 2"), is_imported=False)
    assert ro.map(module.list_values, [0]) == [[1] * 5]


def test_a_replaced_open_file_of_a_source_module_raises(client, write_module, tmp_path):
    for name in ("old", "new"):
        (tmp_path / name).write_text(name)
    module = write_module(
        "own_grids", f"GRID = open('{tmp_path}/old', 'rb')\nread_grid = lambda _: GRID.peek()"
    )
    with module.GRID, open(tmp_path / "new", "rb") as new_grid:
        assert ro.map(module.read_grid, [0]) == [b"old"]
        module.GRID = new_grid
        with pytest.raises(RuntimeError, match=r"own_grids\.GRID differs"):
            ro.map(module.read_grid, [0])


def test_a_captured_memmap_or_text_file_can_be_read_but_not_written(client, tmp_path):
    values = np.asarray(np.memmap(tmp_path / "values", float, "w+", shape=2))
    assert ro.map(lambda index: values[index], [0]) == [0]
    with pytest.raises(ValueError, match="read-only"):
        ro.map(lambda value: values.fill(value), [1], side_effects=True)
    with open(tmp_path / "log", "w+") as file:
        assert ro.map(lambda _: file.read(), [0]) == [""]
        with pytest.raises(OSError, match="a write would be lost"):
            ro.map(lambda text: print(text, file=file), ["line"], side_effects=True)


def test_a_function_sees_the_command_line_and_the_attributes_of_a_table(client, monkeypatch):
    table = pd.DataFrame({"offset": [1]})
    table.units = "degC"
    monkeypatch.setattr(sys, "argv", ["analysis", "--celsius"])
    assert ro.map(lambda _: (sys.argv, table.units), [0]) == [(sys.argv, "degC")]


@pytest.mark.skipif(sys.version_info < (3, 15), reason="it needs lazy imports and deferred annotations")
def test_lazy_imports_and_deferred_annotations_are_sent(client, define_program):
    source = """
        lazy import colorsys
        type Kelvin = float
        def get_third() -> Kelvin: return colorsys.ONE_THIRD
        @dataclasses.dataclass
        class Sample:
            weight: Missing = 1
        def function(item: Missing): return get_third() * Sample().weight
    """
    assert ro.map(define_program(source, "script").function, [0]) == [1 / 3]


@pytest.mark.skipif(sys.version_info < (3, 15), reason="it needs lazy imports")
def test_a_lazy_import_of_an_absent_module_raises_only_if_it_is_used(client, define_program):
    source = """
        lazy import absent_accelerator
        def function(is_used): return absent_accelerator.VERSION if is_used else 1
    """
    function = define_program(source, "script").function
    assert ro.map(function, [False]) == [1]
    with pytest.raises(ModuleNotFoundError, match="absent_accelerator"):
        ro.map(function, [True])


@pytest.mark.skipif(sys.version_info < (3, 14), reason="it needs deferred annotations")
def test_a_partial_function_may_have_an_undefined_annotation(client, define_program):
    source = """
        import functools
        def scale_tile(tile: Missing, factor): return factor * tile
        function = functools.partial(scale_tile, factor=2)
    """
    assert ro.ones(4).map_blocks(define_program(source, "script").function, dtype=float).sum() == 8


@pytest.mark.skipif(sys.version_info < (3, 15), reason="it needs the built-in type sentinel")
@pytest.mark.parametrize("location", LOCATIONS)
def test_a_sentinel_keeps_its_identity(client, define_program, location):
    source = """
        MISSING, OTHER = sentinel("MISSING"), sentinel("OTHER", repr="<other>")
        def function(item, factor=MISSING):
            return factor is MISSING, item is MISSING, repr(item), item
        def scale_tile(tile, factor=MISSING):
            return tile * (2 if factor is MISSING else 3)
    """
    module = define_program(source, location)
    items = [module.MISSING, module.OTHER, 1]
    for _ in range(2):
        assert ro.map(module.function, items) == list(map(module.function, items))
    assert ro.map_blocks(module.scale_tile, ro.ones(4, chunks=2), dtype=float).sum().item() == 8


def test_unpickling_an_object_may_use_another_module(client, write_module):
    source = """
        import own_units
        class Field:
            def __getstate__(self):
                return 1
            def __setstate__(self, state):
                self.scale = own_units.SCALES[0]
    """
    write_module("own_units", "SCALES = [1]").SCALES[0] = 2
    field = write_module("own_fields", source).Field()
    assert ro.map(lambda _: field.scale, [0]) == [2]


def test_the_assigned_globals_of_a_source_module_share_their_objects(client, define_program):
    source = """
        class Scenario: pass
        ACTIVE, LOW, WEIGHTS = None, Scenario(), {}
        function = lambda item: (ACTIVE is LOW, WEIGHTS.get(LOW))
    """
    module = define_program(source, "source")
    module.ACTIVE, module.WEIGHTS[module.LOW] = module.LOW, 2
    assert ro.map(module.function, [0]) == [(True, 2)]


def test_generated_closures_have_the_variables_of_their_iteration(client):
    assert ro.map(lambda item: item(), (lambda: slope for slope in range(3))) == [0, 1, 2]  # noqa: B023


def test_a_cached_setup_function_runs_in_each_task(client):
    @functools.cache
    def register_type():
        csv.register_dialect("own_table", delimiter=";")
        return ""

    register_type()
    assert ro.map(lambda name: register_type() or csv.get_dialect(name).delimiter, ["own_table"]) == [";"]


def test_a_string_may_mention_a_global_that_cannot_be_captured(client, define_program):
    module = define_program("function = lambda item: eval('height + 1', {'height': item})", "script")
    module.height = ro.ones(2)
    assert ro.map(module.function, [1]) == [2]


@pytest.mark.long
def test_a_large_global_of_a_source_module_may_refer_to_another(client, define_program):
    source = """
        class Part: pass
        grid, model = Part(), Part()
        model.grid, model.weights = grid, np.ones(5_000_000)
        def function(item): return model.grid is grid
    """
    assert ro.map(define_program(source, "module").function, [0]) == [True]


def test_a_lambda_that_is_an_item_keeps_its_identity(client):
    weights = {lambda: 0: 1, lambda: 1: 5}
    assert ro.map(lambda model: weights.get(model), list(weights)) == [1, 5]


@pytest.mark.parametrize("registry", ["cls.instances", "INSTANCES"])
@pytest.mark.parametrize(("base", "arguments"), [("str", "cls, name"), ("object", "cls")])
@pytest.mark.parametrize("location", ["script", "module"])
def test_an_interning_class_with_getnewargs_loads_in_tasks(
    client, define_program, location, base, arguments, registry
):
    source = f"""
        INSTANCES = {{}}
        class Unit({base}):
            instances = {{}}
            def __new__(cls, name): return {registry}.setdefault(name, super().__new__({arguments}))
            def __init__(self, name): self.name = name
            def __getnewargs__(self): return (self.name,)
        KELVIN = Unit("K")
        def function(name): return Unit(name) is KELVIN and KELVIN.name == name and KELVIN
    """
    module = define_program(source, location)
    assert ro.map(module.function, ["K"])[0] is module.KELVIN


@pytest.mark.parametrize("set_type", [set, frozenset])
def test_the_type_of_a_large_captured_set_equals_the_builtin_type(client, set_type):
    def describe_set(_):
        value_type = type(values)
        tests = (
            value_type == set_type,
            value_type != set_type,
            value_type in (set,),
            value_type in {frozenset},
        )
        return *tests, value_type.__name__, values.__class__ is set_type, list(values), copy.deepcopy(values)

    values = set_type(map(str, range(100)))
    assert ro.map(describe_set, [0]) == [describe_set(0)]


@pytest.mark.parametrize("length", [2, 3, 7, 20, 64])
def test_a_captured_set_has_the_exact_type_and_the_clients_order(client, length):
    values = {int, *map(str, range(length - 1))}
    assert ro.map(lambda _: (type(values) is set, list(values), "0" in values), [0]) == [
        (True, list(values), True)
    ]


@pytest.mark.parametrize("set_type", [set, frozenset])
@pytest.mark.parametrize("length", [2, 5, 20, 128])
def test_a_function_that_tests_for_the_exact_type_of_a_set_has_the_clients_order(client, set_type, length):
    def describe_set(_):
        return type(values) is set, type(values) is frozenset, list(values), values == set(map(str, values))

    values = set_type(map(str, range(length)))
    assert ro.map(describe_set, [0]) == [describe_set(0)]


@pytest.mark.parametrize(
    "expression",
    [
        "type(VALUES) is Alias",
        "type(VALUES) is Settings.kind",
        "frozenset is type(VALUES)",
        "type(VALUES) is type(VALUES | VALUES)",
        "[type(VALUES) is kind for kind in (list, frozenset)]",
    ],
)
def test_an_indirect_test_for_the_exact_type_of_a_set_is_right_or_raises(client, define_program, expression):
    source = f"""
        Alias, VALUES = frozenset, frozenset(map(str, range(20)))
        class Settings: kind = frozenset
        def function(_): return {expression}
    """
    program = define_program(source, "script")
    assert ro.map(program.function, [0]) == [program.function(0)]
    program.VALUES = frozenset(map(str, range(500)))
    with pytest.raises(pickle.PicklingError, match="Use isinstance"):
        ro.map(program.function, [0])


def test_a_function_with_a_large_set_may_test_for_other_types(client):
    values, sentinel = set(map(str, range(500))), object()
    actual = ro.map(lambda item: (type(item) is int, type(item) is np.ndarray, values is sentinel), [0])
    assert actual == [(True, False, False)]


@pytest.mark.parametrize(
    "statement",
    [
        "if name is default: raise TypeError(type(name))",
        "label = type(name).__name__; name is default",
        "np.dtype(float).type(name is default)",
        pytest.param(
            "type(name) is type(default)",
            marks=pytest.mark.xfail(strict=True, raises=pickle.PicklingError, reason="operands are unknown"),
        ),
    ],
)
def test_a_function_with_a_large_set_may_have_an_unrelated_identity_test(client, define_program, statement):
    source = f"""
        STATIONS = set(map(str, range(1000)))
        def function(name, default=None):
            {statement}
            return name in STATIONS
    """
    assert ro.map(define_program(source, "script").function, ["1", "x"]) == [True, False]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a copy has the order of the node's hash seed")
def test_a_copy_of_a_captured_set_has_the_order_of_the_clients_copy(client):
    stations = {f"station{index}" for index in range(1000)}
    assert ro.map(lambda _: list(stations.copy()), [0]) == [list(stations.copy())]


def test_an_indirect_test_for_the_exact_type_of_a_large_set_raises(client):
    def is_set_type(value_type, expected_type=set):
        return value_type is expected_type

    def count_repeated_types(_):
        count, previous_type, expected_type = 0, None, set
        for value in (values, 1):
            count += previous_type is expected_type
            previous_type = type(value)
        return count

    values = set(map(str, range(500)))
    for function in (count_repeated_types, lambda _: is_set_type(type(values))):
        with pytest.raises(pickle.PicklingError, match="Use isinstance"):
            ro.map(function, [0])


def test_a_test_for_the_exact_type_of_a_large_set_raises(client):
    values = set(map(str, range(129)))
    with pytest.raises(pickle.PicklingError, match="Use isinstance"):
        ro.map(lambda _: type(values) is set, [0])
    with pytest.raises(pickle.PicklingError, match="Use isinstance"):
        ro.map(lambda item: type(item) is set, [values])


@pytest.mark.parametrize("length", [6, 500])
def test_the_client_can_label_what_a_task_has_stacked_in_the_order_of_a_set(client, length):
    names = set(map(str, range(length)))
    stacked = ro.zeros(length, chunks=-1).map_blocks(lambda tile: tile + [int(name) for name in names])
    assert stacked.compute().tolist() == list(map(int, names))


@pytest.mark.parametrize("location", LOCATIONS)
def test_the_objects_of_an_array_use_the_globals_and_classes_of_the_launch(client, define_program, location):
    source = """
        OFFSET = 0
        class Model:
            scale = 1
            def __init__(self, value): self.value = value
            def predict_value(self): return self.scale * self.value + OFFSET
        def function(value): return Model(value)
    """
    module = define_program(source, location)
    apply_per_cell = partial(xr.apply_ufunc, vectorize=True, dask="parallelized")
    models = apply_per_cell(module.function, xr.DataArray([1.0, 2.0]).chunk(1), output_dtypes=[object])
    module.OFFSET, module.Model.scale = 100, 2
    actual = apply_per_cell(lambda model: model.predict_value(), models[::-1], output_dtypes=[float])
    assert actual.values.tolist() == [104, 102]
    module.Model.predict_value = lambda self: -self.value
    actual = models.map_blocks(lambda tile: tile.copy(data=[tile.item().predict_value()]))
    assert actual.values.tolist() == [-1, -2]
