"""Finds the file chunks that assignments cover. A cell is the part of a chunk that lies in a region."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Sequence
from functools import reduce
from itertools import pairwise
from math import prod

import numpy as np
from numpy.typing import NDArray

from reorder.protocol.grid import Grid, Region, get_bounds

Cut = tuple[int, int]
"""(axis, index) of the first element after a bound between chunks."""

AxisBounds = Sequence[Sequence[int]]
"""The increasing bounds of the cells along each axis, with both ends."""

Ranges = Sequence[range]
"""The indices that one assignment selects along each axis. They are increasing and not empty."""

MAX_CANDIDATE_CELLS = 256
"""Per region, of the cells that several patches may cover together. Each needs a separate test."""


def find_grid_cuts(grid: Grid, region: Region) -> list[Cut]:
    return [
        (axis, index)
        for axis, (bounds, (start, stop)) in enumerate(zip(map(get_bounds, grid), region, strict=True))
        for index in bounds[bisect_right(bounds, start) : bisect_left(bounds, stop)]
    ]


def make_axis_bounds(region: Region, cuts: Iterable[Cut]) -> AxisBounds:
    bounds = [set(span) for span in region]
    for axis, index in cuts:
        bounds[axis].add(index)
    return [sorted(indices) for indices in bounds]


def find_uncovered_regions(region: Region, cuts: Iterable[Cut], patches: Sequence[Ranges]) -> list[Region]:
    """Return region without the cells that patches cover. No two of the results intersect the same cell."""
    bounds = make_axis_bounds(region, cuts)
    lengths = [[stop - start for start, stop in pairwise(indices)] for indices in bounds]
    if sum([prod(map(len, patch)) for patch in patches]) < prod(map(min, lengths)):
        return [region]
    sizes = _multiply_outer(lengths)
    counts, is_covered, boxes = np.zeros_like(sizes), np.zeros(sizes.shape, bool), []
    for patch in patches:
        box, overlaps = zip(*map(_count_overlaps, patch, bounds), strict=True)
        counts[box] += (overlap := _multiply_outer(overlaps))
        is_covered[box] |= overlap == sizes[box]
        boxes.append(box)
    # Patches may overlap, so their counts do not prove that they cover a cell together.
    is_candidate = (counts >= sizes) & ~is_covered
    is_candidate &= np.count_nonzero(is_candidate) <= MAX_CANDIDATE_CELLS
    candidates: dict[tuple[int, ...], list[Ranges]] = {}
    for patch, box in zip(patches, boxes, strict=True) if is_candidate.any() else ():
        for indices in (np.argwhere(is_candidate[box]) + [span.start for span in box]).tolist():
            candidates.setdefault(tuple(indices), []).append(patch)
    for key, members in candidates.items():
        cell = tuple([(row[index], row[index + 1]) for row, index in zip(bounds, key, strict=True)])
        is_covered[key] = _is_cell_covered(cell, members)
    return merge_cells(~is_covered, bounds) if is_covered.any() else [region]


def _multiply_outer(factors: Iterable[Sequence[int]]) -> NDArray[np.int64]:
    product: NDArray[np.int64] = reduce(np.multiply.outer, map(np.asarray, factors))
    return product


def _count_overlaps(indices: range, bounds: Sequence[int]) -> tuple[slice, list[int]]:
    """Return the cells from the first to the last of indices, and the number of indices in each."""
    first, last = bisect_right(bounds, indices[0]) - 1, bisect_right(bounds, indices[-1])
    positions = [bisect_left(indices, bound) for bound in bounds[first : last + 1]]
    return slice(first, last), [stop - start for start, stop in pairwise(positions)]


def _is_cell_covered(cell: Region, patches: Sequence[Ranges]) -> bool:
    """The mask has length 1 along each axis that all patches span."""
    shape, axis_slices = [], []
    for (start, stop), ranges in zip(cell, zip(*patches, strict=True), strict=True):
        parts = [indices[bisect_left(indices, start) : bisect_left(indices, stop)] for indices in ranges]
        shape.append(1 if all(len(part) == stop - start for part in parts) else stop - start)
        axis_slices.append(
            [slice(part[0] - start, part[-1] - start + 1, part.step) if part else slice(0) for part in parts]
        )
    mask = np.zeros(shape, bool)
    for key in zip(*axis_slices, strict=True):
        mask[key] = True
    return bool(mask.all())


def merge_cells(is_selected: NDArray[np.bool_], bounds: AxisBounds) -> list[Region]:
    """Return disjoint regions that consist of the selected cells."""
    if not is_selected.any():
        return []
    if is_selected.all():
        return [tuple([(indices[0], indices[-1]) for indices in bounds])]
    rows = is_selected.reshape(len(is_selected), -1)
    changes = np.flatnonzero((rows[1:] != rows[:-1]).any(axis=1)) + 1
    return [
        ((bounds[0][first], bounds[0][last]), *spans)
        for first, last in pairwise([0, *changes.tolist(), len(rows)])
        for spans in merge_cells(is_selected[first], bounds[1:])
    ]
