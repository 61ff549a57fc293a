"""The algebra of views. A view is a chain of steps from a register's value, and holds no data."""

from bisect import bisect_left, bisect_right
from collections.abc import Callable
from functools import lru_cache, partial
from math import prod
from typing import Any, NamedTuple

import numpy as np
from numpy.lib.stride_tricks import as_strided

from reorder.array.core.chunking import check_shape_size
from reorder.array.core.graphs import prune_graph_patches
from reorder.primitives.expressions import (
    Concatenate,
    Elementwise,
    Expression,
    Gather,
    Graph,
    Overlay,
    Reshape,
    Strided,
    Take,
    get_read_grid,
    has_source,
    is_formula,
    make_map,
)
from reorder.primitives.payload import IndexPayload, pack_importable
from reorder.primitives.regions import get_view_source
from reorder.primitives.tiling import get_strided_tiles, make_single_tile, reshape_tiles
from reorder.protocol.grid import (
    Chunks,
    Grid,
    Region,
    encode_chunks,
    get_bounds,
    get_grid_shape,
    get_region_shape,
    make_full_region,
)
from reorder.protocol.version import encode_dtype

MAX_SHARED_CELLS = 32
"""With more file chunks along an axis, the runs of a selection's indices are usually fewer ranges."""

Shape = tuple[int, ...]
Steps = tuple[tuple[int, ...], ...]


class StridedView(NamedTuple):
    """The fields of expressions.Strided."""

    shape: Shape
    offsets: tuple[int, ...]
    steps: Steps


class ReshapeView(NamedTuple):
    shape: Shape


class ComponentView(NamedTuple):
    """The real or the imaginary part of a complex array."""

    shape: Shape
    is_imaginary: bool


ViewStep = StridedView | ReshapeView | ComponentView

_COMPONENT_FUNCTIONS = (pack_importable(np.real), pack_importable(np.imag))


@lru_cache(maxsize=4096)
def broadcast_shapes(*shapes: Shape) -> Shape:
    return np.broadcast_shapes(*shapes)


@lru_cache(maxsize=64)
def get_unit_steps(ndim: int) -> Steps:
    return tuple(tuple(int(row == column) for column in range(ndim)) for row in range(ndim))


@lru_cache(maxsize=4096)
def _compose_steps(inner: Steps, outer: Steps, base_ndim: int) -> Steps:
    return tuple(
        tuple(
            sum(step * base[column] for step, base in zip(row, inner, strict=True))
            for column in range(base_ndim)
        )
        for row in outer
    )


def compose_views(inner: StridedView | Strided, outer: StridedView) -> StridedView:
    """Return the one view that equals outer applied to the result of inner."""
    offsets = inner.offsets
    for offset, row in zip(outer.offsets, inner.steps, strict=True):
        if offset:
            offsets = tuple([start + offset * step for start, step in zip(offsets, row, strict=True)])
    return StridedView(outer.shape, offsets, _compose_steps(inner.steps, outer.steps, len(offsets)))


def is_identity(view: ViewStep, base_shape: Shape) -> bool:
    if view.shape != base_shape or type(view) is ComponentView:
        return False
    return type(view) is not StridedView or (
        view.steps == get_unit_steps(len(base_shape)) and not any(view.offsets)
    )


def append_view(chain: tuple[ViewStep, ...], view: ViewStep, register_shape: Shape) -> tuple[ViewStep, ...]:
    """Return chain followed by view, with steps of the same kind merged and identities removed."""
    check_shape_size(view.shape)
    if chain:
        last = chain[-1]
        if type(last) is StridedView and type(view) is StridedView:
            chain, view = chain[:-1], compose_views(last, view)
        elif type(last) is ReshapeView and type(view) is ReshapeView:
            chain = chain[:-1]
    return chain if is_identity(view, chain[-1].shape if chain else register_shape) else (*chain, view)


def apply_view(expression: Expression, view: ViewStep) -> Expression:
    """Return the expression for a view of expression."""
    if type(view) is StridedView:
        if isinstance(expression, Strided):
            view = compose_views(expression, view)
            expression = expression.base
        if is_identity(view, expression.shape):
            return expression
        if (
            type(expression) in (Overlay, Graph)
            and (pruned := _prune_patches(expression, view)) is not expression
        ):
            return apply_view(pruned, view)
        if is_formula(expression) and _is_selection(view):
            return select_operands(expression, view.shape, partial(_select_broadcast, view))
        if type(expression) is Concatenate and 0 not in view.shape:
            expression, view = _prune_operands(expression, view)
        return expression if is_identity(view, expression.shape) else Strided(expression, *view)
    if type(view) is ComponentView:
        dtype_code = encode_dtype(get_component_dtype(expression.dtype))
        return make_map(view.shape, dtype_code, (expression,), _COMPONENT_FUNCTIONS[view.is_imaginary])
    if type(expression) is Reshape:
        expression = expression.base
    return expression if expression.shape == view.shape else Reshape(expression, view.shape)


