"""Stages an update of an object store that tasks can write. See zarr_transaction.StagingArea."""

import asyncio
import time
from collections import deque
from collections.abc import (
    Awaitable,
    Callable,
    Collection,
    Coroutine,
    Hashable,
    Iterable,
    Iterator,
    Mapping,
    Sequence,
)
from contextlib import suppress
from functools import partial
from itertools import count
from typing import Any, TypeVar

from msgspec.structs import replace
from zarr.core.buffer import Buffer
from zarr.storage import StorePath, WrapperStore

from reorder.driver.frontend.session import Session, get_session
from reorder.errors import ClusterError, WriteConflictError
from reorder.files.chunk_files import FileWriter, add_commit_note, check_versions, make_conflict_error
from reorder.files.locations import join_key
from reorder.files.object_store import late_changes, publication, request_tasks
from reorder.files.object_store.bulk_requests import BatchSender
from reorder.files.object_store.event_loop import (
    WaitingThread,
    run_all,
    run_concurrently,
    wait_for,
    wait_for_all,
    wait_for_both,
)
from reorder.files.object_store.key_ranges import split_names
from reorder.files.object_store.nested_locks import (
    list_inner_clients,
    list_outer_clients,
    select_publishing,
    wait_for_each_publication,
)
from reorder.files.object_store.publication import LOCK_FORMAT, PLACEHOLDER, Lock, Plan
from reorder.files.object_store.snapshots import PrefetchedListing
from reorder.files.object_store.store_client import ObjectInfo, StoreClient, Upload
from reorder.files.object_store.writers import (
    CopyWriter,
    UploadWriter,
    WriteReport,
    abort_uploads,
    merge_reports,
)
from reorder.files.owners import STAGING_IDLE_TIMEOUT, has_owner_ended, make_owner_name
from reorder.files.zarr_keys import (
    NODE_METADATA_NAMES,
    STAGING_ROOT,
    is_at_or_below,
    is_foreign_entry,
    is_metadata_key,
)
from reorder.primitives.contexts import contextmanager

Result = TypeVar("Result")

_MARKER_NAME = "active"
"""Is removed before the other objects of an attempt, so that its owner never publishes a part of them."""

_MANIFEST_DIRECTORY = "uploads"

_STAGING_TIMEOUT = 7 * STAGING_IDLE_TIMEOUT
"""Seconds from the beginning of a write on another host to its removal, after which it cannot commit."""

_CONFIRMATION_DELAY_SECONDS = 0.01
"""Lets the requests for the lock be sent first, because signing one for each upload blocks the event loop."""

_checked_services: deque[Hashable] = deque(maxlen=16)
"""The service keys of the last buckets that were found to check conditional writes."""


class OutrankedUploadError(WriteConflictError):
    """A key was created after its upload began, so S3 may ignore that upload. publish may be called again."""


class InterruptedCompletionError(FileNotFoundError):
    """Tasks have sent the completions of a plan, which was undone. The whole write can be repeated.

    MinIO loses the parts of an upload if the connection closes during its completion, as at a node's crash.
    """


class _StagingStore(WrapperStore[Any]):
    """Writes through a client, which needs fewer round trips than the store."""

    def __init__(self, client: StoreClient) -> None:
        super().__init__(client.store)
        self._client = client
        self.digests: dict[str, str] = {}
        """Of the last value that was written to each key."""

    async def set(self, key: str, value: Buffer) -> None:
        await self._client.write_object(key, data := value.to_bytes())
        self.digests[key] = publication.compute_digest(data)


def _get_epoch() -> int | None:
    with suppress(ClusterError):
        return view.epoch if (view := get_session().channel.view) else None
    return None


