"""An integer bins gives distributed labels the edges that pandas chooses for the same NumPy labels."""

import numpy as np
import pytest
import xarray as xr
from pandas.core import nanops

from reorder.xarray.compat import lazy_groupers


@pytest.mark.parametrize("step", [1, -1])
def test_edges_of_float32_labels_equal_those_of_pandas(client, monkeypatch, step):
    # With bottleneck, pandas gets Python floats as the extrema of labels that are not in increasing order.
    monkeypatch.setattr(nanops, "nanmin", lambda values, **_: float(np.nanmin(values)))
    monkeypatch.setattr(nanops, "nanmax", lambda values, **_: float(np.nanmax(values)))
    monkeypatch.setattr(lazy_groupers, "MAX_GATHERED_LABELS", 0)
    values = np.linspace(0.1, 1.1, 21, dtype="f4")[::step].reshape(3, 7)
    data = xr.DataArray(values, dims=("y", "x"), name="rain")
    actual, expected = (item.groupby_bins(item, 10).count() for item in (data.chunk(2), data))
    xr.testing.assert_equal(actual.compute(), expected)
