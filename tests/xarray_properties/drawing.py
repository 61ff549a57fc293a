"""Draws xarray objects, and registers properties."""

from itertools import count
from typing import NamedTuple

import numpy as np
import pandas as pd
import xarray as xr
import zarr

import reorder as ro
from tests.xarray_properties.comparison import DOUBLE_TOLERANCE, SINGLE_TOLERANCE

TIME_UNITS = ["s", "ms", "us", "ns"]
NUMERIC_DTYPES = ["f8", "f8", "f4", "i8", "i2", "u1", "?"]


class Property(NamedTuple):
    function: object
    patch_names: frozenset
    seed_count: int
    required_module: str | None


PROPERTIES = {}


def register_property(*patch_names, seed_count=12, required_module=None):
    """The property must reach each of patch_names within seed_count seeds."""

    def register(function):
        PROPERTIES[function.__name__] = Property(
            function, frozenset(patch_names), seed_count, required_module
        )
        return function

    return register


class Draw:
    """The values depend only on the seed. Only the run on the cluster draws tiles."""

    def __init__(self, seed, directory, is_reference):
        self.rng = np.random.default_rng([0, seed])
        self.is_reference = is_reference
        self.tolerance = DOUBLE_TOLERANCE
        self._layout_rng = np.random.default_rng([1, seed])
        self._paths = (directory / f"{is_reference}-{seed}-{index}" for index in count())

    def make_path(self):
        return next(self._paths)

    def choose(self, *options):
        return options[self.rng.integers(len(options))]

    def flip_coin(self, probability=0.5):
        return bool(self.rng.random() < probability)

    def draw_integer(self, low, high):
        return int(self.rng.integers(low, high + 1))

    def draw_subset(self, items):
        """Return at least one of items, in random order."""
        items = list(items)
        return [
            items[index] for index in self.rng.permutation(len(items))[: self.draw_integer(1, len(items))]
        ]

    def draw_options(self, **choices):
        return {name: self.choose(*values) for name, values in choices.items() if self.flip_coin()}

    def draw_values(self, shape, dtype, has_infinity=False):
        dtype = np.dtype(dtype)
        # xarray promotes small integers to single precision.
        if dtype.kind in "biuf" and np.can_cast(dtype, "f4"):
            self.tolerance = SINGLE_TOLERANCE
        is_missing = self.rng.random(shape) < self.choose(0, 0.2, 0.7)
        if dtype.kind in "SU":
            words = np.array(["", "a", "oslo", "Rome 2", "reykjavik", "a b c d e f g"])
            return np.asarray(self.rng.choice(words, shape)).astype(dtype.kind)
        if dtype.kind in "mM":
            values = np.asarray(self.rng.integers(0, 10**9, shape)).astype(dtype)
            return np.where(is_missing, np.array("NaT", dtype), values)
        if dtype.kind != "f":
            return np.asarray(self.rng.integers(0, 2 if dtype.kind == "b" else 9, shape)).astype(dtype)
        values = np.where(is_missing, np.nan, self.rng.normal(size=shape))
        if has_infinity and self.flip_coin(0.3):
            values = np.where(self.rng.random(shape) < 0.05, self.choose(np.inf, -np.inf), values)
        return values.astype(dtype)

    def draw_time_dtype(self, kinds="mM"):
        return f"{self.choose(*kinds)}8[{self.choose(*TIME_UNITS)}]"

    def draw_array(self, dtypes=NUMERIC_DTYPES, has_infinity=False):
        """Return a DataArray over time, x and y. Only time is sure to have an index."""
        sizes = {"time": self.draw_integer(4, 14), "x": self.draw_integer(1, 4), "y": self.draw_integer(2, 4)}
        days = np.cumsum(self.rng.choice([1, 9, 30, 75], sizes["time"]))
        time = (np.datetime64("2000-11-20") + days.astype("m8[D]")).astype(self.draw_time_dtype("M"))
        optional = {
            "x": ("x", self.rng.permutation(sizes["x"]) * 10, {"units": "m"}),
            "y": ("y", np.arange(sizes["y"]) / 2),
            "lat": ("y", self.rng.normal(size=sizes["y"]), {"units": "degrees_north"}),
            "area": (("x", "y"), self.rng.random((sizes["x"], sizes["y"]))),
            "run": ("time", self.rng.integers(3, size=sizes["time"])),
            "height": ((), 2.0, {"units": "m"}),
        }
        coordinates = {name: item for name, item in optional.items() if self.flip_coin()}
        dimensions = [list(sizes)[axis] for axis in self.rng.permutation(3)]
        values = self.draw_values([sizes[name] for name in dimensions], self.choose(*dtypes), has_infinity)
        coordinates["time"] = ("time", time, {"axis": "T"})
        return xr.DataArray(values, coordinates, dimensions, self.choose("t", None), {"long_name": "T"})

    def draw_like(self, array, dimensions, dtypes=NUMERIC_DTYPES, has_infinity=False):
        shape = [array.sizes[name] for name in dimensions]
        values = self.draw_values(shape, self.choose(*dtypes), has_infinity)
        indexes = {name: array[name].variable for name in dimensions if name in array.coords}
        return xr.DataArray(values, indexes, dimensions, attrs={"source": "drawn"})

    def draw_dataset(self, dtypes=NUMERIC_DTYPES, has_other_types=False):
        """Return a Dataset in which some variables lack some dimensions."""
        array = self.draw_array(dtypes)
        dataset = array.to_dataset(name="t").assign_attrs(title="drawn")
        for name in ("u", "v")[: self.draw_integer(1, 2)]:
            dataset[name] = self.draw_like(array, self.draw_subset(array.dims), dtypes).variable
        if has_other_types and self.flip_coin(0.3):
            dataset["name"] = self.draw_like(array, [self.choose(*array.dims)], ["U"]).variable
        if has_other_types and self.flip_coin(0.2):
            dataset["kind"] = "time", pd.Categorical(self.rng.choice(["a", "b"], array.sizes["time"]))
        return dataset

    def draw_object(self, dtypes=NUMERIC_DTYPES, has_other_types=False):
        return self.draw_array(dtypes) if self.flip_coin(0.6) else self.draw_dataset(dtypes, has_other_types)

    def draw_chunks(self, sizes):
        return {name: int(self._layout_rng.integers(1, max(size, 1) + 1)) for name, size in sizes.items()}

    def distribute(self, data, reads_file=None):
        """Return a copy. On the cluster, the data variables are stored or read a file."""
        data = data.copy(deep=True)
        if self.is_reference:
            return data
        chunks = self.draw_chunks(data.sizes)
        reads_file = self._layout_rng.random() < 0.3 if reads_file is None else reads_file
        variables = [data.variable] if isinstance(data, xr.DataArray) else data.data_vars.variables.values()
        for variable in variables:
            if not isinstance(variable.dtype, np.dtype) or variable.dtype.hasobject:
                continue
            tile_shape = tuple(chunks[name] for name in variable.dims)
            if reads_file and variable.dtype.kind in "biuf" and variable.ndim:
                path = self.make_path()
                file_chunks = tuple(max(length, 3) for length in tile_shape)
                zarr.create_array(path, data=variable.values, chunks=file_chunks, compressors=None)
                variable.data = ro.from_zarr(path)
            else:
                variable.data = ro.asarray(variable.values, chunks=tile_shape)
        return data
