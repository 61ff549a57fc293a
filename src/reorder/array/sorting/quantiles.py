"""Medians and quantiles. Each lane is sorted once, and all lanes are then interpolated together."""

import warnings
from collections.abc import Callable, Mapping
from functools import partial
from math import prod
from typing import Any, NamedTuple

import numpy as np
from numpy.lib.array_utils import normalize_axis_tuple
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.core.blockwise import apply_blockwise
from reorder.array.core.core_axes import check_task_size, is_long_axis
from reorder.array.core.creation import asarray
from reorder.array.core.dispatch import implements
from reorder.array.core.lowering import call_on_driver, convert_input, pack_kernel
from reorder.array.core.materialization import MaterializationPolicy
from reorder.array.core.weights import align_weights
from reorder.array.elementwise.functions import store_output
from reorder.array.manipulation.shapes import expand_dims, moveaxis
from reorder.array.sorting.columnsort import SORTABLE_KINDS, choose_sort_kind
from reorder.array.sorting.functions import sort
from reorder.array.sorting.radix_select import (
    MAX_SELECTED_LANES,
    MAX_SELECTED_QUANTILES,
    select_ranks,
    supports_radix_select,
)

_DISCRETE_METHODS = ("lower", "higher", "nearest", "inverted_cdf", "closest_observation")
_NAN_KINDS = "fcmM"


class _Estimator(NamedTuple):
    """Computes quantiles from order statistics. Its arrays have one row per lane."""

    fractions: NDArray[np.float64]
    method: Any
    """A method of np.quantile, or "median"."""
    skips_nan: bool
    dtype: np.dtype[Any]

    def locate_ranks(self, counts: NDArray[np.intp]) -> tuple[NDArray[np.intp], NDArray[np.float64]]:
        """Return the lower ranks followed by the upper ranks, and the weight of each upper rank."""
        last = np.maximum(counts, 1)[:, None] - 1
        if self.method in ("linear", "median"):
            positions = last * self.fractions.ravel()
        else:
            # The fractional rank of a quantile is the same quantile of the ranks.
            distinct, inverse = np.unique(last.ravel(), return_inverse=True)
            table = [
                np.quantile(np.arange(rank + 1.0), self.fractions.ravel(), method=self.method)
                for rank in distinct
            ]
            positions = np.array(table)[inverse]
        lower = positions.astype(np.intp)
        return np.hstack([lower, np.minimum(lower + 1, last)]), positions - lower

    def interpolate_ranks(
        self, values: NDArray[Any], weights: NDArray[np.float64], counts: NDArray[np.intp], length: int
    ) -> NDArray[Any]:
        """Return one row per quantile. values are at the located ranks, and counts exclude NaN."""
        lower, upper = np.hsplit(values.astype(self.dtype) if values.dtype.kind in "biu" else values, 2)
        result = lower.astype(self.dtype)
        if self.method == "median":
            is_even = weights > 0
            result[is_even] = np.mean([lower[is_even], upper[is_even]], axis=0)
        elif self.method not in _DISCRETE_METHODS and self.dtype.kind in "fmM":
            weight_dtype = self.dtype if self.dtype.kind == "f" else weights.dtype
            difference = upper - lower
            from_upper = upper - difference * (1 - weights).astype(weight_dtype)
            result[...] = np.where(
                weights >= 0.5, from_upper, lower + difference * weights.astype(weight_dtype)
            )
        if self.skips_nan and not counts.all():
            warnings.warn("All-NaN slice encountered", RuntimeWarning, stacklevel=1)
        if not self.skips_nan and values.dtype.kind in _NAN_KINDS:
            result[counts < length] = "NaT" if self.dtype.kind in "mM" else np.nan
        return result.T


