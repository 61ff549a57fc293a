"""Contracts an Array with sparse weights, such as those of a regridder. No Array can hold sparse tiles."""

from functools import partial
from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_tuple
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.manipulation.shapes import moveaxis
from reorder.array.mapping.gufunc import apply_gufunc


def is_sparse_dask_array(value: Any) -> bool:
    return type(getattr(value, "_meta", None)).__module__.startswith("sparse.")


def contract_with_sparse(a: Array, b: Any, axes: Any = 2) -> Any:
    """np.tensordot. The client computes b, and each task has all of it and the contracted axes of a whole."""
    weights = b.compute()
    array_axes, weight_axes = axes if np.iterable(axes) else (range(-axes, 0), range(axes))
    array_axes = normalize_axis_tuple(array_axes, a.ndim)
    weight_axes = normalize_axis_tuple(weight_axes, weights.ndim)
    lengths = [
        [item.shape[axis] for axis in axes] for item, axes in ((a, array_axes), (weights, weight_axes))
    ]
    if lengths[0] != lengths[1]:
        raise ValueError(f"the contracted axes have the lengths {lengths[0]} and {lengths[1]}")
    sizes = {f"kept{axis}": size for axis, size in enumerate(weights.shape) if axis not in weight_axes}
    return apply_gufunc(
        partial(_contract_tile, weights, weight_axes),
        f"({','.join(f'summed{axis}' for axis in array_axes)})->({','.join(sizes)})",
        moveaxis(a, array_axes, range(-len(array_axes), 0)),
        output_dtypes=[np.result_type(a.dtype, weights.dtype)],
        output_sizes=sizes,
        allow_rechunk=True,
    )


def _contract_tile(weights: Any, weight_axes: tuple[int, ...], tile: NDArray[Any]) -> Any:
    result = np.tensordot(tile, weights, (list(range(tile.ndim - len(weight_axes), tile.ndim)), weight_axes))
    return result if isinstance(result, np.ndarray) else result.todense()
