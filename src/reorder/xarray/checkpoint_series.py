"""The automatic checkpoints of one cluster: which published names the store lacks, and the write of them."""

import threading
import time
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator, Mapping
from concurrent.futures import CancelledError
from contextlib import AbstractContextManager, contextmanager, suppress
from hashlib import blake2b
from typing import Any, NamedTuple

from msgspec import msgpack
from msgspec.structs import replace
from xxhash import xxh3_128

from reorder.deploy.batch import deadline
from reorder.driver.frontend.publication import view_values
from reorder.driver.launch import PART_SEPARATOR, PUBLISHED_PREFIX, Value
from reorder.errors import (
    ClusterError,
    CorruptSourceError,
    DiscardedArrayError,
    LaunchCancelledError,
    NodeLostError,
)
from reorder.files.checkpoints import cluster_records
from reorder.files.checkpoints.arrays import ArrayEntry
from reorder.files.checkpoints.catalog import (
    NO_SPACE_ERRORS,
    Catalog,
    Manifest,
    find_automatic_number,
    get_manifest_key,
    list_manifest_numbers,
    read_catalog,
    read_manifest,
)
from reorder.files.checkpoints.client_writing import FileReferenceError
from reorder.files.checkpoints.cluster_records import ClusterRecord
from reorder.files.checkpoints.objects import OBJECT_PREFIX
from reorder.files.checkpoints.writing import MAX_ATTEMPTS, CheckpointWrite, Values
from reorder.primitives.block_store import BlockStore
from reorder.primitives.expressions import Source, get_nbytes, replace_sources
from reorder.primitives.payload import Payload
from reorder.primitives.remote import PrivatePayload
from reorder.protocol.coordination import ORIGINAL_HISTORY_ID
from reorder.xarray.checkpoint_values import ValueEncoder, iterate_array_keys
from reorder.xarray.checkpoints import read_numpy_array
from reorder.xarray.publishing import join_registers

MAX_DESCRIBED_NAMES = 10


class SupersededError(ClusterError):
    """The store has a checkpoint with later values than those to be written."""


class CommittedNames(NamedTuple):
    """The published names as of one commit."""

    cut_number: int
    table: dict[str, Value]
    digests: dict[str, str]
    """By name. Each client draws the serials of its versions at random, so equal ones mean equal values."""

    def view_value(self, name: str) -> Any:
        """Return the array or the xarray object. It belongs to no session, and keeps no version alive."""
        return join_registers(*view_values(self.table, name))

    def list_values(self, names: Collection[str]) -> list[Value]:
        return [value for key, value in self.table.items() if _get_name(key) in names]

    def count_bytes(self, names: Collection[str]) -> int:
        return sum(get_nbytes(value.expression) for value in self.list_values(names))


def _get_name(key: str) -> str:
    return key.removeprefix(PUBLISHED_PREFIX).partition(PART_SEPARATOR)[0]


def _get_public_data(payload: Payload) -> bytes:
    return (payload.public_payload if isinstance(payload, PrivatePayload) else payload).data


def _remove_scratch_payload(source: Source) -> Source:
    """Each client packs it again, and scratch_name identifies the array."""
    return replace(source, source=Payload(b"")) if source.scratch_name else source


def select_names(
    cut_number: int, values: Mapping[str, Value], previous: CommittedNames | None = None
) -> CommittedNames:
    """Return the published ones among values. A digest is the same in each process that reads the commit."""
    table = {key: values[key] for key in sorted(key for key in values if key.startswith(PUBLISHED_PREFIX))}
    if previous is not None and list(map(id, table.values())) == list(map(id, previous.table.values())):
        return previous._replace(cut_number=cut_number)
    hashes: dict[str, xxh3_128] = defaultdict(xxh3_128)
    for key, value in table.items():
        if PUBLISHED_PREFIX + (name := _get_name(key)) in table:
            expression = replace_sources(value.expression, _remove_scratch_payload)
            hashes[name].update(msgpack.encode((expression, value.tiles), enc_hook=_get_public_data))
    return CommittedNames(cut_number, table, {name: item.hexdigest() for name, item in hashes.items()})