def _estimate_block(estimator: _Estimator, axes: tuple[int, ...], block: NDArray[Any]) -> NDArray[Any]:
    length = prod(block.shape[axis] for axis in axes)
    moved = np.moveaxis(block, axes, range(-len(axes), 0))
    lanes = np.array(moved, order="C").reshape(-1, length)
    lanes.sort(kind=choose_sort_kind(lanes.dtype))
    counts = np.full(len(lanes), length)
    if block.dtype.kind in _NAN_KINDS and np.isnan(lanes[:, -1]).any():
        counts -= np.count_nonzero(np.isnan(lanes), axis=1)
    ranks, weights = estimator.locate_ranks(counts)
    result = estimator.interpolate_ranks(np.take_along_axis(lanes, ranks, 1), weights, counts, length)
    return result.reshape(estimator.fractions.shape + moved.shape[: block.ndim - len(axes)])


def _estimate_long_lanes(estimator: _Estimator, array: Array, axes: tuple[int, ...], length: int) -> Array:
    """Select or sort across tasks. The driver reads only counts, and two elements per quantile."""
    moved = moveaxis(array, axes, range(-len(axes), 0))
    kept_shape, fraction_count = moved.shape[: array.ndim - len(axes)], estimator.fractions.size
    if MaterializationPolicy(array.session).can_keep(array.get_expression()):
        is_selectable = length == array.size and fraction_count <= MAX_SELECTED_QUANTILES
    else:
        is_selectable = prod(kept_shape) <= MAX_SELECTED_LANES
    if is_selectable and fraction_count and supports_radix_select(array.dtype):
        selections = [
            select_ranks(
                moved[index] if index else array,
                lambda count: estimator.locate_ranks(np.array([count]))[0][0],
            )
            for index in np.ndindex(kept_shape)
        ]
        values, counts = map(np.array, zip(*selections, strict=True))
    else:
        lanes = sort(moved.reshape(-1, length))
        counts = np.full(len(lanes), length)
        if array.dtype.kind in _NAN_KINDS:
            counts -= np.asarray(np.isnan(array).sum(axis=axes)).ravel()
        values = lanes[np.arange(len(lanes))[:, None], estimator.locate_ranks(counts)[0]].compute()
    result = estimator.interpolate_ranks(values, estimator.locate_ranks(counts)[1], counts, length)
    return asarray(result.reshape(estimator.fractions.shape + kept_shape))


def _make_estimator(
    function: Callable[..., Any], dtype: np.dtype[Any], fractions: Any, options: Mapping[str, Any]
) -> _Estimator:
    name, method = function.__name__, options.get("method", "median")
    result_dtype = function(np.zeros((1, 1), dtype), axis=0, **options).dtype
    if method == "linear" and name.endswith("quantile") and np.asarray(options["q"]).dtype.kind in "biu":
        method = "lower"  # NumPy does not interpolate for an integer q, so an infinity does not become NaN.
    return _Estimator(np.asarray(fractions, float), method, name.startswith("nan"), result_dtype)


def make_local_quantile(
    function: Callable[..., Any], dtype: np.dtype[Any], **options: Any
) -> Callable[..., Any]:
    """Return a faster equivalent of np.median, np.quantile or their NaN forms, which takes (values, axis)."""
    return partial(_estimate_axis, _make_estimator(function, dtype, options.get("q", 0.5), options))


def _estimate_axis(estimator: _Estimator, values: NDArray[Any], axis: int) -> NDArray[Any]:
    return _estimate_block(estimator, (axis,), values)


