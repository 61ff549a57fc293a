"""Operations for which xarray would load a whole variable, or convert it to Python objects."""

import numpy as np
import pytest
import xarray as xr

from tests.capacity_support import VALUES
from tests.support import connect_to_empty_cluster

DATASET = xr.Dataset({"tas": (("time", "y", "x"), VALUES)}, {"time": np.arange(24)})


@pytest.fixture
def small_gather_client(shared_cluster):
    with connect_to_empty_cluster(shared_cluster, max_gather_bytes=VALUES.size // 4) as client:
        yield client


def compute_without_limit(client, value):
    client.max_gather_bytes = 1 << 30
    return value.compute()


@pytest.mark.parametrize(
    ("compat", "stop", "start"),
    [("no_conflicts", 12, 12), ("no_conflicts", 15, 9), ("equals", 24, 0), ("broadcast_equals", 24, 0)],
)
def test_merge_gathers_no_variable(small_gather_client, compat, stop, start):
    periods = [DATASET.isel(time=key).chunk(time=2) for key in (slice(stop), slice(start, None))]
    merged = xr.merge(periods, join="outer", compat=compat)
    xr.testing.assert_identical(compute_without_limit(small_gather_client, merged), DATASET)


@pytest.mark.parametrize("compat", ["no_conflicts", "equals", "identical"])
def test_merge_finds_a_conflict_in_its_last_variable(small_gather_client, compat):
    changed = DATASET.copy(deep=True)
    changed.tas[-1, -1, -1] += 1
    with pytest.raises(xr.MergeError):
        xr.merge([item.chunk(time=2) for item in (DATASET, DATASET, changed)], compat=compat)


@pytest.mark.parametrize(
    ("extend", "dtype"),
    [
        pytest.param(lambda mask: mask.shift(time=1), float, id="shift"),
        pytest.param(lambda mask: mask.pad(time=1), float, id="pad"),
        pytest.param(lambda mask: mask.coarsen(time=7, boundary="pad").sum(), float, id="coarsen"),
        pytest.param(lambda mask: mask.rolling(time=3).construct("window"), float, id="construct"),
        pytest.param(lambda mask: mask.shift(time=1, fill_value=False), bool, id="shift_with_value"),
        pytest.param(lambda mask: mask.pad(time=1, constant_values=True), bool, id="pad_with_value"),
        pytest.param(lambda mask: mask.variable.pad({"time": 1}, "edge"), bool, id="pad_with_edge"),
        pytest.param(lambda mask: mask.rolling(time=3).construct("w", fill_value=False), bool, id="filled"),
    ],
)
def test_extended_mask_is_not_gathered(small_gather_client, extend, dtype):
    mask = DATASET.tas > np.median(VALUES)
    actual = compute_without_limit(small_gather_client, extend(mask.chunk(time=2)))
    assert actual.dtype == dtype
    xr.testing.assert_identical(actual, extend(mask.astype(dtype)))


def test_shifted_mask_combines_with_the_mask(client):
    def find_repetitions(mask):
        return mask & mask.shift(time=1).fillna(False)

    mask = DATASET.tas > np.median(VALUES)
    xr.testing.assert_equal(find_repetitions(mask.chunk(time=2)).compute(), find_repetitions(mask))
