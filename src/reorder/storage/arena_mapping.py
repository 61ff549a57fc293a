"""The layout of an arena, as every process that maps it sees it.

An arena begins with a header, followed by one state byte per chunk of HUGE_PAGE_BYTES, and then the buffers.
"""

import mmap
import os
import resource
import stat
import struct
import time
import weakref
from contextlib import suppress

from reorder.protocol.identifiers import Epoch
from reorder.protocol.messages import Location
from reorder.storage.interface import ArenaUnavailableError, CorruptSegmentError
from reorder.storage.mapping import HUGE_PAGE_BYTES, MADV_COLLAPSE, PAGE_BYTES, Mapping, round_up
from reorder.storage.page_checksums import BlockPart
from reorder.storage.segment import detect_data_loss, verify_file_range

CLOSED_EPOCH = Epoch(-1)
MINIMUM_HUGE_BUFFER_BYTES = HUGE_PAGE_BYTES
"""Writers of smaller buffers would queue for one huge page, which is slower than ordinary page faults."""
MAXIMUM_PEER_COUNT = 1024
MAXIMUM_PEER_ADDRESS_BYTES = 32 << 40

_MAGIC = int.from_bytes(b"RORARENA", "little")
_HEADER = struct.Struct("4q")
_TOKEN_FIELD, _EPOCH_FIELD, _FILE_BACKED_FIELD = 1, 2, 3
_UNPREPARED, _PREPARING, _PREPARED = b"\0", b"\1", b"\2"
_POLL_INTERVAL_SECONDS = 0.0001
_POLL_COUNT = 100


