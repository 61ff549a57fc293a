"""Opens a checkpoint, and holds it against pruning while its arrays can be read.

A reader creates its hold and then reads the catalog. A prune creates its manifest and then lists the holds.
So the reader sees that its checkpoint was dropped, or the prune sees the hold.
"""

import errno
import json
import os
import re
import secrets
import socket
import warnings
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from weakref import WeakKeyDictionary

import numpy as np
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.core.lowering import create_array
from reorder.array.core.reading import gather_expression
from reorder.driver.channel import Channel
from reorder.driver.core.machine import DriverCore
from reorder.driver.frontend.session import Session
from reorder.driver.launch import Value
from reorder.files.checkpoints.arrays import ArrayEntry, CheckpointSource
from reorder.files.checkpoints.catalog import (
    HOLD_PREFIX,
    NO_SPACE_ERRORS,
    Manifest,
    list_holds,
    read_catalog,
    read_manifest,
    select_number,
)
from reorder.primitives.block_store import BlockStore
from reorder.primitives.expressions import Expression, Source, get_versions, iterate_leaves
from reorder.primitives.remote import RemotePayload
from reorder.primitives.tiling import make_single_tile
from reorder.protocol.grid import Grid
from reorder.protocol.version import encode_dtype


@dataclass
class _Hold:
    store: BlockStore
    key: str
    table_ids: list[bytes]
    """As they occur in the payload of a source."""
    lacks_space: bool = False
    """The store was full, so its object is still to be created."""


_session_holds: WeakKeyDictionary[Session, list[_Hold]] = WeakKeyDictionary()


def _create_hold(store: BlockStore, key: str) -> int:
    """Return 0, or the errno of a read-only or full store, whose checkpoints can be restored too."""
    try:
        store.put_object(key, [json.dumps({"host": socket.gethostname(), "pid": os.getpid()}).encode()])
    except OSError as error:
        if error.errno in NO_SPACE_ERRORS:
            return errno.ENOSPC
        if not isinstance(error, PermissionError) and error.errno != errno.EROFS:
            raise
        return errno.EROFS
    return 0


def open_checkpoint(session: Session, store: BlockStore, number: int | None, owner: str | None) -> Manifest:
    """Without owner, the hold ends with the restored arrays. Otherwise release_owned_holds ends it."""
    if owner is not None and not re.fullmatch(r"[\w-]+", owner):
        raise ValueError(f"owner={owner!r} may contain only letters, digits, hyphens and underscores")
    while True:
        selected_number = select_number(store, read_catalog(store), number)
        refusal = _create_hold(
            store, key := f"{HOLD_PREFIX}/{selected_number}-{owner or secrets.token_hex(8)}"
        )
        manifest = None
        try:
            if selected_number in read_catalog(store).checkpoint_numbers:
                manifest = read_manifest(store, selected_number)
                break
        finally:
            if manifest is None and not refusal and owner is None:
                store.delete_objects([key])
    if refusal == errno.ENOSPC:
        message = (
            f"url={store.url!r} is full, so nothing keeps the restored checkpoint from being pruned until "
            "a sync or a checkpoint finds space there"
        )
        warnings.warn(message, RuntimeWarning, stacklevel=2)
    if refusal != errno.EROFS and owner is None:
        table_ids = [entry.table_id.encode() for entry in manifest.arrays.values() if entry.table_length]
        _session_holds.setdefault(session, []).append(_Hold(store, key, table_ids, bool(refusal)))
    return manifest


def release_owned_holds(store: BlockStore, owner: str, kept_number: int | None = None) -> None:
    holds = list_holds(store).items()
    store.delete_objects(
        [key for key, number in holds if key == f"{HOLD_PREFIX}/{number}-{owner}" and number != kept_number]
    )


def plan_hold_release(session: Session, keeps_arrays: bool, ends_cluster: bool) -> Callable[[], None]:
    """Return a function to call once session has closed. It ends the holds that no remaining array needs."""
    all_holds = holds = _session_holds.pop(session, [])
    if holds and not ends_cluster:
        if keeps_arrays or session.channel.snapshot.is_active or not session.is_usable:
            holds = []
        values = [register.value for register in list(session.registers.published.values()) if register.value]
        holds = _select_unused_holds(holds, values)
    return partial(_update_holds, [hold for hold in all_holds if hold not in holds], holds)


