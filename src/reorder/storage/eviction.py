"""Choice of the blocks to evict from the memory arena."""

from collections import OrderedDict

from reorder.storage.allocator import ExtentAllocator
from reorder.storage.block import Block


class EvictionQueue:
    """The unpinned blocks in memory that also have a segment, least recently used first."""

    def __init__(self, allocator: ExtentAllocator) -> None:
        self.nbytes = 0
        self._allocator = allocator
        self._by_start: OrderedDict[int, Block] = OrderedDict()
        self._by_stop: dict[int, Block] = {}

    def add(self, block: Block) -> None:
        start = block.location.offset
        if block.size and start not in self._by_start:
            self._by_start[start] = self._by_stop[start + block.size] = block
            self.nbytes += block.size

    def remove(self, block: Block) -> None:
        start = block.location.offset
        if self._by_start.get(start) is block:
            del self._by_start[start], self._by_stop[start + block.size]
            self.nbytes -= block.size

    def select_oldest_blocks(self, nbytes: int) -> list[Block]:
        """Return the least recently used blocks that together have nbytes, or all."""
        blocks = []
        for block in self._by_start.values():
            if nbytes <= 0:
                break
            blocks.append(block)
            nbytes -= block.size
        return blocks

    def select_victims(self, size: int) -> list[Block]:
        """Return the least recently used block that frees a range of size bytes, with the neighbors needed.

        The list is empty if there is no such range, so that a failed allocation evicts nothing.
        """
        visited: set[Block] = set()
        for block in self._by_start.values():
            if block not in visited:
                victims, extent_size = self._extend_range(block, size)
                if extent_size >= size:
                    return victims
                visited.update(victims)
        return []

    def _extend_range(self, block: Block, size: int) -> tuple[list[Block], int]:
        victims = [block]
        start = block.location.offset
        stop = start + block.size
        while stop - start < size:
            if (free_start := self._allocator.start_by_stop.get(start)) is not None:
                start = free_start
            elif (free_stop := self._allocator.get_free_stop(stop)) is not None:
                stop = free_stop
            elif (neighbor := self._by_start.get(stop)) is not None:
                victims.append(neighbor)
                stop += neighbor.size
            elif (neighbor := self._by_stop.get(start)) is not None:
                victims.append(neighbor)
                start -= neighbor.size
            else:
                break
        return victims, stop - start
