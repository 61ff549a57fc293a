"""The arithmetic of reductions, which runs in executors.

A reducer turns values into a state, merges states, and finishes a state into the result.
"""

import warnings
from collections.abc import Container, Sequence
from dataclasses import dataclass
from math import prod
from typing import Any, ClassVar, Protocol

import numpy as np
from numpy.typing import NDArray

from reorder.array.core.partial_results import AxisTuple as AxisTuple
from reorder.array.core.partial_results import State as State
from reorder.array.core.partial_results import StateReducer
from reorder.primitives.strips import (
    REDUCTION_STRIP_ELEMENTS,
)
from reorder.protocol.grid import Region

MIN_ROW_ELEMENTS = 2048
"""Shorter contiguous rows make NumPy's per-row overhead noticeable."""

MAX_UNROLLED_LENGTH = 8
MAX_LAYER_COUNT = 8
MAX_CANDIDATE_DIVISOR = 32
"""Gathering a series costs up to this many times as much as comparing it in place."""
MIN_LANE_COUNT = 256
MAX_SEQUENTIAL_TERMS = 1024
"""Bounds the error of a single-precision sum, which would otherwise grow with the length of a block."""


class Reducer(StateReducer, Protocol):
    def reduce(self, axes: AxisTuple, region: Region, values: NDArray[Any], extra: Any = True) -> State:
        """Return the state of values, which are region of the input. extra is a mask or weights."""


def _reduce_axes(ufunc: np.ufunc, values: NDArray[Any], axes: AxisTuple, dtype: Any = None) -> NDArray[Any]:
    """ufunc.reduce with keepdims=True. NumPy's own loop over a very short last axis is many times slower."""
    values = np.asarray(values)
    if ufunc is np.add and np.dtype(values.dtype if dtype is None else dtype).char in "fF":
        outer_axes = _find_outer_axes(values, axes) if values.size > MAX_SEQUENTIAL_TERMS else []
        if prod(values.shape[axis] for axis in outer_axes) > MAX_SEQUENTIAL_TERMS:
            return _sum_in_runs(values, axes, dtype, outer_axes)
    last = values.ndim - 1
    is_short = last in axes and 1 < values.shape[last] <= MAX_UNROLLED_LENGTH
    if not is_short or values.size < MIN_ROW_ELEMENTS or values.dtype.kind not in "biuf":
        return np.asarray(ufunc.reduce(values, axes, dtype, keepdims=True))
    result: NDArray[Any] = ufunc.reduce(values[..., :1], (), dtype)
    for index in range(1, values.shape[last]):
        ufunc(result[..., 0], values[..., index], out=result[..., 0], dtype=result.dtype, casting="unsafe")
    others = tuple(axis for axis in axes if axis != last)
    return ufunc.reduce(result, others, result.dtype, keepdims=True) if others else result


def _find_outer_axes(values: NDArray[Any], axes: AxisTuple) -> list[int]:
    """Return those of axes along which NumPy adds sequentially: they are outside a kept axis in memory."""
    strides = {axis: abs(stride) for axis, stride in enumerate(values.strides) if values.shape[axis] > 1}
    kept = [stride for axis, stride in strides.items() if axis not in axes]
    return [axis for axis in axes if kept and axis in strides and strides[axis] > min(kept)]


