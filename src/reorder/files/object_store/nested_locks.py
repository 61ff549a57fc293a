"""A lock is below the URL that its writer was given, which may be that of any group above an array."""

from collections.abc import Iterable
from itertools import compress

from reorder.files.object_store.event_loop import run_all, wait_for
from reorder.files.object_store.publication import is_publishing, wait_for_publication
from reorder.files.object_store.store_client import StoreClient
from reorder.files.zarr_keys import list_prefixes


def list_outer_clients(client: StoreClient) -> list[StoreClient]:
    """Return a client for each prefix above the root of client."""
    parent = client.move_root("..") if client.is_writable_by_tasks else None
    return [] if parent is None else [parent, *list_outer_clients(parent)]


def list_inner_clients(client: StoreClient, node_paths: Iterable[str]) -> list[StoreClient]:
    """Return a client for each of node_paths, and for the groups between it and the root."""
    prefixes = list_prefixes(node_paths)
    return list(filter(None, map(client.move_root, prefixes))) if client.is_writable_by_tasks else []


async def select_publishing(clients: list[StoreClient]) -> list[StoreClient]:
    return list(compress(clients, await run_all(*map(is_publishing, clients))))


def wait_for_each_publication(clients: list[StoreClient]) -> None:
    for client in wait_for(select_publishing(clients)):
        wait_for_publication(client)
