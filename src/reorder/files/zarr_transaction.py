"""The one way to change a Zarr store: stage everything, keep the readers' values, commit, and publish.

Until publication the target is only read. A write task is therefore idempotent, even if it reads the target.
"""

import json
import tempfile
import threading
from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import ExitStack, suppress
from functools import partial, wraps
from math import prod
from typing import Any, NamedTuple, ParamSpec, Protocol, TypeVar

import zarr
from zarr.abc.store import Store
from zarr.storage import FsspecStore, StorePath, ZipStore

from reorder.array.core.array import Array
from reorder.errors import SourceChangedError
from reorder.files.chunk_files import FileWriter, make_conflict_error
from reorder.files.locations import Location, is_cache, join_key, remove_cache
from reorder.files.object_store.client_staging import ClientStagingArea
from reorder.files.object_store.clients import IcechunkClient, make_client
from reorder.files.object_store.credentials import pack_source
from reorder.files.object_store.event_loop import run_all, wait_for, wait_for_all, wait_for_both
from reorder.files.object_store.icechunk_staging import IcechunkStagingArea
from reorder.files.object_store.staging import (
    InterruptedCompletionError,
    ObjectStagingArea,
    OutrankedUploadError,
    begin_object_staging,
)
from reorder.files.object_store.writers import UploadWriter
from reorder.files.opened_arrays import forget_sources
from reorder.files.patching import surround_patch
from reorder.files.posix.filesystem import remove_tree
from reorder.files.posix.staging import StagedFileWriter
from reorder.files.posix.zarr_staging import DirectoryStagingArea, begin_directory_staging
from reorder.files.sessions import WriteBarrier
from reorder.files.streaming import stream_array
from reorder.files.task_results import Sink, run_staging_tasks
from reorder.files.zarr_conflicts import PartlyWrittenFiles, StagedDimensions, list_replaced_keys
from reorder.files.zarr_filters import find_codec_tolerance
from reorder.files.zarr_keys import METADATA_NAMES, NODE_METADATA_NAMES
from reorder.files.zarr_layout import ZarrLayout, iterate_cells, make_selection
from reorder.files.zarr_metadata import get_chunk_grid, get_file_grid, get_layout
from reorder.files.zarr_opening import make_source
from reorder.files.zarr_overlay import OverlayStore
from reorder.files.zarr_sink import ZarrSink
from reorder.files.zarr_source import ZarrSource
from reorder.primitives.contexts import contextmanager
from reorder.primitives.expressions import Source
from reorder.primitives.payload import pack_object
from reorder.protocol.grid import Region, get_region_shape
from reorder.protocol.version import encode_dtype

MAX_UPLOAD_ATTEMPTS = 4

_Parameters = ParamSpec("_Parameters")
_Result = TypeVar("_Result")

_client_store_lock = threading.RLock()
"""Held for a whole write to a store that has neither locks nor versions, such as an Icechunk session."""


class StagingArea(Protocol):
    """Where the new files of a target wait for publication."""

    target: Store
    staged: StorePath
    is_empty: bool | None
    """Whether the target had no entries, if opening the area has shown that."""
    node_paths: Collection[str]
    """Set before publish. A writer that names one of these arrays or groups as its store is excluded too."""

    def get_path(self, key: str) -> str:
        """Return the name by which a source knows a key of the target."""

    async def record_versions(self, prefix: str) -> None:
        """Have publish raise if another writer changes anything at or below prefix from now on."""

    def create_writer(self, prefix: str) -> FileWriter | None:
        """Return the writer of the array at prefix, or None if tasks cannot write to this area."""

    def prepare_tasks(self, replaced: Collection[str], staged_keys: Collection[str]) -> None:
        """Called when the client has written staged_keys to staged, and before the writers are pickled."""

    def publish(
        self, replaced: Collection[str], validate: Callable[[], None], task_results: Sequence[str]
    ) -> None:
        """Apply the staged files to the target, unless validate raises while other writers are excluded."""


