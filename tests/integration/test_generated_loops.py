"""Seeded loops whose functions or state change between iterations must give the values of NumPy.

The loops are long enough for prediction and fusion. Set REORDER_LOOP_SEEDS to run more seeds.
"""

import os
import random
import textwrap
from contextlib import nullcontext

import numpy as np
import pytest

import reorder as ro
from tests.fusion_support import force_fusion, get_fusion_counts, pause_dispatch
from tests.integration.test_object_graph import define_program as define_program
from tests.integration.test_user_modules import write_module as write_module
from tests.support import connect_to_empty_cluster, mark_long_seeds

SEED_COUNT = int(os.environ.get("REORDER_LOOP_SEEDS", "17"))
MODES = {"blocking": {"runahead": False}, "runahead": {}, "deferred": {"mode": "deferred"}}

DEFINITIONS = '''
import functools
import numpy as np
import xarray as xr
import reorder as ro

def mix_value(tile, value):
    """Exact in float64 and injective in tile, so the type and sign of each value affect the final result."""
    if value == 13:
        raise ValueError("value is 13")
    type_code = isinstance(value, float) + 2 * isinstance(value, bool) + 4 * np.asarray(value).itemsize
    return (3 * tile + 128 * float(value) + 64 * bool(np.signbit(value)) + type_code) % 1000003

FORCING, TABLE, WEIGHTS = 0, {"forcing": [0]}, np.zeros(3)
class Model:
    forcing = 0
    def step(self, tile): return mix_value(tile, self.forcing)
model, configured_model = Model(), Model()

def use_global(tile): return mix_value(tile, FORCING)
def use_global_twice(tile): return use_global(use_global(tile))
def use_argument(tile, value=0): return mix_value(tile, value)
def use_keyword(tile, *, value=0): return mix_value(mix_value(tile, value), FORCING)
def use_helper(tile): return mix_value(tile, get_forcing())
def get_forcing(): return 0
def make_closure(value):
    def set_cell(new_value):
        nonlocal value
        value = new_value
    return lambda tile: mix_value(tile, value), set_cell
use_cell, set_cell = make_closure(0)
'''

# Each item has a statement that stores `value`, and an expression for the function that reads it.
VALUE_CHANGES = {
    "global": ("FORCING = value", "use_global"),
    "global_of_lambda": ("FORCING = value", "lambda tile: mix_value(tile, FORCING)"),
    "global_and_keyword": ("FORCING = value", "functools.partial(use_keyword, value=index % 3)"),
    "argument": ("pass", "functools.partial(use_argument, value=value)"),
    "loop_variable": ("pass", "lambda tile: mix_value(tile, value)"),
    "new_closure": ("pass", "make_closure(value)[0]"),
    "closure_cell": ("set_cell(value)", "use_cell"),
    "new_default": ("pass", "lambda tile, value=value: mix_value(tile, value)"),
    "assigned_default": ("use_argument.__defaults__ = (value,)", "use_argument"),
    "keyword_default": ("use_keyword.__kwdefaults__['value'] = value", "use_keyword"),
}
CODE_CHANGES = {
    "alternating_functions": ("FORCING = value", "(use_global, use_global_twice)[index % 2]"),
    "redefined_helper": ("exec(f'def get_forcing(): return {value!r}', globals())", "use_helper"),
    "replaced_code": ("get_forcing.__code__ = eval(f'lambda: {value!r}').__code__", "use_helper"),
}
STATELESS_CHANGES = VALUE_CHANGES | CODE_CHANGES
CHANGES = STATELESS_CHANGES | {
    "class_attribute": ("Model.forcing = value", "model.step"),
    "instance_attribute": ("configured_model.forcing = value", "configured_model.step"),
    "dictionary": ("TABLE['forcing'][0] = value", "lambda tile: mix_value(tile, TABLE['forcing'][0])"),
    "array_in_place": ("WEIGHTS[1] = value", "lambda tile: mix_value(tile, WEIGHTS[1])"),
}

# Each item has the expression for an Array x, and its equivalent for an ndarray x.
LAUNCHES = {
    "map_blocks": ("ro.map_blocks(function, x, dtype=float)", "function(x)"),
    "inferred_dtype": ("x.map_blocks(function)", "function(x)"),
    "apply_ufunc": (
        "xr.apply_ufunc(function, xr.DataArray(x), dask='parallelized', output_dtypes=[float]).data",
        "function(x)",
    ),
    "map_overlap": ("ro.map_overlap(function, x, depth=1, boundary='periodic', dtype=float)", "function(x)"),
    "arithmetic": ("x.map_blocks(function, dtype=float) + y + WEIGHTS[1]", "function(x) + y + WEIGHTS[1]"),
    "map": ("x + sum(ro.map(function, [1.0, 2.0]))", "x + sum(map(function, [1.0, 2.0]))"),
}
VALUE_EXPRESSIONS = [
    "index + 14",
    "index // 25",
    "(1, 1.0, True, np.float32(1), np.int16(1))[index % 5]",
    "(1, 1.0, True)[index // 17 % 3]",
    "(0.0, -0.0)[index // 11 % 2]",
    "int(index == 41)",
]
TRAILING_STATEMENTS = [
    "pass",
    "x, y = y, x",
    "if index % 19 == 0: x, y = y, x",
    "if index % 23 == 0: results.append(x)",
    "if index % 29 == 0: results.append(float(x.sum()))",
    "if index % 31 == 0: x[2:5] = index",
    "if index == 47: break",
]


