"""Finds the patches of an Overlay that are near a region, without visiting the others."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from reorder.protocol.grid import Region


class PatchIndex:
    """The bounding boxes of patches, sorted along the axis that separates them best."""

    def __init__(self, lows: NDArray[np.int64], highs: NDArray[np.int64]) -> None:
        """Both have one row per axis, and one column per patch."""
        self._lows, self._highs = lows, highs
        overlaps = (highs - lows).sum(axis=1) / np.maximum(1, highs.max(axis=1) - lows.min(axis=1))
        self._axis = axis = int(overlaps.argmin())
        self._order = lows[axis].argsort(kind="stable")
        self._sorted_lows = lows[axis][self._order]
        self._running_highs = np.maximum.accumulate(highs[axis][self._order])

    @classmethod
    def from_patches(
        cls, starts: Sequence[int], steps: Sequence[int], shapes: Sequence[tuple[int, ...]]
    ) -> "PatchIndex":
        counts = np.array(shapes, np.int64)
        lows = np.array(starts, np.int64).reshape(counts.shape)
        highs = lows + np.reshape(steps, counts.shape) * (counts - 1) + 1
        return cls(lows.T.copy(), highs.T.copy())

    def concatenate_index(self, other: "PatchIndex") -> "PatchIndex":
        return PatchIndex(np.hstack([self._lows, other._lows]), np.hstack([self._highs, other._highs]))

    def find_patches(self, region: Region) -> list[int]:
        """Return the increasing indices of the patches whose bounding box intersects region."""
        start, stop = region[self._axis]
        first, last = self._running_highs.searchsorted(start, "right"), self._sorted_lows.searchsorted(stop)
        if first >= last:
            return []
        indices, box = self._order[first:last], np.array(region)
        is_near = (self._lows[:, indices] < box[:, 1:]) & (self._highs[:, indices] > box[:, :1])
        return sorted(indices[is_near.all(axis=0)].tolist())
