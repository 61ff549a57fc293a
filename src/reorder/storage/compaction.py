"""Moves blocks within the memory arena, if its free bytes suffice for an allocation but are fragmented."""

from msgspec.structs import replace

from reorder.storage.block import Block
from reorder.storage.table import BlockTable

MAX_MOVED_BYTES = 512 << 20
"""The node sends no heartbeat while it copies them."""


def compact_arena(table: BlockTable, size: int) -> bool:
    """Return whether moving blocks has freed a range of size bytes."""
    memory = table.memory
    if memory.capacity - memory.allocator.used_bytes < size:
        return False
    blocks = _select_blocks(table, size)
    for block in blocks:
        table.eviction_queue.remove(block)
        source = block.get_arena_view()
        block.location = replace(block.location, offset=memory.move_down(block.location.offset, block.size))
        memory.mapping.prepare_write(block.location.offset, block.nbytes)
        block.get_arena_view()[:] = source  # A memoryview allows the two to overlap.
        table.update_block(block)
    return bool(blocks)


def _select_blocks(table: BlockTable, size: int) -> list[Block]:
    """Return the adjacent movable blocks with the fewest bytes that have size free bytes around them."""
    memory, allocator = table.memory, table.memory.allocator
    movable = {
        block.location.offset: block
        for blocks in table.versions.values()
        for block in blocks.values()
        if block.arena is memory and block.size and not block.pin_count and block.job is None
    }
    offsets = sorted(movable)
    best_range, best_bytes = slice(0), MAX_MOVED_BYTES + 1
    first = moved_bytes = stop = 0
    for index, offset in enumerate(offsets):
        if offset != stop:  # A buffer that cannot move precedes this block.
            first, moved_bytes = index, 0
        moved_bytes += movable[offset].size
        stop = allocator.get_free_stop(offset + movable[offset].size) or offset + movable[offset].size
        while first <= index:
            start = allocator.start_by_stop.get(offsets[first], offsets[first])
            if stop - start - moved_bytes < size:
                break
            if moved_bytes < best_bytes:
                best_range, best_bytes = slice(first, index + 1), moved_bytes
            moved_bytes -= movable[offsets[first]].size
            first += 1
    return [movable[offset] for offset in offsets[best_range]]
