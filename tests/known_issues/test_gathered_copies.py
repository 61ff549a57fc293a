"""A gathered array is a copy, where xarray on NumPy data returns the variable's own memory."""

from contextlib import suppress

import pytest
import xarray as xr

pytestmark = pytest.mark.long


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="to_numpy returns a writable copy")
def test_assignment_to_the_result_of_to_numpy_changes_the_variable_or_raises(client):
    field = xr.DataArray([1, -999], dims="x").chunk(1)
    with suppress(ValueError):
        field.to_numpy()[1] = 2
        assert field.sum() == 3


def test_result_of_to_numpy_can_be_changed_and_used(client):
    values = xr.DataArray([1, -999], dims="x").chunk(1).to_numpy()
    values[1] = 2
    assert values.sum() == 3
