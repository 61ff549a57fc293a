"""Operations along the series of an array: forward filling and interpolation."""

from functools import partial
from itertools import pairwise
from math import prod
from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.core.blockwise import apply_blockwise
from reorder.array.core.core_axes import check_task_size
from reorder.array.core.lowering import pack_cached, pack_kernel
from reorder.array.core.safety import declare_exact
from reorder.array.elementwise.functions import apply_elementwise
from reorder.array.reductions.lazy_scans import defer_scan
from reorder.array.reductions.scans import MIN_VECTOR_ELEMENTS, accumulate_values
from reorder.primitives.execution import TaskContext
from reorder.primitives.expressions import has_source
from reorder.primitives.strips import CACHE_STRIP_ELEMENTS, CALL_STRIP_ELEMENTS, iterate_series


def fill_forward(array: Array, axis: int, limit: int | None) -> Array:
    """Replace each NaN or NaT by the last valid value along axis, if that is at most limit elements away."""
    if array.dtype.kind not in "fcmM":
        return array.copy()  # type: ignore[no-any-return]
    if limit is not None and limit >= array.shape[axis] - 1:
        limit = None
    continuation = partial(_continue_fill, axis, limit)
    carry_dtypes = [array.dtype] if limit is None else [array.dtype, np.dtype(np.intp)]
    with array.session.get_lock():
        deferred = defer_scan("ffill", continuation, array, axis, array.dtype, carry_dtypes)
    if deferred is not None:
        return deferred
    check_task_size(array.session, "ffill", array.shape[axis] * array.itemsize)
    kernel, labels = pack_kernel(_fill_block, axis, limit), range(array.ndim)
    return apply_blockwise(
        "ffill",
        kernel,
        [(array, labels)],
        [(labels, array.dtype)],
        fallible=False,
        whole=[axis],
        takes_context=True,
    )[0]


def _fill_block(axis: int, limit: int | None, context: TaskContext, values: NDArray[Any]) -> None:
    (output,) = context.outputs
    if limit is None and prod(values.shape[axis + 1 :]) >= MIN_VECTOR_ELEMENTS:
        output[...] = values
        _fill_rows(axis, output)
    elif values.size:
        for key in iterate_series(values.shape, [axis], CALL_STRIP_ELEMENTS):
            output[key] = _continue_fill(axis, limit, values[key], 0, ())[0]


def _continue_fill(
    axis: int, limit: int | None, values: NDArray[Any], start: int, carry: tuple[NDArray[Any], ...]
) -> tuple[NDArray[Any], tuple[NDArray[Any], ...]]:
    """A ScanKernel whose carry is the last valid value and, with a limit, its index."""
    filled = _propagate_valid(axis, np.concatenate([*carry[:1], values], axis))
    filled = filled[(*[slice(None)] * axis, slice(len(carry[:1]), None))]
    if limit is None:
        return filled, (filled.take([-1], axis),)
    positions = start + np.arange(values.shape[axis]).reshape(-1, *[1] * (values.ndim - 1 - axis))
    last_valid = positions * ~np.isnan(values)
    if carry:
        np.maximum(first := last_valid[(*[slice(None)] * axis, slice(1))], carry[1], out=first)
    accumulate_values(np.maximum, axis, last_valid, last_valid)
    result = np.where(positions - last_valid <= limit, filled, values)
    return result, (filled.take([-1], axis), last_valid.take([-1], axis))


def _propagate_valid(axis: int, values: NDArray[Any]) -> NDArray[Any]:
    """Return values filled without a limit. values may be overwritten."""
    if prod(values.shape[axis + 1 :]) >= MIN_VECTOR_ELEMENTS:
        _fill_rows(axis, values)
        return values
    positions = np.arange(values.shape[axis]).reshape(-1, *[1] * (values.ndim - 1 - axis))
    last_valid = np.maximum.accumulate(np.where(np.isnan(values), 0, positions), axis)
    return np.take_along_axis(values, last_valid, axis)


def _fill_rows(axis: int, values: NDArray[Any]) -> None:
    """Fill values in place, one index of axis at a time."""
    for previous, row in pairwise(np.moveaxis(values, axis, 0)):
        if row.itemsize in (4, 8):  # Unlike a masked copy, arithmetic on the bits has no branch.
            bits, previous_bits = row.view(f"u{row.itemsize}"), previous.view(f"u{row.itemsize}")
            bits ^= (bits ^ previous_bits) * np.isnan(row)
        else:
            np.copyto(row, previous, where=np.isnan(row))


