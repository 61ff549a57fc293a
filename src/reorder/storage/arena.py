"""The two arenas that a node owns: one in memory, and one backed by a file for overflow."""

import errno
import logging
import os
import secrets
import tempfile
import threading
from collections import Counter
from collections.abc import Callable
from functools import partial
from pathlib import Path

from reorder.linux import create_memory_file
from reorder.storage.allocator import ExtentAllocator
from reorder.storage.arena_mapping import CLOSED_EPOCH, ArenaMapping, format_arena, get_chunks
from reorder.storage.mapping import HUGE_PAGE_BYTES, PAGE_BYTES, punch_hole, round_up
from reorder.storage.page_checksums import get_table_bytes
from reorder.storage.workers import WorkerPool

logger = logging.getLogger(__name__)

TRIM_PERIOD_SECONDS = 60.0
TRIM_CHUNKS_PER_TICK = 4
MAXIMUM_OVERFLOW_BYTES = 15 << 40
"""Below the file size limit of ext4."""


class Arena:
    """An unlinked file that other processes of the host map by its path under /proc."""

    def __init__(self, descriptor: int, capacity: int, *, is_file_backed: bool) -> None:
        self.descriptor = descriptor
        self.capacity = capacity
        self.path = f"/proc/{os.getpid()}/fd/{descriptor}"
        self.token = secrets.randbits(63)
        start = format_arena(descriptor, capacity, self.token, is_file_backed=is_file_backed)
        self.allocator = ExtentAllocator(start, start + capacity)
        self.mapping = ArenaMapping(descriptor, writable=True)
        self.mapping.exclude_from_fork()

    def close(self) -> None:
        self.mapping.set_epoch(CLOSED_EPOCH)
        os.close(self.descriptor)
        del self.mapping


