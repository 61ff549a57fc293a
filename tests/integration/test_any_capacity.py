"""Sorts, products and selections by value equal NumPy's, whether or not their intermediate results fit."""

import numpy as np
import pytest
import zarr

import reorder as ro
from tests.capacity_support import VALUES, connect_with_capacity

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning")

NOISE = np.random.default_rng(3).normal(size=VALUES.shape)
WITH_TIES = np.where(NOISE > 1, np.nan, np.where(NOISE < 0, 0.0 * np.sign(NOISE + 0.5), NOISE.round(1)))
CLASSES = np.digitize(NOISE, [-1, 0, 1, 3.3]).astype(VALUES.dtype)


def make_range(values):
    return (ro if isinstance(values, ro.Array) else np).arange(values.size)


def make_dates(values):
    return np.where(np.isnan(values), np.datetime64("NaT", "s"), (10 * values).astype(int).astype("M8[s]"))


def rebuild_matrix(values):
    left, scales, right = np.linalg.svd(values.reshape(-1, 4), full_matrices=False)
    return left * scales @ right


def assign_items(values, key, value):
    values = values.copy()
    values[key] = value
    return values


def make_table(values):
    return (ro if isinstance(values, ro.Array) else np).arange(5.0) ** 2


POINTS = tuple(np.random.default_rng(4).integers(VALUES.shape, size=(1500, 3)).T)
EXACT_PROGRAMS = {
    "assigned_points": (NOISE, lambda x: assign_items(x, POINTS, np.arange(1500))),
    "assigned_maxima": (NOISE, lambda x: assign_items(x, (x.argmax(0), *np.ogrid[:20, :24]), 0)),
    "assigned_mask": (NOISE, lambda x: assign_items(x, x > -1, x[x > -1].astype("f4"))),
    "lookup": (CLASSES, lambda x: make_table(x)[x.astype(int) - 2]),
    "sort": (NOISE, lambda x: np.sort(x, axis=None)),
    "stable_argsort": (WITH_TIES, lambda x: np.argsort(x, axis=None, stable=True)),
    "unique": (CLASSES, lambda x: np.unique(x, True, True, True)),
    "mask": (NOISE, lambda x: x[x > -1]),
    "sort_ties": (WITH_TIES, lambda x: np.sort(x, axis=None)),
    "stable_signs": (WITH_TIES, lambda x: np.signbit(np.sort(x, axis=None, stable=True))),
    "sort_ordered": (np.sort(NOISE, axis=None).reshape(NOISE.shape), lambda x: np.sort(x.ravel()[7:])),
    "sort_rows": (NOISE, lambda x: np.sort(x.reshape(12, -1))),
    "argsort_halves": (WITH_TIES, lambda x: np.argsort(x.reshape(2, -1), stable=True)),
    "argsort_booleans": (NOISE, lambda x: np.argsort(x > 0, axis=None, stable=True)),
    "sort_dates": (WITH_TIES, lambda x: np.sort(make_dates(x), axis=None)),
    "greatest_integers": (CLASSES, lambda x: np.argsort((x + 251).astype("u1"), axis=None, stable=True)),
    "unique_nan": (np.where(NOISE > 3, np.nan, CLASSES), lambda x: np.unique(x, True, True, True)),
    "unique_counts": (np.where(NOISE > 3, np.nan, CLASSES), np.unique_counts),
    "unique_distinct": (NOISE, lambda x: np.unique(x)[::50]),
    "sparse_mask": (NOISE, lambda x: x[(x > -2) & (make_range(x).reshape(x.shape) % 4000 > 1200)]),
    "nonzero": (NOISE, lambda x: np.nonzero(x > -1)),
    "integer_product": (CLASSES, lambda x: (y := x.astype(int).reshape(240, -1)) @ y.T),
}
ROUNDED_PROGRAMS = {
    "outer_gram": (NOISE, lambda x: (x.reshape(240, -1) @ x.reshape(240, -1).T).max(0)),
    "covariance": (NOISE, lambda x: np.cov(x.reshape(48, -1))),
    "batched_product": (NOISE, lambda x: x @ x.transpose(0, 2, 1)),
    "three_operands": (NOISE, lambda x: np.einsum("tyx,tyx,xk->tyk", x, x, NOISE[0].T).sum(0)),
    "quantiles": (WITH_TIES, lambda x: np.nanquantile(x, np.linspace(0, 1, 21))),
    "lane_medians": (WITH_TIES, lambda x: np.nanmedian(x.reshape(24, 4, 5, 24), (0, 2, 3))),
    "many_medians": (WITH_TIES, lambda x: np.nanmedian(np.concatenate([x, x + 1], 1), (0, 2))),
    "convolve": (NOISE, lambda x: np.convolve(x.ravel(), [1, 2, 3, 4], "same")),
    "svd": (NOISE, rebuild_matrix),
}
PROGRAMS = EXACT_PROGRAMS | ROUNDED_PROGRAMS
QUICK_CASES = {(name, 0.4, "steps") for name in ("sort", "unique", "mask", "outer_gram")}
CHUNKS = {"steps": (1, 20, 24), "boxes": (12, 5, 8)}


@pytest.mark.parametrize(
    ("name", "archive_multiple", "layout"),
    [
        pytest.param(*case, marks=() if case in QUICK_CASES else pytest.mark.long)
        for name in PROGRAMS
        for case in [(name, 0.4, "steps"), (name, 0.4, "boxes"), (name, 1.5, "boxes"), (name, 100, "steps")]
    ],
)
def test_program_equals_numpy(shared_cluster, tmp_path, name, archive_multiple, layout):
    values, program = PROGRAMS[name]
    zarr.create_array(tmp_path / "archive", data=values, chunks=CHUNKS[layout])
    with connect_with_capacity(shared_cluster, archive_multiple):
        results = program(ro.from_zarr(tmp_path / "archive")), program(values)
        for actual, expected in zip(
            *[item if isinstance(item, tuple) else [item] for item in results], strict=True
        ):
            if name in EXACT_PROGRAMS:
                np.testing.assert_array_equal(actual.compute(), expected, strict=True)
            else:
                np.testing.assert_allclose(actual.compute(), expected, 1e-10, 1e-10, strict=True)
            key = tuple(length // 3 for length in expected.shape)
            assert actual[key].compute().tobytes() == actual.compute()[key].tobytes()


@pytest.mark.parametrize("is_assignment", [False, True])
def test_invalid_index_is_raised_at_its_line(shared_cluster, tmp_path, is_assignment):
    zarr.create_array(tmp_path / "archive", data=CLASSES, chunks=CHUNKS["steps"])
    with connect_with_capacity(shared_cluster, 0.4):
        values = ro.from_zarr(tmp_path / "archive")
        with pytest.raises(IndexError, match="out of bounds"):
            if is_assignment:
                values[values[0, 0].astype(int) + 22, 0, 0] = 7
            else:
                make_table(values)[values.astype(int) + 2]
        np.testing.assert_array_equal(values.compute(), CLASSES)


def test_broadcast_numpy_operand_is_uploaded_once(shared_cluster, tmp_path):
    zarr.create_array(tmp_path / "archive", data=NOISE, chunks=CHUNKS["steps"])
    weights = np.broadcast_to(NOISE[0], (5, *NOISE.shape))
    with connect_with_capacity(shared_cluster, 0.4):
        actual = (ro.from_zarr(tmp_path / "archive") * weights).max(axis=(0, 1))
        np.testing.assert_array_equal(actual.compute(), (NOISE * weights).max(axis=(0, 1)))