def make_cluster_id(certificate: str, history_id: str | None) -> str:
    """A cluster from `reorder restore` has the certificate of its original, and is another writer."""
    text = certificate if history_id in (None, ORIGINAL_HISTORY_ID) else f"{certificate}{history_id}"
    return "cluster-" + blake2b(text.encode(), digest_size=8).hexdigest()


class NameFailure(NamedTuple):
    digest: str
    """Of the value that could not be read."""
    message: str
    needs_tasks: bool
    first_time: float
    last_time: float
    """Both are on the monotonic clock."""


class WriteMethod(NamedTuple):
    """How one process obtains the committed values."""

    create_write: Callable[[], AbstractContextManager[CheckpointWrite]]
    open_names: Callable[[], AbstractContextManager[CommittedNames]]
    """Inside this block the arrays are read, and the calling thread sends no request to the store."""
    is_cancelled: threading.Event
    is_skipped: Callable[[NameFailure], bool]
    """Whether a value that has failed is left out without another attempt."""
    reads_unchanged: bool
    """Whether unchanged names are read too, which replaces their damaged objects."""


class WrittenCheckpoint(NamedTuple):
    manifest: Manifest
    names: CommittedNames


class _Base(NamedTuple):
    """The checkpoint that the record describes."""

    documents: dict[str, Any]
    entries: dict[str, dict[str, ArrayEntry]]
    """By name and key."""


