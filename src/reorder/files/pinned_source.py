"""Pins the values of a reader whose chunks are unknown. Stored array descriptions name PinnedSource."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import product
from math import isqrt, prod
from typing import Any, NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from reorder.files.indexed_sources import OuterSelection
from reorder.files.source_protocol import SourceWrapper
from reorder.primitives.expressions.file_reads import MAX_PIECE_ELEMENTS
from reorder.primitives.pins import Pins, compute_chunk_digest
from reorder.primitives.tiling import get_max_chunk, merge_runs
from reorder.protocol.grid import Grid, Region, decode_chunks, get_bounds, get_grid_shape, make_regular_chunks


class CellLimits(NamedTuple):
    min_element_count: int
    max_cell_count: int = 1 << 22
    """A larger variable gets larger cells. A cell that has been read takes 16 bytes in the client."""


def choose_cells(tiles: Grid, limits: CellLimits) -> Grid:
    """Divide tiles into cells that are square in the last two axes, and short in the others."""
    budget = max(limits.min_element_count, prod(get_grid_shape(tiles)) // limits.max_cell_count)
    lengths = [max(1, get_max_chunk(chunks)) for chunks in tiles]
    for axis in reversed(range(len(lengths))):
        limit = budget // min(lengths[-2], isqrt(budget)) if 0 < axis == len(lengths) - 1 else budget
        lengths[axis] = min(lengths[axis], limit)
        budget //= lengths[axis]
    return tuple(
        merge_runs(run for size in decode_chunks(chunks) for run in make_regular_chunks(size, length))
        for chunks, length in zip(tiles, lengths, strict=True)
    )


class _Span(NamedTuple):
    """The part of a selection that lies in one cell, on one axis."""

    cell: range
    selected: range


def _find_spans(indices: range, bounds: Sequence[int]) -> list[_Span]:
    edges = np.asarray(bounds)
    cells = edges.searchsorted(np.arange(indices.start, indices.stop, indices.step), "right") - 1
    cells, offsets, counts = (item.tolist() for item in np.unique(cells, True, return_counts=True))
    return [
        _Span(range(bounds[cell], bounds[cell + 1]), indices[offset : offset + count])
        for cell, offset, count in zip(cells, offsets, counts, strict=True)
    ]


def _iterate_cells(spans: list[_Span]) -> Iterator[tuple[str, slice]]:
    """Yield the label of each cell, and its slice of the concatenation of the cells."""
    offset = 0
    for cell, _ in spans:
        yield f"{cell.start}:{cell.stop}", slice(offset, offset := offset + len(cell))


def _join_ranges(ranges: Sequence[range]) -> range | NDArray[np.intp]:
    """Return a range if possible, because a server can then select with a stride."""
    indices = np.concatenate([np.arange(item.start, item.stop, item.step) for item in ranges])
    steps = np.unique(np.diff(indices)).tolist() or [1]
    return range(indices[0], indices[-1] + 1, steps[0]) if len(steps) == 1 else indices


@dataclass(frozen=True)
class PinnedSource(SourceWrapper):
    """Extends each read of source to whole cells, so that any two selections have comparable digests."""

    source: Any
    pins: Pins
    cells: Grid

    def __getitem__(self, slices: tuple[slice, ...]) -> NDArray[Any]:
        """The steps of slices must be positive."""
        selection = [
            range(length)[part] for length, part in zip(get_grid_shape(self.cells), slices, strict=True)
        ]
        if not all(selection):
            return np.asarray(self.source[slices])
        axes = list(map(_find_spans, selection, map(get_bounds, self.cells)))
        return self._read_spans(axes, max(MAX_PIECE_ELEMENTS, 2 * prod(map(len, selection))))

    def locate_region(self, region: Region) -> Region:
        """A read of any other element of these cells would compare their digests."""
        axes = [
            _find_spans(range(*span), get_bounds(chunks))
            for span, chunks in zip(region, self.cells, strict=True)
        ]
        return tuple((spans[0].cell.start, spans[-1].cell.stop) for spans in axes)

    def _read_spans(self, axes: list[list[_Span]], max_element_count: int) -> NDArray[Any]:
        element_count = prod(sum(len(span.cell) for span in spans) for spans in axes)
        for axis, spans in enumerate(axes if element_count > max_element_count else ()):
            if middle := len(spans) // 2:
                halves = (
                    [*axes[:axis], half, *axes[axis + 1 :]] for half in (spans[:middle], spans[middle:])
                )
                return np.concatenate([self._read_spans(half, max_element_count) for half in halves], axis)
        key = tuple(_join_ranges([span.cell for span in spans]) for spans in axes)
        values = OuterSelection(self.source, key)[(slice(None),) * len(axes)]
        digests = {}
        for cell in product(*map(_iterate_cells, axes)):
            label = ", ".join([text for text, _ in cell])
            parts: Any = [part for _, part in cell]
            digests[f"[{label}]"] = compute_chunk_digest(values[(*parts, ...)])
        self.pins.check_digests(digests)
        for axis, (spans, indices) in enumerate(zip(axes, key, strict=True)):
            if len(selected := _join_ranges([span.selected for span in spans])) < len(indices):
                values = values.take(np.searchsorted(indices, selected), axis)
        return values


class PinnedOpening:
    """What the selections, the chunkings and the copies of one opened variable share."""

    def __init__(self) -> None:
        self._state: tuple[Pins, Grid] | None = None
        self.packing: str | None = None
        """Of a NetCDF variable, the result of remote_netcdf.read_packing at the opening."""

    def __deepcopy__(self, memo: Any) -> Self:
        return self

    def __reduce__(self) -> tuple[Any, ...]:
        """A pickle of the variable may go to a process without this package."""
        return tuple, ()

    def pin_source(self, source: Any, name: str, tiles: Grid, limits: CellLimits) -> PinnedSource:
        """Only the first call uses the arguments after source."""
        self._state = self._state or (Pins(name), choose_cells(tiles, limits))
        return PinnedSource(source, *self._state)
