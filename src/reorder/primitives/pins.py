"""Pins the values of a source without versions: each chunk must keep the digest of its first read.

The table of digests is in the client. A task reports its digests as an output, and the driver compares them
when the launch completes, in program order. See journal/decisions/pinned-sources.md.
"""

import os
import re
import secrets
import threading
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import Any, Self

import numpy as np
from msgspec import Struct, msgpack
from numpy.typing import NDArray
from xxhash import xxh3_64_digest, xxh3_64_intdigest, xxh3_128_digest

from reorder.errors import SourceChangedError
from reorder.primitives.digests import compute_digest
from reorder.primitives.exceptions import encode_exception
from reorder.primitives.kernel_results import BLOCK_ERROR_ATTRIBUTE
from reorder.primitives.source_io import read_counter
from reorder.protocol.messages import FaultKind, TaskFault, TaskOutput

PIN_CHANNEL = "pins"
_TOKEN_PATTERN = re.compile(rb"reorder-pins:.{16}", re.DOTALL)
"""Finds the tokens in the pickle of a source, which the driver's I/O thread must not load."""

Table = NDArray[np.uint64]
"""One row per chunk: the hash of its label, and its digest. A table of pins is sorted by unique hashes."""


def make_token(seed: bytes | None = None) -> bytes:
    return b"reorder-pins:" + (secrets.token_bytes(16) if seed is None else xxh3_128_digest(seed))


def compute_chunk_digest(values: NDArray[Any]) -> int:
    return compute_digest([np.array(values, str if values.dtype.hasobject else None, order="C")], 0)


def _decode_table(data: bytes) -> Table:
    return np.frombuffer(data, np.uint64).reshape(-1, 2)


def _merge_rows(table: Table, rows: Table) -> tuple[Table, int | None]:
    """Return table with the first digest of each new chunk, and the index of the first row that differs."""
    keys, first_indices, inverse = np.unique(rows[:, 0], return_index=True, return_inverse=True)
    positions = table[:, 0].searchsorted(keys)
    is_pinned = positions < len(table)
    is_pinned[is_pinned] = table[positions[is_pinned], 0] == keys[is_pinned]
    expected = rows[first_indices, 1]
    expected[is_pinned] = table[positions[is_pinned], 1]
    if len(changed_indices := np.flatnonzero(expected[inverse] != rows[:, 1])):
        return table, int(changed_indices[0])
    if is_pinned.all():
        return table, None
    return np.insert(table, positions[~is_pinned], rows[first_indices[~is_pinned]], axis=0), None


class _Read(Struct, array_like=True):
    token: bytes
    name: str
    labels: str
    """One line per row."""
    rows: bytes
    absent_labels: list[str]

    def check_table(self, table: bytes) -> None:
        if table and (index := _merge_rows(_decode_table(table), _decode_table(self.rows))[1]) is not None:
            raise self.make_error(index)

    def make_error(self, index: int) -> SourceChangedError:
        label = self.labels.split("\n")[index]
        change = "removed" if label in self.absent_labels else "modified"
        return SourceChangedError(f"{self.name}{label} was {change} after it was first read; open it again")


