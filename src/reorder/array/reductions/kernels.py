"""The kernels of a reduction, which pass the strips of a block or the pieces of a file to a reducer."""

from collections.abc import Callable, Sequence
from functools import partial
from math import prod
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from reorder.array.core.partial_results import finish_state, store_state
from reorder.array.core.streaming import PieceGrid
from reorder.array.reductions.reducers import (
    MIN_ROW_ELEMENTS,
    AxisTuple,
    MeanReducer,
    Reducer,
    State,
    UfuncReducer,
    allocate_totals,
    can_add_layers,
    fold_state,
)
from reorder.primitives.execution import RegionReader, TaskContext
from reorder.primitives.expressions import Stored
from reorder.primitives.regions import slice_array
from reorder.primitives.strips import (
    MAX_TEMPORARY_ELEMENTS,
    REDUCTION_STRIP_ELEMENTS,
    iterate_strips,
)
from reorder.protocol.grid import Region, get_region_shape, get_relative_slices, replace_range, split_region

MAX_STATE_ELEMENTS = 1 << 20
"""A block with more results is finished strip by strip."""

LAYER_STRIP_ELEMENTS = 1 << 15
"""A state of this size in double precision stays in the L2 cache."""


def _choose_strip_axis(shape: tuple[int, ...], axes: AxisTuple) -> tuple[int, int]:
    """Return (axis, strip length). Splitting an axis that is kept needs no merge, so those come first."""
    size = prod(shape)
    for axis, length in enumerate(shape):
        step = max(1, REDUCTION_STRIP_ELEMENTS * length // size, MIN_ROW_ELEMENTS // prod(shape[axis + 1 :]))
        if axis not in axes and step < length:
            return axis, step
    axis = next((axis for axis in axes if shape[axis] > 1), shape.index(max(shape)))
    return axis, max(1, REDUCTION_STRIP_ELEMENTS * shape[axis] // size)


def _reduce_strips(
    reducer: Reducer, axes: AxisTuple, region: Region, readers: Sequence[Callable[[Region], NDArray[Any]]]
) -> State:
    shape = get_region_shape(region)
    if prod(shape) <= REDUCTION_STRIP_ELEMENTS:
        return reducer.reduce(axes, region, *[read(region) for read in readers])
    axis, step = _choose_strip_axis(shape, axes)
    start, stop = region[axis]
    states = [
        _reduce_strips(reducer, axes, replace_range(region, axis, low, min(low + step, stop)), readers)
        for low in range(start, stop, step)
    ]
    state = tuple([np.concatenate(parts, axis) for parts in zip(*states, strict=True)])
    return reducer.merge((axis,), state) if axis in axes else state


def _is_single_pass(reducer: Reducer) -> bool:
    """Return whether reducer allocates no temporary of the size of its input, so that strips gain nothing."""
    if isinstance(reducer, UfuncReducer):
        return not reducer.counts_nonzero and (not reducer.skips_nan or reducer.ufunc.identity is None)
    return isinstance(reducer, MeanReducer) and not reducer.skips_nan


def reduce_block(
    reducer: Reducer, axes: AxisTuple, is_last: bool, context: TaskContext, *operands: RegionReader
) -> None:
    """The first stage of a reduction over a stored array."""
    expression, region = context.stage.operands[0].expression, operands[0].region
    if type(expression) is Stored and prod(get_region_shape(region)) > MAX_TEMPORARY_ELEMENTS:
        operands[0].is_piecewise = len(split_region(expression.version.blocks, region)) > 1
    if _is_single_pass(reducer) and len(operands) == 1 and not operands[0].is_piecewise:
        state = reducer.reduce(axes, region, operands[0].read(region))
    else:
        readers = [item.read for item in operands]
        shape = [1 if axis in axes else stop - start for axis, (start, stop) in enumerate(region)]
        # The states of all strips, and the temporaries of finish, can be several times the size of the block.
        for strip in _split_kept_axes(region, axes) if prod(shape) > MAX_STATE_ELEMENTS else [region]:
            slices = get_relative_slices(strip, region)
            key = [slice(None) if axis in axes else part for axis, part in enumerate(slices)]
            targets = [slice_array(output.reshape(shape, copy=False), key) for output in context.outputs]
            store_state(reducer, _reduce_strips(reducer, axes, strip, readers), is_last, targets)
        return
    store_state(reducer, state, is_last, context.outputs)


class StreamingKernel(NamedTuple):
    """The first stage of a reduction over a file. It holds one piece of its input at a time."""

    reducer: Reducer
    pieces: PieceGrid
    state_dtypes: tuple[np.dtype[Any], ...]
    is_last: bool

    def __call__(self, context: TaskContext, *operands: RegionReader) -> None:
        region = operands[0].region
        outputs = [output.reshape(self._get_state_shape(region), copy=False) for output in context.outputs]
        for lane, pieces in self.pieces.iterate_lanes(region):
            shape = self._get_state_shape(lane)
            targets = [output[self._get_kept_slices(lane, region)] for output in outputs]
            totals = allocate_totals(self.reducer, shape, self.state_dtypes, len(pieces))
            if not self.is_last:
                totals = [
                    new if old.dtype != new.dtype else old for old, new in zip(targets, totals, strict=True)
                ]
            for index, piece in enumerate(pieces):
                parts = [total[self._get_kept_slices(piece, lane)] for total in totals]
                self._fold_piece(parts, piece, [item.evaluate_piece(piece) for item in operands], not index)
            store_totals(self.reducer if self.is_last else None, totals, targets)

    def _fold_piece(
        self, totals: Sequence[NDArray[Any]], piece: Region, values: Sequence[NDArray[Any]], is_first: bool
    ) -> None:
        axes, dtypes = self.pieces.reduced_axes, [item.dtype for item in values]
        length = values[0].size // totals[0].size
        if not is_first and len(axes) == 1 and can_add_layers(self.reducer, dtypes, length):
            fold_layers(self.reducer, axes[0], totals, values)
            return
        readers = [partial(_read_strip, item, piece) for item in values]
        for strip in _split_kept_axes(piece, axes):
            parts = [total[self._get_kept_slices(strip, piece)] for total in totals]
            state = _reduce_strips(self.reducer, axes, strip, readers)
            if is_first:
                for part, result in zip(parts, state, strict=True):
                    part[...] = result
            else:
                fold_state(self.reducer, axes[0], parts, state)

    def _get_state_shape(self, region: Region) -> list[int]:
        return [
            1 if axis in self.pieces.reduced_axes else stop - start
            for axis, (start, stop) in enumerate(region)
        ]

    def _get_kept_slices(self, region: Region, outer: Region) -> tuple[slice, ...]:
        slices = enumerate(get_relative_slices(region, outer))
        return tuple([slice(None) if axis in self.pieces.reduced_axes else part for axis, part in slices])


def fold_layers(
    reducer: Any, axis: int, totals: Sequence[NDArray[Any]], operands: Sequence[NDArray[Any]]
) -> None:
    """Merge each index of operands along axis into totals, in place. can_add_layers must hold."""
    for strip in iterate_strips(totals[0].shape, LAYER_STRIP_ELEMENTS):
        parts = [total[strip] for total in totals]
        for index in range(operands[0].shape[axis]):
            key = (*strip[:axis], slice(index, index + 1), *strip[axis + 1 :])
            reducer.add_layer(parts, *[item[key] for item in operands])


def store_totals(
    finisher: Reducer | None, totals: Sequence[NDArray[Any]], targets: Sequence[NDArray[Any]]
) -> None:
    """Write totals to targets: as they are, or as the result into which finisher turns them."""
    for key in iterate_strips(totals[0].shape, REDUCTION_STRIP_ELEMENTS):
        state = tuple(total[key] for total in totals)
        for target, values in zip(
            targets, finish_state(finisher, state) if finisher else state, strict=False
        ):
            target[key] = values


def _read_strip(values: NDArray[Any], piece: Region, strip: Region) -> NDArray[Any]:
    return values[get_relative_slices(strip, piece)]


def _split_kept_axes(region: Region, axes: AxisTuple) -> list[Region]:
    shape = get_region_shape(region)
    if prod(shape) <= REDUCTION_STRIP_ELEMENTS:
        return [region]
    axis, step = _choose_strip_axis(shape, axes)
    if axis in axes:
        return [region]
    start, stop = region[axis]
    parts = [replace_range(region, axis, low, min(low + step, stop)) for low in range(start, stop, step)]
    return [strip for part in parts for strip in _split_kept_axes(part, axes)]
