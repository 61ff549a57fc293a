"""Detects that a file changed after it was opened, so that a lazy array never changes its values.

A file time has the resolution of a scheduler tick, or of a second on some file systems such as Lustre.
Opening returns only once the clock has advanced far enough for a later change to get a later time.
"""

import errno
import os
import re
import stat
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from functools import cache
from math import inf
from pathlib import Path
from typing import NamedTuple

from xxhash import xxh3_64_intdigest

from reorder.errors import SourceChangedError
from reorder.linux import read_boot_id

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

_server_clock_offsets: dict[int, int] = {}
"""By device, a lower bound of its clock minus time.monotonic_ns()."""
_pending_deadlines: ContextVar[list[int] | None] = ContextVar("reorder_clock_deadlines", default=None)


class FileFingerprint(NamedTuple):
    """The identity of one file at the time when it was opened."""

    path: str
    state: tuple[int, int, int]
    """The inode number, size and mtime."""
    opening_time: int = 0
    """Less than any time that this host's file clock gives after the opening."""
    change_time: int | None = None
    """The ctime. Descriptions from before release 0.4 lack it."""
    sources: tuple["FileFingerprint", ...] = ()
    """Of the other files to which this one refers. absent_paths are those that did not exist."""
    absent_paths: tuple[str, ...] = ()
    host_id: int = 0
    """The result of _get_host_id at the opening."""

    @property
    def version(self) -> tuple[object, ...]:
        """Equal for two openings of the same contents."""
        return self.path, self.state, self.change_time, *(source.version for source in self.sources)

    def has_stable_inodes(self) -> bool:
        """Return whether this process sees the inode numbers of the opening, and so cannot have a copy."""
        return self.host_id == _get_host_id() and not is_network_path(self.path)

    def is_opened_after(self, other: "FileFingerprint") -> bool:
        """Return whether the file of other was not changed after this opening, as far as one clock tells."""
        max_change_time = self.opening_time + 2 * _MAX_TICK_NANOSECONDS
        return (other.change_time or 0) <= max_change_time or is_network_path(other.path)

    def resolve_source_paths(self) -> tuple[str, ...]:
        return tuple(os.path.realpath(source.path) for source in self.sources)

    def check(self) -> None:
        """Raise unless the file is unchanged. Call this after reading, so that no change can go unnoticed.

        A host may read its own copy, with another inode, if that was already in place at opening.
        """
        check_absence(self.absent_paths)
        for source in self.sources:
            source.check()
        with report_removal(self.path):
            state = get_file_state(self.path)
            was_changed = self._was_rewritten if state == self.state else self._was_moved
            if state[1:] == self.state[1:] and not was_changed():
                return
        raise make_change_error(self.path, os.path.exists(self.path))

    def _was_rewritten(self) -> bool:
        """cp -p restores the mtime. A host's own copy can have the same inode number, and an old ctime."""
        if self.change_time is None or (status := os.stat(self.path)).st_ctime_ns == self.change_time:
            return False
        return (
            _is_network_mount(status.st_dev)
            or status.st_ctime_ns > self.opening_time - 2 * _SECOND_NANOSECONDS
        )

    def _was_moved(self) -> bool:
        """A server's times cannot be compared with opening_time, but all hosts see the same ctime."""
        if self.has_stable_inodes():
            return True
        status = os.stat(self.path)
        if _is_network_mount(status.st_dev) and self.change_time not in (None, status.st_ctime_ns):
            return True
        return any(
            was_moved_after(item, self.opening_time - _get_truncation_error(item.st_ctime_ns))
            for item in map(os.lstat, (Path(self.path), *Path(self.path).parents))
        )


@cache
def _get_host_id() -> int:
    """Equal for processes in which a path names the same file."""
    return xxh3_64_intdigest(f"{read_boot_id()} {os.readlink('/proc/self/ns/mnt')}".encode())


def _get_truncation_error(file_time: int) -> int:
    return 0 if file_time % _SECOND_NANOSECONDS else _SECOND_NANOSECONDS


def check_absence(paths: Iterable[str]) -> None:
    if path := next(filter(os.path.exists, paths), None):
        raise SourceChangedError(f"{path} was created after a file that uses it was opened; open that again")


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
    opening_time = time.clock_gettime_ns(_CLOCK_REALTIME_COARSE) - 1
    status, now = read_status(path), time.time_ns()
    file_time = status.st_mtime_ns
    for value in (file_time, status.st_ctime_ns):
        _wait_for_later_time(min(value, now), value)
    if _is_network_mount(status.st_dev) and (
        not _is_from_earlier_tick(path, status) or abs(now - file_time) < _MAX_CLOCK_SKEW_NANOSECONDS
    ):
        _wait_for_server_tick(file_time)
    state = status.st_ino, status.st_size, file_time
    return FileFingerprint(path, state, opening_time, status.st_ctime_ns, host_id=_get_host_id())


