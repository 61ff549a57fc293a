"""The functions and methods that programs written for dask.array expect."""

import threading

import numpy as np
import pytest

import reorder as ro
from tests.array_support import assert_same, make_pair, make_values

pytestmark = pytest.mark.usefixtures("client")

NUMPY_CALLS = {
    "block": lambda x: np.block([[x[0], x[1, :, :2]], [np.ones(7)]]),
    "insert_scalar": lambda x: np.insert(x, 2, x[:, 0, 0][:, None].T[0, 0], axis=1),
    "insert_many": lambda x: np.insert(x, [4, 0, 4], x[:3], axis=0),
    "insert_flat": lambda x: np.insert(x, 5, [1, 2, 3]),
    "rollaxis": lambda x: np.rollaxis(x, 0, 3),
    "ediff1d": lambda x: np.ediff1d(x, [1.5], x[0, 0]),
    "apply_over_axes": lambda x: np.apply_over_axes(np.sum, x, [0, -1]),
    "cov": lambda x: np.cov(x[0], fweights=[1, 2, 0, 3, 1], aweights=[0.5, 1, 2, 1, 1]),
    "triu_indices_from": lambda x: np.stack(np.triu_indices_from(x[0], 1)),
    "ravel_multi_index": lambda x: np.ravel_multi_index((x.astype(int), 2), (4, 5), mode="wrap"),
    "fortran_copy": lambda x: x.copy("F").ravel("K"),
    "fortran_cast": lambda x: x.astype("f4", order="F").ravel("A"),
    "outer": lambda x: np.subtract.outer(x[0], x[1, 0]),
    "piecewise": lambda x: np.piecewise(x, [x < 0, x > 1], [np.negative, 5, lambda part: part * 2]),
    "piecewise_single": lambda x: np.piecewise(x[0, 0], x[0, 0] < 0, [lambda part, step: part + step], 3),
    "frompyfunc": lambda x: np.frompyfunc(abs, 1, 1)(x),
}


@pytest.mark.parametrize("name", NUMPY_CALLS)
def test_numpy_function(name):
    values, array = make_pair()
    assert_same(NUMPY_CALLS[name](array), NUMPY_CALLS[name](values), 1e-12)


def test_index_arrays():
    assert_same(ro.indices((3, 5), chunks=2), np.indices((3, 5)))
    assert ro.indices((3, 5), chunks=2).chunks == ((1, 1), (2, 1), (2, 2, 1))
    assert_same(ro.fromfunction(np.hypot, (3, 5), chunks=2), np.fromfunction(np.hypot, (3, 5)))
    assert_same(ro.tri(4, 6, -1, "f4", chunks=3), np.tri(4, 6, -1, "f4"))
    assert_same(np.stack(ro.tril_indices(4, 1, 6, chunks=3)), np.stack(np.tril_indices(4, 1, 6)))
    for count in (1, 8, 9):
        assert_same(ro.fft.fftfreq(count, 0.1, chunks=4), np.fft.fftfreq(count, 0.1))
        assert_same(ro.fft.rfftfreq(count, 0.1, chunks=4), np.fft.rfftfreq(count, 0.1))


@pytest.mark.parametrize("k", [3, -3, 20])
def test_topk(k):
    values, array = make_pair()
    order = np.argsort(-values if k > 0 else values, 1)[:, : abs(k)]
    assert_same(ro.argtopk(array, k, 1), order)
    assert_same(array.topk(k, 1), np.take_along_axis(values, order, 1))


def test_coarsen():
    values, array = make_pair()
    expected = values[:6].reshape(2, 3, 3, 3, 5).max(axis=(1, 3))
    assert_same(ro.coarsen(np.max, array, {0: 3, 1: 3}, trim_excess=True), expected)
    with pytest.raises(ValueError, match="divide shape"):
        ro.coarsen(np.max, array, {0: 3})


