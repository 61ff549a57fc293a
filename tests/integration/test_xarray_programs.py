"""Seeded xarray programs with caught errors, repairs and retries, against the same on NumPy data."""

import os
import time

import numpy as np
import pytest
import xarray as xr

import reorder as ro
from tests.xarray_properties.comparison import assert_same_result, compute_result
from tests.xarray_properties.drawing import Draw
from tests.xarray_support import disable_flox  # noqa: F401

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning")

SIZES = {"time": 12, "y": 3, "x": 4}
TIME = xr.date_range("2000-01-01", periods=SIZES["time"], freq="20D")
FILE_COUNT = 3
STATEMENT_COUNT = 14
INVALID_VALUE = 1e9

EXPRESSIONS = [
    lambda a, b: a - b / 2,
    lambda a, b: np.tanh(a).where(b > 0, b),
    lambda a, b: a.fillna(b.mean("time")),
    lambda a, b: (a.groupby("time.month") - b.groupby("time.month").mean()).drop_vars("month"),
    lambda a, b: a.rolling(time=3, min_periods=1, center=True).mean(),
    lambda a, b: a.cumsum("time") / 10,
    lambda a, b: a.shift(time=1).combine_first(b),
    lambda a, b: xr.concat([a.isel(time=slice(5)), b.isel(time=slice(5, None))], "time"),
    lambda a, b: a.resample(time="60D").max().reindex(time=TIME, method="ffill"),
    lambda a, b: a.transpose("x", ...).copy(),
    lambda a, b: a.stack(cell=("y", "x")).roll(cell=1).unstack(),
]

OBSERVATIONS = [
    lambda a: a.std("time"),
    lambda a: a.groupby("time.season").sum(),
    lambda a: a.weighted(a.y + 1).mean(("y", "x")),
    lambda a: a.quantile(0.5, "x"),
    lambda a: a.isel(time=[7, 0, 7]),
]


def scale_valid_tile(tile, factor, delay):
    time.sleep(delay)
    if (tile >= INVALID_VALUE).any():
        raise ValueError("the tile has an invalid value")
    return tile * factor


