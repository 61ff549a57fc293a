"""Results keep NumPy's dtype and accuracy, and no argument is dropped silently."""

import os

import numpy as np
import pytest

import reorder as ro
from reorder.array.linalg.einsum_kernel import evaluate_einsum
from reorder.array.numerics.series import interpolate_linearly
from tests.array_support import assert_same


@pytest.mark.parametrize("chunks", [(1, -1), (1, 1)])
def test_interpolation_keeps_infinities_and_dtype(client, chunks):
    array = ro.asarray(np.array([[1, np.inf, 3], [2, 2, -np.inf]], "f4"), chunks=chunks)
    actual = interpolate_linearly(array, 1, np.arange(3.0), np.array([0.3, 1.5, 4]))
    assert_same(actual, np.array([[np.inf, np.inf, np.nan], [2, -np.inf, np.nan]], "f4"))


@pytest.mark.parametrize(
    ("shapes", "subscripts", "output"),
    [
        ([(3_000_001,)] * 2, [(0,), (0,)], ()),
        ([(2, 1500, 1001), (1500,)], [(0, 1, 2), (1,)], (0,)),
        ([(1_000_001, 3), (1_000_001, 1)], [(0, 1), (0, 1)], (1,)),
        ([(5, 400_000, 3), (1, 3)], [(0, 1, 2), (1, 2)], ()),
    ],
)
def test_long_single_precision_contraction_is_accurate(shapes, subscripts, output):
    generator = np.random.default_rng(0)
    blocks = [generator.random(shape, "f4") + np.float32(13100) for shape in shapes]
    expected = np.einsum(blocks[0], subscripts[0], blocks[1], subscripts[1], output, dtype="f8")
    actual = evaluate_einsum(subscripts, output, np.dtype("f4"), *blocks)
    assert actual.dtype == "f4"
    np.testing.assert_allclose(actual, expected, 2e-6)


def test_none_argument_reaches_a_function_on_the_nodes(client):
    def get_pid(tile, weights):
        assert weights is None
        return np.full(tile.shape, os.getpid())

    pids = ro.apply_gufunc(get_pid, "(),()->()", ro.ones(8, chunks=2), None).tolist()
    assert os.getpid() not in pids


def test_arguments_are_checked(client):
    array = ro.ones((2, 3), complex)
    with pytest.warns(np.exceptions.ComplexWarning):
        array.astype(float)
    with pytest.raises(ValueError, match="order"):
        array.copy("Z")
    with pytest.raises(ValueError, match="Device"):
        np.ones_like(array, device="gpu")
    assert np.unravel_index(ro.asarray(0), ()) == ()
