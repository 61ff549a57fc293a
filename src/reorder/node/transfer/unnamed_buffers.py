"""Moves buffers that no block key names: the outputs of stolen subtasks, and results.

A node that receives them can compute their content itself, so a failed transfer is not retried.
"""

from collections.abc import Callable
from functools import partial
from itertools import count

from reorder.node.context import EpochContext
from reorder.node.transfer.serving import needs_lease
from reorder.protocol.bulk import BufferLease, BulkRead, LeasedRegion, ReleaseBuffers
from reorder.protocol.identifiers import RequestId
from reorder.protocol.messages import Location
from reorder.storage.interface import Buffer


class _IncomingBuffers:
    def __init__(self, peer: str, lease: BufferLease, on_end: Callable[[bool], None]) -> None:
        self.peer = peer
        self.lease = lease
        self.on_end = on_end
        self.reads: list[BulkRead] = []
        self.pending_count = 1
        self.is_valid = True


class BufferExchange:
    """Both sides, for one epoch."""

    def __init__(self, context: EpochContext) -> None:
        self._context = context
        self._store = context.store
        self._request_ids = map(RequestId, count(1))
        self._leased_buffers: dict[RequestId, tuple[list[Buffer], Callable[[], None] | None]] = {}
        self._incoming: dict[_IncomingBuffers, None] = {}

    def lease_buffers(self, buffers: list[Buffer], memories: list[memoryview]) -> BufferLease:
        """Take over the pins of buffers, whose verified bytes are memories, until the receiver's release."""
        sources = [
            buffer.location if needs_lease(buffer.nbytes, False) else bytes(memory)
            for buffer, memory in zip(buffers, memories, strict=True)
        ]
        return BufferLease(self.hold_buffers(buffers), sources, self._context.bulk.access_key)

    def hold_buffers(self, buffers: list[Buffer], on_release: Callable[[], None] | None = None) -> RequestId:
        """Take over the pins of buffers until the ReleaseBuffers with the returned id."""
        self._leased_buffers[request_id := next(self._request_ids)] = (buffers, on_release)
        return request_id

    def handle_release(self, release: ReleaseBuffers) -> None:
        buffers, on_release = self._leased_buffers.pop(release.request_id)
        self._context.release_buffers(buffers)
        if on_release is not None:
            on_release()

    def release_lease(self, peer: str, lease: BufferLease) -> None:
        if self._context.is_current:
            self._context.network.send(peer, ReleaseBuffers(self._context.epoch, lease.request_id))

    def fill_buffers(
        self, peer: str, lease: BufferLease, targets: list[Buffer], on_end: Callable[[bool], None]
    ) -> None:
        """Copy lease to targets, which must stay pinned until on_end(is_valid). That may run at once."""
        context, incoming = self._context, _IncomingBuffers(peer, lease, on_end)
        owner = next(member for member in context.view.members if member.address == peer)
        finish_buffer = partial(self._finish_buffer, incoming)
        self._incoming[incoming] = None
        for source, target in zip(lease.sources, targets, strict=True):
            if not isinstance(source, Location):
                self._store.get_memory(target)[:] = source
                continue
            incoming.pending_count += 1
            if owner.memory_domain == context.member.memory_domain:
                self._store.copy_from(source, context.epoch, target, finish_buffer)
            else:
                read = BulkRead(
                    peer,
                    lease.access_key,
                    LeasedRegion.from_buffer(context.epoch, source),
                    target.location,
                    lambda error: finish_buffer(error is None),
                )
                incoming.reads.append(read)
                context.bulk.start_read(read)
        finish_buffer(True)

    def close(self) -> None:
        """The store must already carry the new epoch, which is how readers notice."""
        while self._leased_buffers:
            self._context.release_buffers(self._leased_buffers.popitem()[1][0])
        for incoming in self._incoming:
            for read in incoming.reads:
                self._context.bulk.cancel_read(read)

    def _finish_buffer(self, incoming: _IncomingBuffers, is_valid: bool) -> None:
        incoming.pending_count -= 1
        incoming.is_valid &= is_valid
        if not incoming.pending_count:
            del self._incoming[incoming]
            self.release_lease(incoming.peer, incoming.lease)
            incoming.on_end(incoming.is_valid and self._context.is_current)
