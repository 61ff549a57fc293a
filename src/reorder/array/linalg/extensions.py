"""The functions of dask.array.linalg that numpy.linalg lacks."""

from typing import Any

import numpy as np

from reorder.array.core.array import Array
from reorder.array.core.creation import asarray
from reorder.array.linalg.functions import qr, solve, svd

MIN_SUBSPACE_SIZE = 20


def solve_triangular(a: Any, b: Any, lower: bool = False) -> Array:
    """Solve a @ x = b, using only the upper or the lower triangle of the matrix a."""
    matrix, rhs = asarray(a), asarray(b)
    if matrix.ndim != 2:
        raise ValueError(f"a must be a matrix, but has shape={matrix.shape}")
    # The LU decomposition of an upper triangle exchanges no rows, so it amounts to back substitution.
    return solve(np.triu(matrix[::-1, ::-1]), rhs[::-1])[::-1] if lower else solve(np.triu(matrix), rhs)


def svd_compressed(
    a: Any,
    k: int,
    iterator: str = "power",
    n_power_iter: int = 0,
    n_oversamples: int = 10,
    seed: Any = None,
    compute: bool = False,
    coerce_signs: bool = True,
) -> tuple[Array, Array, Array]:
    """Return (u, s, vh) for the k largest singular values, from a random projection of the matrix a.

    Each of n_power_iter iterations improves the accuracy, and is normalized whichever iterator is named.
    With coerce_signs, each row of vh has a non-negative sum. compute has no effect: every step runs at once.
    """
    matrix = asarray(a)
    if matrix.ndim != 2 or k < 1 or iterator not in ("power", "QR"):
        raise ValueError(
            f"svd_compressed needs a matrix, a positive k and the iterator 'power' or 'QR', but "
            f"shape={matrix.shape}, k={k} and iterator={iterator!r}"
        )
    size = min(max(MIN_SUBSPACE_SIZE, k + n_oversamples), *matrix.shape)
    dtype = np.float32 if matrix.dtype.char in "fF" else np.float64
    generator = np.random.default_rng(
        seed.get_seed_sequence() if hasattr(seed, "get_seed_sequence") else seed
    )
    basis = qr(matrix @ generator.standard_normal((matrix.shape[1], size), dtype))[0]
    for _ in range(n_power_iter):
        basis = qr(matrix @ qr((basis.conj().T @ matrix).conj().T)[0])[0]
    left, values, right = svd(basis.conj().T @ matrix, full_matrices=False)
    left, right = basis @ left[:, :k], right[:k]
    if coerce_signs:
        signs = np.where(right.sum(axis=1).real < 0, dtype(-1), dtype(1))
        left, right = left * signs, right * signs[:, None]
    return left, values[:k], right
