"""Statistics whose unusual arguments give other results than NumPy or the manual."""

import numpy as np
import pytest
import xarray as xr


def test_polyfit_ignores_an_rcond_above_one(client):
    series = xr.DataArray(np.arange(8.0), {"time": np.arange(8)})
    actual, expected = (data.polyfit("time", 1, rcond=2) for data in (series.chunk(4), series))
    xr.testing.assert_allclose(actual.compute(), expected)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="xarray's own quotient is rounded")
def test_weighted_mean_of_constant_integers_is_exact(client):
    field = xr.DataArray(np.tile(np.arange(1, 201)[:, None], 600), dims=("time", "cell")).chunk(time=100)
    weights = xr.DataArray(np.random.default_rng(0).random(600), dims="cell")
    np.testing.assert_array_equal(field.weighted(weights).mean("cell").values, np.arange(1, 201))
