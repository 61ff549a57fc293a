"""Keeps the regions of files that reductions have decoded in this process, for the tasks of later lines.

Decoding usually takes several times as long as reducing, and an analysis reads a variable on several lines.
See journal/decisions/decoded-cache.md.
"""

from math import prod
from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.protocol.grid import (
    Region,
    get_region_shape,
    get_relative_slices,
    intersect_regions,
    is_empty_region,
)

MIN_CAPACITY_BYTES, MAX_CAPACITY_BYTES = 32 << 20, 256 << 20
MIN_ENTRY_BYTES = 1 << 16
"""A smaller read costs mainly the system calls, which a hit repeats."""
MAX_ENTRY_COUNT = 512
"""A lookup compares every entry."""


def get_cache_capacity(heap_bytes: int) -> int:
    """Return the part of heap_bytes, the memory that executors keep between tasks, that the cache takes."""
    return heap_bytes // 2 if heap_bytes // 2 >= MIN_CAPACITY_BYTES else 0


class DecodedCache:
    """The regions of one source are disjoint. The least recently used one is evicted first, of the sources
    that the current task does not read if there are any.

    A key is the pickle of a source, which includes the state of its file at opening.
    """

    def __init__(self) -> None:
        self._capacity_bytes = self._used_bytes = 0
        self._entries: dict[tuple[bytes, Region], NDArray[Any]] = {}
        self._can_read = self._can_add = False
        self._task_keys: set[bytes] = set()
        """Those that the current task has looked up."""

    def begin_task(self, can_read: bool, can_add: bool) -> None:
        self._can_read, self._can_add = can_read, can_read and can_add
        self._task_keys.clear()

    def set_capacity(self, capacity_bytes: int) -> None:
        self._capacity_bytes = min(capacity_bytes, MAX_CAPACITY_BYTES)
        self._evict_entries()

    def find_values(self, key: bytes, region: Region) -> NDArray[Any] | None:
        """Return the values of region if all of them are cached."""
        if not self._can_read:
            return None
        self._task_keys.add(key)
        parts = self._find_overlaps(key, region)
        if not parts or sum(prod(get_region_shape(part)) for _, part in parts) < prod(
            get_region_shape(region)
        ):
            return None
        views = []
        for cached_region, part in parts:
            values = self._entries[key, cached_region] = self._entries.pop((key, cached_region))
            views.append(values[get_relative_slices(part, cached_region)])
        if len(views) == 1:
            return views[0]
        result = np.empty(get_region_shape(region), views[0].dtype)
        for (_, part), view in zip(parts, views, strict=True):
            result[get_relative_slices(part, region)] = view
        return result

    def can_hold(self, nbytes: int) -> bool:
        return self._can_add and MIN_ENTRY_BYTES <= nbytes <= self._capacity_bytes

    def add_values(self, key: bytes, region: Region, values: NDArray[Any]) -> None:
        """Make values read-only and keep them. They must not be a view of a larger array."""
        for cached_region, _ in self._find_overlaps(key, region):
            self._used_bytes -= self._entries.pop((key, cached_region)).nbytes
        values.flags.writeable = False
        self._entries[key, region] = values
        self._used_bytes += values.nbytes
        self._evict_entries()

    def _find_overlaps(self, key: bytes, region: Region) -> list[tuple[Region, Region]]:
        """Return each cached region that intersects region, with the intersection."""
        pairs = [(other, intersect_regions(other, region)) for name, other in self._entries if name == key]
        return [pair for pair in pairs if not is_empty_region(pair[1])]

    def _evict_entries(self) -> None:
        while self._used_bytes > self._capacity_bytes or len(self._entries) > MAX_ENTRY_COUNT:
            # Otherwise each miss of a scan would evict a chunk that the scan is about to read.
            unrelated = (entry for entry in self._entries if entry[0] not in self._task_keys)
            self._used_bytes -= self._entries.pop(next(unrelated, None) or next(iter(self._entries))).nbytes


decoded_cache = DecodedCache()