class PinRegistry:
    """The tables of this process, by token. They take 16 bytes per chunk that was read."""

    def __init__(self) -> None:
        self._tables: dict[bytes, Table] = {}
        self._task_reads: list[_Read] | None = None
        self._task_tables: dict[bytes, bytes] = {}
        self.reset_lock()

    def reset_lock(self) -> None:
        self._lock = threading.Lock()

    def get_table(self, token: bytes) -> Table:
        return self._tables.get(token, _decode_table(b""))

    def encode_tables(self, pickles: Iterable[bytes]) -> dict[bytes, bytes]:
        """Return the tables of the sources in pickles, as payloads by their digests."""
        tokens = {token for data in pickles for token in _TOKEN_PATTERN.findall(data)} if self._tables else ()
        tables = {token: self._tables[token].tobytes() for token in tokens if token in self._tables}
        return {token + xxh3_64_digest(data): data for token, data in tables.items()}

    def begin_task(self, payloads: Mapping[bytes, bytes]) -> None:
        """Collect the reads for the driver until finish_task. payloads may hold results of encode_tables."""
        self._task_reads = []
        self._task_tables = {
            match[0]: data for digest, data in payloads.items() if (match := _TOKEN_PATTERN.match(digest))
        }

    def finish_task(self) -> list[tuple[str, Any]]:
        reads, self._task_reads = self._task_reads, None
        return [(PIN_CHANNEL, msgpack.encode(reads))] if reads else []

    def add_read(self, read: _Read) -> None:
        if self._task_reads is not None:
            read.check_table(self._task_tables.get(read.token, b""))
            self._task_reads.append(read)
        elif conflict := self._compare_reads([read], keeps_digests=True):
            raise conflict[1]

    def compare_outputs(self, outputs: Iterable[TaskOutput], keeps_digests: bool) -> TaskFault | None:
        """Return the fault of the least task that has read a changed chunk. Nothing is pinned then."""
        reports = sorted((item for item in outputs if item.channel == PIN_CHANNEL), key=lambda item: item.key)
        pairs = [(item.key, read) for item in reports for read in _decode_reads(item.text)]
        if not pairs or not (conflict := self._compare_reads([read for _, read in pairs], keeps_digests)):
            return None
        index, error = conflict
        vars(error)[BLOCK_ERROR_ATTRIBUTE] = True
        return TaskFault(pairs[index][0], FaultKind.EXCEPTION, encode_exception(error))

    def _compare_reads(
        self, reads: Sequence[_Read], keeps_digests: bool
    ) -> tuple[int, SourceChangedError] | None:
        indices_by_token: dict[bytes, list[int]] = {}
        for index, read in enumerate(reads):
            indices_by_token.setdefault(read.token, []).append(index)
        tables, conflicts = {}, []
        with self._lock:
            for token, indices in indices_by_token.items():
                rows = _decode_table(b"".join([reads[index].rows for index in indices]))
                tables[token], row = _merge_rows(self.get_table(token), rows)
                if row is not None:
                    starts = np.cumsum([0, *[len(reads[index].rows) // rows[0].nbytes for index in indices]])
                    rank = int(starts.searchsorted(row, "right")) - 1
                    conflicts.append((indices[rank], row - int(starts[rank])))
            if conflicts:
                index, row = min(conflicts)
                return index, reads[index].make_error(row)
            if keeps_digests:
                self._tables.update(tables)
        return None


@dataclass(frozen=True)
class Pins:
    """The identity of one opening of a source. Stored array descriptions name this class."""

    name: str
    """Precedes the label of a chunk in an error message. It must not hold credentials."""
    token: bytes = field(default_factory=make_token)
    published_table: bytes = b""
    """The digests that the client which published the source had pinned."""

    def check_digests(self, digests: Mapping[str, int], absent_labels: Iterable[str] = ()) -> None:
        """Pin the chunks with these labels. A change raises here, or in a task fails its launch."""
        read_counter.has_unverified_read = True
        read_counter.pinned_read_count += 1
        if not digests:
            return
        pairs = [(xxh3_64_intdigest(label.encode()), digest) for label, digest in digests.items()]
        rows = np.array(pairs, np.uint64)
        read = _Read(self.token, self.name, "\n".join(digests), rows.tobytes(), list(absent_labels))
        read.check_table(self.published_table)
        pin_registry.add_read(read)

    def embed_table(self) -> Self:
        """Return a copy that carries the digests of this client to later ones."""
        table = _merge_rows(_decode_table(self.published_table), pin_registry.get_table(self.token))[0]
        return replace(self, published_table=table.tobytes())


_decode_reads = msgpack.Decoder(list[_Read]).decode
pin_registry = PinRegistry()
os.register_at_fork(after_in_child=pin_registry.reset_lock)
