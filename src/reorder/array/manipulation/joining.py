"""Functions that assemble an array from pieces of others."""

import operator
from collections.abc import Sequence
from itertools import chain
from math import prod
from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_index, normalize_axis_tuple
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.core.blockwise import apply_blockwise
from reorder.array.core.dispatch import implements
from reorder.array.core.lowering import (
    Input,
    call_on_driver,
    convert_input,
    find_session,
    load_input,
    make_array,
    make_literal,
    pack_kernel,
)
from reorder.array.core.redistribution import get_policy
from reorder.array.core.safety import is_safe_cast
from reorder.array.core.views import (
    apply_view,
    broadcast_expression,
    make_slice_view,
    reshape_expression,
    take_expression,
    transpose_expression,
)
from reorder.array.elementwise.functions import store_output
from reorder.array.manipulation.merged_selections import merge_selections
from reorder.driver.launch import Launch
from reorder.primitives.expressions import Concatenate, Expression, Stored, iterate_nodes
from reorder.primitives.recomputation import is_recomputed
from reorder.primitives.tiling import get_max_chunk, merge_runs
from reorder.protocol.grid import Grid, encode_chunks, make_regular_chunks
from reorder.protocol.version import encode_dtype

MAX_INDEXED_PAD_LENGTH = 1 << 16
_INDEX_PAD_MODES = ("edge", "wrap", "reflect", "symmetric")


def join_expressions(
    parts: Sequence[Expression], axis: int, dtype: np.dtype[Any] | None = None
) -> Expression:
    dtype = parts[0].dtype if dtype is None else dtype
    parts = [part for part in parts if part.shape[axis]] or parts[:1]
    if len(parts) == 1 and parts[0].dtype == dtype:
        return parts[0]
    # Appending in a loop must not nest.
    parts = [
        piece
        for part in parts
        for piece in (
            part.operands
            if type(part) is Concatenate and (part.axis, part.dtype) == (axis, dtype)
            else [part]
        )
    ]
    lengths = [part.shape[axis] for part in parts]
    shape = (*parts[0].shape[:axis], sum(lengths), *parts[0].shape[axis + 1 :])
    return Concatenate(shape, encode_dtype(dtype), tuple(parts), axis, encode_chunks(lengths))


def _create_joined(launch: Launch, expression: Expression, tiles: Grid, fallible: bool = False) -> Array:
    return make_array(launch, expression, tiles, fallible or get_policy(launch).should_store_join(expression))


def _slice_expression(expression: Expression, axis: int, start: int, count: int) -> Expression:
    return apply_view(expression, make_slice_view(expression.shape, axis, start, count))


@implements(np.concatenate)
def concatenate(
    arrays: Any, /, axis: int | None = 0, out: Any = None, *, dtype: Any = None, casting: Any = "same_kind"
) -> Array:
    """Join arrays along an existing axis."""
    values: list[Input] = list(map(convert_input, arrays))
    if axis is None:
        values, axis = [value.reshape(-1) for value in values], 0
    if not values:
        raise ValueError("need at least one array to concatenate")
    if not values[0].ndim:
        raise ValueError("zero-dimensional arrays cannot be concatenated")
    if out is not None and dtype is not None:
        raise TypeError("concatenate() only takes out or dtype as an argument, but both were provided")
    axis = normalize_axis_index(axis, values[0].ndim)
    first = values[0].shape
    for index, value in enumerate(values):
        shape = value.shape
        if len(shape) != len(first) or shape[:axis] != first[:axis] or shape[axis + 1 :] != first[axis + 1 :]:
            raise ValueError(
                f"all the input array dimensions except for axis={axis} must match, but the array at index 0 "
                f"has shape={first} and the array at index {index} has shape={shape}"
            )
    dtype = dtype if out is None else out.dtype
    dtypes = dict.fromkeys(value.dtype for value in values)
    result_dtype = np.concatenate([np.empty(0, item) for item in dtypes], dtype=dtype, casting=casting).dtype
    if any(item.hasobject for item in (*dtypes, result_dtype)):
        return store_output(
            call_on_driver(np.concatenate, values, axis, dtype=dtype, casting=casting), out, casting
        )
    fallible = not all(is_safe_cast(item, result_dtype) for item in dtypes)
    with find_session(values).begin_launch("concatenate", fallible=fallible) as launch:
        parts = [load_input(launch, value) for value in values]
        largest = max(range(len(parts)), key=lambda n: (isinstance(values[n], Array), values[n].size))
        tiles = list(parts[largest].tiles)
        tiles[axis] = merge_runs(chain.from_iterable(part.tiles[axis] for part in parts))
        expressions = [part.expression for part in parts]
        if merged := merge_selections(expressions, axis):
            expressions = [merged]
        expression = join_expressions(expressions, axis, result_dtype)
        result = _create_joined(launch, expression, tuple(tiles), fallible)
    return store_output(result, out, casting)


