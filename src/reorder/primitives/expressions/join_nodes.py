"""The nodes that assemble their value from parts of several operands."""

from bisect import bisect_left, bisect_right
from collections.abc import Sequence
from typing import Any
from weakref import WeakKeyDictionary

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from reorder.primitives.coverage import Cut, find_uncovered_regions
from reorder.primitives.expressions.base_nodes import Child, Reader, VariadicNode
from reorder.primitives.expressions.patch_index import PatchIndex
from reorder.primitives.regions import (
    get_strided_overlap,
    slice_array,
)
from reorder.protocol.grid import (
    Chunks,
    Region,
    get_bounds,
    get_region_shape,
    get_relative_slices,
    is_empty_region,
    replace_range,
)


class Concatenate(VariadicNode):
    """operands joined along axis and cast to dtype."""

    axis: int
    lengths: Chunks
    """Length of each operand along axis."""

    def get_child_regions(self, region: Region) -> list[tuple[Child, Region]]:
        bounds = get_bounds(self.lengths)
        start, stop = region[self.axis]
        regions = []
        for index in range(bisect_right(bounds, start) - 1, bisect_left(bounds, stop)):
            low, high = bounds[index], bounds[index + 1]
            if low < high:
                part = replace_range(region, self.axis, max(start, low) - low, min(stop, high) - low)
                regions.append((self.operands[index], part))
        return regions

    def find_chunk_cuts(self, region: Region) -> list[Cut]:
        cuts, start = [], region[self.axis][0]
        for child, part in self.get_child_regions(region):
            offset = start - part[self.axis][0]
            for axis, index in child.find_chunk_cuts(part):
                cuts.append((axis, index + offset if axis == self.axis else index))
            cuts.append((self.axis, start := offset + part[self.axis][1]))
        return cuts[:-1]

    def evaluate(self, region: Region, reader: Reader) -> NDArray[Any]:
        (child, part), *others = self.get_child_regions(region)
        if not others:
            return child.evaluate(part, reader).astype(self.dtype, copy=False)  # type: ignore[no-any-return]
        self.evaluate_into(region, reader, out := np.empty(get_region_shape(region), self.dtype))
        return out

    def evaluate_into(self, region: Region, reader: Reader, out: NDArray[Any]) -> None:
        prefix, stop = (slice(None),) * self.axis, 0
        for child, part in self.get_child_regions(region):
            start, stop = stop, stop + part[self.axis][1] - part[self.axis][0]
            target = out[(*prefix, slice(start, stop))]
            if child.dtype == self.dtype:
                child.evaluate_into(part, reader, target)
            else:
                target[...] = child.evaluate(part, reader)


class Faced(VariadicNode):
    """The values of operands[0], of which operands[1] has a copy near the bounds of its blocks along axis.

    Along axis, faces alternate with interiors. A region reads operands[0] only from its first interior
    element to its last, so a block with a halo reads no other block of it. Only a cache plan has this node.
    """

    axis: int
    periods: Chunks
    """The length of each face together with the interior after it."""
    face_lengths: Chunks

    def _locate_index(self, index: int) -> tuple[int, int, int]:
        """Return the range of the last face that starts at or before index, and its start in operands[1]."""
        starts, face_starts = get_bounds(self.periods), get_bounds(self.face_lengths)
        rank = bisect_right(starts, index) - 1
        return starts[rank], starts[rank] + face_starts[rank + 1] - face_starts[rank], face_starts[rank]

    def _find_ranges(self, region: Region) -> tuple[int, int, int, int]:
        """Return the range along axis that region reads of operands[0], and that of operands[1]."""
        start, stop = region[self.axis]
        first_start, first_stop, first_offset = self._locate_index(start)
        last_start, last_stop, last_offset = self._locate_index(stop - 1)
        low = min(stop, max(start, first_stop))
        high = max(low, last_start) if stop <= last_stop else stop
        face_start = first_offset + min(start, first_stop) - first_start
        return low, high, face_start, last_offset + min(stop, last_stop) - last_start

    def get_child_regions(self, region: Region) -> list[tuple[Child, Region]]:
        """This includes the faces between two interiors, which a piece of region may read."""
        low, high, face_start, face_stop = self._find_ranges(region)
        return [
            (child, replace_range(region, self.axis, start, stop))
            for child, (start, stop) in zip(
                self.operands, ((low, high), (face_start, face_stop)), strict=True
            )
            if start < stop
        ]

    def find_chunk_cuts(self, region: Region) -> list[Cut]:
        return self.operands[0].find_chunk_cuts(region)  # type: ignore[no-any-return]

    def evaluate(self, region: Region, reader: Reader) -> NDArray[Any]:
        self.evaluate_into(region, reader, out := np.empty(get_region_shape(region), self.dtype))
        return out

    def evaluate_into(self, region: Region, reader: Reader, out: NDArray[Any]) -> None:
        (base, faces), (start, stop) = self.operands, region[self.axis]
        low, high, face_start, face_stop = self._find_ranges(region)
        for child, child_start, offset, length in (
            (faces, face_start, 0, low - start),
            (base, low, low - start, high - low),
            (faces, face_stop - (stop - high), high - start, stop - high),
        ):
            if length:
                part = replace_range(region, self.axis, child_start, child_start + length)
                child.evaluate_into(
                    part, reader, out[(*[slice(None)] * self.axis, slice(offset, offset + length))]
                )


