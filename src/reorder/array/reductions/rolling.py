"""Moving sums, means and extrema that skip NaN, in one launch and O(log window) passes over each block."""

from collections.abc import Mapping
from math import prod
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.core.lazy_results import defer_kernel, make_unit_tiles
from reorder.array.core.lowering import create_array
from reorder.array.reductions.grouped import split_other_axes
from reorder.driver.launch import OutputSpec
from reorder.primitives.execution import TaskContext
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
        padded = np.full(shape, np.nan, values.dtype)
        padded[interior] = values
        is_nan = np.isnan(padded)
        constants = self._find_constants(padded) if self.name == "mean" else None
        np.copyto(padded, identity, where=is_nan)
        window_size = prod(sum(halo) + 1 for halo in self.halos.values())
        counts = (~is_nan).view(np.uint8).astype(np.min_scalar_type(window_size), copy=False)
        for axis, halo in self.halos.items():
            padded = _slide(ufunc, padded, axis, sum(halo) + 1)
            counts = _slide(np.add, counts, axis, sum(halo) + 1)
        np.copyto(padded, np.nan, where=counts < self.min_count)
        if constants is not None:
            np.divide(padded, counts, out=output, dtype=output.dtype.type)
            np.copyto(output, constants, where=np.isfinite(output) & (abs(constants) > 0))
        else:
            output[...] = padded

    def _find_constants(self, padded: NDArray[Any]) -> NDArray[Any]:
        """Return the value of each window whose elements are equal, or else NaN. See MeanReducer."""
        low = high = padded
        for axis, halo in self.halos.items():
            low, high = _slide(np.fmin, low, axis, sum(halo) + 1), _slide(np.fmax, high, axis, sum(halo) + 1)
        return np.where(low == high, low, np.nan)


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
