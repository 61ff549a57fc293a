"""The nodes that select or rearrange the elements of one base."""

from typing import Any

import numpy as np
from msgspec.structs import replace
from numpy.lib.stride_tricks import as_strided
from numpy.typing import NDArray

from reorder.primitives.coverage import Cut, make_axis_bounds
from reorder.primitives.expressions.base_nodes import Child, Reader, UnaryNode
from reorder.primitives.expressions.leaf_nodes import Source, Stored
from reorder.primitives.payload import IndexPayload
from reorder.primitives.phase_timers import read_timer
from reorder.primitives.regions import (
    IndexRun,
    Key,
    find_sparse_axes,
    get_reshape_source,
    get_view_source,
    group_indices,
    group_indices_by_cell,
    group_points,
    pair_reshape_axes,
    slice_array,
    split_region_by_index,
    split_reshape_region,
    split_view_region,
)
from reorder.protocol.grid import (
    Chunks,
    Grid,
    Region,
    get_region_shape,
    get_relative_slices,
    replace_range,
    split_region,
)


def _is_in_scratch(node: Child) -> bool:
    return type(node) is Source and bool(node.scratch_name)


def _find_scratch_box(node: Child) -> tuple[Source, tuple[int, ...]] | None:
    """If node is a box of an array in scratch, return that array and the offsets of the box."""
    if type(node) is Strided and _is_in_scratch(node.base):
        return (node.base, node.offsets) if np.array_equal(node.steps, np.eye(len(node.offsets))) else None
    return (node, (0,) * len(node.shape)) if _is_in_scratch(node) else None


def _take_rows(source: Source, region: Region, rows: NDArray[np.int64]) -> NDArray[Any]:
    """Read only the pages of scratch that hold rows, which replace the range of region on axis 0."""
    distinct_rows, ranks = np.unique(rows, return_inverse=True)
    with read_timer:
        values: NDArray[Any] = source.source.load().take_rows(region, distinct_rows)
    return values if np.array_equal(distinct_rows, rows) else values[ranks]


