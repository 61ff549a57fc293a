"""The pages of the objects of an array in scratch. They follow from two grids.

An object holds one cell of the grid `objects`. Its *fragments* are its intersections with the cells of the
grid `ranges`. It begins with the values of each fragment, in C order, as one *segment*. A copy of each face
that a neighbor's halo can include is a further segment. The faces of one side follow each other, so that a
halo takes few requests. With omits_faces, the first segment has only the interior, which no face includes.
A segment is a sequence of *pages*, each of which has some rows along axis 0 in C order. scratch_pages has
the bytes of a page.
"""

from collections.abc import Iterator, Sequence
from functools import lru_cache
from itertools import product
from math import prod
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from reorder.primitives.scratch_pages import get_entropy_page_bytes
from reorder.primitives.tiling import merge_runs, slice_grid
from reorder.protocol.grid import (
    Chunks,
    Grid,
    Region,
    contains_region,
    decode_chunks,
    get_cell_region,
    get_chunk_counts,
    get_grid_shape,
    get_region_shape,
    get_relative_slices,
    make_full_region,
    replace_range,
    split_region,
)
from reorder.protocol.grid_caches import cache_by_grid

MIN_PAGE_BYTES = 8 << 10
"""A row of this size is a page by itself, so that a selection of rows can skip the others."""
SHARED_PAGE_BYTES = 64 << 10
"""Of a page of smaller rows."""
MAX_READ_BYTES = 512 << 10
"""Of the pages that are decoded together. They stay in the processor's cache until they have been copied."""
MAX_CACHED_ROW_COUNT = 64
MIN_FACED_LENGTH = 16
"""The faces of a shorter axis would add more than an eighth to its fragment."""
MIN_WIDE_FACED_LENGTH = 64


def get_face_width(length: int) -> int:
    """Return how many elements the faces at each end of an axis of a fragment have."""
    return (length >= MIN_FACED_LENGTH) + (length >= MIN_WIDE_FACED_LENGTH)


@cache_by_grid(maxsize=256)
def get_read_units(ranges: Grid) -> Grid:
    """Return a grid whose cells can be read separately: each row, and the faces of each range."""
    grid: list[Chunks] = [((1, get_grid_shape(ranges)[0]),)]
    for chunks in ranges[1:]:
        widths = ((length, get_face_width(length)) for length in decode_chunks(chunks))
        grid.append(
            merge_runs((size, 1) for length, width in widths for size in (width, length - 2 * width, width))
        )
    return tuple(grid)


