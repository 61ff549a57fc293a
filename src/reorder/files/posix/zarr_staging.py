"""Stages an update of a Zarr store in a directory. See zarr_transaction.StagingArea."""

import asyncio
import os
from collections.abc import Callable, Collection, Iterator, Sequence

from zarr.abc.store import Store
from zarr.storage import LocalStore, MemoryStore, StorePath

from reorder.files.chunk_files import check_versions
from reorder.files.posix.filesystem import sync_tree
from reorder.files.posix.recorded_files import FileVersion, list_file_versions
from reorder.files.posix.staging import Attempt, StagedFileWriter, begin_attempt, list_staged_names
from reorder.primitives.contexts import contextmanager


class DirectoryStagingArea:
    node_paths: Collection[str] = ()

    def __init__(self, attempt: Attempt) -> None:
        self._attempt = attempt
        self._resolved_directories: dict[str, str] = {}
        self._initial_versions: dict[str, dict[str, FileVersion]] = {}
        self.task_keys: list[str] = []
        """For each of these a task stages a file, which is empty for a removal."""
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

    async def record_versions(self, prefix: str) -> None:
        self._initial_versions[prefix] = await asyncio.to_thread(self._list_versions, prefix)

    def _list_versions(self, prefix: str) -> dict[str, FileVersion]:
        return list_file_versions(self._attempt.target, prefix, self._attempt.renew_lock)

    def create_writer(self, prefix: str) -> StagedFileWriter:
        os.makedirs(directory := os.path.join(self._attempt.staged_path, prefix), exist_ok=True)
        return StagedFileWriter(directory, self._attempt.temporary_directory)

    def prepare_tasks(self, replaced: Collection[str], staged_keys: Collection[str]) -> None:
        sync_tree(self._attempt.staged_path)

    def publish(
        self, replaced: Collection[str], validate: Callable[[], None], task_results: Sequence[str]
    ) -> None:
        def validate_all() -> None:
            validate()
            for prefix, versions in self._initial_versions.items():
                check_versions(versions, self._list_versions(prefix), self.get_path)
            self._check_task_files()

        self._attempt.publish(replaced, validate_all, self.node_paths)

    def _check_task_files(self) -> None:
        """The plan is made from listings, so one that is stale or was purged would omit chunks."""
        listings: dict[str, set[str]] = {}
        for key in self.task_keys:
            while key:
                parent, _, name = key.rpartition("/")
                if parent not in listings:
                    self._attempt.renew_lock()
                    listings[parent] = set(list_staged_names(f"{self._attempt.staged_path}/{parent}"))
                if name not in listings[parent]:
                    raise FileNotFoundError(
                        f"the staged form of {self.get_path(key)} was removed during the write or is not "
                        "listed, so the write was discarded"
                    )
                key = parent


@contextmanager
def begin_directory_staging(target: str) -> Iterator[DirectoryStagingArea]:
    if os.path.exists(target) and not os.path.isdir(target):
        raise FileExistsError(f"{target} exists and is not a Zarr store, so it is not overwritten")
    with begin_attempt(target) as attempt:
        yield DirectoryStagingArea(attempt)
