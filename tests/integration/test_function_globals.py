"""The state of the elements of an object array, and the globals of a function that a task returns."""

import gc
import pickle

import numpy as np
import pytest

import reorder as ro
from tests.integration.test_object_graph import LOCATIONS
from tests.integration.test_object_graph import define_program as define_program
from tests.integration.test_user_modules import write_module as write_module

PROGRAM = """
    import functools, pandas, types
    YEAR = 2000
    class Scenario:
        def __init__(self): self.name, self.scale = "scale", 1
    SCENARIO, WEIGHTS, TABLE, CACHE = Scenario(), np.ones(3), {"a": [1, "a"], "b": np.ones(1)}, {}
    SERIES, NAMES = pandas.Series([1.0], ["a"]), set("abcdefgh")
    def get_year(): return YEAR
    read_year = lambda: YEAR
    def function(_): return YEAR
"""


def call_element(tile):
    return np.array([tile[0]()])


@pytest.mark.parametrize(
    ("element", "location"),
    [
        (element, location)
        for element in ("get_year", "lambda: YEAR", "functools.partial(lambda: function(0))")
        for location in LOCATIONS
    ],
)
def test_a_function_in_an_object_array_has_the_globals_of_the_launch(
    client, define_program, element, location
):
    program = define_program(f"{PROGRAM}    ELEMENT = {element}\n", location)
    functions, results = ro.asarray(np.array([program.ELEMENT])), []
    for program.YEAR in (2050, 2100):
        results.append(functions.map_blocks(call_element, dtype=int))
    assert [result.item() for result in results] == [2050, 2100]
    assert functions.compute()[0]() == 2100


def test_an_object_array_keeps_the_attributes_of_its_creation(client, define_program):
    scenario = define_program(PROGRAM, "script").SCENARIO
    scenarios = ro.asarray(np.array([scenario]))
    scenario.scale = 2
    assert scenarios.map_blocks(lambda tile: np.array([tile[0].scale]), dtype=int).item() == 1


@pytest.mark.parametrize("location", LOCATIONS)
def test_a_closure_of_an_element_refers_to_that_element(client, define_program, location):
    source = """
        class Model:
            def __init__(self): self.scale, self.get_scale = 1, lambda: self.scale
        def function(tile):
            tile[0].scale = 10
            return np.array([tile[0].get_scale()])
    """
    program = define_program(source, location)
    assert ro.asarray(np.array([program.Model()])).map_blocks(program.function, dtype=int).item() == 10


def test_an_element_keeps_the_state_of_its_generator(client, define_program):
    scenario = define_program(PROGRAM, "script").SCENARIO
    scenario.generator = np.random.default_rng(1)
    (element,) = ro.asarray(np.array([scenario])).compute()
    assert element.generator.random() == np.random.default_rng(1).random()


def test_autoreload_updates_the_instances_in_an_object_array(client, write_module):
    autoreload = pytest.importorskip("IPython.extensions.autoreload")
    source = "class Model:\n    def predict_value(self): return {}"
    module = write_module("own_reloaded_models", source.format(1))
    models = ro.asarray(np.array([module.Model(), "x" * 5000]))[:1]
    for length in range(10):  # These would evict the instances from the cache of Payload.load.
        ro.asarray(np.array(["x" * (5000 + length)], object)).compute()
    for version in (20, 300):
        write_module("own_reloaded_models", source.format(version), is_imported=False)
        autoreload.superreload(module)
        gc.collect()
    assert models.map_blocks(lambda tile: np.array([tile[0].predict_value()]), dtype=int).item() == 300


def expect_refusal():
    return pytest.raises(pickle.PicklingError, match="would keep its own copy of the global")


@pytest.mark.parametrize("location", LOCATIONS)
@pytest.mark.parametrize(
    "body",
    [
        "return lambda: YEAR + offset",
        "global NEW; NEW = offset; return lambda: NEW",
        "SCENARIO.scale = offset; return lambda: SCENARIO.scale",
        "return lambda: globals()['YEAR']",
        "CACHE.update(predict=lambda: CACHE.get('slope')); return CACHE",
        "model = Scenario(); model.predict = lambda: YEAR; return model",
        "return get_year, Scenario(), np.array([lambda: YEAR])",
    ],
)
def test_a_returned_lambda_may_not_use_a_global(client, define_program, body, location):
    program = define_program(f"{PROGRAM}    def function(offset): {body}\n", location)
    with expect_refusal():
        ro.map(program.function, [2, 3])


