"""Decides from timestamps whether a file changed after a launch's line.

Timestamps are coarse and come from another clock. The executor therefore counts a change shortly before the
line as one after it, and the driver delays the line until the files that its function names are old enough.
"""

import os
import socket
import stat
import time
from collections.abc import Iterable, Iterator
from contextlib import suppress
from itertools import islice
from pathlib import Path
from typing import NamedTuple

from reorder.user_code.classification import CodeManifest

TIMESTAMP_TOLERANCE = 0.02
"""Seconds by which a timestamp may precede the change: two kernel ticks, or the skew between hosts."""
WHOLE_SECOND_TOLERANCE = 1.0 + TIMESTAMP_TOLERANCE
MAX_LISTED_FILES = 1024
MAX_LINK_DEPTH = 8

_lstat, _stat, _readlink = os.lstat, os.stat, os.readlink
"""Executors replace the attributes of os with versions that record the path."""


def get_latest_change_time(status: os.stat_result) -> float:
    """Return an upper bound on the time of the file's last change, by the driver's clock."""
    is_whole_second = status.st_ctime_ns % 1_000_000_000 == 0
    return status.st_ctime + (WHOLE_SECOND_TOLERANCE if is_whole_second else TIMESTAMP_TOLERANCE)


def read_file_signature(path: str) -> tuple[int, int] | None:
    """Return a value that changes with the file at path, or None if there is no such file."""
    try:
        status = _stat(path)
    except OSError:
        return None
    return status.st_ino, status.st_ctime_ns


def find_change_time(path: str, is_listed: bool = False, link_depth: int = 0) -> float:
    """Return the latest time at which path can have come to refer to its present contents, or to none.

    The entries of a directory count as its contents only if is_listed.
    """
    change_time = 0.0
    is_removal_possible = False
    component = os.path.abspath(path)
    while True:
        try:
            status = _lstat(component)
            target = _readlink(component) if stat.S_ISLNK(status.st_mode) else None
        except OSError:
            is_removal_possible = True
        else:
            has_entries = is_listed or is_removal_possible
            # Renaming a directory changes only its ctime. Changing its entries sets both times.
            is_renamed = status.st_ctime_ns != status.st_mtime_ns
            if not stat.S_ISDIR(status.st_mode) or has_entries or is_renamed:
                change_time = max(change_time, get_latest_change_time(status))
            if target is not None and link_depth < MAX_LINK_DEPTH:
                target = os.path.join(os.path.realpath(os.path.dirname(component)), target)
                change_time = max(change_time, find_change_time(target, has_entries, link_depth + 1))
            is_listed = is_removal_possible = False
        if component == (component := os.path.dirname(component)):
            return change_time


def _find_rename_time(path: str) -> float:
    """Return the latest time at which a component of path can have been renamed, which changes its parent."""
    try:
        times = [get_latest_change_time(_stat(item)) for item in Path(os.path.realpath(path), "_").parents]
    except OSError:
        return 0.0
    return max(map(min, times, times[1:]), default=0.0)


class NamedFiles(NamedTuple):
    """The regular files that a function names, as the client saw them at the launching line."""

    host_name: str = ""
    signatures: tuple[tuple[bytes, tuple[int, int]], ...] = ()
    """The absolute path and the result of read_file_signature."""

    def list_changed_paths(self, return_time: float) -> set[str]:
        """On another host, a path with another inode may be a copy of the client's file."""
        is_client_host = self.host_name == socket.gethostname()
        return {
            path
            for name, expected in self.signatures
            if (actual := read_file_signature(path := os.fsdecode(name))) != expected
            and (
                is_client_host
                or (actual and actual[0] == expected[0])
                or _find_rename_time(path) > return_time
            )
        }

    def list_unchanged_paths(self) -> set[str]:
        return {
            path
            for name, expected in self.signatures
            if read_file_signature(path := os.fsdecode(name)) == expected
        }


def capture_named_files(manifest: CodeManifest) -> NamedFiles:
    paths = map(os.path.abspath, filter(os.path.isfile, manifest.named_paths))
    signatures = tuple([(path, item) for path in paths if (item := read_file_signature(os.fsdecode(path)))])
    return NamedFiles(socket.gethostname(), signatures) if signatures else NamedFiles()


def list_named_files(named_paths: Iterable[str | bytes], includes_entries: bool) -> list[str]:
    """Return the absolute paths that exist, and with includes_entries the entries below directories."""
    paths = []
    for path in map(os.fsdecode, named_paths):
        with suppress(OSError):
            is_directory = stat.S_ISDIR(_stat(path).st_mode)
            paths.append(os.path.abspath(path))
            if is_directory and includes_entries:
                paths += islice(_iterate_entries(paths[-1]), MAX_LISTED_FILES)
    return paths


def _iterate_entries(directory: str) -> Iterator[str]:
    """Unlike os.walk, this lists no more of a huge directory than the caller takes."""
    with suppress(OSError), os.scandir(directory) as entries:
        for entry in entries:
            yield entry.path
            if entry.is_dir(follow_symlinks=False):
                yield from _iterate_entries(entry.path)


def wait_until_files_are_old(manifest: CodeManifest | None) -> None:
    """In the driver, before a deferred launch returns: wait so that earlier writes cannot count as later."""
    named_paths = [os.fsdecode(path) for path in manifest.named_paths] if manifest else []
    # The absence of a file is dated by its directory. A string without one is rarely a path.
    paths = list_named_files(named_paths, True) + [path for path in named_paths if os.sep in path]
    if paths:
        delay = max(find_change_time(path, is_listed=True) for path in paths) - time.time()
        time.sleep(min(max(delay, 0.0), WHOLE_SECOND_TOLERANCE))
