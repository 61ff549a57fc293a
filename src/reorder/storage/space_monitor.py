"""Tracks the free space of the file system, and whether a write has failed for lack of it."""

import errno
import os
import shutil
from collections.abc import Callable
from contextlib import suppress
from math import ceil, inf
from pathlib import Path

from reorder.storage.table import BlockTable
from reorder.storage.workers import WorkerPool

MEASUREMENT_INTERVAL_SECONDS = 0.5
RECOVERY_FACTOR = 1.1
"""Keeps rounding in the accounting of space from ending a shortage."""


class SpaceMonitor:
    """A shortage lasts until the file system has room for all that the store held or tried to write.

    So it does not end merely because the node's shards have moved away.
    """

    def __init__(self, directory: Path, table: BlockTable, workers: WorkerPool) -> None:
        self._directory = directory
        self._table = table
        self._workers = workers
        self._is_measuring = False
        self._measurement_time = 0.0
        self._required_bytes = 0
        self._required_inode_count = 0
        self._error_count = 0
        self.free_bytes = self._measure_free_bytes()
        device_number = directory.stat().st_dev
        self.device_number = device_number if os.major(device_number) else 0
        """0 without a block device. Such file systems can share their space, as ZFS datasets do."""
        self.get_pending_bytes: Callable[[], int] = lambda: 0
        """Returns the part of the table's used bytes that is reserved for writes in progress."""

    def get_missing_bytes(self) -> int:
        """Return the value of free_bytes that would end the shortage, or 0 if there is none."""
        if not self._required_bytes:
            return 0
        return max(1, self._required_bytes - self._get_used_bytes() + self.get_pending_bytes())

    def record_error(self, error: BaseException | None, requested_bytes: int = 0) -> None:
        """requested_bytes is the part of the failed write that the table does not count as used."""
        if isinstance(error, OSError) and error.errno == errno.ENOSPC:
            required_bytes = ceil(RECOVERY_FACTOR * (self._get_used_bytes() + requested_bytes))
            self._required_bytes = max(self._required_bytes, min(required_bytes, self._table.disk_bytes))
            inode_count = ceil(RECOVERY_FACTOR * self._table.key_count)
            self._required_inode_count = max(self._required_inode_count, inode_count)
            self._error_count += 1

    def handle_tick(self, uptime: float) -> None:
        is_idle = not (self._table.key_count or self._error_count)
        if not (is_idle or self._is_measuring) and uptime >= self._measurement_time:
            self._is_measuring, self._measurement_time = True, uptime + MEASUREMENT_INTERVAL_SECONDS
            error_count = self._error_count
            self._workers.submit(
                lambda: (self._measure_free_bytes(), self._count_free_inodes()),
                lambda result: self._finish_measurement(*result, error_count),
            )

    def _get_used_bytes(self) -> int:
        return self._table.disk_bytes - self._table.get_free_disk_bytes()

    def _measure_free_bytes(self) -> int:
        try:
            return shutil.disk_usage(self._directory).free
        except OSError:
            return 0

    def _count_free_inodes(self) -> float:
        with suppress(OSError):
            if (status := os.statvfs(self._directory)).f_files:  # Some file systems have no fixed number.
                return status.f_favail
        return inf

    def _finish_measurement(self, free_bytes: int, free_inode_count: float, initial_error_count: int) -> None:
        self._is_measuring, self.free_bytes = False, free_bytes
        has_inodes = free_inode_count > max(0, self._required_inode_count - len(self._table.blocks_by_path))
        if initial_error_count == self._error_count and free_bytes >= self.get_missing_bytes() and has_inodes:
            self._required_bytes = self._required_inode_count = 0
