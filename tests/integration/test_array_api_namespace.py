"""What reorder.array_api adds to reorder.Array: the namespace, and the standard's departures from NumPy."""

import numpy as np
import pytest

import reorder as ro
import reorder.array_api as xp


def test_generic_code_runs_through_the_namespace(client):
    def standardize_and_solve(matrix):
        namespace = matrix.__array_namespace__()
        scaled = (matrix - namespace.mean(matrix, axis=0)) / namespace.std(matrix, axis=0, correction=1)
        return namespace.linalg.solve(scaled.mT @ scaled, namespace.cumulative_sum(scaled[0, :]))

    values = np.random.default_rng(0).random((13, 5))
    result = standardize_and_solve(xp.asarray(values, chunks=(4, 2)))
    assert isinstance(result, xp.Array)
    np.testing.assert_allclose(np.asarray(result), standardize_and_solve(values))


def test_wrapper_shares_storage_with_the_native_array(client):
    native = ro.zeros(7, chunks=3)
    wrapped, copied = xp.asarray(native), xp.asarray(native, copy=True)
    wrapped += 2
    wrapped[1] = 5
    assert wrapped.native is native
    assert native.tolist() == [2, 5, 2, 2, 2, 2, 2]
    assert not xp.any(copied != 0)
    assert not hasattr(native, "__array_namespace__")


def test_descending_sort_is_stable(client):
    values = xp.asarray([1, 3, 1, 2, 3], chunks=2)
    assert xp.argsort(values, descending=True).native.tolist() == [1, 4, 3, 0, 2]
    assert xp.sort(values, descending=True).native.tolist() == [3, 3, 2, 1, 1]


def test_special_cases_follow_the_standard(client):
    assert (xp.asarray([xp.inf, -7.0, 1.0], chunks=2) // 2.0).native.tolist() == [xp.inf, -4, 0]
    assert complex(xp.expm1(xp.asarray(complex(-xp.inf, 0)))) == -1
    assert xp.linalg.eigvals(xp.eye(2)).dtype == xp.complex128


def test_dlpack_copies_and_says_so(client):
    array = xp.from_dlpack(np.arange(5))
    assert np.from_dlpack(array).tolist() == [0, 1, 2, 3, 4]
    with pytest.raises(BufferError, match="copy=False"):
        np.from_dlpack(array, copy=False)


def test_invalid_arguments_are_named(client):
    with pytest.raises(ValueError, match="device='gpu'"):
        xp.zeros(3, device="gpu")
    with pytest.raises(ValueError, match=r"api_version='1999\.12'"):
        xp.zeros(3).__array_namespace__(api_version="1999.12")
    with pytest.raises(TypeError, match="at least one argument"):
        xp.add(1, 2)


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize("function", [xp.std, xp.var])
def test_dispersion_without_a_degree_of_freedom_is_nan(client, function):
    values = xp.asarray([[1.0, 2.0, 4.0], [3.0, 5.0, 9.0]])
    assert xp.all(xp.isnan(function(values, axis=0, correction=2)))
    assert not xp.any(xp.isnan(function(values, axis=1, correction=2)))
