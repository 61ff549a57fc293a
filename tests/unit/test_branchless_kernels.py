"""The kernels that replace np.where and np.digitize return the same bits."""

from itertools import product

import numpy as np
import pytest

from reorder.array.sorting.functions import _find_bins
from reorder.primitives.expressions.blending import MIN_BLEND_ELEMENTS, select_values

NUMBERS = np.resize([np.nan, -0.0, 0.0, np.inf, -np.inf, 0.1, 1, 2, 3, 100], (2, MIN_BLEND_ELEMENTS))


@np.errstate(invalid="ignore")
def make_arrays(codes):
    return [NUMBERS.astype(code) for code in codes.split()]


def test_selection_equals_where():
    arrays = make_arrays("? u1 i2 i8 u8 f2 f4 >f4 f8 g c8")
    choices = [*arrays, NUMBERS[::-1, ::-1], True, 0, -0.0, 3, 0.1, np.nan, np.float32(2), np.array(7, "i1")]
    mask = np.random.default_rng(0).random(NUMBERS.shape) < 0.5
    for condition, first, second in product([mask, mask * 2.5], choices, choices):
        actual, expected = select_values(condition, first, second), np.where(condition, first, second)
        np.testing.assert_array_equal(actual, expected, strict=True)
        if actual.dtype.kind == "f":
            np.testing.assert_array_equal(np.signbit(actual), np.signbit(expected))


@pytest.mark.parametrize("right", [False, True])
def test_bins_equal_digitize(right):
    tables = [
        [0, 1, 3],
        [0.1, 2],
        np.float32([0.1, 2]),
        [3, 1],
        [1, 1, 2],
        [-np.inf, np.inf],
        [2],
    ]
    for keys, edges in product(make_arrays("u1 i8 u8 f2 f4 f8"), map(np.asarray, tables)):
        np.testing.assert_array_equal(
            _find_bins(keys, edges, right), np.digitize(keys, edges, right), strict=True
        )
