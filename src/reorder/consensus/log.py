"""One replica's copy of the replicated log, and its on-disk format.

The file is a header followed by checksummed records. It only grows, until a snapshot replaces it.
"""

import logging
import struct
import zlib
from collections import deque
from collections.abc import Callable
from typing import Protocol

from msgspec import Struct, msgpack
from msgspec.structs import replace

from reorder.protocol.coordination import ORIGINAL_HISTORY_ID

logger = logging.getLogger(__name__)

FORMAT_VERSION = 5
"""Versions 2, 4 and 5 only add fields, whose defaults give older files their meaning.

Number 3 is taken by encrypted_disk, which wraps a file of this format.
"""
MIN_COMPACTION_BYTES = 1 << 20

_MAGIC = b"REORDLOG"
_FILE_HEADER = _MAGIC + FORMAT_VERSION.to_bytes(4, "little")
_RECORD_HEADER = struct.Struct("<II")
"""Length and CRC-32 of the record's payload."""

Configuration = tuple[tuple[str, ...], ...]
"""One set of replica addresses, or the old and the new set during a replacement. Each needs a quorum."""


Migration = Callable[[bytes, bool], bytes]
"""Rewrites a command, or a state if its second argument is True, when a log is opened."""


class Disk(Protocol):
    """One file. Writes become durable in the order of the calls."""

    @property
    def error(self) -> str | None:
        """Why writes fail at present. They stay pending until they succeed."""

    def read(self) -> tuple[bytes, bool]:
        """Return the content, and whether it is known to be the last that a voting replica wrote."""

    def write(self, data: bytes, replace: bool, is_voting: bool, on_durable: Callable[[], None]) -> None:
        """Append data, or replace the content atomically, without blocking. on_durable runs later."""


class LogEntry(Struct, frozen=True, array_like=True):
    term: int
    command: bytes = b""
    configuration: Configuration = ()
    """If not empty, it takes effect as soon as the entry is in the log."""
    author: int = 0
    """The incarnation of the leader. Two copies of a log that both run reuse terms, but not incarnations."""


class LogSnapshot(Struct, frozen=True, tag=0, array_like=True):
    """Replaces the entries up to index. Index 0 is an empty disk, and bootstrap creates index 1."""

    index: int = 0
    term: int = 0
    configuration: Configuration = ()
    state: bytes = b""
    author: int = 0
    history_id: str = ORIGINAL_HISTORY_ID
    restored_position: tuple[int, int] | None = None
    """The last position of this replica's log at its restore. The next snapshot omits it."""


class _Vote(Struct, tag=1, array_like=True):
    term: int
    incarnation: int


class _Entries(Struct, tag=2, array_like=True):
    """Replaces every entry from first_index on."""

    first_index: int
    entries: list[LogEntry]
    commit_index: int = 0
    """A lower bound: a commit alone causes no write."""


_Record = LogSnapshot | _Vote | _Entries


def _encode_record(record: _Record) -> bytes:
    payload = msgpack.encode(record)
    return _RECORD_HEADER.pack(len(payload), zlib.crc32(payload)) + payload


def _decode_records(data: bytes) -> tuple[list[_Record], bool]:
    """Return the records before the first damaged byte, and whether the file is intact."""
    if not data.startswith(_MAGIC) or len(data) < len(_FILE_HEADER):
        return [], not data
    version = int.from_bytes(data[len(_MAGIC) : len(_FILE_HEADER)], "little")
    if version not in (1, 2, 4, FORMAT_VERSION):
        raise ValueError(
            f"the coordinator log has format version {version}, expected 1, 2, 4 or {FORMAT_VERSION}"
        )
    decoder = msgpack.Decoder(_Record)
    records: list[_Record] = []
    offset = len(_FILE_HEADER)
    while offset + _RECORD_HEADER.size <= len(data):
        length, checksum = _RECORD_HEADER.unpack_from(data, offset)
        start = offset + _RECORD_HEADER.size
        payload = data[start : start + length]
        if length == 0 or len(payload) != length or zlib.crc32(payload) != checksum:
            break
        records.append(decoder.decode(payload))
        offset = start + length
    return records, offset == len(data)


