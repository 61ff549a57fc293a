"""numpy.linalg for Arrays. A stack of matrices is split along its leading axes."""

import operator
from collections.abc import Callable, Sequence
from functools import lru_cache, reduce
from typing import Any

import numpy as np
from numpy.linalg import LinAlgError
from numpy.typing import NDArray

import reorder.array.linalg.products as products
from reorder.array.core.array import Array
from reorder.array.core.blockwise import apply_blockwise
from reorder.array.core.core_axes import apply_to_trailing_axes, check_task_size, fits_in_task, is_long_axis
from reorder.array.core.creation import asarray, eye
from reorder.array.core.dispatch import implements
from reorder.array.core.lowering import Input, convert_input, find_session, pack_cached
from reorder.array.elementwise.functions import store_output
from reorder.array.linalg.gram_svd import decompose_by_gram_matrices, is_large_and_tall
from reorder.array.linalg.norms import matrix_norm, norm, vector_norm
from reorder.array.linalg.products import matmul, tensordot, vecdot
from reorder.array.linalg.tall_skinny import (
    compute_reduced_svd,
    compute_triangle,
    count_task_elements,
    decompose_tall_matrix,
    is_tall_skinny,
)
from reorder.array.manipulation.shapes import broadcast_to, get_diagonal

__all__ = [
    "LinAlgError",
    "cholesky",
    "cond",
    "cross",
    "det",
    "diagonal",
    "eig",
    "eigh",
    "eigvals",
    "eigvalsh",
    "inv",
    "lstsq",
    "matmul",
    "matrix_norm",
    "matrix_power",
    "matrix_rank",
    "matrix_transpose",
    "multi_dot",
    "norm",
    "outer",
    "pinv",
    "qr",
    "slogdet",
    "solve",
    "svd",
    "svdvals",
    "tensordot",
    "trace",
    "vecdot",
    "vector_norm",
]


@lru_cache(maxsize=256)
def _probe_function(
    function: Callable[..., Any], core_shape: tuple[int, ...], dtype: np.dtype[Any], **options: Any
) -> Any:
    """Call function on a stack of no matrices, which checks the arguments and yields shapes and dtypes."""
    if len(core_shape) < 2:
        raise LinAlgError(
            f"{len(core_shape)}-dimensional array given. Array must be at least two-dimensional"
        )
    return function(np.empty((0, *core_shape), dtype), **options)


def _apply_to_matrices(function: Callable[..., Any], a: Any, **options: Any) -> Any:
    matrices = convert_input(a)
    probe = _probe_function(function, matrices.shape[-2:], matrices.dtype, **options)
    outputs = [(value.shape[1:], value.dtype) for value in (probe if isinstance(probe, tuple) else [probe])]
    kernel = pack_cached(function, **options)
    results = apply_to_trailing_axes(function.__name__, kernel, [(matrices, 2)], outputs)
    return getattr(probe, "_make", tuple)(results) if isinstance(probe, tuple) else results[0]


def _get_float_dtype(*values: Input) -> np.dtype[Any]:
    """Return the dtype in which LAPACK's results are returned, or raise for an unsupported one."""
    return np.result_type(*(_probe_function(np.linalg.inv, (1, 1), value.dtype).dtype for value in values))


@implements(np.linalg.solve)
def solve(a: Any, b: Any) -> Array:
    """Solve a @ x = b. If a matrix is singular, LinAlgError names its tile of the leading axes."""
    matrices, rhs = convert_input(a), convert_input(b)
    _probe_function(np.linalg.inv, matrices.shape[-2:], matrices.dtype)
    core_shape, dtype = rhs.shape[-2:], _get_float_dtype(matrices, rhs)
    if core_shape[:1] != matrices.shape[-1:]:
        raise ValueError(f"solve: b of shape={rhs.shape} does not match a of shape={matrices.shape}")
    kernel = pack_cached(np.linalg.solve)
    if matrices.ndim == rhs.ndim == 2 and rhs.shape[1] > 4 * rhs.shape[0]:
        check_task_size(find_session((matrices, rhs)), "solve", matrices.nbytes)
        return apply_blockwise("solve", kernel, [(matrices, "ii"), (rhs, "ik")], [("ik", dtype)], whole="i")[
            0
        ]
    inputs = [(matrices, 2), (rhs, len(core_shape))]
    return apply_to_trailing_axes("solve", kernel, inputs, [(core_shape, dtype)])[0]


