"""Reads a file once for a weighted mean, a covariance or a correlation. xarray takes two to five passes."""

from collections.abc import Callable, Sequence
from functools import partial
from math import prod
from typing import Any

import numpy as np
import xarray as xr
from xarray.computation import computation
from xarray.computation.weighted import Weighted
from xarray.core.indexing import ExplicitlyIndexed
from xarray.core.options import OPTIONS
from xarray.core.utils import parse_dims_as_set

from reorder.array.core.array import Array
from reorder.array.elementwise.functions import apply_numpy_elementwise
from reorder.array.reductions.covariance import covary_valid_elements
from reorder.array.reductions.exact_means import SHORT_BITS, divide_and_round, get_high_part, get_low_part
from reorder.array.reductions.functions import average_valid_elements
from reorder.xarray.compat.patching import Original, Patch
from reorder.xarray.objects import is_distributed


def average_weighted(original: Original, weighted: Any, da: Any, dim: Any = None, skipna: Any = None) -> Any:
    weights = weighted.weights
    if type(da.variable._data) is Array and da.dtype.kind == "f" and weights.dtype.kind in "biu":
        weights = weights.astype(np.result_type(da.dtype, int if weights.dtype == bool else weights.dtype))
    if not _are_plain_numbers(da, weights, allows_integers=True):
        return original(weighted, da, dim, skipna)
    if not set(weights.dims) <= set(da.dims):
        return _average_by_products(da, weights, dim, skipna)
    join: Any = "exact" if OPTIONS["arithmetic_join"] == "exact" else "inner"
    reduce = partial(average_valid_elements, skips_nan=bool(skipna or skipna is None))
    mean = _reduce_together(reduce, xr.align(da, weights, join=join, copy=False), dim)
    return original(weighted, da, dim, skipna) if mean is None else mean


def _average_by_products(data: Any, weights: Any, dim: Any, skipna: Any) -> Any:
    """Like xarray's quotient of two matrix products, but exact for a constant series."""
    is_promoted = skipna and data.dtype.kind in "iu"  # By xarray's fillna(0.0).
    dtype = np.result_type(np.float64 if is_promoted else data.dtype, weights.dtype)
    weights = weights.astype(np.float64)
    parts = [data]
    if data.dtype.itemsize * 8 > SHORT_BITS and data.dtype.char != "f":
        parts = [
            data.copy(deep=False, data=apply_numpy_elementwise(function, data.data))
            for function in (get_high_part, get_low_part)
        ]
    weight_sums = Weighted._reduce(data.notnull(), weights, dim, skipna=False)
    sizes = {**weights.sizes, **data.sizes}
    term_count = prod(size for name, size in sizes.items() if name not in weight_sums.dims)
    mean: Any = None
    for part in parts:
        sums = Weighted._reduce(part, weights, dim, skipna if part is parts[0] else False)
        array = apply_numpy_elementwise(divide_and_round, sums.data, weight_sums.data, term_count=term_count)
        mean = sums.copy(deep=False, data=array if mean is None else mean.data + array)
    return mean.astype(dtype, copy=False)


def compute_covariance(
    original: Original,
    da_a: Any,
    da_b: Any,
    weights: Any = None,
    dim: Any = None,
    ddof: int = 0,
    method: Any = None,
) -> Any:
    """Replace the function behind xr.cov and xr.corr."""
    if weights is not None or not (is_distributed(da_a) or is_distributed(da_b)):
        return original(da_a, da_b, weights, dim, ddof, method)
    order = 1 if _can_reduce_together(da_a, da_b) else -1
    is_single_pass = _can_reduce_together(*(da_a, da_b)[::order])
    if not is_single_pass and not {da_a.dtype.char, da_b.dtype.char} & set("efF"):
        return original(da_a, da_b, weights, dim, ddof, method)
    operands = xr.align(da_a, da_b, join="inner", copy=False)
    # xarray checks dim, and chooses the name, the attributes, the dtype and the order of the dimensions.
    probes = [
        xr.DataArray(np.ones((2,) * item.ndim, item.dtype), None, item.dims, item.name, item.attrs)
        for item in operands
    ]
    with np.errstate(all="ignore"):
        template = original(*probes, None, dim, ddof, method)
    reduce = partial(covary_valid_elements, ddof=ddof if method == "cov" else None, dtype=template.dtype)
    result = _reduce_together(reduce, operands[::order], dim) if is_single_pass else None
    # With an infinite input, xarray's covariance depends on the sign of each deviation.
    if result is not None and (method != "cov" or not np.isinf(result.data).any()):
        result = result.transpose(*template.dims, transpose_coords=False)
        return result.rename(template.name).assign_attrs(template.attrs)
    # In single precision, the rounding of the means would enter the covariance but not the variances.
    widened = [
        item.astype(np.promote_types(item.dtype, float)) if item.dtype.char in "efF" else item
        for item in operands
    ]
    return original(*widened, None, dim, ddof, method).astype(template.dtype, copy=False)


def _can_reduce_together(data: Any, other: Any) -> bool:
    return _are_plain_numbers(data, other) and set(other.dims) <= set(data.dims)


def _are_plain_numbers(data: Any, other: Any, allows_integers: bool = False) -> bool:
    """Return whether both are plain floating-point arrays, and data is an Array.

    With allows_integers, data may also have an integer dtype.
    """
    array, other_array = data.variable._data, other.variable._data
    return (
        type(array) is Array
        and (type(other_array) in (Array, np.ndarray) or isinstance(other_array, ExplicitlyIndexed))
        and (data.dtype.char in "fd" or (allows_integers and data.dtype.kind in "iu"))
        and other.dtype.char in "fd"
    )


def _reduce_together(reduce: Callable[..., Array], operands: Sequence[Any], dim: Any) -> Any:
    """Apply reduce to the arrays and the axes of the aligned operands. Return None if there is no work."""
    data, other = operands
    dimensions = parse_dims_as_set(... if dim is None else dim, set(data.dims))
    axes = tuple(axis for axis, name in enumerate(data.dims) if name in dimensions)
    if not data.size or not axes:
        return None
    array = reduce(data.data, other.variable.set_dims(data.dims).data, axes)
    coordinates = data.coords.merge(other.coords).drop_dims(dimensions, errors="ignore").coords
    return xr.DataArray(array, coordinates, [name for name in data.dims if name not in dimensions])


PATCHES = [
    Patch(Weighted, "_weighted_mean", average_weighted),
    Patch(computation, "_cov_corr", compute_covariance),
]
PRIVATE_ATTRIBUTES = ["xarray:Variable._data", "xarray.computation.weighted:Weighted._reduce"]
