"""Keeps the lazy variables of a dataset from reopening a file that a write of this program has replaced.

xarray alone refuses such a write while the file is open. After a staged write the open handle still reads the
old values, until the dataset is closed or xarray's cache evicts the handle.
"""

from collections.abc import Collection, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any, NoReturn
from weakref import WeakKeyDictionary

from reorder.errors import SourceChangedError
from reorder.files.posix.fingerprints import FileFingerprint

file_managers: WeakKeyDictionary[Any, FileFingerprint] = WeakKeyDictionary()
"""xarray's file managers that read a local file."""


@dataclass(frozen=True, eq=False)
class RefusingOpener:
    """Equals opener, which is a part of the cache key, so that a copy of a manager finds the open handle."""

    opener: Any
    fingerprint: FileFingerprint

    def __call__(self, *args: Any, **options: Any) -> NoReturn:
        raise SourceChangedError(f"{self.fingerprint.path} was replaced after it was opened; open it again")

    def __eq__(self, other: object) -> bool:
        return bool(self.opener == (other.opener if isinstance(other, RefusingOpener) else other))

    def __hash__(self) -> int:
        return hash(self.opener)


@contextmanager
def invalidate_managers(paths: Collection[str]) -> Iterator[None]:
    """The block replaces the files at paths, unless it raises."""
    references = file_managers.keyrefs()
    yield
    for manager in filter(None, (reference() for reference in references)):
        fingerprint = file_managers[manager]
        if fingerprint.path in paths and not isinstance(manager._opener, RefusingOpener):
            manager._opener = RefusingOpener(manager._opener, fingerprint)
