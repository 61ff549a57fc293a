"""The singular value decomposition of one large matrix that has too many columns for TSQR.

The eigenvectors of the Gram matrix are the right singular vectors, but squaring loses the small singular
values. So each round accepts only the large ones, and the next round decomposes the remainder. All products
are distributed, and no single task holds more than a Gram matrix. See journal/decisions/gram-svd.md.
"""

from typing import Any

import numpy as np

from reorder.array.core.array import Array
from reorder.array.core.core_axes import check_task_size, is_long_axis
from reorder.array.core.creation import asarray
from reorder.array.random import default_rng

MIN_ASPECT_RATIO = 2

MIN_ACCEPTED_RATIOS = {np.dtype(np.float32): 1e-4, np.dtype(np.float64): 2e-2}
"""Of a singular value to the largest of its round. Left vectors are orthogonal to about 2e-16 / ratio**2."""

NULL_BASIS_SEED = 0x9E3779B97F4A7C15


def is_large_and_tall(matrix: Array) -> bool:
    return (
        matrix.ndim == 2
        and is_long_axis(matrix, matrix.size)
        and matrix.shape[0] >= MIN_ASPECT_RATIO * matrix.shape[1]
    )


def _remove_span(columns: Any, bases: list[Any]) -> Any:
    for basis in bases * 2:  # The second projection removes the rounding errors of the first.
        columns = columns - basis @ (basis.conj().T @ columns)
    return columns


def _decompose_gram_matrix(columns: Any) -> tuple[Any, Any]:
    """Return the singular values in descending order, as a NumPy array, and the right vectors as columns."""
    squares, vectors = np.linalg.eigh(columns.conj().T @ columns)
    return np.sqrt(np.asarray(squares)[::-1].clip(0)), vectors[:, ::-1]


@np.errstate(under="ignore")  # As in LAPACK. The products underflow where the matrix does not.
def decompose_by_gram_matrices(matrix: Array, dtype: np.dtype[Any]) -> tuple[Array, Array, Array]:
    """Return the reduced decomposition (u, s, vh) of matrix in dtype. This waits for the singular values."""
    work_dtype, real_dtype = np.result_type(dtype, np.float64), np.finfo(dtype).dtype
    check_task_size(matrix.session, "the decomposition", matrix.shape[1] ** 2 * work_dtype.itemsize)
    scale = float(abs(matrix.astype(dtype, copy=False)).max()) or 1.0
    if not np.isfinite(scale):
        raise np.linalg.LinAlgError(f"SVD did not converge, because the matrix contains {scale}")
    remainder = np.divide(matrix, scale, dtype=work_dtype)  # No square overflows.
    remaining_right: Any = None
    lefts: list[Any] = []
    rights: list[Any] = []
    accepted_values = np.empty(0)
    is_null = False
    while True:
        values, vectors = _decompose_gram_matrix(remainder)
        if not is_null and values[0] <= np.finfo(np.float64).eps * accepted_values.max(initial=0):
            # The remainder is rounding error or zero, so any orthonormal completion is right.
            remainder = _remove_span(default_rng(NULL_BASIS_SEED).standard_normal(remainder.shape), lefts)
            is_null = True
            continue
        count = np.count_nonzero(values >= MIN_ACCEPTED_RATIOS[real_dtype] * values[0])
        right = vectors if remaining_right is None else remaining_right @ vectors
        lefts.append(remainder @ (vectors[:, :count] / values[:count]))
        rights.append(right[:, :count])
        accepted_values = np.append(accepted_values, values[:count] * (not is_null))
        if count == len(values):
            break
        remainder, remaining_right = _remove_span(remainder @ vectors[:, count:], lefts), right[:, count:]
    del remainder
    # Rounding can invert the order of two nearly equal values of consecutive rounds.
    singular_values = (np.minimum.accumulate(accepted_values) * scale).astype(real_dtype)
    left, right = (
        np.concatenate([part.astype(dtype) for part in parts], axis=1) for parts in (lefts, rights)
    )
    return asarray(left), asarray(singular_values), asarray(right).conj().T