def format_arena(descriptor: int, capacity: int, token: int, *, is_file_backed: bool) -> int:
    """Size an empty file for capacity bytes of buffers, and return the offset at which they start."""
    state_bytes = 0 if is_file_backed else 2 * (capacity // HUGE_PAGE_BYTES + 1)
    start = round_up(_HEADER.size + state_bytes, PAGE_BYTES)
    os.ftruncate(descriptor, start + capacity)
    os.pwrite(descriptor, _HEADER.pack(_MAGIC, token, 0, is_file_backed), 0)
    return start


def get_chunks(offset: int, nbytes: int) -> range:
    return range(offset // HUGE_PAGE_BYTES, (offset + nbytes - 1) // HUGE_PAGE_BYTES + 1)


class ArenaMapping(Mapping):
    """A memory arena is mapped whole. A file-backed arena is many times larger, so only its header is, and
    each view is a mapping of its own, which leaves the address space and the resident set with the view.
    """

    __slots__ = (
        "__weakref__",
        "_chunk_states",
        "_descriptor",
        "_fields",
        "_file_bytes",
        "is_file_backed",
        "token",
    )

    def __init__(self, descriptor: int, *, writable: bool) -> None:
        self.is_file_backed = bool(_HEADER.unpack(os.pread(descriptor, _HEADER.size, 0))[_FILE_BACKED_FIELD])
        self._file_bytes = os.fstat(descriptor).st_size
        super().__init__(
            descriptor, PAGE_BYTES if self.is_file_backed else self._file_bytes, writable=writable
        )
        self._descriptor = descriptor
        if self.is_file_backed:
            self._descriptor = os.dup(descriptor)
            weakref.finalize(self, os.close, self._descriptor)
        self._fields = self.view[: _HEADER.size].cast("q")
        self._chunk_states = self.view[_HEADER.size :]
        self.token = self._fields[_TOKEN_FIELD]

    def get_epoch(self) -> int:
        return self._fields[_EPOCH_FIELD]

    def set_epoch(self, epoch: Epoch) -> None:
        self._fields[_EPOCH_FIELD] = epoch

    def get_view(self, location: Location) -> memoryview:
        offset, nbytes = location.offset, location.nbytes
        if offset + nbytes > self._file_bytes:
            raise ArenaUnavailableError(f"{location} exceeds the arena of {self._file_bytes} bytes")
        if not self.is_file_backed or not nbytes:
            return self.view[offset : offset + nbytes]
        if nbytes < MINIMUM_HUGE_BUFFER_BYTES:
            return Mapping(self._descriptor, nbytes, writable=not self.view.readonly, offset=offset).view
        # ext4 dirties a whole folio at each write fault, so a chunk should take one fault and not 512.
        start = offset - offset % HUGE_PAGE_BYTES
        mapped_bytes = min(round_up(offset + nbytes, HUGE_PAGE_BYTES), self._file_bytes) - start
        mapping = Mapping(self._descriptor, mapped_bytes, writable=not self.view.readonly, offset=start)
        mapping.advise(mmap.MADV_HUGEPAGE, 0, mapped_bytes)
        return mapping.view[offset - start : offset - start + nbytes]

    def map_private(self, address: int, nbytes: int) -> memoryview | None:
        """Return a copy-on-write view of a range of addresses, or None if it is not in this mapping.

        The descriptor that was passed to the constructor must still be open.
        """
        offset = address - self.address
        if not 0 <= offset <= len(self.view) - nbytes:
            return None
        start = offset - offset % HUGE_PAGE_BYTES
        mapped_bytes = min(round_up(offset + nbytes, HUGE_PAGE_BYTES), self._file_bytes) - start
        mapping = Mapping(self._descriptor, mapped_bytes, writable=True, offset=start, is_private=True)
        return mapping.view[offset - start : offset - start + nbytes]

    def verify_checksum(self, location: Location, part: BlockPart | None = None) -> None:
        """Raise CorruptSegmentError if part, or without one the block, fails location.overflow_checksum."""
        if location.overflow_checksum is not None:
            verify_file_range(self._descriptor, location, location.overflow_checksum, part)

    def prepare_write(self, offset: int, nbytes: int, min_bytes: int = MINIMUM_HUGE_BUFFER_BYTES) -> None:
        """Request huge pages for a range, unless some process already has.

        See journal/decisions/arena-page-faults.md.
        The request preserves the contents, so it is safe while other processes use the same chunks.
        """
        if nbytes < min_bytes or self.is_file_backed:
            return
        chunks = get_chunks(offset, nbytes)
        states = bytes(self._chunk_states[chunks.start : chunks.stop])
        if _UNPREPARED in states:
            self._collapse_chunks(chunks[states.index(_UNPREPARED) : states.rindex(_UNPREPARED) + 1])
        if _PREPARING in states:
            self._wait_for_chunk(chunks[0])
            self._wait_for_chunk(chunks[-1])

    def reset_chunk(self, chunk: int) -> None:
        """Record that the pages of chunk were returned to the system."""
        self._chunk_states[chunk] = _UNPREPARED[0]

    def _collapse_chunks(self, chunks: range) -> None:
        start, stop = chunks.start * HUGE_PAGE_BYTES, min(chunks.stop * HUGE_PAGE_BYTES, len(self.view))
        self._chunk_states[chunks.start : chunks.stop] = _PREPARING * len(chunks)
        # MADV_COLLAPSE skips a chunk that has no page; a read allocates one.
        bytes(self.view[start:stop:HUGE_PAGE_BYTES])
        self.advise(MADV_COLLAPSE, start, stop - start)
        self._chunk_states[chunks.start : chunks.stop] = _PREPARED * len(chunks)

    def _wait_for_chunk(self, chunk: int) -> None:
        """A page fault would make another process's request fail. The timeout covers that process's death."""
        for _ in range(_POLL_COUNT):
            if self._chunk_states[chunk] != _PREPARING[0]:
                return
            time.sleep(_POLL_INTERVAL_SECONDS)
        self._chunk_states[chunk] = _PREPARED[0]


def map_own_arenas(descriptors: list[int], *, writable: bool) -> dict[int, ArenaMapping]:
    """Return a node's arenas by token. One on a failed disk is left out, so that the other stays usable."""
    arenas = {}
    for descriptor in descriptors:
        with suppress(CorruptSegmentError), detect_data_loss(f"/proc/self/fd/{descriptor}"):
            arena = ArenaMapping(descriptor, writable=writable)
            arenas[arena.token] = arena
    return arenas


class PeerArenas:
    """A bounded cache of read-only mappings of other nodes' arenas."""

    def __init__(self, *, is_inheritable: bool) -> None:
        self._is_inheritable = is_inheritable
        self._arenas: dict[int, ArenaMapping] = {}
        limit = resource.getrlimit(resource.RLIMIT_AS)[0]
        self._max_address_bytes = (
            MAXIMUM_PEER_ADDRESS_BYTES if limit == resource.RLIM_INFINITY else limit // 4
        )

    def map_arena(self, location: Location) -> ArenaMapping:
        arena = self._arenas.get(location.token)
        if arena is None:
            try:
                arena = _map_peer_arena(location)
            except OSError as error:
                raise ArenaUnavailableError(f"cannot map arena {location.path}: {error.strerror}") from error
            if not self._is_inheritable:
                arena.exclude_from_fork()
            address_bytes = sum(len(cached.view) for cached in self._arenas.values())
            while len(self._arenas) >= MAXIMUM_PEER_COUNT or address_bytes > self._max_address_bytes:
                address_bytes -= len(self._arenas.pop(next(iter(self._arenas))).view)
            self._arenas[location.token] = arena
        return arena

    def clear(self) -> None:
        self._arenas.clear()


def _map_peer_arena(location: Location) -> ArenaMapping:
    # After pid reuse the path can name any file of an unrelated process, such as a pipe or a device.
    if not stat.S_ISREG(os.stat(location.path).st_mode):
        raise ArenaUnavailableError(f"{location.path} is not an arena")
    descriptor = os.open(location.path, os.O_RDONLY | os.O_NONBLOCK | os.O_NOCTTY)
    try:
        header = _HEADER.unpack(os.pread(descriptor, _HEADER.size, 0).ljust(_HEADER.size, b"\0"))
        if header[:2] != (_MAGIC, location.token):
            raise ArenaUnavailableError(f"{location.path} is not the arena with token {location.token}")
        return ArenaMapping(descriptor, writable=False)
    finally:
        os.close(descriptor)