def _sum_in_runs(values: NDArray[Any], axes: AxisTuple, dtype: Any, outer_axes: list[int]) -> NDArray[Any]:
    """Sum short runs in single precision, and their sums in double precision."""
    axis, *others = outer_axes
    step = max(1, MAX_SEQUENTIAL_TERMS // prod(values.shape[other] for other in others))
    first, *runs = np.split(values, range(step, values.shape[axis], step), axis)
    result = sum_axes(first, axes, dtype)
    total = result.astype(np.promote_types(result.dtype, np.float64))
    for run in runs:
        total += sum_axes(run, axes, dtype)
    return total.astype(result.dtype)


def sum_axes(values: NDArray[Any], axes: AxisTuple, dtype: Any = None) -> NDArray[Any]:
    return _reduce_axes(np.add, values, axes, dtype)


def find_valid(values: NDArray[Any], mask: Any, skips_nan: bool) -> Any:
    """Return the mask of the elements that take part, or True if all do."""
    if not skips_nan or values.dtype.kind not in "fc":
        return mask
    valid = values == values
    if mask is not True:
        return valid & mask
    return True if valid.all() else valid


def zero_invalid(values: NDArray[Any], valid: Any) -> NDArray[Any]:
    if valid is True:
        return values
    if values.dtype.kind == "f" and values.itemsize in (4, 8):
        # Multiplying the bit patterns has no data-dependent branch, unlike np.where.
        return np.asarray(values.view(f"u{values.itemsize}") * valid, f"u{values.itemsize}").view(
            values.dtype
        )
    return np.where(valid, values, np.zeros((), values.dtype))


def count_valid(shape: tuple[int, ...], axes: AxisTuple, valid: Any) -> NDArray[Any]:
    count = prod([shape[axis] for axis in axes])
    if valid is True:
        return np.full([1 if axis in axes else length for axis, length in enumerate(shape)], count)
    ones = np.asarray(np.asarray(valid).view(np.uint8) != 0)  # True can be any nonzero byte.
    return sum_axes(ones.view(np.uint8), axes, np.min_scalar_type(count)).astype(np.intp)


def _sum_whole_series(values: NDArray[Any], axes: AxisTuple, dtype: np.dtype[Any]) -> State | None:
    """Return (sum, count) if each series is all NaN or has none, as under a land mask. It needs no mask."""
    if values.ndim - 1 in axes or values.dtype.char not in "fd" or values.size < 8 * MIN_ROW_ELEMENTS:
        return None
    total, count = sum_axes(values, axes, dtype), count_valid(values.shape, axes, True)
    if (is_nan := np.isnan(total)).any():
        if not np.array_equal(is_nan, np.isnan(np.fmax.reduce(values, axes, keepdims=True))):
            return None
        total[is_nan] = count[is_nan] = 0
    return total, count


@dataclass(frozen=True)
class UfuncReducer:
    """sum, prod, min, max, any, all, count_nonzero and their NaN-skipping forms."""

    ufunc: np.ufunc
    dtype: np.dtype[Any]
    """Of the accumulator."""
    skips_nan: bool = False
    initial: Any = None
    counts_nonzero: bool = False

    def reduce(self, axes: AxisTuple, region: Region, values: NDArray[Any], extra: Any = True) -> State:
        is_boolean_sum = (
            self.ufunc is np.add and values.dtype == bool and self.dtype == np.intp and extra is True
        )
        if self.counts_nonzero or is_boolean_sum:
            return (count_valid(values.shape, axes, values != 0 if values.dtype != bool else values),)
        options = {}
        if self.ufunc.identity is None:
            if extra is not True:
                options = {"where": extra, "initial": self.initial}
        elif self.ufunc is np.add:
            values = zero_invalid(values, find_valid(values, extra, self.skips_nan))
        else:
            options = {"where": find_valid(values, extra, self.skips_nan)}
        dtype = None if self.dtype.kind in "mM" else self.dtype
        if not options:
            return (_reduce_axes(self.ufunc, values, axes, dtype),)
        return (np.asarray(self.ufunc.reduce(values, axes, dtype, keepdims=True, **options)),)

    def add_layer(self, totals: Sequence[NDArray[Any]], values: NDArray[Any]) -> None:
        valid = find_valid(values, True, self.skips_nan and self.ufunc is np.add)
        self.ufunc(totals[0], zero_invalid(values, valid), out=totals[0])

    def merge(self, axes: AxisTuple, state: State) -> State:
        return (np.asarray(self.ufunc.reduce(state[0], axes, keepdims=True), self.dtype),)

    def finish(self, state: State) -> NDArray[Any]:
        result = (
            state[0] if self.initial is None else self.ufunc(state[0], np.asarray(self.initial, self.dtype))
        )
        if self.skips_nan and self.ufunc.identity is None and np.isnan(result).any():
            warnings.warn("All-NaN slice encountered", RuntimeWarning, stacklevel=1)
        return result


@dataclass(frozen=True)
class MeanReducer:
    """State: (sum, count), and with tracks_constants the value that all elements have, or else NaN."""

    count_index: ClassVar[int] = 1
    dtype: np.dtype[Any]
    skips_nan: bool
    tracks_constants: bool = False
    """The variance of a constant series is 0, so a rounded mean makes its standardized values infinite."""

    def reduce(self, axes: AxisTuple, region: Region, values: NDArray[Any], extra: Any = True) -> State:
        state = self._sum_values(axes, values, extra)
        return (*state, _find_constants(values, axes, extra, state[1])) if self.tracks_constants else state

    def _sum_values(self, axes: AxisTuple, values: NDArray[Any], extra: Any) -> State:
        if self.skips_nan and extra is True and (state := _sum_whole_series(values, axes, self.dtype)):
            return state
        valid = find_valid(values, extra, self.skips_nan)
        return sum_axes(zero_invalid(values, valid), axes, self.dtype), count_valid(values.shape, axes, valid)

    def add_layer(self, totals: Sequence[NDArray[Any]], values: NDArray[Any]) -> None:
        valid = find_valid(values, True, self.skips_nan)
        self.add_state(totals, (zero_invalid(values, valid), valid, values))

    def add_state(self, totals: Sequence[NDArray[Any]], state: State) -> None:
        total, count = totals[:2]
        if self.tracks_constants:
            np.copyto(totals[2], np.nan, where=np.logical_and(totals[2] != state[2], state[1]))
            if not count.all():
                np.copyto(totals[2], state[2], where=count == 0)
        total += state[0]
        count += state[1]

    def merge(self, axes: AxisTuple, state: State) -> State:
        sums = tuple([sum_axes(part, axes) for part in state[:2]])
        if not self.tracks_constants:
            return sums
        return *sums, _find_equal_extrema(np.minimum, np.maximum, state[2], axes, state[1] > 0)

    def finish(self, state: State) -> NDArray[Any]:
        total, count = state[:2]
        if is_empty := not count.all():
            warnings.warn("Mean of empty slice", RuntimeWarning, stacklevel=1)
        with np.errstate(invalid="ignore" if self.skips_nan and is_empty else None):
            mean = total / count
        return _restore_constants(mean, state[2]) if self.tracks_constants else mean


def _restore_constants(mean: NDArray[Any], constants: NDArray[Any]) -> NDArray[Any]:
    return np.where(np.isfinite(mean) & (abs(constants) > 0), constants, mean)


def _find_constants(values: NDArray[Any], axes: AxisTuple, mask: Any, count: NDArray[Any]) -> NDArray[Any]:
    """Return the value of each series whose elements other than NaN are equal, and NaN for any other."""
    if mask is True:
        first, last = (
            values[tuple([end if axis in axes else slice(None) for axis in range(values.ndim)])]
            for end in (slice(1), slice(-1, None))
        )
        is_candidate = ~((first < last) | (first > last) | (count == 0))
        # In rounded data some series end as they begin, and only those need a comparison of all elements.
        if (candidate_count := np.count_nonzero(is_candidate)) * MAX_CANDIDATE_DIVISOR <= is_candidate.size:
            constants = np.full(count.shape, np.nan, values.dtype.type)
            if candidate_count:
                series = np.moveaxis(values, axes, range(-len(axes), 0))[is_candidate.squeeze(axes)]
                series = series.reshape(candidate_count, -1)
                constants[is_candidate] = _find_equal_extrema(np.fmin, np.fmax, series, (1,), True).ravel()
            return constants
    return _find_equal_extrema(np.fmin, np.fmax, values, axes, mask)


def _find_extrema(
    minimum: np.ufunc, maximum: np.ufunc, values: NDArray[Any], axes: AxisTuple, mask: Any
) -> tuple[NDArray[Any], NDArray[Any]]:
    if mask is True and values.size:
        return _reduce_axes(minimum, values, axes), _reduce_axes(maximum, values, axes)
    low = minimum.reduce(values, axes, keepdims=True, initial=np.inf, where=mask)
    return low, maximum.reduce(values, axes, keepdims=True, initial=-np.inf, where=mask)


def _find_equal_extrema(
    minimum: np.ufunc, maximum: np.ufunc, values: NDArray[Any], axes: AxisTuple, mask: Any
) -> NDArray[Any]:
    low, high = _find_extrema(minimum, maximum, values, axes, mask)
    return np.where(low == high, low, np.nan)


def _remove_repeats(values: Any, axes: Container[int]) -> Any:
    """Return values with length 1 along each of axes on which it is broadcast."""
    strides = enumerate(np.asarray(values).strides)
    return np.asarray(values)[
        tuple([slice(1 if axis in axes and not step else None) for axis, step in strides])
    ]


@dataclass(frozen=True)
class WeightedMeanReducer:
    """State: (weighted sum, sum of weights), and with tracks_constants (has values, their shared value)."""

    dtype: np.dtype[Any]
    tracks_constants: bool = False

    def reduce(self, axes: AxisTuple, region: Region, values: NDArray[Any], extra: Any = True) -> State:
        sums = self._sum_values(axes, values, extra)
        if not self.tracks_constants:
            return sums
        values = values if values.dtype.kind == "f" else values.astype(self.dtype)
        mask = True if np.all(_remove_repeats(extra, range(values.ndim))) else extra != 0
        if mask is True:  # Only the extrema of a series without values are not ordered.
            low, high = _find_extrema(np.fmin, np.fmax, values, axes, True)
            return *sums, low <= high, np.where(low == high, low, np.nan)
        count = count_valid(values.shape, axes, find_valid(values, mask, skips_nan=True))
        return *sums, count > 0, _find_constants(values, axes, mask, count)

    def _sum_values(self, axes: AxisTuple, values: NDArray[Any], extra: Any) -> State:
        return sum_axes(np.multiply(values, extra, dtype=self.dtype), axes), sum_axes(extra, axes, self.dtype)

    def merge(self, axes: AxisTuple, state: State) -> State:
        sums = tuple([sum_axes(part, axes) for part in state[:2]])
        if not self.tracks_constants:
            return sums
        constants = _find_equal_extrema(np.minimum, np.maximum, state[3], axes, state[2])
        return *sums, _reduce_axes(np.logical_or, state[2], axes), constants

    def finish(self, state: State) -> NDArray[Any]:
        mean = self._divide_sums(state)
        return _restore_constants(mean, state[3]) if self.tracks_constants else mean

    def _divide_sums(self, state: State) -> NDArray[Any]:
        if not state[1].all():
            raise ZeroDivisionError("Weights sum to zero, can't be normalized")
        return np.asarray(state[0] / state[1])


@dataclass(frozen=True)
class ValidWeightedMeanReducer(WeightedMeanReducer):
    """Skips NaN and its weight. The mean is NaN where the remaining weights sum to zero."""

    skips_nan: bool = True

    def _sum_values(self, axes: AxisTuple, values: NDArray[Any], extra: Any) -> State:
        # Along an axis on which the weights are broadcast, adding first saves most multiplications.
        constant_axes = tuple(axis for axis in axes if not extra.strides[axis])
        weights = _remove_repeats(extra, axes)
        valid = find_valid(values, True, self.skips_nan)
        totals, counts = zero_invalid(values, valid), valid
        if constant_axes:
            totals = sum_axes(totals, constant_axes, self.dtype)
            counts = count_valid(values.shape, constant_axes, valid)
        return tuple(
            sum_axes(np.multiply(part, weights, dtype=self.dtype), axes) for part in (totals, counts)
        )

    def _divide_sums(self, state: State) -> NDArray[Any]:
        return np.asarray(state[0] / np.where(state[1] != 0, state[1], np.nan))


def _multiply_real(first: NDArray[Any], second: NDArray[Any]) -> NDArray[Any]:
    return np.asarray((first * second.conj()).real if first.dtype.kind == "c" else first * second)


@dataclass(frozen=True)
class VarianceReducer:
    """State: (count, center, sum of deviations from center, sum of squared deviations).

    The center is the rounded mean. Keeping the sum of deviations makes a merge independent of that rounding,
    so the result is as accurate as a two-pass algorithm's.
    """

    count_index: ClassVar[int] = 0
    dtype: np.dtype[Any]
    skips_nan: bool
    ddof: float
    takes_root: bool

    def reduce(self, axes: AxisTuple, region: Region, values: NDArray[Any], extra: Any = True) -> State:
        if self.skips_nan and extra is True and (state := _sum_whole_series(values, axes, self.dtype)):
            valid, (total, count) = True, state
        else:
            valid = find_valid(values, extra, self.skips_nan)
            total, count = (
                sum_axes(zero_invalid(values, valid), axes, self.dtype),
                count_valid(values.shape, axes, valid),
            )
        center = np.asarray(total / np.maximum(count, 1), self.dtype)
        deviations = zero_invalid(np.asarray(values - center), valid)
        wide = np.promote_types(self.dtype, np.float64)
        sums = sum_axes(deviations, axes).astype(wide)
        squares = sum_axes(_multiply_real(deviations, deviations), axes).astype(np.finfo(wide).dtype)
        if not count.all():
            sums[count == 0] = squares[count == 0] = 0
        if wide == self.dtype:
            return count, center, sums, squares
        # A constant series gets its value as the center. Otherwise merge would round its variance above 0.
        with np.errstate(under="ignore"):
            is_finite = np.isfinite(sums)
            mean = center + np.where(is_finite, sums, 0) / np.maximum(count, 1)
            shift = np.subtract(center, mean, out=np.zeros_like(sums), where=is_finite)
            moved = sums + count * shift
            squares += _multiply_real(shift, np.where(is_finite, sums + moved, 0))
        return count, np.asarray(mean), np.asarray(moved), squares

    def add_layer(self, totals: Sequence[NDArray[Any]], values: NDArray[Any]) -> None:
        """The center stays, or becomes the first valid value. The sums are in double precision."""
        count, center, deviations, squares = totals
        valid = find_valid(values, True, self.skips_nan)
        if not count.all():
            np.copyto(center, values, where=(count == 0) & valid)
        deviation = zero_invalid(values - center, valid)
        count += valid
        deviations += deviation
        squares += np.square(deviation, out=deviation)

    @np.errstate(under="ignore")
    def merge(self, axes: AxisTuple, state: State) -> State:
        counts, centers, deviations, squares = state
        count = sum_axes(counts, axes)
        center = sum_axes(centers * (counts / np.maximum(count, 1)), axes)
        shifts = centers - center
        moved = deviations + counts * shifts
        return (
            count,
            center,
            sum_axes(moved, axes),
            sum_axes(squares + _multiply_real(shifts, deviations + moved), axes),
        )

    def finish(self, state: State) -> NDArray[Any]:
        count, _, deviations, squares = state
        with np.errstate(under="ignore"):
            correction = _multiply_real(deviations, deviations / np.maximum(count, 1))
        squares = np.maximum(
            squares - np.where(np.isinf(squares) & np.isfinite(deviations), 0, correction), 0
        )
        freedom = np.maximum(count - self.ddof, 0)
        if not freedom.all():
            warnings.warn("Degrees of freedom <= 0 for slice", RuntimeWarning, stacklevel=1)
            if self.skips_nan:
                freedom = np.where(freedom > 0, freedom, np.nan)
        variance: NDArray[Any] = squares / freedom
        return np.sqrt(variance) if self.takes_root else variance


@dataclass(frozen=True)
class ArgReducer:
    """State: (extreme value, its index, whether any element is not NaN). Ties go to the least index."""

    is_maximum: bool
    skips_nan: bool
    flattened_shape: tuple[int, ...] | None
    """The shape of the input if axis is None."""

    def reduce(self, axes: AxisTuple, region: Region, values: NDArray[Any], extra: Any = True) -> State:
        valid = find_valid(values, True, self.skips_nan)
        if valid is not True:
            values = np.where(valid, values, -np.inf if self.is_maximum else np.inf)
        locate: Any = np.argmax if self.is_maximum else np.argmin
        if self.flattened_shape is None:
            if values.dtype.kind in "iuf" and prod(values.shape[axes[0] + 1 :]) >= MIN_LANE_COUNT:
                extreme, index = self._locate_across_lanes(values, axes[0])
            else:
                index = locate(values, axes[0], keepdims=True)
                extreme = np.take_along_axis(values, index, axes[0])
            index = index + region[axes[0]][0]
        else:
            local = np.unravel_index(locate(values), values.shape)
            position = tuple(offset + start for offset, (start, _) in zip(local, region, strict=True))
            extreme = np.full((1,) * values.ndim, values[local])
            index = np.full(extreme.shape, np.ravel_multi_index(position, self.flattened_shape))
        return extreme, index, np.ones(index.shape, bool) if valid is True else valid.any(axes, keepdims=True)

    def _locate_across_lanes(self, values: NDArray[Any], axis: int) -> State:
        """Return the extreme and its first index. np.argmax would transpose values, and loop per lane."""
        extreme = (np.maximum if self.is_maximum else np.minimum).reduce(values, axis, keepdims=True)
        is_extreme, length = values == extreme, values.shape[axis]
        if (extreme != extreme).any():
            is_extreme |= values != values
        ranks = np.arange(length, 0, -1, dtype=np.min_scalar_type(length))
        ranks = is_extreme.view(np.uint8) * ranks.reshape(-1, *[1] * (values.ndim - 1 - axis))
        return extreme, length - ranks.max(axis, keepdims=True).astype(np.intp)

    def merge(self, axes: AxisTuple, state: State) -> State:
        values, indices, valid = state
        extreme = (np.max if self.is_maximum else np.min)(values, axes, keepdims=True)
        candidates = np.where((values == extreme) | (values != values), indices, np.iinfo(np.intp).max)
        return extreme, candidates.min(axes, keepdims=True), np.asarray(valid.any(axes, keepdims=True))

    def finish(self, state: State) -> NDArray[Any]:
        if not state[2].all():
            raise ValueError("All-NaN slice encountered")
        return state[1]


def fold_state(reducer: Reducer, axis: int, totals: Sequence[NDArray[Any]], state: State) -> None:
    """Merge state into totals, in place. Both have length 1 along axis."""
    if isinstance(reducer, MeanReducer):
        reducer.add_state(totals, state)
        return
    has_only_sums = isinstance(reducer, WeightedMeanReducer) and not reducer.tracks_constants
    if isinstance(reducer, UfuncReducer) or has_only_sums:
        ufunc = reducer.ufunc if isinstance(reducer, UfuncReducer) else np.add
        for total, part in zip(totals, state, strict=True):
            ufunc(total, part, out=total)
        return
    merged = reducer.merge(
        (axis,), tuple(np.concatenate(pair, axis) for pair in zip(totals, state, strict=True))
    )
    for total, part in zip(totals, merged, strict=True):
        total[...] = part


def can_add_layers(reducer: Reducer, dtypes: Sequence[np.dtype[Any]], length: int) -> bool:
    """Return whether to merge length elements per result one at a time, with add_layer.

    For chunks of few time steps, building and merging a state costs many times as much as the arithmetic.
    """
    if not hasattr(reducer, "add_layer") or any(dtype.char not in "fd" for dtype in dtypes):
        return False
    if isinstance(reducer, UfuncReducer | MeanReducer):
        ufunc = getattr(reducer, "ufunc", np.add)
        return length == 1 and dtypes[0] == reducer.dtype and (ufunc is np.add or ufunc.identity is None)
    return length <= MAX_LAYER_COUNT


def narrow_state_dtypes(
    reducer: Reducer, dtypes: Sequence[np.dtype[Any]], element_count: int
) -> tuple[np.dtype[Any], ...]:
    """Return the dtypes in which to store a state of at most element_count elements per result."""
    if element_count > np.iinfo(np.int32).max:
        return tuple(dtypes)
    count_index = getattr(reducer, "count_index", None)
    return tuple(np.dtype(np.int32) if index == count_index else dtype for index, dtype in enumerate(dtypes))


def allocate_totals(
    reducer: Reducer, shape: Sequence[int], dtypes: Sequence[np.dtype[Any]], piece_count: int
) -> list[NDArray[Any]]:
    """Return the arrays into which piece_count states are folded. Long sums get double precision."""
    is_sum = not isinstance(reducer, ArgReducer) and getattr(reducer, "ufunc", np.add) is np.add
    is_wide = is_sum and (piece_count > MAX_SEQUENTIAL_TERMS // 4 or prod(shape) <= REDUCTION_STRIP_ELEMENTS)
    return [
        np.empty(shape, np.promote_types(dtype, float) if is_wide and dtype.kind in "fc" else dtype)
        for dtype in dtypes
    ]