@implements(np.stack)
def stack(arrays: Any, axis: int = 0, out: Any = None, **options: Any) -> Array:
    """Join arrays of one shape along a new axis."""
    values = list(map(convert_input, arrays))
    if not values:
        raise ValueError("need at least one array to stack")
    if len(shapes := {value.shape for value in values}) > 1:
        raise ValueError(f"all input arrays must have the same shape, but the shapes are {sorted(shapes)}")
    axis = normalize_axis_index(axis, values[0].ndim + 1)
    key = (*[slice(None)] * axis, None)
    return concatenate([value[key] for value in values], axis, out, **options)


def pad_expression(
    expression: Expression, axis: int, widths: Sequence[int], mode: str, constants: Any = None
) -> Expression:
    """Pad one axis like np.pad. mode is "constant", with two constants, or one of _INDEX_PAD_MODES."""
    length, (before, after) = expression.shape[axis], widths
    if not before and not after:
        return expression
    sides: list[Expression] = []
    if mode == "constant":
        for width, constant in zip(widths, constants, strict=True):
            value = np.empty((), expression.dtype)
            value[...] = constant
            shape = (*expression.shape[:axis], width, *expression.shape[axis + 1 :])
            sides.append(broadcast_expression(make_literal(value), shape))
    elif not length:
        raise ValueError(f"can't extend empty axis {axis} using modes other than 'constant' or 'empty'")
    else:
        edges = []
        for positions in (np.arange(-before, 0), np.arange(length, length + after)):
            if mode == "edge":
                indices = positions.clip(0, length - 1)
            elif mode == "wrap":
                indices = positions % length
            else:
                period = 2 * length if mode == "symmetric" else max(1, 2 * length - 2)
                indices = np.minimum(positions % period, period - (mode == "symmetric") - positions % period)
            edges.append(indices)
        if length <= MAX_INDEXED_PAD_LENGTH and any(map(is_recomputed, iterate_nodes(expression))):
            # With three occurrences of expression, the description of a loop of stencils grows exponentially.
            return take_expression(expression, axis, np.concatenate([edges[0], np.arange(length), edges[1]]))
        sides = [take_expression(expression, axis, indices) for indices in edges]
    return join_expressions([sides[0], expression, sides[1]], axis)


def _get_axis_pairs(values: Any, ndim: int) -> list[Any]:
    return list(np.broadcast_to(np.asarray(values), (ndim, 2)))


