"""coarsen: a user's reduction over windows that do not overlap."""

import operator
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_index
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.core.creation import asarray
from reorder.array.mapping.blocks import map_blocks


def _reduce_windows(reduction: Callable[..., Any], factors: Sequence[int], tile: NDArray[Any]) -> Any:
    shape = [
        size
        for length, factor in zip(tile.shape, factors, strict=True)
        for size in (length // factor, factor)
    ]
    return reduction(tile.reshape(shape), axis=tuple(range(1, len(shape), 2)))


def coarsen(
    reduction: Callable[..., Any], x: Any, axes: Mapping[int, int], trim_excess: bool = False, **kwargs: Any
) -> Array:
    """Reduce windows of axes[axis] elements with reduction(values, axis=..., **kwargs).

    With trim_excess, the elements that do not fill a last window are dropped.
    """
    array = asarray(x)
    by_axis = {
        normalize_axis_index(axis, array.ndim): operator.index(factor) for axis, factor in axes.items()
    }
    factors = [by_axis.get(axis, 1) for axis in range(array.ndim)]
    if min(factors, default=1) < 1 or (not trim_excess and any(map(operator.mod, array.shape, factors))):
        raise ValueError(f"axes={axes} must be positive and, without trim_excess, divide shape={array.shape}")
    array = array[
        tuple(slice(length - length % factor) for length, factor in zip(array.shape, factors, strict=True))
    ]
    chunks = [
        np.diff(np.unique(np.cumsum((0, *sizes)) // factor)) if sum(sizes) else np.zeros(1, int)
        for sizes, factor in zip(array.chunks, factors, strict=True)
    ]
    aligned = asarray(array, chunks=list(map(operator.mul, chunks, factors)))
    return map_blocks(
        partial(_reduce_windows, partial(reduction, **kwargs), factors),
        aligned,
        chunks=chunks,
        name="coarsen",
    )
