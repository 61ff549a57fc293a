"""Reads the chunk files of a directory, and detects by their ctime that they changed after opening."""

import errno
import os
import stat
from collections.abc import Collection, Hashable, Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass, field, replace
from functools import lru_cache
from typing import Any, NamedTuple, Self

from reorder.errors import SourceChangedError
from reorder.files.chunk_files import FileRead
from reorder.files.posix.fingerprints import (
    ChangeThresholds,
    FileFingerprint,
    find_change_thresholds,
    make_change_error,
    read_status,
    report_removal,
    take_fingerprint,
    was_moved_after,
)
from reorder.primitives.source_io import read_counter


class PosixFile(NamedTuple):
    descriptor: int

    def read_all(self) -> bytes:
        with open(self.descriptor, "rb", buffering=0, closefd=False) as file:
            data = file.readall()
        read_counter.add_bytes(len(data))
        return data

    def read_range(self, offset: int, length: int) -> bytes:
        if offset < 0:
            offset = max(0, os.fstat(self.descriptor).st_size + offset)
        data = os.pread(self.descriptor, length, offset)
        read_counter.add_bytes(len(data))
        return data

    def read_into(self, buffer: memoryview) -> bool:
        # The second buffer detects a file that is too long.
        length = os.preadv(self.descriptor, [buffer, bytearray(1)], 0)
        read_counter.add_bytes(length)
        return length == buffer.nbytes


@dataclass(frozen=True)
class DirectorySnapshot:
    """See chunk_files.Snapshot."""

    path: str
    inode: int | None
    fingerprint: FileFingerprint
    """Of the metadata file. It tells a host's own copy of the directory from an older replacement."""
    change_threshold: int
    listings: Mapping[str, frozenset[str]] = field(default_factory=dict)
    """The entries at opening of the subdirectories whose ctime a known write has advanced since."""
    mount_thresholds: tuple[tuple[str, int], ...] = ()
    """As in ChangeThresholds.by_mount."""

    def _select_threshold(self, path: str, follows_link: bool = True) -> int:
        thresholds = ChangeThresholds(self.change_threshold, self.mount_thresholds)
        return thresholds.select_threshold(path, follows_link)

    @property
    def other_paths(self) -> tuple[str, ...]:
        return ()

    @property
    def detects_changes(self) -> bool:
        return True

    @property
    def pins(self) -> None:
        return None

    def read_files(self, reads: Iterable[FileRead]) -> None:
        with report_removal(self.path):
            self._read_and_check_files(reads)

    def read_states(self, names: Iterable[str]) -> list[Hashable]:
        """Return the identity of each file, or None if it is absent. Raises like read_files."""
        states: list[Hashable] = []

        def record_state(file: Any) -> None:
            status = file and os.fstat(file.descriptor)
            states.append(status and (status.st_ino, status.st_size, status.st_ctime_ns))

        self.read_files((name, record_state) for name in names)
        return states

    def _read_and_check_files(self, reads: Iterable[FileRead]) -> None:
        subdirectories = set()
        try:
            for name, read in reads:
                if (descriptor := self._open_file(name)) is None:
                    read(None)
                    continue
                subdirectories.add(name.rpartition("/")[0])
                try:
                    read(PosixFile(descriptor))
                finally:
                    try:
                        self._check_change_time(name, os.fstat(descriptor).st_ctime_ns)
                    finally:
                        os.close(descriptor)
        finally:
            self._check_identity()
        for name in _get_ancestors(subdirectories) - {""}:
            status = os.lstat(path := f"{self.path}/{name}")
            if was_moved_after(status, self._select_threshold(path, stat.S_ISDIR(status.st_mode))):
                raise make_change_error(path, exists=True)

    def _check_identity(self) -> None:
        with report_removal(self.path):
            if read_status(self.path).st_ino == self.inode:
                return
            if self.inode is not None and self.fingerprint.has_stable_inodes():
                raise make_change_error(self.path, exists=True)
        self.fingerprint.check()

    def _check_change_time(self, name: str, change_time: int, follows_link: bool = True) -> None:
        if change_time > self._select_threshold(path := f"{self.path}/{name}", follows_link):
            raise make_change_error(path, os.path.exists(path))

    def _open_file(self, name: str) -> int | None:
        """Return a descriptor, or None if the file is absent and was absent at opening."""
        path = f"{self.path}/{name}"
        try:
            return os.open(path, os.O_RDONLY | os.O_NOFOLLOW)
        except FileNotFoundError:
            if self._is_absent(name):
                return None
        except OSError as error:
            if error.errno != errno.ELOOP:
                raise
            self._check_change_time(name, os.lstat(path).st_ctime_ns, follows_link=False)
        return os.open(path, os.O_RDONLY)

    def _is_absent(self, name: str) -> bool:
        """Consult the nearest directory, because NFS caches failed lookups and a symbolic link may dangle."""
        parent = name
        while parent:
            parent, _, entry = parent.rpartition("/")
            if parent in self.listings:
                return entry not in self.listings[parent]
            with suppress(FileNotFoundError):
                directory = f"{self.path}/{parent}"
                change_time = read_status(directory).st_ctime_ns
                break
        else:
            return False
        if change_time > self._select_threshold(directory):
            raise make_change_error(path := f"{self.path}/{name}", os.path.exists(path))
        return entry not in _list_unchanged_directory(directory, self._select_threshold(directory))

    def allow_changes(self, names: Collection[str]) -> Self:
        self._check_identity()
        listings = dict(self.listings)
        for subdirectory in _get_ancestors({name.rpartition("/")[0] for name in names}) - set(listings):
            directory = f"{self.path}/{subdirectory}"
            with suppress(FileNotFoundError, SourceChangedError):
                if subdirectory and not os.path.lexists(directory) and self._is_absent(subdirectory):
                    listings[subdirectory] = frozenset()
                    continue
                entries = frozenset(os.listdir(directory))
                if read_status(directory).st_ctime_ns <= self._select_threshold(directory):
                    listings[subdirectory] = entries
        if len(listings) == len(self.listings):
            return self
        return replace(self, inode=read_status(self.path).st_ino, listings=listings)


@lru_cache(maxsize=16)
def _list_unchanged_directory(directory: str, change_threshold: int) -> frozenset[str]:
    return frozenset(os.listdir(directory))


def _get_ancestors(names: Iterable[str]) -> set[str]:
    """Return the relative paths in names and all their ancestors, including the empty path."""
    ancestors = {""}
    for name in names:
        while name not in ancestors:
            ancestors.add(name)
            name = name.rpartition("/")[0]
    return ancestors


def take_directory_snapshot(directory: str, metadata_name: str) -> DirectorySnapshot:
    fingerprint = take_fingerprint(os.path.join(directory, metadata_name))
    inode = read_status(directory).st_ino
    default, by_mount = find_change_thresholds(directory)
    return DirectorySnapshot(directory, inode, fingerprint, default, mount_thresholds=by_mount)
