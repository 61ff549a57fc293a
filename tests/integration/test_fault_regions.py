"""fault.tile_slices and fault.indexers select the failing region of the array that the user passed."""

import numpy as np
import pytest
import xarray as xr
import zarr

import reorder as ro
from tests.capacity_support import SERIES_CHUNKS, VALUES, connect_with_capacity


def reject_nan(*tiles):
    if any(np.isnan(tile).any() for tile in tiles):
        raise ValueError("found NaN")
    return tiles[0]


def reduce_series(*series):
    return reject_nan(*series).mean(-1)


def catch_fault(function, error_type=ValueError):
    with pytest.raises(error_type) as caught, ro.deferred():
        function()
    return ro.get_fault(caught.value)


@pytest.fixture
def cube():
    values = np.ones((6, 6, 6))
    values[0, 3, 5] = np.nan
    return values


@pytest.mark.parametrize(
    "select",
    [
        lambda array: array[2:],
        lambda array: array[::-1],
        lambda array: array[1::2, 4:],
        lambda array: array.T,
        lambda array: array.T[::-1, 2:],
        lambda array: array[3],
    ],
)
@pytest.mark.parametrize("is_constant", [False, True])
def test_in_place_operation_names_a_region_of_the_view(client, select, is_constant):
    view = select(
        ro.ones((8, 8), int, chunks=2) if is_constant else ro.asarray(np.ones((8, 8), int), chunks=2)
    )
    exponents = np.ones(view.shape, int)
    exponents.flat[3] = -1
    fault = catch_fault(lambda: view.__ipow__(ro.asarray(exponents, chunks=2)))
    region = exponents[fault.tile_slices]
    assert region.size <= 4
    assert (region < 0).any()
    assert fault.indexers is None


@pytest.mark.parametrize(
    "reduce",
    [
        lambda array: ro.apply_gufunc(reduce_series, "(i)->()", array, axis=0, output_dtypes=float),
        lambda array: np.apply_along_axis(reduce_series, 0, array),
    ],
)
def test_core_axis_keeps_its_position(client, cube, reduce):
    array = ro.asarray(cube, chunks=(6, 2, 2))
    assert catch_fault(lambda: reduce(array)).tile_slices == (slice(0, 6), slice(2, 4), slice(4, 6))


@pytest.mark.parametrize("source", ["memory", "zarr"])
@pytest.mark.parametrize("wrap", [lambda data: data, lambda data: data.to_dataset()])
def test_indexers_name_the_dimensions(client, cube, tmp_path, source, wrap):
    field = xr.DataArray(cube, dims=("time", "lat", "lon"), name="t").chunk(time=-1, lat=2, lon=2)
    if source == "zarr":
        field.to_zarr(tmp_path / "field.zarr", consolidated=False)
        field = xr.open_zarr(tmp_path / "field.zarr", consolidated=False).t
    options = {"input_core_dims": [["time"]], "dask": "parallelized", "output_dtypes": [float]}
    with pytest.raises(ValueError, match=r"\[time=0:6, lat=2:4, lon=4:6\]") as caught:
        xr.apply_ufunc(reduce_series, wrap(field), **options)
    fault = ro.get_fault(caught.value)
    assert fault.indexers == {"time": slice(0, 6), "lat": slice(2, 4), "lon": slice(4, 6)}
    assert fault.tile_slices == tuple(fault.indexers.values())
    field[fault.indexers] = 1.0
    assert xr.apply_ufunc(reduce_series, wrap(field), **options).equals(wrap(field.isel(time=0)))


def test_indexers_skip_an_argument_in_memory(client, cube):
    field = xr.DataArray(cube, dims=("time", "lat", "lon")).chunk(time=3, lat=2, lon=2)
    weights = xr.DataArray(np.ones((6, 6)), dims=("lon", "lat"))
    fault = catch_fault(
        lambda: xr.apply_ufunc(
            lambda *tiles: reject_nan(np.multiply(*tiles)),
            weights,
            field,
            dask="parallelized",
            output_dtypes=[float],
        )
    )
    assert fault.indexers == {"time": slice(0, 3), "lat": slice(2, 4), "lon": slice(4, 6)}


def test_map_blocks_and_arithmetic_of_xarray_have_indexers(client, cube):
    field = xr.DataArray(cube, dims=("time", "lat", "lon")).chunk(time=3, lat=2, lon=2).transpose("lon", ...)
    expected = {"lon": slice(4, 6), "time": slice(0, 3), "lat": slice(2, 4)}
    assert catch_fault(lambda: xr.map_blocks(reject_nan, field, template=field)).indexers == expected
    divisor = field.notnull() * 1.0
    with np.errstate(divide="raise"):
        assert catch_fault(lambda: np.log(divisor), FloatingPointError).indexers == expected


def test_failing_arithmetic_on_tiles_across_file_chunks_names_the_tile(client, tmp_path):
    values = np.ones((2048, 1024), int)
    values[600, 900] = -1
    ro.to_zarr(ro.asarray(values, chunks=(256, -1)), tmp_path / "exponents.zarr")
    exponents = ro.from_zarr(tmp_path / "exponents.zarr", chunks=(-1, 64))
    with pytest.raises(ValueError, match="negative integer powers") as caught:
        np.power(2, exponents)
    assert ro.get_fault(caught.value).tile_slices == (slice(0, 2048), slice(896, 960))


@pytest.mark.long_except("True-0.4", "False-20")
@pytest.mark.parametrize("capacity", [20, 2.5, 1.2, 0.4])
@pytest.mark.parametrize("is_transposed", [False, True])
def test_failing_arithmetic_names_the_tile_at_any_capacity(shared_cluster, tmp_path, capacity, is_transposed):
    values = np.abs(VALUES) + 1
    values[9, 13, 7] = 0
    zarr.create_array(tmp_path / "archive", data=values, chunks=(2, 20, 24))
    with connect_with_capacity(shared_cluster, capacity), np.errstate(divide="raise"):
        series = ro.from_zarr(tmp_path / "archive", chunks=SERIES_CHUNKS)
        series, step = (series.T, -1) if is_transposed else (series, 1)
        expected = (slice(0, 24), slice(12, 16), slice(5, 10))[::step]
        assert catch_fault(lambda: np.log(series), FloatingPointError).tile_slices == expected
        fault = catch_fault(lambda: np.log(series, out=series), FloatingPointError)
        assert fault.tile_slices == expected
        np.testing.assert_allclose(np.log(series + 1).sum().compute(), np.log(values + 1).sum())
