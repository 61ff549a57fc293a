"""Reductions, against NumPy."""

import warnings

import numpy as np
import pytest

import reorder as ro
from tests.array_support import assert_same, count_launches, make_pair, make_values

pytestmark = pytest.mark.usefixtures("client")

PLAIN_FUNCTIONS = [np.sum, np.prod, np.min, np.max, np.mean, np.var, np.std, np.argmin, np.argmax]
NAN_FUNCTIONS = [getattr(np, f"nan{function.__name__}") for function in PLAIN_FUNCTIONS]
FUNCTIONS = [*PLAIN_FUNCTIONS, *NAN_FUNCTIONS, np.any, np.all, np.count_nonzero]


def get_name(function):
    return function.__name__


@pytest.mark.long_except("any", "argmax", "count_nonzero", "max", "mean", "nanmin", "nanstd", "prod", "sum")
@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize("function", FUNCTIONS, ids=get_name)
def test_axes_and_dtypes(function):
    axes = [None, 0, -1] if "arg" in function.__name__ else [None, 0, -1, (0, 2), ()]
    results = []
    for dtype in (bool, np.int8, np.float16, np.float32, np.complex128):
        expected = make_values((7, 9, 5), dtype)
        if expected.dtype.kind in "fc":
            expected = np.tanh(expected.real / 20) + np.ones_like(expected)
            expected[2, 3, :2] = expected[5, 1:4, 4] = np.nan
        array = ro.asarray(expected, chunks=(2, 4, 3))
        for index, axis in enumerate(axes):
            if axis == () and function in (np.nanvar, np.nanstd):
                continue
            options = {"axis": axis, "keepdims": index % 2 == 1}
            results.append((function(array, **options), function(expected, **options), (dtype, axis)))
    for result, reference, (dtype, axis) in results:
        assert_same(result, reference, rtol=0.05 if dtype == np.float16 else 1e-4, context=(dtype, axis))


@pytest.mark.parametrize(
    "function",
    [
        lambda x: x.sum(0, np.float32),
        lambda x: x.sum(1, initial=5, where=x > 0),
        lambda x: x.max((0, 1), initial=12, where=np.arange(5) > 1),
        lambda x: x.mean(0, where=x[:, :1] < 15),
        lambda x: x.astype(int).mean(0, int),
        lambda x: x.std(1, ddof=1),
        lambda x: np.nanvar(x, 0, correction=2),
        lambda x: x.sum(0, out=np.zeros_like(x[0])),
        lambda x: np.add.reduce(x),
        lambda x: np.bitwise_xor.reduce(x.astype(int), None),
        lambda x: np.subtract.reduce(x, 1),
        lambda x: np.average(x, 1, np.arange(9)),
        lambda x: np.average(x, (2, 0), abs(x[:, 0].T), returned=True)[1],
        lambda x: np.average(x, weights=abs(x), keepdims=True),
        lambda x: x[:0].sum(0),
        lambda x: x[:0].max(1),
        lambda x: x[0, 0, 0].std(),
        lambda x: (x > 100).argmax(),
        lambda x: x.T[::-1].argmin(),
        lambda x: x.reshape(7, 3, 15).mean(1),
        lambda x: x.astype(int).astype("M8[s]").max(0),
        lambda x: x.astype(int).astype("m8[s]").mean((0, 1)),
        lambda x: x.astype(int).astype("m8[s]").sum(0),
    ],
)
def test_options(function):
    expected, array = make_pair()
    assert_same(function(array), function(expected), rtol=1e-5)


@pytest.mark.parametrize("function", [np.nanmean, np.nanstd, np.nanargmax, np.nansum], ids=get_name)
def test_blocks_larger_than_a_strip(function):
    expected = make_values((30, 8, 5000))
    expected[3:9, :, ::3] = np.nan
    for chunks in (-1, (16, 8, 5000)):
        array = ro.asarray(expected, chunks=chunks)
        for axis in (None, 0, 1, 2):
            with warnings.catch_warnings(action="ignore"):
                values, reference = (array, expected) if axis != 1 else (array[9:], expected[9:])
                assert_same(function(values, axis), function(reference, axis), atol=1e-8, context=axis)


def test_many_blocks_merge_through_a_tree(monkeypatch):
    monkeypatch.setattr("reorder.array.core.partial_results.MAX_FAN_IN", 2)
    monkeypatch.setattr("reorder.array.core.partial_results.MIN_MERGE_ELEMENTS", 1)
    for chunks in [(1, 9, 5), (3, 5, 5), (2, 2, 2)]:
        expected, array = make_pair((12, 9, 5), chunks)
        for axis in (None, 0, 1):
            assert_same(array.var(axis), expected.var(axis), rtol=1e-12)
            assert_same(array.argmax(axis), expected.argmax(axis))
        assert array.sum(0).chunks == array.chunks[1:]


@pytest.mark.parametrize(("dtype", "offset", "rtol"), [(np.float32, 1e4, 1e-5), (np.float64, 1e12, 1e-12)])
def test_variance_is_accurate_despite_a_large_mean(dtype, offset, rtol):
    values = (make_values(60_000) / 100 + offset).astype(dtype)
    exact = np.var(values.astype(np.float64) - offset)
    assert ro.asarray(values, chunks=999).var().item() == pytest.approx(exact, rel=rtol)


@pytest.mark.parametrize("function", [np.nanmean, np.nanmax, np.nanstd, np.nansum], ids=get_name)
def test_only_slices_that_are_entirely_nan_warn(client, function):
    def get_warnings(values):
        with warnings.catch_warnings(record=True, action="always") as records:
            result = np.asarray(function(values, 0))
        return result, {(record.category, str(record.message).rstrip(".")) for record in records}

    expected = make_values((12, 4))
    for row_count in (10, 12):
        expected[:row_count, 1] = np.nan
        result, messages = get_warnings(ro.asarray(expected, chunks=(2, 4)))
        reference, expected_messages = get_warnings(expected)
        np.testing.assert_allclose(result, reference)
        assert messages == expected_messages


def test_errors(client):
    expected, array = make_pair((12, 6), (2, 2))
    array[:, 3] = np.nan
    with pytest.raises(ValueError, match="All-NaN") as caught:
        np.nanargmax(array, 0)
    assert ro.get_fault(caught.value).tile_index[1] == 1
    with pytest.raises(ZeroDivisionError):
        np.average(array, 0, np.tile([1, -1], 6))
    launch_count = count_launches(client)
    for function in (np.max, np.nanmin, np.argmax):
        with pytest.raises(ValueError):
            function(array[:0], 0)
    assert_same(array[:, :3].std(), expected[:, :3].std(), rtol=1e-12)
    assert count_launches(client) == launch_count + 1
