"""Allocation of byte ranges in an arena."""

from bisect import bisect_left, insort


class ExtentAllocator:
    """Best fit with immediate coalescing.

    The range from frontier to limit is used only if no recycled extent fits, because the first access to a
    page is slow. Among extents of one size the most recently freed is taken, which may still be in cache.
    """

    def __init__(self, start: int, limit: int) -> None:
        self.frontier = start
        self.limit = limit
        self.used_bytes = 0
        self.stop_by_start: dict[int, int] = {}
        self.start_by_stop: dict[int, int] = {}
        self._sizes: list[int] = []
        self._starts_by_size: dict[int, dict[int, None]] = {}

    def allocate(self, size: int) -> int | None:
        """Return the start of a range of size > 0 bytes, or None if no free extent is large enough."""
        index = bisect_left(self._sizes, size)
        if index < len(self._sizes):
            extent_size = self._sizes[index]
            start, _ = self._starts_by_size[extent_size].popitem()
            self._remove_extent(start, start + extent_size)
            if extent_size > size:
                self._add_extent(start + size, start + extent_size)
        elif self.frontier + size <= self.limit:
            start = self.frontier
            self.frontier += size
        else:
            return None
        self.used_bytes += size
        return start

    def free(self, start: int, size: int) -> None:
        self.used_bytes -= size
        stop = start + size
        previous_start = self.start_by_stop.get(start)
        if previous_start is not None:
            self._remove_extent(previous_start, start)
            start = previous_start
        if stop == self.frontier:
            self.frontier = start
            return
        next_stop = self.stop_by_start.get(stop)
        if next_stop is not None:
            self._remove_extent(stop, next_stop)
            stop = next_stop
        self._add_extent(start, stop)

    def move_down(self, start: int, size: int) -> int:
        """Move an allocated range to the start of the free extent before it, and return its new start."""
        if (new_start := self.start_by_stop.get(start)) is None:
            return start
        self._remove_extent(new_start, start)
        self.used_bytes += start - new_start
        self.free(new_start + size, start - new_start)
        return new_start

    def get_free_stop(self, start: int) -> int | None:
        """Return the stop of the free extent that begins at start, if there is one."""
        if start == self.frontier < self.limit:
            return self.limit
        return self.stop_by_start.get(start)

    def get_free_extents(self, minimum_size: int) -> list[tuple[int, int]]:
        """Return (start, stop) of the recycled extents of at least minimum_size, and of the final range."""
        sizes = self._sizes[bisect_left(self._sizes, minimum_size) :]
        extents = [(start, start + size) for size in sizes for start in self._starts_by_size[size]]
        return [*extents, (self.frontier, self.limit)]

    def _add_extent(self, start: int, stop: int) -> None:
        self.stop_by_start[start] = stop
        self.start_by_stop[stop] = start
        starts = self._starts_by_size.get(stop - start)
        if starts is None:
            self._starts_by_size[stop - start] = {start: None}
            insort(self._sizes, stop - start)
        else:
            starts[start] = None

    def _remove_extent(self, start: int, stop: int) -> None:
        del self.stop_by_start[start], self.start_by_stop[stop]
        starts = self._starts_by_size[stop - start]
        starts.pop(start, None)
        if not starts:
            del self._starts_by_size[stop - start], self._sizes[bisect_left(self._sizes, stop - start)]
