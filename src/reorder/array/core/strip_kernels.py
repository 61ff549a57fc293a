"""Calls a built-in kernel on strips of a large block, which bounds its temporaries whatever the tiles are."""

from collections.abc import Callable, Iterable
from math import prod
from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.array.core.lowering import pack_kernel
from reorder.primitives.casts import copy_checked
from reorder.primitives.execution import TaskContext
from reorder.primitives.payload import Payload
from reorder.primitives.regions import slice_array
from reorder.primitives.stage import Axes
from reorder.primitives.strips import CALL_STRIP_ELEMENTS, MIN_SERIES_COUNT, iterate_strips
from reorder.protocol.grid import get_region_shape


def wrap_in_strips(
    kernel: Payload, shapes: Iterable[tuple[int, ...]], stage_options: dict[str, Any]
) -> tuple[Payload, dict[str, Any]]:
    """Return the kernel and the options of a stage over operands of shapes.

    kernel must treat the elements of the loop independently, and every output must span the loop.
    """
    if (
        any(stage_options.values())
        or max(map(prod, shapes)) <= 2 * CALL_STRIP_ELEMENTS
        or kernel.get_manifest()
    ):
        return kernel, stage_options
    return pack_kernel(_call_in_strips, kernel.load()), {"takes_context": True}


def _call_in_strips(function: Callable[..., Any], context: TaskContext, *blocks: NDArray[Any]) -> Any:
    shape = get_region_shape(context.region)
    inputs = list(zip(blocks, context.operand_axes, strict=True))
    outputs = list(zip(context.outputs, context.output_axes, strict=True))
    largest_size = max(block.size for block, _ in (*inputs, *outputs))
    # Each call repeats the work on an operand that is not split, such as sorting a lookup table.
    strip_size = max([CALL_STRIP_ELEMENTS, *[block.size for block, axes in inputs if not any(axes)]])
    if largest_size <= 2 * strip_size:
        return function(*blocks)
    for slices in iterate_strips(shape, max(MIN_SERIES_COUNT, prod(shape) * strip_size // largest_size)):
        results = function(*[_select_strip(*item, slices) for item in inputs])
        for item, values in zip(outputs, results if len(outputs) > 1 else [results], strict=True):
            copy_checked(_select_strip(*item, slices), np.asarray(values))
    return None


def _select_strip(block: NDArray[Any], axes: Axes, slices: tuple[slice, ...]) -> NDArray[Any]:
    return slice_array(block, [slice(None) if axis is None else slices[axis.loop_axis] for axis in axes])
