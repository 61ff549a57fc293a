"""The repetition of a contraction that reports its floating-point conditions has bounded temporaries."""

import tracemalloc

import numpy as np
import pytest
from numpy.lib.stride_tricks import sliding_window_view

from reorder.array.linalg.einsum_kernel import evaluate_einsum


def filter_series(series, weights):
    windows = sliding_window_view(series, len(weights), axis=0)
    return evaluate_einsum([(0, 1, 2), (2,)], (0, 1), weights.dtype, windows, weights)


@pytest.mark.parametrize("value", [np.nan, np.inf])
def test_non_finite_result_does_not_copy_all_windows(value):
    series = np.ones((300, 1000), "f4")
    series[:, 0] = value
    tracemalloc.start()
    try:
        result = filter_series(series, np.ones(201))
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    np.testing.assert_array_equal(result, 201 * series[:100])
    assert peak_bytes < 201 * result.nbytes // 2


@pytest.mark.parametrize(
    ("value", "weight", "message"), [(np.inf, 0, "invalid"), (2, np.finfo(np.longdouble).max, "overflow")]
)
def test_condition_in_the_last_window_is_reported(value, weight, message):
    # np.longdouble avoids BLAS, whose worker threads do not report conditions.
    series, weights = np.ones((300, 100), "f4"), np.ones(201, np.longdouble)
    series[-1, -1], weights[-1] = value, weight
    with np.errstate(all="raise"), pytest.raises(FloatingPointError, match=message):
        filter_series(series, weights)
