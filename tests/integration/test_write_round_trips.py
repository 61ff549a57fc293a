"""Seeded cases of stored encoding, update and writer. xarray creates and reads the files without a client.

A write either stores its values within the stored precision, or raises and changes no byte. Values of the
kind that the file already holds must be accepted.
"""

import os
from dataclasses import dataclass
from importlib.util import find_spec
from pathlib import Path

import numpy as np
import pytest
import xarray as xr

import reorder as ro
from tests.integration.test_file_updates import read_files

pytestmark = [pytest.mark.long, pytest.mark.filterwarnings("ignore")]

SEED_COUNT = int(os.environ.get("REORDER_WRITE_SEEDS", 8))
CASE_COUNT = 60
DIMENSIONS = ("time", "x")
DAYS = "days since 2000-01-01"


def make_dates(calendar, frequency="D"):
    return xr.date_range("2000-02-27", periods=4, freq=frequency, calendar=calendar, use_cftime=True).values


NUMBERS = {
    "mask": np.array([True, False]),
    "counts": np.array([1, 7, 100]),
    "signed": np.array([-1, 0, 5], "i1"),
    "bytes": np.array([3, 200], "u1"),
    "large": np.array([40_000, 3_000_000_000, 2**53 + 1]),
    "whole": np.array([1.0, 2.0, 90.0]),
    "wide": np.array([1.0, 3e9], "f4"),
    "fractions": np.array([0.3, 1.7, 25.55]),
    "single": np.array([0.3, 1.7, 25.55], "f4"),
    "zeros": np.array([0.0, 2.0]),
    "gaps": np.array([2.0, np.nan, 8.0]),
    "extremes": np.array([1.0, 1e300, -np.inf]),
}
TIMES = {
    "days": np.array(["2000-01-05", "2010-06-01"], "M8[ns]"),
    "eve": np.array(["1999-12-31", "2000-02-29"], "M8[s]"),
    "hours": np.array(["2000-01-05T06", "2000-01-06"], "M8[ns]"),
    "onsets": np.array(["2000-01-05", "NaT"], "M8[ns]"),
    "noleap": make_dates("noleap"),
    "noleap_hours": make_dates("noleap", "6h"),
    "360_day": make_dates("360_day"),
    "durations": np.array([1, 30], "m8[D]").astype("m8[s]"),
    "short_durations": np.array([1500, "NaT"], "m8[ms]"),
}
STRINGS = {
    "names": np.array(["Oslo", "Alta"]),
    "letters": np.array(["a", "b"]),
    "long_names": np.array(["Oslo", "Trondheim"]),
    "accents": np.array(["Bodø", "Å"], object),
    "codes": np.array([b"ENGM", b"EN"]),
    "long_codes": np.array([b"ENGM-01", b"E"]),
}
VALUES = NUMBERS | TIMES | STRINGS
STORED_VARIABLES = [
    ("mask", {}),
    ("counts", {}),
    ("counts", {"dtype": "int8"}),
    ("gaps", {}),
    ("gaps", {"dtype": "float32", "_FillValue": 1e20}),
    ("gaps", {"missing_value": 1e20, "_FillValue": None}),
    ("gaps", {"dtype": "int16", "_FillValue": -999}),
    ("gaps", {"dtype": "int16", "missing_value": -999}),
    ("gaps", {"dtype": "int8", "_Unsigned": "true", "_FillValue": -2}),
    ("gaps", {"dtype": "int32", "_Unsigned": "true", "_FillValue": -2}),
    ("gaps", {"dtype": "int16", "scale_factor": 0.1, "_FillValue": 0}),
    ("gaps", {"dtype": "int16", "scale_factor": 0.5, "add_offset": 100.0, "_FillValue": -32768}),
    ("whole", {"dtype": "int16", "scale_factor": np.float32(0.01)}),
    ("days", {"dtype": "int32", "units": DAYS}),
    ("onsets", {"dtype": "int32", "units": DAYS, "_FillValue": -1}),
    ("hours", {"dtype": "float64", "units": DAYS}),
    ("noleap", {"dtype": "int32", "units": DAYS}),
    ("360_day", {"dtype": "float64", "units": DAYS}),
    ("durations", {"dtype": "int32", "units": "days"}),
    ("durations", {"dtype": "float64", "units": "seconds"}),
    ("names", {}),
    ("names", {"dtype": "S1"}),
    ("accents", {}),
    ("codes", {}),
]
FORMATS = [
    {"zarr_format": 2},
    {"zarr_format": 3},
    {"zarr_format": 3, "consolidated": False},
    {"engine": "netcdf4"},
    {"engine": "netcdf4", "format": "NETCDF3_64BIT"},
    {"engine": "scipy"},
    {"engine": "h5netcdf" if find_spec("h5netcdf") else "netcdf4"},
]
UPDATES = {
    "inherit": {"mode": "w"},
    "replace": {"mode": "a"},
    "append": {"append_dim": "time"},
    "region": {"region": {"time": slice(1, 3)}},
}


