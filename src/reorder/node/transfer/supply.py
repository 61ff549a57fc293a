"""The owner's side of a transfer: announces local blocks to those who wait for them, and answers pulls."""

from collections.abc import Callable
from functools import partial
from math import prod

from reorder.node.context import EpochContext
from reorder.protocol.fragments import iterate_fragments, select_bytes
from reorder.protocol.grid import get_region_shape
from reorder.protocol.messages import Fragment, Lease, Missing, Pull, Release
from reorder.protocol.version import BlockKey
from reorder.storage.interface import Buffer

MAX_INLINE_BYTES = 1 << 14
"""A part up to this size is cheaper to copy than to lease or to give arena space."""
MAX_CONTROL_BYTES = 1 << 16
"""A larger part goes through flow control."""

Waiter = Callable[[bool], None]
"""Called once, with True if the block exists and False if it is lost."""


class BlockSupply:
    def __init__(self, context: EpochContext) -> None:
        self._context = context
        self._store = context.store
        self._waiters: dict[BlockKey, dict[object, Waiter]] = {}
        self._pending_pulls: dict[tuple[str, int], BlockKey] = {}
        self._leases: dict[tuple[str, int], Buffer] = {}
        self.lost_keys: set[BlockKey] = set()
        """Committed blocks that no member has."""
        self.on_demand: Callable[[BlockKey], None] = lambda key: None
        """Told of each absent block that someone starts to wait for."""

    def wait_for_block(self, key: BlockKey, token: object, waiter: Waiter) -> None:
        """Call waiter when the absent block exists or is known to be lost, which may be at once."""
        if key in self.lost_keys:
            waiter(False)
            return
        self._waiters.setdefault(key, {})[token] = waiter
        self.on_demand(key)

    def cancel_wait(self, key: BlockKey, token: object) -> None:
        if (waiters := self._waiters.get(key)) is not None:
            waiters.pop(token, None)
            if not waiters:
                del self._waiters[key]

    def announce_block(self, key: BlockKey, exists: bool = True) -> None:
        if not exists:
            self.lost_keys.add(key)
        for waiter in self._waiters.pop(key, {}).values():
            waiter(exists)

    def handle_pull(self, peer: str, pull: Pull, may_exist: bool = True) -> None:
        request = (peer, pull.request_id)
        self._pending_pulls.pop(request, None)
        buffer = self._store.acquire(pull.key)
        if buffer is None:
            if pull.is_repair or not may_exist:
                self._context.network.send(peer, Missing(pull.epoch, pull.request_id))
            else:
                self._pending_pulls[request] = pull.key
                self.wait_for_block(pull.key, request, partial(self.handle_pull, peer, pull))
        elif pull.accepts_lease and prod(get_region_shape(pull.region)) * pull.itemsize > MAX_INLINE_BYTES:
            self._leases[request] = buffer
            self._context.network.send(peer, Lease(pull.epoch, pull.request_id, buffer.location))
        else:
            self._store.open_memory(buffer, partial(self._send_part, peer, pull, buffer))

    def _send_part(self, peer: str, pull: Pull, buffer: Buffer, memory: memoryview | None) -> None:
        context = self._context
        if memory is None or not context.is_current:
            path = buffer.location.path
            self._store.release(buffer)
            if memory is None:
                self.discard_corrupt_segment(path)
            return
        values = select_bytes(memory, pull.block_shape, pull.itemsize, pull.region)
        if values.nbytes <= MAX_CONTROL_BYTES:
            context.network.send(peer, Fragment(pull.epoch, pull.request_id, 0, memoryview(values.tobytes())))
            self._store.release(buffer)
            return
        fragments = (
            Fragment(pull.epoch, pull.request_id, offset, data)
            for offset, data in iterate_fragments(values)
            if context.is_current
        )
        context.network.send_bulk(peer, fragments, partial(self._store.release, buffer))

    def handle_release(self, peer: str, release: Release) -> None:
        request = (peer, release.request_id)
        if (key := self._pending_pulls.pop(request, None)) is not None:
            self.cancel_wait(key, request)
        if (buffer := self._leases.pop(request, None)) is not None:
            path = buffer.location.path
            self._store.release(buffer)
            if release.is_corrupt:
                self.discard_corrupt_segment(path)

    def discard_corrupt_segment(self, path: str) -> None:
        self._store.discard_segment(path)
        self._context.request_epoch()

    def close(self) -> None:
        """End every lease. The store must already carry the new epoch, which is how readers notice."""
        for buffer in self._leases.values():
            self._store.release(buffer)
        self._leases.clear()
        self._waiters.clear()
