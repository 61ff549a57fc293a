"""The owner's side of a transfer: answers each Pull with a small part or a lease, once the block exists."""

from functools import partial
from math import prod

from reorder.node.context import EpochContext
from reorder.node.transfer.events import BlockFailure
from reorder.node.transfer.waiting import BlockWaiters
from reorder.protocol import bulk
from reorder.protocol.block_bytes import select_bytes
from reorder.protocol.grid import get_region_shape
from reorder.protocol.identifiers import RequestId
from reorder.protocol.messages import InlinePart, Lease, Missing, Pull, Release, SharedBlock
from reorder.storage.interface import Buffer
from reorder.storage.page_checksums import BlockPart

MAX_INLINE_BYTES = 1 << 14
"""A part up to this size is cheaper to copy than to lease or to give arena space."""
MAX_ALIAS_COUNT = 16
"""The oldest names of a buffer identify it, so a SharedBlock need not grow with the number of snapshots."""


def needs_lease(nbytes: int, shares_memory: bool) -> bool:
    return nbytes > (MAX_INLINE_BYTES if shares_memory else bulk.MAX_REMOTE_INLINE_BYTES)


class OpenPull:
    """A Pull whose block is awaited, being verified or leased."""

    __slots__ = ("is_open", "lease", "peer", "pull")

    def __init__(self, peer: str, pull: Pull) -> None:
        self.peer = peer
        self.pull = pull
        self.is_open = True
        self.lease: Buffer | None = None

    @property
    def nbytes(self) -> int:
        return prod(get_region_shape(self.pull.region)) * self.pull.itemsize


class BlockServer:
    def __init__(self, context: EpochContext, waiters: BlockWaiters) -> None:
        self._context = context
        self._store = context.store
        self._waiters = waiters
        self._open_pulls: dict[tuple[str, int], OpenPull] = {}

    def get_reading_peers(self) -> set[str]:
        return {request.peer for request in self._open_pulls.values() if request.lease is not None}

    def handle_pull(self, peer: str, pull: Pull) -> None:
        request = self._open_pulls[peer, pull.request_id] = OpenPull(peer, pull)
        if pull.is_copy and (aliases := self._store.get_aliases(pull.key, MAX_ALIAS_COUNT)):
            self._context.network.send(peer, SharedBlock(pull.epoch, pull.key, aliases))
        self.answer_pull(request, None)

    def answer_pull(self, request: OpenPull, failure: BlockFailure | None) -> None:
        if not request.is_open:
            return
        pull = request.pull
        buffer = self._store.acquire(pull.key)
        if buffer is None:
            if pull.is_repair or failure is not None:
                self._context.network.send(request.peer, Missing(pull.epoch, pull.request_id))
                self._close_pull(request)
            else:
                self._waiters.wait_for_block(request, pull.key)
        elif pull.shares_memory and needs_lease(request.nbytes, True):
            request.lease = buffer
            self._context.network.send(request.peer, Lease(pull.epoch, pull.request_id, buffer.location))
        elif not needs_lease(request.nbytes, pull.shares_memory):
            part = BlockPart(pull.block_shape, pull.itemsize, pull.region)
            self._store.open_memory(buffer, partial(self._send_part, request, buffer), part)
        elif buffer.location.has_page_checksums and not pull.is_retry:
            self._send_bulk_lease(request, buffer)  # The transfer process verifies what it sends.
        else:
            self._store.open_memory(buffer, partial(self._send_part, request, buffer))

    def handle_release(self, peer: str, release: Release) -> None:
        if (request := self._open_pulls.get((peer, release.request_id))) is None:
            return
        self._waiters.cancel_wait(request, request.pull.key)
        corrupt_path = request.lease.location.path if request.lease and release.is_corrupt else None
        self._close_pull(request)
        if corrupt_path is not None:
            self._context.discard_corrupt_segment(corrupt_path)

    def close_peer_pulls(self, peer: str) -> None:
        for name, request_id in list(self._open_pulls):
            if name == peer:
                self.handle_release(peer, Release(self._context.epoch, RequestId(request_id)))

    def close(self) -> None:
        """End every lease. The store must already carry the new epoch, which is how readers notice."""
        for request in list(self._open_pulls.values()):
            self._close_pull(request)

    def _close_pull(self, request: OpenPull) -> None:
        if request.is_open:
            request.is_open = False
            self._open_pulls.pop((request.peer, request.pull.request_id), None)
            if request.lease is not None:
                self._store.release(request.lease)

    def _send_bulk_lease(self, request: OpenPull, buffer: Buffer) -> None:
        context, pull, request.lease = self._context, request.pull, buffer
        lease = Lease(pull.epoch, pull.request_id, buffer.location, context.bulk.access_key)
        context.network.send(request.peer, lease)

    def _send_part(self, request: OpenPull, buffer: Buffer, memory: memoryview | None) -> None:
        context, pull, location = self._context, request.pull, buffer.location
        if memory is not None and request.is_open:
            if needs_lease(request.nbytes, pull.shares_memory):
                self._send_bulk_lease(request, buffer)
                return
            data = select_bytes(memory, pull.block_shape, pull.itemsize, pull.region).tobytes()
            context.network.send(request.peer, InlinePart(pull.epoch, pull.request_id, data))
        self._close_pull(request)
        self._store.release(buffer)
        if memory is None:
            context.discard_corrupt_segment(location.path)
