"""Assignment through integer arrays. Where an index repeats, the last value wins, as in NumPy."""

from collections.abc import Mapping, Sequence
from math import prod
from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.core.lazy_results import make_unit_tiles
from reorder.array.core.lowering import Input, load_input, make_literal, pack_cached
from reorder.array.core.views import (
    apply_view,
    broadcast_shapes,
    make_region_view,
    make_slice_view,
    reshape_expression,
    take_expression,
    transpose_expression,
)
from reorder.array.core.writing import (
    Patch,
    begin_write,
    can_store_write,
    load_value,
    prepare_patch,
    should_keep_patches,
    write_deferred,
    write_expression,
    write_patches,
)
from reorder.array.indexing.gather import (
    add_bounds_check,
    broadcast_index_shapes,
    find_spans,
    is_split,
    normalize_index,
)
from reorder.array.indexing.lazy_assignment import defer_assignment
from reorder.driver.launch import Launch, OutputSpec
from reorder.primitives.execution import TaskContext
from reorder.primitives.expressions import (
    Concatenate,
    Expression,
    has_source,
    make_map,
)
from reorder.primitives.stage import AxisMap, Operand, make_identity_axes
from reorder.primitives.tiling import fit_tiles, get_tile_elements
from reorder.protocol.grid import encode_chunks, get_grid_shape, make_full_region, replace_range
from reorder.protocol.version import encode_dtype

MAX_POINT_PATCHES = 1024
"""Up to this many points of a file-backed array are assigned without storing their neighbors."""

MAX_OUTER_PATCHES = 16
"""More indices of the form of np.ix_ are assigned through a mask for each axis."""


def scatter_points(
    target: Array, indices: Mapping[int, Input], result_axis: int, axis_names: Mapping[int, int], value: Input
) -> None:
    """Assign value to the elements that gather.gather_points selects."""
    point_shape = broadcast_index_shapes(indices)
    kept = [axis for axis in range(target.ndim) if axis not in indices]
    kept_shape = [target.shape[axis] for axis in kept]
    shape = (*kept_shape[:result_axis], *point_shape, *kept_shape[result_axis:])
    distributed = {axis: index for axis, index in indices.items() if isinstance(index, Array)}
    with begin_write(target, value, *distributed.values(), fallible=bool(distributed)) as launch:
        source = load_value(launch, value, shape, target.dtype)
        if not prod(point_shape):
            return
        region = make_full_region(target.shape)
        checked: dict[int, Input] = dict(distributed)
        for axis, index in indices.items():
            if isinstance(index, Array):
                add_bounds_check(launch, axis_names[axis], target.shape[axis], index)
            else:
                checked[axis] = index = normalize_index(axis_names[axis], target.shape[axis], index)
                region = replace_range(region, axis, int(index.min()), int(index.max()) + 1)
        if not target.size:
            return
        base = target.get_expression()
        is_unstored = should_keep_patches(base) or not can_store_write(launch, base, region)
        if is_unstored and not distributed:
            host_indices = {axis: np.asarray(index) for axis, index in checked.items()}
            spans = find_spans(tuple(index.shape for index in host_indices.values()))
            if prod(point_shape) <= (MAX_POINT_PATCHES if spans is None else MAX_OUTER_PATCHES):
                points = {
                    axis: np.broadcast_to(index, point_shape).ravel() for axis, index in host_indices.items()
                }
                _patch_points(launch, target, points, result_axis, source)
                return
            if spans is not None:
                _blend_outer(launch, target, host_indices, spans, result_axis, source)
                return
            # Only the bounding box of the points is stored.
            target = target.make_view(make_region_view(region))
            checked = {axis: index - region[axis][0] for axis, index in checked.items()}
            base, region = target.get_expression(), make_full_region(target.shape)
        (axis, index), *others = checked.items()
        is_bulk = value.size == prod(shape) and target.shape[axis] <= max(4 * index.size, 1 << 16)
        if (
            not others
            and isinstance(index, np.ndarray)
            and is_bulk
            and result_axis == axis
            and is_split(target, [axis])
        ):
            write_expression(launch, target, _merge_along_axis(base, source, axis, index.ravel()), region)
            return
        point_axes = range(result_axis, result_axis + len(point_shape))
        order = (*point_axes, *(axis for axis in range(len(shape)) if axis not in point_axes))
        whole = (None,) * len(point_shape)
        identity = make_identity_axes(target.ndim)
        operands = [
            Operand(base, identity),
            Operand(transpose_expression(source, order), (*whole, *map(AxisMap, kept))),
            *(
                Operand(load_input(launch, index).expression, whole[: index.ndim])
                for index in checked.values()
            ),
        ]
        kernel = pack_cached(_scatter_block, tuple(checked), target.shape)
        output = OutputSpec(target.shape, target.dtype, identity)
        if (has_source(base) or not can_store_write(launch, base, region)) and defer_assignment(
            launch, target, kernel, make_unit_tiles(target.shape), operands, output
        ):
            return
        (stored,) = launch.add_stage(
            launch.plan_loop(target.tiles, operands[:1]),
            kernel,
            operands,
            [output],
            takes_context=True,
            written_region=region,
            base=base,
        )
        write_expression(launch, target, stored)