@implements(np.linalg.inv)
def inv(a: Any) -> Any:
    """Return the inverse of each matrix."""
    return _apply_to_matrices(np.linalg.inv, a)


@implements(np.linalg.cholesky)
def cholesky(a: Any, /, *, upper: bool = False) -> Any:
    """Return the Cholesky factor of each matrix."""
    return _apply_to_matrices(np.linalg.cholesky, a, upper=upper)


@implements(np.linalg.det)
def det(a: Any) -> Any:
    """Return the determinant of each matrix."""
    return _apply_to_matrices(np.linalg.det, a)


@implements(np.linalg.slogdet)
def slogdet(a: Any) -> Any:
    """Return the sign and the logarithm of the absolute value of each determinant."""
    return _apply_to_matrices(np.linalg.slogdet, a)


@implements(np.linalg.eigh)
def eigh(a: Any, UPLO: str = "L") -> Any:
    """Return the eigenvalues and eigenvectors of each Hermitian matrix."""
    return _apply_to_matrices(np.linalg.eigh, a, UPLO=UPLO)


@implements(np.linalg.eigvalsh)
def eigvalsh(a: Any, UPLO: str = "L") -> Any:
    """Return the eigenvalues of each Hermitian matrix."""
    return _apply_to_matrices(np.linalg.eigvalsh, a, UPLO=UPLO)


def _convert_to_complex(values: NDArray[Any]) -> NDArray[Any]:
    return values.astype(np.result_type(values, np.complex64), copy=False)


def compute_complex_eig(a: NDArray[Any]) -> Any:
    result: Any = np.linalg.eig(a)
    return result._make(map(_convert_to_complex, result))


def compute_complex_eigvals(a: NDArray[Any]) -> NDArray[Any]:
    return _convert_to_complex(np.linalg.eigvals(a))


def _has_real_spectrum(matrices: Input, eigenvalues: Array) -> bool:
    """Return whether NumPy would return a real dtype. This waits for eigenvalues."""
    probe = _probe_function(np.linalg.eigvals, (1, 1), matrices.dtype)
    return probe.dtype.kind != "c" and not eigenvalues.imag.any()


@implements(np.linalg.eig)
def eig(a: Any) -> Any:
    """Return the eigenvalues and right eigenvectors of each matrix."""
    result = _apply_to_matrices(compute_complex_eig, a := convert_input(a))
    return result._make(part.real for part in result) if _has_real_spectrum(a, result[0]) else result


@implements(np.linalg.eigvals)
def eigvals(a: Any) -> Any:
    """Return the eigenvalues of each matrix."""
    result = _apply_to_matrices(compute_complex_eigvals, a := convert_input(a))
    return result.real if _has_real_spectrum(a, result) else result


@implements(np.linalg.qr)
def qr(a: Any, mode: str = "reduced") -> Any:
    """Return the QR decomposition of each matrix. A large tall matrix is factored in parallel."""
    matrices = asarray(a)
    if mode not in ("reduced", "r") or not is_tall_skinny(matrices):
        return _apply_to_matrices(np.linalg.qr, matrices, mode=mode)
    if mode == "r":
        return decompose_tall_matrix(matrices, compute_triangle)[0]
    return _probe_function(np.linalg.qr, (1, 1), matrices.dtype)._make(
        decompose_tall_matrix(matrices, np.linalg.qr)
    )


