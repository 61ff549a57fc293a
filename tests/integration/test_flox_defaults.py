"""flox has the same groups and default min_count for distributed labels as for NumPy labels."""

import numpy as np
import pytest
from numpy.testing import assert_array_equal

import reorder as ro


@pytest.mark.long
@pytest.mark.parametrize("options", [{}, {"min_count": 1}, {"expected_groups": np.arange(3)}], ids=str)
def test_group_of_nan_has_the_result_of_numpy_labels(client, options):
    flox = pytest.importorskip("flox")
    operands = np.array([1, 2, np.nan, np.nan]), np.array([0, 0, 1, 1])
    arrays = [ro.asarray(operand, chunks=2) for operand in operands]
    for name in ("nansum", "count", "sum", "nanmax"):
        actual, expected = (
            flox.groupby_reduce(*pair, func=name, fill_value=-999, **options)[0]
            for pair in (arrays, operands)
        )
        assert_array_equal(actual.compute(), expected, strict=True)


@pytest.mark.long
@pytest.mark.parametrize(
    "options",
    [
        {"func": "sum", "sort": False},
        {"func": "nanmax", "sort": False},
        pytest.param(
            {"func": "mean", "min_count": 1},
            marks=pytest.mark.xfail(strict=True, raises=ValueError, reason="the probe has empty groups"),
        ),
    ],
    ids=str,
)
@pytest.mark.parametrize("shape", [(6,), (2, 3)], ids=str)
def test_distributed_labels_have_the_groups_of_numpy_labels(client, options, shape):
    flox = pytest.importorskip("flox")
    operands = np.reshape([1.0, 2, 30, 400, 5, 6], shape), np.reshape([3, np.nan, 1, 2, 3, 0], shape)
    actual = flox.groupby_reduce(*[ro.asarray(operand, chunks=2) for operand in operands], **options)
    for result, expected in zip(actual, flox.groupby_reduce(*operands, **options), strict=True):
        assert_array_equal(np.asarray(result), expected, strict=True)
