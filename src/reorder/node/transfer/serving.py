"""The owner's side of a transfer: answers each Pull with bytes or a lease once the block exists.

Large parts go to each peer one at a time, in the order of their requests. Readers request inputs in program
order, so the oldest launch's bytes arrive first. A background part pauses while another part waits.
"""

from collections import deque
from collections.abc import Iterator
from functools import partial
from math import prod

from reorder.node.context import EpochContext
from reorder.node.transfer.events import BlockFailure
from reorder.node.transfer.waiting import BlockWaiters
from reorder.protocol.fragments import iterate_fragments, select_bytes
from reorder.protocol.grid import get_region_shape
from reorder.protocol.messages import Fragment, Lease, Missing, Pull, Release
from reorder.storage.interface import Buffer

MAX_INLINE_BYTES = 1 << 14
"""A part up to this size is cheaper to copy than to lease or to give arena space."""
MAX_CONTROL_BYTES = 1 << 16
"""A larger part goes through flow control."""


class OpenPull:
    """A Pull whose block is awaited, leased or being sent."""

    __slots__ = ("fragments", "is_open", "is_paused", "lease", "peer", "pull")

    def __init__(self, peer: str, pull: Pull) -> None:
        self.peer = peer
        self.pull = pull
        self.is_open = True
        self.is_paused = False
        self.lease: Buffer | None = None
        self.fragments: Iterator[tuple[int, memoryview]] = iter(())


class _PeerQueue:
    """The large parts that wait for one peer's stream, each with its pinned block."""

    def __init__(self) -> None:
        self.foreground: deque[tuple[OpenPull, Buffer]] = deque()
        self.background: deque[tuple[OpenPull, Buffer]] = deque()


class BlockServer:
    def __init__(self, context: EpochContext, waiters: BlockWaiters) -> None:
        self._context = context
        self._store = context.store
        self._waiters = waiters
        self._open_pulls: dict[tuple[str, int], OpenPull] = {}
        self._queues: dict[str, _PeerQueue] = {}
        """For each peer that has a stream in progress."""

    def handle_pull(self, peer: str, pull: Pull) -> None:
        request = self._open_pulls[peer, pull.request_id] = OpenPull(peer, pull)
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
        elif pull.accepts_lease and prod(get_region_shape(pull.region)) * pull.itemsize > MAX_INLINE_BYTES:
            request.lease = buffer
            self._context.network.send(request.peer, Lease(pull.epoch, pull.request_id, buffer.location))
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

    def close(self) -> None:
        """End every lease. The store must already carry the new epoch, which is how readers notice."""
        for request in list(self._open_pulls.values()):
            self._close_pull(request)
        for queue in self._queues.values():
            for parts in (queue.foreground, queue.background):
                while parts:
                    self._store.release(parts.pop()[1])

    def _close_pull(self, request: OpenPull) -> None:
        if request.is_open:
            request.is_open = False
            self._open_pulls.pop((request.peer, request.pull.request_id), None)
            if request.lease is not None:
                self._store.release(request.lease)

    def _finish_part(self, request: OpenPull, buffer: Buffer) -> None:
        self._close_pull(request)
        self._store.release(buffer)

    def _send_part(self, request: OpenPull, buffer: Buffer, memory: memoryview | None) -> None:
        pull, path = request.pull, buffer.location.path
        if memory is None or not request.is_open:
            self._finish_part(request, buffer)
            if memory is None:
                self._context.discard_corrupt_segment(path)
            return
        values = select_bytes(memory, pull.block_shape, pull.itemsize, pull.region)
        if values.nbytes <= MAX_CONTROL_BYTES:
            fragment = Fragment(pull.epoch, pull.request_id, 0, memoryview(values.tobytes()))
            self._context.network.send(request.peer, fragment)
            self._finish_part(request, buffer)
            return
        request.fragments = iterate_fragments(values)
        is_idle = request.peer not in self._queues
        queue = self._queues.setdefault(request.peer, _PeerQueue())
        (queue.background if pull.is_background else queue.foreground).append((request, buffer))
        if is_idle:
            self._start_stream(request.peer)

    def _start_stream(self, peer: str) -> None:
        queue, network = self._queues[peer], self._context.network
        while parts := queue.foreground or queue.background:
            request, buffer = parts.popleft()
            if request.is_open and peer not in network.failed_peers:
                on_done = partial(self._end_stream, request, buffer)
                network.send_bulk(peer, self._iterate_messages(request, queue), on_done)
                return
            self._finish_part(request, buffer)
        del self._queues[peer]

    def _iterate_messages(self, request: OpenPull, queue: _PeerQueue) -> Iterator[Fragment]:
        pull = request.pull
        while request.is_open and (fragment := next(request.fragments, None)) is not None:
            yield Fragment(pull.epoch, pull.request_id, *fragment)
            if pull.is_background and queue.foreground:
                request.is_paused = True
                return

    def _end_stream(self, request: OpenPull, buffer: Buffer) -> None:
        if request.is_paused and request.is_open:
            request.is_paused = False
            self._queues[request.peer].background.appendleft((request, buffer))
        else:
            self._finish_part(request, buffer)
        self._start_stream(request.peer)
