"""An error that leaves the function of GroupBy.map has the indexers of the object that was grouped."""

import numpy as np
import pytest
import xarray as xr

import reorder as ro
from tests.integration.test_fault_regions import catch_fault, reject_nan

BAD_INDEX = 28


@pytest.fixture
def field(any_mode_client):
    values = np.ones((48, 4))
    values[BAD_INDEX, 3] = np.nan
    time = xr.date_range("2000", periods=48, freq="MS")
    return xr.DataArray(values, {"time": time}, ("time", "x"), "t").chunk(time=6, x=2)


def check_group(group):
    return xr.apply_ufunc(reject_nan, group, dask="parallelized", output_dtypes=[float])


def catch_map_fault(grouped, function):
    with pytest.raises(ValueError, match="found NaN") as caught:
        grouped.map(function).compute()
    return ro.get_fault(caught.value)


@pytest.mark.parametrize("is_dataset", [False, True])
def test_indexers_after_resample_repair_the_failing_year(field, is_dataset):
    data = field.to_dataset() if is_dataset else field
    fault = catch_map_fault(data.resample(time="YS"), check_group)
    assert fault.indexers == {"time": slice(24, 30), "x": slice(2, 4)}
    assert "[time=24:30, x=2:4]" in repr(fault)
    assert [item.indexers for item in fault.find_failures()] == [fault.indexers]
    data[fault.indexers] = 1.0
    assert data.equals(xr.ones_like(data))


@pytest.mark.parametrize("label", ["time.month", "time.season"])
def test_indexers_of_a_scattered_group_select_its_steps(field, label):
    fault = catch_map_fault(field.groupby(label), check_group)
    region = field.isel(fault.indexers)
    assert region.isnull().any()
    assert len(set(region[label].values)) == 1
    field[fault.indexers] = 1.0
    assert (field == 1).all()


@pytest.mark.parametrize(
    "derive",
    [
        lambda group: group * 2,
        lambda group: group[::-1],
        lambda group: group[:, ::-1],
        lambda group: group[:, 2:],
        lambda group: group.sum("time", skipna=False),
    ],
)
def test_indexers_of_a_derived_argument_cover_the_group(field, derive):
    fault = catch_map_fault(field.resample(time="YS"), lambda group: check_group(derive(group)))
    assert fault.indexers == {"time": slice(24, 36), "x": slice(0, 4)}


def test_indexers_pass_through_nested_groups(field):
    fault = catch_map_fault(field.resample(time="YS"), lambda year: year.resample(time="QS").map(check_group))
    assert fault.indexers == {"time": slice(27, 30), "x": slice(2, 4)}


def test_indexers_of_the_grouped_object_itself_are_unchanged(field):
    fault = catch_map_fault(field.resample(time="YS"), lambda group: check_group(field))
    assert fault.indexers == {"time": slice(24, 30), "x": slice(2, 4)}


def test_function_that_catches_the_error_gets_the_indexers_of_its_group(field):
    def repair_group(group):
        if group.isnull().any():
            group[catch_fault(lambda: check_group(group)).indexers] = 1.0
        return check_group(group)

    assert (field.resample(time="YS").map(repair_group) == 1).all()


@pytest.mark.parametrize("keyword", ["original", "grouped"])
def test_map_passes_a_keyword_that_is_named_like_a_parameter_of_the_patch(field, keyword):
    result = field.resample(time="YS").map(lambda group, **values: group - values[keyword], **{keyword: 1})
    np.testing.assert_array_equal(result, field.values - 1)
