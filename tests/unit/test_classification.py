"""Which functions are proved stateless, and so run without per-task checks."""

import math
import random
import time
from functools import partial

import numpy as np
import pytest
import scipy.special
from numpy.random import default_rng

import reorder as ro
from reorder.primitives.payload import pack_object
from reorder.user_code.purity import is_deterministic

SCALE = 2.0
WEIGHTS = np.ones(3)
HISTORY = []


def scale_tile(tile, offset=1):
    return np.clip(tile * SCALE + offset, 0, math.pi).astype(np.float32)


def reject_negative(tile):
    if (tile < 0).any():
        raise ValueError(f"minimum={tile.min()}")
    return scale_tile(tile)


def assign_global(tile):
    global SCALE
    SCALE = 3.0
    return tile


def import_module(tile):
    import math

    return tile * math.pi


def make_counter():
    count = 0

    def count_calls(tile):
        nonlocal count
        count += 1
        return tile + count

    return count_calls


def is_stateless(function):
    return pack_object(function).get_manifest().is_stateless


@pytest.mark.parametrize(
    "function",
    [
        np.sqrt,
        scale_tile,
        reject_negative,
        partial(scale_tile, offset=np.float32(2)),
        lambda tile: np.fft.irfft(np.fft.rfft(tile)),
        lambda tile: np.array([value + 1 for value in tile]),
    ],
)
def test_arithmetic_on_constants_is_stateless(function):
    assert is_stateless(function) and is_deterministic(function)


@pytest.mark.parametrize(
    "function",
    [
        lambda tile, seed: tile + np.random.default_rng(seed).normal(size=tile.shape),
        lambda tile, block_id: tile + default_rng([1, *block_id]).random(size=tile.shape),
        lambda tile, seed: tile + random.Random(hash((seed, 1))).random(),
    ],
)
def test_a_generator_that_the_call_seeds_is_stateless(function):
    assert is_stateless(function) and not is_deterministic(function)


@pytest.mark.parametrize(
    "function",
    [
        assign_global,
        import_module,
        make_counter(),
        scipy.special.erf,
        ro.declare_irreproducible(scale_tile),
        partial(scale_tile, offset=[1]),
        partial(np.add, 1, where=False),
        lambda tile: np.add(tile, 1, where=tile > 0),
        lambda tile: np.add(tile, WEIGHTS, WEIGHTS),
        lambda tile: HISTORY.append(tile),
        lambda tile, seen=HISTORY: tile + len(seen),
        lambda tile: assign_global(tile),
        lambda tile: tile + np.random.normal(),
        lambda tile: tile + np.random.random(),
        lambda tile: tile + random.random(),
        lambda tile: tile + random.Random(1).uniform(0, random.uniform(0, 1)),
        lambda tile: tile + [random][0].uniform(0, 1),
        lambda tile: tile + (np.random if tile.size else np.random.default_rng(1)).normal(),
        lambda tile, module=np.random: tile + module.normal(),
        lambda tile: tile + np.random.default_rng().normal(),
        lambda tile: tile + default_rng().normal(),
        lambda tile: tile + random.Random().random(),
        lambda tile: tile + time.time(),
        lambda tile: tile + id(tile),
        lambda tile: tile + np.load("offset"),
        lambda tile: tile + len(open("offset").read()),  # noqa: SIM115
        lambda tile: np.empty(tile.shape),
        lambda tile: tile.base,
    ],
)
def test_anything_else_is_not_stateless(function):
    assert not is_stateless(function)


def test_only_a_local_function_of_an_installed_module_can_be_stateless(monkeypatch):
    namespace = {"__name__": "numpy.lib"}
    exec("def add_one(tile): return tile + 1\ndef make_function(): return lambda tile: tile + 1", namespace)
    monkeypatch.setattr(np.lib, "add_one", namespace["add_one"], raising=False)
    assert is_stateless(namespace["make_function"]()) and not is_stateless(namespace["add_one"])


def test_captured_values_are_classified_at_each_launch():
    def add_operand(tile):
        return tile + operand

    operand = 1
    assert is_stateless(add_operand)
    operand = [1]
    assert not is_stateless(add_operand)
