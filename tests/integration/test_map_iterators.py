"""Each call of reorder.map sees the variables as they were when its item was yielded."""

import pickle

import pytest

import reorder as ro
from tests.integration.test_object_graph import LOCATIONS
from tests.integration.test_object_graph import define_program as define_program
from tests.integration.test_user_modules import write_module as write_module

PROGRAM = """
    class Settings: slope = -1
    SETTINGS, TABLE, FIELD = Settings(), {{}}, np.zeros({length})
    def get_slope(): return {expression}
    def generate_items():
        global SLOPE
        for slope in range(12):
            {statement}
            yield {item}
    def function(item): return {call}
"""
ASSIGNMENTS = {
    "SLOPE = slope": "SLOPE",
    "SLOPE = [slope // 3]": "SLOPE[0]",
    "TABLE['slope'] = slope": "TABLE['slope']",
    "FIELD[0] = slope": "FIELD[0]",
    "Settings.slope = slope": "Settings.slope",
    "SETTINGS.slope = slope": "SETTINGS.slope",
    "setattr(SETTINGS, 'slope', slope) if slope else vars(SETTINGS).clear()": "SETTINGS.slope",
}


def format_program(statement, item="lambda: get_slope()", call="item()", length=1):
    return PROGRAM.format(
        statement=statement, expression=ASSIGNMENTS[statement], item=item, call=call, length=length
    )


@pytest.mark.parametrize("location", LOCATIONS)
@pytest.mark.parametrize(("item", "call"), [("lambda: get_slope()", "item()"), ("0", "get_slope()")])
@pytest.mark.parametrize("statement", ASSIGNMENTS)
def test_a_call_has_the_variables_of_its_iteration(client, define_program, statement, item, call, location):
    module = define_program(format_program(statement, item, call), location)
    actual = ro.map(module.function, module.generate_items())
    assert actual == [module.function(item) for item in module.generate_items()]


def test_a_change_of_a_large_array_between_items_raises(client, define_program):
    module = define_program(format_program("FIELD[0] = slope", length=2 << 20), "script")
    with pytest.raises(pickle.PicklingError, match="changes the variable 'FIELD'"):
        ro.map(module.function, module.generate_items())


@pytest.mark.parametrize("location", LOCATIONS)
@pytest.mark.parametrize("statement", ["SLOPE = slope", "Settings.slope = slope"])
def test_a_rerun_has_the_variables_of_its_iteration(client, define_program, statement, location):
    module = define_program(format_program(statement, call="1 / item()"), location)
    with pytest.raises(ZeroDivisionError) as caught:
        ro.map(module.function, module.generate_items())
    with pytest.raises(ZeroDivisionError):
        ro.get_fault(caught.value).rerun_task()
    assert module.get_slope() == 11


def test_a_lambda_item_keeps_a_global_that_the_task_initialized(client, define_program):
    source = """
        SCALE, IS_LOADED = 1, False
        MODELS = {index: lambda: SCALE for index in range(200)}
        def evaluate_model(model):
            global SCALE, IS_LOADED
            if not IS_LOADED:
                SCALE, IS_LOADED = 7, True
            return model()
    """
    module = define_program(source, "script")
    for models in (module.MODELS.values(), iter(module.MODELS.values())):
        assert set(ro.map(module.evaluate_model, models)) == {7}


def test_an_item_that_its_iterator_registers_keeps_its_identity(client):
    class Station:
        pass

    def generate_stations():
        for index in range(5):
            weights[station := Station()] = index
            yield station

    weights = {}
    actual = ro.map(lambda station: (weights[station], len(weights)), generate_stations())
    assert actual == [(index, index + 1) for index in range(5)]