def plan_hold_update(session: Session) -> Callable[[], None]:
    """Call this after a commit, with the lock. The result sends the requests, and needs no lock.

    It ends the holds whose restored arrays have all been dropped, and creates those that lacked space.
    """

    def list_values(core: DriverCore) -> list[Value]:
        tables = core.tables
        return [*tables.committed.values(), *tables.retired.values(), *tables.snapshot.superseded.values()]

    holds, unused_holds = _session_holds.get(session, []), []
    if holds and not session.queue.has_uncommitted_launches():
        unused_holds = _select_unused_holds(holds, session.inspect_core(list_values))
        holds[:] = [hold for hold in holds if hold not in unused_holds]
    return partial(_update_holds, list(holds), unused_holds)


def _select_unused_holds(holds: list[_Hold], values: Iterable[Value]) -> list[_Hold]:
    leaves = [leaf for value in values for leaf in iterate_leaves(value.expression)]
    payloads = b"".join({leaf.source.data for leaf in leaves if type(leaf) is Source})
    return [hold for hold in holds if not any(table_id in payloads for table_id in hold.table_ids)]


def _update_holds(used_holds: list[_Hold], unused_holds: list[_Hold]) -> None:
    for hold in used_holds:
        if hold.lacks_space:
            with suppress(OSError):  # The next call tries again.
                hold.lacks_space = _create_hold(hold.store, hold.key) == errno.ENOSPC
    for hold in unused_holds:
        with suppress(OSError):  # A remaining hold only takes space.
            hold.store.delete_objects([hold.key])


def _make_source(store: BlockStore, entry: ArrayEntry) -> Source:
    layout, payload = entry.layout, store.pack_payload(CheckpointSource(store, entry))
    return Source(layout.shape, layout.dtype_code, payload, layout.boxes, is_verified=True)


def open_array(session: Session, store: BlockStore, entry: ArrayEntry, tiles: Grid) -> Array:
    with session.begin_launch("restore") as launch:
        return create_array(launch, _make_source(store, entry), tiles)


@dataclass(frozen=True)
class _ExistenceSource:
    """A source of one element. Unlike a function, it takes no state of this process to the nodes."""

    store: BlockStore
    key: str

    def __getitem__(self, slices: tuple[slice, ...]) -> NDArray[np.bool_]:
        return np.array([self.store.read_object(self.key) is not None])[slices]


def is_visible_to_nodes(session: Session, store: BlockStore, key: str) -> bool:
    source = Source((1,), encode_dtype(np.dtype(bool)), store.pack_payload(_ExistenceSource(store, key)))
    return bool(gather_expression(session, source, make_single_tile(source.shape))[0])


def add_store_credentials(store: BlockStore, values: Iterable[Value]) -> None:
    """Give the references to store among the values of an earlier client the credentials of store."""
    for leaf in [leaf for value in values for leaf in iterate_leaves(value.expression)]:
        if type(leaf) is Source and type(old := leaf.source) is RemotePayload and is_checkpoint_source(leaf):
            source: CheckpointSource = old.load()
            if source.store.url == store.url:
                data = store.pack_payload(CheckpointSource(store, source.entry)).data
                leaf.source = RemotePayload(data, old.public_payload.data)


def add_refill_sources(
    channel: Channel, store: BlockStore, manifest: Manifest, arrays: Mapping[str, object]
) -> None:
    """Let the driver restore lost blocks of arrays, which have the values of manifest, from store."""
    channel.add_refill_sources(store.url, list_saved_copies(store, manifest, arrays))


def list_saved_copies(
    store: BlockStore, manifest: Manifest, arrays: Mapping[str, object]
) -> list[tuple[Expression, Expression]]:
    """Return the expression of each of arrays that has stored blocks, with its source in manifest."""
    expressions = {key: array.get_expression() for key, array in arrays.items() if isinstance(array, Array)}
    return [
        (expression, _make_source(store, manifest.arrays[key]))
        for key, expression in expressions.items()
        if get_versions(expression)
    ]


def is_checkpoint_source(source: Source) -> bool:
    is_named = CheckpointSource.__name__.encode() in source.source.data
    return is_named and type(source.source.load()) is CheckpointSource


def find_restored_entry(store: BlockStore, array: Array) -> ArrayEntry | None:
    """Return the entry of store that array was restored from, if it is still that whole array."""
    expression = array.get_expression()
    if type(expression) is not Source or not is_checkpoint_source(expression):
        return None
    source: CheckpointSource = expression.source.load()
    is_whole = source.entry.layout.dtype == expression.dtype
    return source.entry if is_whole and source.store.url == store.url else None
