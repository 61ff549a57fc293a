"""Built-in kernels run on strips of a large block, with the results and the errors of the whole."""

import numpy as np
import pytest

import reorder as ro
from reorder.primitives.strips import CALL_STRIP_ELEMENTS
from tests.array_support import assert_same

pytestmark = pytest.mark.usefixtures("client")

VALUES = np.random.default_rng(0).random((3, CALL_STRIP_ELEMENTS // 1000 + 7, 1000), "f4")
CALLS = {
    "sort": lambda x: np.sort(x, axis=0),
    "fft": lambda x: np.fft.rfft(x, axis=2),
    "quantile": lambda x: np.quantile(x, [0.0, 0.5], axis=0),
    "searchsorted": lambda x: np.searchsorted(np.linspace(0, 1, 9), x),
    "divmod": lambda x: np.stack(np.divmod(x, x[:, :1] + 1)),
    "gradient": lambda x: np.gradient(x, axis=0),
}


@pytest.mark.parametrize("name", CALLS)
def test_result_equals_numpy(name):
    assert_same(CALLS[name](ro.asarray(VALUES, chunks=-1)), CALLS[name](VALUES), 1e-5)


def test_error_of_the_last_strip_names_its_tile():
    matrices = np.tile(np.eye(2, dtype="f4"), (CALL_STRIP_ELEMENTS, 1, 1))
    matrices[-1] = 0
    with pytest.raises(np.linalg.LinAlgError) as caught:
        np.linalg.inv(ro.asarray(matrices, chunks=(CALL_STRIP_ELEMENTS // 2, 2, 2)))
    assert ro.get_fault(caught.value).tile_slices[0] == slice(CALL_STRIP_ELEMENTS // 2, CALL_STRIP_ELEMENTS)


def test_reduction_with_many_results_per_block():
    values = np.concatenate([VALUES, VALUES], axis=2)
    values[0, -1, -1] = np.nan
    assert_same(np.nanmean(ro.asarray(values, chunks=-1), axis=0), np.nanmean(values, axis=0), 1e-5)


def test_station_series_are_extracted_where_the_time_steps_are_stored():
    array, key = ro.asarray(VALUES, chunks=(1, -1, -1)), (slice(None), [0, 500, 7], [999, 0, 7])
    stations = array[key]
    assert_same(stations, VALUES[key])
    assert stations.get_expression().version.placement == array.get_expression().version.placement


@pytest.mark.usefixtures("client")
@pytest.mark.parametrize("method", ["normal", "gamma", "poisson"])
def test_large_tile_is_drawn_in_strips_from_one_stream(method):
    parameter, shape = np.linspace(1, 30, 1000), VALUES.shape
    key = ro.random.default_rng(1).get_seed_sequence().generate_state(2, np.uint64)
    expected = getattr(np.random.Generator(np.random.Philox(key=key)), method)(parameter, size=shape)
    actual = getattr(ro.random.default_rng(1), method)(parameter, size=shape, chunks=-1)
    np.testing.assert_array_equal(actual.compute(), expected)