class Segment(NamedTuple):
    region: Region
    """Relative to its object."""
    first_page: int
    """Its index in the object."""
    row_bytes: int
    page_rows: int

    @property
    def row_count(self) -> int:
        return self.region[0][1] - self.region[0][0]

    @property
    def page_bytes(self) -> int:
        """The last page can be shorter."""
        return self.page_rows * self.row_bytes

    @property
    def stop_page(self) -> int:
        return self.first_page - (-self.row_count // self.page_rows)


class PageRead(NamedTuple):
    """Some pages of one segment, and where their values belong."""

    pages: Sequence[int]
    """Increasing indices in the object."""
    page_bytes: int
    shape: tuple[int, ...]
    """Of the concatenated pages."""
    source_key: tuple[Any, ...] | None
    """Selects from those. None selects all."""
    target_key: tuple[slice, ...]
    """Relative to the part of the result that the object holds."""


class _Fragments(NamedTuple):
    """Of one object."""

    grid: Grid
    itemsize: int
    face_axes: tuple[int, ...]
    large_page_bytes: int
    omits_faces: bool


class ScratchLayout(NamedTuple):
    objects: Grid
    ranges: Grid
    itemsize: int
    has_faces: bool
    large_page_bytes: int = 0
    """If not 0, the most bytes of a page of several rows, except in a face."""
    omits_faces: bool = False

    def _get_fragments(self, object_region: Region) -> _Fragments:
        counts = get_chunk_counts(self.ranges)
        face_axes = tuple([axis for axis in range(1, len(counts)) if self.has_faces and counts[axis] > 1])
        grid = slice_grid(self.ranges, object_region)
        return _Fragments(grid, self.itemsize, face_axes, self.large_page_bytes, self.omits_faces)

    def adapt_to_object_store(self) -> "ScratchLayout":
        """Return the layout with the fewest stored bytes. It takes more copies, and reads rows less exactly.

        A whole fragment remains one range only if its object has no other, whose faces would lie in between.
        """
        page_bytes = get_entropy_page_bytes(self.itemsize)
        return self._replace(large_page_bytes=page_bytes, omits_faces=self.objects == self.ranges)

    def list_segments(self, object_index: int) -> list[Segment]:
        fragments = self._get_fragments(get_cell_region(self.objects, object_index))
        segments = [segment for fragment in _plan_segments(fragments)[0] for segment in fragment]
        return sorted(segments, key=lambda segment: segment.first_page)

    def plan_reads(
        self, region: Region, rows: NDArray[np.int64] | None
    ) -> Iterator[tuple[int, int, tuple[slice, ...], list[PageRead]]]:
        """For each object that region needs, yield its index, page count, part of the result, and reads.

        rows are increasing indices, which replace the range of region on axis 0.
        """
        for object_index, overlap in split_region(self.objects, region):
            slices, row_data = get_relative_slices(overlap, region), None
            if rows is not None:
                first, end = rows.searchsorted(overlap[0]).tolist()
                if first == end:
                    continue
                slices, row_data = (
                    (slice(first, end), *slices[1:]),
                    (rows[first:end] - overlap[0][0]).tobytes(),
                )
            cell = get_cell_region(self.objects, object_index)
            relative = [(start - at, stop - at) for (start, stop), (at, _) in zip(overlap, cell, strict=True)]
            is_cached = row_data is None or len(row_data) <= 8 * MAX_CACHED_ROW_COUNT
            fragments = self._get_fragments(cell)
            reads = (_plan_cached_reads if is_cached else _plan_reads)(fragments, tuple(relative), row_data)
            yield object_index, _plan_segments(fragments)[1], slices, reads


@lru_cache(maxsize=256)
def _plan_segments(fragments: _Fragments) -> tuple[list[list[Segment]], int]:
    """Return the segments of each fragment, of which all but the first are faces, and the page count."""
    wholes = [
        part for _, part in split_region(fragments.grid, make_full_region(get_grid_shape(fragments.grid)))
    ]
    omitted_axes = fragments.face_axes if fragments.omits_faces else ()
    regions = [(index, _get_interior(whole, omitted_axes)) for index, whole in enumerate(wholes)]
    for axis, is_last in product(fragments.face_axes, (False, True)):
        for index, whole in enumerate(wholes):
            start, stop = whole[axis]
            if width := get_face_width(stop - start):
                first = stop - width if is_last else start
                regions.append((index, replace_range(whole, axis, first, first + width)))
    result, page_count = [list[Segment]() for _ in wholes], 0
    for index, region in regions:
        row_bytes = fragments.itemsize * prod(get_region_shape(region)[1:])
        page_rows = 1 if row_bytes >= MIN_PAGE_BYTES else SHARED_PAGE_BYTES // row_bytes
        if fragments.large_page_bytes and not result[index]:
            page_rows = max(1, fragments.large_page_bytes // row_bytes)
        result[index].append(segment := Segment(region, page_count, row_bytes, page_rows))
        page_count = segment.stop_page
    return result, page_count


def _get_interior(fragment: Region, face_axes: Sequence[int]) -> Region:
    for axis in face_axes:
        start, stop = fragment[axis]
        width = get_face_width(stop - start)
        fragment = replace_range(fragment, axis, start + width, stop - width)
    return fragment


def _assign_segments(part: Region, segments: Sequence[Segment]) -> list[tuple[Segment, Region]]:
    """Divide part of a fragment among its segments. One face is preferred to a larger segment."""
    first, *faces = segments
    if segment := next((item for item in (*faces, first) if contains_region(item.region, part)), None):
        return [(segment, part)]
    axis, cut = next(
        (axis, cut)
        for axis, (start, stop) in enumerate(part)
        for cut in first.region[axis]
        if start < cut < stop
    )
    start, stop = part[axis]
    halves = replace_range(part, axis, start, cut), replace_range(part, axis, cut, stop)
    return [item for half in halves for item in _assign_segments(half, segments)]


def _plan_reads(fragments: _Fragments, region: Region, row_data: bytes | None) -> list[PageRead]:
    """Each part of region comes from the smallest segment that contains it.

    row_data has the selected rows as int64 values, relative to region.
    """
    reads, all_segments = [], _plan_segments(fragments)[0]
    rows = None if row_data is None else np.frombuffer(row_data, np.int64) + region[0][0]
    for segment, part in (
        item
        for index, overlap in split_region(fragments.grid, region)
        for item in sorted(
            _assign_segments(overlap, all_segments[index]), key=lambda item: item[0].first_page
        )
    ):
        (start, stop), origin = part[0], segment.region[0][0]
        step = segment.page_rows * max(1, MAX_READ_BYTES // segment.page_bytes)
        for first in range(start - (start - origin) % step, stop, step):
            piece = replace_range(part, 0, max(start, first), min(stop, first + step))
            if read := _plan_piece(segment, piece, region, rows):
                reads.append(read)
    return reads


_plan_cached_reads = lru_cache(maxsize=64)(_plan_reads)
"""The objects that a task reads usually differ only in their position on axis 0."""


def _plan_piece(
    segment: Segment, piece: Region, region: Region, rows: NDArray[np.int64] | None
) -> PageRead | None:
    source_key: list[Any] = list(get_relative_slices(piece, segment.region))
    target_key, page_rows = list(get_relative_slices(piece, region)), segment.page_rows
    pages: Sequence[int]
    if rows is None:
        start, stop = source_key[0].start, source_key[0].stop
        pages = range(segment.first_page + start // page_rows, segment.first_page - (-stop // page_rows))
        source_key[0] = slice(start % page_rows, start % page_rows + stop - start)
    else:
        first, end = rows.searchsorted(piece[0]).tolist()
        if first == end:
            return None
        positions = rows[first:end] - segment.region[0][0]
        indices, ranks = np.unique(positions // page_rows, return_inverse=True)
        pages = (indices + segment.first_page).tolist()
        source_key[0], target_key[0] = ranks * page_rows + positions % page_rows, slice(first, end)
    missing_count = max(0, (pages[-1] - segment.first_page + 1) * page_rows - segment.row_count)
    shape = (len(pages) * page_rows - missing_count, *get_region_shape(segment.region)[1:])
    is_whole = shape == tuple([item.stop - item.start for item in target_key])
    return PageRead(
        pages, segment.page_bytes, shape, None if is_whole else tuple(source_key), tuple(target_key)
    )