class CheckpointSeries:
    """Any number of threads and processes may write at once.

    A write reads the catalog, then the last commit, and publishes only if no other has published meanwhile.
    """

    def __init__(self, store: BlockStore, cluster_id: str, record: ClusterRecord) -> None:
        self.store, self.cluster_id, self.record = store, cluster_id, record
        self.superseded_number = record.superseded_number
        self._observed_number = 0
        """The latest automatic checkpoint that this process has seen."""
        self._active_publications: list[object] = []
        self._examined_numbers: list[int] = []
        """The manifests that supersede_latest has last listed."""
        self.unacknowledged_digests = dict(record.unacknowledged_digests)
        self.attachment_number = 0
        """The latest checkpoint when this driver attached. It can have a later cut only after a rollback."""
        self.failures: dict[str, NameFailure] = {}
        self._saved_cut_numbers: dict[str, int] = {}
        """By name, the last commit at which this process has written its value or its absence."""
        self._record_lock = threading.Lock()

    @contextmanager
    def record_publication(self) -> Iterator[None]:
        """Surround a publish. It follows each checkpoint that this process sees before the block ends."""
        self._active_publications.append(token := object())
        try:
            self._observe_checkpoint(self._observed_number)
            yield
        finally:
            self._active_publications.remove(token)

    def supersede_latest(self) -> None:
        """Call this in a publish, which follows the latest checkpoint even if it writes none."""
        if (numbers := list_manifest_numbers(self.store)) == self._examined_numbers:
            return
        number = find_automatic_number(self.store, read_catalog(self.store)) or 0
        if number > self.record.number:
            with self._record_lock:
                self._observed_number = max(self._observed_number, number)
                self.superseded_number = max(self.superseded_number, number)
            self.save_record()  # The standby writes the names of a client that is killed.
        self._examined_numbers = numbers

    def _observe_checkpoint(self, number: int) -> None:
        with self._record_lock:
            self._observed_number = number
            if self._active_publications:
                self.superseded_number = number

    def list_changed_names(self, names: CommittedNames) -> set[str]:
        """Return those that were published or unpublished since the last checkpoint."""
        old, new = (record := self.record).digests | record.inherited_digests, names.digests
        return {name for name in old.keys() | new.keys() if old.get(name) != new.get(name)}

    def list_unsaved_names(self, names: CommittedNames) -> set[str]:
        """Return the changed names whose change the program relies on."""
        return {
            name
            for name in self.list_changed_names(names)
            if self.unacknowledged_digests.get(name) != names.digests.get(name, "")
        }

    def find_failure(self, names: CommittedNames, name: str) -> NameFailure | None:
        failure = self.failures.get(name)
        return failure if failure and failure.digest == names.digests.get(name) else None

    def has_saved(self, name: str, cut_number: int, names: CommittedNames) -> bool:
        """Return whether the store has the value that name had at cut_number, or a later one."""
        return (
            name not in self.list_changed_names(names) or self._saved_cut_numbers.get(name, -1) >= cut_number
        )

    def describe_unsaved_names(
        self, names: CommittedNames, unsaved_names: Collection[str], cause: Exception | None
    ) -> str:
        """cause is the error of the whole write, if any."""
        shown_names = sorted(unsaved_names)[:MAX_DESCRIBED_NAMES]
        reasons = [
            f"{name!r}: {item.message}" for name in shown_names if (item := self.find_failure(names, name))
        ]
        reasons += [f"{type(cause).__name__}: {cause}"] if cause else []
        omitted_count = len(unsaved_names) - len(shown_names)
        return (
            f"checkpoint={self.store.url!r} lacks the last changes of the published names {shown_names}"
            + (f" and {omitted_count} more" if omitted_count else "")
            + "".join(f". {reason.rstrip('.')}" for reason in reasons)
        )

    def estimate_lead(self, names: CommittedNames, node_count: int) -> float:
        """Return the seconds before the deadline at which a write must start. It shares the resumed names."""
        stored_names = {_get_name(key) for key, value in names.table.items() if value.versions}
        nbytes, record = names.count_bytes(stored_names | self.list_changed_names(names)), self.record
        seconds = record.max_write_seconds * max(1.0, record.write_node_count / max(1, node_count))
        return deadline.estimate_lead(nbytes, node_count, record.max_write_bytes, seconds)

    def record_duration(self, seconds: float, written_bytes: int, node_count: int) -> None:
        self.update_record(
            lambda record: replace(
                record,
                max_write_seconds=max(record.max_write_seconds, seconds),
                max_write_bytes=max(record.max_write_bytes, written_bytes),
                write_node_count=node_count
                if seconds > record.max_write_seconds
                else record.write_node_count,
            )
        )

    def update_record(self, update: Callable[[ClusterRecord], ClusterRecord]) -> None:
        with self._record_lock:
            self.record = update(self.record)

    def save_record(self) -> None:
        record = replace(
            self.record,
            superseded_number=self.superseded_number,
            unacknowledged_digests=dict(self.unacknowledged_digests),
        )
        cluster_records.write_cluster_record(self.store, self.cluster_id, record)

    def _adopt_manifest(self, manifest: Manifest) -> None:
        self.update_record(
            lambda record: (
                replace(record, number=manifest.number, digests=manifest.digests, inherited_digests={})
                if manifest.number > record.number
                else record
            )
        )

    def refresh_record(self, catalog: Catalog) -> Manifest | None:
        """Learn what the other processes of this cluster have written. Return the latest automatic one."""
        latest = None
        if (number := find_automatic_number(self.store, catalog)) is not None:
            with suppress(CorruptSourceError):
                latest = read_manifest(self.store, number)
        self._observe_checkpoint(latest.number if latest else 0)
        is_superseded = latest is not None and latest.number > self.record.number
        if self.record.number not in (0, *catalog.checkpoint_numbers) and not is_superseded:
            self._forget_checkpoint(self.record.number, catalog)
        if latest is not None and latest.writer == self.cluster_id:
            self._adopt_manifest(latest)
        elif latest is not None and not latest.writer:
            latest.writer = cluster_records.read_marker(self.store, latest.number)
        return latest

    def _forget_checkpoint(self, number: int, catalog: Catalog) -> None:
        """It was deleted, or another thread has written it since catalog was read."""
        if number < catalog.next_number or self.store.read_object(get_manifest_key(number)) is None:
            self.update_record(
                lambda record: replace(record, number=0, digests={}) if record.number == number else record
            )

    def _check_order(self, latest: Manifest | None, names: CommittedNames) -> None:
        """A cluster that was left running, or a client that was displaced, has earlier values."""
        if latest is None:
            return
        if latest.writer == self.cluster_id:
            if latest.cut_number > names.cut_number and latest.number > self.attachment_number:
                raise ClusterError(f"checkpoint number {latest.number} is of a later commit")
        elif latest.number > self.record.number and latest.number != self.superseded_number:
            raise SupersededError(
                f"another cluster has since written checkpoint number {latest.number} there. Call "
                "client.checkpoint with another URL to keep them, or publish a name to supersede that "
                "checkpoint"
            )

    def _read_base(self, write: CheckpointWrite, record: ClusterRecord) -> _Base:
        base = _Base({}, {})
        if record.number in write.catalog.checkpoint_numbers:
            with suppress(CorruptSourceError):
                write.add_parent(manifest := read_manifest(self.store, record.number))
                for name, document in manifest.values.items():
                    with suppress(CorruptSourceError):
                        keys = iterate_array_keys(
                            document, lambda key: read_numpy_array(self.store, manifest.arrays[key])
                        )
                        base.entries[name] = {key: manifest.arrays[key] for key in keys}
                        base.documents[name] = document
        return base

    def write_changes(self, method: WriteMethod) -> WrittenCheckpoint | None:
        """Write the changed names that can be read, and record the others in failures.

        Return None if there is no such name. Raise if the store or the cluster fails as a whole.
        """
        try:
            return self._repeat_write(method)
        except OSError as error:
            if error.errno not in NO_SPACE_ERRORS or not self._free_space():
                raise
        return self._repeat_write(method)

    def _free_space(self) -> bool:
        """A writer that was killed has left its objects."""
        with suppress(OSError):
            cluster_records.prune_automatic(self.store, deletes_unfinished=True)
            return True
        return False

    def _repeat_write(self, method: WriteMethod) -> WrittenCheckpoint | None:
        for _ in range(MAX_ATTEMPTS):
            with method.create_write() as write, suppress(DiscardedArrayError), write.clean_up():
                latest, record = self.refresh_record(write.catalog), self.record
                if (
                    latest is not None
                    and latest.writer
                    and not cluster_records.read_marker(self.store, latest.number)
                ):
                    # Its writer has died, and only a checkpoint with a marker is pruned.
                    cluster_records.mark_automatic(self.store, latest.number, latest.writer)
                base = self._read_base(write, record)
                write.create_reserve()
                with method.open_names() as names:
                    if not (changed_names := self.list_changed_names(names)):
                        return None
                    self._check_order(latest, names)
                    contents = _Contents(self, method, write, names, base, record)
                    contents.write_names(changed_names)
                if changed_names <= contents.failed_names:
                    return None
                entries = write.finish_objects()
                if method.is_cancelled.is_set():
                    raise CancelledError
                fields = {"writer": self.cluster_id, "cut_number": names.cut_number}
                if manifest := write.create_manifest(
                    dict(sorted(contents.documents.items())), entries, digests=contents.digests, **fields
                ):
                    self._adopt_manifest(manifest)
                    saved_names = changed_names - contents.failed_names
                    self._saved_cut_numbers |= dict.fromkeys(saved_names, names.cut_number)
                    return WrittenCheckpoint(manifest, names)
        raise OSError(
            f"url={self.store.url!r} was pruned or written to, or a name was published again, during each of "
            f"{MAX_ATTEMPTS} attempts"
        )

    def record_checkpoint(self, manifest: Manifest) -> None:
        """Call this after write_changes. A later writer or reader does without its objects."""
        cluster_records.mark_automatic(self.store, manifest.number, self.cluster_id)
        self.save_record()


