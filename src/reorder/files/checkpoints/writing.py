"""Writes the arrays of one program position, and publishes them with one manifest."""

import secrets
from abc import ABC, abstractmethod
from collections.abc import Iterator, Mapping
from contextlib import suppress
from typing import Any, Literal, cast

import numpy as np
from msgspec import msgpack
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.core.file_stages import launch_sinks
from reorder.array.core.lowering import make_literal
from reorder.driver.frontend.result_collection import collect_results
from reorder.driver.frontend.session import Session
from reorder.errors import CorruptSourceError
from reorder.files.checkpoints.arrays import (
    ArrayEntry,
    BoxReport,
    CheckpointSink,
    CheckpointVerifier,
    encode_table,
    list_object_ids,
)
from reorder.files.checkpoints.catalog import (
    RESERVE_BYTES,
    RESERVE_KEY,
    Catalog,
    Manifest,
    create_manifest,
    read_catalog,
    read_manifest,
)
from reorder.files.checkpoints.layout import plan_layout
from reorder.files.checkpoints.objects import (
    get_object_key,
    get_write_prefix,
    make_write_id,
)
from reorder.files.checkpoints.restoring import add_refill_sources, find_restored_entry, plan_hold_update
from reorder.files.checkpoints.threads import RequestPool
from reorder.files.sessions import WriteBarrier
from reorder.primitives.block_store import BlockStore
from reorder.primitives.contexts import contextmanager
from reorder.primitives.expressions import Strided
from reorder.primitives.tiling import fit_tiles
from reorder.protocol.grid import make_full_region

MAX_ATTEMPTS = 5
CLIENT_TILE_BYTES = 8 << 20
"""For a NumPy array."""
MAX_CLIENT_THREADS = 16

Values = Array | NDArray[Any]
RestoredCheck = Literal["raise", "record", "skip"]
"""What a write does about damage in an unchanged restored array, whose objects it shares."""


def write_arrays(
    session: Session,
    store: BlockStore,
    documents: dict[str, Any],
    arrays: Mapping[str, Values],
    is_incremental: bool,
    restored_check: RestoredCheck = "raise",
) -> Manifest:
    """Publish a checkpoint of documents, which refer to arrays by their keys."""
    barrier = WriteBarrier([session], is_transaction=True)
    try:
        with session.get_lock():
            for _ in range(MAX_ATTEMPTS):
                write = TaskWrite(session, store, is_incremental, restored_check)
                with write.clean_up():
                    barrier.start_commits()
                    write.write_boxes(arrays)
                    entries = write.finish_objects()
                    barrier.commit_launches()
                    if manifest := write.create_manifest(documents, entries):
                        add_refill_sources(session.channel, store, manifest, arrays)
                        plan_hold_update(session)()
                        return manifest
    finally:
        barrier.check_held_launches()
    raise OSError(
        f"no checkpoint was written, because url={store.url!r} was pruned during each of {MAX_ATTEMPTS} "
        "attempts; prune between checkpoints"
    )