@implements(np.pad)
def pad(array: Array, pad_width: Any, mode: Any = "constant", **options: Any) -> Array:
    if isinstance(pad_width, dict):
        by_axis = {normalize_axis_index(axis, array.ndim): width for axis, width in pad_width.items()}
        pad_width = [np.broadcast_to(by_axis.get(axis, 0), 2) for axis in range(array.ndim)]
    if np.asarray(pad_width).dtype.kind not in "iu":
        raise TypeError(f"pad_width must be of integral type, not {pad_width!r}")
    widths = [pair.tolist() for pair in _get_axis_pairs(pad_width, array.ndim)]
    if any(min(pair) < 0 for pair in widths):
        raise ValueError(f"pad_width={pad_width} can't contain negative values")
    if array.dtype.hasobject:
        return call_on_driver(np.pad, array, widths, mode, **options)  # type: ignore[no-any-return]
    if not isinstance(mode, str):
        raise TypeError(f"mode must be a string, not {type(mode).__name__}; use map_blocks for a function")
    options = {
        name: value.compute() if isinstance(value, Array) else value for name, value in options.items()
    }
    np.pad(np.zeros((1,) * array.ndim, array.dtype), 0, mode, **options)  # type: ignore[call-overload]
    mode = "constant" if mode == "empty" else mode
    if array.ndim and (mode not in ("constant", *_INDEX_PAD_MODES) or options.get("reflect_type") == "odd"):
        return _pad_whole_axes(array, widths, mode, options)
    constants = _get_axis_pairs(options.get("constant_values", 0), array.ndim)
    with array.session.begin_launch("pad") as launch:
        expression, tiles = array.get_expression(), list(array.tiles)
        for axis, (before, after) in enumerate(widths):
            expression = pad_expression(expression, axis, (before, after), mode, constants[axis])
            is_whole = array.numblocks[axis] == 1
            tiles[axis] = merge_runs(
                [(expression.shape[axis], 1)] if is_whole else [(before, 1), *tiles[axis], (after, 1)]
            )
        if type(array.get_expression()) is Stored and prod(expression.shape) <= 2 * array.size:
            # Like a copy, it shares the blocks of array. A stencil would assemble its halos in any case.
            return make_array(launch, expression, tuple(tiles), get_policy(launch).is_oversized(expression))
        return _create_joined(launch, expression, tuple(tiles))


def _pad_whole_axes(array: Array, widths: list[list[int]], mode: str, options: dict[str, Any]) -> Array:
    sizes = {axis: array.shape[axis] + sum(pair) for axis, pair in enumerate(widths) if any(pair)}
    if array.size and prod(sizes.values()) * array.itemsize > array.session.cluster_shape.executor_bytes // 2:
        for axis in sizes:
            array = _concatenate_padding(array, axis, widths[axis], mode, options)
        return array
    kernel, labels = pack_kernel(np.pad, pad_width=widths, mode=mode, **options), range(array.ndim)
    return apply_blockwise(
        "pad", kernel, [(array, labels)], [(labels, array.dtype)], whole=sizes, sizes=sizes
    )[0]


def _concatenate_padding(
    array: Array, axis: int, widths: list[int], mode: str, options: dict[str, Any]
) -> Array:
    """Pad one axis. Tasks return only the new elements, so no block spans the padded axes."""
    kernel, labels = pack_kernel(_compute_padding, axis, widths, mode, options), range(array.ndim)
    prefix, operands = (slice(None),) * axis, [(array, labels)]
    if mode == "linear_ramp" and array.dtype.kind in "iu":
        end_values = _get_axis_pairs(options.get("end_values", 0), array.ndim)[axis]
        kernel = pack_kernel(_compute_integer_ramps, axis, widths, end_values)
        operands += [((array[(*prefix, side)] == end_values[side]).any(), range(0)) for side in (0, -1)]
    (padding,) = apply_blockwise(
        "pad", kernel, operands, [(labels, array.dtype)], whole=[axis], sizes={axis: sum(widths)}
    )
    before, after = padding[(*prefix, slice(widths[0]))], padding[(*prefix, slice(widths[0], None))]
    return concatenate([part for part in (before, array, after) if part.size], axis, dtype=array.dtype)


def _compute_padding(
    axis: int, widths: list[int], mode: Any, options: dict[str, Any], block: NDArray[Any]
) -> NDArray[Any]:
    pad_width: Any = [widths if index == axis else [0, 0] for index in range(block.ndim)]
    padded = np.pad(block, pad_width, mode, **options)
    return np.delete(padded, slice(widths[0], widths[0] + block.shape[axis]), axis)


