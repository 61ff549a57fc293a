"""The SVD of a matrix that is larger than a block, and too square for TSQR."""

import numpy as np
import pytest

import reorder as ro

ROW_COUNT, COLUMN_COUNT = 160, 40


@pytest.fixture(scope="module")
def client():
    with (
        ro.LocalCluster(nodes=2, executors_per_node=2) as cluster,
        ro.connect(cluster, min_block_elements=1, max_block_elements=2000) as client,
    ):
        yield client


def make_matrix(values):
    generator = np.random.default_rng(0)
    left = np.linalg.qr(generator.standard_normal((ROW_COUNT, COLUMN_COUNT))).Q
    return left * values @ np.linalg.qr(generator.standard_normal((COLUMN_COUNT, COLUMN_COUNT))).Q


RED_NOISE = make_matrix(1 / np.arange(1, COLUMN_COUNT + 1) ** 2)
MATRICES = {
    "anomalies": RED_NOISE - RED_NOISE.mean(axis=1, keepdims=True),
    "graded": make_matrix(np.logspace(0, -18, COLUMN_COUNT)),
    "graded_float32": make_matrix(np.logspace(0, -9, COLUMN_COUNT)).astype(np.float32),
    "rank_one": np.ones((ROW_COUNT, COLUMN_COUNT), np.int16),
    "zero_columns": RED_NOISE * (np.arange(COLUMN_COUNT) % 3 == 0),
    "diagonal": np.eye(ROW_COUNT, COLUMN_COUNT) * (np.arange(COLUMN_COUNT) % 2),
    "zero": np.zeros((ROW_COUNT, COLUMN_COUNT), np.float32),
    "huge": RED_NOISE * 1e300,
    "tiny": RED_NOISE * 1e-300,
    "wide_complex": (RED_NOISE + 1j * RED_NOISE[::-1]).T,
    "complex_rank_one": np.full((ROW_COUNT, COLUMN_COUNT), 1 + 2j, np.complex64),
}


@pytest.mark.parametrize("name", MATRICES)
def test_factors_are_orthonormal_and_reproduce_the_matrix(client, name):
    matrix = MATRICES[name]
    expected = np.linalg.svd(matrix, full_matrices=False)
    actual = np.linalg.svd(ro.asarray(matrix, chunks=16), full_matrices=False)
    assert [(part.shape, part.dtype) for part in actual] == [(part.shape, part.dtype) for part in expected]
    left, values, right = map(np.asarray, actual)
    tolerance = 2e-6 if values.dtype == np.float32 else 2e-12
    np.testing.assert_allclose(values, expected.S, rtol=0, atol=tolerance * expected.S[0])
    np.testing.assert_allclose(left * values @ right, matrix, rtol=0, atol=tolerance * expected.S[0])
    for gram_matrix in (left.conj().T @ left, right @ right.conj().T):
        np.testing.assert_allclose(gram_matrix, np.eye(COLUMN_COUNT), atol=tolerance)
    assert (np.diff(values) <= 0).all()


@pytest.mark.parametrize("repeat_count", [1, 10])
def test_matrix_may_exceed_the_size_limit_of_a_task(client, monkeypatch, repeat_count):
    matrix = np.tile(RED_NOISE, (repeat_count, 1))
    monkeypatch.setattr(client, "max_gather_bytes", 8 * COLUMN_COUNT**2)
    values = np.linalg.svdvals(ro.asarray(matrix))
    np.testing.assert_allclose(values, np.linalg.svdvals(matrix), rtol=1e-9)


def test_least_squares_finds_the_rank_of_a_deficient_matrix(client):
    matrix, rhs = MATRICES["anomalies"], np.arange(ROW_COUNT, dtype=float)
    solution, _, rank, _ = np.linalg.lstsq(ro.asarray(matrix), rhs)
    assert rank == COLUMN_COUNT - 1
    np.testing.assert_allclose(solution, np.linalg.lstsq(matrix, rhs)[0], rtol=1e-7)


@pytest.mark.parametrize("value", [np.nan, np.inf])
def test_value_that_is_not_finite_raises(client, value):
    matrix = ro.asarray(RED_NOISE)
    matrix[3, 5] = value
    with pytest.raises(np.linalg.LinAlgError, match=f"contains {value}"):
        np.linalg.svd(matrix, full_matrices=False)


@pytest.mark.parametrize(
    "function",
    [
        lambda matrix: np.linalg.svd(matrix, compute_uv=False),
        lambda matrix: np.linalg.norm(matrix, 2),
        lambda matrix: np.linalg.lstsq(matrix, np.ones(len(matrix)), rcond=1e-6)[0],
    ],
    ids=["svd", "norm", "lstsq"],
)
def test_products_of_the_decomposition_may_underflow(client, function):
    kernel = np.exp(-((np.linspace(0, 24, 120)[:, None] - np.linspace(0, 24, 50)) ** 2))
    with np.errstate(all="raise"):
        actual = np.asarray(function(ro.asarray(kernel, chunks=(40, 50))))
        np.testing.assert_allclose(actual, function(kernel), rtol=1e-6, atol=1e-9)
