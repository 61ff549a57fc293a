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


@pytest.mark.xfail(strict=True, raises=ro.ClusterMemoryError, reason="these results are always stored")
@pytest.mark.parametrize("function", [special.erf, lambda values: np.modf(values)[0]], ids=["erf", "modf"])
def test_other_ufuncs_need_no_storage(cluster, tmp_path, function):
    with connect_with_capacity(cluster, 0.4):
        np.testing.assert_array_equal(function(open_archive(tmp_path)), function(VALUES))