def _compute_integer_ramps(
    axis: int, widths: list[int], end_values: Any, block: NDArray[Any], *has_flat_ramp: NDArray[np.bool_]
) -> NDArray[Any]:
    """np.linspace rounds differently if any ramp of a side is flat, so add one if another block has one."""
    edges = np.moveaxis(block.take([0, -1], axis), axis, 0)
    columns = edges.reshape(2, -1)
    extra_column = np.where(has_flat_ramp, end_values, columns[:, 0]).astype(block.dtype)
    pad_width: Any = [widths, [0, 0]]
    padded = np.pad(np.column_stack([columns, extra_column]), pad_width, "linear_ramp", end_values=end_values)
    ramps = np.delete(padded[:, :-1], slice(widths[0], widths[0] + 2), 0)
    return np.moveaxis(ramps.reshape(-1, *edges.shape[1:]), 0, axis)


@implements(np.roll)
def roll(a: Array, shift: Any, axis: Any = None) -> Array:
    shape = (a.size,) if axis is None else a.shape
    axes = normalize_axis_tuple(0 if axis is None else axis, len(shape), allow_duplicate=True)
    shifts = [0] * len(shape)
    for offset, index in np.broadcast(shift, axes):
        shifts[index] += int(offset)
    with a.session.begin_launch("roll") as launch:
        expression = reshape_expression(a.get_expression(), shape)
        for index, length in enumerate(shape):
            if length and (offset := shifts[index] % length):
                head = _slice_expression(expression, index, 0, length - offset)
                expression = join_expressions(
                    [_slice_expression(expression, index, length - offset, offset), head], index
                )
        return _create_joined(launch, reshape_expression(expression, a.shape), a.tiles)


def _repeat_expression(expression: Expression, axis: int, count: int, is_inner: bool) -> Expression:
    """Repeat each element along axis if is_inner, and otherwise the whole axis."""
    before, length, after = expression.shape[:axis], expression.shape[axis], expression.shape[axis + 1 :]
    position = axis + is_inner
    expanded = transpose_expression(
        expression, (*range(position), -1, *range(position, len(expression.shape)))
    )
    repeated = broadcast_expression(
        expanded, (*before, *((length, count) if is_inner else (count, length)), *after)
    )
    return reshape_expression(repeated, (*before, length * count, *after))


def _extend_tiles(tiles: Grid, shape: tuple[int, ...]) -> Grid:
    """Return tiles of the same size for a larger shape."""
    return tuple(
        chunks
        if sum(map(prod, chunks)) == length
        else make_regular_chunks(length, max(1, get_max_chunk(chunks)))
        for chunks, length in zip(tiles, shape, strict=True)
    )


@implements(np.repeat)
def repeat(a: Array, repeats: Any, axis: int | None = None) -> Array:
    if axis is None or not a.ndim:
        a, axis = a.reshape(-1), axis or 0
    axis = normalize_axis_index(axis, a.ndim)
    counts = np.asarray(repeats)
    if counts.size != 1:
        return np.take(a, np.repeat(np.arange(a.shape[axis]), counts), axis)  # type: ignore[return-value]
    np.repeat(np.empty(0), counts if isinstance(repeats, Array) else repeats)
    if (count := int(counts.item())) < 0:
        raise ValueError(f"repeats={repeats} must not be negative")
    with a.session.begin_launch("repeat") as launch:
        expression = _repeat_expression(a.get_expression(), axis, count, True)
        return _create_joined(launch, expression, _extend_tiles(a.tiles, expression.shape))


@implements(np.tile)
def tile(A: Array, reps: Any) -> Array:
    counts = list(map(operator.index, reps)) if np.iterable(reps) else [operator.index(reps)]
    if min(counts, default=0) < 0:
        raise ValueError(f"reps={reps} must not be negative")
    array = A[(*[None] * (len(counts) - A.ndim), ...)]
    with array.session.begin_launch("tile") as launch:
        expression = array.get_expression()
        for axis, count in enumerate(counts, array.ndim - len(counts)):
            expression = _repeat_expression(expression, axis, count, False)
        return _create_joined(launch, expression, _extend_tiles(array.tiles, expression.shape))
