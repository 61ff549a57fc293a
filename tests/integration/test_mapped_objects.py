"""xr.map_blocks passes on a variable of Python objects that the function leaves unchanged."""

import numpy as np
import pytest
import xarray as xr

pytestmark = [pytest.mark.usefixtures("client"), pytest.mark.parametrize("has_template", [False, True])]


@pytest.fixture
def dataset():
    times = xr.date_range("2000", periods=5, calendar="noleap", use_cftime=True).values
    bounds = ("time", "side"), np.stack([times[:-1], times[1:]], axis=1)
    return xr.Dataset({"time_bnds": bounds, "t": ("time", np.arange(4.0))}, {"time": times[:-1]}).chunk(
        time=2
    )


def test_unchanged_time_bounds_are_passed_on(dataset, has_template):
    def scale_values(tile):
        return tile.assign(t=tile.t / 100)

    result = dataset.map_blocks(scale_values, template=dataset if has_template else None)
    xr.testing.assert_identical(result.compute(), scale_values(dataset.compute()))
    assert not np.shares_memory(result.time_bnds.values, dataset.time_bnds.values)


@pytest.mark.parametrize("is_dropped", [False, True])
def test_time_bounds_that_a_later_tile_changes_are_refused(dataset, has_template, is_dropped):
    def change_bounds(tile):
        if tile.t[0] == 0:
            return tile
        bounds = tile.time_bnds.variable[:, ::-1]
        return tile.drop_vars("time_bnds") if is_dropped else tile.assign(time_bnds=bounds)

    dataset = dataset.assign_coords(side=[0, 1])
    with pytest.raises(ValueError, match="time_bnds"):
        dataset.map_blocks(change_bounds, template=dataset if has_template else None)
