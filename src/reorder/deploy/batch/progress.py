"""Whether the oldest running launch advances, across the epochs in which its count of tasks restarts."""

from collections.abc import Iterable

import numpy as np

from reorder.driver.entry import Entry, EntryState
from reorder.protocol.tree import TASK_DIGEST_DTYPE


class LaunchProgress:
    """A replay reports the kept tasks again, and at any time, so tasks are told apart by their blocks."""

    def __init__(self) -> None:
        self._position = -1
        self._blocks: set[tuple[int, int]] = set()
        """(stage, first tile) of the tasks that have finished in any epoch."""
        self._max_tile_count = 0
        """Of one epoch. It covers the tiles of unfinished blocks, and the tasks without a digest."""
        self._digests, self._offset = bytearray(), 0
        """The task_digests of the current dispatch, and the bytes that have been read."""
        self._detached_count = 0

    def check_entries(self, entries: Iterable[Entry], detached_count: int = 0) -> bool:
        """Return whether something new has finished since the previous call, or no launch is running.

        detached_count is the client's DETACHED_STATISTIC.
        """
        has_detached_result, self._detached_count = detached_count > self._detached_count, detached_count
        entry = next((item for item in entries if item.origin and item.state < EntryState.COMPLETE), None)
        if entry is None or entry.position > self._position:
            self._position, self._blocks, self._max_tile_count = entry.position if entry else -1, set(), 0
            self._offset = 0
            return True
        if entry.position < self._position:  # A replay of earlier launches.
            return False
        previous = len(self._blocks), self._max_tile_count
        offset = self._offset if entry.task_digests is self._digests else 0
        records = np.frombuffer(entry.task_digests[offset:], TASK_DIGEST_DTYPE)
        self._digests, self._offset = entry.task_digests, len(entry.task_digests)
        self._blocks.update(records[["stage", "tile"]].tolist())
        self._max_tile_count = max(self._max_tile_count, entry.summary.tile_count)
        return has_detached_result or (len(self._blocks), self._max_tile_count) != previous
