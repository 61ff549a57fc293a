"""Functions that are copied with their state, where a sequential program has only one."""

import copy

import numpy as np
import pytest

import reorder as ro
from tests.integration.test_function_globals import expect_refusal
from tests.integration.test_object_graph import define_program as define_program
from tests.integration.test_user_modules import write_module as write_module

pytestmark = pytest.mark.long


def test_a_returned_lambda_has_the_globals_of_the_client(client, define_program):
    script = define_program("YEAR = 2000\ndef create_model(offset): return lambda: YEAR + offset", "script")
    with expect_refusal():
        ro.map(script.create_model, [1])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each subtask has an empty cache")
def test_a_function_with_effects_keeps_its_cache_between_tiles(define_program, tmp_path):
    assert count_model_loads(define_program, tmp_path, has_setup=False) <= 6


def test_a_function_with_effects_has_the_cache_that_a_setup_has_filled(define_program, tmp_path):
    assert count_model_loads(define_program, tmp_path, has_setup=True) <= 6


def count_model_loads(define_program, tmp_path, has_setup):
    source = """
        import functools, time, numpy
        WEIGHTS = numpy.ones(300_000)
        @functools.cache
        def load_model(log_path):
            with open(log_path, "a") as file: file.write("x")
            time.sleep(1.5)
            return 2
        def scale_tile(tile, log_path): return tile * load_model(log_path) * WEIGHTS[0]
    """
    script, log_path = define_program(source, "script"), tmp_path / "setups"
    with ro.LocalCluster(2, "128MiB", executors_per_node=1) as cluster, ro.connect(cluster) as client:
        load_model, path = script.load_model, str(log_path)
        if has_setup:
            client.register_setup(lambda: load_model(path))
        ones = ro.asarray(np.ones(12), chunks=1)
        assert ones.map_blocks(script.scale_tile, path, dtype=float, side_effects=True).sum().item() == 24
    return len(log_path.read_text())


def test_a_deep_copy_of_an_object_array_has_its_own_elements(client, define_program):
    script = define_program("class Scenario:\n    def __init__(self): self.scale = 1", "script")
    baseline = ro.asarray(np.array([script.Scenario()]))
    copy.deepcopy(baseline).compute()[0].scale = 9
    assert baseline.map_blocks(lambda tile: np.array([tile[0].scale]), dtype=int).item() == 1


def test_equal_object_arrays_have_their_own_elements(client, define_program):
    script = define_program("class Scenario:\n    def __init__(self): self.scale = 2", "script")
    baseline, other = (ro.asarray(np.array([script.Scenario()])) for _ in range(2))
    other.compute()[0].scale = 9
    assert baseline.map_blocks(lambda tile: np.array([tile[0].scale]), dtype=int).item() == 2


FITTING_PROGRAM = """
    import functools, pandas
    YEAR = 2000
    def get_year(): return YEAR
    def count_years(depth): return count_years(depth - 1) if depth else YEAR
    @functools.cache
    def get_cached_year(): return YEAR
    class Calendar:
        def get_year(self): return YEAR
    HELPERS = [get_year]
    def fit_model(year):
        global YEAR
        YEAR = year
        return {result}
"""


@pytest.mark.parametrize(
    ("result", "location"),
    [
        ("[lambda: Calendar().get_year()]", "script"),
        ("[lambda: count_years(1)]", "script"),
        ("[lambda: HELPERS[0]()]", "script"),
        ("[lambda: get_year(), get_year]", "script"),
        ("[lambda: get_cached_year()]", "module"),
        ("[lambda: get_cached_year()]", "script"),
    ],
)
def test_an_indirect_helper_keeps_the_globals_of_its_task(client, define_program, result, location):
    program = define_program(FITTING_PROGRAM.format(result=result), location)
    with expect_refusal():
        ro.map(program.fit_model, [2050])


def test_a_helper_in_a_returned_data_frame_is_the_function_of_the_script(client, define_program):
    program = define_program(FITTING_PROGRAM.format(result="pandas.DataFrame([get_year])"), "script")
    assert ro.map(program.fit_model, [2050])[0].iloc[0, 0] is program.get_year
    result = "lambda: get_year(), pandas.DataFrame([get_year])"
    with expect_refusal():
        ro.map(define_program(FITTING_PROGRAM.format(result=result), "script").fit_model, [2050])
