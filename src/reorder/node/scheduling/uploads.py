"""Assembles the blocks that the driver sends, which may arrive before or after their launch."""

from collections.abc import Callable

from reorder.node.scheduling.task import (
    UploadTask,
)
from reorder.protocol.fragments import FragmentAssembler
from reorder.protocol.identifiers import SequenceNumber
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
        self._waiting_tasks: dict[BlockKey, UploadTask] = {}

    def handle_upload(self, upload: Upload) -> UploadTask | None:
        """Return the task that waits for the block, once the block is complete."""
        block = self._blocks.get(upload.key)
        if block is None:
            try:
                block = _PartialBlock(upload, self._store.allocate(upload.block_bytes))
            except StorageFullError as error:
                block = _PartialBlock(upload, error.with_traceback(None))
            self._blocks[upload.key] = block
        memory = self._store.get_memory(block.buffer) if isinstance(block.buffer, Buffer) else None
        is_complete = block.assembler.add_fragment(memory, upload.offset, upload.data)
        return self._waiting_tasks.pop(upload.key, None) if is_complete else None

    def take_block(self, task: UploadTask) -> Buffer | StorageFullError | None:
        """Hand over the block and its pin, or return None and let task wait if it is incomplete."""
        (key,) = task.get_output_keys()
        if key not in self._blocks or self._blocks[key].assembler.missing_bytes:
            self._waiting_tasks[key] = task
            return None
        return self._blocks.pop(key).buffer

    def discard_blocks(self, is_obsolete: Callable[[SequenceNumber], bool]) -> None:
        """Release the blocks of the launches whose sequence number is_obsolete."""
        self._waiting_tasks = {
            key: task for key, task in self._waiting_tasks.items() if not task.is_cancelled
        }
        for key, block in list(self._blocks.items()):
            if is_obsolete(block.sequence):
                del self._blocks[key]
                if isinstance(block.buffer, Buffer):
                    self._store.release(block.buffer)
