"""The block store of a node. interface.Store documents its methods."""

from collections.abc import Callable, Container, Iterable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import cast

from reorder.protocol.identifiers import Epoch, VersionId
from reorder.protocol.messages import Location
from reorder.protocol.version import BlockKey
from reorder.storage.arena import MemoryArena, OverflowArena
from reorder.storage.block import Block, Segment
from reorder.storage.compaction import compact_arena
from reorder.storage.copier import Copier
from reorder.storage.interface import CACHE_VERSION_ID, Buffer, StorageFullError
from reorder.storage.mapping import round_up
from reorder.storage.overflow_checksums import OverflowChecksums
from reorder.storage.page_checksums import BlockPart
from reorder.storage.persistence import Persistence
from reorder.storage.relinking import relink_segments
from reorder.storage.segment import SegmentFile, get_segment_disk_bytes, map_segment, scan_segments
from reorder.storage.space_monitor import SpaceMonitor
from reorder.storage.suspects import SuspectSegments
from reorder.storage.table import BlockTable
from reorder.storage.workers import Result, Scheduler, WorkerPool

READER_THREAD_COUNT = 4
COPIER_THREAD_COUNT = 8


class BlockStore:
    """Named immutable blocks in memory_bytes of shared memory and disk_bytes of files in directory."""

    def __init__(
        self,
        directory: Path,
        memory_bytes: int,
        disk_bytes: int,
        call_soon_threadsafe: Scheduler,
        ignored_paths: Container[Path] = (),
        check_directory: Callable[[], None] = lambda: None,
    ) -> None:
        """check_directory raises OSError if another store may have taken over the path of directory."""
        if memory_bytes < 0 or disk_bytes < 0:
            raise ValueError(f"memory_bytes={memory_bytes} and disk_bytes={disk_bytes} must not be negative")
        self._directory = directory.resolve()
        self._directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        segment_files, unreadable_paths = scan_segments(self._directory)
        segment_files = [item for item in segment_files if Path(item.location.path) not in ignored_paths]
        segment_files = relink_segments(segment_files, disk_bytes + memory_bytes)
        self._readers = WorkerPool("read", READER_THREAD_COUNT, call_soon_threadsafe)
        copiers = WorkerPool("copy", COPIER_THREAD_COUNT, call_soon_threadsafe)
        self._jobs = WorkerPool("job", COPIER_THREAD_COUNT, call_soon_threadsafe)
        writer = self._writer = WorkerPool("write", 1, call_soon_threadsafe)
        cleaner = self._cleaner = WorkerPool("clean", 1, call_soon_threadsafe)
        self._pools = [self._readers, copiers, self._jobs, writer, cleaner]
        self._overflow = OverflowArena(self._directory, disk_bytes, cleaner)
        self._memory = MemoryArena(memory_bytes)
        self._table = BlockTable(self._memory, self._overflow, disk_bytes, cleaner)
        self._space = SpaceMonitor(self._directory, self._table, cleaner)
        self._persistence = Persistence(
            self._directory,
            self._table,
            writer,
            self._space,
            partial(self.discard_version, CACHE_VERSION_ID),
            check_directory,
        )
        self._overflow_checksums = OverflowChecksums(self._table, copiers, self._persistence.discard_block)
        self._read_callbacks: dict[Block, list[Callable[[memoryview | None], None]]] = {}
        """The readers that share a verification in progress."""
        self._copier = Copier(copiers)
        self._first_tick_time: float | None = None
        self._reserved_bytes = 0
        self._suspects = SuspectSegments(self._table, cleaner, check_directory, self._return_segments)
        self._persistence.on_suspect_files = self._suspects.add_paths
        self._suspects.add_paths(path for path in unreadable_paths if Path(path) not in ignored_paths)
        self._restore_segments(segment_files)
        if (
            self._table.get_free_disk_bytes() < 0
        ):  # The blocks that the last stop saved do not return to memory.
            self._table.disk_bytes += self._memory.capacity

    def set_loss_handler(self, handler: Callable[[], None]) -> None:
        self._persistence.on_loss = handler

    def allocate(self, nbytes: int, spare_bytes: int = 0) -> Buffer:
        if nbytes < 0:
            raise ValueError(f"nbytes={nbytes} must not be negative")
        memory = self._memory
        size = round_up(nbytes, memory.alignment)
        min_unbacked_bytes = self._reserved_bytes and min(self._reserved_bytes, memory.get_unbacked_bytes())
        may_use_memory = not spare_bytes or self._free_memory(size + spare_bytes)
        offset = (memory.allocate(size) if size else 0) if may_use_memory else None
        if offset is None and may_use_memory:
            self._evict_range(size)
            offset = memory.allocate(size)
        if offset is None:
            has_cached_blocks = CACHE_VERSION_ID in self._table.versions
            try:
                return self._allocate_overflow(nbytes)
            except StorageFullError:
                if not (has_cached_blocks or (may_use_memory and compact_arena(self._table, size))):
                    raise
            self.discard_version(CACHE_VERSION_ID)
            return self.allocate(nbytes, spare_bytes)
        if min_unbacked_bytes and self._trim_arena(min_unbacked_bytes) > 0:
            with suppress(StorageFullError):  # The reservation is an estimate, so it never fails a launch.
                block = self._allocate_overflow(nbytes)
                memory.free(offset, size)
                memory.trim_free_chunks(min_unbacked_bytes)
                return block
        return Block(Location(memory.path, offset, nbytes, memory.token), memory, size)

    def insert(self, key: BlockKey, buffer: Buffer) -> None:
        block = cast(Block, buffer)
        if block.arena is None and block.segment is None:
            raise ValueError(f"cannot insert {key}: the buffer was recycled or its segment was discarded")
        if self._table.add_key(key, block):
            if (
                block.arena is self._overflow
                and block.location.overflow_checksum is None
                and len(block.keys) == 1
            ):
                self._overflow_checksums.add_block(block)
            self._persistence.enqueue(block)

    def alias(self, key: BlockKey, source_key: BlockKey) -> None:
        if key not in self:
            block = self._table.get_block(source_key)
            if block is None:
                raise KeyError(f"cannot alias {key}: source_key {source_key} is absent")
            self.insert(key, block)

    def get_aliases(self, key: BlockKey, max_count: int) -> list[BlockKey]:
        block = self._table.get_block(key)
        return [] if block is None else [alias for alias in block.keys[:max_count] if alias != key]

    def acquire(self, key: BlockKey) -> Buffer | None:
        block = self._table.get_block(key)
        if block is not None:
            block.pin_count += 1
            if block.segment is not None:
                self._table.eviction_queue.remove(block)
        return block

    def retain(self, buffer: Buffer) -> None:
        cast(Block, buffer).pin_count += 1

    def release(self, buffer: Buffer) -> None:
        block = cast(Block, buffer)
        if block.pin_count <= 0:
            raise ValueError(f"the buffer at {block.location} is not pinned")
        block.pin_count -= 1
        if not block.pin_count:
            self._table.update_block(block)

    def discard(self, key: BlockKey) -> None:
        block = self._table.get_block(key)
        if block is not None:
            self._table.remove_key(key, block)
            if not block.keys:
                self._persistence.dequeue(block)
            self._table.update_block(block)

    def discard_version(self, version_id: VersionId) -> None:
        self._suspects.discard_version(version_id)
        for index in list(self._table.versions.get(version_id, ())):
            self.discard((version_id, index))

    def __contains__(self, key: BlockKey) -> bool:
        return key[1] in self._table.versions.get(key[0], ())

    def get_keys(self) -> list[BlockKey]:
        return [
            (version_id, index) for version_id, blocks in self._table.versions.items() for index in blocks
        ]

    def get_memory(self, buffer: Buffer) -> memoryview:
        return cast(Block, buffer).get_arena_view()

    def start_job(
        self,
        function: Callable[[list[memoryview]], Result],
        buffers: list[Buffer],
        callback: Callable[[Result], None],
    ) -> Callable[[], None]:
        targets = [(cast(Block, buffer).get_arena().mapping, buffer.location) for buffer in buffers]

        def run_job() -> Result:
            for mapping, location in targets:
                mapping.prepare_write(location.offset, location.nbytes)
            return function([mapping.get_view(location) for mapping, location in targets])

        return self._jobs.submit(run_job, callback)

    def open_memory(
        self, buffer: Buffer, callback: Callable[[memoryview | None], None], part: BlockPart | None = None
    ) -> None:
        block = cast(Block, buffer)
        if block.arena is not None and block.location.overflow_checksum is None:
            callback(block.get_arena_view())
        elif block.arena is None and block.segment is None:
            self._readers.schedule(partial(callback, None))
        elif block in self._read_callbacks:
            self._read_callbacks[block].append(callback)
        elif part is not None and block.location.has_page_checksums:
            block.pin_count += 1
            self._readers.submit_read(
                partial(self._read_block, block.location, part), partial(self._finish_part, block, callback)
            )
        else:
            self._read_callbacks[block] = [callback]
            block.pin_count += 1
            self._readers.submit_read(
                partial(self._read_block, block.location), partial(self._finish_read, block)
            )

    def copy_from(
        self, location: Location, epoch: Epoch, buffer: Buffer, callback: Callable[[bool], None]
    ) -> None:
        block = cast(Block, buffer)
        if location.nbytes != block.nbytes:
            raise ValueError(f"cannot copy {location.nbytes} bytes into a buffer of {block.nbytes} bytes")

        def finish_copy(is_valid: bool) -> None:
            self.release(block)
            callback(is_valid)

        self._copier.start_copy(location, epoch, block.get_arena().mapping, block.location, finish_copy)
        # The caller may release its own pin while a thread still writes to the buffer.
        block.pin_count += 1

    def set_epoch(self, epoch: Epoch) -> None:
        self._memory.mapping.set_epoch(epoch)
        self._overflow.mapping.set_epoch(epoch)
        self._copier.forget_peers()

    def discard_segment(self, path: str) -> None:
        self._persistence.monitor.start_probe()
        if path == self._overflow.path:
            self._overflow_checksums.verify_blocks()
        block = self._table.blocks_by_path.get(path)
        if block is not None and block.segment is not None:
            self._persistence.handle_failed_read(block)

    def persist(self, keys: Iterable[BlockKey], callback: Callable[[str | None], None]) -> None:
        self._persistence.persist(keys, callback)

    def persist_revocably(self, keys: Iterable[BlockKey], callback: Callable[[str | None], None]) -> None:
        self._persistence.persist(keys, callback, is_revocable=True)

    def persist_before_exit(self, keys: list[BlockKey], callback: Callable[[str | None], None]) -> None:
        """Like persist, but wait for pending deletions, exceed disk_bytes, and continue after an error."""
        for block in filter(None, map(self._table.get_block, keys)):
            if block.arena is not None and block.segment is not None:
                block.segment.durable_keys.clear()  # It is verified again while memory can still replace it.
        # The last keys are written first. Overflow blocks briefly need the space that the others then take.
        keys = sorted(keys, key=self._is_in_overflow)
        self._table.flush_deletions()
        self._cleaner.submit(lambda: None, lambda _: self._persistence.persist(keys, callback, is_final=True))

    def submit_write(self, function: Callable[[], None]) -> None:
        """Run function on the thread that writes segments, before any batch that has not been selected."""
        self._writer.submit(function, lambda _: None)

    def get_disk_error(self) -> str | None:
        """Return why the file system is unusable at present, if it is."""
        return self._persistence.monitor.get_error()

    def is_disk_suspect(self) -> bool:
        return self._persistence.monitor.is_suspect

    def handle_tick(self, now: float) -> None:
        if self._first_tick_time is None:
            self._first_tick_time = now
        self._persistence.handle_tick(now - self._first_tick_time)
        self._suspects.handle_tick(now - self._first_tick_time)
        self._space.handle_tick(now - self._first_tick_time)
        self._memory.trim(now - self._first_tick_time)

    def get_unbacked_bytes(self) -> int:
        return self._memory.get_unbacked_bytes()

    def release_memory(self, unbacked_bytes: int) -> None:
        if (missing_bytes := self._trim_arena(unbacked_bytes)) > 0:
            self._persistence.write_for_eviction(missing_bytes)

    def is_releasing_memory(self) -> bool:
        return self._persistence.is_batch_awaited()

    def reserve_memory(self, unbacked_bytes: int) -> None:
        self._reserved_bytes = unbacked_bytes

    def get_metrics(self) -> dict[str, float]:
        return {
            "memory_used_bytes": self._memory.allocator.used_bytes,
            "memory_peak_bytes": self._memory.peak_bytes,
            "disk_used_bytes": self._table.segment_bytes + self._overflow.used_bytes,
            "disk_free_bytes": self._space.free_bytes,
            "disk_missing_bytes": self._space.get_missing_bytes(),
            "disk_device_number": self._space.device_number,
            "spilled_bytes": self._table.evicted_bytes + self._overflow.used_bytes,
            "block_count": self._table.key_count,
        }

    def get_arena_descriptors(self) -> list[int]:
        return [self._memory.descriptor, self._overflow.descriptor]

    def close(self) -> None:
        if self._readers.is_closed:
            return
        self._table.flush_deletions()
        for pool in self._pools:
            pool.close()
        self._copier.forget_peers()
        self._memory.close()
        self._overflow.close()

    def _is_in_overflow(self, key: BlockKey) -> bool:
        block = self._table.get_block(key)
        return block is not None and block.arena is self._overflow

    def _restore_segments(self, segment_files: list[SegmentFile]) -> None:
        table = self._table
        restored: dict[tuple[int, int, int], tuple[Block, Segment]] = {}
        for key, inode, location in segment_files:
            if key in self:
                table.delete_file(location.path)
                continue
            if inode not in restored:
                block = Block(location, None, 0)
                block.pin_count = 0
                block.segment = Segment(location, {})
                table.segment_bytes += get_segment_disk_bytes(block.nbytes)
                table.evicted_bytes += block.nbytes
                restored[inode] = block, block.segment
            block, segment = restored[inode]
            table.add_key(key, block)
            table.add_link(block, segment, key, location.path)

    def _return_segments(self, segment_files: list[SegmentFile]) -> None:
        self._restore_segments(segment_files)
        self._persistence.on_loss()

    def _trim_arena(self, unbacked_bytes: int) -> int:
        """Release free pages, then those of evictable blocks. Return the bytes that are still missing."""
        memory, queue = self._memory, self._table.eviction_queue
        while unbacked_bytes > memory.get_unbacked_bytes():
            memory.trim_free_chunks(unbacked_bytes)
            if not (blocks := queue.select_oldest_blocks(unbacked_bytes - memory.get_unbacked_bytes())):
                break
            for block in blocks:
                self._table.evict(block)
        return unbacked_bytes - memory.get_unbacked_bytes()

    def _free_memory(self, nbytes: int) -> bool:
        """Evict blocks until nbytes of the arena are free, and return whether they are."""
        memory = self._memory
        if (missing_bytes := nbytes - memory.capacity + memory.allocator.used_bytes) > 0:
            for block in self._table.eviction_queue.select_oldest_blocks(missing_bytes):
                self._table.evict(block)
            self._persistence.start_batch()
        return memory.capacity - memory.allocator.used_bytes >= nbytes

    def _evict_range(self, size: int) -> None:
        queue = self._table.eviction_queue
        if self._memory.capacity - self._memory.allocator.used_bytes + queue.nbytes >= size:
            for block in queue.select_victims(size):
                self._table.evict(block)
        self._persistence.start_batch()

    def _allocate_overflow(self, nbytes: int) -> Block:
        overflow = self._overflow
        size = round_up(nbytes, overflow.alignment)
        cause = "the disk limit is reached"
        if not overflow.capacity:
            cause = "the file system was full when the node started; free some space and restart the node"
        try:
            offset = overflow.allocate(size) if self._persistence.reclaim_disk(size) else None
        except OSError as error:
            offset, cause = None, f"the file system reports: {error.strerror}"
            self._space.record_error(error, size)
            self._persistence.monitor.start_probe()
        if offset is None:
            metrics = self.get_metrics()
            raise StorageFullError(
                f"cannot allocate {nbytes} bytes: {metrics['memory_used_bytes']} of {self._memory.capacity} "
                f"bytes of memory and {metrics['disk_used_bytes']} of {self._table.disk_bytes} bytes of disk "
                f"in {self._directory} are in use, and {cause}"
            )
        return Block(Location(overflow.path, offset, nbytes, overflow.token), overflow, size)

    def _read_block(self, location: Location, part: BlockPart | None = None) -> memoryview:
        if not location.is_segment:
            self._overflow.mapping.verify_checksum(location, part)
            return self._overflow.mapping.get_view(location)
        mapping = map_segment(location, part)
        mapping.exclude_from_fork()
        return mapping.view[location.offset :]

    def _finish_part(
        self, block: Block, callback: Callable[[memoryview | None], None], view: memoryview | None
    ) -> None:
        self.release(block)
        callback(view)

    def _finish_read(self, block: Block, view: memoryview | None) -> None:
        callbacks = self._read_callbacks.pop(block)
        self.release(block)
        for callback in callbacks:
            callback(view)
