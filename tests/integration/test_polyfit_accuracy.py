"""polyfit is as accurate as NumPy's, also if the design matrix is ill-conditioned."""

import numpy as np
import pytest
import xarray as xr
from numpy.testing import assert_allclose, assert_array_equal


def create_field():
    values = np.random.default_rng(0).normal(285, 1, (45, 200))
    return xr.DataArray(values, {"time": np.arange(1979, 2024)}, ("time", "cell"))


def fit_curve(field, **options):
    coefficients = field.polyfit("time", 5, **options).polyfit_coefficients.compute()
    return xr.polyval(field.time, coefficients).values


@pytest.mark.parametrize(
    ("chunk_length", "full", "has_gaps"),
    [(45, False, False), (10, False, False), (10, True, False), (10, False, True)],
)
def test_curve_over_years_equals_that_over_a_centered_coordinate(client, chunk_length, full, has_gaps):
    field = create_field()
    if has_gaps:
        field[20, ::2] = np.nan
    expected = fit_curve(field.assign_coords(time=np.linspace(-1, 1, 45)))
    assert_allclose(fit_curve(field.chunk(time=chunk_length, cell=70), full=full), expected, atol=0.01)


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize("chunk_length", [45, 10])
@pytest.mark.parametrize("degree", [0, 2])
def test_only_infinite_and_empty_series_have_nan_coefficients(client, chunk_length, degree):
    field = create_field()[:, :3]
    field[7, 0], field[:, 1] = np.inf, np.nan
    coefficients = field.chunk(time=chunk_length).polyfit("time", degree).polyfit_coefficients
    assert_array_equal(coefficients.isnull().values, [[True, True, False]] * (degree + 1))


@pytest.mark.parametrize("chunk_length", [4, -1])
@pytest.mark.parametrize("rcond", [-1, 0, 1, 2])
def test_rcond_outside_the_unit_interval_means_the_epsilon(client, chunk_length, rcond):
    series = xr.DataArray(np.arange(8.0) ** 2, {"time": np.arange(8)})
    actual, expected = (data.polyfit("time", 2, rcond=rcond) for data in (series.chunk(chunk_length), series))
    xr.testing.assert_allclose(actual.compute(), expected, atol=1e-10)


@pytest.mark.parametrize("chunk_length", [4, -1])
@pytest.mark.parametrize("skipna", [None, True, False])
def test_complex_series_is_fitted_as_its_components(client, chunk_length, skipna):
    generator = np.random.default_rng(0)
    values = generator.normal(size=(12, 4)) + 1j * generator.normal(size=(12, 4))
    values[2, 1], values[5, 2], values[:, 3] = np.nan, complex(1, np.nan), complex(1, np.nan)
    series = xr.DataArray(values, {"time": np.arange(12)}, ("time", "x"))
    actual = series.chunk(time=chunk_length).polyfit("time", 1, skipna=skipna).polyfit_coefficients.values
    for column in range(3):
        rows = ~np.isnan(values[:, column])
        is_fitted = skipna is not False or rows.all()
        expected = np.polyfit(np.arange(12)[rows], values[rows, column], 1) if is_fitted else np.nan
        np.testing.assert_allclose(actual[:, column], expected)
    assert np.isnan(actual[:, 3]).all()