def _is_selection(view: StridedView) -> bool:
    """Return whether view has elements and repeats none. It needs axes, or operands would become scalars."""
    rows = [row for length, row in zip(view.shape, view.steps, strict=True) if length > 1]
    is_injective = all(map(any, rows)) and all(
        sum(map(bool, column)) <= 1 for column in zip(*rows, strict=True)
    )
    return bool(view.shape) and 0 not in view.shape and is_injective


def select_operands(
    formula: Elementwise, shape: Shape, select: Callable[[Expression], Expression]
) -> Elementwise:
    """Push a selection down to the operands, so that only the selected elements are computed."""
    operands = [
        select(broadcast_expression(operand, formula.shape)) if operand.shape else operand
        for operand in formula.operands
    ]
    return Elementwise(shape, formula.dtype_code, tuple(operands), formula.instructions)


def _select_broadcast(view: StridedView, operand: Expression) -> Expression:
    """Apply view, and leave the axes along which operand is constant to broadcasting."""
    if type(operand) is Strided:
        steps = compose_views(operand, view).steps
        view = view._replace(
            shape=tuple([length if any(row) else 1 for length, row in zip(view.shape, steps, strict=True)])
        )
    return apply_view(operand, view)


def _prune_operands(joined: Concatenate, view: StridedView) -> tuple[Expression, StridedView]:
    """Drop the operands that view does not reach, so that a launch names only the files that it reads."""
    axis, bounds = joined.axis, get_bounds(joined.lengths)
    start, stop = get_view_source(view.offsets, view.steps, make_full_region(view.shape))[0][axis]
    first, last = bisect_right(bounds, start) - 1, bisect_left(bounds, stop)
    if last - first == len(joined.operands):
        return joined, view
    operands = joined.operands[first:last]
    shape = (*joined.shape[:axis], bounds[last] - bounds[first], *joined.shape[axis + 1 :])
    lengths = encode_chunks(operand.shape[axis] for operand in operands)
    offsets = (*view.offsets[:axis], view.offsets[axis] - bounds[first], *view.offsets[axis + 1 :])
    return Concatenate(shape, joined.dtype_code, operands, axis, lengths), view._replace(offsets=offsets)


def _prune_patches(node: Expression, view: StridedView) -> Expression:
    """Drop the patches that view does not reach, so that x[i] += 1 does not copy all earlier patches."""
    if 0 in view.shape:
        return node
    region = get_view_source(view.offsets, view.steps, make_full_region(view.shape))[0]
    if type(node) is not Overlay:
        return prune_graph_patches(node, region) if type(node) is Graph else node
    kept = node.find_patches(region)
    pruned: Expression = node if len(kept) == len(node.operands) - 1 else node.select_patches(kept)
    if kept and (base := _prune_patches(node.operands[0], view)) is not node.operands[0]:
        return pruned.replace_children((base, *pruned.get_children()[1:]))
    return pruned


def get_component_dtype(dtype: np.dtype[Any]) -> np.dtype[Any]:
    return np.empty(0, dtype).real.dtype


def get_view_tiles(tiles: Grid, view: ViewStep) -> Grid:
    if type(view) is StridedView:
        return get_strided_tiles(tiles, *view)
    return tiles if type(view) is ComponentView else reshape_tiles(tiles, get_grid_shape(tiles), view.shape)


@lru_cache(maxsize=1024)
def make_transpose_view(shape: Shape, order: tuple[int, ...]) -> StridedView:
    """Return the view whose axis k is axis order[k], or a new axis where that is -1.

    Axes that order omits are fixed at index 0.
    """
    units = (*get_unit_steps(len(shape)), (0,) * len(shape))
    return StridedView(
        tuple((*shape, 1)[axis] for axis in order), units[-1], tuple(units[axis] for axis in order)
    )


@lru_cache(maxsize=1024)
def make_broadcast_view(shape: Shape, target: Shape) -> StridedView:
    if len(shape) > len(target) or any(
        length not in (1, expected) for length, expected in zip(shape[::-1], target[::-1], strict=False)
    ):
        raise ValueError(f"could not broadcast input array from shape {shape} into shape {target}")
    zero = (0,) * len(shape)
    rows = [
        zero if length == 1 else row for length, row in zip(shape, get_unit_steps(len(shape)), strict=True)
    ]
    return StridedView(target, zero, (zero,) * (len(target) - len(shape)) + tuple(rows))


def make_slice_view(shape: Shape, axis: int, start: int, count: int, step: int = 1) -> StridedView:
    """Return the view of count elements at start + i * step along one axis."""
    units = get_unit_steps(len(shape))
    return StridedView(
        (*shape[:axis], count, *shape[axis + 1 :]),
        tuple([start * unit for unit in units[axis]]),
        (*units[:axis], tuple([step * unit for unit in units[axis]]), *units[axis + 1 :]),
    )


