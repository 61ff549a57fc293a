"""Cubic spline interpolation with not-a-knot ends, as in SciPy, of all series along an axis at once."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.core.blockwise import apply_blockwise
from reorder.array.core.core_axes import check_task_size
from reorder.primitives.execution import TaskContext
from reorder.primitives.payload import pack_importable
from reorder.primitives.strips import CACHE_STRIP_ELEMENTS, iterate_series

MIN_KNOT_COUNT = 4

MAX_SOLVED_ELEMENTS = 1 << 21
"""Each row of a strip of series is one call of a ufunc, so a strip is wide, and exceeds the cache."""


def interpolate_cubically(array: Array, axis: int, known: NDArray[Any], targets: NDArray[Any]) -> Array:
    """Like interpolate_linearly, for at least MIN_KNOT_COUNT coordinates. A series with a NaN becomes NaN."""
    check_task_size(array.session, "interp", max(len(known), len(targets)) * array.itemsize)
    labels, kernel = range(array.ndim), _SplineKernel(axis, known.astype(float), targets.astype(float))
    return apply_blockwise(
        "interp",
        pack_importable(kernel),
        [(array, labels)],
        [(labels, array.dtype)],
        fallible=False,
        whole=[axis],
        sizes={axis: len(targets)},
        takes_context=True,
    )[0]


class _SplineKernel(NamedTuple):
    axis: int
    known: NDArray[np.float64]
    targets: NDArray[np.float64]

    @np.errstate(all="ignore")
    def __call__(self, context: TaskContext, block: NDArray[Any]) -> None:
        widths = np.diff(self.known)
        lower = np.searchsorted(self.known, self.targets, "right").clip(1, len(widths)) - 1
        fractions = (self.targets - self.known[lower]) / widths[lower]
        fractions[(self.targets < self.known[0]) | (self.targets > self.known[-1])] = np.nan
        # The cubic Hermite basis, for the values and then the slopes at both ends of an interval.
        rise, bulge = fractions**2 * (3 - 2 * fractions), widths[lower] * fractions * (1 - fractions)
        weights = np.stack([1 - rise, rise, bulge * (1 - fractions), -bulge * fractions])[:, :, None]
        for key in iterate_series(block.shape, [self.axis], MAX_SOLVED_ELEMENTS):
            target = np.moveaxis(context.outputs[0][key], self.axis, 0)
            values = np.ascontiguousarray(np.moveaxis(block[key], self.axis, 0)).reshape(len(self.known), -1)
            slopes = _solve_slopes(widths, values)
            for rows in _split_rows(len(lower), values.shape[1]):
                indices = lower[rows]
                total = values[indices] * weights[0, rows]
                total += values[indices + 1] * weights[1, rows]
                total += slopes[indices] * weights[2, rows]
                total += slopes[indices + 1] * weights[3, rows]
                target[rows] = total.reshape(-1, *target.shape[1:])


def _split_rows(row_count: int, row_length: int) -> list[slice]:
    step = max(1, CACHE_STRIP_ELEMENTS // 2 // row_length)
    return [slice(start, min(start + step, row_count)) for start in range(0, row_count, step)]


def _solve_slopes(widths: NDArray[np.float64], values: NDArray[Any]) -> NDArray[np.float64]:
    """Return the first derivative at each knot, for one series per column. The system is tridiagonal."""

    def find_secants(start: int, stop: int) -> Any:
        return (
            np.subtract(values[start + 1 : stop + 1], values[start:stop], dtype=float)
            / widths[start:stop, None]
        )

    slopes, count = np.empty(values.shape), len(widths)
    for rows in _split_rows(count - 1, values.shape[1]):
        secants, inner = find_secants(rows.start, rows.stop + 1), slopes[1:-1][rows]
        np.multiply(secants[:-1], 3 * widths[1:, None][rows], out=inner)
        inner += secants[1:] * (3 * widths[rows, None])
    # At each end, the third derivative is continuous across the neighboring knot.
    for index, (outer, other), secants in (
        (0, widths[:2], find_secants(0, 2)),
        (-1, widths[:-3:-1], find_secants(count - 2, count)[::-1]),
    ):
        slopes[index] = ((3 * outer + 2 * other) * other * secants[0] + outer**2 * secants[1]) / (
            outer + other
        )
    sums = (widths[:-1] + widths[1:]).tolist()
    below, above = [*widths[1:].tolist(), sums[-1]], [sums[0], *widths[:-1].tolist()]
    pivots, series_rows = [widths[1], *[2 * item for item in sums], widths[-2]], list(slopes)
    for index in range(count):
        factor = below[index] / pivots[index]
        pivots[index + 1] -= factor * above[index]
        series_rows[index + 1] -= factor * series_rows[index]
    slopes /= np.array(pivots)[:, None]
    for index in reversed(range(count)):
        series_rows[index] -= above[index] / pivots[index] * series_rows[index + 1]
    return slopes
