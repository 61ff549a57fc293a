"""The requests that tasks send for a publication. Each is a BatchSender once it is given its client.

None changes anything after its plan has been applied or undone: an upload completes only once, the source of
a copy is gone, and the key of a staged object is never used again.
"""

from collections.abc import Awaitable, Callable, Iterable, Mapping
from contextlib import suppress
from typing import Any

from reorder.files.object_store.event_loop import MAX_CONCURRENT_COPIES, run_all, run_concurrently
from reorder.files.object_store.store_client import StoreClient, Upload

BatchSender = Callable[[dict[str, Any], dict[str, Any]], Awaitable[None]]
"""Receives the argument of each key, and a dictionary to which it adds the result of each finished key."""

Delegate = Callable[[BatchSender, Mapping[str, Any]], Awaitable[dict[str, Any]]]
"""Has other processes call a BatchSender, and returns their results. The caller handles the other keys."""


async def publish_batch(
    client: StoreClient, sources: dict[str, Upload | str], results: dict[str, None]
) -> None:
    """A source is an upload, or the key of a staged object that the service copies with one request."""
    uploads = {key: source for key, source in sources.items() if isinstance(source, Upload)}
    failed_keys: set[str] = set()

    async def publish_key(key: str) -> None:
        if len(failed_keys) < MAX_CONCURRENT_COPIES:
            with suppress(OSError):
                if isinstance(source := sources[key], Upload):
                    await client.complete_upload(key, source)
                else:
                    await client.copy_object(source, key)
                return
        failed_keys.add(key)

    await run_all(
        client.complete_uploads(uploads, publish_key),
        run_concurrently(publish_key, sources.keys() - uploads, MAX_CONCURRENT_COPIES),
    )
    results.update(dict.fromkeys(sources.keys() - failed_keys))


async def delete_batch(client: StoreClient, keys: dict[str, None], results: dict[str, None]) -> None:
    await client.delete_objects(keys)
    results.update(keys)


async def read_version_batch(
    client: StoreClient, keys: Iterable[str], results: dict[str, str | None]
) -> None:
    """The result for an absent key is None."""

    async def read_version(key: str) -> None:
        try:
            results[key] = await client.read_version(key)
        except FileNotFoundError:
            results[key] = None

    await run_concurrently(read_version, keys, MAX_CONCURRENT_COPIES)
