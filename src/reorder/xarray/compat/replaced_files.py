"""Keeps the lazy variables of a dataset from reopening a file that has been replaced.

xarray alone refuses such a write while the file is open. After a staged write the open handle still reads the
old values, until the dataset is closed or xarray's cache evicts the handle.
"""

import os
from collections.abc import Collection, Iterator
from contextlib import suppress
from dataclasses import dataclass
from typing import Any, NoReturn
from weakref import WeakKeyDictionary, WeakSet, WeakValueDictionary

from xarray.backends.file_manager import FILE_CACHE

from reorder.errors import SourceChangedError
from reorder.files.netcdf_source import get_xarray_lock
from reorder.files.posix.fingerprints import FileFingerprint
from reorder.primitives.contexts import contextmanager

file_managers: WeakKeyDictionary[Any, FileFingerprint] = WeakKeyDictionary()
"""xarray's file managers that read a local file."""
_managers_by_inode: WeakValueDictionary[int, WeakSet[Any]] = WeakValueDictionary()
_GROUP_ATTRIBUTE = "_reorder_inode_managers"
"""Of a file manager. It keeps an entry of _managers_by_inode alive."""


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


def register_manager(manager: Any, fingerprint: FileFingerprint) -> None:
    """Call this before manager opens its file.

    HDF5 gives a new handle the cached metadata of any open one with the same inode, which cp keeps.
    """
    group = _managers_by_inode.setdefault(fingerprint.state[0], WeakSet())
    for other in list(group):
        old = file_managers[other]
        is_current = (old.state, old.change_time) == (fingerprint.state, fingerprint.change_time)
        if is_current or not _is_hdf5_alias(old.path, fingerprint.path):
            continue
        if old.state != fingerprint.state and not isinstance(other._opener, RefusingOpener):
            other._opener = RefusingOpener(other._opener, old)
        other.close()
        group.discard(other)
    if not group:
        _close_unregistered_handles(fingerprint.path)
    file_managers[manager], vars(manager)[_GROUP_ATTRIBUTE] = fingerprint, group
    group.add(manager)


def _close_unregistered_handles(path: str) -> None:
    """The version of a file that was opened before the client connected is unknown. xarray reopens it."""
    name = os.path.basename(path)
    # A key of the cache has the opener, its arguments, the mode, the options and the id of the manager.
    keys = [key for key in list(FILE_CACHE) if key[2] == "r" and key[1] and str(key[1][0]).endswith(name)]
    keys = [key for key in keys if _is_hdf5_alias(str(key[1][0]), path)]
    # The handle of a file that a rename has replaced shares nothing, and keeps the old values.
    if not keys or not any(_is_hdf5_alias(path, item.path) for item in os.scandir("/proc/self/fd")):
        return
    registered_ids = {item._manager_id for item in list(file_managers)}
    with get_xarray_lock():
        for key in keys:
            if key[4] not in registered_ids and (file := FILE_CACHE.pop(key, None)) is not None:
                file.close()


def _is_hdf5_alias(old_path: str, new_path: str) -> bool:
    """A handle of another format shares nothing, and stays usable while its file grows."""
    with suppress(OSError), open(old_path, "rb") as file:
        return os.path.samefile(old_path, new_path) and file.read(4) == b"\x89HDF"
    return False


@contextmanager
def invalidate_managers(paths: Collection[str]) -> Iterator[None]:
    """The block replaces the files at paths, unless it raises."""
    references = file_managers.keyrefs()
    yield
    for manager in filter(None, (reference() for reference in references)):
        fingerprint = file_managers[manager]
        if fingerprint.path in paths and not isinstance(manager._opener, RefusingOpener):
            manager._opener = RefusingOpener(manager._opener, fingerprint)
