"""Frees disk space by moving an evicted block back to the memory arena."""

from collections.abc import Callable, Container
from functools import partial

from reorder.protocol.messages import Location
from reorder.protocol.version import BlockKey
from reorder.storage.block import Block
from reorder.storage.copier import copy_segment
from reorder.storage.mapping import round_up
from reorder.storage.table import BlockTable
from reorder.storage.workers import WorkerPool


class Reloader:
    """Reads one block at a time, and only into free memory. The block stays readable from its segment."""

    def __init__(self, table: BlockTable, workers: WorkerPool) -> None:
        self._table = table
        self._workers = workers
        self.is_running = False

    def start_reload(self, excluded_keys: Container[BlockKey], callback: Callable[[], None]) -> bool:
        """Return whether a reload has begun. If it succeeds, its block is in redundant_blocks at callback."""
        memory = self._table.memory
        for block in self._table.reloadable_blocks:
            if block.pin_count or not block.nbytes or any(key in excluded_keys for key in block.keys):
                continue
            size = round_up(block.nbytes, memory.alignment)
            if (offset := memory.allocate(size)) is not None:
                target = Location(memory.path, offset, block.nbytes, memory.token)
                view, self.is_running = memory.mapping.get_view(target), True
                self._workers.submit_read(
                    partial(copy_segment, block.location, memory.mapping, view, offset),
                    partial(self._finish_reload, block, target, size, callback),
                )
                return True
        return False

    def _finish_reload(
        self, block: Block, target: Location, size: int, callback: Callable[[], None], is_valid: bool | None
    ) -> None:
        table, self.is_running = self._table, False
        if is_valid and block in table.reloadable_blocks and not block.pin_count:
            table.return_to_memory(block, target, size)
        else:
            table.memory.free(target.offset, size)
            if not is_valid:  # The next reader reports the corruption.
                table.reloadable_blocks.pop(block, None)
        callback()