@dataclass
class Case:
    path: Path
    stored_name: str
    encoding: dict
    update_name: str
    file_format: dict
    operation: str
    manager: str | None
    is_transposed: bool
    is_computed: bool
    error: Exception | None = None

    @classmethod
    def draw_case(cls, random, directory):
        def choose_item(items):
            return list(items)[random.integers(len(items))]

        directory.mkdir()
        (stored_name, encoding), file_format = choose_item(STORED_VARIABLES), choose_item(FORMATS)
        family = next(item for item in (NUMBERS, TIMES, STRINGS) if stored_name in item)
        update_name = choose_item(choose_item([[stored_name], family, family, family, VALUES]))
        is_zarr = "zarr_format" in file_format
        path = directory / ("a.zarr" if is_zarr else "a.nc")
        operation = choose_item(UPDATES if is_zarr else ["inherit", "replace", "replace"])
        manager = None if VALUES[update_name].dtype.hasobject else choose_item([None, "reorder", "dask"])
        flags = (random.random(2) < (0.3, 0.7)).tolist()
        return cls(path, stored_name, encoding, update_name, file_format, operation, manager, *flags)

    def write_dataset(self, dataset, **options):
        write = dataset.to_zarr if self.path.suffix == ".zarr" else dataset.to_netcdf
        return write(self.path, **self.file_format, **options)

    def create_file(self):
        self.old_values = np.resize(VALUES[self.stored_name], (3, 3))
        self.write_dataset(
            xr.Dataset({"v": (DIMENSIONS, self.old_values)}), encoding={"v": dict(self.encoding)}
        )
        self.inherited_encoding = xr.load_dataset(self.path).v.encoding
        self.inherited_encoding.pop("filters", None)  # Those of strings apply to one dtype.

    def apply_update(self):
        self.values = np.resize(VALUES[self.update_name], 9)[[1, 0, 0, 2, 1, 3, 1, 2, 0]].reshape(3, 3)
        self.values = self.values[: 2 if self.operation == "region" else 3]
        update = xr.Dataset({"v": (DIMENSIONS, self.values)})
        if self.operation == "inherit":
            update.v.encoding = self.inherited_encoding
        if self.manager:
            update = update.chunk(
                time=2 if self.manager == "reorder" else -1, chunked_array_type=self.manager
            )
        options = {**UPDATES[self.operation], "compute": self.is_computed}
        if self.operation == "region":
            options["mode"] = "a"
        old_files = read_files(self.path.parent)
        try:
            result = self.write_dataset(update.transpose() if self.is_transposed else update, **options)
            if not self.is_computed:
                old_files = read_files(self.path.parent)
                result.compute()
        except (ValueError, KeyError, TypeError, OverflowError, NotImplementedError) as error:
            self.error = error
            assert self.update_name != self.stored_name, self
            assert read_files(self.path.parent) == old_files, self

    def check_file(self):
        actual = xr.load_dataset(self.path).v.transpose(*DIMENSIONS).values
        kept_count = {"append": 3, "region": 1}.get(self.operation, 0)
        assert self.is_equal(actual[:kept_count], self.old_values[:kept_count]), (self, actual)
        assert self.is_equal(actual[kept_count:], self.values), (self, actual)

    def is_equal(self, actual, expected):
        if not expected.size:
            return True
        if expected.dtype.kind in "biuf" and actual.dtype.kind == "f":
            tolerance = self.encoding.get("scale_factor", 0) * 0.501
            return np.allclose(actual, expected, 2 * np.finfo(actual.dtype).eps, tolerance, equal_nan=True)
        if actual.dtype.kind == expected.dtype.kind in "mM":
            if self.stored_name in NUMBERS:  # Times are rounded to the precision of the numbers.
                actual, expected = (
                    (item - np.zeros((), item.dtype)) / np.timedelta64(1, "s") for item in (actual, expected)
                )
                return np.allclose(actual, expected, np.finfo("f4").eps, 0, equal_nan=True)
            return np.array_equal(actual, expected, equal_nan=True)
        return list_elements(actual) == list_elements(expected)


def list_elements(values):
    """Bytes equal the text that they encode, and dates with equal fields are equal in any calendar."""
    if values.dtype.kind in "biuf":
        return values.tolist()
    if values.dtype.kind == "M":
        values = values.astype("M8[us]").astype(object)
    return [item.decode() if isinstance(item, bytes) else str(item) for item in values.flat]


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_write_stores_its_values_or_changes_nothing(shared_cluster, tmp_path, seed):
    random = np.random.default_rng(seed)
    cases = [Case.draw_case(random, tmp_path / str(index)) for index in range(CASE_COUNT)]
    for case in cases:
        case.create_file()
    with ro.connect(shared_cluster):
        for case in cases:
            case.apply_update()
    for case in cases:
        if case.error is None:
            case.check_file()
