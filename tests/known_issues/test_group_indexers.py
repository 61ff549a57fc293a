"""The indexers of a derived argument can miss the failing element of the object that was grouped."""

import numpy as np
import pytest
import xarray as xr

import reorder as ro

UNTRANSLATED = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the indexers refer to the argument, and not to the group"
)


@pytest.fixture(scope="module")
def client():
    with ro.LocalCluster(1, "256MiB", executors_per_node=1) as cluster, ro.connect(cluster) as client:
        yield client


def reject_nan(tile):
    if np.isnan(tile).any():
        raise ValueError("found NaN")
    return tile


@pytest.mark.parametrize(
    ("month_count", "derive"),
    [
        pytest.param(24, lambda group: group.sortby("x"), id="two_groups"),
        pytest.param(12, lambda group: group.sortby("x"), marks=UNTRANSLATED, id="one_group"),
        pytest.param(
            24, lambda group: group.pad(time=(12, 0), constant_values=1), marks=UNTRANSLATED, id="pad"
        ),
        pytest.param(24, lambda group: group.rename(x="y", y="x"), marks=UNTRANSLATED, id="swapped_names"),
        pytest.param(24, lambda group: group.rename(x="lon"), marks=UNTRANSLATED, id="new_name"),
        pytest.param(24, lambda group: group.stack(point=("x", "y")), marks=UNTRANSLATED, id="stack"),
    ],
)
def test_indexers_of_a_derived_argument_select_the_failing_element(client, month_count, derive):
    def check_group(group):
        return xr.apply_ufunc(reject_nan, derive(group), dask="parallelized", output_dtypes=[float])

    values = np.ones((month_count, 4, 4))
    values[2, 3, 0] = np.nan
    coordinates = {"time": xr.date_range("2000", periods=month_count, freq="MS"), "x": [3, 2, 1, 0]}
    field = xr.DataArray(values, coordinates, ("time", "x", "y")).chunk(time=6, x=2, y=2)
    with pytest.raises(ValueError, match="found NaN") as caught:
        field.resample(time="YS").map(check_group).compute()
    indexers = ro.get_fault(caught.value).indexers
    assert indexers.keys() <= set(field.dims)
    assert field.isel(indexers).isnull().any()
