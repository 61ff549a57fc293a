"""What clusters with checkpoint=url store beside the checkpoints: their state, and which ones they wrote."""

from collections.abc import Callable
from contextlib import suppress

import msgspec
from msgspec import Struct

from reorder.files.checkpoints.catalog import (
    AUTOMATIC_PREFIX,
    CLUSTER_PREFIX,
    list_marked_numbers,
    read_catalog,
)
from reorder.files.checkpoints.maintenance import prune_checkpoints
from reorder.files.checkpoints.restoring import release_owned_holds
from reorder.primitives.block_store import BlockStore

KEPT_COUNT = 2
"""Of the automatic checkpoints, so that one remains if the latest is damaged."""


class ClusterRecord(Struct):
    """It exists once a cluster has resumed the names, so that a later client does not do that again."""

    host: str
    coordinators: list[str]
    is_temporary: bool
    """The cluster cannot start again."""
    number: int = 0
    """Of the checkpoint that the cluster last wrote or resumed, or 0."""
    digests: dict[str, str] = {}
    """Of the description of each published value in that checkpoint, by name."""
    max_write_seconds: float = 0.0
    max_write_bytes: int = 0
    """Of the objects that one write has added to the store."""
    write_node_count: int = 0
    """Of the write that took max_write_seconds."""
    superseded_number: int = 0
    """The automatic checkpoint that is known to precede the cluster's last publish or unpublish."""
    inherited_digests: dict[str, str] = {}
    """Of the values of a restored backup. They are not in that checkpoint, and may be older."""
    unacknowledged_digests: dict[str, str] = {}
    """Of the values whose publish has raised, or "" for an unpublish. The program does not rely on them."""


def read_cluster_record(store: BlockStore, cluster_id: str) -> ClusterRecord | None:
    data = store.read_object(f"{CLUSTER_PREFIX}/{cluster_id}")
    return None if data is None else msgspec.json.decode(data, type=ClusterRecord)


def write_cluster_record(store: BlockStore, cluster_id: str, record: ClusterRecord) -> None:
    store.put_object(f"{CLUSTER_PREFIX}/{cluster_id}", [msgspec.json.encode(record)])


def delete_ended_clusters(store: BlockStore, has_ended: Callable[[ClusterRecord], bool]) -> None:
    """End their holds, which would otherwise keep one checkpoint for each allocation."""
    for cluster_id in store.list_names(CLUSTER_PREFIX):
        with suppress(msgspec.DecodeError):
            if (record := read_cluster_record(store, cluster_id)) and has_ended(record):
                release_owned_holds(store, cluster_id)
                store.delete_objects([f"{CLUSTER_PREFIX}/{cluster_id}"])


def mark_automatic(store: BlockStore, number: int, cluster_id: str) -> None:
    store.put_object(f"{AUTOMATIC_PREFIX}/{number}", [cluster_id.encode()])


def read_marker(store: BlockStore, number: int) -> str:
    """Return the id of the cluster that has written an automatic checkpoint."""
    return (store.read_object(f"{AUTOMATIC_PREFIX}/{number}") or b"").decode()


def prune_automatic(store: BlockStore, deletes_unfinished: bool = False) -> None:
    """Delete the automatic checkpoints that are neither recent nor held.

    With deletes_unfinished, the objects of unfinished writes are deleted even if no checkpoint is.
    """
    marked_numbers = list_marked_numbers(store)
    numbers = sorted(marked_numbers.intersection(read_catalog(store).checkpoint_numbers))
    if (old_numbers := set(numbers[:-KEPT_COUNT])) or deletes_unfinished:
        kept_numbers = prune_checkpoints(store, 1, candidate_numbers=old_numbers).kept_numbers
        store.delete_objects([f"{AUTOMATIC_PREFIX}/{item}" for item in marked_numbers - set(kept_numbers)])
