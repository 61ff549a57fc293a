"""The paths that reducers take for many lanes give the results of NumPy."""

import numpy as np
import pytest

from reorder.array.reductions.reducers import ArgReducer, MeanReducer
from reorder.protocol.grid import make_full_region


@pytest.mark.parametrize("dtype", ["f4", ">f8", "i1", "u8"])
@pytest.mark.parametrize(
    ("shape", "axis"), [((30, 300), 0), ((2, 255, 256), 1), ((256, 4, 64), 0), ((1, 256), 0)]
)
@pytest.mark.parametrize("function", [np.argmax, np.argmin, np.nanargmax, np.nanargmin])
def test_first_extreme_of_many_lanes(function, shape, axis, dtype):
    rng = np.random.default_rng(0)
    values = rng.integers(0, 100, shape).astype(dtype)
    if values.dtype.kind == "f" and shape[axis] > 1:
        values[rng.random(shape) < 0.01] = np.nan
        values[rng.random(shape) < 0.002] = np.inf
    reducer = ArgReducer("max" in function.__name__, "nan" in function.__name__, None)
    indices = reducer.finish(reducer.reduce((axis,), make_full_region(shape), values))
    assert indices.dtype == np.intp
    np.testing.assert_array_equal(indices, function(values, axis, keepdims=True))


@pytest.mark.parametrize("fraction", [0, 0.01, 0.5])
@pytest.mark.parametrize("axes", [(0,), (3,), (1, 3), (3, 1)])
def test_constant_series_among_others_keep_their_value(axes, fraction):
    rng = np.random.default_rng(0)
    values = rng.integers(1, 200, (7, 3, 400, 3)).astype(np.float32) / 10
    is_constant = rng.random(values.sum(axes, keepdims=True).shape) < fraction
    values = np.where(is_constant, np.float32(0.1), values)
    values[rng.random(values.shape) < 0.001] = np.nan
    state = MeanReducer(values.dtype, True, True).reduce(axes, make_full_region(values.shape), values)
    low, high = (function(values, axes, keepdims=True) for function in (np.nanmin, np.nanmax))
    np.testing.assert_array_equal(state[2], np.where(low == high, low, np.nan))