class _TaskWrite(NamedTuple):
    array: Array
    region: Region
    aligned_region: Region
    """region, extended to whole files."""
    sink: ZarrSink
    old_values: Source | None
    """Supplies the rest of the files that region covers in part."""

    def describe_sink(self) -> Sink:
        expression = self.array.get_expression()
        if self.old_values is not None:
            expression = surround_patch(expression, self.region, self.old_values, self.aligned_region)
        return expression, get_file_grid(self.sink.layout, self.aligned_region), pack_object(self.sink)

    def check_receipts(self, receipts: Collection[str]) -> None:
        if not (prefix := self.sink.receipt_prefix):
            return
        regions = (json.loads(text.removeprefix(prefix)) for text in receipts if text.startswith(prefix))
        count = sum(prod(get_region_shape(region)) for region in regions)
        if count < (expected_count := prod(get_region_shape(self.aligned_region))):
            raise OSError(f"tasks reported {count} of {expected_count} elements, so the write was discarded")


class ZarrTransaction:
    """Write metadata and small arrays to store with zarr-python, add the large ones, and call commit."""

    def __init__(self, area: StagingArea, barrier: WriteBarrier) -> None:
        self._area = area
        self._barrier = barrier
        self.store = OverlayStore(area.target, area.staged, area.record_versions)
        if isinstance(area, ObjectStagingArea):
            self.store.preload_target(area.initial_values, area.initial_names)
        self._task_writes: list[_TaskWrite] = []
        self._client_writes: list[Callable[[], None]] = []
        self._written_keys: set[str] = set()
        self._partly_written_files: list[PartlyWrittenFiles] = []
        self._dimensions: StagedDimensions
        self.is_new = not self.has_entries("") if area.is_empty is None else area.is_empty
        if self.is_new:
            self.store.replaced_prefixes.add("")

    def get_path(self, key: str = "") -> str:
        return self._area.get_path(key)

    def has_entries(self, prefix: str) -> bool:
        return wait_for(_has_item(self.store.list_dir(prefix))) or self.is_node(prefix)

    def is_node(self, prefix: str) -> bool:
        return any(wait_for_all(*[self.store.exists(join_key(prefix, name)) for name in NODE_METADATA_NAMES]))

    def prefetch_group(
        self, prefix: str, member_names: Collection[str], index_names: Collection[str]
    ) -> None:
        """Read concurrently what xarray reads in sequence before it updates a group of an object store."""
        if self.is_new or not isinstance(self._area, ObjectStagingArea):
            return
        keys = [join_key(prefix, name) for name in METADATA_NAMES]
        (document, *_), _ = wait_for_all(
            self.store.prefetch_values(keys), _has_item(self.store.list_dir(prefix))
        )
        documents, first_chunk = (
            (["zarr.json"], "c/0") if document else ([".zarray", ".zattrs", ".zgroup"], "0")
        )
        names = [f"{member}/{name}" for member in member_names for name in documents]
        names += [f"{member}/{first_chunk}" for member in index_names]
        wait_for(self.store.prefetch_values([join_key(prefix, name) for name in names]))

    def check_replaceable(self, prefix: str) -> None:
        """Raise if prefix holds anything other than a Zarr array or group."""
        if not self.is_node(prefix) and self.has_entries(prefix):
            raise FileExistsError(
                f"{self.get_path(prefix)} exists and is not a Zarr store, so it is not overwritten"
            )

    def add_write(self, array: Array, target: zarr.Array[Any], starts: tuple[int, ...]) -> None:
        """Have commit write array into target, which is an array of store, at element starts."""
        region = _make_region(starts, array.shape)
        writer = (
            None if array.dtype.hasobject or target.dtype.hasobject else self._area.create_writer(target.path)
        )
        if writer is None or not array.size:
            self.declare_write(target, starts, array.shape)
            self.add_client_write(partial(stream_array, array, target, starts))
            return
        layout = get_layout(target)
        aligned_region = tuple(layout.align_range(axis, *span) for axis, span in enumerate(region))
        self._written_keys.update(keys := self._list_updated_keys(target.path, layout, region))
        has_old_files = not self.store.is_replaced(target.path)
        if isinstance(self._area, DirectoryStagingArea):
            self._area.task_keys.extend(keys)
        if isinstance(writer, UploadWriter):
            writer = writer._replace(has_old_files=has_old_files)
        writes_empty_chunks = target.config.write_empty_chunks or target.fill_value is None
        origin = tuple(start for start, _ in aligned_region)
        # Only the files of a directory are published without being named by a result.
        receipt_prefix = "" if isinstance(writer, StagedFileWriter) else f"#{len(self._task_writes)}:"
        sink = ZarrSink(
            writer,
            layout,
            origin,
            writes_empty_chunks,
            has_old_files,
            receipt_prefix,
            find_codec_tolerance(target),
            target.path,
        )
        old_values = None if aligned_region == region else self._open_old_values(target, layout, region)
        self._task_writes.append(_TaskWrite(array, region, aligned_region, sink, old_values))

    def add_client_write(self, write: Callable[[], None]) -> None:
        """Have commit call write, which assigns to declared regions of arrays of store."""
        self._client_writes.append(write)

    def declare_write(self, target: zarr.Array[Any], starts: tuple[int, ...], shape: tuple[int, ...]) -> None:
        region = _make_region(starts, shape)
        self._written_keys.update(self._list_updated_keys(target.path, get_layout(target), region))

    def _list_updated_keys(self, prefix: str, layout: ZarrLayout, region: Region) -> list[str]:
        """Return the files of region, unless the array at prefix is replaced as a whole."""
        if self.store.is_replaced(prefix):
            return []
        cells = iterate_cells(make_selection(region), layout.file_shape)
        return [join_key(prefix, layout.key_format.format(*cell.position)) for cell in cells]

    def _open_old_values(self, target: zarr.Array[Any], layout: ZarrLayout, region: Region) -> Source:
        snapshot = make_source(zarr.open_array(self._area.target, path=target.path, mode="r")).snapshot
        regions = []
        for position, inner, _ in iterate_cells(make_selection(region), layout.file_shape):
            file_region = tuple(
                layout.get_file_range(axis, index, index) for axis, index in enumerate(position)
            )
            if tuple(map(len, inner)) != get_region_shape(file_region):
                regions.append(file_region)
        self._partly_written_files.append(files := PartlyWrittenFiles(ZarrSource(snapshot, layout), regions))
        payload = pack_source(files.source)
        return Source(
            layout.shape,
            encode_dtype(layout.dtype),
            payload,
            get_chunk_grid(target),
            snapshot.detects_changes,
        )

    def commit(self) -> None:
        """Write the added arrays and publish. After an error the target is unchanged."""
        self._dimensions = StagedDimensions(self.store)
        if not self.is_new:
            # The members of an archive have one version.
            prefixes = [""] if isinstance(self._area.target, ZipStore) else self.store.replaced_prefixes
            replaced_paths = list(map(self.get_path, prefixes))
            keys = (
                key for key in self.store.changed_keys | self._written_keys if not self.store.is_replaced(key)
            )
            self._barrier.protect_readers(replaced_paths, changed_paths := list(map(self.get_path, keys)))
            forget_sources(changed_paths)
        if isinstance(area := self._area, ObjectStagingArea):
            if area.may_hide_old_objects:
                area.replaced_keys = list_replaced_keys(self.store, area.target, area.initial_versions)
            if self._client_writes:
                self._write_in_client()
            area.session = self._task_writes[0].array.session if self._task_writes else None
            # Tasks read nothing that the client stages.
            task_results, _ = wait_for_both(
                self._run_tasks, run_all(self.store.flush_values(), area.prepare_publication())
            )
        else:
            self._write_in_client()
            task_results = self._run_tasks()
        for _ in range(MAX_UPLOAD_ATTEMPTS - 1):
            with suppress(OutrankedUploadError):
                self._publish_results(task_results)
                return
            task_results = self._run_tasks()
        self._publish_results(task_results)

    def _publish_results(self, task_results: Sequence[str]) -> None:
        self._barrier.commit_launches()
        self._area.node_paths = self.store.get_node_paths()
        self._area.publish(self.store.replaced_prefixes, self._check_conflicts, task_results)

    def _write_in_client(self) -> None:
        wait_for(self.store.flush_values())
        for write in self._client_writes:
            write()

    def _run_tasks(self) -> list[str]:
        """Return the results of the writers."""
        self._area.prepare_tasks(self.store.replaced_prefixes, self.store.changed_keys)
        if not self._task_writes:
            return []
        self._barrier.start_commits()
        try:
            with (session := self._task_writes[0].array.session).get_lock():
                sinks = [write.describe_sink() for write in self._task_writes]
                task_results = run_staging_tasks(session, "to_zarr", sinks)
        except SourceChangedError:
            self._check_partly_written_files()
            raise
        receipts = {text for text in task_results if text.startswith("#")}
        for task_write in self._task_writes:
            task_write.check_receipts(receipts)
        return [text for text in task_results if text not in receipts]

    def _check_conflicts(self) -> None:
        """Raise if another writer has changed a file from which the staged files were derived."""
        if self.is_new and wait_for(make_client(self._area.target).has_root_entries()):
            raise make_conflict_error(self.get_path())
        if changed_keys := wait_for(self.store.find_changed_reads()):
            raise make_conflict_error(self.get_path(min(changed_keys)))
        if path := self._dimensions.find_conflicting_member(self._area.target):
            raise make_conflict_error(self.get_path(path))
        self._check_partly_written_files()

    def _check_partly_written_files(self) -> None:
        for files in self._partly_written_files:
            files.check_unchanged()


