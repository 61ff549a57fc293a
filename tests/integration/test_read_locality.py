"""Stencils, unstacked axes and matrix products read each chunk of a file about once."""

import numpy as np
import pytest
import xarray as xr

import reorder as ro
from reorder.primitives.regions import get_reshape_source, split_reshape_region
from reorder.protocol.grid import get_region_shape

SHAPE, CHUNKS = (24, 60, 80), (6, 10, 10)
DIMENSIONS = ("time", "lat", "lon")


@pytest.fixture
def values():
    return np.random.default_rng(0).standard_normal(SHAPE)


@pytest.fixture
def store_path(tmp_path, values):
    dataset = xr.Dataset({"t": (DIMENSIONS, values)})
    dataset.to_zarr(tmp_path / "t.zarr", encoding={"t": {"chunks": CHUNKS}}, consolidated=False)
    return tmp_path / "t.zarr"


def add_shifted(t):
    return t.shift(lat=1) + t.shift(lat=-1) + t.shift(lon=1) + t.shift(lon=-1) - 4 * t


def add_rolled(t):
    t = t.clip(min=-1)
    return t.roll(lat=1) + t.roll(lat=-1) + t.roll(lon=1) + t.roll(lon=-1) - 4 * t


@pytest.mark.long_except("time-add_shifted", "dimensions1-add_rolled")
@pytest.mark.parametrize("apply_stencil", [add_shifted, add_rolled])
@pytest.mark.parametrize("dimensions", ["time", ["lat", "lon"]])
def test_a_stencil_across_chunks_decodes_each_once(client, store_path, values, apply_stencil, dimensions):
    t = xr.open_zarr(store_path, consolidated=False).t
    before = client.get_stats()["bytes_read"]
    actual = abs(apply_stencil(t)).mean(dimensions).values
    client.sync()
    expected = abs(apply_stencil(xr.DataArray(values, dims=t.dims))).mean(dimensions)
    np.testing.assert_allclose(actual, expected)
    assert 0.8 * values.nbytes < client.get_stats()["bytes_read"] - before < 1.2 * values.nbytes


def test_the_same_days_of_several_years_are_one_piece_per_year():
    source, target = (60, 360, 4 * 366), (60, 360, 4, 366)
    pieces = split_reshape_region(source, target, ((0, 60), (0, 360), (0, 4), (0, 30)))
    shapes = [get_region_shape(get_reshape_source(source, target, piece).region) for piece in pieces]
    assert shapes == [(60, 360, 30)] * 4


def test_a_product_with_a_small_wide_matrix_equals_numpy(client, store_path, values):
    weights = np.random.default_rng(1).standard_normal((SHAPE[2], 100))
    t = xr.open_zarr(store_path, consolidated=False).t.data
    np.testing.assert_allclose(np.asarray(t @ weights), values @ weights, atol=1e-12)
    stored = ro.asarray(values, chunks=(1, *SHAPE[1:]))
    np.testing.assert_allclose(np.asarray(stored @ weights), values @ weights, atol=1e-12)


def test_an_iterated_stencil_stops_reading_its_file(client, store_path, values):
    actual, expected = xr.open_zarr(store_path, consolidated=False).t, xr.DataArray(values, dims=DIMENSIONS)
    for _ in range(3):
        actual, expected = add_rolled(actual), add_rolled(expected)
    client.sync()
    before = client.get_stats()["bytes_read"]
    np.testing.assert_allclose(add_rolled(actual).values, add_rolled(expected), atol=1e-9)
    assert client.get_stats()["bytes_read"] == before


def test_a_narrow_selection_decodes_each_variable_in_its_own_task(client, tmp_path):
    rng = np.random.default_rng(1)
    local = xr.Dataset(
        {name: (DIMENSIONS, rng.integers(99, size=(32, 128, 256), dtype="i2")) for name in "uvw"}
    )
    encoding = {name: {"chunks": local[name].shape} for name in local}
    local.to_zarr(tmp_path / "store", encoding=encoding, consolidated=False)
    opened = xr.open_zarr(tmp_path / "store", consolidated=False)

    def count_tasks(compute_formula):
        client.sync()
        before = client.get_stats()["tasks_committed"]
        actual, expected = (
            compute_formula(data).isel(time=slice(3, 6)).compute() for data in (opened, local)
        )
        xr.testing.assert_identical(actual, expected)
        client.sync()
        return client.get_stats()["tasks_committed"] - before

    assert count_tasks(lambda data: data.u * data.v - data.w + data.lat) == 4
    assert count_tasks(lambda data: data.u[:, 1:] - data.u[:, :-1]) == 1