@implements(np.linalg.svd)
def svd(a: Any, full_matrices: bool = True, compute_uv: bool = True, hermitian: bool = False) -> Any:
    """Return the singular value decomposition of each matrix.

    A large tall or wide matrix is factored in parallel, unless full matrices are requested.
    """
    matrices = asarray(a)
    is_wide = is_large_and_tall(matrices.T)
    if hermitian or (full_matrices and compute_uv) or not (is_wide or is_large_and_tall(matrices)):
        return _apply_to_matrices(
            np.linalg.svd, matrices, full_matrices=full_matrices, compute_uv=compute_uv, hermitian=hermitian
        )
    tall = matrices.T if is_wide else matrices
    dtype = _get_float_dtype(tall)
    if not (is_tall_skinny(tall) and fits_in_task(tall.session, count_task_elements(tall) * dtype.itemsize)):
        left, values, right = decompose_by_gram_matrices(tall, dtype)
    elif compute_uv:
        left, values, right = decompose_tall_matrix(tall, compute_reduced_svd)
    else:
        (values,) = decompose_tall_matrix(tall, np.linalg.svdvals)
    if not compute_uv:
        return values
    factors = (right.T, values, left.T) if is_wide else (left, values, right)
    return _probe_function(np.linalg.svd, (1, 1), matrices.dtype)._make(factors)


@implements(np.linalg.svdvals)
def svdvals(x: Any, /) -> Any:
    """Return the singular values of each matrix."""
    return svd(x, compute_uv=False)


@implements(np.linalg.cond)
def cond(x: Any, p: Any = None) -> Any:
    """Return the condition number of each matrix."""
    return _apply_to_matrices(np.linalg.cond, x, p=p)


def _call_with_tolerance(
    function: Callable[..., Any], name: str, hermitian: bool, matrices: NDArray[Any], tolerance: NDArray[Any]
) -> Any:
    return function(matrices, hermitian=hermitian, **{name: tolerance})


def _apply_with_tolerance(function: Callable[..., Any], a: Any, hermitian: bool, **tolerances: Any) -> Any:
    """Apply function with at most one tolerance, which may be an array over the leading axes."""
    given = {name: value for name, value in tolerances.items() if value is not None}
    if len(given) > 1:
        raise ValueError(f"only one of {' and '.join(given)} can be set")
    if all(isinstance(value, int | float) for value in given.values()):
        return _apply_to_matrices(function, a, hermitian=hermitian, **(given or tolerances))
    ((name, tolerance),) = given.items()
    matrices = convert_input(a)
    probe = _probe_function(function, matrices.shape[-2:], matrices.dtype)
    kernel = pack_cached(_call_with_tolerance, function, name, hermitian)
    inputs = [(matrices, 2), (convert_input(tolerance), 0)]
    return apply_to_trailing_axes(function.__name__, kernel, inputs, [(probe.shape[1:], probe.dtype)])[0]


@implements(np.linalg.pinv)
def pinv(a: Any, rcond: Any = None, hermitian: bool = False, **rtol: Any) -> Any:
    """Return the pseudo-inverse of each matrix. As in NumPy, rtol=None differs from omitting rtol."""
    return _apply_with_tolerance(np.linalg.pinv, a, hermitian, rcond=rcond, **rtol)


@implements(np.linalg.matrix_rank)
def matrix_rank(A: Any, tol: Any = None, hermitian: bool = False, *, rtol: Any = None) -> Any:
    """Return the number of singular values of each matrix that are above the tolerance."""
    matrices = asarray(A)
    if matrices.ndim < 2:
        return (matrices != 0).any().astype(np.intp)
    return _apply_with_tolerance(np.linalg.matrix_rank, matrices, hermitian, tol=tol, rtol=rtol)


def _fit_columns(matrix: Any, left: Any, right: Any, rhs: Any) -> tuple[Any, Any]:
    """Return the solution and the squared residual of each column, for NumPy arrays or Arrays."""
    solution = right @ (left @ rhs)
    residual = matrix @ solution
    residual -= rhs
    return solution, np.einsum("i...,i...->...", residual.conj(), residual).real


