"""Moving sums, means and extrema that skip NaN, in one launch and O(log window) passes over each block."""

from collections.abc import Mapping
from math import prod
from operator import itemgetter
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.core.lazy_results import defer_kernel, make_unit_tiles
from reorder.array.core.lowering import create_array
from reorder.array.reductions.grouped import split_other_axes
from reorder.driver.launch import OutputSpec
from reorder.primitives.execution import TaskContext
from reorder.primitives.expressions.blending import select_values
from reorder.primitives.payload import pack_importable
from reorder.primitives.stage import AxisMap, Operand, make_identity_axes
from reorder.primitives.strips import CACHE_STRIP_ELEMENTS, iterate_series
from reorder.primitives.tiling import get_max_chunk
from reorder.protocol.grid import get_bounds, make_regular_chunks

Halos = Mapping[int, tuple[int, int]]
"""For each axis with a window, how many elements before and after an element belong to its window."""

_OPERATORS: dict[str, tuple[np.ufunc, float]] = {
    "sum": (np.add, 0),
    "mean": (np.add, 0),
    "max": (np.maximum, -np.inf),
    "min": (np.minimum, np.inf),
}
ROLLING_NAMES = frozenset(_OPERATORS)


def reduce_windows(array: Array, name: str, halos: Halos, min_count: int) -> Array:
    """Reduce the window of each element of a floating-point array that is not empty.

    The result is NaN where the window has fewer than min_count elements that are inside array and not NaN.
    """
    with array.session.begin_launch(f"rolling {name}") as launch:
        expression, tiles, axes = array.get_expression(), array.tiles, make_identity_axes(array.ndim)
        operand_axes = tuple(AxisMap(axis, None, *halos.get(axis, (0, 0))) for axis in range(array.ndim))
        operands, outputs = [Operand(expression, operand_axes)], [OutputSpec(array.shape, array.dtype, axes)]
        kernel = pack_importable(WindowKernel(name, dict(halos), min_count))
        units = make_unit_tiles(array.shape)
        if deferred := defer_kernel(launch, kernel, units, operands, outputs, takes_context=True):
            return create_array(launch, deferred[0], array.tiles)
        blocks = launch.plan_loop(tiles, [Operand(expression, axes)]).blocks
        loop_tiles, growth = list(tiles), 1
        for axis, halo in halos.items():
            tile_length = get_max_chunk(tiles[axis])
            # A task must not read much more halo than data.
            if len(get_bounds(blocks[axis])) > 2 and tile_length * get_max_chunk(blocks[axis]) < sum(halo):
                tile_count = -(-4 * sum(halo) // tile_length)
                loop_tiles[axis] = make_regular_chunks(array.shape[axis], tile_count * tile_length)
                growth *= tile_count
        if growth > 1:
            tiles = split_other_axes(launch, tuple(loop_tiles), list(halos), growth)
        loop = launch.plan_loop(tiles, operands)
        (result,) = launch.add_stage(loop, kernel, operands, outputs, takes_context=True)
        return create_array(launch, result, array.tiles)


class WindowKernel(NamedTuple):
    name: str
    halos: Halos
    min_count: int

    def __call__(self, context: TaskContext, values: NDArray[Any]) -> None:
        (output,) = context.outputs
        region, held = context.region, context.get_operand_region(0)
        # Where values lies in an array that has the full halo at both ends of each axis.
        interior = [slice(None)] * values.ndim
        for axis, (before, _) in self.halos.items():
            start = before - (region[axis][0] - held[axis][0])
            interior[axis] = slice(start, start + values.shape[axis])
        for key in iterate_series(values.shape, self.halos, CACHE_STRIP_ELEMENTS):
            self._reduce_strip(values[key], tuple(interior), output[key])

    def _reduce_strip(self, values: NDArray[Any], interior: tuple[slice, ...], output: NDArray[Any]) -> None:
        ufunc, identity = _OPERATORS[self.name]
        shape = [length + sum(self.halos.get(axis, ())) for axis, length in enumerate(output.shape)]
        if list(values.shape) != shape:
            (padded := np.full(shape, np.nan, values.dtype))[interior] = values
            values = padded
        window_size = prod(sum(halo) + 1 for halo in self.halos.values())
        counts: Any = window_size
        if self.min_count == window_size:  # One NaN makes the result NaN, so no mask is needed.
            totals = self._slide_axes(ufunc, values)
        else:
            is_nan = np.isnan(values)
            counts = (~is_nan).view(np.uint8).astype(np.min_scalar_type(window_size), copy=False)
            counts = self._slide_axes(np.add, counts)
            totals = self._slide_axes(ufunc, select_values(is_nan, identity, values))
            np.copyto(totals, np.nan, where=counts < self.min_count)
        if self.name == "mean":
            np.divide(totals, counts, out=output, dtype=output.dtype.type)
        else:
            output[...] = totals
        if self.min_count == window_size and (is_nan := np.isnan(output)).any():
            # The sign of a sum of NaN and -NaN depends on its position in NumPy's loop, and so on the region.
            np.copyto(output, np.nan, where=is_nan)
        if self.name == "mean" and (self.min_count != window_size or self._can_have_constant_window(values)):
            # The mean of equal elements is their value, without rounding. See MeanReducer.
            low, high = self._slide_axes(np.fmin, values), self._slide_axes(np.fmax, values)
            np.copyto(output, low, where=(low == high) & np.isfinite(output) & (low != 0))

    def _slide_axes(self, ufunc: np.ufunc, values: NDArray[Any]) -> NDArray[Any]:
        for axis, halo in self.halos.items():
            values = _slide(ufunc, values, axis, sum(halo) + 1)
        return values

    def _can_have_constant_window(self, values: NDArray[Any]) -> bool:
        """Return False only if no window of values consists of equal elements, of which none is NaN."""
        axis, window = max(((axis, sum(halo) + 1) for axis, halo in self.halos.items()), key=itemgetter(1))
        if window == 1:
            return False
        values = values.swapaxes(0, axis)
        is_repeated = values[1:] == values[:-1]
        return bool(is_repeated.any() and _slide(np.logical_and, is_repeated, 0, window - 1).any())


def _slide(ufunc: np.ufunc, values: NDArray[Any], axis: int, window: int) -> NDArray[Any]:
    """Reduce each run of window elements, from runs whose lengths are the powers of two in window.

    Unlike a running sum, this has no cancellation, and an infinity affects only the windows that contain it.
    """
    values = values.swapaxes(0, axis)
    length = len(values) - window + 1
    result, offset = None, 0
    for bit in range(window.bit_length()):
        if bit:
            half = 1 << (bit - 1)
            values = ufunc(values[:-half], values[half:])
        if window >> bit & 1:
            part = values[offset : offset + length]
            result = part if result is None else ufunc(result, part)
            offset += 1 << bit
    return np.swapaxes(result, 0, axis)  # type: ignore[arg-type]
