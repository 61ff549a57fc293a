"""Differences, derivatives, integrals and convolutions along an axis."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_index, normalize_axis_tuple
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.core.core_axes import apply_to_axes, check_task_size
from reorder.array.core.creation import asarray
from reorder.array.core.dispatch import implements
from reorder.array.core.lazy_results import add_or_defer_stage, defer_kernel, make_unit_tiles
from reorder.array.core.lowering import (
    call_on_driver,
    convert_input,
    create_array,
    find_session,
    pack_cached,
    pack_kernel,
)
from reorder.array.core.safety import are_numeric, declare_exact
from reorder.array.elementwise.functions import apply_elementwise
from reorder.array.manipulation.shapes import slice_axis
from reorder.driver.launch import OutputSpec
from reorder.primitives.execution import RegionReader, TaskContext
from reorder.primitives.expressions import BoxContext, has_source
from reorder.primitives.stage import AxisMap, Operand, make_identity_axes
from reorder.primitives.strips import CALL_STRIP_ELEMENTS, iterate_series
from reorder.primitives.tiling import merge_runs
from reorder.protocol.grid import encode_chunks, get_bounds, get_region_shape, get_relative_slices


def _split_neighbors(array: Array, axis: int) -> tuple[Array, Array]:
    """Return views of elements 1: and :-1 along axis."""
    return slice_axis(array, axis, slice(1, None)), slice_axis(array, axis, slice(None, -1))


@implements(np.diff)
def diff(a: Any, n: int = 1, axis: int = -1, prepend: Any = None, append: Any = None) -> Any:
    result: Any = asarray(a)
    if n < 0:
        raise ValueError(f"order must be non-negative, but n={n}")
    if n == 0:
        return result
    axis = normalize_axis_index(axis, result.ndim)
    if prepend is not None or append is not None:
        end_shape = (*result.shape[:axis], 1, *result.shape[axis + 1 :])
        parts = [convert_input(part) for part in (prepend, result, append) if part is not None]
        result = np.concatenate(
            [part if part.ndim else np.broadcast_to(part, end_shape) for part in parts], axis
        )
    for _ in range(n):
        result = (np.not_equal if result.dtype == bool else np.subtract)(*_split_neighbors(result, axis))
    return result


@implements(np.ediff1d)
def diff_flattened(ary: Any, to_end: Any = None, to_begin: Any = None) -> Any:
    differences = np.subtract(*_split_neighbors(asarray(ary).reshape(-1), 0))
    parts = [convert_input(part).reshape(-1) for part in (to_begin, differences, to_end) if part is not None]
    return differences if len(parts) == 1 else np.concatenate(parts, dtype=differences.dtype)


def _differentiate_whole(spacing: Any, axis: int, edge_order: Any, block: NDArray[Any]) -> Any:
    return np.gradient(block, spacing, axis=axis, edge_order=edge_order)


def _differentiate_with_halo(
    spacing: Any, axis: int, edge_order: Any, context: TaskContext, reader: RegionReader
) -> None:
    """Read stored values strip by strip, so that the block is never copied together with its halo."""
    (output,), region = context.outputs, reader.region
    read = reader.read if has_source(context.stage.operands[0].expression) else reader.evaluate_piece
    interior = (*[slice(None)] * axis, get_relative_slices(context.region, region)[axis])
    for strip in iterate_series(get_region_shape(region), [axis], CALL_STRIP_ELEMENTS):
        spans = [range(*span)[part] for span, part in zip(region, strip, strict=True)]
        values = read(tuple([(span.start, span.stop) for span in spans]))
        output[strip] = _differentiate_whole(spacing, axis, edge_order, values)[interior]


def _differentiate_box(
    spacing: Any, axis: int, edge_order: Any, context: BoxContext, values: NDArray[Any]
) -> Any:
    interior = get_relative_slices(context.region, context.get_operand_region(0))
    return _differentiate_whole(spacing, axis, edge_order, values)[interior]


@declare_exact
def _divide_difference(high: NDArray[Any], low: NDArray[Any], distance: Any) -> Any:
    return (high - low) / distance


@declare_exact
def _combine_neighbors(*operands: NDArray[Any]) -> Any:
    low, center, high, low_weight, center_weight, high_weight = operands
    return low_weight * low + center_weight * center + high_weight * high


def _differentiate_lazily(array: Array, spacing: Any, axis: int) -> Array:
    """Express np.gradient as elementwise functions of slices, which stay unevaluated over a file."""

    def apply_function(function: Any, slices: Sequence[slice], *constants: Any) -> Array:
        operands = [*(slice_axis(array, axis, key) for key in slices), *constants]
        return apply_elementwise("gradient", pack_cached(function), operands, array.dtype, fallible=False)

    high, low = slice(2, None), slice(None, -2)
    if np.ndim(spacing):
        steps = _get_steps(spacing).reshape(-1, *[1] * (array.ndim - 1 - axis))
        before, after, first, last = steps[:-1], steps[1:], steps[:1], steps[-1:]
        weights = (
            -after / (before * (before + after)),
            (after - before) / (before * after),
            before / (after * (before + after)),
        )
        interior = apply_function(_combine_neighbors, [low, slice(1, -1), high], *weights)
    else:
        first = last = spacing
        interior = apply_function(_divide_difference, [high, low], 2.0 * spacing)
    start = apply_function(_divide_difference, [slice(1, 2), slice(1)], first)
    end = apply_function(_divide_difference, [slice(-1, None), slice(-2, -1)], last)
    return asarray(np.concatenate([start, interior, end], axis), chunks=array.chunks)


def _get_steps(coordinates: Any) -> NDArray[Any]:
    values = np.asarray(coordinates)
    return np.diff(values.astype(float) if values.dtype.kind in "iu" else values)


def _differentiate_axis(array: Array, spacing: Any, axis: int, edge_order: int) -> Array:
    spacing = spacing.compute() if isinstance(spacing, Array) else spacing
    dtype = _differentiate_whole(spacing, 1, edge_order, np.empty((0, array.shape[axis]), array.dtype)).dtype
    fallible = not are_numeric([array.dtype])
    if np.ndim(spacing):
        steps = _get_steps(spacing)
        if (steps == steps[0]).all():
            spacing = steps[0]
    if array.dtype.kind == "f" and edge_order == 1 and has_source(array.get_expression()):
        return _differentiate_lazily(array, spacing, axis)
    # On a block whose own spacing is uniform, NumPy would use a formula that skips a NaN in the center.
    if np.ndim(spacing) or dtype.hasobject or not array.size:
        kernel = pack_kernel(_differentiate_whole, spacing, axis, edge_order)
        return apply_to_axes("gradient", kernel, array, [axis], array.shape, dtype, fallible=fallible)
    axes = make_identity_axes(array.ndim)
    halo = 1 if edge_order == 1 else 2
    halo_axes = (*axes[:axis], AxisMap(axis, None, halo, halo), *axes[axis + 1 :])
    with array.session.begin_launch("gradient", fallible=fallible) as launch:
        operands = [Operand(array.get_expression(), halo_axes)]
        outputs, units = [OutputSpec(array.shape, dtype, axes)], make_unit_tiles(array.shape)
        kernel = pack_kernel(_differentiate_box, spacing, axis, edge_order)
        if deferred := defer_kernel(launch, kernel, units, operands, outputs, takes_context=True):
            return create_array(launch, deferred[0], array.tiles)
        kernel = pack_kernel(_differentiate_with_halo, spacing, axis, edge_order)
        loop = launch.plan_loop(array.tiles, operands)
        (result,) = launch.add_stage(loop, kernel, operands, outputs, takes_context=True, lazy_operands=True)
        return create_array(launch, result, array.tiles)


@implements(np.gradient)
def gradient(f: Any, *spacings: Any, axis: Any = None, edge_order: int = 1) -> Array | tuple[Array, ...]:
    array = asarray(f)
    axes = normalize_axis_tuple(range(array.ndim) if axis is None else axis, array.ndim)
    if not spacings or (len(spacings) == 1 and not np.ndim(spacings[0])):
        spacings = (spacings or (1.0,)) * len(axes)
    if len(spacings) != len(axes):
        raise TypeError(f"gradient received {len(spacings)} spacings for axes={axes}")
    results = tuple(
        _differentiate_axis(array, *item, edge_order) for item in zip(spacings, axes, strict=True)
    )
    return results[0] if len(results) == 1 else results


@implements(np.trapezoid)
def trapezoid(y: Any, x: Any = None, dx: Any = 1.0, axis: int = -1) -> Any:
    array = asarray(y)
    index = normalize_axis_index(axis, array.ndim)
    if x is not None:
        x = convert_input(x)
        dx = np.diff(x).reshape(-1, *[1] * (array.ndim - index - 1)) if x.ndim == 1 else np.diff(x, axis=axis)
    return (dx * np.add(*_split_neighbors(array, index)) / 2.0).sum(axis)


@implements(np.unwrap)
def unwrap(p: Array, discont: Any = None, axis: int = -1, **options: Any) -> Array:
    axis, dtype = (
        normalize_axis_index(axis, p.ndim),
        np.unwrap(np.empty(0, p.dtype), discont, **options).dtype,
    )
    kernel = pack_kernel(np.unwrap, discont=discont, axis=axis, **options)
    return apply_to_axes("unwrap", kernel, p, [axis], p.shape, dtype, fallible=not are_numeric([p.dtype]))


@implements(np.convolve)
def convolve(a: Any, v: Any, mode: str = "full") -> Array:
    signal, weights = sorted((asarray(a), asarray(v)), key=lambda array: -array.size)
    if signal.ndim > 1 or weights.ndim > 1 or not weights.size:
        raise ValueError(
            f"convolve requires non-empty vectors, not shapes {signal.shape} and {weights.shape}"
        )
    width = weights.size
    # The ranges of the full convolution that each mode returns.
    ranges = {
        "full": (0, signal.size + width - 1),
        "same": ((width - 1) // 2, (width - 1) // 2 + signal.size),
        "valid": (width - 1, signal.size),
    }
    if mode not in ranges:
        raise ValueError(f"mode={mode!r} must be one of {tuple(ranges)}")
    dtype = np.convolve(np.ones(1, signal.dtype), np.ones(1, weights.dtype)).dtype
    if dtype.hasobject:
        return call_on_driver(np.convolve, a, v, mode)  # type: ignore[no-any-return]
    (start, stop), signal, weights = ranges[mode], signal.reshape(-1), weights.reshape(-1)
    check_task_size(signal.session, "convolve", weights.nbytes)
    bounds = np.clip([*get_bounds(signal.tiles[0])[:-1], stop], start, stop)
    chunks = encode_chunks(np.diff(bounds).tolist())
    with find_session([signal, weights]).begin_launch(
        "convolve", fallible=not are_numeric([dtype])
    ) as launch:
        operands = [
            Operand(signal.get_expression(), (AxisMap(0, None, width - 1),)),
            Operand(weights.get_expression(), (None,)),
        ]
        outputs = [OutputSpec((stop - start,), dtype, (AxisMap(0, chunks),))]
        kernel = pack_kernel(_convolve_block, start)
        (result,) = add_or_defer_stage(launch, kernel, signal.tiles, operands, outputs)
        return create_array(launch, result, (merge_runs(chunks),))


def _convolve_block(start: int, context: TaskContext, signal: NDArray[Any], weights: NDArray[Any]) -> None:
    """The signal is not padded, because a zero times a weight that is NaN or infinite would be NaN."""
    (output,) = context.outputs
    offset = max(start, context.region[0][0]) - context.get_operand_region(0)[0][0]
    if len(output) and offset == len(weights) - 1 and offset + len(output) == len(signal):
        output[...] = np.convolve(signal, weights, "valid")
    elif len(output):
        output[...] = np.convolve(signal, weights)[offset : offset + len(output)]
