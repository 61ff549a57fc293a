"""Turns an opened Zarr array into a source that tasks can read."""

import json
import os
import pickle
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, TypeVar

import zarr
from zarr.core.buffer import default_buffer_prototype
from zarr.storage import LocalStore, StorePath

from reorder.errors import SourceChangedError
from reorder.files.chunk_files import Snapshot
from reorder.files.decoding import DECODING_ATTRIBUTES
from reorder.files.locations import Location, join_key, resolve_location
from reorder.files.object_store.clients import WrapperClient, make_client
from reorder.files.object_store.event_loop import wait_for, wait_for_all, wait_for_both
from reorder.files.object_store.nested_locks import (
    list_inner_clients,
    list_outer_clients,
    select_publishing,
    wait_for_each_publication,
)
from reorder.files.object_store.publication import PLACEHOLDER, is_publishing, wait_for_publication
from reorder.files.object_store.snapshots import PrefetchedListing, take_object_snapshot
from reorder.files.object_store.store_client import StoreClient
from reorder.files.posix.snapshots import take_directory_snapshot
from reorder.files.posix.staging import wait_for_publications
from reorder.files.zarr_keys import NODE_METADATA_NAMES
from reorder.files.zarr_metadata import get_layout, holds_same_chunks
from reorder.files.zarr_source import ZarrSource

Node = TypeVar("Node")


def wait_for_writers(location: Location, node_path: str) -> None:
    """Return once no update of the node is partly published. Call this before reading its metadata."""
    if isinstance(location, str):
        wait_for_publications(os.path.join(location, node_path).rstrip("/"))
    else:
        wait_for_each_publication(_list_enclosing_clients(client := make_client(location), node_path))
        client.invalidate_cache()


def _list_enclosing_clients(client: StoreClient, node_path: str) -> list[StoreClient]:
    return [*list_outer_clients(client), client, *list_inner_clients(client, [node_path])]


@contextmanager
def prefetch_listing(location: Location, node_path: str) -> Iterator[PrefetchedListing | None]:
    """List an array of an object store while the block opens it."""
    if isinstance(location, str) or not (client := make_client(location)).is_writable_by_tasks:
        yield None
        return
    listing = PrefetchedListing(client, node_path)
    try:
        yield listing
    finally:
        listing.discard_objects()


def open_published_node(
    location: Location,
    node_path: str,
    open_node: Callable[[], Node],
    listing: PrefetchedListing | None = None,
) -> Node:
    """Like wait_for_writers followed by open_node, whose requests to an object store are concurrent."""
    if not isinstance(location, str) and (client := make_client(location)).is_writable_by_tasks:
        client.invalidate_cache()
        # The error may be due to an update in progress. Otherwise it recurs.
        with suppress(Exception):
            clients = _list_enclosing_clients(client, node_path)
            node, publishing_clients = wait_for_both(open_node, select_publishing(clients))
            if not publishing_clients:
                return node
    if listing is not None:
        listing.discard_objects()
    wait_for_writers(location, node_path)
    return open_node()


def find_zarr_format(location: Location, node_path: str) -> int | None:
    """Return the format of a node, or None if there is none."""
    if isinstance(location, str) and not os.path.isdir(location):
        return None
    node = StorePath(
        LocalStore(location, read_only=True) if isinstance(location, str) else location, node_path
    )
    name = next((name for name in NODE_METADATA_NAMES if wait_for((node / name).exists())), None)
    return None if name is None else 3 if name == "zarr.json" else 2


def is_readable_by_tasks(array: zarr.Array[Any]) -> bool:
    """Return False if the values are Python objects, or exist only in this process."""
    location = resolve_location(array.store)[0]
    if array.dtype.hasobject or isinstance(location, str):
        return not array.dtype.hasobject
    try:
        client = make_client(location)
        if not client.is_readable_by_tasks or type(client) not in (StoreClient, WrapperClient):
            return client.is_readable_by_tasks
        # A store that keeps its objects in this process is empty after unpickling.
        copy = StoreClient(pickle.loads(pickle.dumps(location)))
        return wait_for(copy.read_object(join_key(array.path, _get_metadata_name(array)))) is not None
    except Exception:
        return False


