"""Assignment through integer arrays. Where an index repeats, the last value wins, as in NumPy."""

from collections.abc import Mapping, Sequence
from math import prod
from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.core.lowering import Input, load_input, pack_cached
from reorder.array.core.views import (
    apply_view,
    make_region_view,
    make_slice_view,
    reshape_expression,
    take_expression,
    transpose_expression,
)
from reorder.array.core.writing import (
    Patch,
    begin_write,
    load_value,
    prepare_patch,
    write_expression,
    write_patches,
)
from reorder.array.indexing.gather import add_bounds_check, broadcast_index_shapes, is_split, normalize_index
from reorder.driver.launch import Launch, OutputSpec
from reorder.primitives.execution import TaskContext
from reorder.primitives.expressions import Concatenate, Expression, has_source
from reorder.primitives.stage import AxisMap, Operand, make_identity_axes
from reorder.protocol.grid import encode_chunks, get_grid_shape, make_full_region, replace_range
from reorder.protocol.version import encode_dtype

MAX_POINT_PATCHES = 1024
"""Up to this many points of a file-backed array are assigned without storing their neighbors."""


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
        if has_source(base) and not distributed:
            points = [np.broadcast_to(np.asarray(index), point_shape).ravel() for index in checked.values()]
            if len(points[0]) <= MAX_POINT_PATCHES:
                _patch_points(launch, target, dict(zip(checked, points, strict=True)), result_axis, source)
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
        (stored,) = launch.add_stage(
            launch.plan_loop(target.tiles, operands[:1]),
            pack_cached(_scatter_block, tuple(checked), target.shape),
            operands,
            [OutputSpec(target.shape, target.dtype, identity)],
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
    source = prepare_patch(launch, reshape_expression(source, get_grid_shape(tiles)), tiles)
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
