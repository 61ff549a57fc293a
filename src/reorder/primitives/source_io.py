"""What the file sources of one process share: the count of bytes read, and the file that stays open."""

import threading
from collections.abc import Callable, Hashable, Iterator
from contextlib import contextmanager
from typing import Any


class ReadCounter:
    """Counts the bytes that sources have read. A source may read in several threads."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._byte_count = 0
        self.has_unverified_read = False
        """Set by a source that cannot prove that its values are those of its opening."""
        self.pinned_read_count = 0

    def add_bytes(self, byte_count: int) -> None:
        with self._lock:
            self._byte_count += byte_count

    def take_bytes(self) -> int:
        """Return the count since the last call."""
        with self._lock:
            byte_count, self._byte_count = self._byte_count, 0
        return byte_count


class OpenFileCache:
    """Keeps the last file open, because opening a NetCDF file takes time in proportion to its variables.

    A process that sets is_enabled must call close_file when it becomes idle and before it runs user code.
    """

    def __init__(self) -> None:
        self.is_enabled = False
        self._entry: tuple[Hashable, Any] | None = None

    @property
    def has_file(self) -> bool:
        return self._entry is not None

    @contextmanager
    def use_file(self, key: Hashable, open_file: Callable[[], Any]) -> Iterator[Any]:
        """Yield the file that key identifies. It is closed if the block raises."""
        if self._entry is None or self._entry[0] != key:
            self.close_file()
            self._entry = key, open_file()
        try:
            yield self._entry[1]
        except BaseException:
            self.close_file()
            raise
        if not self.is_enabled:
            self.close_file()

    def close_file(self) -> None:
        entry, self._entry = self._entry, None
        if entry is not None:
            entry[1].close()


read_counter = ReadCounter()
open_file_cache = OpenFileCache()
