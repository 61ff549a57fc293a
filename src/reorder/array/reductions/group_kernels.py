"""Reduces the groups of one block. Groups of equal size are reduced together, in cache-sized batches."""

import warnings
from collections.abc import Callable, Collection, Iterator, Sequence
from itertools import pairwise
from math import prod
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from reorder.array.core.chunking import fit_tiles
from reorder.array.reductions.reducers import MIN_ROW_ELEMENTS, Reducer
from reorder.primitives.execution import RegionReader, TaskContext
from reorder.protocol.grid import get_cell_region, get_chunk_counts, get_region_slices, replace_range

BATCH_ELEMENTS = 1 << 17

Values = NDArray[Any]

BatchFunction = Callable[..., Sequence[Values]]
"""Takes operands of shape (group, member, ...), and returns results of shape (group, ...)."""


class GroupKernel(NamedTuple):
    """codes[i] is the index in the outputs of the group of element i, or -1. No group spans two tiles."""

    function: BatchFunction
    axis: int
    codes: NDArray[np.int32]
    is_batched: bool = True
    """If false, function sees one whole group of the block at a time."""
    piece_bounds: tuple[int, ...] = ()
    """If not empty, a task holds only the part of its block between two of these, and merges the results."""
    merge: BatchFunction | None = None

    def __call__(self, context: TaskContext, *operands: RegionReader) -> None:
        start, stop = context.region[self.axis]
        codes = self.codes[start:stop]
        codes = codes - codes[codes >= 0].min()
        outputs = [np.moveaxis(values, self.axis, 0) for values in context.outputs]
        is_written = np.zeros(len(outputs[0]), bool)
        bounds = [start, *[bound for bound in self.piece_bounds if start < bound < stop], stop]
        with warnings.catch_warnings():
            # A group without valid elements is NaN. That is not worth a warning from every batch.
            warnings.filterwarnings("ignore", "Mean of empty|All-NaN|Degrees of freedom", RuntimeWarning)
            for low, high in pairwise(bounds):
                piece = replace_range(context.region, self.axis, low, high)
                inputs = [np.moveaxis(operand.evaluate_piece(piece), self.axis, 0) for operand in operands]
                self._reduce_piece(codes[low - start : high - start], inputs, outputs, is_written)

    def _reduce_piece(
        self, codes: Values, inputs: Sequence[Values], outputs: Sequence[Values], is_written: Values
    ) -> None:
        shape = inputs[0].shape[1:]
        member_limit = BATCH_ELEMENTS // prod(shape) if self.is_batched else 0
        for groups, members in _iterate_batches(codes, member_limit):
            is_range = bool((np.diff(members.ravel()) == 1).all())
            rows: Any = slice(members[0, 0], members[-1, -1] + 1) if is_range else members.ravel()
            (repeated,) = np.nonzero(is_written[groups])
            is_written[groups] = True
            element_limit = max(MIN_ROW_ELEMENTS, BATCH_ELEMENTS // members.size)
            strip: Any
            for strip in iterate_strips(shape, element_limit if self.is_batched else prod(shape)):
                batches = [values[(rows, *strip)] for values in inputs]
                results = self.function(*[item.reshape(members.shape + item.shape[1:]) for item in batches])
                if self.merge is not None and len(repeated):
                    pairs = [
                        np.stack([output[(groups[repeated], *strip)], result[repeated]], axis=1)
                        for output, result in zip(outputs, results, strict=True)
                    ]
                    for result, merged in zip(results, self.merge(*pairs), strict=True):
                        result[repeated] = merged
                for output, result in zip(outputs, results, strict=True):
                    output[(groups, *strip)] = result


def iterate_strips(shape: tuple[int, ...], element_limit: int) -> Iterator[tuple[slice, ...]]:
    """Yield C-contiguous boxes of at most element_limit elements that cover shape."""
    if prod(shape) <= element_limit:
        yield (slice(None),) * len(shape)
        return
    grid = fit_tiles(shape, element_limit)
    for index in range(prod(get_chunk_counts(grid))):
        yield get_region_slices(get_cell_region(grid, index))


def iterate_series(
    shape: tuple[int, ...], axes: Collection[int], element_limit: int
) -> Iterator[tuple[slice, ...]]:
    """Yield boxes of about element_limit elements that cover shape and are whole along axes."""
    free_shape = tuple(1 if axis in axes else length for axis, length in enumerate(shape))
    # A box that is narrow along the last axis would make NumPy's inner loops short.
    min_width = 1 if len(shape) - 1 in axes else 64
    for strip in iterate_strips(
        free_shape, max(min_width, element_limit // prod(shape[axis] for axis in axes))
    ):
        yield tuple(slice(None) if axis in axes else part for axis, part in enumerate(strip))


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


def apply_to_group(function: Callable[..., Any], values: Values) -> Sequence[Values]:
    return [np.asarray(function(values[0], axis=0))[None]]


def reduce_batch(reducer: Reducer, is_first: bool, is_last: bool, *operands: Values) -> Sequence[Values]:
    """Reduce values if is_first, or else states. Return the result if is_last, or else a state."""
    state = reducer.reduce((1,), (), *operands) if is_first else reducer.merge((1,), operands)
    return [part[:, 0] for part in ([reducer.finish(state)] if is_last else state)]