@implements(np.linalg.lstsq)
def lstsq(a: Any, b: Any, rcond: float | None = None) -> tuple[Array, Array, np.int32, Array]:
    """Return the least-squares solution, the squared residuals, the rank and the singular values of a.

    a is decomposed once for all columns of b. If it is an Array, the call waits for its singular values.
    """
    matrix, rhs = convert_input(a), convert_input(b)
    if matrix.ndim != 2 or rhs.ndim not in (1, 2) or matrix.shape[0] != rhs.shape[0]:
        raise LinAlgError(f"Incompatible dimensions: a has shape={matrix.shape} and b has shape={rhs.shape}")
    dtype, (row_count, column_count) = _get_float_dtype(matrix, rhs), matrix.shape
    real_dtype = np.finfo(dtype).dtype
    matrix = matrix.astype(np.result_type(dtype, np.float64), copy=False)
    left, values, right = np.linalg.svd(matrix, full_matrices=False)
    values = np.asarray(values)
    epsilon = np.finfo(np.float64).eps
    if rcond is None:
        rcond = epsilon * max(matrix.shape)
    rank = np.count_nonzero(values > (rcond if 0 < rcond < 1 else epsilon / 2) * values.max(initial=0))
    factors = (matrix, left[:, :rank].conj().T, right[:rank].conj().T / values[:rank])
    columns = asarray(rhs if rhs.ndim == 2 else rhs[:, None])
    if is_long_axis(columns, matrix.size):
        solution, residuals = _fit_columns(*factors, columns.astype(matrix.dtype, copy=False))
        solution, residuals = solution.astype(dtype, copy=False), residuals.astype(real_dtype, copy=False)
    else:
        inputs = list(zip((*factors, columns), ("mn", "rm", "nr", "mk"), strict=True))
        outputs = [("nk", dtype), ("k", real_dtype)]
        solution, residuals = apply_blockwise("lstsq", pack_cached(_fit_columns), inputs, outputs, whole="n")
    if rank != column_count or row_count <= column_count:
        residuals = residuals[:0]
    return (
        solution if rhs.ndim == 2 else solution[:, 0],
        residuals,
        np.int32(rank),
        asarray(values, real_dtype),
    )


@implements(np.linalg.matrix_power)
def matrix_power(a: Any, n: int) -> Any:
    """Raise each square matrix to the integer power n, by repeated squaring."""
    power, exponent = asarray(a), operator.index(n)
    _probe_function(np.linalg.inv, power.shape[-2:], np.dtype(float))
    if exponent == 0:
        return broadcast_to(eye(power.shape[-1], dtype=power.dtype), power.shape).copy()
    if exponent < 0:
        power, exponent = inv(power), -exponent
    result = None
    while exponent:
        exponent, is_odd = divmod(exponent, 2)
        if is_odd:
            result = power if result is None else matmul(result, power)
        if exponent:
            power = matmul(power, power)
    return result


@implements(np.linalg.multi_dot)
def multi_dot(arrays: Sequence[Any], *, out: Any = None) -> Array:
    """Return the product of the matrices, from left to right."""
    if len(arrays) < 2:
        raise ValueError(f"multi_dot requires at least two arrays, not {len(arrays)}")
    ndims = list(map(np.ndim, arrays))
    if len(arrays) > 2 and not ({ndims[0], ndims[-1]} <= {1, 2} and set(ndims[1:-1]) == {2}):
        raise LinAlgError(f"multi_dot requires matrices, or vectors at the ends, but their ndim are {ndims}")
    return store_output(reduce(products.dot, arrays), out)


@implements(np.linalg.matrix_transpose)
def matrix_transpose(x: Any, /) -> Array:
    """Return a view with the last two axes swapped."""
    return asarray(x).mT


@implements(np.linalg.diagonal)
def diagonal(x: Any, /, *, offset: int = 0) -> Array:
    """Return a read-only view of a diagonal of each matrix."""
    return get_diagonal(asarray(x), offset, -2, -1)


@implements(np.linalg.trace)
def trace(x: Any, /, *, offset: int = 0, dtype: Any = None) -> Array:
    """Return the sum of a diagonal of each matrix."""
    return products.trace(asarray(x), offset, -2, -1, dtype)


@implements(np.linalg.cross)
def cross(x1: Any, x2: Any, /, *, axis: int = -1) -> Array:
    """Return the cross product of the vectors of length 3 along axis."""
    return products.cross(x1, x2, axis=axis)


@implements(np.linalg.outer)
def outer(x1: Any, x2: Any, /) -> Array:
    """Return the outer product of two vectors."""
    left, right = convert_input(x1), convert_input(x2)
    if left.ndim != 1 or right.ndim != 1:
        raise ValueError(f"outer requires one-dimensional arrays, not shapes {left.shape} and {right.shape}")
    return products.outer(left, right)