class _Contents:
    """The names of one write. One that cannot be read keeps its entry in the base."""

    def __init__(
        self,
        series: CheckpointSeries,
        method: WriteMethod,
        write: CheckpointWrite,
        names: CommittedNames,
        base: _Base,
        record: ClusterRecord,
    ) -> None:
        self._series, self._method, self._write, self._names = series, method, write, names
        self._base, self._base_digests = base, record.digests
        self.documents: dict[str, Any] = {}
        self.digests: dict[str, str] = {}
        self.failed_names: set[str] = set()
        self._key_owners: dict[str, set[str]] = defaultdict(set)
        for name, entries in base.entries.items():
            for key in entries:
                self._key_owners[key].add(name)

    def write_names(self, changed_names: set[str]) -> None:
        encoded: dict[str, tuple[Any, dict[str, Values]]] = {}
        kept_names = []
        for name, digest in self._names.digests.items():
            is_in_base = name in self._base.documents and self._base_digests.get(name) == digest
            if (failure := self._series.find_failure(self._names, name)) and self._method.is_skipped(failure):
                self.failed_names.add(name)
            elif is_in_base and (failure or not self._method.reads_unchanged):
                kept_names.append(name)
            else:
                try:
                    encoded[name] = self._encode_name(name)
                except Exception as error:
                    self._record_failure(name, error)
        if changed_names <= self.failed_names:
            return
        written_names = self._write_group(encoded, [*kept_names, *self.failed_names])
        self.digests |= {name: self._names.digests[name] for name in written_names}
        self._write_group({}, self.failed_names - self.documents.keys())

    def _encode_name(self, name: str) -> tuple[Any, dict[str, Values]]:
        encoder = ValueEncoder(self._write.read_array, lambda key: not self._key_owners[key] <= {name})
        document = encoder.encode_document(self._names.view_value(name), name)
        for key in encoder.arrays:
            self._key_owners[key].add(name)
        return document, encoder.arrays

    def _write_group(
        self, encoded: dict[str, tuple[Any, dict[str, Values]]], kept_names: Collection[str]
    ) -> list[str]:
        """Write encoded, and share the entries of kept_names. After a failure, repeat that in two halves."""
        base, kept_names = self._base, [name for name in kept_names if name in self._base.documents]
        arrays = {key: array for _, items in encoded.values() for key, array in items.items()}
        entries = {key: entry for name in kept_names for key, entry in base.entries[name].items()}
        try:
            self._write.write_boxes(arrays | entries)
        except Exception as error:
            if not encoded or not self._concerns_one_name(error):
                raise
            if len(encoded) == 1 and not entries:
                self._record_failure(next(iter(encoded)), error)
                encoded = {}
            else:
                items, middle = list(encoded.items()), len(encoded) // 2
                return self._write_group(dict(items[:middle]), kept_names) + self._write_group(
                    dict(items[middle:]), []
                )
        self.documents |= {name: base.documents[name] for name in kept_names}
        self.digests |= {name: self._base_digests.get(name, "") for name in kept_names}
        self.documents |= {name: document for name, (document, _) in encoded.items()}
        for name in encoded:
            self._series.failures.pop(name, None)
        return list(encoded)

    def _concerns_one_name(self, error: Exception) -> bool:
        if self._method.is_cancelled.is_set() or type(error) is ClusterError:
            return False
        if isinstance(error, OSError):
            store = self._series.store
            return error.filename != store.url and not str(error.filename).startswith(
                store.get_url(OBJECT_PREFIX)
            )
        return not isinstance(error, NodeLostError | DiscardedArrayError | LaunchCancelledError)

    def _record_failure(self, name: str, error: Exception) -> None:
        if not self._concerns_one_name(error):
            raise error
        now, previous = time.monotonic(), self._series.find_failure(self._names, name)
        needs_tasks = isinstance(error, FileReferenceError)
        self.failed_names.add(name)
        self._series.failures[name] = NameFailure(
            self._names.digests[name],
            previous.message if previous and needs_tasks else f"{type(error).__name__}: {error}",
            needs_tasks,
            previous.first_time if previous else now,
            now,
        )