def make_region_view(region: Region) -> StridedView:
    return StridedView(
        get_region_shape(region), tuple([start for start, _ in region]), get_unit_steps(len(region))
    )


def select_region_expression(expression: Expression, region: Region) -> Expression:
    return apply_view(expression, make_region_view(region))


def transpose_expression(expression: Expression, order: tuple[int, ...]) -> Expression:
    return apply_view(expression, make_transpose_view(expression.shape, order))


def take_expression(
    expression: Expression, axis: int, indices: np.ndarray[Any, Any], file_cells: Chunks | None = None
) -> Expression:
    """indices must be non-negative and within bounds. They are flattened.

    file_cells are those along axis of a file that expression is combined with. Stored values are then read
    in the same ranges. With one range per run of indices, the ranges of nested selections would multiply.
    """
    shape = (*expression.shape[:axis], indices.size, *expression.shape[axis + 1 :])
    indices = indices.astype(np.int64, copy=False)
    if type(expression) is Strided and not any(expression.steps[axis]):
        return Strided(expression.base, shape, expression.offsets, expression.steps)
    if 0 in shape or not has_source(expression):
        return Take(expression, shape, axis, IndexPayload(indices.tobytes()), file_cells)
    if type(expression) is Take and expression.axis == axis:
        return take_expression(
            expression.base, axis, np.frombuffer(expression.indices.data, np.int64)[indices]
        )
    if (np.diff(indices.ravel()) == 1).all():  # xarray selects so when it sorts a sorted coordinate.
        return apply_view(
            expression, make_slice_view(expression.shape, axis, int(indices.min()), indices.size)
        )
    if is_formula(expression) and indices.size < expression.shape[axis]:
        cells = get_read_grid(expression)[axis]
        file_cells = cells if len(get_bounds(cells)) <= MAX_SHARED_CELLS + 1 else None
        select = partial(take_expression, axis=axis, indices=indices, file_cells=file_cells)
        return select_operands(expression, shape, select)
    start, stop = int(indices.min()), int(indices.max()) + 1
    expression = apply_view(expression, make_slice_view(expression.shape, axis, start, stop - start))
    return Take(
        expression, shape, axis, IndexPayload((indices - start).tobytes()), get_read_grid(expression)[axis]
    )


def gather_expression_points(
    expression: Expression, axes: tuple[int, ...], points: np.ndarray[Any, Any]
) -> Expression:
    """Select points, one row per axis, without a stage. They replace axes[0], and the other axes go."""
    kept = [length for axis, length in enumerate(expression.shape) if axis not in axes]
    shape = (*kept[: axes[0]], points.shape[1], *kept[axes[0] :])
    cells = make_single_tile([expression.shape[axis] for axis in axes])
    if 0 not in shape and has_source(expression):
        if is_formula(expression) and prod(shape) < prod(expression.shape):
            return select_operands(
                expression, shape, partial(gather_expression_points, axes=axes, points=points)
            )
        cells = tuple(map(get_read_grid(expression).__getitem__, axes))
    return Gather(expression, shape, axes, IndexPayload(points.tobytes()), cells)


def broadcast_expression(expression: Expression, shape: Shape) -> Expression:
    if expression.shape == shape:
        return expression
    return apply_view(expression, make_broadcast_view(expression.shape, shape))


def make_reshape_view(shape: Shape, target: Shape) -> StridedView | ReshapeView:
    """Return a reshape, as a strided view if it only adds and removes axes of length 1."""
    axes = [axis for axis, length in enumerate(shape) if length != 1]
    if [shape[axis] for axis in axes] != [length for length in target if length != 1]:
        return ReshapeView(target)
    return make_transpose_view(shape, tuple(-1 if length == 1 else axes.pop(0) for length in target))


def reshape_expression(expression: Expression, shape: Shape) -> Expression:
    if expression.shape == shape:
        return expression
    return apply_view(expression, make_reshape_view(expression.shape, shape))


@lru_cache(maxsize=256)
def make_layout(register_shape: Shape, chain: tuple[ViewStep, ...]) -> np.ndarray[Any, Any]:
    """Return a NumPy array with the strides that the view has over a C-contiguous base.

    It has no memory: use only its flags, its strides and reshape(copy=False).
    """
    strides = [2 * prod(register_shape[axis + 1 :]) for axis in range(len(register_shape))]
    layout = as_strided(np.empty(1, np.int16), register_shape, strides)
    for view in chain:
        if type(view) is StridedView:
            strides = [sum(map(int.__mul__, row, layout.strides)) for row in view.steps]
            layout = as_strided(layout, view.shape, strides)
        elif type(view) is ComponentView:
            layout = as_strided(np.empty(1, np.int8), layout.shape, layout.strides)
        else:
            layout = layout.reshape(view.shape, copy=False)
    return layout
