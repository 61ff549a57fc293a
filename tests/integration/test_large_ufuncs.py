"""Ufuncs on a file that is larger than the cluster."""

import numpy as np
import pytest
from scipy import special

import reorder as ro
from tests.capacity_support import VALUES, connect_with_capacity, open_archive

pytestmark = pytest.mark.long


@pytest.fixture(scope="module")
def cluster():
    with ro.LocalCluster(nodes=1, executors_per_node=1, memory_limit="256MiB") as cluster:
        yield cluster


@pytest.mark.parametrize("error_mode", ["warn", "raise"])
def test_ufunc_with_where_needs_no_storage(cluster, tmp_path, error_mode):
    def update_values(values):
        divisors = np.where(values > VALUES.mean(), 2, 0)
        with np.errstate(all=error_mode):
            np.divide(values, divisors, out=values, where=divisors != 0)
        return np.add(values, 1, out=values, where=np.arange(values.shape[-1]) < 5)

    with connect_with_capacity(cluster, 0.4):
        np.testing.assert_array_equal(update_values(open_archive(tmp_path)), update_values(VALUES.copy()))


@pytest.mark.parametrize("function", [special.erf, lambda values: np.modf(values)[0]], ids=["erf", "modf"])
def test_other_ufuncs_need_no_storage(cluster, tmp_path, function):
    with connect_with_capacity(cluster, 0.4):
        np.testing.assert_array_equal(function(open_archive(tmp_path)), function(VALUES))


def update_with_erf(values):
    return special.erf(values, out=values)


def update_view_with_erf(values):
    special.erf(values[1:], out=values[1:])
    return values


def update_with_divmod(values):
    quotients, _ = np.divmod(values, VALUES[0] + 0.5, out=(None, values))
    return np.maximum(values, quotients)


@pytest.mark.parametrize("function", [update_with_erf, update_view_with_erf, update_with_divmod])
def test_out_of_other_ufuncs_needs_no_storage(cluster, tmp_path, function):
    with connect_with_capacity(cluster, 0.4):
        array = open_archive(tmp_path)
        np.testing.assert_array_equal(function(array), function(VALUES.copy()))


def test_update_of_a_stored_array_needs_no_storage(cluster):
    with connect_with_capacity(cluster, 1.4):
        array = ro.asarray(VALUES, chunks=(2, 20, 24))
        np.testing.assert_array_equal(update_with_erf(array), special.erf(VALUES))


def test_error_of_an_unstored_result_is_raised_at_its_line(cluster, tmp_path):
    with connect_with_capacity(cluster, 0.4):
        first = open_archive(tmp_path)
        second, divisors = first + 1, np.arange(23, -1, -1.0)[:, None, None]
        with np.errstate(all="raise"), pytest.raises(FloatingPointError):
            np.divmod(first, divisors, out=(first, second))
        with special.errstate(all="raise"), pytest.raises(special.SpecialFunctionError):
            special.psi(first * divisors, out=first)
        np.testing.assert_array_equal(first, VALUES)
        np.testing.assert_array_equal(second, VALUES + 1)


@pytest.mark.parametrize("archive_multiple", [0.4, 20])
def test_scipy_ufunc_with_where_writes_the_selected_elements(cluster, tmp_path, archive_multiple):
    mask = np.arange(VALUES.shape[-1]) % 3 > 0
    with connect_with_capacity(cluster, archive_multiple):
        array = open_archive(tmp_path)
        special.erf(array, out=array, where=mask)
        np.testing.assert_array_equal(array, np.where(mask, special.erf(VALUES), VALUES))
