"""Publishes an update by a plan that any number of clients can run, concurrently and from its beginning.

1. The writer creates the lock, validates its update, and confirms that all of it is staged.
2. It creates the decision, which holds the plan. A client that has waited too long creates an abort instead.
   Both are conditional writes, so exactly one succeeds, and a timeout costs only a retry.
3. The plan is applied. The staged update stays complete until the last step has been confirmed. Uploads can
   expire, so they come first and only create objects. If one is gone, they are undone and the plan aborts.
4. The decision is marked as applied and the staged objects are removed. Then the lock is released.

A client or a task that resumes after step 4 changes nothing: the source of each copy is gone, and an upload
completes only once. See late_changes for the requests that a service cannot refuse. Another is the deletion
of a later writer's lock, so each lock has a copy under a key that is never reused, its claim, which excludes
others too.
"""

import asyncio
import time
from collections.abc import Collection, Mapping
from contextlib import suppress
from functools import partial
from http import HTTPStatus
from itertools import groupby
from typing import Any, Literal

import xxhash
from msgspec import Struct, field, json

from reorder.files.locations import join_key
from reorder.files.object_store.bulk_requests import (
    BatchSender,
    Delegate,
    delete_batch,
    publish_batch,
    read_version_batch,
)
from reorder.files.object_store.clients import make_client
from reorder.files.object_store.event_loop import MAX_CONCURRENT_COPIES, run_all, run_concurrently, wait_for
from reorder.files.object_store.late_changes import Announcement, announce_changes
from reorder.files.object_store.store_client import StoreClient, Upload
from reorder.files.owners import LOCK_IDLE_TIMEOUT, has_owner_ended, make_owner_name
from reorder.files.zarr_keys import STAGING_ROOT, get_publication_rank, is_metadata_key

LOCK_KEY = f"{STAGING_ROOT}/plan.json"
LOCK_FORMAT = 2
MAX_SERVER_COPY_BYTES = 5 << 30
ANY_VERSION = ""
PLACEHOLDER = b"reorder is replacing this node; open the root of the store with reorder to complete that"

_CLAIM_DIRECTORY = f"{STAGING_ROOT}/claims"
_POLL_SECONDS = 0.2
_RETRY_SECONDS = (0.5, 2.0, 8.0)
_DELETE_BATCH_SIZE = 4000


class Plan(Struct):
    """The changes to the keys of the target."""

    state: Literal["committed", "applied", "aborted"] = "committed"
    invalidated: list[str] = field(default_factory=list)
    """Metadata that is unreadable from the first step until it is copied, because its array is replaced."""
    removed: dict[str, str] = field(default_factory=dict)
    """The version of each object that is removed. ANY_VERSION for a key that no listing has shown."""
    copied: list[str] = field(default_factory=list)
    uploads: dict[str, Upload] = field(default_factory=dict)
    large_keys: list[str] = field(default_factory=list)
    """Those in copied that exceed MAX_SERVER_COPY_BYTES, and so may pass through the client."""
    digests: dict[str, str] = field(default_factory=dict)
    """Of some in copied. One shows that its copy is complete, after the staged object has been removed."""
    parents: list[str] = field(default_factory=list)
    """Those in copied that create an empty group above a new array, and so need not follow that array."""
    overwritten: dict[str, str | None] = field(default_factory=dict)
    """For each key in copied and uploads, its version at the commit. None if it was absent."""
    verifies_uploads: bool = False
    """For an existing store. With versioning, a deletion after an upload has begun hides its object."""

    def select_revocable_keys(self) -> set[str]:
        """Return the keys of the first step: new objects that can be recognized, and so deleted again."""
        keys = set(self.uploads)
        if not (self.invalidated or self.removed):
            keys.update(key for key in self.digests if not is_metadata_key(key) or key in self.parents)
        return {key for key in keys if self.overwritten.get(key, ANY_VERSION) is None}


def compute_digest(data: bytes) -> str:
    return xxhash.xxh3_128_hexdigest(data)


class Lock(Struct, omit_defaults=True):
    owner_name: str
    staged_prefix: str
    format: int
    retry_count: int = 0
    steps: dict[str, list[str]] = field(default_factory=dict)
    """In format 1, the lock also held the plan."""

    @property
    def attempt_prefix(self) -> str:
        return self.staged_prefix.rpartition("/")[0]

    @property
    def decision_key(self) -> str:
        return f"{self.attempt_prefix}/decision-{self.retry_count}.json"

    @property
    def claim_key(self) -> str:
        return f"{_CLAIM_DIRECTORY}/{self.attempt_prefix.rpartition('/')[2]}-{self.retry_count}"

    @property
    def placeholder_key(self) -> str:
        """The object that is copied over invalidated metadata."""
        return f"{self.attempt_prefix}/placeholder"


