"""Detects that a file changed after it was opened, so that a lazy array never changes its values.

A file time has the resolution of a scheduler tick, or of a second on some file systems such as Lustre.
Opening returns only once the clock has advanced far enough for a later change to get a later time.
"""

import errno
import os
import stat
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from functools import cache
from math import inf
from pathlib import Path
from typing import NamedTuple

from reorder.errors import SourceChangedError

_CLOCK_REALTIME_COARSE = 5
"""The Linux clock that sets file times. It lags the precise clock by up to one scheduler tick."""

_SECOND_NANOSECONDS = 10**9
_MAX_TICK_NANOSECONDS = 10**7
_MAX_CLOCK_SKEW_NANOSECONDS = 3600 * _SECOND_NANOSECONDS
"""A file of a server that seems younger than this may have been written in the server's present tick."""

_SCAN_THREAD_COUNT = 32
_SCAN_BATCH_SIZE = 256
_NETWORK_TYPES = (
    *("9p", "afs", "beegfs", "ceph", "cifs", "fuse", "gpfs", "lustre"),
    *("nfs", "panfs", "pvfs", "smb", "virtiofs", "wekafs"),
)

_pending_deadlines: ContextVar[list[int] | None] = ContextVar("reorder_clock_deadlines", default=None)


class FileFingerprint(NamedTuple):
    """The identity of one file at the time when it was opened."""

    path: str
    state: tuple[int, int, int]
    """The inode number, size and mtime."""
    opening_time: int = 0

    def check(self) -> None:
        """Raise unless the file is unchanged. Call this after reading, so that no change can go unnoticed.

        A host may read its own copy, with another inode, if that was already in place at opening.
        """
        with report_removal(self.path):
            state = get_file_state(self.path)
            if state == self.state or (state[1:] == self.state[1:] and not self._was_moved()):
                return
        raise make_change_error(self.path, os.path.exists(self.path))

    def _was_moved(self) -> bool:
        paths = (Path(self.path), *Path(self.path).parents)
        return any(was_moved_after(os.lstat(path), self.opening_time) for path in paths)


def was_moved_after(status: os.stat_result, time_ns: int) -> bool:
    """Moving a directory sets its ctime, and none of its files'. A new entry sets its mtime as well."""
    is_new_entry = stat.S_ISDIR(status.st_mode) and status.st_ctime_ns == status.st_mtime_ns
    return status.st_ctime_ns > time_ns and not is_new_entry


def read_status(path: str) -> os.stat_result:
    """Like os.stat, but bypass the attribute cache of NFS, which only opening a file revalidates."""
    try:
        descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
    except PermissionError:
        return os.stat(path)
    try:
        return os.fstat(descriptor)
    finally:
        os.close(descriptor)


def get_file_state(path: str) -> tuple[int, int, int]:
    status = read_status(path)
    return status.st_ino, status.st_size, status.st_mtime_ns


def take_fingerprint(path: str) -> FileFingerprint:
    state, now = get_file_state(path), time.time_ns()
    _wait_for_later_time(min(state[2], now), state[2])
    if abs(now - state[2]) < _MAX_CLOCK_SKEW_NANOSECONDS and _is_network_mount(os.stat(path).st_dev):
        _wait_for_server_tick(state[2])
    return FileFingerprint(path, state, now)


def make_change_error(path: str, exists: bool) -> SourceChangedError:
    change = "was modified" if exists else "was removed, or is not visible on this host,"
    return SourceChangedError(f"{path} {change} after it was opened; open it again")


@contextmanager
def report_removal(path: str) -> Iterator[None]:
    """Raise SourceChangedError if a system call finds that a file at or below path is gone."""
    try:
        yield
    except OSError as error:
        if error.errno not in (errno.ENOENT, errno.ENOTDIR, errno.ESTALE):
            raise
        is_below = isinstance(error.filename, str) and error.filename.startswith(path)
        raise make_change_error(error.filename if is_below else path, exists=False) from error


