"""Reduces the groups of one block. Groups of equal size are reduced together, in cache-sized batches."""

import warnings
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from functools import partial
from math import prod
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from reorder.array.core.streaming import PieceGrid
from reorder.array.reductions.kernels import fold_layers, store_totals
from reorder.array.reductions.reducers import (
    MIN_ROW_ELEMENTS,
    Reducer,
    allocate_totals,
    can_add_layers,
    fold_state,
)
from reorder.primitives.execution import RegionReader, TaskContext
from reorder.primitives.strips import (
    iterate_strips,
)
from reorder.protocol.grid import get_relative_slices

BATCH_ELEMENTS = 1 << 17

Values = NDArray[Any]

BatchFunction = Callable[..., Sequence[Values]]
"""Takes operands of shape (group, member, ...), and returns results of shape (group, ...)."""


@contextmanager
def ignore_empty_groups() -> Iterator[None]:
    """A group without valid elements is NaN. That is not worth a warning from every batch."""
    with warnings.catch_warnings():
        warnings.filterwarnings("ignore", "Mean of empty|All-NaN|Degrees of freedom", RuntimeWarning)
        yield


def _select_groups(codes: Values, axis: int, context: TaskContext) -> tuple[Values, Sequence[Values]]:
    """Return the codes of the box, counted from 0 without gaps, and outputs with one row for each of them.

    To locate a fault, a task runs again on single tiles, which may hold parts of groups and have no output.
    """
    selected = codes[slice(*context.region[axis])]
    groups = np.unique(selected[selected >= 0])
    outputs = [np.moveaxis(values, axis, 0) for values in context.outputs]
    if len(outputs[0]) != len(groups):
        outputs = [np.empty((len(groups), *values.shape[1:]), values.dtype) for values in outputs]
    return np.where(selected >= 0, groups.searchsorted(selected), -1), outputs


class GroupKernel(NamedTuple):
    """codes[i] is the index in the outputs of the group of element i, or -1. No group spans two blocks."""

    function: BatchFunction
    axis: int
    codes: NDArray[np.int32]

    @ignore_empty_groups()
    def __call__(self, context: TaskContext, *operands: Values) -> None:
        inputs = [np.moveaxis(values, self.axis, 0) for values in operands]
        codes, outputs = _select_groups(self.codes, self.axis, context)
        for groups, strip, results in _reduce_batches(self.function, codes, inputs):
            for output, result in zip(outputs, results, strict=True):
                output[(slice(None), *strip)][groups] = result


