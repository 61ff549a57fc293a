"""The byte layout of the objects of an array in scratch. It follows from two grids, so no index is stored.

An object holds one cell of the grid `objects`. It is a sequence of *fragments*, its intersections with the
cells of the grid `ranges`, in C order. A fragment is a sequence of *segments*: all of its values, and then a
copy of each face that a neighbor's halo can include. A segment is one checksum for each *page* of rows along
axis 0, followed by its values in C order.
"""

from collections.abc import Iterator
from functools import lru_cache
from math import prod
from typing import NamedTuple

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
    make_full_region,
    replace_range,
    split_region,
)

CHECKSUM_BYTES = 8
MIN_PAGE_BYTES = 8 << 10
MIN_FACED_LENGTH = 16
"""The faces of a shorter axis would add more than an eighth to its fragment."""
MIN_WIDE_FACED_LENGTH = 64


def get_face_width(length: int) -> int:
    """Return how many elements the faces at each end of an axis of a fragment have."""
    return (length >= MIN_FACED_LENGTH) + (length >= MIN_WIDE_FACED_LENGTH)


@lru_cache(maxsize=256)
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
    offset: int
    row_bytes: int
    page_rows: int

    @property
    def row_count(self) -> int:
        return self.region[0][1] - self.region[0][0]

    @property
    def page_count(self) -> int:
        return -(-self.row_count // self.page_rows)

    @property
    def values_offset(self) -> int:
        return self.offset + CHECKSUM_BYTES * self.page_count


class Piece(NamedTuple):
    """The part of a region that one segment holds."""

    object_index: int
    segment: Segment
    region: Region
    """Relative to the object."""
    origin: tuple[int, ...]
    """Of the object."""


class ScratchLayout(NamedTuple):
    objects: Grid
    ranges: Grid
    itemsize: int
    has_faces: bool

    def _get_fragments(self, object_index: int) -> tuple[Grid, list[list[Segment]]]:
        counts = get_chunk_counts(self.ranges)
        face_axes = tuple([axis for axis in range(1, len(counts)) if self.has_faces and counts[axis] > 1])
        grid = slice_grid(self.ranges, get_cell_region(self.objects, object_index))
        return grid, _plan_fragments(grid, self.itemsize, face_axes)

    def list_segments(self, object_index: int) -> list[Segment]:
        return [segment for fragment in self._get_fragments(object_index)[1] for segment in fragment]

    def iterate_pieces(self, region: Region) -> Iterator[Piece]:
        """Partition region. Each piece comes from the smallest segment that contains it."""
        for object_index, overlap in split_region(self.objects, region):
            origin = tuple([start for start, _ in get_cell_region(self.objects, object_index)])
            grid, fragments = self._get_fragments(object_index)
            relative = tuple(
                [(start - at, stop - at) for (start, stop), at in zip(overlap, origin, strict=True)]
            )
            for index, part in split_region(grid, relative):
                whole, *faces = fragments[index]
                segment = next((face for face in faces if contains_region(face.region, part)), whole)
                yield Piece(object_index, segment, part, origin)


@lru_cache(maxsize=256)
def _plan_fragments(grid: Grid, itemsize: int, face_axes: tuple[int, ...]) -> list[list[Segment]]:
    fragments, offset = [], 0
    for _, whole in split_region(grid, make_full_region(get_grid_shape(grid))):
        regions = [whole]
        for axis in face_axes:
            start, stop = whole[axis]
            if width := get_face_width(stop - start):
                regions.append(replace_range(whole, axis, start, start + width))
                regions.append(replace_range(whole, axis, stop - width, stop))
        segments = []
        for region in regions:
            row_bytes = itemsize * prod(get_region_shape(region)[1:])
            segments.append(segment := Segment(region, offset, row_bytes, -(-MIN_PAGE_BYTES // row_bytes)))
            offset = segment.values_offset + segment.row_count * row_bytes
        fragments.append(segments)
    return fragments
