"""Sources that select from another source. They replace xarray's lazy indexing, whose classes are private.

Stored array descriptions name these classes and their attributes.
"""

from dataclasses import dataclass
from math import prod
from typing import Any

import numpy as np
from numpy.typing import NDArray

MAX_SKIPPED_ELEMENTS = 1 << 20
"""A larger gap between two selected indices divides a read in two."""

AxisKey = int | range | NDArray[np.intp]


@dataclass(frozen=True)
class OuterSelection:
    source: Any
    key: tuple[AxisKey, ...]
    """The selected indices of each axis of source. None is negative, and an integer removes its axis."""

    def __getitem__(self, slices: tuple[slice, ...]) -> NDArray[Any]:
        parts = iter(slices)
        key = [range(item, item + 1) if isinstance(item, int) else item[next(parts)] for item in self.key]
        shape = [len(part) for part, item in zip(key, self.key, strict=True) if not isinstance(item, int)]
        return _read_outer(self.source, key).reshape(shape)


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
class PointSelection:
    source: Any
    key: tuple[NDArray[np.intp], ...]
    """For each axis of source, indices that are not negative. They are broadcast to the selection's shape."""

    def __getitem__(self, slices: tuple[slice, ...]) -> NDArray[Any]:
        key = [np.asarray(indices[slices]) for indices in np.broadcast_arrays(*self.key)]
        # Only the axes along which the indices vary are searched, so a transposition builds no full index.
        varying = [item[tuple(slice(None if stride else 1) for stride in item.strides)] for item in key]
        axes = [np.unique(item, return_inverse=True) for item in varying]
        values = _read_outer(self.source, [unique_indices for unique_indices, _ in axes])
        selected = values[tuple(positions for _, positions in axes)]
        return np.require(np.broadcast_to(selected, key[0].shape), requirements="W")


@dataclass(frozen=True)
class JoinedCharacters:
    """The byte strings whose characters are on the last axis of source."""

    source: Any

    def __getitem__(self, slices: tuple[slice, ...]) -> NDArray[Any]:
        characters = np.ascontiguousarray(self.source[(*slices, slice(None))])
        return characters.view(f"S{characters.shape[-1]}").reshape(characters.shape[:-1])
