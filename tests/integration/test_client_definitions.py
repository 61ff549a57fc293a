"""Objects that return from the cluster leave the client's classes and functions as they are."""

import operator

import numpy as np
import pytest
import xarray as xr
import zarr

import reorder as ro
from reorder.primitives.items import decode_result, encode_result
from tests.integration.test_object_graph import define_program as define_program
from tests.integration.test_user_modules import write_module as write_module

PROGRAM = """
    import zarr
    YEAR = 2000
    class Scenario:
        def get_year(self): return YEAR
    class Store(zarr.storage.WrapperStore):
        def get_year(self): return YEAR
    def add_year(value, scale=1): return value + scale * YEAR
    MODELS = []
    for factor in (2, 3):
        def multiply_value(value, factor=factor): return factor * value
        MODELS.append(multiply_value)
"""


@pytest.fixture
def script(client, define_program):
    return define_program(PROGRAM, "script")


@pytest.mark.parametrize("operation", ["get_published", "map_blocks"])
def test_an_object_in_attrs_leaves_its_class_unchanged(client, script, operation):
    data = xr.DataArray(ro.zeros(4, chunks=2), attrs={"scenario": script.Scenario()})
    if operation == "get_published":
        client.publish("state", data)
        data = client.get_published("state")
        client.unpublish("state")
    else:
        data = data.map_blocks(lambda tile: tile)
    script.YEAR = 2050
    assert script.Scenario().get_year() == data.attrs["scenario"].get_year() == 2050


def test_a_store_leaves_its_class_unchanged(client, script, tmp_path):
    zarr.create_array(tmp_path / "input", data=np.arange(4.0), chunks=(2,))
    array = ro.from_zarr(script.Store(zarr.storage.LocalStore(tmp_path / "input")))
    for _ in range(2):
        ro.to_zarr(array + 1, script.Store(zarr.storage.LocalStore(tmp_path / "output")), overwrite=True)
    assert array.compute().sum() == 6
    client.sync()
    script.YEAR = 2050
    assert script.Store(zarr.storage.LocalStore(tmp_path)).get_year() == 2050


def test_a_returned_function_of_the_script_is_the_original(script):
    assert ro.map(lambda function: function, [script.add_year]) == [script.add_year]
    assert [function(1) for function in ro.map(lambda function: function, script.MODELS)] == [2, 3]


def test_returned_functions_share_one_copy_of_a_global(define_program):
    source = """
        TABLE = bytes(1 << 20)
        def read_first(index): return TABLE[0] + (read_last(index - 1) if index else 0)
        def read_last(index, scale=1): return scale * TABLE[-1] + read_first(index)
    """
    script = define_program(source, "script")
    data = encode_result(functions := [script.read_first, script.read_last])
    assert len(data) < 1.5 * len(script.TABLE)
    assert decode_result(data) == functions


@pytest.mark.parametrize(
    "decorator", ["functools.cached_property", "functools.cache", "np.errstate(all='ignore')"]
)
def test_a_task_returns_and_raises_instances_with_decorated_methods(client, define_program, decorator):
    source = f"""
        import functools, threading, numpy as np
        class Model:
            @{decorator}
            def compute_slope(self): return 2
        class ModelError(Model, Exception): pass
        def fit_models(tile): return np.array([Model() for _ in tile])
        def reject_model(_): raise ModelError(Model())
        def return_lock(_): return Model(), threading.Lock()
    """
    script = define_program(source, "script")
    models = ro.map_blocks(script.fit_models, ro.ones(2, chunks=1), dtype=object).compute()
    assert {type(model) for model in (*models, *ro.map(script.fit_models, [[0]])[0])} == {script.Model}
    with pytest.raises(script.ModelError) as raised:
        ro.map(script.reject_model, [0])
    assert type(raised.value.args[0]) is script.Model
    with pytest.raises(TypeError, match=r"_thread\.lock"):
        ro.map(script.return_lock, [0])


@pytest.mark.parametrize("default", ["np.float32", "np.mean", "pathlib.Path('a')", "Unit.KELVIN", "object()"])
def test_a_returned_function_with_any_default_is_the_original(client, define_program, default):
    source = f"""
        import enum, functools, pathlib, numpy as np
        OFFSET, Unit = 273, enum.Enum("Unit", "KELVIN")
        def convert(value, option={default}): return value - OFFSET
        class Model:
            def predict(self): return OFFSET
        def function(_): return convert, functools.partial(convert, 1), Model().predict
    """
    script = define_program(source, "script")
    ((function, bound, method),) = ro.map(script.function, [0])
    assert (function, bound.func, method.__func__) == (script.convert, script.convert, script.Model.predict)


@pytest.mark.parametrize("location", ["script", "module", "source"])
def test_returned_markers_keep_their_identity(client, define_program, location):
    source = """
        import math, numpy as np
        class Unset: pass
        MISSING, UNSET = object(), Unset()
        def function(item): return [MISSING, UNSET, np.nan, math.nan, item, float("nan"), object(), Unset()]
    """
    program, item = define_program(source, location), object()
    expected = program.function(item)
    for results in ro.map(program.function, [item, item]):
        assert list(map(operator.is_, results, expected)) == [True] * 5 + [False] * 3
    assert ro.map(lambda value: value, [item, np.nan]) == [item, np.nan]


def test_a_marker_that_a_task_has_changed_is_returned_with_its_attributes(client):
    class Record:
        pass

    (record,) = ro.map(lambda item: setattr(item, "year", 2000) or item, [Record()])
    assert record.year == 2000


@pytest.mark.parametrize(
    "values",
    [
        np.arange(6, dtype=">f4").reshape(2, 3)[:, ::-1],
        np.ma.masked_equal(np.arange(3, dtype=">i2"), 1),
        np.arange(3).astype(">M8[s]"),
        np.array(["ab", "c", "d"], ">U2")[::2],
    ],
)
def test_an_array_keeps_its_byte_order(client, values):
    def describe_array(array):
        return array.dtype.str, array.tobytes(), np.ma.getmaskarray(array).tolist()

    ((item, captured, result),) = ro.map(
        lambda item: (describe_array(item), describe_array(values), item[::-1]), [values[:]]
    )
    assert item == captured == describe_array(result[::-1]) == describe_array(values)
