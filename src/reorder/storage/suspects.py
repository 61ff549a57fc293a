"""The segments that a reader could not use. A read error can pass, and the file may be the last copy."""

from collections.abc import Callable, Iterable
from functools import partial

from reorder.protocol.identifiers import VersionId
from reorder.storage.segment import SegmentFile, parse_segment_key, verify_segment
from reorder.storage.table import BlockTable
from reorder.storage.workers import WorkerPool

MIN_RETRY_SECONDS = 2.0
MAX_RETRY_SECONDS = 60.0
"""A read of a bad sector is slow, so the interval doubles up to this."""


class SuspectSegments:
    """Deletes a file only if its bytes are wrong, its version is freed, or its key has a durable segment."""

    def __init__(
        self,
        table: BlockTable,
        workers: WorkerPool,
        check_directory: Callable[[], None],
        restore_segments: Callable[[list[SegmentFile]], None],
    ) -> None:
        self._table = table
        self._workers = workers
        self._check_directory = check_directory
        self._restore_segments = restore_segments
        self._paths: set[str] = set()
        self._uptime = self._retry_time = 0.0
        self._retry_seconds = MIN_RETRY_SECONDS
        self._is_retrying = False

    def add_paths(self, paths: Iterable[str]) -> None:
        """An intact file returns only at the next retry, so that a reader which fails again cannot spin."""
        if not (paths := list(paths)):
            return
        if not self._paths:
            self._retry_seconds = MIN_RETRY_SECONDS
            self._retry_time = self._uptime + MIN_RETRY_SECONDS
        self._paths.update(paths)
        self._workers.submit(partial(self._verify_paths, paths), self._delete_corrupt_files)

    def discard_version(self, version_id: VersionId) -> None:
        for path in [path for path in self._paths if parse_segment_key(path)[0] == version_id]:
            self._delete_file(path)

    def handle_tick(self, uptime: float) -> None:
        self._uptime = uptime
        if not self._paths or self._is_retrying or uptime < self._retry_time:
            return
        needed_paths = []
        for path in list(self._paths):
            if (block := self._table.get_block(key := parse_segment_key(path))) is None:
                needed_paths.append(path)
            elif block.segment is not None and key in block.segment.durable_keys:
                self._delete_file(path)
        self._is_retrying = True
        self._workers.submit(partial(self._verify_paths, needed_paths), self._finish_retry)

    def _verify_paths(self, paths: list[str]) -> dict[str, SegmentFile | None]:
        """Omit the files that are still unreadable. None stands for one that is corrupt or gone."""
        results: dict[str, SegmentFile | None] = {}
        for path in paths:
            try:
                self._check_directory()
                try:
                    results[path] = verify_segment(path)
                except FileNotFoundError:
                    self._check_directory()  # Its file system may have been unmounted.
                    results[path] = None
            except OSError:
                continue
        return results

    def _delete_corrupt_files(self, results: dict[str, SegmentFile | None]) -> None:
        for path, segment in results.items():
            if segment is None and path in self._paths:
                self._delete_file(path)

    def _finish_retry(self, results: dict[str, SegmentFile | None]) -> None:
        self._retry_seconds = min(2 * self._retry_seconds, MAX_RETRY_SECONDS)
        self._is_retrying, self._retry_time = False, self._uptime + self._retry_seconds
        self._delete_corrupt_files(results)
        segments = [
            segment
            for path, segment in results.items()
            if segment and path in self._paths and self._table.get_block(segment.key) is None
        ]
        if segments:
            self._paths.difference_update(segment.location.path for segment in segments)
            self._restore_segments(segments)

    def _delete_file(self, path: str) -> None:
        self._paths.remove(path)
        self._table.delete_file(path)
