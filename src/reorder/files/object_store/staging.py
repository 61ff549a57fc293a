"""Stages an update of an object store that tasks can write. See zarr_transaction.StagingArea."""

import asyncio
import time
from collections.abc import Callable, Collection, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from itertools import count

from msgspec import json
from msgspec.structs import replace
from zarr.storage import StorePath

from reorder.files.chunk_files import FileWriter, make_conflict_error
from reorder.files.locations import join_key
from reorder.files.object_store import publication
from reorder.files.object_store.event_loop import wait_for, wait_for_all
from reorder.files.object_store.publication import LOCK_FORMAT, PLACEHOLDER, STAGING_ROOT, Lock, Plan
from reorder.files.object_store.store_client import ObjectInfo, StoreClient
from reorder.files.object_store.writers import CopyWriter, UploadWriter, WriteReport, abort_uploads
from reorder.files.owners import STAGING_IDLE_TIMEOUT, has_owner_ended, make_owner_name
from reorder.files.zarr_keys import NODE_METADATA_NAMES, is_foreign_entry, is_metadata_key

_MARKER_NAME = "active"
"""Is removed before the other objects of an attempt, so that its owner never publishes a part of them."""

_MANIFEST_DIRECTORY = "uploads"

_STAGING_TIMEOUT = 7 * STAGING_IDLE_TIMEOUT
"""Seconds from the beginning of a write on another host to its removal, after which it cannot commit."""