class ObjectStagingArea:
    def __init__(self, client: StoreClient) -> None:
        self._client = client
        owner_name = make_owner_name()
        self._prefix = f"{STAGING_ROOT}/{int(time.time())}-{owner_name}"
        self._marker_key = f"{self._prefix}/{_MARKER_NAME}"
        self._lock = Lock(owner_name, f"{self._prefix}/staged", LOCK_FORMAT)
        self._client_keys: Collection[str] = ()
        self.initial_versions: dict[str, str] = {}
        """Of the objects below the replaced prefixes."""
        self.replaced_keys: Collection[str] = ()
        """If may_hide_old_objects, set before publish: all keys that the replaced nodes can have."""
        self.session: Session | None = None
        """If set before publish, its tasks send the requests of a large plan."""
        self._parent_keys: list[str] = []
        self._is_applied = self._has_delegated_uploads = False
        self._start_time = time.monotonic()
        self._retry_counts = count()
        self._unused_manifest_keys: set[str] = set()
        self._other_uploads: dict[str, str] = {}
        """By id, the key of each upload that the plan does not complete, although it writes that key."""
        self._initial_epoch = _get_epoch()
        self._outer_clients = list_outer_clients(client)
        self.node_paths: Collection[str] = ()
        self.is_empty: bool | None = None
        self.target = client.get_metadata_store()
        self._staging_store = _StagingStore(client)
        self.staged = StorePath(self._staging_store, self._lock.staged_prefix)
        self.initial_values: dict[str, bytes | None] = {}
        """Like initial_names, which is by prefix, what begin has read of a target that had no lock."""
        self.initial_names: dict[str, list[str]] = {}
        self._initial_listings: dict[str, PrefetchedListing] = {}

    def get_path(self, key: str) -> str:
        return self._client.get_url(key)

    @property
    def may_hide_old_objects(self) -> bool:
        return bool(self.initial_versions) and not self._client.has_exact_listings

    async def record_versions(self, prefix: str) -> None:
        listing = self._initial_listings.get(prefix)
        if listing is not None and (objects := await asyncio.to_thread(listing.wait_for_objects)) is not None:
            keys = [join_key(prefix, name) for name in NODE_METADATA_NAMES]
            metadata_keys = [key for key in keys if self.initial_values[key] is not None]
            versions = self._get_listed_versions(prefix, objects, metadata_keys)
        else:
            _, versions = await self._list_replaced(prefix)
        self.initial_versions = versions | self.initial_versions

    def create_writer(self, prefix: str) -> FileWriter:
        if self._client.stages_uploads and not self.initial_versions:
            manifest_prefix = f"{self._prefix}/{_MANIFEST_DIRECTORY}"
            return UploadWriter(self._client, manifest_prefix, self.staged.path, prefix)
        return CopyWriter(self._client, self.staged.path, prefix)

    def prepare_tasks(self, replaced: Collection[str], staged_keys: Collection[str]) -> None:
        self._client_keys = staged_keys

    def begin(self, array_path: str | None) -> None:
        """See zarr_transaction.begin_transaction for array_path."""
        (client := self._client).invalidate_cache()
        prefixes, parts = list({"", array_path or ""}), array_path.split("/") if array_path else []
        self._parent_keys = ["/".join([*parts[:length], "zarr.json"]) for length in range(len(parts))]
        # The first is among the contents of the root.
        parent_keys = self._parent_keys[1:]
        if array_path is not None:
            self._initial_listings[array_path] = PrefetchedListing(client, array_path)
        _, objects, locks, publishing_clients, nodes, parent_documents = wait_for_all(
            self._check_service(),
            client.list_objects(STAGING_ROOT),
            publication.read_locks(client),
            select_publishing(self._outer_clients),
            run_all(*map(client.read_node_contents, prefixes)),
            run_all(*map(client.read_object, parent_keys)),
        )
        if locks or publishing_clients:
            self._discard_listings()
            wait_for_each_publication(publishing_clients)
            publication.wait_for_publication(client)
        else:
            self.is_empty = not any(node.has_entries for node in nodes)
            self.initial_values.update(zip(parent_keys, parent_documents, strict=True))
            for prefix, node in zip(prefixes, nodes, strict=True):
                self.initial_values.update(node.documents)
                self.initial_names[prefix] = node.names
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

    def _discard_listings(self) -> None:
        for listing in self._initial_listings.values():
            listing.discard_objects()

    async def _check_service(self) -> None:
        """Create the marker, and make the requests that releasing a lock needs."""
        client, service_key = self._client, self._client.get_service_key()
        creation: Awaitable[object]
        if service_key is not None and service_key in _checked_services:
            creation = client.create_or_read(self._marker_key, PLACEHOLDER)
        else:
            creation = self._check_conditional_writes()
        await run_all(creation, client.delete_objects([f"{self._prefix}/absent"]))
        if service_key is not None and service_key not in _checked_services:
            _checked_services.append(service_key)

    async def _check_conditional_writes(self) -> None:
        """Create the marker, and raise if the service overwrites it despite the condition.

        The creations are sequential, because SeaweedFS delays concurrent writes of one key by seconds.
        """
        client = self._client
        await client.create_or_read(self._marker_key, PLACEHOLDER)
        try:
            await client.create_object(self._marker_key, b"overwritten")
        except FileExistsError:
            return
        except OSError:
            pass  # The next request repeats it, and retries after an error.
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
        report = merge_reports(task_results)
        uploads, used_keys = report.uploads, set(report.manifest_keys)
        for retry_count in self._retry_counts:
            self._lock = replace(self._lock, retry_count=retry_count)
            lock_and_plan = partial(self._lock_and_plan, replaced, validate, report)
            result, has_uploads = wait_for_both(lock_and_plan, self._confirm_uploads(uploads, retry_count))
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
            if self.session and plan.uploads and len(plan.overwritten) >= request_tasks.MIN_KEY_COUNT:
                self._has_delegated_uploads = True
            wait_for_each_publication(self._outer_clients)

    async def _confirm_uploads(self, uploads: dict[str, Upload], retry_count: int) -> bool:
        """A plan that has lost an upload is undone, and until then no reader sees a new store."""
        is_large = len(uploads) >= request_tasks.MIN_KEY_COUNT
        if is_large and self.is_empty and not retry_count and _get_epoch() == self._initial_epoch:
            return True
        await asyncio.sleep(_CONFIRMATION_DELAY_SECONDS)
        return await self._client.confirm_uploads(uploads, self._other_uploads)

    async def _abort_orphaned_uploads(self) -> None:
        """Abort the uploads whose ids died with a task, unless they may belong to another attempt.

        An attempt has a staged object from before its first upload until after its last completion.
        """
        if not self._other_uploads:
            return
        clients = [self._client, *self._outer_clients, *list_inner_clients(self._client, self.node_paths)]
        if not any(await run_all(*(client.list_objects(STAGING_ROOT) for client in clients))):
            await run_concurrently(
                lambda item: self._client.abort_upload(item[1], Upload(item[0], "")),
                self._other_uploads.items(),
            )

    def _wait_with_tasks(
        self, send_requests: Callable[..., Coroutine[Any, Any, Result]], key_count: int
    ) -> Result:
        """send_requests accepts a Delegate, whose launches must be made in this thread."""
        if key_count < request_tasks.MIN_KEY_COUNT:
            return wait_for(send_requests())
        thread = WaitingThread()

        async def delegate(send_batch: BatchSender, arguments: Mapping[str, Any]) -> dict[str, Any]:
            return await thread.call_function(
                partial(request_tasks.send_in_tasks, self.session, send_batch, arguments)
            )

        return thread.wait_for(send_requests(delegate))

    def _settle_publication(self, plan: Plan, final_keys: Collection[str]) -> bool:
        """Return whether plan was applied. After an error the caller would repeat an applied append."""
        client, runner_name = self._client, make_owner_name()
        try:
            settlement = partial(
                publication.settle_publication, client, self._lock, plan, runner_name, final_keys
            )
            self._is_applied = self._wait_with_tasks(settlement, len(plan.overwritten))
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
            add_commit_note(error, client.get_url())
            raise
        except BaseException as error:
            add_commit_note(error, client.get_url())
            raise
        return self._is_applied

    def _lock_and_plan(
        self,
        replaced: Collection[str],
        validate: Callable[[], None],
        report: WriteReport,
    ) -> tuple[dict[str, ObjectInfo], Plan]:
        """Confirm that the staged objects exist. Also return all objects of this attempt."""
        client, uploads = self._client, report.uploads
        while not wait_for(publication.acquire_lock(client, self._lock)):
            publication.wait_for_publication(client)
        # Each writer takes its lock before it looks for the other's, and the inner one yields.
        other_clients = [*self._outer_clients, *list_inner_clients(client, self.node_paths)]
        for other_client in wait_for(select_publishing(other_clients)):
            if other_client in self._outer_clients:
                return {}, Plan("aborted")
            publication.wait_for_publication(other_client)
        expected_keys = {*self._client_keys, *report.copied}
        own_keys = [join_key(self.staged.path, key) for key in expected_keys]
        own_keys += report.manifest_keys
        while True:
            client.invalidate_cache()
            _, ((objects, old_versions), marker, claims, announcements) = wait_for_both(
                validate,
                run_all(
                    self._list_objects(replaced, own_keys),
                    client.read_object(self._marker_key),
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
        if marker is None or _MARKER_NAME not in objects or expected_keys - sizes.keys():
            raise self._make_staging_error()
        # A listing may omit an object that still exists.
        old_versions |= wait_for(
            publication.read_versions(client, self.initial_versions.keys() - old_versions)
        )
        check_versions(self.initial_versions, old_versions, client.get_url)
        removals = {key for key, size in sizes.items() if size == 0}
        removals.update(report.removed)
        written = (sizes.keys() - removals) | uploads.keys()
        late_changes.wait_for_announced_changes(client, announcements, written, removals, replaced)
        unlisted_keys = [
            key for key in removals | written if not any(is_at_or_below(key, prefix) for prefix in replaced)
        ]
        versions = old_versions | self._wait_with_tasks(
            partial(publication.read_versions, client, unlisted_keys), len(unlisted_keys)
        )
        if created_keys := uploads.keys() & versions:
            publication.settle_for_owner(client, self._lock)
            raise OutrankedUploadError(*make_conflict_error(client.get_url(min(created_keys))).args)
        removable_versions = dict.fromkeys(self.replaced_keys, publication.ANY_VERSION) | versions
        copied, digests = list(written - uploads.keys()), self._staging_store.digests
        staged_keys = {key: join_key(self.staged.path, key) for key in copied}
        return objects, Plan(
            invalidated=[key for key in old_versions if is_metadata_key(key) and key in written],
            removed={key: version for key, version in removable_versions.items() if key not in written},
            overwritten={key: versions.get(key) for key in written},
            copied=copied,
            digests={key: digests[name] for key, name in staged_keys.items() if name in digests},
            uploads=uploads,
            verifies_uploads=not self.is_empty,
            parents=[key for key in self._parent_keys if key in written],
            large_keys=[
                key for key, size in sizes.items() if (size or 0) > publication.MAX_SERVER_COPY_BYTES
            ],
        )

    def _make_staging_error(self) -> FileNotFoundError:
        # After a day an upload may have expired, which would recur.
        is_interrupted = (
            self._has_delegated_uploads and time.monotonic() - self._start_time < STAGING_IDLE_TIMEOUT
        )
        return (InterruptedCompletionError if is_interrupted else FileNotFoundError)(
            f"staged objects of {self._client.get_url()} were removed during the write or are not listed, so "
            "the write was discarded"
        )

    async def _list_objects(
        self, replaced: Collection[str], own_keys: Collection[str]
    ) -> tuple[dict[str, ObjectInfo], dict[str, str]]:
        """Return the objects of this attempt, and the version of each replaced one."""
        versions: dict[str, str] = {}

        async def list_replaced() -> None:
            for prefix in replaced:
                versions.update((await self._list_replaced(prefix))[1])

        if "" not in replaced:
            names = _select_names(own_keys, self._prefix)
            listing = self._client.list_key_ranges(self._prefix, split_names(names))
            return (await run_all(listing, list_replaced()))[0], versions
        objects, versions = await self._list_replaced("", own_keys)
        return {
            name: objects[f"{self._prefix}/{name}"] for name in _select_names(objects, self._prefix)
        }, versions

    async def _list_replaced(
        self, prefix: str, own_keys: Collection[str] = ()
    ) -> tuple[dict[str, ObjectInfo], dict[str, str]]:
        """Return the listing, and the versions by key. An object that it omits would outlast the write."""
        keys = [] if self.is_empty else [join_key(prefix, name) for name in NODE_METADATA_NAMES]
        key_ranges = split_names(_select_names([*self.initial_versions, *own_keys], prefix))
        objects, metadata = await asyncio.gather(
            self._client.list_key_ranges(prefix, key_ranges), publication.read_versions(self._client, keys)
        )
        return objects, self._get_listed_versions(prefix, objects, metadata)

    def _get_listed_versions(
        self, prefix: str, objects: dict[str, ObjectInfo], metadata_keys: Collection[str]
    ) -> dict[str, str]:
        """objects is the listing of prefix, and metadata_keys were found there by other requests."""
        if metadata_keys and objects.keys().isdisjoint(NODE_METADATA_NAMES):
            raise OSError(
                f"the listing of {self._client.get_url(prefix)} omits {min(metadata_keys)}, which exists"
            )
        versions = ((join_key(prefix, name), info.version) for name, info in objects.items())
        return {key: version for key, version in versions if not is_foreign_entry(key)}

    def close(self) -> None:
        """Settle a publication that was interrupted, and remove the objects of this attempt."""
        (client := self._client).invalidate_cache()
        self._discard_listings()
        if self._is_applied:
            # The update is complete, and a later write removes what remains of this attempt.
            with suppress(Exception):
                wait_for(abort_uploads(client, self._unused_manifest_keys))
                wait_for(client.delete_objects(self._unused_manifest_keys))
                # Unless a node may have died during this write, they are likely to be another tool's.
                if _get_epoch() != self._initial_epoch:
                    wait_for(self._abort_orphaned_uploads())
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


def _select_names(keys: Iterable[str], prefix: str) -> list[str]:
    """Return the keys below prefix, relative to it."""
    root = prefix and f"{prefix}/"
    return [key[len(root) :] for key in keys if key.startswith(root)]


def _is_manifest_key(key: str) -> bool:
    return key.split("/")[2] == _MANIFEST_DIRECTORY


@contextmanager
def begin_object_staging(client: StoreClient, array_path: str | None) -> Iterator[ObjectStagingArea]:
    area = ObjectStagingArea(client)
    try:
        area.begin(array_path)
        yield area
    except BaseException:
        # The first error says whether the update may have committed. A later write removes this attempt.
        with suppress(Exception):
            area.close()
        raise
    area.close()
