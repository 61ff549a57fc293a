"""Stages an update of a Zarr store in a directory. See zarr_transaction.StagingArea."""

import os
from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import contextmanager

from zarr.abc.store import Store
from zarr.storage import LocalStore, MemoryStore, StorePath

from reorder.files.posix.filesystem import sync_tree
from reorder.files.posix.staging import Attempt, StagedFileWriter, begin_attempt


class DirectoryStagingArea:
    node_paths: Collection[str] = ()

    def __init__(self, attempt: Attempt) -> None:
        self._attempt = attempt
        self._resolved_directories: dict[str, str] = {}
        os.mkdir(attempt.staged_path)
        self.staged = StorePath(LocalStore(attempt.staged_path))
        exists = os.path.exists(attempt.target)
        self.is_empty: bool | None = None if exists else True
        self.target: Store = LocalStore(attempt.target, read_only=True) if exists else MemoryStore()

    def get_path(self, key: str) -> str:
        parent, _, name = key.rpartition("/")
        if parent not in self._resolved_directories:
            self._resolved_directories[parent] = os.path.realpath(os.path.join(self._attempt.target, parent))
        return os.path.join(self._resolved_directories[parent], name).rstrip("/")

    def create_writer(self, prefix: str) -> StagedFileWriter:
        os.makedirs(directory := os.path.join(self._attempt.staged_path, prefix), exist_ok=True)
        return StagedFileWriter(directory, self._attempt.temporary_directory)

    def prepare_tasks(self, replaced: Collection[str], staged_keys: Collection[str]) -> None:
        sync_tree(self._attempt.staged_path)

    def publish(
        self, replaced: Collection[str], validate: Callable[[], None], task_results: Sequence[str]
    ) -> None:
        self._attempt.publish(replaced, validate, self.node_paths)


@contextmanager
def begin_directory_staging(target: str) -> Iterator[DirectoryStagingArea]:
    if os.path.exists(target) and not os.path.isdir(target):
        raise FileExistsError(f"{target} exists and is not a Zarr store, so it is not overwritten")
    with begin_attempt(target) as attempt:
        yield DirectoryStagingArea(attempt)
