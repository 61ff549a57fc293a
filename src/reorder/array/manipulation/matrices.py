"""Triangles, diagonals and coordinate grids."""

import operator
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.core.creation import asarray
from reorder.array.core.dispatch import implements
from reorder.array.core.lowering import pack_cached
from reorder.array.elementwise.functions import (
    apply_elementwise,
)
from reorder.array.manipulation.shapes import broadcast_to, get_diagonal


def _keep_where(compare: np.ufunc, values: NDArray[Any], rows: NDArray[Any], columns: NDArray[Any]) -> Any:
    return np.where(compare(rows, columns), values, np.zeros((), values.dtype))


def _mask_diagonals(compare: np.ufunc, m: Array, k: int = 0) -> Array:
    """Keep the elements for which compare(row + k, column) is true, and zero the others."""
    if not m.ndim:
        raise TypeError("a triangle is not defined for an array of ndim=0")
    shape = m.shape[-2:] if m.ndim > 1 else m.shape * 2
    offset = max(-shape[0], min(operator.index(k), shape[1]))
    operands = [m, np.arange(shape[0])[:, None] + offset, np.arange(shape[1])]
    return apply_elementwise(
        "mask_diagonals", pack_cached(_keep_where, compare), operands, m.dtype, fallible=False
    )


implements(np.tril)(partial(_mask_diagonals, np.greater_equal))
implements(np.triu)(partial(_mask_diagonals, np.less_equal))


@implements(np.diag)
def diag(v: Array, k: int = 0) -> Array:
    if v.ndim == 2:
        return get_diagonal(v, k)
    if v.ndim != 1:
        raise ValueError(f"v must have one or two dimensions, but has shape={v.shape}")
    columns: Any = np.pad(v, (max(k, 0), max(-k, 0)))
    return _mask_diagonals(np.equal, columns, k)


@implements(np.meshgrid)
def meshgrid(*xi: Any, copy: bool = True, sparse: bool = False, indexing: str = "xy") -> tuple[Array, ...]:
    if indexing not in ("xy", "ij"):
        raise ValueError(f"indexing={indexing!r} must be 'xy' or 'ij'")
    axes = list(range(len(xi)))
    if indexing == "xy":
        axes[:2] = axes[:2][::-1]
    grids = [
        asarray(vector).reshape([np.size(vector) if index == axis else 1 for index in range(len(xi))])
        for vector, axis in zip(xi, axes, strict=True)
    ]
    if not sparse:
        shape = np.broadcast_shapes(*(grid.shape for grid in grids))
        grids = [broadcast_to(grid, shape) for grid in grids]
    return tuple(grid.copy() if copy else grid for grid in grids)
