"""Keeps what one piece of a task leaves for the next: the halo of a window, or the carry of a scan.

An entry only saves reading and computing its values again, so any entry may be evicted.
"""

from collections.abc import Hashable
from typing import Any
from weakref import WeakKeyDictionary

from numpy.typing import NDArray

Arrays = tuple[NDArray[Any], ...]


class TaskMemo:
    """The least recently added entry is evicted first."""

    def __init__(self) -> None:
        self._entries: dict[Hashable, Arrays] = {}
        self._used_bytes = 0
        self.node_digests: dict[Any, bytes] = {}
        """Equal for the copies of a node that decoding has made."""

    def get_arrays(self, key: Hashable) -> Arrays | None:
        return self._entries.get(key)

    def pop_arrays(self, key: Hashable) -> Arrays | None:
        arrays = self._entries.pop(key, None)
        self._used_bytes -= sum([values.nbytes for values in arrays or ()])
        return arrays

    def add_arrays(self, key: Hashable, arrays: Arrays, max_bytes: int) -> None:
        """Keep arrays, and as many older entries as fit in max_bytes beside them."""
        self.pop_arrays(key)
        self._used_bytes += sum([values.nbytes for values in arrays])
        while self._entries and self._used_bytes > max_bytes:
            self.pop_arrays(next(iter(self._entries)))
        self._entries[key] = arrays


_memos: WeakKeyDictionary[Any, TaskMemo] = WeakKeyDictionary()


def get_task_reader(reader: Any) -> Any:
    """Return the reader of the task, without the wrappers that serve a single piece."""
    return getattr(reader, "task_reader", reader)


def get_task_memo(reader: Any) -> TaskMemo:
    """Return the memo that lives as long as the reader of the task."""
    return _memos.setdefault(get_task_reader(reader), TaskMemo())
