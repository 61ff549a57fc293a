"""Random programs of views, writes, drops and faults must behave like sequential NumPy, in both modes.

A program is a list of steps on named arrays. The reference runs each step on NumPy arrays. After an error,
both must hold the state from before the failing step. Set REORDER_PROGRAM_SEEDS to run more seeds.
"""

import os
from typing import NamedTuple

import numpy as np
import pytest

import reorder as ro
from tests.array_support import assert_same, generate_key
from tests.support import mark_long_seeds

SEED_COUNT = int(os.environ.get("REORDER_PROGRAM_SEEDS", "16"))
STEP_COUNT = 60
MAX_ELEMENTS = 2000


class Step(NamedTuple):
    description: str
    target: int | None
    """The name that the result is bound to."""
    run: object
    """Called with (arrays by name, a function that converts a NumPy array to the kind under test)."""
    error_type: type | None = None


def map_tiles(function, array):
    return array.map_blocks(function, dtype=array.dtype) if isinstance(array, ro.Array) else function(array)


def normalize_result(result):
    """A new Array is C-contiguous, and is a 0-d array where NumPy returns a scalar."""
    return result if isinstance(result, ro.Array) else np.array(result, order="C")


def generate_step(generator, arrays, new_name):
    """Return a step that is valid for the reference arrays."""
    name, other = generator.choice(list(arrays), 2).tolist()
    array = arrays[name]
    shape, constant = array.shape, int(generator.integers(1, 9))
    axis = int(generator.integers(array.ndim)) if array.ndim else None
    basic, advanced = (generate_key(generator, shape, is_advanced) for is_advanced in (False, True))
    basic = basic if any(entry is ... for entry in basic) else (*basic, ...)
    order, chunk_size = generator.permutation(array.ndim).tolist(), int(generator.integers(1, 6))
    other_size = arrays[other].size
    positions = generator.integers(max(1, other_size), size=shape)

    def distribute(key, convert):
        return tuple(convert(entry) if isinstance(entry, np.ndarray) else entry for entry in key)

    def resize_other(state):
        return state[other].reshape(-1)[positions] if other_size else constant

    def rechunk(array):
        return array.rechunk(chunk_size) if isinstance(array, ro.Array) else array

    def add_in_place(state, _):
        state[name][basic] += constant

    def fail_in_tile(state, convert):
        def check_tile(tile):
            if (tile == marker).any():
                raise KeyError(new_name)
            return tile

        return map_tiles(check_tile, state[name])

    marker = array.flat[generator.integers(array.size)] if array.size else 0
    exponents = np.where(array == marker, -1, 1)
    views = {
        "slice": lambda state, _: state[name][basic],
        "transpose": lambda state, _: state[name].transpose(order),
        "reshape": lambda state, _: state[name].reshape(shape[::-1]),
        "ravel": lambda state, _: state[name].ravel(),
    }
    copies = {
        "copy": lambda state, _: state[name].copy(),
        "rechunk": lambda state, _: rechunk(state[name]),
        "chain": lambda state, _: (state[name] * constant + resize_other(state)) % 1000,
        "gather": lambda state, convert: state[name][distribute(advanced, convert)].copy(),
        "sum": lambda state, _: state[name].sum(axis),
        "center": lambda state, _: state[name] - (state[name] * 2).sum(axis, keepdims=True),
        "roll": lambda state, _: np.roll(state[name], constant, axis),
        "map_blocks": lambda state, _: map_tiles(lambda tile: tile // 2 + constant, state[name]),
        "create": lambda _, convert: convert(np.arange(120).reshape(6, 5, 4) * constant),
    }
    if array.size < MAX_ELEMENTS:
        copies["stack"] = lambda state, _: np.stack([state[name], -state[name]], axis or 0)
    writes = {
        "add_in_place": add_in_place,
        "fill": lambda state, _: state[name].__setitem__(basic, constant),
        "reverse": lambda state, _: state[name].__setitem__(..., np.flip(state[name], axis)),
        "subtract": lambda state, _: np.subtract(state[name], resize_other(state), out=state[name]),
        "scatter": lambda state, convert: state[name].__setitem__(distribute(advanced, convert), constant),
        "mask": lambda state, _: state[name].__setitem__(state[name] % 3 == 0, constant),
    }
    kind = generator.choice(["view", "copy", "write", "drop", "fault"], p=[0.22, 0.25, 0.33, 0.12, 0.08])
    if kind == "drop" and len(arrays) > 1:
        return Step(f"drop {name}", None, lambda state, _: state.__delitem__(name))
    if kind == "fault" and array.size and array.ndim:
        invalid = np.array([0, 0, -1, shape[0]])
        # NumPy may write some elements before it raises, so the reference only checks a copy.
        faults = [
            (KeyError, fail_in_tile),
            (ValueError, lambda state, convert: np.power(state[name], convert(exponents), out=state[name])),
            (IndexError, lambda state, convert: state[name].__setitem__(convert(invalid), constant)),
            (IndexError, lambda state, convert: state[name][convert(invalid)]),
        ]
        error_type, run = faults[generator.integers(len(faults))]
        return Step(f"{error_type.__name__} on {name}", None, run, error_type)
    operations = {"view": views, "write": writes}.get(kind, copies)
    operation = generator.choice(list(operations))
    run = operations[operation]
    description = f"{new_name} = {operation}({name}, {other}, {basic=}, {advanced=}, {axis=})"
    if operations is copies:
        return Step(description, new_name, lambda *arguments: normalize_result(run(*arguments)))
    return Step(description, new_name if operations is views else None, run)


def run_step(step, state, convert):
    result = step.run(state, convert)
    if step.target is not None:
        state[step.target] = result


def upload_values(values):
    return ro.asarray(values, chunks=2)


def assert_same_state(actual, expected, context):
    assert actual.keys() == expected.keys()
    for name, array in actual.items():
        assert_same(array, expected[name], context=(name, context))


def run_past_fault(generator, step, actual, expected, client):
    """Run a failing step and later ones until an error arrives. Return the arrays that those created."""
    speculative, scratch = dict(actual), {name: array.copy() for name, array in expected.items()}
    with pytest.raises(step.error_type) as caught:
        run_step(step, speculative, upload_values)
        assert client.mode == "deferred", "a precise error must be raised by its own step"
        # These read only the shapes of scratch. They may write any live array, and may fail too.
        for name in range(-1, -6, -1):
            younger = generate_step(generator, scratch, name)
            run_step(younger, speculative, upload_values)
            if younger.error_type is None:
                run_step(younger, scratch, np.asarray)
        client.sync()
    assert ro.get_fault(caught.value).filename == __file__
    old_registers = [array.register for array in actual.values()]
    return [array for array in speculative.values() if array.register not in old_registers]


@pytest.mark.parametrize("seed", mark_long_seeds(range(SEED_COUNT), 1))
def test_random_program(any_mode_client, seed):
    generator = np.random.default_rng(seed)
    expected = {0: np.arange(7 * 6 * 5).reshape(7, 6, 5).copy()}
    actual = {0: ro.asarray(expected[0], chunks=(2, 4, 3))}
    history, fault_count = [], 0
    for name in range(1, STEP_COUNT):
        step = generate_step(generator, expected, name)
        history.append(step.description)
        if step.error_type is None:
            run_step(step, expected, np.asarray)
            run_step(step, actual, upload_values)
            continue
        with pytest.raises(step.error_type):
            run_step(step, {name: array.copy() for name, array in expected.items()}, np.asarray)
        for array in run_past_fault(generator, step, actual, expected, any_mode_client):
            with pytest.raises(ro.DiscardedArrayError):
                array.compute()
        fault_count += 1
        assert len(any_mode_client.get_faults()) == fault_count
        assert_same_state(actual, expected, history)
    assert_same_state(actual, expected, history)
