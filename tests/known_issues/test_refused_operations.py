"""Operations that need little memory, and raise for lack of it."""

import numpy as np
import pytest
import xarray as xr

import reorder as ro
from tests.capacity_support import SERIES_CHUNKS, VALUES, connect_with_capacity, open_archive
from tests.scratch_support import connect_with_scratch
from tests.support import connect_to_empty_cluster, parametrize_trigger


@parametrize_trigger("an assignment to a stored array is always stored", ro.ClusterMemoryError)
def test_series_of_a_large_stored_array_is_assigned(shared_cluster, tmp_path, has_trigger):
    with connect_with_scratch(shared_cluster, tmp_path, 1.6 if has_trigger else 4):
        array, expected = ro.asarray(VALUES, chunks=(1, 20, 24)).persist(), VALUES.copy()
        array[:, 5, 7] = expected[:, 5, 7] = 0
        np.testing.assert_array_equal(array, expected)


@parametrize_trigger("a patch is kept only over a file", ro.ClusterMemoryError)
def test_large_array_of_zeros_is_filled_from_a_file(shared_cluster, tmp_path, has_trigger):
    with connect_with_capacity(shared_cluster, 0.5):
        archive = open_archive(tmp_path)
        result = np.zeros_like(archive) if has_trigger else archive * 0
        for month in range(4):
            result[month::4] = archive[month::4] + 1
        np.testing.assert_array_equal(result, VALUES + 1)


@parametrize_trigger("the result needs a buffer for a whole tile of its input", ro.ClusterMemoryError)
def test_function_of_one_large_tile_runs_with_scratch(shared_cluster, tmp_path, has_trigger):
    xr.Dataset({"tas": (("time", "y", "x"), VALUES.astype("f4"))}).to_netcdf(tmp_path / "tas.nc")
    with connect_with_capacity(shared_cluster, 0.33, scratch=has_trigger and tmp_path / "scratch"):
        field = xr.open_mfdataset([tmp_path / "tas.nc"]).tas.astype(float)
        result = xr.apply_ufunc(np.negative, field, dask="parallelized", output_dtypes=[float])
        np.testing.assert_array_equal(result.max("time"), -VALUES.astype("f4").min(axis=0))


@parametrize_trigger("xarray loads the first variable for its comparison", MemoryError)
def test_merge_of_two_periods_gathers_no_variable(shared_cluster, has_trigger):
    with connect_to_empty_cluster(shared_cluster, max_gather_bytes=VALUES.nbytes // 4):
        dataset = xr.Dataset({"tas": (("time", "y", "x"), VALUES)}, {"time": np.arange(24)}).chunk(time=2)
        periods = dataset.isel(time=slice(12)), dataset.isel(time=slice(12, None))
        if has_trigger:
            joined = xr.merge(periods, join="outer", compat="no_conflicts")
        else:
            joined = periods[0].combine_first(periods[1])
        np.testing.assert_array_equal(joined.tas.max("time"), VALUES.max(axis=0))


@parametrize_trigger("xarray converts Booleans that gain NaN to objects", MemoryError)
@pytest.mark.parametrize(
    "extend",
    [
        pytest.param(lambda mask: mask.shift(time=1), id="shift"),
        pytest.param(lambda mask: mask.pad(time=1), id="pad"),
        pytest.param(lambda mask: mask.coarsen(time=7, boundary="pad").sum(), id="coarsen"),
        pytest.param(lambda mask: mask.rolling(time=3).construct("window"), id="construct"),
    ],
)
def test_mask_that_gains_nan_is_not_gathered(shared_cluster, extend, has_trigger):
    mask = xr.DataArray(VALUES > 0, dims=("time", "y", "x"))
    with connect_to_empty_cluster(shared_cluster, max_gather_bytes=mask.nbytes // 4):
        actual = extend(mask.astype(bool if has_trigger else float).chunk(time=2))
        assert actual.sum() == extend(mask.astype(float)).sum()


@parametrize_trigger(
    "the task's operand names cached blocks that its launch has freed", ro.DiscardedArrayError
)
def test_task_of_a_cached_rechunk_is_rerun(shared_cluster, tmp_path, has_trigger):
    marker = VALUES[0, 1, 1]

    def check_series(tile):
        if (tile == marker).any():
            raise KeyError("the tile has the marker")
        return tile + 1

    with connect_with_capacity(shared_cluster, 0.8 if has_trigger else 4, runahead=False):
        series = open_archive(tmp_path).rechunk(SERIES_CHUNKS)
        with pytest.raises(KeyError) as caught:
            series.map_blocks(check_series, dtype=float)
        with pytest.raises(KeyError):
            ro.get_fault(caught.value).rerun_task()
