"""Stages an update of an object store that tasks can write. See zarr_transaction.StagingArea."""

import asyncio
import time
from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from itertools import count
from typing import Any

from msgspec import json
from msgspec.structs import replace
from zarr.core.buffer import Buffer
from zarr.storage import StorePath, WrapperStore

from reorder.files.chunk_files import FileWriter, make_conflict_error
from reorder.files.locations import join_key
from reorder.files.object_store import late_changes, publication
from reorder.files.object_store.event_loop import run_all, wait_for, wait_for_all, wait_for_both
from reorder.files.object_store.publication import LOCK_FORMAT, PLACEHOLDER, Lock, Plan
from reorder.files.object_store.store_client import ObjectInfo, StoreClient, Upload
from reorder.files.object_store.writers import CopyWriter, UploadWriter, WriteReport, abort_uploads
from reorder.files.owners import STAGING_IDLE_TIMEOUT, has_owner_ended, make_owner_name
from reorder.files.zarr_keys import NODE_METADATA_NAMES, STAGING_ROOT, is_foreign_entry, is_metadata_key

_MARKER_NAME = "active"
"""Is removed before the other objects of an attempt, so that its owner never publishes a part of them."""

_MANIFEST_DIRECTORY = "uploads"

_STAGING_TIMEOUT = 7 * STAGING_IDLE_TIMEOUT
"""Seconds from the beginning of a write on another host to its removal, after which it cannot commit."""


class _StagingStore(WrapperStore[Any]):
    """Writes through a client, which needs fewer round trips than the store."""

    def __init__(self, client: StoreClient) -> None:
        super().__init__(client.store)
        self._client = client

    async def set(self, key: str, value: Buffer) -> None:
        await self._client.write_object(key, value.to_bytes())