def _make_region(starts: tuple[int, ...], shape: tuple[int, ...]) -> Region:
    return tuple((start, start + length) for start, length in zip(starts, shape, strict=True))


async def _has_item(iterator: Any) -> bool:
    return await anext(iterator, None) is not None


@contextmanager
def begin_transaction(
    location: Location, barrier: WriteBarrier, array_path: str | None = None
) -> Iterator[ZarrTransaction]:
    """Yield a new transaction. The store is unchanged unless the block calls its commit method.

    If the block will create an array at array_path, an object store reads what that needs in advance.
    """
    with ExitStack() as stack:
        stack.callback(barrier.check_held_launches)
        area: StagingArea
        if isinstance(location, str):
            area = stack.enter_context(begin_directory_staging(location))
        elif isinstance(location, FsspecStore) and is_cache(location.fs):
            area = stack.enter_context(begin_object_staging(make_client(remove_cache(location)), array_path))
            if not area.is_empty:
                raise ValueError(
                    f"{area.get_path('')} exists, and a cache would keep its old contents; write to its URL "
                    "without the cache"
                )
        elif (client := make_client(location)).is_writable_by_tasks:
            area = stack.enter_context(begin_object_staging(client, array_path))
        else:
            stack.enter_context(_client_store_lock)
            stack.callback(remove_tree, directory := tempfile.mkdtemp(prefix="reorder-staging-"))
            if (
                isinstance(client, IcechunkClient)
                and not client.get_session().has_uncommitted_changes
                and (fork := client.fork_session()) is not None
                and not client.has_relative_path()  # A node would resolve it against its own directory.
            ):
                area = IcechunkStagingArea(client, directory, fork)
            else:
                area = ClientStagingArea(client, directory)
        yield ZarrTransaction(area, barrier)


def repeat_interrupted_write(write: Callable[_Parameters, _Result]) -> Callable[_Parameters, _Result]:
    """Decorate a function that makes one transaction, and does not modify its arguments."""

    @wraps(write)
    def write_with_retries(*args: _Parameters.args, **options: _Parameters.kwargs) -> _Result:
        for _ in range(MAX_UPLOAD_ATTEMPTS - 1):
            with suppress(InterruptedCompletionError):
                return write(*args, **options)
        return write(*args, **options)

    return write_with_retries


def check_writable(store: Any) -> None:
    """Raise for a store object that is read-only. Resolving its location would lose that flag."""
    if getattr(store, "read_only", False):
        raise ValueError("the store was opened in read-only mode and does not support writing")
