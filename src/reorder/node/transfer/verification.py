"""Checks, in the background, the checksums of the blocks that a node found on its disk at start-up."""

from functools import partial

from reorder.node.context import EpochContext
from reorder.protocol.version import BlockKey
from reorder.storage.interface import Buffer

MAX_VERIFICATIONS = 4


class SegmentVerifier:
    """A block that fails is discarded, and a new epoch repairs it."""

    def __init__(self, context: EpochContext, restored_keys: set[BlockKey]) -> None:
        self._context = context
        self._store = context.store
        self.restored_keys = restored_keys
        """The restored blocks that have not been verified. The set is shared by all epochs."""
        self._queue: list[BlockKey] = []
        self._active_count = 0
        self._verified_keys: list[BlockKey] = []

    def add_block(self, key: BlockKey) -> None:
        self._queue.append(key)

    def advance(self) -> list[BlockKey]:
        """Start verifications, and return the keys that have passed since the last call."""
        while self._queue and self._active_count < MAX_VERIFICATIONS:
            key = self._queue.pop()
            # An absent block was freed, or the store has requested an epoch.
            if (buffer := self._store.acquire(key)) is not None:
                self._active_count += 1
                self._store.open_memory(buffer, partial(self._finish_verification, key, buffer))
        verified_keys, self._verified_keys = self._verified_keys, []
        return verified_keys

    def _finish_verification(self, key: BlockKey, buffer: Buffer, memory: memoryview | None) -> None:
        self._active_count -= 1
        path = buffer.location.path
        self._store.release(buffer)
        if memory is not None:
            self.restored_keys.discard(key)
            self._verified_keys.append(key)
        elif key in self._store:
            self._context.discard_corrupt_segment(path)
