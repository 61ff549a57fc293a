"""Stages an update of a store that is not a directory. See zarr_transaction.StagingArea."""

import os
import time
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from itertools import groupby
from pathlib import Path
from typing import NamedTuple

from zarr.abc.store import Store
from zarr.storage import LocalStore, StorePath

from reorder.files.chunk_files import FileWrite, FileWriter
from reorder.files.locations import join_key
from reorder.files.object_store import publication
from reorder.files.object_store.event_loop import (
    MAX_CONCURRENT_REQUESTS,
    run_concurrently,
    wait_for,
    wait_for_all,
)
from reorder.files.object_store.publication import STAGING_ROOT
from reorder.files.object_store.snapshots import MAX_BYTES_IN_FLIGHT
from reorder.files.object_store.store_client import StoreClient, has_root_entries
from reorder.files.owners import STAGING_IDLE_TIMEOUT, has_owner_ended, make_owner_name
from reorder.files.zarr_keys import get_publication_rank

_MARKER_NAME = "active"
"""Is removed before the other objects of an attempt, so that its owner never publishes a part of them."""

_STAGING_TIMEOUT = 7 * STAGING_IDLE_TIMEOUT
"""Seconds from the beginning of a write on another host to the removal of its objects."""


class ObjectWriter(NamedTuple):
    """See chunk_files.FileWriter. A late call leaves objects under prefix, which the next write removes."""

    client: StoreClient
    prefix: str

    def write_files(self, writes: Iterable[FileWrite]) -> None:
        pending: list[tuple[Future[None], int]] = []
        with ThreadPoolExecutor(MAX_CONCURRENT_REQUESTS) as pool:
            for name, buffers in writes:
                data = b"".join(buffers)
                while pending and sum(size for _, size in pending) + len(data) > MAX_BYTES_IN_FLIGHT:
                    pending.pop(0)[0].result()
                request = self.client.write_object(join_key(self.prefix, name), data)
                pending.append((pool.submit(wait_for, request), max(len(data), 1 << 20)))
            for future, _ in pending:
                future.result()


class ObjectStagingArea:
    """Tasks write below a prefix of the target, and the server copies their objects into place."""

    def __init__(self, client: StoreClient) -> None:
        self._client = client
        self._owner_name = make_owner_name()
        self._name = f"{int(time.time())}-{self._owner_name}"
        self._marker_key = f"{STAGING_ROOT}/{self._name}/{_MARKER_NAME}"
        self._published_keys: list[str] = []
        self.is_known_empty = False
        self.target = client.store
        self.staged = StorePath(client.store, f"{STAGING_ROOT}/{self._name}/staged")

    def get_path(self, key: str) -> str:
        return self._client.get_url(key)

    def create_writer(self, prefix: str) -> ObjectWriter:
        return ObjectWriter(self._client, join_key(self.staged.path, prefix))

    def prepare_tasks(self, replaced: Collection[str]) -> None:
        pass

    def begin(self) -> None:
        (client := self._client).invalidate_cache()
        objects, _, has_entries = wait_for_all(
            client.list_objects(STAGING_ROOT),
            client.write_object(self._marker_key, b"1"),
            has_root_entries(self.target),
        )
        names = {key.partition("/")[0] for key in objects} - {self._name}
        self.is_known_empty = not names and not has_entries
        if names:
            publication.wait_for_publication(client)
        for name in names:
            start_time = name.partition("-")[0]
            if start_time.isdigit() and (
                has_owner_ended(name) or time.time() - int(start_time) > _STAGING_TIMEOUT
            ):
                self._remove_attempt(f"{STAGING_ROOT}/{name}")

    def publish(
        self, replaced: Collection[str], validate: Callable[[], None], task_results: Sequence[str]
    ) -> None:
        client, staged_prefix = self._client, self.staged.path
        objects, plan = wait_for_all(
            client.list_objects(staged_prefix),
            publication.acquire_lock(client, self._owner_name, staged_prefix),
        )
        while plan is None:
            publication.wait_for_publication(client)
            plan = wait_for(publication.acquire_lock(client, self._owner_name, staged_prefix))
        client.invalidate_cache()
        validate()
        sizes = {key: info.size for key, info in objects.items()}
        marker, steps = wait_for_all(
            client.read_object(self._marker_key), publication.plan_steps(client, sizes, replaced)
        )
        if marker is None:
            raise FileNotFoundError(f"the staged objects of {client.get_url()} were removed during the write")
        plan.steps = steps
        wait_for(publication.run_plan(client, plan))
        self._published_keys = [self._marker_key, *[join_key(staged_prefix, key) for key in objects]]

    def close(self) -> None:
        """Complete a publication that was interrupted, and remove the staged objects."""
        if self._published_keys:
            wait_for(self._client.delete_objects(self._published_keys))
            return
        plan = wait_for(publication.read_plan(self._client))
        if plan is not None and plan.staged_prefix == self.staged.path:
            publication.wait_for_publication(self._client)
        self._remove_attempt(publication.get_attempt_prefix(self.staged.path))

    def _remove_attempt(self, prefix: str) -> None:
        plan = wait_for(publication.read_plan(self._client))
        if plan is None or publication.get_attempt_prefix(plan.staged_prefix) != prefix:
            wait_for(self._client.delete_objects([f"{prefix}/{_MARKER_NAME}"]))
            wait_for(publication.delete_prefix(self._client, prefix))


class ApplyingClient(StoreClient):
    """Writes to the target itself, where an empty file is a removal."""

    async def write_object(self, key: str, data: bytes) -> None:
        await (super().write_object(key, data) if data else self.store.delete(key))


class ClientStagingArea:
    """For a store that only this process can write. The values pass through a temporary directory."""

    is_known_empty = False

    def __init__(self, client: StoreClient, directory: str) -> None:
        self._client = client
        self._directory = directory
        self.target: Store = client.store
        wait_for(self.target._ensure_open())
        self.staged = StorePath(LocalStore(directory))

    def get_path(self, key: str) -> str:
        return self._client.get_url(key)

    def create_writer(self, prefix: str) -> FileWriter | None:
        return None

    def prepare_tasks(self, replaced: Collection[str]) -> None:
        pass

    def publish(
        self, replaced: Collection[str], validate: Callable[[], None], task_results: Sequence[str]
    ) -> None:
        validate()
        try:
            wait_for(self.copy_files(self.target, replaced))
        except KeyboardInterrupt:
            wait_for(self.copy_files(self.target, replaced))
            raise

    async def copy_files(self, store: Store, replaced: Collection[str]) -> None:
        """Apply the staged files to store. Icechunk accepts no chunk before its metadata."""
        client = ApplyingClient(store)

        async def copy_file(key: str) -> None:
            await client.write_object(key, Path(self._directory, key).read_bytes())

        for prefix in replaced:
            if await client.list_objects(prefix):
                await store.delete_dir(prefix)
        paths = (path for path in Path(self._directory).rglob("*") if path.is_file())
        keys = sorted((os.path.relpath(path, self._directory) for path in paths), key=get_publication_rank)
        for _, group in groupby(reversed(keys), get_publication_rank):
            await run_concurrently(copy_file, group, limit=4)


@contextmanager
def begin_object_staging(client: StoreClient) -> Iterator[ObjectStagingArea]:
    area = ObjectStagingArea(client)
    try:
        area.begin()
        yield area
    finally:
        client.invalidate_cache()
        area.close()