MAX_UNINDEXED_PATCHES = 8

_patch_indices: WeakKeyDictionary["Overlay", PatchIndex] = WeakKeyDictionary()


class Overlay(VariadicNode):
    """operands[0] with the other operands, its patches, assigned in order.

    Element i of a patch replaces the element at starts + i * steps. Steps are positive.
    A file chunk of operands[0] is not read if the patches replace all that a region needs of it.
    """

    starts: tuple[int, ...]
    """One per axis for each patch, and so are steps."""
    steps: tuple[int, ...]

    def _get_index(self) -> PatchIndex:
        if (index := _patch_indices.get(self)) is None:
            shapes = [patch.shape for patch in self.operands[1:]]
            index = _patch_indices[self] = PatchIndex.from_patches(self.starts, self.steps, shapes)
        return index

    def find_patches(self, region: Region) -> Sequence[int]:
        """Return the increasing indices of the patches whose bounding box intersects region."""
        return self._get_index().find_patches(region) if region else range(len(self.operands) - 1)

    def select_patches(self, indices: Sequence[int]) -> Child:
        """Return operands[0] with only the patches that have indices."""
        spans = [slice(index * len(self.shape), (index + 1) * len(self.shape)) for index in indices]
        if not spans:
            return self.operands[0]
        return replace(
            self,
            operands=(self.operands[0], *[self.operands[index + 1] for index in indices]),
            starts=tuple([start for span in spans for start in self.starts[span]]),
            steps=tuple([step for span in spans for step in self.steps[span]]),
        )

    def append_patches(self, other: "Overlay") -> "Overlay":
        """Return this node with the patches of other after its own."""
        operands = self.operands + other.operands[1:]
        result = replace(
            self, operands=operands, starts=self.starts + other.starts, steps=self.steps + other.steps
        )
        if self in _patch_indices:
            _patch_indices[result] = self._get_index().concatenate_index(other._get_index())
        return result

    def _find_parts(self, region: Region) -> list[tuple[Child, Region, tuple[slice, ...]]]:
        """Return (operand, its region, slices of region), from the last operand that covers region on."""
        ndim, shape, parts = len(region), get_region_shape(region), []
        count = len(self.operands) - 1
        for index in reversed(self.find_patches(region) if count > MAX_UNINDEXED_PATCHES else range(count)):
            patch, span = self.operands[index + 1], slice(index * ndim, (index + 1) * ndim)
            part, slices = get_strided_overlap(self.starts[span], self.steps[span], patch.shape, region)
            if not is_empty_region(part):
                parts.append((patch, part, slices))
                if get_region_shape(part) == shape:
                    return parts[::-1]
        return [(self.operands[0], region, ()), *parts[::-1]]

    def _find_needed_parts(self, region: Region) -> list[tuple[Child, Region, tuple[slice, ...]]]:
        """Return _find_parts without the file chunks of operands[0] that the patches cover."""
        (base, _, base_slices), *patches = parts = self._find_parts(region)
        if base_slices or not patches or not base.has_file():
            return parts
        ranges = [
            [range(*span)[item] for span, item in zip(region, slices, strict=True)] for *_, slices in patches
        ]
        regions = find_uncovered_regions(region, base.find_chunk_cuts(region), ranges)
        return [*[(base, part, get_relative_slices(part, region)) for part in regions], *patches]

    def find_chunk_cuts(self, region: Region) -> list[Cut]:
        return self.operands[0].find_chunk_cuts(region)  # type: ignore[no-any-return]

    def get_child_regions(self, region: Region) -> list[tuple[Child, Region]]:
        """This includes covered chunks: a piece of region may have fewer cuts, and so skip less."""
        return [part[:2] for part in self._find_parts(region)]

    def get_continued_regions(self, region: Region) -> list[tuple[Child, Region]]:
        return [part[:2] for part in self._find_needed_parts(region)]

    def evaluate(self, region: Region, reader: Reader) -> NDArray[Any]:
        (child, part, _), *patches = self._find_parts(region)
        if not patches:
            return child.evaluate(part, reader)  # type: ignore[no-any-return]
        self.evaluate_into(region, reader, out := np.empty(get_region_shape(region), self.dtype))
        return out

    def evaluate_into(self, region: Region, reader: Reader, out: NDArray[Any]) -> None:
        for child, part, slices in self._find_needed_parts(region):
            child.evaluate_into(part, reader, slice_array(out, slices))
