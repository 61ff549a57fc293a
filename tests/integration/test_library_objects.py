"""Objects of NumPy and SciPy that the default pickle changes or rejects."""

import numpy as np
import pytest
from scipy import stats

import reorder as ro


def test_a_distribution_keeps_its_class_and_parameters(client):
    distribution = stats.Normal(mu=288, sigma=5)
    assert ro.map(lambda value: distribution.cdf(value), [288]) == [0.5]
    assert ro.map(lambda item: item.cdf(288), [distribution]) == [0.5]
    assert ro.map(lambda mean: stats.Normal(mu=mean, sigma=5), [288])[0].cdf(288) == 0.5


@pytest.mark.filterwarnings("error")
def test_a_function_may_be_decorated_with_errstate(client):
    assert ro.map(np.errstate(divide="ignore")(lambda value: np.log(value)), [0.0]) == [-np.inf]
    with pytest.raises(FloatingPointError):
        ro.map_blocks(np.errstate(divide="raise")(lambda tile: np.log(tile)), ro.zeros(2), dtype=float)


def test_a_vectorized_function_may_have_been_called(client):
    double_value = np.vectorize(lambda value: 2 * value, otypes=[float])
    expected = double_value(np.arange(4)).tolist()
    assert ro.map_blocks(double_value, ro.arange(4, chunks=2), dtype=float).tolist() == expected


def test_a_function_may_capture_a_result_of_frompyfunc(client):
    add_values = np.frompyfunc(lambda left, right: left + right, 2, 1, identity=7)
    assert ro.map(lambda items: add_values.reduce(items), [[1, 2], []]) == [3, 7]