def fill_gaps(array: Array, known: NDArray[Any]) -> Array:
    """Interpolate each run of NaN along the last axis linearly, at the increasing coordinates known."""
    check_task_size(array.session, "interpolate_na", array.shape[-1] * array.itemsize)
    kernel, labels = pack_kernel(_fill_block_gaps, np.asarray(known, float)), range(array.ndim)
    return apply_blockwise(
        "interpolate_na",
        kernel,
        [(array, labels)],
        [(labels, array.dtype)],
        fallible=False,
        whole=labels[-1:],
        takes_context=True,
    )[0]


@np.errstate(all="ignore")
def _fill_block_gaps(known: NDArray[Any], context: TaskContext, block: NDArray[Any]) -> None:
    """The arithmetic is that of np.interp. A run at either end of a series stays NaN."""
    for key in iterate_series(block.shape, [block.ndim - 1], CALL_STRIP_ELEMENTS):
        values = np.array(block[key], order="C").reshape(-1)
        gaps = np.flatnonzero(np.isnan(values))
        positions = gaps % len(known)
        is_first = (np.diff(gaps, prepend=-2) > 1) | (positions == 0)
        runs = is_first.cumsum() - 1
        before, after = positions[is_first][runs] - 1, positions[np.roll(is_first, -1)][runs] + 1
        is_inside = (before >= 0) & (after < len(known))
        gaps, positions, before, after = (item[is_inside] for item in (gaps, positions, before, after))
        low, high = (values[gaps - positions + index].astype(float) for index in (before, after))
        slopes = (high - low) / (known[after] - known[before])
        filled = slopes * (known[positions] - known[before]) + low
        from_above = np.where(low == high, low, slopes * (known[positions] - known[after]) + high)
        values[gaps] = np.where(np.isnan(filled), from_above, filled)  # A neighbor may be infinite.
        context.outputs[0][key] = values.reshape(block[key].shape)


def select_nearest(array: Array, axis: int, known: NDArray[Any], targets: NDArray[Any]) -> Array:
    """Like interpolate_linearly, with the nearest element, or the first of two that are equally near."""
    halves = known / 2
    result = np.take(array, np.searchsorted(halves[1:] + halves[:-1], targets), axis)
    is_inside = (targets >= known[0]) & (targets <= known[-1])
    if is_inside.all():
        return result  # type: ignore[return-value]
    return np.where(is_inside.reshape(-1, *[1] * (array.ndim - 1 - axis)), result, np.nan)  # type: ignore[return-value]


def interpolate_linearly(array: Array, axis: int, known: NDArray[Any], targets: NDArray[Any]) -> Array:
    """Interpolate from the increasing coordinates known to targets. Outside them the result is NaN."""
    lower = np.searchsorted(known, targets).clip(1, len(known) - 1) - 1
    widths = known[lower + 1] - known[lower]
    weights = np.stack([known[lower + 1] - targets, targets - known[lower]]) / widths
    weights[:, (targets < known[0]) | (targets > known[-1])] = np.nan
    weights = weights.reshape(2, -1, *[1] * (array.ndim - 1 - axis))
    if array.numblocks[axis] > 1 or has_source(array.get_expression()):
        operands = [np.take(array, lower, axis), np.take(array, lower + 1, axis), *weights]
        return apply_elementwise(
            "interp", pack_cached(_blend_neighbors), operands, array.dtype, fallible=False
        )
    labels = range(array.ndim)
    return apply_blockwise(
        "interp",
        pack_kernel(_interpolate_block, axis, lower, weights),
        [(array, labels)],
        [(labels, array.dtype)],
        fallible=False,
        whole=[axis],
        sizes={axis: len(targets)},
        takes_context=True,
    )[0]


@declare_exact
def _blend_neighbors(
    low: NDArray[Any], high: NDArray[Any], low_weights: NDArray[Any], high_weights: NDArray[Any]
) -> Any:
    """Unlike the form with a slope, this is exact at the known coordinates and keeps an infinite neighbor."""
    with np.errstate(invalid="ignore"):
        result = np.asarray(high * high_weights)
        result += low * low_weights
    # The rounded products of equal neighbors need not add up to their value. NaN weights mean out of range.
    if (is_constant := low == high).any():
        np.copyto(result, low, where=is_constant & (result == result))
    return result


def _interpolate_block(
    axis: int, lower: NDArray[Any], weights: NDArray[Any], context: TaskContext, values: NDArray[Any]
) -> None:
    for key in iterate_series(values.shape, [axis], CACHE_STRIP_ELEMENTS):
        neighbors = np.take(values[key], lower, axis), np.take(values[key], lower + 1, axis)
        context.outputs[0][key] = _blend_neighbors(*neighbors, *weights)
