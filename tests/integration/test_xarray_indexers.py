"""fault.indexers selects the failing tile of the object that the user passed."""

import numpy as np
import pytest
import xarray as xr

import reorder as ro

pytestmark = pytest.mark.usefixtures("client")

BAD_POINT = {"time": 5, "y": 3, "x": 1}


def reject_negative(values):
    if (np.asarray(values) < 0).any():
        raise ValueError("negative")
    return values


def apply_per_series(t, **options):
    dimensions = {"input_core_dims": [["time"]], "output_core_dims": [["time"]]}
    return xr.apply_ufunc(
        reject_negative, t, dask="parallelized", output_dtypes=[float], **dimensions, **options
    )


def take_root(t):
    with np.errstate(invalid="raise"):
        return np.sqrt(t)


CALLS = {
    "elementwise": lambda t: xr.apply_ufunc(reject_negative, t, dask="parallelized"),
    "core_dimension": apply_per_series,
    "vectorize": lambda t: apply_per_series(t, vectorize=True),
    "dataset": lambda t: apply_per_series(t.to_dataset(name="t")),
    "map_blocks": lambda t: t.map_blocks(reject_negative, template=t),
    "inferred_template": lambda t: xr.map_blocks(reject_negative, t),
    "built_in": take_root,
}


@pytest.mark.long
@pytest.mark.parametrize("name", CALLS)
@pytest.mark.parametrize("order", [("time", "y", "x"), ("x", "time", "y")])
def test_assignment_through_indexers_repairs_the_input(name, order):
    t = xr.DataArray(np.ones((8, 6, 4)), dims=("time", "y", "x")).chunk(time=4, y=2, x=2).transpose(*order)
    t[BAD_POINT] = -1
    with pytest.raises((ValueError, FloatingPointError)) as raised:
        CALLS[name](t)
    indexers = ro.get_fault(raised.value).indexers
    assert t.isel(indexers).size <= 32
    t[indexers] = 4
    assert CALLS[name](t).min() > 0


@pytest.mark.parametrize(
    "reduce",
    [
        lambda t: t.argmax("time"),
        lambda t: t.groupby("time").sum(),
        lambda t: t.rolling(time=2).sum(),
    ],
)
def test_indexers_of_a_reduction_contain_the_cause(reduce):
    t = xr.DataArray(np.ones((8, 6, 4)), {"time": np.arange(8) // 2}, ("time", "y", "x")).chunk(
        time=4, y=2, x=2
    )
    t[:, 3, 1] = np.nan
    t[4:6, 2, 1] = 1e308
    with np.errstate(over="raise"), pytest.raises((ValueError, FloatingPointError)) as raised:
        reduce(t)
    indexers = ro.get_fault(raised.value).indexers
    assert (indexers["y"], indexers["x"]) == (slice(2, 4), slice(0, 2))