def _get_metadata_name(array: zarr.Array[Any]) -> str:
    return ".zarray" if array.metadata.zarr_format == 2 else "zarr.json"


def read_server_time(array: zarr.Array[Any]) -> int | None:
    """Return the present time of the service that holds array, if its files have times on that clock."""
    if not isinstance(location := resolve_location(array.store)[0], str):
        key = join_key(array.path, _get_metadata_name(array))
        with suppress(FileNotFoundError, PermissionError):  # Only the consolidated metadata may be readable.
            return wait_for(make_client(location).read_server_time(key))
    return None


def make_source(
    array: zarr.Array[Any],
    listing: PrefetchedListing | None = None,
    opening_time: int | None = None,
    array_count: int = 1,
) -> ZarrSource:
    """Return a reader for the present contents of array, for which is_readable_by_tasks must hold.

    It raises for a chunk that was written after opening_time, an earlier result of read_server_time.
    array_count is the number of arrays that are opened together.
    """
    location, layout = resolve_location(array.store)[0], get_layout(array)
    metadata_name = _get_metadata_name(array)
    snapshot: Snapshot
    if isinstance(location, str):
        directory = os.path.realpath(os.path.join(location, array.path))
        snapshot = take_directory_snapshot(directory, metadata_name)
        # The snapshot may show a part of an update that began after the store was opened.
        wait_for_publications(directory)
        document: bytes | None = Path(directory, metadata_name).read_bytes()
    else:
        client = make_client(location)
        snapshot = take_object_snapshot(
            client, array.path, metadata_name, layout, listing, opening_time, array_count
        )
        metadata_key = join_key(array.path, metadata_name)
        document, has_lock = wait_for_all(client.read_object(metadata_key), is_publishing(client))
        if has_lock:
            # The listing may show a part of an update that began after the store was opened.
            wait_for_publication(client)
            snapshot = take_object_snapshot(
                client, array.path, metadata_name, layout, None, opening_time, array_count
            )
            document = wait_for(client.read_object(metadata_key))
    if (
        document is None
        or document == PLACEHOLDER
        or not _describes_same_chunks(json.loads(document), array.metadata)
    ):
        raise _make_metadata_error(f"{snapshot.path}/{metadata_name}")
    return ZarrSource(snapshot, layout, getattr(array.config, "read_missing_chunks", True))


def _make_metadata_error(path: str) -> SourceChangedError:
    return SourceChangedError(
        f"{path} differs from the metadata that was opened; open the store again, with consolidated=False if "
        "its consolidated metadata is out of date"
    )


def check_decoding_attributes(array: zarr.Array[Any]) -> None:
    """Raise if the stored values would now be decoded with other attributes than those of array."""
    key = join_key(array.path, ".zattrs" if array.metadata.zarr_format == 2 else "zarr.json")
    location = resolve_location(array.store)[0]
    client = make_client(LocalStore(location, read_only=True) if isinstance(location, str) else location)
    wait_for(client.store._ensure_open())
    data = wait_for(client.read_object(key))
    document = json.loads(data) if data and data != PLACEHOLDER else {}
    attributes = document if array.metadata.zarr_format == 2 else document.get("attributes") or {}
    # The text of a NaN equals itself.
    if any(repr(attributes.get(name)) != repr(array.attrs.get(name)) for name in DECODING_ATTRIBUTES):
        raise _make_metadata_error(
            join_key(location, key) if isinstance(location, str) else client.get_url(key)
        )


def _describes_same_chunks(document: dict[str, Any], opened: Any) -> bool:
    """Parse document only if it is not what zarr-python would write, because parsing takes a millisecond."""
    encoded = next(iter(opened.to_buffer_dict(default_buffer_prototype()).values()))
    is_verbatim = {**json.loads(encoded.to_bytes()), "attributes": None} == {**document, "attributes": None}
    return is_verbatim or holds_same_chunks(type(opened).from_dict(document), opened)
