"""A kernel that differs only in its numeric arguments reuses the pickle of its function."""

import pickle
from functools import partial

import numpy as np
import pytest

from reorder.array.mapping.blocks import _TileFunction
from reorder.primitives import payload
from reorder.primitives.payload import pack_kernel, pack_object

NUMBERS = [0, 1, True, -0.0, 1.0, 2**70, float("nan"), np.float32(1), np.int8(1), np.bool_(True)]


def make_adapter(function, *arguments):
    return _TileFunction(function, (None, *arguments), (0,), (), (), None, 0)


def test_numbers_keep_their_type_and_position_and_the_function_is_pickled_once(monkeypatch):
    pickled_values = []
    pickle_with_modules = payload.pickle_with_modules

    def record_and_pickle(value):
        pickled_values.append(value)
        return pickle_with_modules(value)

    def scale_tile(tile, *arguments, **keywords):
        return tile

    monkeypatch.setattr(payload, "pickle_with_modules", record_and_pickle)
    for number in NUMBERS:
        kernel = make_adapter(partial(scale_tile, 7, "a", scale=number, unit="K"), number, "b", 2.5)
        loaded = pickle.loads(pack_kernel(kernel).data)
        assert repr(loaded.arguments) == repr((None, number, "b", 2.5))
        assert repr(loaded.function.keywords) == repr({"scale": number, "unit": "K"})
        assert loaded.function.args == (7, "a")
        assert loaded.positions == (0,)
    assert len(pickled_values) == 1


def test_a_changed_captured_value_is_pickled_again():
    offset = 1
    kernel = make_adapter(lambda tile, scale: tile * scale + offset, 2)
    first = pack_kernel(kernel)
    offset = 5
    results = [pickle.loads(item.data).function(1, 2) for item in (first, pack_kernel(kernel))]
    assert results == [3, 7]


def test_a_changed_mutable_argument_is_pickled_again():
    weights = [1]
    kernel = make_adapter(max, weights, 2)
    pack_kernel(kernel)
    weights.append(3)
    assert pickle.loads(pack_kernel(kernel).data).arguments == (None, [1, 3], 2)


@pytest.mark.parametrize("function", [lambda tile, a, b: tile + a, lambda tile, a, b: open(b).read()])  # noqa: SIM115
def test_the_manifest_is_that_of_the_whole_kernel(function):
    kernel = make_adapter(function, 3, "data/weights.npy")
    assert pack_kernel(kernel).get_manifest() == pack_object(kernel).get_manifest()
