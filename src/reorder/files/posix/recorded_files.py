"""Detects a change of the files in a directory by the version of each file, whatever its neighbors do."""

import os
from collections.abc import Callable, Collection, Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass
from typing import Self

from reorder.files.chunk_files import FileRead
from reorder.files.posix.fingerprints import make_change_error, read_status, report_removal
from reorder.files.posix.snapshots import PosixFile
from reorder.files.zarr_keys import STAGING_PREFIX, is_foreign_entry
from reorder.primitives.nfs import SILLY_RENAME_PREFIX, revalidate_directories, suppress_removal

FileVersion = tuple[int, int, int]


def _get_version(status: os.stat_result) -> FileVersion:
    return status.st_ino, status.st_size, status.st_mtime_ns


def list_file_versions(root: str, prefix: str, report_progress: Callable[[], None]) -> dict[str, FileVersion]:
    """Return the files below prefix, by their paths relative to root. Omit those of other writers' attempts.

    On NFS, listing a directory that has changed also refreshes the status of its files.
    """
    versions, prefixes = {}, [prefix]
    while prefixes:
        report_progress()
        entries: list[os.DirEntry[str]] = []
        with suppress_removal(), suppress(NotADirectoryError):
            entries = list(os.scandir(os.path.join(root, parent := prefixes.pop())))
        for entry in entries:
            name, key = entry.name, os.path.join(parent, entry.name)
            is_staging = name.startswith(".") and STAGING_PREFIX in name
            if is_staging or is_foreign_entry(key) or name.startswith(SILLY_RENAME_PREFIX):
                continue
            if entry.is_dir(follow_symlinks=False):
                prefixes.append(key)
                continue
            with suppress_removal():
                versions[key] = _get_version(entry.stat(follow_symlinks=False))
    return versions


def read_file_versions(directory: str, names: Collection[str]) -> dict[str, FileVersion | None]:
    """The version of an absent file is None."""
    parents = {name[:end] for name in names for end in range(len(name)) if name[end] == "/"}
    revalidate_directories(f"{directory}/{parent}" for parent in sorted({"", *parents}))
    versions: dict[str, FileVersion | None] = dict.fromkeys(names)
    for name in names:
        with suppress_removal():
            versions[name] = _get_version(read_status(f"{directory}/{name}"))
    return versions


@dataclass(frozen=True)
class RecordedFiles:
    """See chunk_files.Snapshot. Only the files in versions can be read."""

    path: str
    versions: Mapping[str, FileVersion | None]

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
        for name, read in reads:
            if (version := self.versions[name]) is None:
                read(None)
                continue
            with report_removal(path := f"{self.path}/{name}"), open(path, "rb", buffering=0) as file:
                try:
                    read(PosixFile(file.fileno()))
                finally:
                    # Another host may have other inode numbers. The writer compares those when it publishes.
                    if _get_version(os.fstat(file.fileno()))[1:] != version[1:]:
                        raise make_change_error(path, exists=True)

    def allow_changes(self, names: Collection[str]) -> Self:
        return self
