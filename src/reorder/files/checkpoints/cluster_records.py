"""What clusters with checkpoint=url store beside the checkpoints: their state, and which ones they wrote."""

from collections.abc import Callable
from contextlib import suppress

import msgspec
from msgspec import Struct

from reorder.files.checkpoints.catalog import read_catalog
from reorder.files.checkpoints.maintenance import prune_checkpoints
from reorder.files.checkpoints.restoring import release_owned_holds
from reorder.primitives.block_store import BlockStore

CLUSTER_PREFIX = "clusters"
AUTOMATIC_PREFIX = "automatic"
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


def _list_marked_numbers(store: BlockStore) -> set[int]:
    return {int(name) for name in store.list_names(AUTOMATIC_PREFIX) if name.isdecimal()}


def find_foreign_number(store: BlockStore, cluster_id: str, known_number: int) -> int | None:
    """Return the latest automatic checkpoint, if it follows known_number and another cluster wrote it."""
    if (number := max(_list_marked_numbers(store), default=0)) <= known_number:
        return None
    is_own = store.read_object(f"{AUTOMATIC_PREFIX}/{number}") == cluster_id.encode()
    return None if is_own or number not in read_catalog(store).checkpoint_numbers else number


def find_resumable_number(store: BlockStore) -> int | None:
    """Return the latest automatic checkpoint, or else the latest explicit one."""
    numbers = read_catalog(store).checkpoint_numbers
    return max(_list_marked_numbers(store).intersection(numbers) or numbers, default=None)


def prune_automatic(store: BlockStore) -> None:
    """Delete the automatic checkpoints that are neither recent nor held."""
    marked_numbers = _list_marked_numbers(store)
    numbers = sorted(marked_numbers.intersection(read_catalog(store).checkpoint_numbers))
    if old_numbers := set(numbers[:-KEPT_COUNT]):
        kept_numbers = prune_checkpoints(store, 1, candidate_numbers=old_numbers).kept_numbers
        store.delete_objects([f"{AUTOMATIC_PREFIX}/{item}" for item in marked_numbers - set(kept_numbers)])