class Strided(UnaryNode):
    """Element i is base[offsets + sum(i[k] * steps[k])].

    This one form covers slices, transposes, new axes, broadcasts, diagonals and sliding windows.
    """

    offsets: tuple[int, ...]
    """One per axis of base."""
    steps: tuple[tuple[int, ...], ...]
    """One row per axis of the result, one column per axis of base."""

    def _split_gaps(self, region: Region) -> list[Region]:
        """Return pieces between which nothing is read, whatever part of region is evaluated."""
        axes = find_sparse_axes(self.steps, self.base.shape) if type(self.base) is Stored else []
        return split_region_by_index(region, axes)

    def find_chunk_cuts(self, region: Region) -> list[Cut]:
        source_region, origin = get_view_source(self.offsets, self.steps, region)
        cuts = []
        for base_axis, index in self.base.find_chunk_cuts(source_region):
            distance = index - source_region[base_axis][0] - origin[base_axis]
            for axis, (row, (start, stop)) in enumerate(zip(self.steps, region, strict=True)):
                if step := row[base_axis]:
                    count = -(-distance // step) if step > 0 else distance // step + 1
                    if 0 < count < stop - start:
                        cuts.append((axis, start + count))
        return cuts

    def get_child_regions(self, region: Region) -> list[tuple[Child, Region]]:
        pieces = self._split_gaps(region)
        if any(sum(map(bool, row)) > 1 for row in self.steps):  # The bounding box of a diagonal is quadratic.
            pieces = [part for piece in pieces for part in split_view_region(self.offsets, self.steps, piece)]
        return [(self.base, get_view_source(self.offsets, self.steps, piece)[0]) for piece in pieces]

    def _take_scratch_rows(self, source: Source, region: Region) -> NDArray[Any] | None:
        """If the view skips rows of source, return its values without reading those rows."""
        row_steps = [row[0] for row in self.steps if row[0]]
        if len(row_steps) != 1 or abs(step := row_steps[0]) == 1:
            return None
        source_region, origin = get_view_source(self.offsets, self.steps, region)
        values = _take_rows(source, source_region, np.arange(*source_region[0], abs(step)))
        dense = replace(self, steps=tuple([(row[0] // abs(step), *row[1:]) for row in self.steps]))
        return dense._view_source(values, (origin[0] // abs(step), *origin[1:]), region)

    def evaluate(self, region: Region, reader: Reader) -> NDArray[Any]:
        is_slice = _is_in_scratch(self.base) and all(sum(map(bool, row)) <= 1 for row in self.steps)
        if is_slice and (values := self._take_scratch_rows(self.base, region)) is not None:
            return values
        pieces = self._split_gaps(region)
        if len(pieces) > 1 or len(pieces := split_view_region(self.offsets, self.steps, region)) > 1:
            return _assemble_pieces(self, region, pieces, reader)
        source_region, origin = get_view_source(self.offsets, self.steps, region)
        source = self.base.evaluate(source_region, reader)
        if source.dtype.kind == "T":  # as_strided cannot describe StringDType.
            return self._view_source(source.astype(object), origin, region).astype(source.dtype)
        return self._view_source(source, origin, region)

    def _view_source(self, source: NDArray[Any], origin: tuple[int, ...], region: Region) -> NDArray[Any]:
        strides = [sum(map(int.__mul__, row, source.strides)) for row in self.steps]
        first = slice_array(source, [slice(index, None) for index in origin])
        return as_strided(first, get_region_shape(region), strides, writeable=False)


class Reshape(UnaryNode):
    """The elements of base, in C order, with another shape."""

    def find_chunk_cuts(self, region: Region) -> list[Cut]:
        """Of the axes that are merged or split, only the first has cuts."""
        source_region = get_reshape_source(self.base.shape, self.shape, region).region
        base_cuts, cuts = self.base.find_chunk_cuts(source_region), []
        for base_axes, axes in pair_reshape_axes(self.base.shape, self.shape) if base_cuts else ():
            for base_axis, index in base_cuts if base_axes and axes else ():
                if base_axis == base_axes[0]:
                    row, remainder = divmod(index * self.shape[axes[0]], self.base.shape[base_axis])
                    cuts += [(axes[0], row), (axes[0], row + bool(remainder))]
        return [(axis, index) for axis, index in cuts if region[axis][0] < index < region[axis][1]]

    def get_child_regions(self, region: Region) -> list[tuple[Child, Region]]:
        pieces = split_reshape_region(self.base.shape, self.shape, region)
        return [
            (self.base, get_reshape_source(self.base.shape, self.shape, piece).region) for piece in pieces
        ]

    def evaluate(self, region: Region, reader: Reader) -> NDArray[Any]:
        if len(pieces := split_reshape_region(self.base.shape, self.shape, region)) > 1:
            return _assemble_pieces(self, region, pieces, reader)
        source = get_reshape_source(self.base.shape, self.shape, region)
        groups = self.base.evaluate(source.region, reader).reshape(source.group_shape)
        return slice_array(
            slice_array(groups, source.group_slices).reshape(source.outer_shape), source.outer_slices
        )


def _assemble_pieces(
    expression: Strided | Reshape, region: Region, pieces: list[Region], reader: Reader
) -> NDArray[Any]:
    result = np.empty(get_region_shape(region), expression.dtype)
    for piece in pieces:
        result[get_relative_slices(piece, region)] = expression.evaluate(piece, reader)
    return result


class Take(UnaryNode):
    """base indexed along axis by indices that the driver has checked."""

    axis: int
    indices: IndexPayload
    cells: Chunks | None = None
    """The file chunks of base along axis. At most one range is read from each."""

    def get_payloads(self) -> list[bytes]:
        return [self.indices.data]

    def _group_indices(self, region: Region) -> list[IndexRun]:
        start, stop = region[self.axis]
        indices = self.indices.data[8 * start : 8 * stop]
        if self.cells is not None:
            return group_indices_by_cell(indices, self.cells)
        if type(self.base) is Stored:
            # A task receives the bounding box of what it reads from a block, so one range costs nothing more.
            (hull,) = runs = group_indices(indices, 1)
            if (
                len(
                    split_region(
                        self.base.version.blocks, replace_range(region, self.axis, hull.start, hull.stop)
                    )
                )
                == 1
            ):
                return runs
        return group_indices(indices)

    def find_chunk_cuts(self, region: Region) -> list[Cut]:
        start, stop = region[self.axis]
        indices = np.frombuffer(self.indices.data, np.int64)[start:stop]
        hull = replace_range(region, self.axis, int(indices.min()), int(indices.max()) + 1)
        if not (cuts := self.base.find_chunk_cuts(hull)):
            return []
        cell_indices = np.searchsorted(make_axis_bounds(hull, cuts)[self.axis], indices, "right")
        changes = (np.flatnonzero(np.diff(cell_indices)) + start + 1).tolist()
        return [cut for cut in cuts if cut[0] != self.axis] + [(self.axis, index) for index in changes]

    def get_child_regions(self, region: Region) -> list[tuple[Child, Region]]:
        return [
            (self.base, replace_range(region, self.axis, *run[:2])) for run in self._group_indices(region)
        ]

    def evaluate(self, region: Region, reader: Reader) -> NDArray[Any]:
        if self.axis == 0 and (box := _find_scratch_box(self.base)):
            source, offsets = box
            rows = np.frombuffer(self.indices.data, np.int64)[slice(*region[0])] + offsets[0]
            shifted = [(start + at, stop + at) for (start, stop), at in zip(region, offsets, strict=True)]
            return _take_rows(source, tuple(shifted), rows)
        runs = self._group_indices(region)
        prefix: Key = (slice(None),) * self.axis
        parts = (
            self._select_run(self.base.evaluate(replace_range(region, self.axis, *run[:2]), reader), run)
            for run in runs
        )
        if len(runs) == 1:
            return next(parts)
        result = np.empty(get_region_shape(region), self.dtype)
        for run, part in zip(runs, parts, strict=True):
            result[(*prefix, run.positions)] = part
        return result

    def _select_run(self, values: NDArray[Any], run: IndexRun) -> NDArray[Any]:
        """An index array would put axis first in memory. np.take does not, but copies a strided input."""
        if not isinstance(run.selector, slice) and (
            values.flags.c_contiguous or 2 * len(run.selector) >= run.stop - run.start
        ):
            return values.take(run.selector, self.axis)
        return values[(*(slice(None),) * self.axis, run.selector)]


class Gather(UnaryNode):
    """base at points that the driver has checked. The points replace axes[0], and the other axes go."""

    axes: tuple[int, ...]
    """Increasing."""
    points: IndexPayload
    """One row per axis."""
    cells: Grid
    """A partition of axes. The bounding box of the points is read from each cell."""

    def get_payloads(self) -> list[bytes]:
        return [self.points.data]

    def _get_source_region(self, region: Region, box: Region) -> Region:
        ranges = [*region[: self.axes[0]], *region[self.axes[0] + 1 :]]
        for axis, span in zip(self.axes, box, strict=True):
            ranges.insert(axis, span)
        return tuple(ranges)

    def get_child_regions(self, region: Region) -> list[tuple[Child, Region]]:
        groups = group_points(self.points.data, *region[self.axes[0]], self.cells)
        return [(self.base, self._get_source_region(region, box)) for box, _, _ in groups]

    def evaluate(self, region: Region, reader: Reader) -> NDArray[Any]:
        first = self.axes[0]
        prefix: Key = (slice(None),) * first
        result = np.empty(get_region_shape(region), self.dtype)
        for box, positions, indices in group_points(self.points.data, *region[first], self.cells):
            source = self.base.evaluate(self._get_source_region(region, box), reader)
            source = np.moveaxis(source, self.axes, range(first, first + len(self.axes)))
            result[(*prefix, positions)] = source[(*prefix, *indices)]
        return result
