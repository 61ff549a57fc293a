"""Parses an index expression into a strided view and the advanced indices that apply to that view."""

import operator
from typing import Any, NamedTuple

import numpy as np

from reorder.array.core.array import Array
from reorder.array.core.lowering import Input, convert_input
from reorder.array.core.views import Shape, StridedView, get_unit_steps


class ParsedKey(NamedTuple):
    view: StridedView
    indices: dict[int, Input]
    """Integer arrays and masks, keyed by the first axis of view that each one indexes."""
    result_axis: int
    """Where NumPy places the broadcast axes of indices in the result."""
    is_scalar: bool
    """The key consists of one integer per axis, so NumPy returns a copy."""


def convert_index(entry: Any) -> Any:
    """Return an int, or an integer or boolean array."""
    if not isinstance(entry, Array | np.ndarray | bool | np.bool_) and hasattr(entry, "__index__"):
        return operator.index(entry)
    index = convert_input(entry)
    if not index.size and not isinstance(entry, Array | np.ndarray):
        return index.astype(np.intp)
    if index.dtype.kind not in "biu":
        raise IndexError(
            "only integers, slices, ellipsis, None and integer or boolean arrays are valid indices, "
            f"not {type(entry).__name__} with dtype={index.dtype}"
        )
    return index


def parse_key(key: Any, shape: Shape) -> ParsedKey:
    entries = list(key) if isinstance(key, tuple) else [key]
    indexed_count = ellipsis_count = 0
    has_arrays = False
    for position, entry in enumerate(entries):
        if type(entry) is slice or type(entry) is int:
            indexed_count += 1
        elif entry is ...:
            ellipsis_count += 1
        elif entry is not None:
            entries[position] = entry = convert_index(entry)
            has_arrays |= type(entry) is not int
            indexed_count += 1 if type(entry) is int or entry.dtype.kind != "b" else entry.ndim
    ndim = len(shape)
    if ellipsis_count > 1:
        raise IndexError("an index can only have a single ellipsis ('...')")
    if indexed_count > ndim:
        raise IndexError(
            f"too many indices for array: array is {ndim}-dimensional, but {indexed_count} were indexed"
        )
    if not ellipsis_count:
        entries.append(...)

    units = get_unit_steps(ndim)
    offsets = [0] * ndim
    lengths: list[int] = []
    steps: list[tuple[int, ...]] = []
    indices: dict[int, Input] = {}
    advanced: list[tuple[int, int]] = []
    axis = 0
    for position, entry in enumerate(entries):
        span = 1
        if type(entry) is slice:
            start, stop, step = entry.indices(shape[axis])
            length = len(range(start, stop, step))
            offsets[axis] = start if length else 0
            lengths.append(length)
            steps.append(
                units[axis] if step == 1 or length < 2 else tuple([step * unit for unit in units[axis]])
            )
        elif type(entry) is int:
            if not -shape[axis] <= entry < shape[axis]:
                raise IndexError(f"index {entry} is out of bounds for axis {axis} with size {shape[axis]}")
            offsets[axis] = entry % shape[axis]
            advanced.append((position, len(lengths)))
        else:
            if entry is ... or entry is None:
                span = 0 if entry is None else ndim - indexed_count
            else:
                advanced.append((position, len(lengths)))
                indices[len(lengths)] = entry
                if entry.dtype.kind == "b":
                    span = entry.ndim
                    _check_mask_shape(entry.shape, shape, axis)
                    if not span:
                        indices[len(lengths)] = entry[None]
            if span or entry is ...:
                lengths += shape[axis : axis + span]
                steps += units[axis : axis + span]
            else:
                lengths.append(1)
                steps.append((0,) * ndim)
        axis += span
    view = StridedView(tuple(lengths), tuple(offsets), tuple(steps))
    if not has_arrays:
        return ParsedKey(view, indices, 0, not lengths and not ellipsis_count)
    is_adjacent = advanced[-1][0] - advanced[0][0] == len(advanced) - 1
    return ParsedKey(view, indices, advanced[0][1] if is_adjacent else 0, False)


def expand_masks(parsed: ParsedKey) -> tuple[dict[int, Input], int, dict[int, int]]:
    """Return the arguments of gather_points, with each mask replaced by the indices of its true elements."""
    indices: dict[int, Input] = {}
    for axis, index in parsed.indices.items():
        if index.dtype.kind == "b":
            indices.update(enumerate(np.asarray(index).nonzero(), axis))
        else:
            indices[axis] = index
    names = {axis: row.index(1) if 1 in (row := parsed.view.steps[axis]) else axis for axis in indices}
    return indices, parsed.result_axis, names


def _check_mask_shape(mask_shape: Shape, shape: Shape, first_axis: int) -> None:
    for axis, length in enumerate(mask_shape, first_axis):
        if length not in (shape[axis], 0):
            raise IndexError(
                f"boolean index did not match indexed array along axis {axis}; size of axis is {shape[axis]} "
                f"but size of corresponding boolean axis is {length}"
            )
