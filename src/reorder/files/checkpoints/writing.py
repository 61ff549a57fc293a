"""Writes the arrays of one program position, and publishes them with one manifest."""

import secrets
from abc import ABC, abstractmethod
from collections.abc import Container, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from typing import Any, Literal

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
from reorder.files.checkpoints.restoring import add_refill_sources, find_restored_entry, release_unused_holds
from reorder.files.sessions import WriteBarrier
from reorder.primitives.block_store import BlockStore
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
    is_exclusive: bool = False,
) -> Manifest:
    """Publish a checkpoint of documents, which refer to arrays by their keys.

    With is_exclusive, the write starts again if another has published, which fails in a displaced client.
    """
    barrier = WriteBarrier([session], is_transaction=True)
    try:
        with session.get_lock():
            for _ in range(MAX_ATTEMPTS):
                write = _TaskWrite(session, barrier, store, is_incremental, restored_check)
                with write.clean_up():
                    entries = write.write_objects(arrays)
                    barrier.commit_launches()
                    if manifest := write.create_manifest(documents, entries, is_exclusive):
                        add_refill_sources(session.channel, store, manifest, arrays)
                        release_unused_holds(session)
                        return manifest
    finally:
        barrier.check_held_launches()
    cause = "pruned or written to" if is_exclusive else "pruned"
    raise OSError(
        f"no checkpoint was written, because url={store.url!r} was {cause} during each of {MAX_ATTEMPTS} "
        "attempts; prune between checkpoints"
    )


class CheckpointWrite(ABC):
    """One attempt, whose objects have their own prefix."""

    def __init__(self, store: BlockStore, is_incremental: bool) -> None:
        self._store = store
        self._catalog = read_catalog(store)
        self._id = make_write_id(self._catalog.generation)
        self.parent: Manifest | None = None
        if is_incremental and self._catalog.checkpoint_numbers:
            with suppress(CorruptSourceError):
                self.parent = read_manifest(store, self._catalog.checkpoint_numbers[-1])
        self._parents = self.parent.arrays if self.parent else {}
        self._unverified_arrays: dict[str, str] = {}
        self._written_sizes: dict[bytes, int] = {}
        self._may_be_published = False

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
        return catalog.generation != self._catalog.generation

    def create_manifest(
        self, documents: dict[str, Any], entries: dict[str, ArrayEntry], is_exclusive: bool = False
    ) -> Manifest | None:
        """Return None if a prune has intervened, which may delete the objects that were written or reused.

        With is_exclusive, also if another checkpoint has, because that one may have later values.
        """
        while not self._is_fenced(catalog := read_catalog(self._store)):
            if is_exclusive and catalog.next_number > self._catalog.next_number:
                break
            manifest = Manifest(
                number=catalog.next_number,
                generation=catalog.generation,
                values=documents,
                arrays=entries,
                written_bytes=sum(self._written_sizes.values()),
                unverified_arrays=self._unverified_arrays,
            )
            self._may_be_published = True
            if create_manifest(self._store, manifest):
                # A prune may have deleted another manifest of that number since the catalog was read.
                return manifest if manifest.number in read_catalog(self._store).checkpoint_numbers else None
            self._may_be_published = False
        return None

    def write_objects(
        self, arrays: Mapping[str, Values], unchanged_keys: Container[str] = ()
    ) -> dict[str, ArrayEntry]:
        """The arrays of unchanged_keys equal those of the parent with the same keys."""
        if RESERVE_KEY not in self._store.list_names():
            self._store.put_object(RESERVE_KEY, [secrets.token_bytes(RESERVE_BYTES)])
        entries: dict[str, ArrayEntry] = {}
        sinks: dict[str, CheckpointSink] = {}
        parent_entries = set(self._parents.values())
        for key, array in arrays.items():
            entry = find_restored_entry(self._store, array) if isinstance(array, Array) else None
            if key in unchanged_keys or (entry is not None and entry in parent_entries):
                entries[key] = entry or self._parents[key]
                continue
            tiles = (
                array.tiles
                if isinstance(array, Array)
                else fit_tiles(array.shape, CLIENT_TILE_BYTES // max(1, array.itemsize))
            )
            parent = self._parents.get(key)
            layout = plan_layout(tiles, array.dtype, parent.layout if parent else None)
            if layout.box_count:
                sinks[key] = CheckpointSink(self._store, self._id, len(sinks), layout, parent)
            else:
                entries[key] = ArrayEntry(layout, "", 0)
        shared_entries = {key: entry for key, entry in entries.items() if entry.table_length}
        self._unverified_arrays = dict.fromkeys(shared_entries, "")
        reports: list[list[BoxReport]] = [[] for _ in sinks]
        distributed = [
            (sink, array) for key, sink in sinks.items() if isinstance(array := arrays[key], Array)
        ]
        for report in self._write_distributed_arrays(distributed, shared_entries):
            reports[report.array_index].append(report)

        def finish_array(key: str) -> ArrayEntry:
            sink, array = sinks[key], arrays[key]
            if isinstance(array, Array):
                return self._write_table(key, sink, reports[sink.array_index])
            return self._write_table(key, sink, sink.write_region(make_full_region(array.shape), array))

        with ThreadPoolExecutor(MAX_CLIENT_THREADS, "reorder-checkpoint") as pool:
            entries.update(zip(sinks, pool.map(finish_array, sinks), strict=True))
        self._check_objects_visible()
        # The task that created the directory may have died before its fsync.
        self._store.sync_prefix(get_write_prefix(self._id) if self._written_sizes else "")
        return entries

    @abstractmethod
    def _write_distributed_arrays(
        self, items: list[tuple[CheckpointSink, Array]], shared_entries: dict[str, ArrayEntry]
    ) -> list[BoxReport]:
        """Return the reports of items. Update _unverified_arrays for the shared_entries that are read."""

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


class _TaskWrite(CheckpointWrite):
    """The tasks of one launch write all distributed arrays, and read the objects of the restored ones."""

    def __init__(
        self,
        session: Session,
        barrier: WriteBarrier,
        store: BlockStore,
        is_incremental: bool,
        restored_check: RestoredCheck,
    ) -> None:
        super().__init__(store, is_incremental)
        self._session, self._barrier, self._restored_check = session, barrier, restored_check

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
        self._barrier.start_commits()
        results = collect_results(
            self._session, "checkpoint", lambda begin_launch: launch_sinks(begin_launch, stages), True
        )
        reports = [report for result in results for report in msgpack.decode(result, type=list[BoxReport])]
        messages: dict[str, dict[int, str]] = {key: {} for key in keys}
        for report in reports:
            if report.array_index < 0:
                messages[keys[~report.array_index]][report.box_index] = report.damage
        for key in keys:
            self._record_damage(key, shared_entries[key], messages[key])
        return [report for report in reports if report.array_index >= 0]

    def _record_damage(self, key: str, entry: ArrayEntry, messages: dict[int, str]) -> None:
        """messages has the damage of each box that a task has read, or an empty string."""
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
