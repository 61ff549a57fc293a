"""The state of the elements of an object array, and the globals of a function that a task returns."""

import gc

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


COPIED_GLOBALS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a copy has its own globals")


@pytest.mark.parametrize(
    ("element", "location"),
    [
        pytest.param("get_year", "source", marks=COPIED_GLOBALS),
        pytest.param("lambda: YEAR", "source", marks=COPIED_GLOBALS),
        ("functools.partial(lambda: function(0))", "source"),
        *(
            pytest.param(element, location, marks=COPIED_GLOBALS)
            for element in ("get_year", "lambda: YEAR", "functools.partial(lambda: function(0))")
            for location in ("script", "module")
        ),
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


@pytest.mark.parametrize(
    "expression",
    [
        "YEAR",
        "YEAR * SCENARIO.scale * np.max(WEIGHTS) * TABLE['a'][0]",
        "min(YEAR, get_year())",
        "YEAR * SERIES['a']",
        "YEAR * ('a' in NAMES)",
    ],
)
def test_an_unchanged_helper_has_the_globals_of_the_client(client, define_program, expression):
    source = f"{PROGRAM}    def compute_year(): return {expression}\n"
    source += "    def function(offset): return lambda: compute_year() + offset\n"
    program = define_program(source, "script")
    models = ro.map(program.function, [1, 2])
    program.YEAR = 2050
    assert [model() for model in models] == [2051, 2052]


@pytest.mark.parametrize("location", LOCATIONS)
@pytest.mark.parametrize(
    "body",
    [
        "global YEAR; YEAR = offset; return lambda: YEAR",
        "global NEW; NEW = offset; return lambda: NEW",
        "CACHE[offset] = offset; return lambda: CACHE[offset]",
        "SCENARIO.scale = offset; return lambda: SCENARIO.scale",
        "global YEAR; YEAR = offset; return lambda: read_year()",
        "return (count := lambda rest=offset: rest and 1 + count(rest - 1))",
    ],
)
def test_a_returned_lambda_keeps_the_state_of_its_task(client, define_program, body, location):
    program = define_program(f"{PROGRAM}    def function(offset): {body}\n", location)
    assert [model() for model in ro.map(program.function, [2, 3])] == [2, 3]


@pytest.mark.parametrize(
    "location",
    [
        "script",
        pytest.param(
            "module",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="the helper travels by name"),
        ),
    ],
)
@pytest.mark.parametrize(
    "result",
    ["lambda: get_year()", "lambda: function(0)", "lambda: helper()", "lambda call=get_year: call()"],
)
def test_the_helper_of_a_returned_lambda_keeps_the_state_of_its_task(
    client, define_program, result, location
):
    source = (
        f"{PROGRAM}    def fit_model(year): global YEAR; YEAR, helper = year, get_year; return {result}\n"
    )
    program = define_program(source, location)
    assert [model() for model in ro.map(program.fit_model, [2, 3])] == [2, 3]
    assert program.get_year() == 2000


@pytest.mark.parametrize("location", LOCATIONS)
def test_a_lambda_in_a_returned_global_reads_that_global(client, define_program, location):
    body = "CACHE.update(slope=slope, predict=lambda: CACHE.get('slope')); return CACHE"
    program = define_program(f"{PROGRAM}    def function(slope): {body}\n", location)
    assert ro.map(program.function, [5])[0]["predict"]() == 5


@pytest.mark.parametrize("step", [1, -1])
def test_a_helper_that_is_also_returned_is_the_function_of_the_script(client, define_program, step):
    source = f"{PROGRAM}    def function(offset):\n        global YEAR\n        YEAR = offset\n"
    program = define_program(f"{source}        return [lambda: get_year(), get_year][::{step}]\n", "script")
    [result] = ro.map(program.function, [1])
    assert result[::step][1] is program.get_year


def test_a_result_with_a_closure_is_pickled_once(client, define_program):
    source = f"""{PROGRAM}
    class Counter:
        count = 0
        def __getstate__(self):
            self.count += 1
            return vars(self)
    def function(_): return lambda: get_year(), Counter()
"""
    [(_, counter)] = ro.map(define_program(source, "script").function, [1])
    assert counter.count == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the search does not enter object arrays")
def test_a_helper_in_a_returned_object_array_is_the_function_of_the_script(client, define_program):
    source = f"{PROGRAM}    def function(offset):\n        global YEAR\n        YEAR = offset\n"
    program = define_program(f"{source}        return lambda: get_year(), np.array([get_year])\n", "script")
    [(_, functions)] = ro.map(program.function, [1])
    assert functions[0] is program.get_year
