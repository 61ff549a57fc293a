"""Views, indexing and assignment, against NumPy."""

import numpy as np
import pytest
from numpy.lib.stride_tricks import sliding_window_view

import reorder as ro
from tests.array_support import (
    assert_same,
    count_launches,
    distribute_key,
    generate_key,
    get_stored_bytes,
    make_pair,
    make_values,
)
from tests.support import get_next_lineno

pytestmark = pytest.mark.usefixtures("client")


@pytest.fixture(params=["small", "large"])
def size_class(request, client, monkeypatch):
    """Large arrays and masks take other paths than small ones. Lower the thresholds to reach those."""
    if request.param == "large":
        monkeypatch.setattr("reorder.array.indexing.gather.MAX_SMALL_ELEMENTS", 0)
        monkeypatch.setattr("reorder.array.indexing.subscripts.MAX_SMALL_MASK_ELEMENTS", 0)


@pytest.mark.long_except("small-basic", "small-host", "large-distributed")
@pytest.mark.parametrize("kind", ["basic", "host", "distributed"])
def test_random_keys_select_and_assign_like_numpy(kind, size_class):
    generator = np.random.default_rng(len(kind))
    for iteration in range(60):
        chunks = tuple(generator.integers(1, 8, size=3))
        expected, array = make_pair(chunks=chunks, seed=iteration)
        key = generate_key(generator, expected.shape, kind != "basic")
        array_key = distribute_key(generator, key) if kind == "distributed" else key
        assert_same(array[array_key], expected[key], context=(chunks, key))
        shape = expected[key].shape
        value_shape = [shape, (), shape[-1:], tuple(min(1, length) for length in shape)][iteration % 4]
        value = make_values(value_shape, np.float32, seed=100 + iteration)
        array[array_key] = ro.asarray(value, chunks=2) if iteration % 3 else value
        expected[key] = value
        assert_same(array, expected, context=(chunks, key, value_shape))


@pytest.mark.long
@pytest.mark.parametrize(
    "key",
    [
        np.ix_([5, 0, 5], [8, 1], [4, 4, 0]),
        (slice(None), *np.ix_([3, 2], [1, 0, 4])),
        ([1, 2], slice(None), 3),
        (slice(None), 2, [1, 0]),
        (slice(None), [1, 2], ..., [0, 4]),
        ([6, 3, 0, 5, 1, 4, 2, 6, 1],),
        (slice(None), [8, 0, 7, 1, 6, 2, 5, 3, 4]),
        ([],),
        (slice(0, 0), [1, 2], [0, 1]),
        (np.array(3), np.array([1, 2], np.uint8)),
        (True,),
        (slice(None), False),
        (np.arange(7) > 3, [1, 2, 3]),
        (np.zeros((7, 9), bool),),
    ],
    ids=str,
)
def test_special_keys(key, size_class):
    expected, array = make_pair()
    assert_same(array[key], expected[key])
    array[key] = expected[key] = make_values(expected[key].shape, seed=1)
    assert_same(array, expected)


VIEWS = {
    "transpose": lambda x: x.transpose(2, 0, 1)[1:, ::-2],
    "moveaxis": lambda x: np.moveaxis(x, [0, 1], [-1, 0])[2],
    "reshape": lambda x: x.reshape(9, 35)[2:7:2, 3:],
    "ravel": lambda x: x.ravel()[10:300:7],
    "reshape_of_slice": lambda x: x[1:5].reshape(2, 2, -1)[1],
    "reshape_of_strided": lambda x: x[::2, 1:7].reshape(4, 2, 3, 5),
    "fortran_reshape": lambda x: x.T.reshape(45, 7, order="F")[3:],
    "flip": lambda x: np.flip(x, (0, 2))[:3],
    "squeeze": lambda x: np.squeeze(np.expand_dims(x[:, 2:3], (0, 4))),
    "zero_dimensional": lambda x: x[1, 2, 3, ...],
    "real": lambda x: x.real[1:3],
    "imaginary": lambda x: x[::2].imag.T,
    "copy_by_reshape": lambda x: x.T.reshape(-1),
    "copy_by_ravel": lambda x: x[:, 0, 0].ravel(),
    "copy_by_flatten": lambda x: x.flatten(),
    "copy_by_list": lambda x: x[[0, 1]],
    "copy_by_astype": lambda x: x.astype(x.dtype),
    "copy": lambda x: x[1:].copy(),
}


@pytest.mark.parametrize("name", VIEWS)
def test_views_alias_their_base_exactly_where_numpy_does(name):
    expected, array = make_pair(dtype=np.complex128)
    expected_view, view = VIEWS[name](expected), VIEWS[name](array)
    for base, derived in ((expected, expected_view), (array, view)):
        base *= 2
        derived += 1
        derived[...] = np.flip(derived)
    assert_same(view, expected_view)
    assert_same(array, expected)