class ObjectStagingArea:
    def __init__(self, client: StoreClient) -> None:
        self._client = client
        owner_name = make_owner_name()
        self._prefix = f"{STAGING_ROOT}/{int(time.time())}-{owner_name}"
        self._marker_key = f"{self._prefix}/{_MARKER_NAME}"
        self._lock = Lock(owner_name, f"{self._prefix}/staged", LOCK_FORMAT)
        self._client_keys: Collection[str] = ()
        self._initial_versions: dict[str, str] | None = None
        self._remaining_keys: set[str] | None = None
        """Once the update is applied, the objects of this attempt."""
        self._unused_manifest_keys: set[str] = set()
        self.is_known_empty = False
        self.target = client.get_metadata_store()
        self.staged = StorePath(client.store, self._lock.staged_prefix)

    def get_path(self, key: str) -> str:
        return self._client.get_url(key)

    def create_writer(self, prefix: str) -> FileWriter:
        if self._client.has_uploads:
            return UploadWriter(self._client, f"{self._prefix}/{_MANIFEST_DIRECTORY}", prefix)
        return CopyWriter(self._client, self.staged.path, prefix)

    def prepare_tasks(self, replaced: Collection[str], staged_keys: Collection[str]) -> None:
        self._client_keys = staged_keys
        if self._client.has_uploads and not self.is_known_empty:
            # With versioning, an object that is written after an upload has begun outranks that upload.
            self._initial_versions = wait_for(self._list_replaced(replaced))

    def begin(self) -> None:
        (client := self._client).invalidate_cache()
        objects, lock, has_entries, _ = wait_for_all(
            client.list_objects(STAGING_ROOT),
            publication.read_lock(client),
            client.has_root_entries(),
            client.write_object(self._marker_key, PLACEHOLDER),
        )
        self._check_service()
        self.is_known_empty = lock is None and not has_entries
        if lock is not None:
            publication.wait_for_publication(client)
        for name in {key.partition("/")[0] for key in objects}:
            start_time, prefix = name.partition("-")[0], f"{STAGING_ROOT}/{name}"
            if (
                prefix != self._prefix
                and start_time.isdigit()
                and (has_owner_ended(name) or time.time() - int(start_time) > _STAGING_TIMEOUT)
            ):
                self._remove_attempt(prefix)

    def _check_service(self) -> None:
        """Make each kind of request that a plan needs, so that a refusal comes before any change."""
        client = self._client

        async def is_creation_refused() -> bool:
            with suppress(OSError):
                try:
                    await client.create_object(self._marker_key, b"overwritten")
                except FileExistsError:
                    return True
            return await client.create_or_read(self._marker_key, b"overwritten") == PLACEHOLDER

        is_refused, _, _ = wait_for_all(
            is_creation_refused(),
            client.copy_object(self._marker_key, self._lock.placeholder_key),
            client.delete_objects([f"{self._prefix}/absent"]),
        )
        if not is_refused:
            raise NotImplementedError(
                f"the service of {client.get_url()} ignores conditional writes (If-None-Match), without "
                "which a write cannot be published safely"
            )

    def publish(
        self, replaced: Collection[str], validate: Callable[[], None], task_results: Sequence[str]
    ) -> None:
        client, reports = self._client, [json.decode(text, type=WriteReport) for text in task_results]
        for retry_count in count():
            self._lock = replace(self._lock, retry_count=retry_count)
            while not wait_for(publication.acquire_lock(client, self._lock)):
                publication.wait_for_publication(client)
            client.invalidate_cache()
            with ThreadPoolExecutor(1) as pool:
                planning = pool.submit(self._make_plan, replaced, reports)
                validate()
            objects, plan = planning.result()
            if self._settle_publication(plan):
                break
        keys = {join_key(self._prefix, name) for name in objects if not name.startswith("staged/")}
        used_keys = {key for report in reports for key in report.manifest_keys}
        self._unused_manifest_keys = set(filter(_is_manifest_key, keys)) - used_keys
        removals = {join_key(self._prefix, name) for name, info in objects.items() if info.size == 0}
        self._remaining_keys = keys | used_keys | removals | {self._lock.decision_key}

    def _settle_publication(self, plan: Plan) -> bool:
        """Return whether plan was applied. After an error the caller would repeat an applied append."""
        client = self._client
        try:
            return wait_for(publication.settle_publication(client, self._lock, plan))
        except Exception as error:
            with suppress(Exception):
                wait_for(publication.settle_for_owner(client, self._lock))
            with suppress(Exception):
                outcome = wait_for(publication.read_plan(client, self._lock))
                if outcome is not None and outcome.state == "applied":
                    return True
            error.add_note(
                f"The update of {client.get_url()} may have committed. If so, it is completed by the next "
                "reorder program that opens the store. Check the store before you repeat the write."
            )
            raise

    def _make_plan(
        self, replaced: Collection[str], reports: Sequence[WriteReport]
    ) -> tuple[dict[str, ObjectInfo], Plan]:
        """Confirm that the whole update is staged. Also return the objects of this attempt."""
        client = self._client
        uploads = {key: upload for report in reports for key, upload in report.uploads.items()}
        objects, marker, has_uploads, old_versions = wait_for_all(
            client.list_objects(self._prefix),
            client.read_object(self._marker_key),
            client.confirm_uploads(uploads),
            self._list_replaced(replaced),
        )
        sizes = {
            name.removeprefix("staged/"): info.size
            for name, info in objects.items()
            if name.startswith("staged/")
        }
        expected_keys = {*self._client_keys, *(key for report in reports for key in report.copied)}
        if marker is None or not has_uploads or _MARKER_NAME not in objects or expected_keys - sizes.keys():
            raise FileNotFoundError(
                f"staged objects of {client.get_url()} were removed during the write or are not listed, so "
                "the write was discarded"
            )
        if self._initial_versions not in (None, old_versions):
            raise make_conflict_error(client.get_url())
        # An empty staged object marks a removal.
        removals = {key for key, size in sizes.items() if size == 0}
        removals.update(key for report in reports for key in report.removed)
        written = (sizes.keys() - removals) | uploads.keys()
        removed = old_versions | wait_for(publication.read_versions(client, removals - written))
        return objects, Plan(
            invalidated=[key for key in old_versions if is_metadata_key(key) and key in written],
            removed={key: version for key, version in removed.items() if key not in written},
            copied=list(written - uploads.keys()),
            uploads=uploads,
        )

    async def _list_replaced(self, replaced: Collection[str]) -> dict[str, str]:
        """Return the version of each object. An object that the listing omitted would outlast the write."""
        client, versions = self._client, dict[str, str]()
        for prefix in replaced:
            keys = [] if self.is_known_empty else [join_key(prefix, name) for name in NODE_METADATA_NAMES]
            objects, metadata = await asyncio.gather(
                client.list_objects(prefix), publication.read_versions(client, keys)
            )
            versions.update((join_key(prefix, name), info.version) for name, info in objects.items())
            if metadata and objects.keys().isdisjoint(NODE_METADATA_NAMES):
                raise OSError(f"the listing of {client.get_url(prefix)} omits {min(metadata)}, which exists")
        return {key: version for key, version in versions.items() if not is_foreign_entry(key)}

    def close(self) -> None:
        """Settle a publication that was interrupted, and remove the objects of this attempt."""
        client = self._client
        if self._remaining_keys is not None:
            # The update is complete, and a later write removes what remains of this attempt.
            with suppress(Exception):
                wait_for(abort_uploads(client, self._unused_manifest_keys))
                wait_for(client.delete_objects(self._remaining_keys))
            return
        if wait_for(publication.read_lock(client)) == self._lock:
            wait_for(publication.settle_for_owner(client, self._lock))
        self._remove_attempt(self._prefix)

    def _remove_attempt(self, prefix: str) -> None:
        """An owner reads its marker after it has acquired the lock, so one of the two sees the other."""
        client = self._client
        wait_for(client.delete_objects([f"{prefix}/{_MARKER_NAME}"]))
        lock = wait_for(publication.read_lock(client))
        if lock is None or lock.attempt_prefix != prefix:
            keys = [join_key(prefix, name) for name in wait_for(client.list_objects(prefix))]
            wait_for(abort_uploads(client, filter(_is_manifest_key, keys)))
            wait_for(client.delete_objects(keys))


def _is_manifest_key(key: str) -> bool:
    return key.split("/")[2] == _MANIFEST_DIRECTORY


@contextmanager
def begin_object_staging(client: StoreClient) -> Iterator[ObjectStagingArea]:
    area = ObjectStagingArea(client)
    try:
        area.begin()
        yield area
    finally:
        client.invalidate_cache()
        area.close()