class Program:
    """Each method is a statement. Every variable keeps SIZES."""

    def __init__(self, draw, client):
        self.draw, self.client = draw, client
        self.observations = []
        self.paths = [str(draw.make_path()) for _ in range(FILE_COUNT)]
        for index in range(FILE_COUNT):
            self.write_file(index, self.draw_field())
        self.variables = {"a": self.open_archive(), "b": draw.distribute(self.draw_field())}
        self.variables["c"] = self.variables["a"] + 1

    def draw_field(self):
        coordinates = {"time": TIME, "y": np.arange(SIZES["y"]), "x": np.arange(SIZES["x"])}
        return xr.DataArray(self.draw.draw_values(tuple(SIZES.values()), "f8"), coordinates, SIZES, "t")

    def write_file(self, index, field):
        field.isel(time=np.array_split(range(SIZES["time"]), FILE_COUNT)[index]).to_netcdf(self.paths[index])

    def open_archive(self):
        if self.client is None:
            return xr.concat(map(xr.load_dataarray, self.paths), "time")
        return xr.open_mfdataset(self.paths, chunks={"time": 2}).t

    def choose_name(self):
        return self.draw.choose(*self.variables)

    def choose_variable(self):
        return self.variables[self.choose_name()]

    def draw_element(self):
        return {name: self.draw.draw_integer(0, size - 1) for name, size in SIZES.items()}

    def draw_checked_call(self):
        """Return a function of a variable and a factor. With a delay, a retry adopts finished tiles."""
        delay, is_map_blocks = self.draw.choose(0, 0, 0, 0.06), self.draw.flip_coin()

        def call_checked(data, factor):
            options = {"kwargs": {"factor": factor, "delay": delay if self.client else 0}}
            if self.client is not None and data.data.npartitions > 12:
                data = data.chunk(time=2, y=-1, x=-1)
            if is_map_blocks:
                result = xr.map_blocks(scale_valid_tile, data, **options)
            else:
                result = xr.apply_ufunc(scale_valid_tile, data, dask="parallelized", **options)
            self.raise_pending_error()
            return result

        return call_checked

    def raise_pending_error(self):
        if self.client is not None and self.client.mode == "deferred":
            self.client.sync()

    def assign_expression(self):
        expression = self.draw.choose(*EXPRESSIONS)
        self.variables[self.choose_name()] = expression(self.choose_variable(), self.choose_variable())

    def observe_variable(self):
        self.observations.append(self.draw.choose(*OBSERVATIONS)(self.choose_variable()).compute())

    def update_in_place(self):
        target, other = self.choose_variable(), self.choose_variable()
        if self.draw.flip_coin():
            target -= other.fillna(0) / 4
        else:
            target[{"time": self.draw.choose(3, slice(2, 9, 3), [8, 1])}] = self.draw.rng.normal()

    def repair_tiles(self):
        """Repair the tile that each fault names, until the call succeeds."""
        data, call_checked = self.choose_variable(), self.draw_checked_call()
        for _ in range(self.draw.draw_integer(1, 2)):
            data[self.draw_element()] = INVALID_VALUE
        first_factor, factor, replacement = self.draw.choose(2, 3), 2, self.draw.rng.normal()
        for attempt in range(3):
            try:
                result = call_checked(data, factor if attempt else first_factor)
                break
            except ValueError as error:
                indexers = {} if self.client is None else ro.get_fault(error).indexers
                tile = data[indexers]
                assert (tile >= INVALID_VALUE).any()
                data[indexers] = tile.where(~(tile >= INVALID_VALUE), replacement)
        assert attempt
        self.variables[self.choose_name()] = result

    def repair_file(self):
        """Replace a file that has an invalid value, and another whose tiles have succeeded."""
        self.variables = {
            name: item.persist() if self.client else item for name, item in self.variables.items()
        }
        field, call_checked = self.draw_field(), self.draw_checked_call()
        field[-1, 0, 0] = INVALID_VALUE
        self.write_file(FILE_COUNT - 1, field)
        with pytest.raises(ValueError, match="invalid value"):
            call_checked(self.open_archive(), 2)
        for index in (self.draw.draw_integer(0, FILE_COUNT - 1), FILE_COUNT - 1):
            self.write_file(index, self.draw_field())
        self.variables[self.choose_name()] = call_checked(self.open_archive(), 2)

    def fail_assignment(self):
        """An assignment whose right side raises leaves its target unchanged."""
        target, invalid = self.choose_variable(), self.choose_variable().copy()
        invalid[self.draw_element()] = INVALID_VALUE
        with pytest.raises(ValueError, match="invalid value"):
            target += self.draw_checked_call()(invalid, 1)

    def save_and_reopen(self):
        name, path = self.choose_name(), self.draw.make_path()
        self.variables[name].drop_encoding().to_dataset(name="t").to_netcdf(path)
        self.variables[name] = (
            xr.open_dataarray(path, chunks={"x": 2}) if self.client else xr.load_dataarray(path)
        )

    def run_statements(self):
        statements = [
            *[self.assign_expression] * 4,
            *[self.observe_variable, self.update_in_place, self.repair_tiles] * 2,
            self.repair_file,
            self.fail_assignment,
            self.save_and_reopen,
        ]
        for _ in range(STATEMENT_COUNT):
            self.draw.choose(*statements)()
        return compute_result([*self.observations, *self.variables.values()])


@pytest.mark.long_except("2", "4")
@pytest.mark.parametrize("seed", range(*map(int, os.environ.get("REORDER_XARRAY_SEEDS", "0:6").split(":"))))
def test_program_equals_numpy(shared_cluster, tmp_path, seed):
    expected = Program(Draw(seed, tmp_path, is_reference=True), None).run_statements()
    mode = "deferred" if seed % 3 == 2 else "precise"
    with ro.connect(shared_cluster.address, mode=mode, min_block_elements=1) as client:
        actual = Program(Draw(seed, tmp_path, is_reference=False), client).run_statements()
    assert_same_result(actual, expected)