class ObjectStagingArea:
    def __init__(self, client: StoreClient) -> None:
        self._client = client
        owner_name = make_owner_name()
        self._prefix = f"{STAGING_ROOT}/{int(time.time())}-{owner_name}"
        self._marker_key = f"{self._prefix}/{_MARKER_NAME}"
        self._lock = Lock(owner_name, f"{self._prefix}/staged", LOCK_FORMAT)
        self._client_keys: Collection[str] = ()
        self._initial_versions: dict[str, str] | None = None
        self._is_applied = False
        self._unused_manifest_keys: set[str] = set()
        self.is_empty: bool | None = None
        self.target = client.get_metadata_store()
        self.staged = StorePath(_StagingStore(client), self._lock.staged_prefix)

    def get_path(self, key: str) -> str:
        return self._client.get_url(key)

    def create_writer(self, prefix: str) -> FileWriter:
        if self._client.has_uploads:
            return UploadWriter(self._client, f"{self._prefix}/{_MANIFEST_DIRECTORY}", prefix)
        return CopyWriter(self._client, self.staged.path, prefix)

    def prepare_tasks(self, replaced: Collection[str], staged_keys: Collection[str]) -> None:
        self._client_keys = staged_keys
        if self._client.has_uploads and not self.is_empty:
            # With versioning, an object that is written after an upload has begun outranks that upload.
            self._initial_versions = wait_for(self._list_replaced(replaced))

    def begin(self) -> None:
        (client := self._client).invalidate_cache()
        objects, locks, has_entries, _ = wait_for_all(
            client.list_objects(STAGING_ROOT),
            publication.read_locks(client),
            client.has_root_entries(),
            self._check_service(),
        )
        if locks:
            publication.wait_for_publication(client)
        else:
            self.is_empty = not has_entries
        for name in {key.partition("/")[0] for key in objects}:
            start_time, prefix = name.partition("-")[0], f"{STAGING_ROOT}/{name}"
            if prefix == self._prefix or not start_time.isdigit():
                continue
            if has_owner_ended(name):
                self._remove_attempt(prefix)
            elif time.time() - int(start_time) > _STAGING_TIMEOUT and any(
                key.startswith(f"{name}/") and not key.startswith(f"{name}/decision-") for key in objects
            ):
                self._remove_attempt(prefix, has_ended=False)

    async def _check_service(self) -> None:
        """Create the marker, and make the requests that releasing a lock needs."""
        client = self._client

        async def is_creation_refused() -> bool:
            try:
                await client.create_object(self._marker_key, PLACEHOLDER)
            except PermissionError:
                raise
            except OSError as error:
                return isinstance(error, FileExistsError)
            return False

        # A service that checks the condition normally refuses one of two concurrent creations.
        *refusals, _ = await run_all(
            is_creation_refused(), is_creation_refused(), client.delete_objects([f"{self._prefix}/absent"])
        )
        if any(refusals):
            return
        await client.create_or_read(self._marker_key, PLACEHOLDER)
        if await client.create_or_read(self._marker_key, b"overwritten") != PLACEHOLDER:
            raise NotImplementedError(
                f"the service of {client.get_url()} ignores conditional writes (If-None-Match), without "
                "which a write cannot be published safely"
            )

    async def prepare_publication(self) -> None:
        """The copy also shows that the service permits those of the plan."""
        await self._client.copy_object(self._marker_key, self._lock.placeholder_key)

    def publish(
        self, replaced: Collection[str], validate: Callable[[], None], task_results: Sequence[str]
    ) -> None:
        reports = [json.decode(text, type=WriteReport) for text in task_results]
        uploads = {key: upload for report in reports for key, upload in report.uploads.items()}
        used_keys = {key for report in reports for key in report.manifest_keys}
        for retry_count in count():
            self._lock = replace(self._lock, retry_count=retry_count)
            lock_and_plan = partial(self._lock_and_plan, replaced, validate, reports, uploads)
            result, has_uploads = wait_for_both(lock_and_plan, self._client.confirm_uploads(uploads))
            objects, plan = result
            if not has_uploads:
                raise self._make_staging_error()
            # An empty staged object marks a removal, and is not removed with those that the plan copies.
            keys = {
                join_key(self._prefix, name)
                for name, info in objects.items()
                if info.size == 0 or not name.startswith("staged/")
            }
            self._unused_manifest_keys = set(filter(_is_manifest_key, keys)) - used_keys
            final_keys = (keys | used_keys | {self._lock.decision_key}) - self._unused_manifest_keys
            if self._settle_publication(plan, final_keys):
                return

    def _settle_publication(self, plan: Plan, final_keys: Collection[str]) -> bool:
        """Return whether plan was applied. After an error the caller would repeat an applied append."""
        client, runner_name = self._client, make_owner_name()
        try:
            settlement = publication.settle_publication(client, self._lock, plan, runner_name, final_keys)
            self._is_applied = wait_for(settlement)
        except Exception as error:
            with suppress(Exception):
                publication.settle_for_owner(client, self._lock)
            with suppress(Exception):
                outcome = wait_for(publication.read_plan(client, self._lock))
                self._is_applied = outcome is not None and outcome.state == "applied"
            if self._is_applied:
                with suppress(Exception):
                    self._remove_attempt(self._prefix)
                return True
            error.add_note(
                f"The update of {client.get_url()} may have committed. If so, it is completed by the next "
                "reorder program that opens the store. Check the store before you repeat the write."
            )
            raise
        return self._is_applied

    def _lock_and_plan(
        self,
        replaced: Collection[str],
        validate: Callable[[], None],
        reports: Sequence[WriteReport],
        uploads: dict[str, Upload],
    ) -> tuple[dict[str, ObjectInfo], Plan]:
        """Confirm that the staged objects exist. Also return all objects of this attempt."""
        client = self._client
        while not wait_for(publication.acquire_lock(client, self._lock)):
            publication.wait_for_publication(client)
        while True:
            client.invalidate_cache()
            _, (objects, marker, old_versions, claims, announcements) = wait_for_both(
                validate,
                run_all(
                    client.list_objects(self._prefix),
                    client.read_object(self._marker_key),
                    self._list_replaced(replaced),
                    publication.read_other_claims(client, self._lock),
                    late_changes.read_announcements(client),
                ),
            )
            if not claims:
                break
            publication.wait_for_publication(client, self._lock)
        sizes = {
            name.removeprefix("staged/"): info.size
            for name, info in objects.items()
            if name.startswith("staged/")
        }
        expected_keys = {*self._client_keys, *(key for report in reports for key in report.copied)}
        if marker is None or _MARKER_NAME not in objects or expected_keys - sizes.keys():
            raise self._make_staging_error()
        if self._initial_versions not in (None, old_versions):
            raise make_conflict_error(client.get_url())
        removals = {key for key, size in sizes.items() if size == 0}
        removals.update(key for report in reports for key in report.removed)
        written = (sizes.keys() - removals) | uploads.keys()
        late_changes.wait_for_announced_changes(client, announcements, written, removals, replaced)
        removed = old_versions | wait_for(publication.read_versions(client, removals - written))
        return objects, Plan(
            invalidated=[key for key in old_versions if is_metadata_key(key) and key in written],
            removed={key: version for key, version in removed.items() if key not in written},
            copied=list(written - uploads.keys()),
            uploads=uploads,
            large_keys=[
                key for key, size in sizes.items() if (size or 0) > publication.MAX_SERVER_COPY_BYTES
            ],
        )

    def _make_staging_error(self) -> FileNotFoundError:
        return FileNotFoundError(
            f"staged objects of {self._client.get_url()} were removed during the write or are not listed, so "
            "the write was discarded"
        )

    async def _list_replaced(self, replaced: Collection[str]) -> dict[str, str]:
        """Return the version of each object. An object that the listing omitted would outlast the write."""
        client, versions = self._client, dict[str, str]()
        for prefix in replaced:
            keys = [] if self.is_empty else [join_key(prefix, name) for name in NODE_METADATA_NAMES]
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
        if self._is_applied:
            # The update is complete, and a later write removes what remains of this attempt.
            with suppress(Exception):
                wait_for(abort_uploads(client, self._unused_manifest_keys))
                wait_for(client.delete_objects(self._unused_manifest_keys))
            return
        if self._lock in wait_for(publication.read_locks(client)):
            publication.settle_for_owner(client, self._lock)
        self._remove_attempt(self._prefix)

    def _remove_attempt(self, prefix: str, has_ended: bool = True) -> None:
        """An owner reads its marker after it has acquired the lock, so one of the two sees the other.

        An abort stays while its owner may resume, because the owner could otherwise commit without the lock.
        """
        client = self._client
        wait_for(client.delete_objects([f"{prefix}/{_MARKER_NAME}"]))
        if all(lock.attempt_prefix != prefix for lock in wait_for(publication.read_locks(client))):
            names = wait_for(client.list_objects(prefix))
            keys = [join_key(prefix, name) for name in names if has_ended or not name.startswith("decision-")]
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
