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
