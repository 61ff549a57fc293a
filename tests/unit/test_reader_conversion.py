"""The sources that replace xarray's lazy readers give the same values, and name no private class."""

import pickle
import re

import numpy as np
import pytest
import xarray as xr

from reorder.files import indexed_sources
from reorder.xarray.compat.readers import make_reader_source

SHAPE = (7, 5, 6)
DIMENSIONS = ("z", "y", "x")


def draw_slice(random, length):
    start, stop = sorted(random.integers(0, length + 1, 2).tolist())
    return slice(start, stop, int(random.integers(1, 3)))


def draw_selection(random, variable):
    # xarray cannot transpose lazy byte strings.
    if not variable.ndim or (random.random() < 0.25 and variable.dtype.kind != "S"):
        return variable.transpose(*random.permutation(variable.dims))
    is_pointwise, point_dimension, indexers = random.random() < 0.3, f"point{random.integers(1 << 30)}", {}
    for dimension, length in variable.sizes.items():
        indices = random.integers(-length, length, 4)
        choices = [slice(None), slice(None, None, -2), slice(length // 2, None), int(indices[0])]
        choices += [xr.Variable(point_dimension, indices) if is_pointwise else indices] * 2
        indexers[dimension] = choices[random.integers(len(choices))]
    return variable.isel(indexers)


@pytest.mark.filterwarnings("ignore:Consolidated metadata", "ignore:The data type")
@pytest.mark.parametrize("engine", ["scipy", "netcdf4", "h5netcdf", "zarr"])
def test_converted_reader_equals_the_values_in_memory(tmp_path, monkeypatch, engine):
    pytest.importorskip({"netcdf4": "netCDF4"}.get(engine, engine))
    monkeypatch.setattr(indexed_sources, "MAX_SKIPPED_ELEMENTS", 20)
    random, values = np.random.default_rng(0), np.arange(np.prod(SHAPE)).reshape(SHAPE)
    packing = {"dtype": "int16", "scale_factor": 0.5, "_FillValue": -1}
    dataset = xr.Dataset(
        {
            "packed": (DIMENSIONS, np.where(values % 9, values, np.nan), {}, packing),
            "times": (DIMENSIONS, values.astype("M8[D]").astype("M8[ns]")),
            "durations": (DIMENSIONS, values.astype("m8[D]").astype("m8[ns]")),
            "flags": (DIMENSIONS, values % 2 == 0),
            "names": (DIMENSIONS, values.astype("S3")),
        }
    )
    path = tmp_path / "data"
    dataset.to_zarr(path) if engine == "zarr" else dataset.to_netcdf(path, engine=engine)
    with xr.open_dataset(path, engine=engine) as opened:
        for seed in range(100):
            name = list(dataset)[seed % len(dataset)]
            lazy, expected = opened[name].variable, dataset[name].variable
            for step in range(seed % 3):
                lazy, expected = (
                    draw_selection(np.random.default_rng([seed, step]), item) for item in (lazy, expected)
                )
            data = pickle.dumps(make_reader_source(lazy._data)[0])
            assert not re.search(rb"xarray\.(backends|coding|core)|zarr\.core", data)
            source = pickle.loads(data)
            for slices in (
                (slice(None),) * lazy.ndim,
                tuple(draw_slice(random, size) for size in lazy.shape),
            ):
                actual = source[slices]
                np.testing.assert_array_equal(
                    actual, np.asarray(expected.values[slices], lazy.dtype), strict=bool(actual.size)
                )
