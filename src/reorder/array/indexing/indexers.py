"""Array.vindex and Array.blocks, which index as their namesakes in Dask do."""

from collections.abc import Iterator
from typing import Any

import numpy as np

from reorder.array.core.array import Array
from reorder.array.core.dispatch import implements
from reorder.array.manipulation.shapes import permute_axes
from reorder.protocol.grid import get_bounds


def _expand_key(key: Any, ndim: int) -> list[Any]:
    """Return one entry for each axis."""
    entries = list(key) if isinstance(key, tuple) else [key]
    positions = [position for position, entry in enumerate(entries) if entry is ...]
    start = positions[0] if positions else len(entries)
    entries[start : start + 1] = [slice(None)] * (ndim - len(entries) + bool(positions))
    if len(entries) != ndim or any(entry is None or entry is ... for entry in entries):
        raise IndexError(f"key={key!r} must have at most one entry for each of the {ndim} axes, and no None")
    return entries


@implements("Array.vindex")
class PointIndexer:
    """Indexes by points, whose axes always come first in the result."""

    def __init__(self, array: Array) -> None:
        self._array = array

    def _move_point_axes(self, key: Any) -> tuple[Array, tuple[Any, ...]]:
        entries = _expand_key(key, self._array.ndim)
        order = sorted(range(len(entries)), key=lambda axis: isinstance(entries[axis], slice))
        return permute_axes(self._array, order), tuple(entries[axis] for axis in order)

    def __getitem__(self, key: Any) -> Array:
        view, key = self._move_point_axes(key)
        return view[key]

    def __setitem__(self, key: Any, value: Any) -> None:
        self._array.unshare_register()
        view, key = self._move_point_axes(key)
        view[key] = value


@implements("Array.blocks")
class TileIndexer:
    """Selects whole tiles by an integer, a slice or a list of tile indices per axis. No axis is dropped."""

    def __init__(self, array: Array) -> None:
        self._array = array
        self.shape = array.numblocks
        self.size = array.npartitions

    def __getitem__(self, key: Any) -> Array:
        result = self._array
        for axis, entry in enumerate(_expand_key(key, result.ndim)):
            bounds = np.array(get_bounds(result.tiles[axis]))
            starts, stops = np.atleast_1d(bounds[:-1][entry]), np.atleast_1d(bounds[1:][entry])
            prefix = (slice(None),) * axis
            if len(starts) and (starts[1:] == stops[:-1]).all():
                result = result[(*prefix, slice(starts[0], stops[-1]))]
            else:
                positions = np.concatenate([np.arange(0), *map(np.arange, starts, stops)])
                result = result[(*prefix, positions)].rechunk({axis: stops - starts})
        return result

    def __iter__(self) -> Iterator[Array]:
        return map(self.__getitem__, np.ndindex(self.shape))

    def ravel(self) -> list[Array]:
        """Return each tile, in C order."""
        return list(self)
