import pickle
import sys
from functools import partial

import numpy as np

from reorder.primitives.payload import pack_object

SCALE = 1


def scale_value(value, offset=0, *, sign=1):
    return np.copysign(SCALE * value + offset, sign)


def call_unpickled(function, *arguments):
    return pickle.loads(pack_object(function).data)(*arguments)


def test_an_unchanged_function_is_pickled_once():
    assert pack_object(partial(scale_value, offset=2)) is pack_object(partial(scale_value, offset=2))


def test_each_change_that_a_function_can_see_gives_a_new_payload(monkeypatch):
    factor, table = 1, [0]

    def compute_value(value):
        return factor * scale_value(value)

    changes = [
        lambda: monkeypatch.setattr(sys.modules[__name__], "SCALE", 3),
        lambda: monkeypatch.setattr(scale_value, "__defaults__", (5,)),
        lambda: monkeypatch.setitem(scale_value.__kwdefaults__, "sign", 0.0),
        lambda: monkeypatch.setitem(scale_value.__kwdefaults__, "sign", -0.0),
        lambda: monkeypatch.setattr(scale_value, "__code__", (lambda value, offset, *, sign: 9).__code__),
    ]
    for apply_change in [lambda: None, *changes]:
        apply_change()
        assert call_unpickled(compute_value, 2) == compute_value(2)
    for factor in (1, 1.0, True, 2):
        assert repr(call_unpickled(lambda: factor)) == repr(factor)  # noqa: B023
    for table[0] in (1, 2):
        assert call_unpickled(lambda: table[0]) == table[0]


def test_recursive_functions_share_their_cells_and_globals():
    def count_down(count):
        return count and 1 + count_down(count - 1)

    assert call_unpickled(count_down, 3) == 3
