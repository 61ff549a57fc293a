"""Vector and matrix norms, composed of reductions so that no axis has to fit in one task."""

from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_tuple

from reorder.array.core.array import Array
from reorder.array.core.creation import asarray
from reorder.array.core.dispatch import implements
from reorder.array.manipulation.shapes import expand_dims, moveaxis


def _convert_to_float(x: Any) -> Any:
    array = asarray(x)
    return array if array.dtype.kind in "fc" else array.astype(float)


@implements(np.linalg.vector_norm)
def vector_norm(x: Any, /, *, axis: Any = None, keepdims: bool = False, ord: Any = 2) -> Any:
    """Return the norm of the vectors that span axis, which is an integer, a tuple, or None for all axes."""
    if isinstance(ord, str):
        raise ValueError(f"Invalid norm order {ord!r} for vectors")
    array, options = _convert_to_float(x), {"axis": axis, "keepdims": keepdims}
    if ord is None or ord == 2:
        return np.sqrt(np.square(abs(array) if array.dtype.kind == "c" else array).sum(**options))
    magnitudes = abs(array)
    if ord == np.inf:
        return magnitudes.max(initial=0, **options)
    if ord == -np.inf:
        return magnitudes.min(**options)
    if ord == 0:
        return (magnitudes != 0).sum(dtype=magnitudes.dtype, **options)
    if ord == 1:
        return magnitudes.sum(**options)
    return (magnitudes ** float(ord)).sum(**options) ** (1 / float(ord))


@implements(np.linalg.matrix_norm)
def matrix_norm(x: Any, /, *, keepdims: bool = False, ord: Any = "fro") -> Any:
    """Return the norm of each matrix."""
    return norm(x, ord, (-2, -1), keepdims)


def _compute_matrix_norm(matrices: Array, order: Any) -> Any:
    if order in (None, "fro", "f"):
        return vector_norm(matrices, axis=(-2, -1))
    if order == "nuc":
        return np.linalg.svdvals(matrices).sum(axis=-1)
    if order in (2, -2):
        candidates = np.linalg.svdvals(matrices)
    elif order in (1, -1, np.inf, -np.inf):
        candidates = vector_norm(matrices, axis=-2 if abs(order) == 1 else -1, ord=1)
    else:
        raise ValueError(f"Invalid norm order {order!r} for matrices")
    return candidates.max(axis=-1, initial=0) if order > 0 else candidates.min(axis=-1)


@implements(np.linalg.norm)
def norm(x: Any, ord: Any = None, axis: Any = None, keepdims: bool = False) -> Any:
    """Return a vector norm over one axis, or a matrix norm over two."""
    array = _convert_to_float(x)
    axes = normalize_axis_tuple(range(array.ndim) if axis is None else axis, array.ndim)
    if len(axes) == 1 or (axis is None and ord is None):
        return vector_norm(array, axis=axes, keepdims=keepdims, ord=ord)
    if len(axes) != 2:
        raise ValueError(f"a norm is defined over one or two axes, not axes={axes}")
    result = _compute_matrix_norm(moveaxis(array, axes, (-2, -1)), ord)
    return expand_dims(result, axes) if keepdims else result
