"""Detects a file system that has failed or has stopped completing writes."""

import errno
import os
import tempfile
from collections.abc import Callable
from pathlib import Path

from reorder.storage.workers import WorkerPool

PROBE_INTERVAL_SECONDS = 5.0
STALL_SECONDS = 30.0
"""A disk counts as failed when an awaited write has made no progress for this long."""
STALL_TIMEOUT_SECONDS = 60.0
"""The requests that wait for it then fail too."""
MAX_TICK_SECONDS = 1.0
"""A longer gap between ticks is a pause of this process, and not of the disk."""

_SHORTAGE_ERRORS = {errno.ENOSPC, errno.EDQUOT, errno.EMFILE, errno.ENFILE, errno.ENOMEM}


class DiskMonitor:
    """One bad sector or a lack of space is no failure of the disk, so an error only triggers a probe."""

    def __init__(
        self,
        directory: Path,
        overflow_descriptor: int,
        writer: WorkerPool,
        check_directory: Callable[[], None],
    ) -> None:
        self._check_directory = check_directory
        self._directory = directory
        self._overflow_descriptor = overflow_descriptor
        self._writer = writer
        self._is_probing = False
        self._probe_error: str | None = None
        self._probe_time = self._uptime = 0.0
        self._progress: object = None
        self.stalled_seconds = 0.0

    def get_error(self) -> str | None:
        if self.stalled_seconds >= STALL_SECONDS:
            return f"a write to {self._directory} has made no progress for {self.stalled_seconds:.0f} s"
        return self._probe_error

    @property
    def is_suspect(self) -> bool:
        return self._is_probing or self._probe_error is not None

    def start_probe(self) -> None:
        if not self._is_probing and self._uptime >= self._probe_time:
            self._is_probing = True
            self._writer.submit(self._probe_directory, self._finish_probe)

    def handle_tick(self, uptime: float, progress: object, is_write_awaited: bool) -> None:
        """progress is None while nothing is being written, and changes with each step of a write."""
        if progress is None or progress != self._progress:
            self.stalled_seconds = 0.0
        elif is_write_awaited:
            self.stalled_seconds += min(uptime - self._uptime, MAX_TICK_SECONDS)
        self._uptime, self._progress = uptime, progress
        if self._probe_error is not None:
            self.start_probe()

    def _probe_directory(self) -> str | None:
        try:
            self._check_directory()
            # The overflow file stays on a failed file system after another has been mounted over it.
            os.posix_fallocate(self._overflow_descriptor, 0, 1)
            with tempfile.TemporaryFile(buffering=0, dir=self._directory) as file:
                file.write(b"probe")
                os.fdatasync(file.fileno())
        except OSError as error:
            if error.errno not in _SHORTAGE_ERRORS:
                return f"cannot write a file in {self._directory}: {error.strerror}"
        return None

    def _finish_probe(self, error: str | None) -> None:
        self._is_probing, self._probe_error = False, error
        if error is not None:
            self._probe_time = self._uptime + PROBE_INTERVAL_SECONDS