async def read_other_claims(client: StoreClient, own_lock: Lock | None) -> list[Lock]:
    keys = {f"{_CLAIM_DIRECTORY}/{name}" for name in await client.list_objects(_CLAIM_DIRECTORY)}
    keys.discard(own_lock.claim_key if own_lock else "")
    contents = await asyncio.gather(*map(client.read_object, sorted(keys)))
    return [lock for data in contents if (lock := _decode_lock(client, data))]


async def read_locks(client: StoreClient) -> list[Lock]:
    """Return the lock and the claims, which are normally equal."""

    async def read_permitted_claims() -> list[Lock]:
        with suppress(PermissionError):
            return await read_other_claims(client, None)
        return []

    data, claims = await asyncio.gather(client.read_object(LOCK_KEY), read_permitted_claims())
    return [lock for lock in (_decode_lock(client, data), *claims) if lock is not None]


def _decode_lock(client: StoreClient, data: bytes | None) -> Lock | None:
    lock = json.decode(data, type=Lock) if data else None
    if lock is not None and lock.format > LOCK_FORMAT:
        raise OSError(
            f"{client.get_url(LOCK_KEY)} has format={lock.format}, expected at most {LOCK_FORMAT}; "
            "upgrade reorder"
        )
    return lock


async def acquire_lock(client: StoreClient, lock: Lock) -> bool:
    """After True, the caller must also find no other claim."""
    data = json.encode(lock)
    holder, _ = await run_all(
        client.create_or_read(LOCK_KEY, data), client.write_object(lock.claim_key, data)
    )
    if holder != data:
        await client.delete_objects([lock.claim_key])
    return bool(holder == data)


async def _delegate_nothing(send_requests: BatchSender, arguments: Mapping[str, Any]) -> dict[str, Any]:
    return {}


async def settle_publication(
    client: StoreClient,
    lock: Lock,
    proposal: Plan,
    runner_name: str,
    final_keys: Collection[str] = (),
    delegate: Delegate = _delegate_nothing,
) -> bool:
    """Propose a decision, apply the one that wins, and release lock. Return whether an update was applied.

    runner_name is a new owner name of the calling thread. Only the owner of lock passes final_keys, which are
    removed with the lock of an applied update.
    """
    decision = await client.create_or_read(lock.decision_key, data := json.encode(proposal))
    plan = proposal if decision == data else json.decode(decision, type=Plan)
    if lock.steps and lock not in await read_locks(client):
        # Any client may commit a plan of format 1, also after it has been applied and removed.
        return False
    run = _PlanRun(client, lock, plan, runner_name, delegate)
    if plan.state == "committed":
        plan = await run.apply_plan(is_recovery=not final_keys)
    if plan.state == "aborted" or not final_keys:
        await run.release_lock()
    else:
        # The update is complete, and the next client that finds the lock releases it.
        for _ in range(2):
            with suppress(Exception):
                await run.release_lock(final_keys)
                break
    return plan.state != "aborted"


async def read_plan(client: StoreClient, lock: Lock) -> Plan | None:
    data = await client.read_object(lock.decision_key)
    return None if data is None else json.decode(data, type=Plan)


class _AlreadySettledError(Exception):
    """Another client has applied the whole plan, or has revoked it."""

    def __init__(self, is_revoked: bool) -> None:
        self.is_revoked = is_revoked


class _LostStagingError(Exception):
    """The upload or the staged object of a key no longer exists."""

    def __init__(self, key: str) -> None:
        self.key = key


