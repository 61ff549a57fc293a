"""Detects that a file changed after it was opened, so that a lazy array never changes its values."""

import os
import time
from contextlib import suppress
from typing import NamedTuple

from reorder.errors import SourceChangedError

_CLOCK_REALTIME_COARSE = 5
"""The Linux clock that sets file times. It lags the precise clock by up to one scheduler tick."""


class FileFingerprint(NamedTuple):
    """The identity of one file at the time when it was opened."""

    path: str
    state: tuple[int, int, int]

    def check(self) -> None:
        """Raise unless the file is unchanged. Call this after reading, so that no change can go unnoticed."""
        with suppress(FileNotFoundError, NotADirectoryError):
            if _get_file_state(self.path) == self.state:
                return
        raise _make_change_error(self.path)


def _get_file_state(path: str) -> tuple[int, int, int]:
    status = os.stat(path)
    return status.st_ino, status.st_size, status.st_mtime_ns


def take_fingerprint(path: str) -> FileFingerprint:
    return FileFingerprint(path, _get_file_state(path))


def _make_change_error(path: str) -> SourceChangedError:
    change = "was modified" if os.path.exists(path) else "was removed, or is not visible on this host,"
    return SourceChangedError(f"{path} {change} after it was opened; open it again")


def get_change_threshold(directory: str) -> int:
    """Return a time in nanoseconds that separates the ctime of earlier changes from that of later changes.

    One number then fingerprints any number of files below directory. The ctime of directory is a lower bound
    for the clock of a file server that is ahead of this host.
    """
    now = time.time_ns()
    while time.clock_gettime_ns(_CLOCK_REALTIME_COARSE) <= now:
        time.sleep(0.0002)
    return max(now, os.stat(directory).st_ctime_ns)


def check_unchanged_since(path: str, threshold: int) -> None:
    """Raise if path, or for an absent path its nearest existing ancestor, has a ctime after threshold."""
    existing_path = path
    while not os.path.exists(existing_path):
        existing_path = os.path.dirname(existing_path)
    if os.stat(existing_path).st_ctime_ns > threshold:
        raise _make_change_error(path)