class CheckpointWrite(ABC):
    """One attempt, whose objects have their own prefix."""

    _executor_bytes = 1 << 62
    """The memory of each process that assembles boxes."""

    def __init__(self, store: BlockStore, is_incremental: bool, restored_check: RestoredCheck) -> None:
        self._store, self._restored_check = store, restored_check
        self.catalog = read_catalog(store)
        self._id = make_write_id(self.catalog.generation)
        self._parents: dict[str, ArrayEntry] = {}
        self._parent_entries: set[ArrayEntry] = set()
        self.parent: Manifest | None = None
        if is_incremental and self.catalog.checkpoint_numbers:
            with suppress(CorruptSourceError):
                self.parent = read_manifest(store, self.catalog.checkpoint_numbers[-1])
                self.add_parent(self.parent)
        self._has_reserve = False
        self._entries: dict[str, ArrayEntry] = {}
        """Of the arrays that need no new object."""
        self._sinks: dict[str, tuple[CheckpointSink, NDArray[Any] | list[BoxReport]]] = {}
        """With the values of a NumPy array, or the reports of a distributed one."""
        self._damage: dict[str, dict[int, str]] = {}
        """By key and box index, the damage of each shared box that was read, or an empty string."""
        self._unverified_arrays: dict[str, str] = {}
        self._written_sizes: dict[bytes, int] = {}
        self._may_be_published = False

    def add_parent(self, manifest: Manifest) -> None:
        """Reuse the objects of one more checkpoint of catalog."""
        self._parents = manifest.arrays | self._parents
        self._parent_entries.update(manifest.arrays.values())

    def create_reserve(self) -> None:
        if not self._has_reserve and RESERVE_KEY not in self._store.list_names():
            self._store.put_object(RESERVE_KEY, [secrets.token_bytes(RESERVE_BYTES)])
        self._has_reserve = True

    @contextmanager
    def clean_up(self) -> Iterator[None]:
        """Surround the attempt. This suppresses an OSError after a prune, which may have deleted objects."""
        try:
            yield
        except OSError:
            with suppress(OSError):
                if self._is_fenced(read_catalog(self._store)):
                    return
            raise
        finally:
            if not self._may_be_published:
                with suppress(OSError):  # The next prune deletes what remains.
                    self._store.delete_prefix(get_write_prefix(self._id))

    def _is_fenced(self, catalog: Catalog) -> bool:
        return catalog.generation != self.catalog.generation

    def create_manifest(
        self, documents: dict[str, Any], entries: dict[str, ArrayEntry], **writer_fields: Any
    ) -> Manifest | None:
        """Return None if a prune has intervened, which may delete the objects that were written or reused.

        With the writer_fields of an automatic checkpoint, also if another checkpoint has, because
        that one may have later values.
        """
        while not self._is_fenced(catalog := read_catalog(self._store)):
            if writer_fields and catalog.next_number > self.catalog.next_number:
                break
            manifest = Manifest(
                number=catalog.next_number,
                generation=catalog.generation,
                values=documents,
                arrays=entries,
                written_bytes=sum(self._written_sizes.values()),
                unverified_arrays=self._unverified_arrays,
                **writer_fields,
            )
            self._may_be_published = True
            if create_manifest(self._store, manifest):
                # A prune may have deleted another manifest of that number since the catalog was read.
                return manifest if manifest.number in read_catalog(self._store).checkpoint_numbers else None
            self._may_be_published = False
        return None

    def write_boxes(self, arrays: Mapping[str, Values | ArrayEntry]) -> None:
        """Write the distributed ones among arrays, or add none of them. An ArrayEntry is that of a parent.

        After create_reserve, this thread sends no request to the store.
        """
        self.create_reserve()
        entries: dict[str, ArrayEntry] = {}
        sinks: dict[str, CheckpointSink] = {}
        for key, array in arrays.items():
            if isinstance(array, ArrayEntry):
                entries[key] = array
                continue
            entry = find_restored_entry(self._store, array) if isinstance(array, Array) else None
            if entry is not None and entry in self._parent_entries:
                entries[key] = entry
                continue
            tiles = (
                array.tiles
                if isinstance(array, Array)
                else fit_tiles(array.shape, CLIENT_TILE_BYTES // max(1, array.itemsize))
            )
            parent = self._parents.get(key)
            layout = plan_layout(tiles, array.dtype, parent.layout if parent else None, self._executor_bytes)
            if layout.box_count:
                sinks[key] = CheckpointSink(self._store, self._id, len(sinks), layout, parent)
            else:
                entries[key] = ArrayEntry(layout, "", 0)
        shared_entries = {key: entry for key, entry in entries.items() if entry.table_length}
        reports: list[list[BoxReport]] = [[] for _ in sinks]
        distributed = [
            (sink, array) for key, sink in sinks.items() if isinstance(array := arrays[key], Array)
        ]
        for report in self._write_distributed_arrays(distributed, shared_entries):
            reports[report.array_index].append(report)
        self._entries |= entries
        for key, sink in sinks.items():
            is_local = isinstance(values := arrays[key], np.ndarray)
            self._sinks[key] = sink, cast(NDArray[Any], values) if is_local else reports[sink.array_index]

    def finish_objects(self) -> dict[str, ArrayEntry]:
        """Write the NumPy arrays and the tables. This needs no session."""

        def finish_array(key: str) -> ArrayEntry:
            sink, item = self._sinks[key]
            reports = (
                item if isinstance(item, list) else sink.write_region(make_full_region(item.shape), item)
            )
            return self._write_table(key, sink, reports)

        entries = dict(self._entries)
        self._unverified_arrays = {key: "" for key, entry in entries.items() if entry.table_length}
        for key in self._damage:
            self._record_damage(key, entries[key], self._damage[key])
        with RequestPool(MAX_CLIENT_THREADS) as pool:
            entries.update(zip(self._sinks, pool.map(finish_array, self._sinks), strict=True))
        self._check_objects_visible()
        # The task that created the directory may have died before its fsync.
        self._store.sync_prefix(get_write_prefix(self._id) if self._written_sizes else "")
        return entries

    @abstractmethod
    def read_array(self, array: Array) -> NDArray[Any]:
        """Return the values of an array with dtype=object, which the document holds."""

    @abstractmethod
    def _write_distributed_arrays(
        self, items: list[tuple[CheckpointSink, Array]], shared_entries: dict[str, ArrayEntry]
    ) -> list[BoxReport]:
        """Return the reports of items. Add the shared_entries that are read to _damage."""

    def _record_damage(self, key: str, entry: ArrayEntry, messages: dict[int, str]) -> None:
        try:
            list_object_ids(self._store, entry)  # An executor may have cached the table.
            if message := max(messages.values(), default=""):
                raise CorruptSourceError(message)
        except CorruptSourceError as error:
            if self._restored_check == "raise":
                raise
            self._unverified_arrays[key] = str(error)
        else:
            if len(messages) == entry.layout.box_count:
                del self._unverified_arrays[key]

    def _write_table(self, key: str, sink: CheckpointSink, reports: list[BoxReport]) -> ArrayEntry:
        by_box = {report.box_index: report for report in reports}  # A task may have run twice.
        if len(by_box) != sink.layout.box_count:
            raise OSError(
                f"tasks reported {len(by_box)} of {sink.layout.box_count} objects of {key!r}, so the "
                "checkpoint was discarded"
            )
        box_ids = [by_box[index].object_id for index in range(len(by_box))]
        reused_ids = sorted({item for report in by_box.values() for item in report.reused_ids})
        sizes = {report.object_id: report.written_bytes for report in by_box.values() if report.written_bytes}
        table = encode_table(self._id, box_ids + reused_ids)
        self._store.put_object(get_object_key(table.object_id), table.buffers)
        self._written_sizes.update({**sizes, table.object_id: sum(map(len, table.buffers))})
        return ArrayEntry(sink.layout, table.object_id.hex(), len(box_ids) + len(reused_ids))

    def _check_objects_visible(self) -> None:
        """A node whose host lacks the shared file system has created the directory on its own disk."""
        prefix = get_write_prefix(self._id)
        keys = {f"{prefix}/{name}" for name in self._store.list_names(prefix)}
        if missing_keys := set(map(get_object_key, self._written_sizes)) - keys:
            raise OSError(
                f"the checkpoint was discarded, because this process does not see {len(missing_keys)} "
                f"objects that nodes have written, such as {self._store.get_url(min(missing_keys))}; url "
                "must name storage that the client and all nodes share"
            )


class TaskWrite(CheckpointWrite):
    """The tasks of one launch write all distributed arrays, and read the objects of the restored ones."""

    def __init__(
        self,
        session: Session,
        store: BlockStore,
        is_incremental: bool,
        restored_check: RestoredCheck,
    ) -> None:
        super().__init__(store, is_incremental, restored_check)
        self._session = session
        self._executor_bytes = session.channel.limits.cluster_shape.executor_bytes

    def read_array(self, array: Array) -> NDArray[Any]:
        return self._session.read(array.get_expression(), array.tiles)

    def _write_distributed_arrays(
        self, items: list[tuple[CheckpointSink, Array]], shared_entries: dict[str, ArrayEntry]
    ) -> list[BoxReport]:
        store, keys = self._store, [] if self._restored_check == "skip" else list(shared_entries)
        stages = [
            (array.get_expression(), sink.layout.boxes, store.pack_payload(sink)) for sink, array in items
        ]
        for index, key in enumerate(keys):
            layout = (entry := shared_entries[key]).layout
            operand = Strided(make_literal(np.False_), layout.shape, (), ((),) * len(layout.shape))
            stages.append(
                (operand, layout.boxes, store.pack_payload(CheckpointVerifier(store, ~index, entry)))
            )
        if not stages:
            return []
        results = collect_results(
            self._session, "checkpoint", lambda begin_launch: launch_sinks(begin_launch, stages), True
        )
        reports = [report for result in results for report in msgpack.decode(result, type=list[BoxReport])]
        messages: dict[str, dict[int, str]] = {key: {} for key in keys}
        for report in reports:
            if report.array_index < 0:
                messages[keys[~report.array_index]][report.box_index] = report.damage
        self._damage |= messages
        return [report for report in reports if report.array_index >= 0]
