"""fault.tile_slices and fault.indexers select the failing region of the array that the user passed."""

import numpy as np
import pytest

import reorder as ro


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
def test_in_place_operation_names_a_region_of_the_view(client, select):
    view = select(ro.asarray(np.ones((8, 8), int), chunks=2))
    exponents = np.ones(view.shape, int)
    exponents.flat[1] = -1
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
