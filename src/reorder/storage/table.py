"""The names of blocks, and the state transitions between their copies in arenas and in segments."""

import os
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from reorder.durability import check_ownership
from reorder.protocol.identifiers import VersionId
from reorder.protocol.messages import Location
from reorder.protocol.version import BlockKey
from reorder.storage.arena import MemoryArena, OverflowArena
from reorder.storage.block import Block, Segment
from reorder.storage.eviction import EvictionQueue
from reorder.storage.mapping import PAGE_BYTES
from reorder.storage.segment import get_segment_disk_bytes
from reorder.storage.workers import WorkerPool


class BlockTable:
    """Does no I/O on the calling thread. Disk space counts as free from the moment its release is queued."""

    def __init__(
        self, memory: MemoryArena, overflow: OverflowArena, disk_bytes: int, cleaner: WorkerPool
    ) -> None:
        self.memory = memory
        self.overflow = overflow
        self.disk_bytes = disk_bytes
        self.versions: dict[VersionId, dict[int, Block]] = {}
        self.key_count = 0
        self.blocks_by_path: dict[str, Block] = {}
        self.eviction_queue = EvictionQueue(memory.allocator)
        self.segment_bytes = 0
        """Includes the segments that are being written."""
        self.evicted_bytes = 0
        self.redundant_blocks: dict[Block, None] = {}
        """Blocks in an arena whose segment, finished or not, is from write-behind or a failed request."""
        self.reloadable_blocks: dict[Block, None] = {}
        """Evicted blocks that would be redundant if they were in an arena."""
        self._cleaner = cleaner
        self._obsolete_paths: list[str] = []

    def get_block(self, key: BlockKey) -> Block | None:
        blocks = self.versions.get(key[0])
        return None if blocks is None else blocks.get(key[1])

    def add_key(self, key: BlockKey, block: Block) -> bool:
        """Name block and return True, unless key exists."""
        blocks = self.versions.setdefault(key[0], {})
        if key[1] in blocks:
            return False
        blocks[key[1]] = block
        block.keys.append(key)
        self.key_count += 1
        return True

    def remove_key(self, key: BlockKey, block: Block) -> None:
        blocks = self.versions[key[0]]
        del blocks[key[1]]
        if not blocks:
            del self.versions[key[0]]
        block.keys.remove(key)
        self.key_count -= 1

    def get_free_disk_bytes(self) -> int:
        return self.disk_bytes - self.segment_bytes - self.overflow.used_bytes

    def add_link(self, block: Block, segment: Segment, key: BlockKey, path: str) -> None:
        segment.paths[key] = path
        self.blocks_by_path[path] = block

    def update_block(self, block: Block) -> None:
        """Release whatever block no longer needs, after a change of its names, pins or segment."""
        segment = block.segment
        if not block.keys:
            if block.arena is not None or not block.pin_count:
                self.drop_segment(block)
            if not block.pin_count:
                self._free_range(block)
        elif segment is not None:
            if not block.pin_count:
                if block.arena is self.overflow:
                    self.evict(block)
                # Evicting a block smaller than a page would commit far more disk than the memory it frees.
                elif block.arena is self.memory and (block.size >= PAGE_BYTES or segment.durable_keys):
                    self.eviction_queue.add(block)
            if block.job is None and len(segment.paths) > 1:
                self._remove_stale_links(block, segment)

    def evict(self, block: Block) -> None:
        """Move an unpinned block that has a segment out of its arena."""
        if block.segment is None or block.pin_count:
            raise ValueError(f"the block at {block.location} is pinned or has no segment")
        self.eviction_queue.remove(block)
        if block in self.redundant_blocks:
            self.reloadable_blocks[block] = self.redundant_blocks.pop(block)
        self._free_range(block)
        block.location = block.segment.location
        self.evicted_bytes += block.nbytes

    def return_to_memory(self, block: Block, location: Location, size: int) -> None:
        """Undo the eviction of an unpinned, reloadable block, whose bytes are now also at location."""
        block.arena, block.location, block.size = self.memory, location, size
        self.evicted_bytes -= block.nbytes
        self.redundant_blocks[block] = self.reloadable_blocks.pop(block)
        self.update_block(block)

    def drop_segment(self, block: Block) -> None:
        """Delete the segment of block, and cancel its write if one is in progress."""
        if block.job is None and block.segment is None:
            return
        self.segment_bytes -= get_segment_disk_bytes(block.nbytes)
        self.eviction_queue.remove(block)
        self.redundant_blocks.pop(block, None)
        self.reloadable_blocks.pop(block, None)
        if block.job is not None:
            block.job.is_cancelled = True
            block.job = None
        if block.segment is not None:
            for path in block.segment.paths.values():
                self.delete_file(path)
            block.segment = None
            if block.arena is None:
                self.evicted_bytes -= block.nbytes

    def detach_files(self, segment: Segment) -> list[str]:
        """Forget the files of segment without deleting them, and return their paths."""
        paths, segment.paths = list(segment.paths.values()), {}
        for path in paths:
            self.blocks_by_path.pop(path, None)
        return paths

    def delete_file(self, path: str) -> None:
        self.blocks_by_path.pop(path, None)
        if not self._obsolete_paths:
            self._cleaner.schedule(self.flush_deletions)
        self._obsolete_paths.append(path)

    def flush_deletions(self) -> None:
        paths, self._obsolete_paths = self._obsolete_paths, []
        if paths:
            self._cleaner.submit(partial(_unlink_paths, paths), lambda _: None)

    def submit_cleaner_barrier(self) -> Callable[[], None]:
        """Return a function that blocks until the releases of disk space that are queued have run."""
        return self._cleaner.submit(lambda: None, lambda _: None)

    def _free_range(self, block: Block) -> None:
        if block.arena is not None and block.size:
            block.arena.free(block.location.offset, block.size)
        block.arena = None

    def _remove_stale_links(self, block: Block, segment: Segment) -> None:
        live_path = next((segment.paths[key] for key in block.keys if key in segment.paths), None)
        if live_path is None:
            return
        for key in segment.paths.keys() - block.keys:
            path = segment.paths[key]
            if path == segment.location.path:
                if block.arena is None and block.pin_count:
                    continue
                segment.location = replace(segment.location, path=live_path)
                if block.arena is None:
                    block.location = segment.location
            segment.durable_keys.discard(key)
            self.delete_file(segment.paths.pop(key))


def _unlink_paths(paths: list[str]) -> None:
    for path in paths:
        # A file that survives is a valid copy of its key, which the node discards again after a restart.
        with suppress(OSError):
            check_ownership()
            os.unlink(path)