def get_change_threshold(directory: str, max_entry_count: float = inf) -> int:
    """Return a time in nanoseconds that separates the ctime of earlier changes from that of later changes.

    One number then fingerprints any number of files below directory. A file server has its own clock, of
    which the latest ctime is a lower bound. Above max_entry_count, this host's clock has to stand for it.
    """
    now, status = time.time_ns(), read_status(directory)
    is_remote = _is_network_mount(status.st_dev)
    if is_remote and (latest_time := _find_latest_change(directory, max_entry_count)) is not None:
        _wait_for_server_tick(latest_time)
        return latest_time
    _wait_for_later_time(now, status.st_ctime_ns)
    return max(now, status.st_ctime_ns)


@cache
def _is_network_mount(device: int) -> bool:
    number = f"{os.major(device)}:{os.minor(device)}"
    mounts = (line.split() for line in Path("/proc/self/mountinfo").read_text(errors="replace").splitlines())
    return any(row[2] == number and row[row.index("-") + 1].startswith(_NETWORK_TYPES) for row in mounts)


def _find_latest_change(directory: str, max_entry_count: float) -> int | None:
    """Return the latest ctime at or below directory, also behind links, or None above max_entry_count.

    Each call waits for the server, so the entries of one level are examined by several threads.
    """
    latest_time, entry_count = read_status(directory).st_ctime_ns, 0
    paths, visited = [directory], set[tuple[int, int]]()

    def examine_paths(batch: list[str]) -> tuple[int, list[str]]:
        change_time, children = 0, []
        for path in batch:
            # A later time that is missed here can only make a read raise.
            with suppress(FileNotFoundError, PermissionError):
                change_time = max(change_time, (status := os.lstat(path)).st_ctime_ns)
                if stat.S_ISLNK(status.st_mode) and os.path.exists(path):
                    change_time = max(change_time, (status := os.stat(path)).st_ctime_ns)
                if stat.S_ISDIR(status.st_mode) and (status.st_dev, status.st_ino) not in visited:
                    visited.add((status.st_dev, status.st_ino))
                    children += [f"{path}/{name}" for name in os.listdir(path)]
        return change_time, children

    with ThreadPoolExecutor(_SCAN_THREAD_COUNT) as pool:
        while paths:
            if (entry_count := entry_count + len(paths)) > max_entry_count:
                return None
            size = min(_SCAN_BATCH_SIZE, -(-len(paths) // _SCAN_THREAD_COUNT))
            batches, paths = [paths[start : start + size] for start in range(0, len(paths), size)], []
            for change_time, children in pool.map(examine_paths, batches):
                latest_time = max(latest_time, change_time)
                paths += children
    return latest_time


def _wait_for_server_tick(sample_file_time: int) -> None:
    """The server's seconds begin at other moments than this host's, so a whole tick must pass."""
    is_coarse = sample_file_time % _SECOND_NANOSECONDS == 0
    _wait_for_later_time(time.time_ns() + (_SECOND_NANOSECONDS if is_coarse else _MAX_TICK_NANOSECONDS), 1)


def _wait_for_later_time(time_ns: int, sample_file_time: int) -> None:
    """Wait until the file system from which sample_file_time was read gives times after time_ns."""
    if sample_file_time % _SECOND_NANOSECONDS == 0:
        time_ns += _SECOND_NANOSECONDS - time_ns % _SECOND_NANOSECONDS
    with combine_clock_waits() as deadlines:
        deadlines.append(time_ns)


@contextmanager
def combine_clock_waits() -> Iterator[list[int]]:
    """Wait for the clock once, at the end of the outermost block, for all the files opened in it."""
    if (deadlines := _pending_deadlines.get()) is not None:
        yield deadlines
        return
    deadlines = [0]
    token = _pending_deadlines.set(deadlines)
    try:
        yield deadlines
    finally:
        _pending_deadlines.reset(token)
    while (remaining := max(deadlines) - time.clock_gettime_ns(_CLOCK_REALTIME_COARSE)) >= 0:
        time.sleep(max(0.0002, remaining / _SECOND_NANOSECONDS - 0.01))