def _patch_points(
    launch: Launch,
    target: Array,
    points: Mapping[int, NDArray[np.int64]],
    result_axis: int,
    source: Expression,
) -> None:
    """Assign source, whose point axes start at result_axis, with one patch for each point."""
    kept = [axis for axis in range(target.ndim) if axis not in points]
    kept_tiles, count = [target.tiles[axis] for axis in kept], len(next(iter(points.values())))
    tiles = (*kept_tiles[:result_axis], ((count, 1),), *kept_tiles[result_axis:])
    source = prepare_patch(launch, target, reshape_expression(source, get_grid_shape(tiles)), tiles)
    order = tuple(
        -1 if axis in points else kept.index(axis) + (kept.index(axis) >= result_axis)
        for axis in range(target.ndim)
    )
    patches = []
    for index in range(count):
        patch = apply_view(source, make_slice_view(source.shape, result_axis, index, 1))
        starts = tuple(int(points[axis][index]) if axis in points else 0 for axis in range(target.ndim))
        patches.append(Patch(transpose_expression(patch, order), starts, (1,) * target.ndim))
    write_patches(launch, target, patches)


def _blend_outer(
    launch: Launch,
    target: Array,
    indices: Mapping[int, NDArray[np.int64]],
    spans: Sequence[tuple[int, ...]],
    result_axis: int,
    source: Expression,
) -> None:
    """Assign source as where(mask, source, target). Each index varies along its own span of point axes."""
    point_stop = result_axis + len(source.shape) - (target.ndim - len(indices))
    kept = iter([*range(result_axis), *range(point_stop, len(source.shape))])
    point_axes = {
        axis: [point_stop + label for label in span] for axis, span in zip(indices, spans, strict=True)
    }
    order = tuple(
        item
        for axis in range(target.ndim)
        for item in (point_axes[axis] if axis in indices else [next(kept)])
    )
    shape = tuple(
        indices[axis].size if axis in indices else length for axis, length in enumerate(target.shape)
    )
    source = reshape_expression(transpose_expression(source, order), shape)
    source = prepare_patch(launch, target, source, fit_tiles(shape, get_tile_elements(target.tiles)))
    if all((np.diff(index.ravel()) == 1).all() for index in indices.values()):
        starts = tuple(int(indices[axis].min()) if axis in indices else 0 for axis in range(target.ndim))
        write_patches(launch, target, [Patch(source, starts, (1,) * target.ndim)])
        return
    mask: Expression = make_literal(np.True_)
    for axis, index in indices.items():
        length = target.shape[axis]
        positions = np.full(length, -1)
        positions[index.ravel()] = np.arange(index.size)
        is_selected = positions >= 0
        # Any position serves an element that is not selected. That of a neighbor needs no further read.
        nearest = np.maximum.accumulate(np.where(is_selected, np.arange(length), index.min()))
        source = take_expression(source, axis, positions[nearest])
        flags = load_input(launch, is_selected.reshape(-1, *[1] * (target.ndim - 1 - axis))).expression
        mask = make_map(
            broadcast_shapes(mask.shape, flags.shape), "|b1", (mask, flags), pack_cached(np.logical_and)
        )
    operands = (mask, source, target.get_expression())
    write_deferred(
        launch, target, make_map(target.shape, encode_dtype(target.dtype), operands, pack_cached(np.where))
    )


def _merge_along_axis(
    base: Expression, source: Expression, axis: int, index: NDArray[np.int64]
) -> Expression:
    """Express the assignment as a selection, so that each block reads only its own part of source."""
    before, length, after = base.shape[:axis], base.shape[axis], base.shape[axis + 1 :]
    operands = (base, reshape_expression(source, (*before, index.size, *after)))
    joined = Concatenate(
        (*before, length + index.size, *after),
        encode_dtype(base.dtype),
        operands,
        axis,
        encode_chunks([length, index.size]),
    )
    selection = np.arange(length)
    selection[index] = np.arange(length, length + index.size)
    return take_expression(joined, axis, selection)


def _scatter_block(
    axes: Sequence[int],
    shape: Sequence[int],
    context: TaskContext,
    base: NDArray[Any],
    values: NDArray[Any],
    *indices: NDArray[Any],
) -> None:
    """values has the point axes first. Indices outside the block, valid or not, are skipped."""
    (output,) = context.outputs
    output[...] = base
    point_ndim = values.ndim - base.ndim + len(axes)
    local_indices = []
    for axis, index in zip(axes, indices, strict=True):
        index = index.astype(np.int64).reshape((1,) * (point_ndim - index.ndim + 1) + index.shape)
        local_indices.append(np.where(index < 0, index + shape[axis], index) - context.region[axis][0])
    values = values[None]
    masks = [
        (index >= 0) & (index < base.shape[axis]) for axis, index in zip(axes, local_indices, strict=True)
    ]
    # Narrow each point axis by itself first, so that an np.ix_ index is never expanded beyond this block.
    selectors = []
    for point_axis, length in enumerate(values.shape[: point_ndim + 1]):
        is_used = np.ones(length, bool)
        for mask in masks:
            is_used &= mask.any(tuple(axis for axis in range(mask.ndim) if axis != point_axis))
        selectors.append(is_used)
    grid = np.ix_(*selectors)

    def narrow(array: NDArray[Any]) -> NDArray[Any]:
        selection: NDArray[Any] = np.broadcast_to(array, values.shape[: point_ndim + 1])[grid]
        return selection

    is_inside = np.logical_and.reduce([narrow(mask) for mask in masks])
    key = tuple(narrow(index)[is_inside] for index in local_indices)
    positions = tuple(np.broadcast_to(row, is_inside.shape)[is_inside] for row in grid)
    np.moveaxis(output, axes, range(len(axes)))[key] = values[positions]
