"""The parts of blocks that had arrived when an epoch ended their leases.

A key has the same bytes in every epoch and on every node, so a later read fetches only the other parts.
"""

from dataclasses import dataclass

from reorder.protocol.version import BlockKey
from reorder.storage.interface import Buffer, Store

RETENTION_SECONDS = 2.0


@dataclass(slots=True)
class PartialCopy:
    buffer: Buffer
    finished_offsets: set[int]
    """See BulkRead."""
    expiry_time: float | None = None


class PartialCopies:
    """Outlives epochs. It holds one pin on each buffer."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._copies: dict[BlockKey, PartialCopy] = {}
        self.cancelled_keys: set[BlockKey] = set()
        """Those whose cancelled read has not ended, and may still write to its buffer."""

    def add_copy(self, key: BlockKey, buffer: Buffer, finished_offsets: set[int]) -> None:
        """Take over the buffer of a read that has ended."""
        self.cancelled_keys.discard(key)
        if key in self._copies or len(finished_offsets) < 2:
            self._store.release(buffer)
        else:
            # Every read must have a part left.
            self._copies[key] = PartialCopy(buffer, finished_offsets - {max(finished_offsets)})

    def take_copy(self, key: BlockKey, nbytes: int) -> PartialCopy | None:
        """Return the copy for a read of nbytes, if that is the whole block."""
        copy = self._copies.get(key)
        return self._copies.pop(key) if copy is not None and copy.buffer.nbytes == nbytes else None

    def handle_tick(self, now: float) -> None:
        for key, copy in list(self._copies.items()):
            copy.expiry_time = copy.expiry_time or now + RETENTION_SECONDS
            if now >= copy.expiry_time:
                self._store.release(self._copies.pop(key).buffer)
