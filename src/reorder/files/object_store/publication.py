"""Publishes staged objects by a plan that any client can run again from its beginning.

The plan is an object in the store, and is also the lock that excludes other publications. The staged objects
outlive it. A store that is being replaced has no metadata between the first step and the last.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable, Collection, Mapping
from itertools import groupby

from msgspec import Struct, field, json

from reorder.files.locations import join_key
from reorder.files.object_store.clients import StoreClient, make_client, run_concurrently, wait_for
from reorder.files.owners import LOCK_IDLE_TIMEOUT, has_owner_ended, make_owner_name
from reorder.files.zarr_keys import STAGING_PREFIX, get_publication_rank, is_foreign_entry, is_metadata_key

STAGING_ROOT = f"{STAGING_PREFIX}staging"
_PLAN_KEY = f"{STAGING_ROOT}/plan.json"
_POLL_SECONDS = 0.2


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


async def apply_steps(
    client: StoreClient, steps: Steps, copy_object: Callable[[str], Awaitable[None]]
) -> None:
    for _, keys in groupby(steps.removed_metadata, get_publication_rank):
        await run_concurrently(client.store.delete, keys)
    await run_concurrently(client.store.delete, steps.removed_chunks)
    for _, keys in groupby(steps.copied, get_publication_rank):
        await run_concurrently(copy_object, keys)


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

    async def copy_object(key: str) -> None:
        async with record_lock:
            if time.time() - plan.heartbeat_time > LOCK_IDLE_TIMEOUT / 4:
                if await read_plan(client) != plan:
                    raise TimeoutError(f"another client has taken over the publication of {client.get_url()}")
                await record_plan()
        await client.copy_object(f"{plan.staged_prefix}/{key}", key)

    await record_plan()
    await apply_steps(client, plan.steps, copy_object)
    await client.store.delete(_PLAN_KEY)


def is_abandoned(plan: Plan) -> bool:
    return has_owner_ended(plan.owner_name) or time.time() - plan.heartbeat_time > LOCK_IDLE_TIMEOUT


def wait_for_publication(client: StoreClient) -> None:
    """Return once no update is being published, after completing one that was abandoned."""
    while client.is_writable_by_tasks:
        try:
            plan = wait_for(read_plan(client))
        except PermissionError:
            # S3 answers so for an absent object if listing is not permitted.
            return
        if plan is None:
            return
        if is_abandoned(plan):
            plan.owner_name = make_owner_name()
            writer = make_client(client.store.with_read_only(False))
            wait_for(run_plan(writer, plan))
            wait_for(writer.store.delete_dir(plan.staged_prefix))
        else:
            time.sleep(_POLL_SECONDS)