@pytest.mark.parametrize(
    "make_view",
    [
        lambda x: np.broadcast_to(x[:, :1], (2, 7, 3, 5)),
        lambda x: sliding_window_view(x, (5, 2), (0, 2))[::2],
        lambda x: np.diagonal(x, -2, 0, 2),
        lambda x: x.imag,
    ],
)
def test_read_only_views(make_view):
    expected, array = make_pair()
    expected_view, view = make_view(expected), make_view(array)
    array += 1
    expected += 1
    assert_same(view, expected_view)
    assert not view.flags.writeable
    with pytest.raises(ValueError, match="read-only"):
        view[0] = 1
    with pytest.raises(ValueError, match="read-only"):
        view += 1


def test_views_launch_nothing_and_augmented_assignment_launches_once(client):
    expected, array = make_pair()
    launch_count = count_launches(client)
    repr(array.T[1:, None, ::2].reshape(4, 5, 7))
    array[1:4, ::2] += 1
    assert count_launches(client) == launch_count + 1
    expected[1:4, ::2] += 1
    assert_same(array, expected)


def test_copy_shares_blocks_and_small_slice_does_not_pin_its_base(client):
    _, array = make_pair((64, 64), 8)
    stored_bytes = get_stored_bytes(client)
    duplicate = array.copy()
    assert get_stored_bytes(client) == stored_bytes
    row = array[0].copy()
    del array, duplicate
    assert get_stored_bytes(client) == row.nbytes


def test_integer_index_returns_a_copy():
    array = ro.arange(6, chunks=2)
    array[0], array[5] = array[5], array[0]
    assert array.tolist() == [5, 1, 2, 3, 4, 0]


@pytest.mark.parametrize(
    "key",
    [7, (0, -10), (0, 0, 0, 0), (..., ...), 1.5, [0.5], [7], ([0, 1], [0, 1, 2]), np.ones(6, bool), "name"],
    ids=str,
)
def test_invalid_keys_raise_in_the_driver(client, key):
    _, array = make_pair()
    launch_count = count_launches(client)
    with pytest.raises(IndexError):
        array[key]
    with pytest.raises(IndexError):
        array[key] = 0
    assert count_launches(client) == launch_count
    assert not client.get_faults()


def test_invalid_values_leave_the_target_unchanged():
    expected, array = make_pair(dtype=np.int8)
    for key, value, error_type in [
        (0, np.ones(4), ValueError),
        ([0, 1], np.ones((3, 9, 5)), ValueError),
        (array > 0, np.ones(2), ValueError),
        (0, 1000, OverflowError),
        (0, float("nan"), ValueError),
        (0, "text", ValueError),
        (0, ro.asarray(["1", "2", "x", "4", "5"], chunks=2), ValueError),
    ]:
        with pytest.raises(error_type):
            array[key] = value
    assert_same(array, expected)


def test_distributed_index_out_of_bounds_fails_in_its_tile(size_class):
    expected, array = make_pair()
    rows = ro.asarray([0, 1, 2, 3, 4, 9, 6, 11], chunks=2)
    with pytest.raises(IndexError, match="index 9 is out of bounds for axis 1 with size 9") as selection:
        lineno = get_next_lineno()
        array[:, rows, np.arange(8) % 5]
    with pytest.raises(IndexError, match="index 9 is out of bounds for axis 1 with size 9") as assignment:
        array[0, rows] = -1
    assert ro.get_fault(selection.value).lineno == lineno
    for error in (selection.value, assignment.value):
        assert ro.get_fault(error).tile_slices == (slice(4, 6),)
    assert_same(array, expected)


def test_station_lookup_with_zipf_distributed_locations():
    expected, array = make_pair((40, 90, 100), (40, 16, 16), np.float32)
    generator = np.random.default_rng(0)
    rows, columns = np.unravel_index(generator.permutation(9000)[generator.zipf(1.2, 2000) % 9000], (90, 100))
    assert_same(array[:, rows, columns], expected[:, rows, columns])
    assert_same(array[3:, ro.asarray(rows, chunks=300), columns], expected[3:, rows, columns])
    assert_same(array.T[columns, rows], expected.T[columns, rows])


def test_large_permutation():
    expected, array = make_pair((100_000,), 7000)
    order = np.random.default_rng(0).permutation(100_000)
    assert_same(array[order], expected[order])
    assert_same(array[ro.asarray(order, chunks=9000)], expected[order])
    array[order], expected[order] = array, expected.copy()
    assert_same(array, expected)


@pytest.mark.parametrize("mode", ["raise", "wrap", "clip"])
@pytest.mark.parametrize("axis", [None, 1, -1])
def test_take(axis, mode):
    expected, array = make_pair()
    indices = np.array([[0, -1], [3, 2 if mode == "raise" else 400]])
    for index in (indices, ro.asarray(indices, chunks=1)):
        assert_same(ro.take(array, index, axis, mode=mode), np.take(expected, indices, axis, mode=mode))
    assert_same(array.take(2, axis, mode=mode), expected.take(2, axis, mode=mode))
