"""The attribute reorder of xarray's objects."""

import weakref

import pytest
import xarray as xr

from reorder.xarray.accessor import ReorderAccessor


@pytest.mark.parametrize("object_type", [xr.DataArray, xr.Dataset])
def test_accessor_creates_no_reference_cycle(object_type):
    data = object_type()
    assert type(data.reorder) is object_type.reorder is ReorderAccessor
    reference = weakref.ref(data)
    del data
    assert reference() is None
