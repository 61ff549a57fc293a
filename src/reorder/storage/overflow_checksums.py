"""Checksums of the blocks in the overflow arena, whose bytes a disk can corrupt like those of a segment."""

from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from reorder.protocol.messages import Location
from reorder.storage.block import Block
from reorder.storage.interface import CorruptSegmentError
from reorder.storage.page_checksums import encode_table, get_table_bytes
from reorder.storage.segment import compute_file_checksum
from reorder.storage.table import BlockTable
from reorder.storage.workers import WorkerPool


class OverflowChecksums:
    """A thread reads a block without a pin, so its result counts only if the block is still in the arena."""

    def __init__(
        self, table: BlockTable, workers: WorkerPool, on_corruption: Callable[[Block], None]
    ) -> None:
        self._table = table
        self._arena = table.overflow
        self._workers = workers
        self._on_corruption = on_corruption
        self._is_verifying = False

    def add_block(self, block: Block) -> None:
        """Compute the checksums of a block that has just been written, and so is in the page cache."""
        location, page_hashes = block.location, list[int]()
        has_table = get_table_bytes(block.nbytes) > 0

        def set_checksum(checksum: int | None) -> None:
            if checksum is None:
                self._discard_blocks([block])
            elif block.arena is self._arena:
                block.location = replace(block.location, overflow_checksum=checksum)
                if has_table:
                    table = encode_table(page_hashes, checksum)
                    self._arena.write_bytes(table, location.offset + location.nbytes, announce_table)

        def announce_table() -> None:
            if block.arena is self._arena:
                block.location = replace(block.location, has_page_checksums=True)

        function = partial(
            compute_file_checksum, self._arena.descriptor, location, page_hashes if has_table else None
        )
        self._workers.submit_read(function, set_checksum)

    def verify_blocks(self) -> None:
        """Discard every corrupt block. A reader's report names only the file."""
        if self._is_verifying:
            return
        self._is_verifying = True
        locations = {
            block: block.location
            for blocks in self._table.versions.values()
            for block in blocks.values()
            if block.arena is self._arena
        }
        self._workers.submit_read(partial(self._find_corrupt_blocks, locations), self._finish_verification)

    def _find_corrupt_blocks(self, locations: dict[Block, Location]) -> list[Block]:
        corrupt_blocks = []
        for block, location in locations.items():
            try:
                if not self._workers.is_closed:
                    self._arena.mapping.verify_checksum(location)
            except CorruptSegmentError:
                corrupt_blocks.append(block)
        return corrupt_blocks

    def _finish_verification(self, corrupt_blocks: list[Block] | None) -> None:
        self._is_verifying = False
        self._discard_blocks(corrupt_blocks or [])

    def _discard_blocks(self, blocks: list[Block]) -> None:
        for block in blocks:
            if block.arena is self._arena and block.keys:
                self._on_corruption(block)