def test_vindex_and_blocks():
    values, array = make_pair()
    assert_same(array.vindex[1:, [0, 8], [4, 1]], values[1:, [0, 8], [4, 1]].T)
    array.vindex[:, [0, 8], [4, 1]] = values[:, 0, :2].T
    values[:, [0, 8], [4, 1]] = values[:, 0, :2].copy()
    assert_same(array, values)
    selection = array.blocks[1, [2, 0]]
    assert_same(selection, values[2:4, [8, 0, 1, 2, 3]])
    assert selection.chunks == ((2,), (1, 4), (3, 2))
    assert len(array.blocks.ravel()) == array.npartitions == 24


def test_store_and_to_zarr(tmp_path, monkeypatch):
    monkeypatch.setattr("reorder.array.indexing.storing.SLAB_BYTES", 500)
    values, array = make_pair()
    target, expected = np.zeros((2, 20, 9, 5))
    region = np.s_[12::-2, :]
    with pytest.raises(ValueError, match="does not fit"):
        array.store(target)
    ro.store(array, target, region)
    expected[region] = values
    np.testing.assert_array_equal(target, expected)
    array.to_zarr(tmp_path / "a")
    assert_same(ro.from_zarr(tmp_path / "a"), values)


@pytest.mark.parametrize("lower", [False, True])
def test_solve_triangular_ignores_the_other_triangle(lower):
    matrix, rhs = make_values((6, 6)), make_values((6, 2), seed=1)
    expected = np.linalg.solve((np.tril if lower else np.triu)(matrix), rhs)
    assert_same(ro.linalg.solve_triangular(ro.asarray(matrix, chunks=4), rhs, lower), expected, 1e-9)


def test_svd_compressed_recovers_a_matrix_of_low_rank():
    matrix = make_values((60, 3)) @ make_values((3, 45), seed=1)
    left, values, right = ro.linalg.svd_compressed(ro.asarray(matrix, chunks=20), 3, n_power_iter=1, seed=0)
    assert_same(values, np.linalg.svdvals(matrix)[:3], 1e-9)
    assert_same(left * values @ right, matrix, atol=1e-8)
    assert (right.sum(axis=1) >= 0).all()


def test_sampling():
    generator = ro.random.RandomState(1)
    counts = generator.multinomial(20, [0.5, 0, 0.5], size=(5, 4), chunks=2).compute()
    assert counts.shape == (5, 4, 3)
    assert (counts.sum(axis=-1) == 20).all()
    assert not counts[..., 1].any()
    assert set(generator.choice([4, 5, 6], 200, p=[0.5, 0, 0.5], chunks=30).tolist()) == {4, 6}
    permutation = generator.permutation(ro.arange(50, chunks=7)).tolist()
    assert permutation != sorted(permutation) == list(range(50))
    assert 0.7 < ro.random.wald(1, 5, size=1000, chunks=300).mean() < 1.3


def test_chunks_of_map_overlap_include_the_halo():
    array = ro.arange(6.0, chunks=np.ceil(2.5))
    for boundary, sizes in ((0, 5), ("none", (4, 4))):
        stacked = array.map_overlap(lambda x: np.stack([x, x]), 1, boundary, new_axis=0, chunks=(2, sizes))
        assert_same(stacked, [np.arange(6.0)] * 2)
    with pytest.raises(ValueError, match="cannot be represented"):
        ro.arange(6, chunks=3).map_overlap(abs, 1, 0.5)


def test_balanced_rechunk_has_no_short_tile():
    assert ro.zeros((220, 7, 0)).rechunk((100, 3, 1), balance=True).chunks == ((110, 110), (4, 3), (0,))


def test_store_holds_the_lock_while_it_writes():
    lock, states = threading.Lock(), []

    class Target:
        shape = (4,)

        def __setitem__(self, key, values):
            states.append(lock.locked())

    ro.store(ro.arange(4), Target(), lock=lock)
    assert states == [True]


def test_map_overlap_splits_at_the_bounds_of_every_operand():
    first, second = ro.ones(12, chunks=((8, 4),)), ro.ones(12, chunks=((4, 8),))
    lengths = ro.map_overlap(
        lambda tile, _: np.array([len(tile)]), first, second, depth=1, boundary=0, trim=False, chunks=(1,)
    )
    assert lengths.tolist() == [6, 6, 6]
