"""Big-endian data gives the results of NumPy and xarray for the same values in native order."""

import numpy as np
import pytest
import xarray as xr
from numpy.testing import assert_allclose

import reorder as ro
from tests.support import mark_long_seeds

NUMPY_FUNCTIONS = [
    getattr(np, name)
    for name in ("nanargmax", "nancumsum", "nanmax", "nanmean", "nanmedian", "nanstd", "nansum", "sort")
]
XARRAY_FUNCTIONS = [
    lambda data: data.rolling(time=3, min_periods=1).mean(),
    lambda data: data.rolling(time=2).std(),
    lambda data: data.groupby("month").mean(),
    lambda data: data.groupby("month").var(),
    lambda data: data.weighted(data.month + 1).mean("time"),
    lambda data: data.quantile(0.3, "time"),
    lambda data: data.where(data > 50).count("time"),
    lambda data: xr.corr(data, data.month * 1.0, "time"),
]


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize("seed", mark_long_seeds(range(6), 1))
def test_statistics_do_not_depend_on_byte_order(client, seed):
    generator, dtype_code = np.random.default_rng(seed), ["f4", "f8", "i2"][seed % 3]
    values = generator.uniform(0, 100, (24, 6)).astype(dtype_code)
    if values.dtype.kind == "f":
        values[generator.random(values.shape) < 0.1] = np.nan
    array = ro.asarray(values.astype(f">{dtype_code}"), chunks=tuple(generator.integers(1, 7, 2)))
    for function in NUMPY_FUNCTIONS:
        for axis in (None, 0):
            assert_allclose(function(array, axis=axis).compute(), function(values, axis=axis), rtol=1e-4)
    for function in XARRAY_FUNCTIONS:
        actual, expected = (
            function(xr.DataArray(item, {"month": ("time", np.arange(24) % 4)}, ("time", "x")))
            for item in (array, values)
        )
        xr.testing.assert_allclose(actual.compute(), expected, rtol=1e-4, atol=1e-3)
