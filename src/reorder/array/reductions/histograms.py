"""Histograms: one per block, and then their sum. Bin edges that depend on the data wait for its extremes."""

import operator
from collections.abc import Callable, Sequence, Sized
from functools import partial, reduce
from math import prod
from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.core.core_axes import check_task_size
from reorder.array.core.creation import asarray
from reorder.array.core.dispatch import implements
from reorder.array.core.lowering import convert_input
from reorder.array.core.partial_sums import sum_over_blocks
from reorder.primitives.strips import CACHE_STRIP_ELEMENTS


def _sum_counts(
    operation: str,
    function: Callable[..., Any],
    samples: Sequence[Array],
    weights: Any,
    shape: tuple[int, ...],
) -> Array:
    """Launch the sum of function(*samples[, weights]) over the blocks."""
    values = [*samples, *([] if weights is None else [convert_input(weights)])]
    if len({value.shape for value in values}) > 1:
        raise ValueError(f"samples and weights have different shapes: {[value.shape for value in values]}")
    check_task_size(samples[0].session, operation, prod(shape) * 8)
    dtype = function(*(np.empty(0, value.dtype) for value in values)).dtype
    labels = range(samples[0].ndim)
    inputs = [(value, labels) for value in values]
    # NumPy skips its checks of dtypes when there are no samples, so only a task can make them.
    return sum_over_blocks(operation, function, inputs, labels, shape, dtype, fallible=True)


def _fetch_extremes(array: Array) -> NDArray[Any]:
    return np.asarray(np.stack([array.min(), array.max()])) if array.size else np.empty(0, array.dtype)


@implements(np.bincount)
def bincount(x: Any, /, weights: Any = None, minlength: int = 0) -> Array:
    array = asarray(x)
    if array.ndim != 1:
        raise ValueError(f"x must be one-dimensional, but has shape={array.shape}")
    np.bincount(np.empty(0, array.dtype), minlength=minlength)
    # A task raises for a negative element.
    length = max(operator.index(minlength), max(0, int(array.max())) + 1 if array.size else 0)
    return _sum_counts("bincount", partial(_count_integers, length), [array], weights, (length,))


def _count_integers(length: int, values: NDArray[Any], weights: NDArray[Any] | None = None) -> NDArray[Any]:
    """np.bincount copies a read-only input and then reads it twice, so it is given cache-sized strips."""
    counts = np.zeros(length, np.intp if weights is None else float)
    step = max(CACHE_STRIP_ELEMENTS, 8 * length)
    for start in range(0, len(values), step):
        strip = slice(start, start + step)
        counts += np.bincount(values[strip], None if weights is None else weights[strip], length)
    return counts


def _resolve_bins(array: Array, bins: Any, limits: Any) -> dict[str, Any]:
    """Return arguments of np.histogram that give the same edges for every block."""
    if isinstance(bins, str):
        raise TypeError(f"bins={bins!r} is not supported for reorder.Array; pass a number or the edges")
    if np.ndim(bins):
        return {"bins": np.asarray(bins), "range": None}
    if limits is None:
        edges = np.histogram_bin_edges(_fetch_extremes(array), 1)
        return {"bins": operator.index(bins), "range": (edges[0], edges[1])}
    return {
        "bins": operator.index(bins),
        "range": [limit.compute()[()] if isinstance(limit, Array) else limit for limit in limits],
    }


def _count_samples(options: dict[str, Any], values: NDArray[Any], weights: NDArray[Any] | None = None) -> Any:
    return np.histogram(values, weights=weights, **options)[0]


@implements(np.histogram_bin_edges)
def compute_bin_edges(a: Any, bins: Any = 10, range: Any = None, weights: Any = None) -> Array:
    array = asarray(a)
    return asarray(np.histogram_bin_edges(np.empty(0, array.dtype), **_resolve_bins(array, bins, range)))


@implements(np.histogram)
def histogram(
    a: Any, bins: Any = 10, range: Any = None, density: Any = None, weights: Any = None
) -> tuple[Array, Array]:
    array = asarray(a)
    options = _resolve_bins(array, bins, range)
    edges = np.histogram_bin_edges(np.empty(0, array.dtype), **options)
    counts = _sum_counts("histogram", partial(_count_samples, options), [array], weights, (len(edges) - 1,))
    return counts / np.diff(edges).astype(float) / counts.sum() if density else counts, asarray(edges)


def _count_points(edges: Sequence[NDArray[Any]], *columns: NDArray[Any]) -> NDArray[Any]:
    """np.histogramdd allocates about 20 bytes per coordinate of each point, so it is given strips."""
    counts = np.zeros([len(axis_edges) - 1 for axis_edges in edges])
    step = max(CACHE_STRIP_ELEMENTS, counts.size)
    for start in range(0, max(1, len(columns[0])), step):
        parts = [column[start : start + step] for column in columns]
        weights = parts[-1] if len(parts) > len(edges) else None
        counts += np.histogramdd(parts[: len(edges)], edges, weights=weights)[0]
    return counts


@implements(np.histogramdd)
def histogramdd(
    sample: Any, bins: Any = 10, range: Any = None, density: Any = None, weights: Any = None
) -> tuple[Array, list[Array]]:
    if isinstance(sample, Array | np.ndarray):
        sample = sample.T if sample.ndim == 2 else [sample]
    columns = list(map(asarray, sample))
    if any(column.ndim != 1 for column in columns):
        raise ValueError(f"each coordinate must be one-dimensional: {[column.shape for column in columns]}")
    bins = bins if np.iterable(bins) else [bins] * len(columns)
    limits = [None] * len(columns) if range is None else range
    if not len(bins) == len(limits) == len(columns):
        raise ValueError(f"bins and range must have one entry for each of {len(columns)} coordinates")
    edges: list[NDArray[Any]] = []
    for options in map(_resolve_bins, columns, bins, limits):
        edges += np.histogramdd(np.empty((0, 1)), [options["bins"]], [options["range"]])[1]
    shape = tuple(len(axis_edges) - 1 for axis_edges in edges)
    counts = _sum_counts("histogramdd", partial(_count_points, edges), columns, weights, shape)
    if density:
        counts = counts / reduce(np.multiply.outer, map(np.diff, edges)) / counts.sum()
    return counts, list(map(asarray, edges))


@implements(np.histogram2d)
def histogram2d(
    x: Any, y: Any, bins: Any = 10, range: Any = None, density: Any = None, weights: Any = None
) -> tuple[Array, ...]:
    shares_edges = isinstance(bins, Sized) and len(bins) != 2
    counts, edges = histogramdd([x, y], [bins, bins] if shares_edges else bins, range, density, weights)
    return (counts, *edges)
