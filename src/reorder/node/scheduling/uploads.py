"""Assembles the blocks that the driver sends, which may arrive before or after their launch."""

from collections.abc import Callable

from reorder.protocol.messages import Upload
from reorder.protocol.version import BlockKey
from reorder.storage.interface import Buffer, StorageFullError, Store


class _PartialBlock:
    def __init__(self, sequence: int, buffer: Buffer | StorageFullError) -> None:
        self.sequence = sequence
        self.buffer = buffer
        self.received_bytes = 0


class UploadReceiver:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._blocks: dict[BlockKey, _PartialBlock] = {}
        self._complete_keys: set[BlockKey] = set()
        self._waiters: dict[BlockKey, Callable[[Buffer | StorageFullError], None]] = {}

    def handle_upload(self, upload: Upload) -> None:
        block = self._blocks.get(upload.key)
        if block is None:
            try:
                block = _PartialBlock(upload.sequence, self._store.allocate(upload.block_bytes))
            except StorageFullError as error:
                block = _PartialBlock(upload.sequence, error)
            self._blocks[upload.key] = block
        if not isinstance(block.buffer, StorageFullError):
            self._store.get_memory(block.buffer)[upload.offset : upload.offset + len(upload.data)] = (
                upload.data
            )
        block.received_bytes += len(upload.data)
        if block.received_bytes == upload.block_bytes:
            self._complete_keys.add(upload.key)
            self._deliver_block(upload.key)

    def wait_for_upload(self, key: BlockKey, waiter: Callable[[Buffer | StorageFullError], None]) -> None:
        """Hand the complete block, and its pin, to waiter."""
        self._waiters[key] = waiter
        self._deliver_block(key)

    def _deliver_block(self, key: BlockKey) -> None:
        if key in self._complete_keys and key in self._waiters:
            self._complete_keys.remove(key)
            self._waiters.pop(key)(self._blocks.pop(key).buffer)

    def cancel_wait(self, key: BlockKey) -> None:
        self._waiters.pop(key, None)

    def discard_blocks(self, is_obsolete: Callable[[int], bool]) -> None:
        """Release the blocks of the launches whose sequence number is_obsolete."""
        for key, block in list(self._blocks.items()):
            if is_obsolete(block.sequence):
                del self._blocks[key]
                self._complete_keys.discard(key)
                if not isinstance(block.buffer, StorageFullError):
                    self._store.release(block.buffer)
