"""Programs for which reorder.map differs from the list comprehension."""

import pytest

import reorder as ro
from tests.integration.test_installed_packages import client as client
from tests.integration.test_installed_packages import cluster as cluster
from tests.integration.test_installed_packages import root as root
from tests.integration.test_object_graph import GENERATED_MODELS_SOURCE
from tests.integration.test_object_graph import define_program as define_program
from tests.integration.test_user_modules import write_module as write_module

pytestmark = pytest.mark.long


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each item restores the client's SCALE")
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
    program = define_program(source, "script")
    assert set(ro.map(program.evaluate_model, program.MODELS.values())) == {7}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="get_slope is pickled after the iteration")
def test_the_helper_of_a_generated_lambda_has_the_global_of_its_iteration(client, define_program):
    source = """
        def get_slope(): return SLOPE
        def generate_models():
            global SLOPE
            for SLOPE in range(3):
                yield lambda: get_slope()
    """
    assert ro.map(lambda model: model(), define_program(source, "script").generate_models()) == [0, 1, 2]


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="rerun_task uses the last SLOPE")
def test_rerun_of_a_generated_lambda_raises_the_error_of_its_task(client, define_program):
    models = define_program(GENERATED_MODELS_SOURCE, "script").generate_models(range(3))
    try:
        ro.map(lambda model: 1 / model(), models)
    except ZeroDivisionError as error:
        fault = ro.get_fault(error)
    with pytest.raises(ZeroDivisionError):
        fault.rerun_task()


@pytest.mark.xfail(strict=True, raises=AttributeError, reason="__new__ runs before instances is set")
def test_an_interning_class_with_getnewargs_loads_in_tasks(client, define_program):
    source = """
        class Unit(str):
            instances = {}
            def __new__(cls, name): return cls.instances.setdefault(name, super().__new__(cls, name))
            def __getnewargs__(self): return (str(self),)
        KELVIN = Unit("K")
        def is_kelvin(name): return Unit(name) is KELVIN
    """
    assert ro.map(define_program(source, "script").is_kelvin, ["K"]) == [True]
