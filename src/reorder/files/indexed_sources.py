"""Sources that select from another source. They replace xarray's lazy indexing, whose classes are private.

Stored array descriptions name these classes and their attributes.
"""

from dataclasses import dataclass
from math import prod
from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.files.source_protocol import SourceWrapper
from reorder.protocol.grid import Region

MAX_SKIPPED_ELEMENTS = 1 << 20
"""A larger gap between two selected indices divides a read in two."""

AxisKey = int | range | NDArray[np.intp]


@dataclass(frozen=True)
class OuterSelection(SourceWrapper):
    source: Any
    key: tuple[AxisKey, ...]
    """The selected indices of each axis of source. None is negative, and an integer removes its axis."""

    def __getitem__(self, slices: tuple[slice, ...]) -> NDArray[Any]:
        parts = iter(slices)
        key = [range(item, item + 1) if isinstance(item, int) else item[next(parts)] for item in self.key]
        shape = [len(part) for part, item in zip(key, self.key, strict=True) if not isinstance(item, int)]
        return _read_outer(self.source, key).reshape(shape)

    def locate_region(self, region: Region) -> Region | None:
        ranges = []
        for item, (start, stop) in zip(self.key, region, strict=True):
            indices = np.arange(item.start, item.stop, item.step) if isinstance(item, range) else item
            if not (positions := np.flatnonzero((start <= indices) & (indices < stop))).size:
                return None
            if not isinstance(item, int):
                ranges.append((int(positions[0]), int(positions[-1]) + 1))
        return tuple(ranges)


def _read_outer(source: Any, key: list[Any]) -> NDArray[Any]:
    bounds = [_get_bounding_slice(indices) for indices in key]
    lengths = [len(range(part.start, part.stop, part.step)) for part in bounds]
    for axis, indices in enumerate(key):
        if isinstance(indices, range):
            continue
        unique_indices, positions = np.unique(indices, return_inverse=True)
        skipped_counts = (np.diff(unique_indices) - 1) * prod(lengths[:axis] + lengths[axis + 1 :])
        runs = np.split(unique_indices, np.flatnonzero(skipped_counts > MAX_SKIPPED_ELEMENTS) + 1)
        if len(runs) > 1:
            blocks = [_read_outer(source, [*key[:axis], run, *key[axis + 1 :]]) for run in runs]
            return np.concatenate(blocks, axis).take(positions, axis)
    values = np.asarray(source[tuple(bounds)])
    for axis, (indices, part) in enumerate(zip(key, bounds, strict=True)):
        if not isinstance(indices, range):
            values = values.take(indices - part.start, axis)
        elif indices.step < 0:
            values = np.flip(values, axis)
    return values


def _get_bounding_slice(indices: range | NDArray[np.intp]) -> slice:
    """Return the shortest slice with a positive step that includes indices."""
    if not (indices if isinstance(indices, range) else indices.size):
        return slice(0, 0, 1)
    if isinstance(indices, range):
        return slice(min(indices[0], indices[-1]), max(indices[0], indices[-1]) + 1, abs(indices.step))
    return slice(int(indices.min()), int(indices.max()) + 1, 1)


@dataclass(frozen=True)
class PointSelection(SourceWrapper):
    source: Any
    key: tuple[NDArray[np.intp], ...]
    """For each axis of source, indices that are not negative. They are broadcast to the selection's shape."""

    def __getitem__(self, slices: tuple[slice, ...]) -> NDArray[Any]:
        key = [np.asarray(indices[slices]) for indices in np.broadcast_arrays(*self.key)]
        # Only the axes along which the indices vary are searched, so a transposition builds no full index.
        axes = [np.unique(_remove_broadcasting(item), return_inverse=True) for item in key]
        values = _read_outer(self.source, [unique_indices for unique_indices, _ in axes])
        selected = values[tuple(positions for _, positions in axes)]
        return np.require(np.broadcast_to(selected, key[0].shape), requirements="W")

    def locate_region(self, region: Region) -> Region | None:
        key = np.broadcast_arrays(*self.key)
        masks = [np.ones(length, bool) for length in key[0].shape]
        for indices, (start, stop) in zip(map(_remove_broadcasting, key), region, strict=True):
            if not (is_inside := (start <= indices) & (indices < stop)).any():
                return None
            for axis, mask in enumerate(masks):
                mask &= is_inside.any(tuple(other for other in range(len(masks)) if other != axis))
        if not all(mask.any() for mask in masks):
            return None
        return tuple((int(item[0]), int(item[-1]) + 1) for item in map(np.flatnonzero, masks))


def _remove_broadcasting(indices: NDArray[np.intp]) -> NDArray[np.intp]:
    return indices[tuple(slice(None if stride else 1) for stride in indices.strides)]


@dataclass(frozen=True)
class JoinedCharacters(SourceWrapper):
    """The byte strings whose characters are on the last axis of source."""

    source: Any

    def __getitem__(self, slices: tuple[slice, ...]) -> NDArray[Any]:
        characters = np.ascontiguousarray(self.source[(*slices, slice(None))])
        return characters.view(f"S{characters.shape[-1]}").reshape(characters.shape[:-1])

    def locate_region(self, region: Region) -> Region:
        return region[:-1]
