"""Creation, conversion, ufuncs and other elementwise functions, against NumPy."""

import copy
import operator
import pickle
import warnings

import numpy as np
import pytest
from numpy.lib.stride_tricks import sliding_window_view

import reorder as ro
from tests.array_support import assert_same, count_launches, get_stored_bytes, make_pair, make_values

pytestmark = pytest.mark.usefixtures("client")


@pytest.mark.parametrize(
    ("name", "arguments"),
    [
        ("zeros", ((5, 3), "i2")),
        ("ones", (7, bool)),
        ("full", ((4, 3), 2.5)),
        ("full", ((4, 3), [1, 2, 3], "f4")),
        ("zeros", ((0, 3),)),
        ("ones", ((),)),
        ("arange", (11,)),
        ("arange", (10, -7, -3, "i1")),
        ("arange", (0.1, 2.05, 0.1)),
        ("arange", (1, 3, 0.1, "f4")),
        ("arange", (0, 5, 0.5, int)),
        ("arange", (5, 5)),
        ("arange", (np.datetime64("2000-01-01"), np.datetime64("2000-01-09"))),
        ("linspace", (0.3, 7, 13)),
        ("linspace", (-5, 5, 9, False, False, int)),
        ("linspace", (2, 2, 5)),
        ("eye", (5, 7, 2, "f4")),
    ],
    ids=str,
)
def test_creation(name, arguments):
    assert_same(getattr(ro, name)(*arguments, chunks=2), getattr(np, name)(*arguments))


def test_constants_take_no_memory_until_written(client):
    array = ro.zeros((10**6, 10**6), chunks=1000)
    ones = np.ones_like(array, np.int8)
    assert (ones.chunksize, ones[5, 5:7].tolist(), get_stored_bytes(client)) == ((1000, 1000), [1, 1], 0)
    small = ro.full((4, 4), 7, chunks=2)
    small[1, 1:3] = 0
    assert small.sum().item() == 98