def make_program(loop_source):
    """Return source that defines run_loop. Its parameter sync raises the error of a deferred launch."""
    header = "def run_loop(x, y, sync):\n    global FORCING\n    results = []\n"
    return f"{DEFINITIONS}\n{header}{textwrap.indent(loop_source, '    ')}\n    return [x, y, *results]\n"


def generate_loop(seed, is_reference):
    """Return the source of a for statement, which uses only NumPy if is_reference."""
    generator = random.Random(seed)
    iteration_count = generator.choice([50, 50, 80, 120, 300])
    change_names = [list(CHANGES)[seed % len(CHANGES)]]
    change_names += generator.choices(list(CHANGES), k=generator.choice([0, 0, 1]))
    lines = []
    for name in change_names:
        statement, function = CHANGES[name]
        launch = generator.choices(list(LAUNCHES.values()), [8, 2, 2, 1, 1, 1])[0][is_reference]
        failing_indices = generator.sample(range(iteration_count), generator.choice([0, 0, 2]))
        lines += [
            f"value = 13 if index in {failing_indices} else {generator.choice(VALUE_EXPRESSIONS)}",
            statement,
            f"function = {function}",
            "try:",
            f"    result = {launch}",
            "    if value == 13: sync()",
            "    x = result",
            "except ValueError:",
            "    results.append(index)",
            "    FORCING = 0",  # Otherwise another function that reads it would raise without a sync.
        ]
    lines.append(generator.choice(TRAILING_STATEMENTS))
    return "\n    ".join([f"for index in range({iteration_count}):", *lines])


def assert_loops_agree(define_program, location, loop_source, reference_source, sync, context):
    """Run loop_source on Arrays inside context, and reference_source on ndarrays."""
    inputs = [np.arange(6.0), np.arange(50.0, 56.0)]
    arrays = [ro.asarray(values, chunks=2) for values in inputs]
    expected = define_program(make_program(reference_source), location).run_loop(*inputs, lambda: None)
    run_loop = define_program(make_program(loop_source), location).run_loop
    with context:
        actual = run_loop(*arrays, sync)
    for actual_values, expected_values in zip(actual, expected, strict=True):
        np.testing.assert_array_equal(np.asarray(actual_values), expected_values, loop_source, strict=True)


@pytest.mark.parametrize("mode", MODES)
@pytest.mark.parametrize("seed", mark_long_seeds(range(SEED_COUNT), 1))
def test_generated_loop_gives_the_values_of_numpy(shared_cluster, define_program, seed, mode):
    location = ("script", "module")[seed % 2]
    sources = generate_loop(seed, is_reference=False), generate_loop(seed, is_reference=True)
    with connect_to_empty_cluster(shared_cluster, **MODES[mode]) as client:
        sync = client.sync if mode == "deferred" else lambda: None
        assert_loops_agree(define_program, location, *sources, sync, nullcontext())


@pytest.mark.parametrize("source", ["fork", "deferred"])
@pytest.mark.parametrize("change_name", mark_long_seeds(STATELESS_CHANGES, 1))
def test_fused_loop_gives_the_values_of_numpy(
    shared_cluster, define_program, monkeypatch, change_name, source
):
    """Fusion depends on the load of the host in the generated loops, so this test forces it."""
    statement, function = STATELESS_CHANGES[change_name]
    header = f"for index in range(50): value = {VALUE_EXPRESSIONS[2]}; {statement}; function = {function}"
    sources = [f"{header}; x = {launch}" for launch in LAUNCHES["map_blocks"]]
    mode = "deferred" if source == "deferred" else "precise"
    with connect_to_empty_cluster(shared_cluster, mode=mode, min_block_elements=1) as client:
        force_fusion(client, monkeypatch, source)
        context = pause_dispatch(client) if mode == "deferred" else nullcontext()
        assert_loops_agree(define_program, "script", *sources, client.sync, context)
        # Predictions of code that has not been timed yet are dispatched without fusion.
        if source == "deferred" or change_name in VALUE_CHANGES:
            assert get_fusion_counts(client)[0] > 0
