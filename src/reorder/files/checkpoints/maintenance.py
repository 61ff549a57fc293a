"""Lists, verifies and prunes checkpoints. None of this needs a cluster."""

from collections.abc import Collection, Iterable, Iterator
from contextlib import suppress
from functools import partial
from typing import NamedTuple

from reorder.errors import CorruptSourceError
from reorder.files.checkpoints.arrays import ArrayEntry, list_object_ids
from reorder.files.checkpoints.catalog import (
    NO_SPACE_ERRORS,
    RESERVE_KEY,
    Catalog,
    Manifest,
    create_manifest,
    find_automatic_number,
    get_manifest_key,
    list_abandoned_manifests,
    list_holds,
    read_catalog,
    read_manifest,
    select_number,
)
from reorder.files.checkpoints.layout import ArrayLayout
from reorder.files.checkpoints.objects import (
    OBJECT_PREFIX,
    ObjectId,
    check_objects_exist,
    get_object_key,
    get_write_generation,
    read_header,
    verify_pages,
)
from reorder.files.checkpoints.threads import RequestPool
from reorder.primitives.block_store import BlockStore
from reorder.protocol.grid import get_cell_region, get_region_shape

MAX_VERIFYING_THREADS = 8


def _verify_box(store: BlockStore, layout: ArrayLayout, item: tuple[int, ObjectId]) -> str | None:
    shape = get_region_shape(get_cell_region(layout.boxes, item[0]))
    try:
        verify_pages(store, read_header(store, item[1], shape, layout.page_shape))
    except CorruptSourceError as error:
        return str(error)
    return None


def verify_checkpoint(store: BlockStore, number: int, verified_ids: set[ObjectId]) -> Iterator[str]:
    """Read every page, and yield a message for each damaged box. verified_ids is skipped and extended."""
    try:
        manifest = read_manifest(store, number)
    except CorruptSourceError as error:
        yield str(error)
        return
    yield from _verify_arrays(store, manifest.arrays, verified_ids)


def _verify_arrays(
    store: BlockStore, entries: dict[str, ArrayEntry], verified_ids: set[ObjectId]
) -> Iterator[str]:
    for key, entry in entries.items():
        try:
            box_ids = list_object_ids(store, entry)[1 : 1 + entry.layout.box_count]
        except CorruptSourceError as error:
            yield f"{key}: {error}"
            continue
        items = [item for item in enumerate(box_ids) if item[1] not in verified_ids]
        with RequestPool(MAX_VERIFYING_THREADS) as pool:
            messages = pool.map(partial(_verify_box, store, entry.layout), items)
            for (_, object_id), message in zip(items, messages, strict=True):
                if message is None:
                    verified_ids.add(object_id)
                else:
                    yield f"{key}: {message}"


class PruneResult(NamedTuple):
    kept_numbers: list[int]
    held_numbers: list[int]
    """Those of kept_numbers that remain only for restored arrays."""
    dropped_numbers: list[int]
    freed_bytes: int


def _collect_needed_ids(store: BlockStore, numbers: Iterable[int]) -> set[ObjectId]:
    entries = {entry for number in numbers for entry in read_manifest(store, number).arrays.values()}
    return {object_id for entry in entries for object_id in list_object_ids(store, entry)}


def _check_shared_arrays(store: BlockStore, number: int) -> None:
    """Raise if an array that the writer of a checkpoint has not found intact is damaged."""
    manifest = read_manifest(store, number)
    entries = {key: manifest.arrays[key] for key in manifest.unverified_arrays}
    message = max(manifest.unverified_arrays.values(), default="")
    if message := message or next(_verify_arrays(store, entries, set()), ""):
        raise CorruptSourceError(message)


def _create_fence(store: BlockStore, catalog: Catalog, kept_numbers: list[int]) -> bool:
    fence = Manifest(number=catalog.next_number, generation=catalog.next_number, kept_numbers=kept_numbers)
    try:
        return create_manifest(store, fence)
    except OSError as error:
        if error.errno not in NO_SPACE_ERRORS:
            raise
    store.delete_objects([RESERVE_KEY])
    return create_manifest(store, fence)


def prune_checkpoints(
    store: BlockStore,
    keep: int,
    released_numbers: Collection[int] = (),
    candidate_numbers: Collection[int] | None = None,
) -> PruneResult:
    """Delete all checkpoints except the latest keep and the held ones, and the objects of unfinished writes.

    The holds of released_numbers end first. A write that is in progress starts again. With
    candidate_numbers, every other checkpoint is kept too. So is the latest automatic one, which the next
    cluster resumes, unless it is among released_numbers.
    """
    if keep < 1:
        raise ValueError(f"keep={keep!r} must be at least 1")
    if RESERVE_KEY not in store.list_names():
        select_number(store, read_catalog(store), None)  # No other directory may lose files.
    store.delete_objects([key for key, number in list_holds(store).items() if number in released_numbers])
    while True:
        numbers = (catalog := read_catalog(store)).checkpoint_numbers
        held_numbers = sorted(set(numbers[:-keep]) & set(list_holds(store).values()))
        resumable_numbers = {find_automatic_number(store, catalog)}.difference(released_numbers)
        protected_numbers = {*held_numbers, *numbers[-keep:], *resumable_numbers}
        kept_numbers = [item for item in numbers if item in protected_numbers]
        if candidate_numbers is not None:
            kept_numbers = [item for item in numbers if item in kept_numbers or item not in candidate_numbers]
        try:
            check_objects_exist(store, needed_ids := _collect_needed_ids(store, kept_numbers[-1:]))
            for number in kept_numbers[-1:]:
                _check_shared_arrays(store, number)
            needed_ids |= _collect_needed_ids(store, kept_numbers[:-1])
        except CorruptSourceError as error:
            if read_catalog(store).generation != catalog.generation:
                continue
            message = f"nothing was pruned, because a checkpoint among {kept_numbers} is unreadable: {error}"
            raise CorruptSourceError(message) from None
        # Like a checkpoint, it is void if another prune has deleted an earlier manifest of its number.
        if (
            _create_fence(store, catalog, kept_numbers)
            and read_catalog(store).generation == catalog.next_number
        ):
            break
    needed_numbers = set(kept_numbers)
    for number in set(list_holds(store).values()).intersection(catalog.stored_numbers) - needed_numbers:
        with suppress(CorruptSourceError):  # Its reader has seen that it was dropped.
            needed_ids |= _collect_needed_ids(store, [number])
            needed_numbers.add(number)
    store.delete_objects(
        [get_manifest_key(item) for item in catalog.stored_numbers if item not in needed_numbers]
    )
    store.delete_objects(list_abandoned_manifests(store, catalog.next_number))
    freed_bytes = _delete_other_objects(store, catalog.next_number, set(map(get_object_key, needed_ids)))
    return PruneResult(kept_numbers, held_numbers, sorted(set(numbers) - needed_numbers), freed_bytes)


def _delete_other_objects(store: BlockStore, generation: int, needed_keys: set[str]) -> int:
    """Return the bytes that were freed."""
    freed_bytes = 0
    for name in store.list_names(OBJECT_PREFIX):
        if (write_generation := get_write_generation(name)) is None or write_generation >= generation:
            continue
        prefix = f"{OBJECT_PREFIX}/{name}"
        sizes = {f"{prefix}/{key}": size for key, size in store.list_objects(prefix).items()}
        if len(keys := sizes.keys() - needed_keys) == len(sizes):
            store.delete_prefix(prefix)
        else:
            store.delete_objects(keys)
        freed_bytes += sum(sizes[key] for key in keys)
    return freed_bytes
