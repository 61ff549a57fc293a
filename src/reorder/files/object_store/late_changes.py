"""Keeps the late request of a suspended client from changing a later write.

Nothing can revoke a deletion that the service does not check, or a copy whose bytes a client already holds.
So a client announces the keys of such requests, and only then confirms that their plan is still committed.
A later writer begins after that plan was applied. It therefore sees the announcement of every client that can
still send one, and does not commit an announced key.
"""

import asyncio
import time
from collections.abc import Collection

from msgspec import Struct, json

from reorder.files.object_store.event_loop import wait_for
from reorder.files.object_store.store_client import StoreClient
from reorder.files.owners import LOCK_IDLE_TIMEOUT, has_owner_ended
from reorder.files.zarr_keys import STAGING_ROOT, is_at_or_below

_DIRECTORY = f"{STAGING_ROOT}/announcements"
_POLL_SECONDS = 0.2


class Announcement(Struct):
    deleted: list[str]
    copied: list[str]


async def announce_changes(client: StoreClient, runner_name: str, announcement: Announcement) -> str:
    """Return the key of the announcement. Delete it once every announced request has been answered."""
    await client.write_object(key := f"{_DIRECTORY}/{runner_name}", json.encode(announcement))
    return key


async def read_announcements(client: StoreClient) -> dict[str, Announcement]:
    keys = [f"{_DIRECTORY}/{name}" for name in await client.list_objects(_DIRECTORY)]
    contents = await asyncio.gather(*map(client.read_object, keys))
    return {
        key: json.decode(data, type=Announcement) for key, data in zip(keys, contents, strict=True) if data
    }


def wait_for_announced_changes(
    client: StoreClient,
    announcements: dict[str, Announcement],
    written: set[str],
    removed: set[str],
    replaced_prefixes: Collection[str],
) -> None:
    """Return once no other client can undo a part of the update that the last three arguments describe."""

    def find_conflicts(announcement: Announcement) -> set[str]:
        return written.intersection(announcement.deleted) | {
            key
            for key in announcement.copied
            if key in written
            or key in removed
            or any(is_at_or_below(key, item) for item in replaced_prefixes)
        }

    deadline = time.monotonic() + LOCK_IDLE_TIMEOUT
    while announcements:
        wait_for(client.delete_objects(ended := set(filter(has_owner_ended, announcements))))
        conflicts = [
            (name, min(keys))
            for name in announcements.keys() - ended
            if (keys := find_conflicts(announcements[name]))
        ]
        if not conflicts:
            return
        if time.monotonic() >= deadline:
            name, key = min(conflicts)
            raise TimeoutError(
                f"a program that stopped during an earlier update could still change {client.get_url(key)}, "
                "so this write was discarded; resume that program, or end it and remove "
                f"{client.get_url(name)}"
            )
        time.sleep(_POLL_SECONDS)
        announcements = wait_for(read_announcements(client))
