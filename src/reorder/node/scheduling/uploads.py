"""Assembles the blocks that the driver sends, which may arrive before or after their launch."""

from collections.abc import Callable

from reorder.protocol.fragments import FragmentAssembler
from reorder.protocol.messages import Upload
from reorder.protocol.version import BlockKey
from reorder.storage.interface import Buffer, StorageFullError, Store


class _PartialBlock:
    def __init__(self, upload: Upload, buffer: Buffer | StorageFullError) -> None:
        self.sequence = upload.sequence
        self.buffer = buffer
        self.assembler = FragmentAssembler(upload.block_bytes)


class UploadReceiver:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._blocks: dict[BlockKey, _PartialBlock] = {}

    def handle_upload(self, upload: Upload) -> bool:
        """Return whether the block is complete."""
        block = self._blocks.get(upload.key)
        if block is None:
            try:
                block = _PartialBlock(upload, self._store.allocate(upload.block_bytes))
            except StorageFullError as error:
                block = _PartialBlock(upload, error.with_traceback(None))
            self._blocks[upload.key] = block
        memory = self._store.get_memory(block.buffer) if isinstance(block.buffer, Buffer) else None
        return block.assembler.add_fragment(memory, upload.offset, upload.data)

    def take_block(self, key: BlockKey) -> Buffer | StorageFullError | None:
        """Hand over the block and its pin, or return None if it is incomplete."""
        if key not in self._blocks or self._blocks[key].assembler.missing_bytes:
            return None
        return self._blocks.pop(key).buffer

    def discard_blocks(self, is_obsolete: Callable[[int], bool]) -> None:
        """Release the blocks of the launches whose sequence number is_obsolete."""
        for key, block in list(self._blocks.items()):
            if is_obsolete(block.sequence):
                del self._blocks[key]
                if isinstance(block.buffer, Buffer):
                    self._store.release(block.buffer)