class Log:
    """Changes take effect in memory at once. durable_index and call_when_durable follow the disk."""

    def __init__(self, disk: Disk, on_progress: Callable[[], None], migrate: Migration | None = None) -> None:
        self._disk = disk
        self._on_progress = on_progress
        self.term = 0
        self.voted_for = 0
        """Incarnation of the candidate, or 0. Not its address, because a candidate can forget a campaign."""
        self.snapshot = LogSnapshot()
        self._entries: list[LogEntry] = []
        self._appended_bytes = 0
        self._pending_indices: deque[int] = deque()
        self._pending_callbacks: deque[list[Callable[[], None]]] = deque()
        data, is_current = disk.read()
        records, is_intact = _decode_records(data)
        if not is_intact:
            logger.warning("The log is torn or corrupt after %d records; the rest is discarded", len(records))
        stored_commit_index = 0
        for record in records:
            if isinstance(record, LogSnapshot):
                self.snapshot = record
            elif isinstance(record, _Vote):
                self.term, self.voted_for = record.term, record.incarnation
            else:
                self._entries[record.first_index - self.snapshot.index - 1 :] = record.entries
                stored_commit_index = record.commit_index
        if migrate is not None:
            self.snapshot = replace(self.snapshot, state=migrate(self.snapshot.state, True))
            self._entries = [replace(entry, command=migrate(entry.command, False)) for entry in self._entries]
        self.commit_index = max(self.snapshot.index, stored_commit_index)
        """The entries up to it are committed and applied."""
        self.is_current = is_current and is_intact and not self.is_empty
        """The log is known to have everything that this replica ever acknowledged."""
        self.configuration_index, self.configuration = self._find_configuration(self.last_index)
        # What was read may be only in the page cache. Rewriting it also removes a torn tail.
        self.durable_index = 0
        self._rewrite_file()

    @property
    def is_empty(self) -> bool:
        return self.snapshot.index == 0

    @property
    def history_id(self) -> str:
        """A log without entries takes that of its first leader."""
        return self.snapshot.history_id

    @property
    def is_unchanged_since_restore(self) -> bool:
        return self.snapshot.restored_position == self.get_last_position()

    @property
    def has_commit_in_history(self) -> bool:
        """False from a restore until an entry after those of the backup is known to be committed."""
        return (
            self.snapshot.restored_position is None or self.commit_index > self.snapshot.restored_position[1]
        )

    @property
    def last_index(self) -> int:
        return self.snapshot.index + len(self._entries)

    @property
    def needs_compaction(self) -> bool:
        """True when a snapshot costs no more than the appends since the last one did.

        Also after the first commit since a restore, which the stored commit index need not show.
        """
        if self.snapshot.restored_position is not None and self.has_commit_in_history:
            return True
        return self._appended_bytes > max(MIN_COMPACTION_BYTES, len(self.snapshot.state))

    def get_addresses(self) -> tuple[str, ...]:
        return tuple(dict.fromkeys(address for replicas in self.configuration for address in replicas))

    def get_leaving_addresses(self) -> list[str]:
        """Return the replicas whose removal is in the log, but is not known to have committed."""
        if self.configuration_index <= self.commit_index:
            return []
        committed = (
            address for replicas in self._find_configuration(self.commit_index)[1] for address in replicas
        )
        return sorted(set(committed).difference(self.get_addresses()))

    def get_entry(self, index: int) -> LogEntry:
        return self._entries[index - self.snapshot.index - 1]

    def get_entries(self, first_index: int) -> list[LogEntry]:
        return self._entries[first_index - self.snapshot.index - 1 :]

    def get_term(self, index: int) -> int | None:
        """Return None for an index beyond the log or inside the snapshot."""
        if index == self.snapshot.index:
            return self.snapshot.term
        return self.get_entry(index).term if self.snapshot.index < index <= self.last_index else None

    def get_author(self, index: int) -> int:
        """index must not be beyond the log or inside the snapshot."""
        return self.snapshot.author if index == self.snapshot.index else self.get_entry(index).author

    def get_last_position(self) -> tuple[int, int]:
        """Return (term, index) of the last entry, which orders logs by how up to date they are."""
        return self._entries[-1].term if self._entries else self.snapshot.term, self.last_index

    def set_vote(self, term: int, incarnation: int) -> None:
        self.term, self.voted_for = term, incarnation
        self._write(_encode_record(_Vote(term, incarnation)))

    def mark_current(self) -> None:
        self.is_current = True
        self._write(b"")

    def write_entries(self, first_index: int, entries: list[LogEntry], commit_index: int = 0) -> None:
        """Replace every entry from first_index on. commit_index can exceed the applied index."""
        if first_index <= self.last_index:
            self._limit_durable_index(first_index - 1)
        self._entries[first_index - self.snapshot.index - 1 :] = entries
        if first_index <= self.configuration_index or any(entry.configuration for entry in entries):
            self.configuration_index, self.configuration = self._find_configuration(self.last_index)
        data = _encode_record(_Entries(first_index, entries, max(self.commit_index, commit_index)))
        self._appended_bytes += len(data)
        self._write(data)

    def make_snapshot(self, index: int, state: bytes) -> LogSnapshot:
        term, configuration = self.get_term(index) or 0, self._find_configuration(index)[1]
        return LogSnapshot(index, term, configuration, state, self.get_author(index), self.history_id)

    def install_snapshot(self, snapshot: LogSnapshot) -> None:
        """Keep the entries after the snapshot only if the log agrees with it."""
        if self.get_term(snapshot.index) == snapshot.term:
            self._entries = self.get_entries(snapshot.index + 1)
        else:
            self._entries = []
            self._limit_durable_index(self.snapshot.index)
        self.snapshot = snapshot
        self.commit_index = snapshot.index
        self.configuration_index, self.configuration = self._find_configuration(self.last_index)
        self._rewrite_file()

    def set_history_id(self, history_id: str) -> None:
        self.snapshot = replace(self.snapshot, history_id=history_id)
        self._rewrite_file()

    def start_restored_history(self, history_id: str) -> None:
        self.snapshot = replace(self.snapshot, restored_position=self.get_last_position())
        self.set_history_id(history_id)

    def call_when_durable(self, callback: Callable[[], None]) -> None:
        """Run callback once every change so far is durable."""
        if self._pending_callbacks:
            self._pending_callbacks[-1].append(callback)
        else:
            callback()

    def _find_configuration(self, last_index: int) -> tuple[int, Configuration]:
        for index in range(last_index, self.snapshot.index, -1):
            if configuration := self.get_entry(index).configuration:
                return index, configuration
        return self.snapshot.index, self.snapshot.configuration

    def _limit_durable_index(self, limit: int) -> None:
        self.durable_index = min(self.durable_index, limit)
        self._pending_indices = deque(min(index, limit) for index in self._pending_indices)

    def _rewrite_file(self) -> None:
        self._appended_bytes = 0
        records: list[_Record] = [
            _Vote(self.term, self.voted_for),
            self.snapshot,
            _Entries(self.snapshot.index + 1, self._entries, self.commit_index),
        ]
        self._write(b"".join([_FILE_HEADER, *map(_encode_record, records)]), replace=True)

    def _write(self, data: bytes, replace: bool = False) -> None:
        self._pending_indices.append(self.last_index)
        self._pending_callbacks.append([])
        self._disk.write(data, replace, self.is_current, self._handle_durable)

    def _handle_durable(self) -> None:
        index = self._pending_indices.popleft()
        callbacks = self._pending_callbacks.popleft()
        if index > self.durable_index:
            self.durable_index = index
            self._on_progress()
        for callback in callbacks:
            callback()