def _is_from_earlier_tick(path: str, status: os.stat_result) -> bool:
    """Return whether a ctime that the server has given proves that its clock has passed the file's mtime."""
    parent_status, now = os.stat(os.path.dirname(path) or os.curdir), time.monotonic_ns()
    change_time = max(item.st_ctime_ns for item in (status, parent_status) if item.st_dev == status.st_dev)
    offset = max(change_time - now, _server_clock_offsets.get(status.st_dev, change_time - now))
    _server_clock_offsets[status.st_dev] = offset
    return now + offset > status.st_mtime_ns + _SECOND_NANOSECONDS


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


class ChangeThresholds(NamedTuple):
    """Times in nanoseconds that separate the ctime of earlier changes from that of later changes."""

    default: int
    by_mount: tuple[tuple[str, int], ...] = ()
    """By mount point with a final slash, each before its parents. Empty if one clock sets all times."""

    def select_threshold(self, path: str, follows_link: bool = True) -> int:
        if not self.by_mount:
            return self.default
        resolved = os.path.realpath(path if follows_link else os.path.dirname(path)) + os.sep
        return next((value for mount, value in self.by_mount if resolved.startswith(mount)), self.default)


def find_change_thresholds(directory: str, max_entry_count: float = inf) -> ChangeThresholds:
    """Return the thresholds that fingerprint any number of files below directory, also behind links.

    A file server has its own clock, of which its latest ctime is a lower bound. A file of a server that is
    not among the first max_entry_count entries may therefore count as changed.
    """
    now, status = time.time_ns(), read_status(directory)
    local_time, latest_times, is_complete = max(now, status.st_ctime_ns), dict[int, int](), True
    if _is_network_mount(status.st_dev) or has_network_mounts():
        latest_times, is_complete = _find_latest_changes(directory, max_entry_count)
    server_times = {device: value for device, value in latest_times.items() if _is_network_mount(device)}
    for value in server_times.values():
        _wait_for_server_tick(value)
    if status.st_dev in server_times:
        default, local_time = server_times[status.st_dev], now
    else:
        default = local_time
        _wait_for_later_time(now, status.st_ctime_ns)
    if is_complete and (not server_times or len(latest_times) == 1):
        return ChangeThresholds(default)
    by_mount = {
        os.path.join(item.path, ""): server_times.get(item.device, 0 if item.is_network else local_time)
        for item in _list_mounts()
    }
    return ChangeThresholds(default, tuple(sorted(by_mount.items(), reverse=True)))


class _Mount(NamedTuple):
    device: int
    path: str
    type_name: str

    @property
    def is_network(self) -> bool:
        return self.type_name.startswith(_NETWORK_TYPES) and self.type_name != "fusectl"


def _list_mounts() -> list[_Mount]:
    rows = map(str.split, os.fsdecode(Path("/proc/self/mountinfo").read_bytes()).splitlines())
    return [
        _Mount(
            os.makedev(*map(int, row[2].split(":"))),
            re.sub(r"\\([0-7]{3})", lambda match: chr(int(match[1], 8)), row[4]),
            row[row.index("-") + 1],
        )
        for row in rows
    ]


def has_network_mounts() -> bool:
    return any(item.is_network or item.type_name == "autofs" for item in _list_mounts())


@cache
def _is_network_mount(device: int) -> bool:
    return any(item.device == device and item.is_network for item in _list_mounts())


def is_network_path(path: str) -> bool:
    return _is_network_mount(read_status(path).st_dev)


def _find_latest_changes(directory: str, max_entry_count: float) -> tuple[dict[int, int], bool]:
    """Return the latest ctime by device at or below directory, and whether all entries were examined.

    Each call waits for the server, so the entries of one level are examined by several threads. In a local
    directory, only links and subdirectories are examined.
    """
    status, entry_count = read_status(directory), 0
    latest_times, paths, visited = {status.st_dev: status.st_ctime_ns}, [directory], set[tuple[int, int]]()

    def examine_paths(batch: list[str]) -> tuple[list[os.stat_result], list[str]]:
        statuses, children = [], []
        for path in batch:
            # A later time that is missed here can only make a read raise.
            with suppress(FileNotFoundError, PermissionError):
                statuses.append(status := os.lstat(path))
                if stat.S_ISLNK(status.st_mode) and os.path.exists(path):
                    statuses.append(status := os.stat(path))
                if stat.S_ISDIR(status.st_mode) and (status.st_dev, status.st_ino) not in visited:
                    visited.add((status.st_dev, status.st_ino))
                    is_remote = _is_network_mount(status.st_dev)
                    children += [
                        entry.path
                        for entry in os.scandir(path)
                        if is_remote or not entry.is_file(follow_symlinks=False)
                    ]
        return statuses, children

    with ThreadPoolExecutor(_SCAN_THREAD_COUNT) as pool:
        while paths:
            if (entry_count := entry_count + len(paths)) > max_entry_count:
                return latest_times, False
            size = min(_SCAN_BATCH_SIZE, -(-len(paths) // _SCAN_THREAD_COUNT))
            batches, paths = [paths[start : start + size] for start in range(0, len(paths), size)], []
            has_server = any(map(_is_network_mount, latest_times))
            results = pool.map(examine_paths, batches) if has_server else map(examine_paths, batches)
            for statuses, children in results:
                for item in statuses:
                    latest_times[item.st_dev] = max(item.st_ctime_ns, latest_times.get(item.st_dev, 0))
                paths += children
    return latest_times, True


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
