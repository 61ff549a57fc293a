"""Publishes staged objects by a plan that any client can run again from its beginning.

The plan is an object in the store, and is also the lock that excludes other publications. The staged objects
outlive it. A store that is being replaced has no metadata between the first step and the last.
"""

import asyncio
import time
from collections.abc import Collection, Mapping, Sequence
from itertools import groupby

from msgspec import Struct, field, json

from reorder.files.locations import join_key
from reorder.files.object_store.clients import make_client
from reorder.files.object_store.event_loop import MAX_CONCURRENT_COPIES, run_concurrently, wait_for
from reorder.files.object_store.store_client import StoreClient
from reorder.files.owners import LOCK_IDLE_TIMEOUT, has_owner_ended, make_owner_name
from reorder.files.zarr_keys import STAGING_PREFIX, get_publication_rank, is_foreign_entry, is_metadata_key

STAGING_ROOT = f"{STAGING_PREFIX}staging"
_PLAN_KEY = f"{STAGING_ROOT}/plan.json"
_POLL_SECONDS = 0.2
_DELETE_BATCH_SIZE = 4000


class Steps(Struct):
    """Keys of the target, in the order in which they are handled."""

    removed_metadata: list[str] = field(default_factory=list)
    removed_chunks: list[str] = field(default_factory=list)
    copied: list[str] = field(default_factory=list)


class Plan(Struct):
    owner_name: str
    heartbeat_time: float
    staged_prefix: str
    steps: Steps = field(default_factory=Steps)
    format: int = 1


async def plan_steps(
    client: StoreClient, staged_sizes: Mapping[str, int | None], replaced: Collection[str]
) -> Steps:
    """An empty staged object marks a removal. The prefixes in replaced lose their other objects."""
    copied = {key for key, size in staged_sizes.items() if size != 0}
    removed = set(staged_sizes) - copied
    for prefix in replaced:
        keys = (join_key(prefix, name) for name in await client.list_objects(prefix))
        removed.update(
            key for key in keys if not is_foreign_entry(key) and (is_metadata_key(key) or key not in copied)
        )
    return Steps(
        sorted(filter(is_metadata_key, removed), key=get_publication_rank, reverse=True),
        [key for key in removed if not is_metadata_key(key)],
        sorted(copied, key=get_publication_rank),
    )


async def acquire_lock(client: StoreClient, owner_name: str, staged_prefix: str) -> Plan | None:
    """Return the empty plan that now holds the lock, or None if another plan does."""
    plan = Plan(owner_name, time.time(), staged_prefix)
    try:
        await client.create_object(_PLAN_KEY, json.encode(plan))
    except FileExistsError:
        return None
    return plan


async def read_plan(client: StoreClient) -> Plan | None:
    data = await client.read_object(_PLAN_KEY)
    plan = json.decode(data, type=Plan) if data else None
    if plan is not None and plan.format != 1:
        raise OSError(f"{client.get_url(_PLAN_KEY)} has format={plan.format}, expected 1; upgrade reorder")
    return plan


async def run_plan(client: StoreClient, plan: Plan) -> None:
    """Record plan, which commits its update, apply it and release the lock."""
    record_lock = asyncio.Lock()

    async def record_plan() -> None:
        plan.heartbeat_time = time.time()
        await client.write_object(_PLAN_KEY, json.encode(plan))

    async def renew_lock() -> None:
        async with record_lock:
            if time.time() - plan.heartbeat_time > LOCK_IDLE_TIMEOUT / 4:
                recorded = await read_plan(client)
                if recorded is None or recorded.owner_name != plan.owner_name:
                    raise TimeoutError(f"another client has taken over the publication of {client.get_url()}")
                await record_plan()

    async def delete_objects(keys: Sequence[str]) -> None:
        for start in range(0, len(keys), _DELETE_BATCH_SIZE):
            await renew_lock()
            await client.delete_objects(keys[start : start + _DELETE_BATCH_SIZE])

    async def copy_object(key: str) -> None:
        await renew_lock()
        await client.copy_object(f"{plan.staged_prefix}/{key}", key)

    await renew_lock()
    await record_plan()
    for _, keys in groupby(plan.steps.removed_metadata, get_publication_rank):
        await delete_objects(list(keys))
    await delete_objects(plan.steps.removed_chunks)
    for _, keys in groupby(plan.steps.copied, get_publication_rank):
        await run_concurrently(copy_object, keys, MAX_CONCURRENT_COPIES)
    await delete_objects([_PLAN_KEY])


def is_abandoned(plan: Plan) -> bool:
    return has_owner_ended(plan.owner_name) or time.time() - plan.heartbeat_time > LOCK_IDLE_TIMEOUT


def _take_over_plan(client: StoreClient, plan: Plan) -> bool:
    """Make this thread the owner of plan, unless another client is first or plan has ended.

    A second client that ran plan would remove metadata after the first had removed the staged objects. The
    successor of an owner is the client that creates the claim with that owner's name.
    """
    claim, previous = Plan(make_owner_name(), time.time(), plan.staged_prefix), plan
    while is_abandoned(previous):
        key = f"{get_attempt_prefix(plan.staged_prefix)}/successors/{previous.owner_name}"
        try:
            wait_for(client.create_object(key, json.encode(claim)))
        except FileExistsError:
            if (data := wait_for(client.read_object(key))) is None:
                return False
            previous = json.decode(data, type=Plan)
            continue
        if wait_for(read_plan(client)) != plan:
            wait_for(client.delete_objects([key]))
            return False
        plan.owner_name, plan.heartbeat_time = claim.owner_name, claim.heartbeat_time
        return True
    return False


def get_attempt_prefix(staged_prefix: str) -> str:
    return staged_prefix.rpartition("/")[0]


async def delete_prefix(client: StoreClient, prefix: str) -> None:
    await client.delete_objects([join_key(prefix, name) for name in await client.list_objects(prefix)])


def wait_for_publication(client: StoreClient) -> None:
    """Return once no update is being published, after completing one that was abandoned."""
    while client.is_writable_by_tasks:
        try:
            plan = wait_for(read_plan(client))
        except PermissionError:
            # S3 answers so for an absent object if listing is not permitted.
            return
        client.invalidate_cache()
        if plan is None:
            return
        if is_abandoned(plan) and _take_over_plan(
            writer := make_client(client.store.with_read_only(False)), plan
        ):
            wait_for(run_plan(writer, plan))
            wait_for(delete_prefix(writer, get_attempt_prefix(plan.staged_prefix)))
        else:
            time.sleep(_POLL_SECONDS)