class _PlanRun:
    def __init__(
        self, client: StoreClient, lock: Lock, plan: Plan, runner_name: str, delegate: Delegate
    ) -> None:
        self._client = client
        self._delegate = delegate
        self._lock = lock
        self._plan = plan
        self._runner_name = runner_name
        self._announcement_keys: list[str] = []
        self._stored_lock: tuple[bytes | None, str | None] | None = None
        """The result of _remove_staged_objects, if that has succeeded."""

    async def _delegate_deletions(self, keys: list[str]) -> list[str]:
        """Return the keys that remain. All must be below the prefix of the attempt."""
        deleted_keys = await self._delegate(partial(delete_batch, self._client), dict.fromkeys(keys))
        return [key for key in keys if key not in deleted_keys]

    async def _remove_staged_objects(self) -> tuple[bytes | None, str | None]:
        """Return the contents and the version of LOCK_KEY."""
        client, lock, plan = self._client, self._lock, self._plan
        names = await client.list_objects(lock.staged_prefix) if plan.state == "applied" else plan.copied
        keys = await self._delegate_deletions([join_key(lock.staged_prefix, name) for name in names])
        keys += self._announcement_keys
        _, (data, version) = await run_all(
            client.delete_objects(keys), client.read_with_version(LOCK_KEY, None)
        )
        return data, version

    async def release_lock(self, final_keys: Collection[str] = ()) -> None:
        client, lock = self._client, self._lock
        stored_lock, self._stored_lock = self._stored_lock, None
        if final_keys:
            other_keys = await self._delegate_deletions(
                [key for key in final_keys if key != lock.decision_key]
            )
            final_keys = [*other_keys, lock.decision_key]
        data, version = stored_lock or await self._remove_staged_objects()
        requests = [client.delete_objects([lock.claim_key, *final_keys])]
        if _decode_lock(client, data) == lock:
            requests.append(
                client.delete_objects([LOCK_KEY])
                if version is None
                else client.delete_versions({LOCK_KEY: version})
            )
        await run_all(*requests)

    async def _announce_changes(self, deleted: list[str], copied: list[str]) -> None:
        client = self._client
        announcement = Announcement([] if client.has_unique_versions else deleted, copied)
        if announcement.deleted or announcement.copied:
            self._announcement_keys = [await announce_changes(client, self._runner_name, announcement)]
        if announcement.copied:
            await self._check_committed()

    async def apply_plan(self, is_recovery: bool) -> Plan:
        """Return the plan, or an aborted one if it was revoked."""
        if self._plan.uploads and not self._client.has_uploads:
            raise OSError(
                f"an update of {self._client.get_url()} through s3fs is unfinished, and this store cannot "
                "complete its uploads; open it once by its s3:// URL"
            )
        try:
            try:
                await self._run_steps(is_recovery)
                return self._plan
            except _LostStagingError as error:
                await self._revoke_plan(error.key)
                return Plan("aborted")
        except _AlreadySettledError as error:
            return Plan("aborted") if error.is_revoked else self._plan
        except BaseException:
            # This run sends no further request.
            with suppress(Exception):
                await self._client.delete_objects(self._announcement_keys)
            raise

    async def _is_published(self, key: str) -> bool:
        """Return whether key has its new contents."""
        client, plan, staged_key = self._client, self._plan, join_key(self._lock.staged_prefix, key)
        with suppress(FileNotFoundError):
            if key in plan.uploads:
                return await client.is_upload_completed(key, plan.uploads[key])
            if key in plan.digests:
                return await self._has_planned_contents(key)
            # On S3 a copy normally has the ETag of its source, which saves two downloads.
            if client.has_uploads and await client.read_version(key) == await client.read_version(staged_key):
                return True
            data = await client.read_object(key)
            return data is not None and data == await client.read_object(staged_key)
        return False

    async def _check_destination(self, key: str) -> None:
        """Raise unless key is as it was at the commit, or as a step of the plan has left it."""
        client, plan = self._client, self._plan
        if (await read_versions(client, [key])).get(key) == plan.overwritten[key]:
            return
        # Another client may replace the placeholder between these two reads, but never the reverse.
        if key in plan.invalidated and await client.read_object(key) == PLACEHOLDER:
            return
        if not await self._is_published(key):
            await self._check_committed()
            raise self._make_blocked_error(f"another program has changed {key} since")

    def _make_blocked_error(self, cause: str) -> OSError:
        return OSError(
            f"an interrupted update of {self._client.get_url()} cannot be completed, because {cause}. The "
            "store may hold a part of that update. To use it as it is, or to write it again, remove "
            f"everything below {self._client.get_url(STAGING_ROOT)}"
        )

    async def _check_staged(self, keys: Collection[str]) -> None:
        """Raise _LostStagingError unless each of keys can be published, or has been."""
        client, plan, prefix = self._client, self._plan, self._lock.staged_prefix
        uploads = {key: plan.uploads[key] for key in keys if key in plan.uploads}
        listed_keys = await client.list_objects(prefix)

        async def is_staged(key: str) -> bool:
            if key in uploads:
                return await client.confirm_uploads({key: uploads[key]})
            return bool(await read_versions(client, [join_key(prefix, key)]))

        async def check_key(key: str) -> None:
            for delay in (0.0, *_RETRY_SECONDS):
                await asyncio.sleep(delay)
                if await self._is_published(key) or await is_staged(key):
                    return
                await self._check_committed()
            raise _LostStagingError(key)

        confirmed_keys = uploads if await client.confirm_uploads(uploads) else {}
        await run_concurrently(check_key, set(keys).difference(listed_keys, confirmed_keys))

    async def _run_steps(self, is_recovery: bool) -> None:
        client, plan = self._client, self._plan
        first_keys = plan.select_revocable_keys()
        later_keys = [key for key in (*plan.copied, *plan.uploads) if key not in first_keys]
        if is_recovery:
            await run_concurrently(self._check_destination, plan.overwritten)
            await self._check_staged(later_keys)
        await self._announce_changes(
            list(plan.removed), plan.large_keys if client.has_server_copies else plan.copied
        )
        await self._publish_keys(first_keys)
        if plan.verifies_uploads:
            uploaded_keys = first_keys.intersection(plan.uploads)
            if hidden_keys := uploaded_keys.difference(
                await read_versions(client, uploaded_keys, self._delegate)
            ):
                raise _LostStagingError(min(hidden_keys))
        for keys in _group_by_rank(plan.invalidated, reverse=True):
            await run_concurrently(self._invalidate_key, keys, MAX_CONCURRENT_COPIES)
        if plan.invalidated:
            await client.delete_objects([self._lock.placeholder_key])
        for keys in _group_by_rank(list(filter(is_metadata_key, plan.removed)), reverse=True):
            await self._remove_keys(keys)
        await self._remove_keys([key for key in plan.removed if not is_metadata_key(key)])
        for keys in _group_by_rank(later_keys, unordered=plan.parents):
            await self._publish_keys(keys)
        await run_all(
            client.write_object(self._lock.decision_key, json.encode(Plan("applied"))),
            self._remove_verifiable_objects(),
        )

    async def _publish_keys(self, keys: Collection[str]) -> None:
        plan, sources = self._plan, dict[str, Upload | str]()
        large_keys = set(plan.large_keys)
        for key in keys:
            if key in plan.uploads:
                sources[key] = plan.uploads[key]
            elif self._client.has_server_copies and key not in large_keys:  # No other copy can be revoked.
                sources[key] = join_key(self._lock.staged_prefix, key)
        published_keys = await self._delegate(partial(publish_batch, self._client), sources)
        keys = [key for key in keys if key not in published_keys]
        uploads = {key: plan.uploads[key] for key in keys if key in plan.uploads}
        await run_all(
            self._client.complete_uploads(uploads, self._publish_key),
            run_concurrently(
                self._publish_key, [key for key in keys if key not in uploads], MAX_CONCURRENT_COPIES
            ),
        )

    async def _revoke_plan(self, lost_key: str) -> None:
        """Undo the first step and abort the plan, or raise if a later step has begun. Can be repeated."""
        client, lock, plan = self._client, self._lock, self._plan
        first_keys = plan.select_revocable_keys()
        # Plans of early releases lack overwritten, and can then never be shown to be untouched.
        old_versions = {key: plan.overwritten.get(key, ANY_VERSION) for key in (*plan.copied, *plan.uploads)}
        old_versions |= {key: version for key, version in plan.removed.items() if version != ANY_VERSION}

        async def check_untouched() -> None:
            versions = await read_versions(client, keys := old_versions.keys() - first_keys)
            await self._check_committed()
            if any(versions.get(key) != old_versions[key] for key in keys):
                raise self._make_blocked_error(f"the staged form of {lost_key} has expired or was removed")

        created_versions: dict[str, str] = {}

        async def record_creation(key: str) -> None:
            if (version := await read_versions(client, [key])) and await self._is_published(key):
                created_versions.update(version)

        await check_untouched()
        await self._announce_changes(list(first_keys), [])
        # From here on, no other client can advance the plan.
        staged_keys = [join_key(lock.staged_prefix, key) for key in plan.copied]
        await client.delete_objects([lock.placeholder_key, *staged_keys])
        await run_concurrently(lambda key: client.abort_upload(key, plan.uploads[key]), plan.uploads)
        await run_concurrently(record_creation, first_keys, MAX_CONCURRENT_COPIES)
        await check_untouched()
        await client.delete_versions(created_versions)
        await client.write_object(lock.decision_key, json.encode(Plan("aborted")))

    async def _remove_verifiable_objects(self) -> None:
        """If every copy has a digest, a client that repeats the plan needs no staged object any more."""
        if self._plan.digests.keys() >= set(self._plan.copied):
            # After an error, release_lock repeats the requests.
            with suppress(Exception):
                self._stored_lock = await self._remove_staged_objects()

    async def _has_planned_contents(self, key: str) -> bool:
        data = await self._client.read_object(key) if key in self._plan.digests else None
        return data is not None and compute_digest(data) == self._plan.digests[key]

    async def _check_committed(self) -> None:
        plan = await read_plan(self._client, self._lock)
        if plan is None or plan.state != "committed":
            raise _AlreadySettledError(is_revoked=plan is not None and plan.state == "aborted")

    async def _invalidate_key(self, key: str) -> None:
        # The placeholder is absent once any client has finished this step.
        with suppress(FileNotFoundError):
            await self._client.copy_object(self._lock.placeholder_key, key)

    async def _remove_keys(self, keys: list[str]) -> None:
        for start in range(0, len(keys), _DELETE_BATCH_SIZE):
            await self._check_committed()
            batch = keys[start : start + _DELETE_BATCH_SIZE]
            await self._client.delete_versions({key: self._plan.removed[key] for key in batch})

    async def _publish_key(self, key: str) -> None:
        client = self._client
        # An upload that another client is completing may be gone before its object appears.
        for delay in (*_RETRY_SECONDS, 0.0):
            try:
                if key in self._plan.uploads:
                    await client.complete_upload(key, self._plan.uploads[key])
                else:
                    await client.copy_object(join_key(self._lock.staged_prefix, key), key)
                return
            except OSError as error:
                await self._check_committed()
                if not isinstance(error, FileNotFoundError):
                    raise
            if await self._has_planned_contents(key):
                return
            await asyncio.sleep(delay)
        raise _LostStagingError(key)