@pytest.mark.parametrize("size", [6, 100_000])
def test_numpy_operands_are_captured_by_value(size):
    values = np.arange(float(size))
    array = ro.asarray(values, chunks=size // 3)
    total = array + values
    values[:] = -1
    assert_same(total, 2 * np.arange(float(size)))


@pytest.mark.long_except("float32", "uint8")
@pytest.mark.parametrize("dtype", [bool, np.uint8, np.int64, np.float32, np.complex64])
def test_operators_promote_like_numpy(dtype):
    expected, array = make_pair(dtype=dtype)
    row, column = make_values(5, np.float64), make_values((9, 1), np.int16)
    operands = [(2, 2), (2.5, 2.5), (1j, 1j), (True, True), (np.float64(3), np.float64(3)), (row, row)]
    operands += [(column, ro.asarray(column, chunks=5)), (expected[::-1], array[::-1])]
    for function in (operator.add, operator.mul, operator.lt):
        for value, operand in operands:
            assert_same(
                function(array, operand), function(expected, value), rtol=1e-6, context=(function, value)
            )
    assert_same(row - array, row - expected)


def test_ufunc_keywords_and_several_outputs():
    expected, array = make_pair()
    results = []
    for x in (expected, array):
        target, mask = np.ones_like(x, np.float32), x[0] > 0
        assert np.add(x, 1, out=target, where=mask) is target
        quotient, remainder = divmod(x, 3)
        mantissa, exponent = np.frexp(x)
        np.modf(x, out=(quotient[::-1], None))
        np.multiply(x[0], 2, out=remainder)
        np.add(x[1:], x[:-1], out=x[:-1])
        rounded = np.negative(x, out=np.zeros_like(x, int), casting="unsafe")
        results.append(
            [target, quotient, remainder, mantissa, exponent, x, rounded, np.add(x, 1, dtype="f4")]
        )
    for result, reference in zip(results[1], results[0], strict=True):
        assert_same(result, reference)


@pytest.mark.parametrize(
    "function",
    [
        lambda x: np.where(x > 0, x, 0),
        lambda x: np.where(x[0] > 0, np.arange(5), x),
        lambda x: np.where(x > 0, "yes", "no"),
        lambda x: np.clip(x, -1, x[0]),
        lambda x: x.clip(max=2),
        lambda x: np.clip(x, 0.5, None),
        lambda x: x.round(1),
        lambda x: x.astype(np.int16) ** 2,
        lambda x: x.astype(str),
        lambda x: (x * 1j + 1).conj().imag,
        lambda x: x.astype(int).astype("M8[D]") - np.datetime64("1970-03-01"),
        lambda x: abs(-x) // 2 % 3,
        lambda x: ~(x > 0) | (x < -5) ^ True,
        lambda x: x[:0] + 1,
        lambda x: x[0, 0, 0] * x[1, 1, 1],
        lambda x: x == "text",
        copy.deepcopy,
    ],
)
def test_elementwise_functions(function):
    expected, array = make_pair(dtype=np.float32)
    assert_same(function(array), function(expected))


def test_argument_errors_are_raised_before_any_launch(client):
    _, array = make_pair(dtype=np.int8)
    launch_count = count_launches(client)
    for error_type, function in [
        (ValueError, lambda: array + np.ones(4)),
        (ValueError, lambda: operator.iadd(array[0], array)),
        (TypeError, lambda: operator.iadd(array, 0.5)),
        (TypeError, lambda: array & 1.5),
        (TypeError, lambda: np.add(array, 1, out=np.empty(array.shape))),
        (OverflowError, lambda: array + 1000),
        (TypeError, lambda: array.astype(bool, casting="safe")),
        (ValueError, lambda: array.reshape(4, -1)),
        (np.exceptions.AxisError, lambda: array.sum(3)),
        (ValueError, lambda: ro.zeros(5, chunks=(2, 2))),
        (ValueError, lambda: bool(array)),
        (TypeError, lambda: operator.index(array)),
    ]:
        with pytest.raises(error_type):
            function()
    assert count_launches(client) == launch_count


def test_failing_integer_power_leaves_its_target_unchanged():
    expected, array = make_pair((8, 8), 2, np.int64)
    exponents = ro.ones((8, 8), int, chunks=2)
    exponents[5, 2] = -1
    with pytest.raises(ValueError, match="negative integer powers") as caught:
        array **= exponents
    assert ro.get_fault(caught.value).tile_index == (2, 1)
    assert_same(array, expected)


def test_conversion_to_numpy(client):
    expected, array = make_pair()
    assert not np.asarray(array).flags.writeable
    assert np.array(array).flags.writeable and array.compute().flags.writeable
    assert (float(array[1, 2, 3]), array.item(7), len(array)) == (expected[1, 2, 3], expected.item(7), 7)
    assert f"{array[0, 0, 0]:.2f}" == f"{expected[0, 0, 0]:.2f}"
    assert not hasattr(array, "__array_namespace__") and not hasattr(array, "__dask_graph__")
    np.testing.assert_array_equal(pickle.loads(pickle.dumps(array)), expected, strict=True)
    with pytest.raises(TypeError, match="captured by a task function"):
        array.map_blocks(lambda tile: tile + array.size)
    with pytest.raises(TypeError, match="packbits is not implemented"):
        np.packbits(array)
    client.max_gather_bytes = 100
    with pytest.raises(MemoryError, match=r"client\.max_gather_bytes"):
        np.asarray(array)


@pytest.mark.parametrize("dtype", [object, np.dtypes.StringDType()], ids=str)
def test_python_objects_stay_in_the_driver(client, dtype):
    expected = np.array([["a", "bb", "c"], ["dd", "e", "ff"]], dtype)
    array = ro.asarray(expected, chunks=(1, 2))
    for x in (expected, array):
        x.T[1:, 0] = ["x", "y"]
    assert get_stored_bytes(client) == 0
    for function in [
        lambda x: x[::-1, 1:].reshape(-1),
        lambda x: x[:, [2, 0]],
        lambda x: x[[0, 1], [2, 0]],
        lambda x: x[x == "e"],
        lambda x: x + x,
        lambda x: np.concatenate([x, x], 1),
        lambda x: x.max(0),
        lambda x: x.astype("U2"),
    ]:
        assert_same(function(array), function(expected))
    assert_same(array.rechunk(1).map_blocks(lambda tile: tile == "e"), expected == "e")


def test_results_over_sliding_windows_are_not_materialized(client):
    expected, array = make_pair((400, 30), (1, 30), np.float32)
    expected[::7] = array[::7] = np.nan
    stored_bytes = get_stored_bytes(client)
    results = []
    for x in (expected, array):
        windows = sliding_window_view(x, 100, 0)
        weighted = np.where(np.isnan(windows), np.zeros_like(windows), windows) * np.linspace(0, 1, 100)
        results.append((weighted.sum(-1), np.nanmean(windows, -1), weighted.T.max(0)))
    array += 1
    assert get_stored_bytes(client) < 8 * stored_bytes
    for result, reference in zip(results[1], results[0], strict=True):
        assert_same(result, reference, atol=1e-4)


def test_floating_point_errors_over_sliding_windows_are_raised_at_their_line():
    windows = sliding_window_view(ro.arange(2000.0, chunks=100), 100)
    with np.errstate(divide="raise"), pytest.raises(FloatingPointError):
        1 / windows
    with warnings.catch_warnings(action="error"), pytest.raises(RuntimeWarning):
        1 / windows
    with np.errstate(divide="ignore"):
        reciprocals = 1 / windows
    with np.errstate(all="raise"):
        assert reciprocals.max().item() == np.inf


def test_random_values_depend_only_on_the_seed_and_the_tile():
    def draw(shape):
        generator = ro.random.default_rng(7)
        return [generator.normal(3, 2, shape, chunks=(10, 20)).compute() for _ in range(2)]

    (first, second), (larger, _) = draw((50, 60)), draw((500, 60))
    np.testing.assert_array_equal(first, larger[:50])
    assert len(np.unique([first, second])) == 6000
    assert abs(larger.mean() - 3) < 0.05 and abs(larger.std() - 2) < 0.05


def test_random_parameters():
    ro.random.seed(0)
    lows = ro.arange(0, 400, 10, chunks=7)
    values = ro.random.integers(lows, lows + 3, size=(30, 40), dtype=np.int16, chunks=8)
    assert values.dtype == np.int16
    assert set((values - lows).compute().ravel()) == {0, 1, 2}
    assert ro.random.rand(3, 4).shape == (3, 4) and ro.random.random(dtype="f4").dtype == np.float32
    with pytest.raises(ValueError, match="scale"):
        ro.random.normal(0, -1, 10)
    with pytest.raises(ValueError, match="scale") as caught:
        ro.random.normal(0, 200 - lows)
    assert ro.get_fault(caught.value).tile_index == (3,)
