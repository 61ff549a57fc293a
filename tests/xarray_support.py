"""What the tests of xarray share."""

import pytest
import xarray as xr


@pytest.fixture(autouse=True)
def disable_flox():
    """The reference is xarray's own code. If flox is installed, it changes dtypes and dimension orders."""
    with xr.set_options(use_flox=False):
        yield