def _group_by_rank(
    keys: Collection[str], reverse: bool = False, unordered: Collection[str] = ()
) -> list[list[str]]:
    """All chunks form one group with the keys in unordered."""

    def get_rank(key: str) -> tuple[bool, int, bool]:
        return (
            get_publication_rank(key) if is_metadata_key(key) and key not in unordered else (False, 0, False)
        )

    return [list(group) for _, group in groupby(sorted(keys, key=get_rank, reverse=reverse), get_rank)]


async def read_versions(
    client: StoreClient, keys: Collection[str], delegate: Delegate = _delegate_nothing
) -> dict[str, str]:
    """Omit the keys that are absent."""
    versions = await delegate(partial(read_version_batch, client), dict.fromkeys(keys))
    await read_version_batch(client, [key for key in keys if key not in versions], versions)
    return {key: version for key, version in versions.items() if version is not None}


async def _convert_steps(client: StoreClient, steps: Mapping[str, list[str]]) -> Plan:
    """Return the proposal for a lock with steps. Only one of format 1 that had committed has any."""
    if not any(steps.values()):
        return Plan("aborted")
    removed = {*steps["removed_metadata"], *steps["removed_chunks"]}.difference(steps["copied"])
    return Plan(removed=await read_versions(client, removed), copied=steps["copied"])