def _compute_quantiles(
    function: Callable[..., Any], a: Any, axis: Any, keepdims: bool, fractions: Any, **options: Any
) -> Array:
    """Compute function(a, **options), which equals the quantiles at fractions."""
    array, operation = asarray(a), function.__name__
    axes = normalize_axis_tuple(range(array.ndim) if axis is None else axis, array.ndim)
    if not array.size or array.dtype.hasobject:
        return call_on_driver(function, array, axis=axis, keepdims=keepdims, **options)  # type: ignore[no-any-return]
    estimator = _make_estimator(function, array.dtype, fractions, options)
    length, leading_ndim = prod(array.shape[index] for index in axes), estimator.fractions.ndim
    if is_long_axis(array, length) and array.dtype.kind in SORTABLE_KINDS:
        result = _estimate_long_lanes(estimator, array, axes, length)
    else:
        check_task_size(array.session, operation, length * array.itemsize)
        sizes = dict(enumerate(estimator.fractions.shape, start=-leading_ndim))
        labels = [*sizes, *(index for index in range(array.ndim) if index not in axes)]
        (result,) = apply_blockwise(
            operation,
            pack_kernel(_estimate_block, estimator, axes),
            [(array, range(array.ndim))],
            [(labels, estimator.dtype)],
            fallible=array.dtype.kind not in "biufc",
            sizes=sizes,
        )
    return expand_dims(result, [index + leading_ndim for index in axes]) if keepdims else result


def _compute_weighted_quantiles(
    function: Callable[..., Any], a: Any, weights: Any, axis: Any, keepdims: bool, **options: Any
) -> Array:
    """Call function on whole lanes. Tasks raise for weights that are negative or not finite."""
    array, weights = asarray(a), convert_input(weights)
    axes = normalize_axis_tuple(range(array.ndim) if axis is None else axis, array.ndim)
    probe = function(np.zeros((1, 1), array.dtype), axis=0, weights=np.ones(1), **options)
    weights = align_weights(weights, array.shape, axis)
    check_task_size(
        array.session, function.__name__, prod(array.shape[index] for index in axes) * array.itemsize
    )
    sizes = dict(enumerate(probe.shape[:-1], start=1 - probe.ndim))
    (result,) = apply_blockwise(
        function.__name__,
        pack_kernel(_estimate_weighted_block, function, {"axis": axes, **options}),
        [(array, range(array.ndim)), (weights, range(array.ndim))],
        [([*sizes, *(index for index in range(array.ndim) if index not in axes)], probe.dtype)],
        sizes=sizes,
    )
    return expand_dims(result, [index + len(sizes) for index in axes]) if keepdims else result


def _estimate_weighted_block(
    function: Callable[..., Any], options: dict[str, Any], values: NDArray[Any], weights: NDArray[Any]
) -> Any:
    axes = options["axis"]
    # NumPy accepts weights for one axis only.
    lanes = [np.moveaxis(item, axes, range(len(axes))) for item in np.broadcast_arrays(values, weights)]
    values, weights = (
        item.reshape(prod(item.shape[: len(axes)]), *item.shape[len(axes) :]) for item in lanes
    )
    return function(values, weights=weights, **{**options, "axis": 0})


def _compute_median(
    function: Callable[..., Any],
    a: Any,
    axis: Any = None,
    out: Any = None,
    overwrite_input: bool = False,
    keepdims: bool = False,
) -> Array:
    return store_output(_compute_quantiles(function, a, axis, keepdims, 0.5), out)


def _compute_scaled_quantiles(
    function: Callable[..., Any],
    scale: int,
    a: Any,
    q: Any,
    axis: Any = None,
    out: Any = None,
    overwrite_input: bool = False,
    method: str = "linear",
    keepdims: bool = False,
    *,
    weights: Any = None,
) -> Array:
    q = q.compute() if isinstance(q, Array) else q
    if weights is not None:
        return store_output(
            _compute_weighted_quantiles(function, a, weights, axis, keepdims, q=q, method=method), out
        )
    return store_output(
        _compute_quantiles(function, a, axis, keepdims, np.divide(q, scale), q=q, method=method), out
    )


implements(np.median)(partial(_compute_median, np.median))
implements(np.nanmedian)(partial(_compute_median, np.nanmedian))
implements(np.quantile)(partial(_compute_scaled_quantiles, np.quantile, 1))
implements(np.nanquantile)(partial(_compute_scaled_quantiles, np.nanquantile, 1))
implements(np.percentile)(partial(_compute_scaled_quantiles, np.percentile, 100))
implements(np.nanpercentile)(partial(_compute_scaled_quantiles, np.nanpercentile, 100))