class MemoryArena(Arena):
    """Anonymous shared memory. Freed pages stay allocated for reuse until trim finds them idle."""

    alignment = 64

    def __init__(self, capacity: int) -> None:
        super().__init__(create_memory_file("reorder-arena"), capacity, is_file_backed=False)
        self.peak_bytes = 0
        self._recent_chunks: set[int] = set()
        self._idle_chunks: set[int] = set()
        self._trimmable_chunks: set[int] = set()
        self._trimmed_chunks: set[int] = set()
        self._max_frontier = self.allocator.frontier
        self._next_scan_time = TRIM_PERIOD_SECONDS

    def allocate(self, size: int) -> int | None:
        offset = self.allocator.allocate(size)
        if offset is not None:
            if self.allocator.used_bytes > self.peak_bytes:
                self.peak_bytes = self.allocator.used_bytes
            if offset + size > self._max_frontier:
                self._max_frontier = offset + size
            self._record_use(offset, size)
        return offset

    def move_down(self, offset: int, size: int) -> int:
        """Like ExtentAllocator.move_down. The caller copies the bytes."""
        self._recent_chunks.update(get_chunks(offset, size))
        self._record_use(offset := self.allocator.move_down(offset, size), size)
        return offset

    def _record_use(self, offset: int, size: int) -> None:
        if self._trimmable_chunks or self._trimmed_chunks:
            self._trimmable_chunks.difference_update(get_chunks(offset, size))
            self._trimmed_chunks.difference_update(get_chunks(offset, size))

    def get_unbacked_bytes(self) -> int:
        untouched_bytes = self.allocator.limit - self._max_frontier
        return min(self.capacity, untouched_bytes + len(self._trimmed_chunks) * HUGE_PAGE_BYTES)

    def free(self, offset: int, size: int) -> None:
        self.allocator.free(offset, size)
        self._recent_chunks.update(get_chunks(offset, size))

    def trim(self, uptime: float) -> None:
        """Return to the system a few chunks that have been free for a whole TRIM_PERIOD_SECONDS."""
        if uptime >= self._next_scan_time:
            self._next_scan_time = uptime + TRIM_PERIOD_SECONDS
            idle_chunks = self._idle_chunks - self._recent_chunks
            for start, stop in self.allocator.get_free_extents(HUGE_PAGE_BYTES) if idle_chunks else ():
                free_chunks = range(-(-start // HUGE_PAGE_BYTES), stop // HUGE_PAGE_BYTES)
                self._trimmable_chunks.update(idle_chunks.intersection(free_chunks))
            self._idle_chunks, self._recent_chunks = self._recent_chunks, set()
        for _ in range(min(TRIM_CHUNKS_PER_TICK, len(self._trimmable_chunks))):
            self._trim_chunk(self._trimmable_chunks.pop())

    def trim_free_chunks(self, unbacked_bytes: int) -> None:
        """Return free chunks to the system, however recently used, until unbacked_bytes take no memory."""
        for start, stop in reversed(self.allocator.get_free_extents(HUGE_PAGE_BYTES)):
            chunks = range(-(-start // HUGE_PAGE_BYTES), min(stop, self._max_frontier) // HUGE_PAGE_BYTES)
            for chunk in reversed(chunks):
                if self.get_unbacked_bytes() >= unbacked_bytes:
                    return
                if chunk not in self._trimmed_chunks:
                    self._trim_chunk(chunk)

    def _trim_chunk(self, chunk: int) -> None:
        punch_hole(self.descriptor, chunk * HUGE_PAGE_BYTES, HUGE_PAGE_BYTES)
        self.mapping.reset_chunk(chunk)
        self._trimmed_chunks.add(chunk)


def _get_range_bytes(size: int) -> int:
    """An overflow buffer is followed by space for its page checksums, which used_bytes does not count."""
    return round_up(size + get_table_bytes(size), PAGE_BYTES)


def _create_overflow_file(directory: Path) -> int | None:
    """Return an unlinked file whose first page has a disk block, or None if the file system is full."""
    try:
        with tempfile.TemporaryFile(dir=directory) as file:
            os.pwrite(file.fileno(), bytes(PAGE_BYTES), 0)
            return os.dup(file.fileno())
    except OSError as error:
        if error.errno not in (errno.ENOSPC, errno.EDQUOT):
            raise
        return None


class OverflowArena(Arena):
    """A sparse file that occupies disk blocks only in the chunks of HUGE_PAGE_BYTES that buffers overlap.

    A write fault needs disk blocks for its whole folio, which can be as large as a chunk.
    """

    alignment = PAGE_BYTES

    def __init__(self, directory: Path, disk_bytes: int, workers: WorkerPool) -> None:
        # The surplus absorbs fragmentation and the ranges that still await punch_hole.
        capacity = min(round_up(2 * disk_bytes + (1 << 30), PAGE_BYTES), MAXIMUM_OVERFLOW_BYTES)
        if (descriptor := _create_overflow_file(directory)) is None:
            # The node can still serve its segments, and so let the program delete some.
            logger.warning("%s is full, so this node has no overflow arena until it restarts", directory)
            descriptor, capacity = create_memory_file("reorder-overflow"), 0
        super().__init__(descriptor, capacity, is_file_backed=True)
        self.used_bytes = 0
        self._workers = workers
        self._start = self.allocator.frontier
        self._buffer_counts: Counter[int] = Counter()
        """By chunk: the buffers whose first or last byte it holds."""
        self._reserved_chunks: set[int] = set()
        """Those of _buffer_counts that have disk blocks. The others hold only failed allocations."""
        self._lock = threading.Lock()
        """Keeps allocate from counting a buffer in a chunk that a worker is punching."""

    def allocate(self, size: int) -> int | None:
        """Reserve disk blocks, so that a full file system raises OSError here and not SIGBUS later."""
        range_bytes = _get_range_bytes(size)
        offset = self.allocator.allocate(range_bytes)
        if offset is not None:
            self.used_bytes += size
            chunks = get_chunks(offset, range_bytes)
            with self._lock:
                self._buffer_counts.update({chunks[0], chunks[-1]})
            try:
                self._reserve_chunks(chunks, offset, range_bytes)
            except OSError:
                self.free(offset, size)
                raise
        return offset

    def free(self, offset: int, size: int) -> None:
        self.used_bytes -= size
        range_bytes = _get_range_bytes(size)
        self._workers.submit(
            partial(self._release_chunks, get_chunks(offset, range_bytes)),
            lambda _: self.allocator.free(offset, range_bytes),
        )

    def write_bytes(self, data: bytes, offset: int, callback: Callable[[], None]) -> None:
        """Write to an allocated range, and call callback after a success.

        The one worker thread also runs free, so the range cannot be reused before the write has ended.
        """
        self._workers.submit_read(
            partial(os.pwrite, self.descriptor, data, offset),
            lambda nbytes: callback() if nbytes == len(data) else None,
        )

    def _reserve_chunks(self, chunks: range, offset: int, size: int) -> None:
        """Exclude other buffers: without fallocate(2), glibc writes zeros that race with their writers."""
        chunks_offset, chunks_size = self._get_file_range(chunks)
        start = offset if chunks[0] in self._reserved_chunks else chunks_offset
        stop = offset + size if chunks[-1] in self._reserved_chunks else chunks_offset + chunks_size
        os.posix_fallocate(self.descriptor, start, stop - start)
        self._reserved_chunks.update((chunks[0], chunks[-1]))

    def _release_chunks(self, chunks: range) -> None:
        """Punch the chunks of a freed buffer, except those that another buffer overlaps."""
        first, last, counts = chunks[0], chunks[-1], self._buffer_counts
        with self._lock:
            for chunk in {first, last}:
                counts[chunk] -= 1
                if not counts[chunk]:
                    del counts[chunk]
                    self._reserved_chunks.discard(chunk)
            if unused_chunks := range(first + (first in counts), last + (last not in counts)):
                punch_hole(self.descriptor, *self._get_file_range(unused_chunks))

    def _get_file_range(self, chunks: range) -> tuple[int, int]:
        """Return the offset and the size of chunks, without the header."""
        start = max(self._start, chunks.start * HUGE_PAGE_BYTES)
        return start, min(self.allocator.limit, chunks.stop * HUGE_PAGE_BYTES) - start