class StreamingGroupKernel(NamedTuple):
    """Like GroupKernel, for a file. It holds one piece of its input, and one state per group, at a time."""

    reducer: Reducer
    pieces: PieceGrid
    codes: NDArray[np.int32]
    state_dtypes: tuple[np.dtype[Any], ...]
    is_last: bool

    @property
    def axis(self) -> int:
        return self.pieces.reduced_axes[0]

    @ignore_empty_groups()
    def __call__(self, context: TaskContext, operand: RegionReader) -> None:
        axis, region = self.axis, context.region
        codes, outputs = _select_groups(self.codes, axis, context)
        if not len(outputs[0]):
            operand.evaluate_piece(region)  # A piece of the failed task may have included this tile.
            return
        function = partial(reduce_batch, self.reducer, True, False)
        for lane, pieces in self.pieces.iterate_lanes(region):
            slices = get_relative_slices(lane, region)
            targets = [output[(slice(None), *slices[:axis], *slices[axis + 1 :])] for output in outputs]
            totals = allocate_totals(self.reducer, targets[0].shape, self.state_dtypes, len(pieces))
            if not self.is_last:
                totals = [
                    new if old.dtype != new.dtype else old for old, new in zip(targets, totals, strict=True)
                ]
            has_total = np.zeros(len(targets[0]), bool)
            for piece in pieces:
                piece_codes = codes[get_relative_slices(piece, region)[axis]]
                if piece_codes.max() >= 0:
                    inputs = [np.moveaxis(operand.evaluate_piece(piece), axis, 0)]
                    piece_codes = self._add_known_layers(totals, piece_codes, has_total, inputs[0])
                    for groups, strip, state in _reduce_batches(function, piece_codes, inputs):
                        self._fold_batch(
                            [total[(slice(None), *strip)] for total in totals], groups, has_total, state
                        )
                    has_total[piece_codes[piece_codes >= 0]] = True
                    del inputs
            store_totals(self.reducer if self.is_last else None, totals, targets)

    def _add_known_layers(
        self, totals: Sequence[Values], codes: Values, has_total: Values, values: Values
    ) -> Values:
        """Merge the rows of a short piece whose groups have a total. Return codes with -1 for those rows."""
        if values[0].size < MIN_ROW_ELEMENTS or not can_add_layers(self.reducer, [values.dtype], len(values)):
            return codes
        is_known = (codes >= 0) & has_total[codes]
        for row in np.flatnonzero(is_known):
            fold_layers(self.reducer, 0, [total[codes[row], None] for total in totals], [values[row, None]])
        return np.where(is_known, -1, codes)

    def _fold_batch(
        self, totals: Sequence[Values], groups: Values, has_total: Values, state: Sequence[Values]
    ) -> None:
        is_known = has_total[groups]
        if len(groups) == 1 and is_known[0]:
            fold_state(self.reducer, 0, [total[groups[0], None] for total in totals], tuple(state))
            return
        if is_known.any():
            merged = [total[groups[is_known], None] for total in totals]
            fold_state(self.reducer, 1, merged, tuple(part[is_known, None] for part in state))
            for total, part in zip(totals, merged, strict=True):
                total[groups[is_known]] = part[:, 0]
        for total, part in zip(totals, state, strict=True):
            total[groups[~is_known]] = part[~is_known]


def _reduce_batches(
    function: BatchFunction, codes: Values, inputs: Sequence[Values]
) -> Iterator[tuple[Values, tuple[slice, ...], Sequence[Values]]]:
    """Yield some groups, a strip of the other axes, and the results of function for them."""
    shape = inputs[0].shape[1:]
    for groups, members in _iterate_batches(codes, BATCH_ELEMENTS // prod(shape)):
        is_range = bool((np.diff(members.ravel()) == 1).all())
        rows: Any = slice(members[0, 0], members[-1, -1] + 1) if is_range else members.ravel()
        for strip in iterate_strips(shape, max(MIN_ROW_ELEMENTS, BATCH_ELEMENTS // members.size)):
            batches = [values[(rows, *strip)] for values in inputs]
            yield groups, strip, function(*[item.reshape(members.shape + item.shape[1:]) for item in batches])


def _iterate_batches(codes: Values, member_limit: int) -> Iterator[tuple[Values, Values]]:
    """Yield the codes of some groups of equal size, and one row with the members of each."""
    order = np.argsort(codes, kind="stable")[np.count_nonzero(codes < 0) :]
    unique, starts, sizes = np.unique(codes[order], return_index=True, return_counts=True)
    for size in np.unique(sizes).tolist():
        (groups,) = np.nonzero(sizes == size)
        members = order[starts[groups, None] + np.arange(size)]
        step = max(1, member_limit // size)
        for first in range(0, len(groups), step):
            yield unique[groups[first : first + step]], members[first : first + step]


def apply_to_groups(function: Callable[..., Any], values: Values) -> Sequence[Values]:
    return [np.asarray(function(values, axis=1))]


def reduce_batch(reducer: Reducer, is_first: bool, is_last: bool, *operands: Values) -> Sequence[Values]:
    """Reduce values if is_first, or else states. Return the result if is_last, or else a state."""
    state = reducer.reduce((1,), (), *operands) if is_first else reducer.merge((1,), operands)
    return [part[:, 0] for part in ([reducer.finish(state)] if is_last else state)]