def settle_for_owner(client: StoreClient, lock: Lock) -> None:
    """Complete the update of lock if it has committed, and abort it otherwise."""
    proposal = wait_for(_convert_steps(client, lock.steps))
    wait_for(settle_publication(client, lock, proposal, make_owner_name()))


async def is_publishing(client: StoreClient) -> bool:
    try:
        return client.is_writable_by_tasks and bool(await read_locks(client))
    except Exception as error:
        # adlfs passes on the errors of Azure's library.
        if isinstance(error, PermissionError) or getattr(error, "status_code", None) == HTTPStatus.FORBIDDEN:
            return False
        raise


def wait_for_publication(client: StoreClient, own_lock: Lock | None = None) -> None:
    """Return once no other update is being published. Settle one whose owner has ended or takes too long."""
    awaited_lock, deadline = None, 0.0
    while client.is_writable_by_tasks:
        try:
            lock = next((lock for lock in wait_for(read_locks(client)) if lock != own_lock), None)
        except PermissionError:
            # S3 answers so for an absent object if listing is not permitted.
            return
        client.invalidate_cache()
        if lock is None:
            return
        if lock != awaited_lock:
            awaited_lock, deadline = lock, time.monotonic() + LOCK_IDLE_TIMEOUT * 2**lock.retry_count
        if not has_owner_ended(lock.owner_name) and time.monotonic() < deadline:
            time.sleep(_POLL_SECONDS)
            continue
        try:
            settle_for_owner(make_client(client.store.with_read_only(False)), lock)
        except PermissionError as error:
            plan = wait_for(read_plan(client, lock))
            if not any(lock.steps.values()) and (plan is None or plan.state != "committed"):
                return
            error.add_note(
                f"An update of {client.get_url()} was interrupted. Open the store once with credentials that "
                "can write and delete, which completes the update."
            )
            raise
