"""Statistics whose unusual arguments give other results than NumPy or the manual."""

import numpy as np
import pytest
import xarray as xr


def test_polyfit_ignores_an_rcond_above_one(client):
    series = xr.DataArray(np.arange(8.0), {"time": np.arange(8)})
    actual, expected = (data.polyfit("time", 1, rcond=2) for data in (series.chunk(4), series))
    xr.testing.assert_allclose(actual.compute(), expected)


def test_weighted_mean_of_constant_integers_is_exact(client):
    field = xr.DataArray(np.tile(np.arange(1, 201)[:, None], 600), dims=("time", "cell")).chunk(time=100)
    weights = xr.DataArray(np.random.default_rng(0).random(600), dims="cell")
    np.testing.assert_array_equal(field.weighted(weights).mean("cell").values, np.arange(1, 201))
    np.testing.assert_array_equal(np.average(field.data, 1, weights.values), np.arange(1, 201))


@pytest.mark.parametrize(("dtype", "weight_dtype"), [("u1", "f4"), ("i2", "f8"), ("i8", "f4")])
@pytest.mark.parametrize("dimensions", ["cell", "time", ["time", "cell"]])
def test_weighted_mean_of_integers_matches_xarray(client, dtype, weight_dtype, dimensions):
    generator = np.random.default_rng(0)
    field = xr.DataArray(generator.integers(0, 256, (40, 30)).astype(dtype), dims=("time", "cell"))
    weights = xr.DataArray(generator.integers(0, 3, 30).astype(weight_dtype), dims="cell")
    actual, expected = (data.weighted(weights).mean(dimensions) for data in (field.chunk(time=7), field))
    np.testing.assert_allclose(actual.values, expected.values, rtol=1e-5, strict=True)
