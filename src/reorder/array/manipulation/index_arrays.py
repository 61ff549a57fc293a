"""Arrays whose values are, or depend only on, their indices."""

import operator
from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np

from reorder.array.core.array import Array
from reorder.array.core.chunking import normalize_chunks
from reorder.array.core.creation import arange, empty, normalize_shape
from reorder.array.core.dispatch import implements
from reorder.array.manipulation.shapes import broadcast_to, permute_axes
from reorder.protocol.grid import decode_chunks


def _make_axis_indices(shape: Any, dtype: Any, chunks: Any) -> list[Array]:
    """Return the index along each axis, with length 1 along the others."""
    shape = normalize_shape(shape)
    return [
        permute_axes(
            arange(length, dtype=dtype, chunks=(decode_chunks(sizes),)),
            [0 if other == axis else -1 for other in range(len(shape))],
        )
        for axis, (length, sizes) in enumerate(
            zip(shape, normalize_chunks(chunks, shape, np.dtype(dtype)), strict=True)
        )
    ]


def _make_dense_indices(shape: Any, dtype: Any, chunks: Any) -> list[Array]:
    dtype = np.dtype(dtype)
    sizes = empty(shape, dtype, chunks=chunks).chunks
    return [broadcast_to(index, shape).rechunk(sizes) for index in _make_axis_indices(shape, dtype, chunks)]


def indices(dimensions: Any, dtype: Any = int, sparse: bool = False, *, chunks: Any = None) -> Any:
    """Return the grid of indices of an array of shape dimensions. chunks applies to that shape."""
    if sparse:
        return tuple(_make_axis_indices(dimensions, dtype, chunks))
    grids = _make_dense_indices(dimensions, dtype, chunks)
    return np.stack(grids) if grids else empty(0, dtype)


def fromfunction(
    function: Callable[..., Any], shape: Any, *, dtype: Any = float, chunks: Any = None, **kwargs: Any
) -> Any:
    """Return function of the Arrays of indices along each axis of shape."""
    return function(*_make_dense_indices(shape, dtype, chunks), **kwargs)


def tri(N: int, M: int | None = None, k: int = 0, dtype: Any = float, chunks: Any = None) -> Array:
    """Return a matrix with ones at and below diagonal k, and zeros elsewhere."""
    rows, columns = _make_axis_indices((N, N if M is None else M), np.intp, chunks)
    result: Array = (rows + operator.index(k) >= columns).astype(dtype, copy=False)
    return result


def tril_indices(n: int, k: int = 0, m: int | None = None, chunks: Any = None) -> Any:
    """Return the row and column indices of the lower triangle of a matrix with n rows and m columns."""
    return tri(n, m, k, bool, chunks).nonzero()


def triu_indices(n: int, k: int = 0, m: int | None = None, chunks: Any = None) -> Any:
    """Return the row and column indices of the upper triangle of a matrix with n rows and m columns."""
    return (~tri(n, m, k - 1, bool, chunks)).nonzero()


def _get_triangle_indices(function: Callable[..., Any], arr: Array, k: int = 0) -> Any:
    if arr.ndim != 2:
        raise ValueError(f"arr must be a matrix, but has shape={arr.shape}")
    return function(arr.shape[0], k, arr.shape[1], arr.chunks)


implements(np.tril_indices_from)(partial(_get_triangle_indices, tril_indices))
implements(np.triu_indices_from)(partial(_get_triangle_indices, triu_indices))
