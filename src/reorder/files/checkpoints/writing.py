"""Writes the arrays of one program position, and publishes them with one manifest."""

import secrets
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Any

from msgspec import msgpack
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.core.file_stages import launch_sinks
from reorder.driver.frontend.result_collection import collect_results
from reorder.driver.frontend.session import Session
from reorder.errors import CorruptSourceError
from reorder.files.checkpoints.arrays import (
    ArrayEntry,
    BoxReport,
    CheckpointSink,
    encode_table,
    list_object_ids,
)
from reorder.files.checkpoints.catalog import (
    RESERVE_BYTES,
    RESERVE_KEY,
    Catalog,
    CheckpointRecord,
    Manifest,
    create_manifest,
    describe_checkpoint,
    read_catalog,
    read_manifest,
)
from reorder.files.checkpoints.layout import plan_layout
from reorder.files.checkpoints.objects import (
    check_objects_exist,
    get_object_key,
    get_write_prefix,
    make_write_id,
)
from reorder.files.checkpoints.restoring import find_restored_entry
from reorder.files.sessions import WriteBarrier
from reorder.primitives.block_store import BlockStore
from reorder.primitives.tiling import fit_tiles
from reorder.protocol.grid import make_full_region

MAX_ATTEMPTS = 5
CLIENT_TILE_BYTES = 8 << 20
"""For a NumPy array."""
MAX_CLIENT_THREADS = 16

Values = Array | NDArray[Any]


def write_arrays(
    session: Session,
    store: BlockStore,
    documents: dict[str, Any],
    arrays: Mapping[str, Values],
    is_incremental: bool,
    checks_restored: bool = True,
) -> CheckpointRecord:
    """Publish a checkpoint of documents, which refer to arrays by their keys.

    With checks_restored, an unchanged restored array that lacks an object raises CorruptSourceError.
    """
    barrier = WriteBarrier([session], is_transaction=True)
    try:
        with session.get_lock():
            for _ in range(MAX_ATTEMPTS):
                write = _Write(session, barrier, store, is_incremental, checks_restored)
                if manifest := write.publish_checkpoint(documents, arrays):
                    return describe_checkpoint(manifest)
    finally:
        barrier.check_held_launches()
    raise OSError(
        f"no checkpoint was written, because url={store.url!r} was pruned during each of {MAX_ATTEMPTS} "
        "attempts; prune between checkpoints"
    )


class _Write:
    """One attempt, whose objects have their own prefix."""

    def __init__(
        self,
        session: Session,
        barrier: WriteBarrier,
        store: BlockStore,
        is_incremental: bool,
        checks_restored: bool,
    ) -> None:
        self._checks_restored = checks_restored
        self._session, self._barrier, self._store = session, barrier, store
        self._catalog = read_catalog(store)
        self._id = make_write_id(self._catalog.generation)
        self._parents: dict[str, ArrayEntry] = {}
        if is_incremental and self._catalog.checkpoint_numbers:
            with suppress(CorruptSourceError):
                self._parents = read_manifest(store, self._catalog.checkpoint_numbers[-1]).arrays
        self._written_sizes: dict[bytes, int] = {}
        self._may_be_published = False

    def publish_checkpoint(self, documents: dict[str, Any], arrays: Mapping[str, Values]) -> Manifest | None:
        """Return None if a prune has intervened, which may delete the objects that were written or reused."""
        try:
            if RESERVE_KEY not in self._store.list_names():
                self._store.put_object(RESERVE_KEY, [secrets.token_bytes(RESERVE_BYTES)])
            entries = self._write_objects(arrays)
            # The task that created the directory may have died before its fsync.
            self._store.sync_prefix(get_write_prefix(self._id) if self._written_sizes else "")
            self._barrier.commit_launches()
            return self._create_manifest(documents, entries)
        except OSError:
            with suppress(OSError):
                if self._is_fenced(read_catalog(self._store)):
                    return None
            raise
        finally:
            if not self._may_be_published:
                with suppress(OSError):  # The next prune deletes what remains.
                    self._store.delete_prefix(get_write_prefix(self._id))

    def _is_fenced(self, catalog: Catalog) -> bool:
        return catalog.generation != self._catalog.generation

    def _create_manifest(self, documents: dict[str, Any], entries: dict[str, ArrayEntry]) -> Manifest | None:
        while not self._is_fenced(catalog := read_catalog(self._store)):
            manifest = Manifest(
                number=catalog.next_number,
                generation=catalog.generation,
                values=documents,
                arrays=entries,
                written_bytes=sum(self._written_sizes.values()),
            )
            self._may_be_published = True
            if create_manifest(self._store, manifest):
                # A prune may have deleted another manifest of that number since the catalog was read.
                return manifest if manifest.number in read_catalog(self._store).checkpoint_numbers else None
            self._may_be_published = False
        return None

    def _write_objects(self, arrays: Mapping[str, Values]) -> dict[str, ArrayEntry]:
        entries: dict[str, ArrayEntry] = {}
        sinks: dict[str, CheckpointSink] = {}
        parent_entries = set(self._parents.values())
        for key, array in arrays.items():
            entry = find_restored_entry(self._store, array) if isinstance(array, Array) else None
            if entry is not None and entry in parent_entries:
                if self._checks_restored:
                    check_objects_exist(self._store, list_object_ids(self._store, entry))
                entries[key] = entry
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
        reports = self._run_tasks([(sink, arrays[key]) for key, sink in sinks.items()])

        def finish_array(key: str) -> ArrayEntry:
            sink, array = sinks[key], arrays[key]
            if isinstance(array, Array):
                return self._write_table(key, sink, reports[sink.array_index])
            return self._write_table(key, sink, sink.write_region(make_full_region(array.shape), array))

        with ThreadPoolExecutor(MAX_CLIENT_THREADS, "reorder-checkpoint") as pool:
            entries.update(zip(sinks, pool.map(finish_array, sinks), strict=True))
        self._check_objects_visible()
        return entries

    def _run_tasks(self, items: list[tuple[CheckpointSink, Values]]) -> list[list[BoxReport]]:
        """Return the reports for each of items. The tasks of one launch write all distributed arrays."""
        stages = [
            (array.get_expression(), sink.layout.boxes, self._store.pack_payload(sink))
            for sink, array in items
            if isinstance(array, Array)
        ]
        reports: list[list[BoxReport]] = [[] for _ in items]
        if stages:
            self._barrier.start_commits()
            for result in collect_results(
                self._session, "checkpoint", lambda begin_launch: launch_sinks(begin_launch, stages), True
            ):
                for report in msgpack.decode(result, type=list[BoxReport]):
                    reports[report.array_index].append(report)
        return reports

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
