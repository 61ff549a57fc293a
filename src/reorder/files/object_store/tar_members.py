"""Makes fsspec's tar and zip file systems thread-safe. zarr-python reads them from several threads."""

import sys
import threading
from functools import cache
from importlib import import_module
from typing import IO, Any


class _ArchiveCursor:
    """Gives one member its own offset. tarfile seeks and reads the shared archive without a lock."""

    def __init__(self, archive: IO[bytes], lock: "threading.RLock") -> None:
        self._archive, self._lock, self._offset = archive, lock, 0
        self.seekable = archive.seekable

    def seek(self, offset: int) -> None:
        self._offset = offset

    def read(self, size: int) -> bytes:
        with self._lock:
            self._archive.seek(self._offset)
            data = self._archive.read(size)
        self._offset += len(data)
        return data


def _get_lock(file_system: Any) -> Any:
    return vars(file_system).setdefault("_reorder_lock", threading.RLock())


def serialize_tar_reads() -> None:
    """Call this in each process that has a store, before reading it."""
    if (name := "fsspec.implementations.tar") in sys.modules:
        _patch_file_system(import_module(name).TarFileSystem)
    if (name := "fsspec.implementations.zip") in sys.modules:
        _lock_member_index(import_module(name).ZipFileSystem)


@cache
def _patch_file_system(file_system_type: Any) -> None:
    open_member = file_system_type._open

    def open_with_cursor(file_system: Any, *args: Any, **options: Any) -> Any:
        member = open_member(file_system, *args, **options)
        member.raw.fileobj = _ArchiveCursor(member.raw.fileobj, _get_lock(file_system))
        return member

    file_system_type._open = open_with_cursor
    _lock_member_index(file_system_type)


@cache
def _lock_member_index(file_system_type: Any) -> None:
    """fsspec publishes its index of the members before it is complete."""
    build_index = file_system_type._get_dirs

    def build_index_exclusively(file_system: Any) -> None:
        with _get_lock(file_system):
            build_index(file_system)

    file_system_type._get_dirs = build_index_exclusively