@pytest.mark.parametrize("location", LOCATIONS)
@pytest.mark.parametrize(
    "result",
    [
        "lambda: offset",
        "lambda: np.abs(offset)",
        "(count := lambda rest=offset: rest and 1 + count(rest - 1))",
        "functools.partial(subtract_year, YEAR + offset)",
    ],
)
def test_a_result_may_hold_a_function_without_globals_of_its_own(client, define_program, result, location):
    source = f"{PROGRAM}    def subtract_year(year): return year - YEAR\n"
    program = define_program(f"{source}    def function(offset): return {result}\n", location)
    assert [model() for model in ro.map(program.function, [2, 3])] == [2, 3]


@pytest.mark.parametrize("location", ["script", "module"])
@pytest.mark.parametrize(
    "result",
    ["lambda: get_year()", "lambda: function(0)", "lambda: helper()", "lambda call=get_year: call()"],
)
def test_the_helper_of_a_returned_lambda_keeps_the_state_of_its_task(
    client, define_program, result, location
):
    """The helper cannot keep that state and also be the client's function, so the launch raises."""
    source = (
        f"{PROGRAM}    def fit_model(year): global YEAR; YEAR, helper = year, get_year; return {result}\n"
    )
    program = define_program(source, location)
    with expect_refusal():
        ro.map(program.fit_model, [2, 3])
    assert program.get_year() == 2000


@pytest.mark.parametrize("location", LOCATIONS)
def test_a_fitted_model_may_hold_the_functions_of_the_program(client, define_program, location):
    source = f"""{PROGRAM}
    import collections, dataclasses
    def double_result(call):
        return functools.wraps(call)(lambda: 2 * call())
    @double_result
    def get_doubled_year(): return YEAR
    @dataclasses.dataclass
    class Fit:
        helpers: list
        counts: dict = dataclasses.field(default_factory=lambda: collections.defaultdict(lambda: 0))
        def predict_value(self): return get_year() + read_year() + self.counts["absent"]
    def function(_): return Fit([get_year, get_doubled_year])
"""
    program = define_program(source, location)
    [fit] = ro.map(program.function, [1])
    program.YEAR = 2050
    assert (type(fit), fit.predict_value()) == (program.Fit, 4100)
    assert fit.helpers == [program.get_year, program.get_doubled_year]


@pytest.mark.parametrize("location", ["script", "module"])
def test_a_returned_lambda_may_use_an_imported_constant(client, define_program, location):
    source = """
        from math import nan, pi
        from scipy.stats import norm
        def function(offset): return lambda: norm.cdf(0) + pi if offset else nan
    """
    program = define_program(source, location)
    assert ro.map(program.function, [1])[0]() == 0.5 + np.pi
    for values in [(3.0, program.norm), (np.pi, program.norm(1))]:
        program.pi, program.norm = values
        with expect_refusal():
            ro.map(program.function, [1])


def test_a_returned_function_that_the_script_has_redefined_raises(client, define_program):
    program = define_program(PROGRAM, "script")
    old_function, program.get_year = program.get_year, program.function
    with pytest.raises(pickle.UnpicklingError, match="would keep its own copy of the global 'YEAR'"):
        ro.map(lambda function: function, [old_function])


def test_a_helper_in_a_returned_object_array_is_the_function_of_the_script(client, define_program):
    source = f"{PROGRAM}    def function(offset):\n        global YEAR\n        YEAR = offset\n"
    source += "        return np.array([get_year])\n"
    source += "    def add_closure(offset): return lambda: get_year(), function(offset)\n"
    program = define_program(source, "script")
    assert ro.map(program.function, [1])[0][0] is program.get_year
    with expect_refusal():
        ro.map(program.add_closure, [1])
