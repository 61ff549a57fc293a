"""The production BulkNetwork: cuts and groups reads into chunks, for the connections to each peer.

It runs on the event loop and touches no array byte. A connection is dialled when chunks wait for one, and
closed when it has been idle.
"""

import asyncio
import heapq
import logging
import secrets
import socket
from collections import deque
from collections.abc import Callable, Coroutine
from itertools import count
from typing import Any, NamedTuple, Protocol

from msgspec.structs import replace

from reorder.bulk.detours import Burst, RateEstimate
from reorder.bulk.reading import ChunkEnded, ReadEvent
from reorder.bulk.records import KEY_BYTES
from reorder.bulk.requests import MAX_CHUNK_REGIONS, divide_region
from reorder.bulk.routes import RouteWatch
from reorder.protocol.bulk import BulkRead, LeasedRegion
from reorder.protocol.messages import Location
from reorder.transport.endpoint import Endpoint
from reorder.transport.route_search import Route

logger = logging.getLogger(__name__)

SERVICE_NAME = "bulk"
MIN_CHUNK_BYTES = 512 << 10
"""Smaller reads that wait together are grouped up to this size, even if that leaves connections idle."""
CHUNK_BYTES = 4 << 20
CREDIT_BYTES = 8 << 20
CREDIT_CHUNK_COUNT = 16
"""A connection gets no further chunk while it has CREDIT_BYTES or this many chunks outstanding."""
REGION_BYTES = 1 << 20
DETOUR_CREDIT_SECONDS = 0.06
"""While a peer has detours, a connection's credit is what it delivers in this time, so that all end together."""
IDLE_SECONDS = 60.0
CANCELLED_SECONDS = 1.0
"""A connection that has only cancelled reads is closed after this long without a finished chunk."""

Target = tuple[Location | memoryview, int]
"""A read's target, and an offset in it."""


class ReadWorkers(Protocol):
    """Whatever runs a ChunkReader. Each opened connection ends in one ConnectionEnded."""

    def open_connection(
        self, connection_id: int, tcp_socket: socket.socket, access_key: bytes, timeout: float
    ) -> None: ...

    def read_chunk(self, connection_id: int, sources: list[LeasedRegion], targets: list[Target]) -> None: ...

    def close_connection(self, connection_id: int) -> None: ...


class _OpenRead:
    __slots__ = ("error", "next_offset", "outstanding_count", "read", "regions", "waiting_bytes")

    def __init__(self, read: BulkRead) -> None:
        self.read = read
        self.regions = divide_region(read.source.region, read.source.itemsize, REGION_BYTES)
        self.next_offset = self.outstanding_count = 0
        self.waiting_bytes = read.source.nbytes
        """In chunks that no connection has yet."""
        self.error: OSError | None = None


class _Peer:
    """One run of a node."""

    def __init__(self, address: str, access_key: bytes) -> None:
        self.address = address
        self.access_key = access_key
        self.queue: list[tuple[tuple[int, ...], int, _OpenRead]] = []
        """A heap by (priority, arrival). A read that has no waiting bytes any more is skipped."""
        self.waiting_bytes = 0
        self.connections: list[_Connection] = []
        self.dials: dict[asyncio.Task[Route], bool] = {}
        """Whether each is for a detour."""


class _Chunk(NamedTuple):
    reads: list[_OpenRead]
    sources: list[LeasedRegion]
    targets: list[Target]
    nbytes: int


class _Connection:
    def __init__(self, connection_id: int, peer: _Peer, route: RouteWatch, is_detour: bool) -> None:
        self.id = connection_id
        self.route = route
        self.peer = peer
        self.is_detour = is_detour
        self.rate = RateEstimate()
        self.chunks: deque[_Chunk] = deque()
        """In the order of their requests."""
        self.outstanding_bytes = 0
        self.last_use_time = 0.0
        """When a chunk last ended, or was requested on the idle connection."""


class BulkClient:
    """stream_count is the number of connections that the peers with waiting reads divide among them.

    on_bytes_received(peer, byte_count) is told of each chunk, as compressed and encrypted. on_activity runs
    after each batch of on_end callbacks.
    """

    def __init__(
        self,
        endpoint: Endpoint,
        workers: ReadWorkers,
        stream_count: int,
        on_bytes_received: Callable[[str, int], None],
        on_activity: Callable[[], None],
    ) -> None:
        self.access_key = secrets.token_bytes(KEY_BYTES)
        self._loop = asyncio.get_running_loop()
        self._endpoint = endpoint
        self._workers = workers
        self._stream_count = stream_count
        self._on_bytes_received = on_bytes_received
        self._on_activity = on_activity
        self._connection_ids, self._read_numbers = count(), count()
        self._peers: dict[bytes, _Peer] = {}
        """By access key."""
        self._connections: dict[int, _Connection] = {}
        self._reads: dict[BulkRead, _OpenRead] = {}
        self._ended_reads: list[_OpenRead] = []
        self._waiting_peers: set[_Peer] = set()
        self._changed_peers: dict[_Peer, None] = {}
        self._burst = Burst()

    def start_read(self, read: BulkRead) -> None:
        if (peer := self._peers.get(read.access_key)) is None:
            peer = self._peers[read.access_key] = _Peer(read.peer, read.access_key)
        if not self._reads:
            self._burst = Burst()
        self._burst.set_finished(peer.address, False)
        state = self._reads[read] = _OpenRead(read)
        heapq.heappush(peer.queue, (read.priority, next(self._read_numbers), state))
        peer.waiting_bytes += state.waiting_bytes
        self._waiting_peers.add(peer)
        self._schedule_chunks(peer)

    def cancel_read(self, read: BulkRead) -> None:
        if (state := self._reads.get(read)) is not None:
            self._fail_read(state, ConnectionAbortedError("the read was cancelled"))

    def disconnect(self, address: str) -> None:
        """Fail the reads from address, and close its connections."""
        for peer in [peer for peer in self._peers.values() if peer.address == address]:
            self._reset_peer(peer, ConnectionAbortedError(f"{address} has left the cluster"))

    def close(self) -> None:
        for peer in list(self._peers.values()):
            self.disconnect(peer.address)
        for connection in self._connections.values():
            connection.route.close()

    def check_connections(self) -> None:
        """Close those that have been idle or whose route has been replaced. Call this periodically."""
        now = self._loop.time()
        for connection in list(self._connections.values()):
            peer, waited_seconds = connection.peer, now - connection.last_use_time
            if connection not in peer.connections:
                continue
            timeout = CANCELLED_SECONDS if connection.chunks else IDLE_SECONDS
            if any(state.error is None for chunk in connection.chunks for state in chunk.reads):
                if not connection.route.is_broken(waited_seconds):
                    continue
                if connection.is_detour:
                    self._close_connection(connection)
                else:
                    self._reset_peer(peer, ConnectionResetError(f"the route to {peer.address} has changed"))
            elif waited_seconds > timeout or connection.route.is_outdated:
                self._close_connection(connection)
            else:
                connection.route.cancel_probe()

    def handle_event(self, event: ReadEvent) -> None:
        connection = self._connections[event.connection_id]
        peer = connection.peer
        if isinstance(event, ChunkEnded):
            self._on_bytes_received(peer.address, event.wire_bytes)
            seconds = self._loop.time() - connection.last_use_time
            connection.rate.record_chunk(connection.chunks[0].nbytes, event.wire_bytes, seconds)
            self._end_chunk(connection, None if event.is_complete else OSError("the lease has ended"))
            self._burst.set_rate(
                connection, connection.rate.wire_bytes_per_second if connection.chunks else 0
            )
            if not peer.waiting_bytes and not any(each.chunks for each in peer.connections):
                self._burst.set_finished(peer.address, True)
            self._schedule_chunks(peer)
            return
        del self._connections[connection.id]
        connection.route.close()
        error = (TimeoutError if event.is_stalled else ConnectionError)(event.reason)
        self._burst.set_rate(connection, 0)
        if connection in peer.connections:
            peer.connections.remove(connection)
            if not connection.is_detour:
                logger.info("A data connection to %s failed: %s", peer.address, event.reason)
                self._reset_peer(peer, error)
        # The failure of a detour says nothing about the peer.
        direct = next(
            (each for each in peer.connections if connection.is_detour and not each.is_detour), None
        )
        while connection.chunks:
            if direct is None:
                self._end_chunk(connection, error)
            else:
                self._request_chunk(direct, connection.chunks.popleft())

    def _close_connection(self, connection: _Connection) -> None:
        connection.peer.connections.remove(connection)
        self._workers.close_connection(connection.id)
        self._schedule_chunks(connection.peer)

    def _reset_peer(self, peer: _Peer, error: OSError) -> None:
        """The other connections probably share the cause, and each would fail another attempt of a read."""
        for dial in peer.dials:
            dial.cancel()
        peer.dials.clear()
        for _, _, state in list(peer.queue):
            self._fail_read(state, error)
        while peer.connections:
            connection = peer.connections.pop()
            for chunk in connection.chunks:
                for state in chunk.reads:
                    self._fail_read(state, error)
            self._workers.close_connection(connection.id)
        del self._peers[peer.access_key]
        self._burst.set_finished(peer.address, False)

    def _fail_read(self, state: _OpenRead, error: OSError) -> None:
        state.error = state.error or error
        if state.waiting_bytes:
            self._remove_waiting_bytes(self._peers[state.read.access_key], state, state.waiting_bytes)
            self._finish_if_done(state)

    def _remove_waiting_bytes(self, peer: _Peer, state: _OpenRead, byte_count: int) -> None:
        state.waiting_bytes -= byte_count
        peer.waiting_bytes -= byte_count
        if not peer.waiting_bytes:
            peer.queue.clear()
            self._waiting_peers.discard(peer)

    def _end_chunk(self, connection: _Connection, error: OSError | None) -> None:
        chunk = connection.chunks.popleft()
        connection.outstanding_bytes -= chunk.nbytes
        connection.last_use_time = self._loop.time()
        for state in chunk.reads:
            if error is not None:
                self._fail_read(state, error)
            state.outstanding_count -= 1
            self._finish_if_done(state)

    def _finish_if_done(self, state: _OpenRead) -> None:
        if not state.waiting_bytes and not state.outstanding_count:
            del self._reads[state.read]
            if not self._ended_reads:
                self._loop.call_soon(self._report_ends)
            self._ended_reads.append(state)

    def _report_ends(self) -> None:
        states, self._ended_reads = self._ended_reads, []
        for state in states:
            state.read.on_end(state.error)
        self._on_activity()

    def _schedule_chunks(self, peer: _Peer) -> None:
        if not self._changed_peers:
            self._loop.call_soon(self._assign_all_chunks)
        self._changed_peers[peer] = None

    def _assign_all_chunks(self) -> None:
        peers, self._changed_peers = self._changed_peers, {}
        for peer in peers:
            if peer.waiting_bytes:
                self._dial_connections(peer)
                self._assign_chunks(peer)
                self._dial_detours(peer)

    def _dial_connections(self, peer: _Peer) -> None:
        share = -(-self._stream_count // len(self._waiting_peers))
        load_bytes = peer.waiting_bytes + sum(each.outstanding_bytes for each in peer.connections)
        direct_count = [*peer.dials.values(), *(each.is_detour for each in peer.connections)].count(False)
        for _ in range(min(share, 1 + load_bytes // CHUNK_BYTES) - direct_count):
            self._start_dial(peer, self._endpoint.router.open_route(peer.address, SERVICE_NAME), False)

    def _dial_detours(self, peer: _Peer) -> None:
        rate = sum(each.rate.array_bytes_per_second for each in peer.connections)
        for relay in self._burst.take_relays(peer.address, peer.waiting_bytes, rate):
            self._start_dial(peer, self._endpoint.router.open_detour(peer.address, SERVICE_NAME, relay), True)

    def _start_dial(self, peer: _Peer, coroutine: Coroutine[Any, Any, Route], is_detour: bool) -> None:
        dial = self._loop.create_task(coroutine)
        dial.add_done_callback(lambda task: self._finish_dial(peer, task))
        peer.dials[dial] = is_detour

    def _finish_dial(self, peer: _Peer, dial: asyncio.Task[Route]) -> None:
        if dial not in peer.dials:
            if not dial.cancelled() and dial.exception() is None:
                dial.result().socket.close()
            return
        is_detour = peer.dials.pop(dial)
        try:
            route = dial.result()
        except OSError as error:
            if not is_detour:
                logger.info("A data connection to %s could not be opened: %r", peer.address, error)
                self._reset_peer(peer, error)
            return
        route_watch = RouteWatch(self._endpoint.router, peer.address, route)
        connection = _Connection(next(self._connection_ids), peer, route_watch, is_detour)
        connection.last_use_time = self._loop.time()
        self._connections[connection.id] = connection
        peer.connections.append(connection)
        timeout = self._endpoint.timeouts.silence_seconds
        self._workers.open_connection(connection.id, route.socket, peer.access_key, timeout)
        self._schedule_chunks(peer)

    def _assign_chunks(self, peer: _Peer) -> None:
        credits: dict[_Connection, float] = dict.fromkeys(peer.connections, CREDIT_BYTES)
        if any(each.is_detour for each in peer.connections):
            for each in credits:
                timed_bytes = DETOUR_CREDIT_SECONDS * each.rate.array_bytes_per_second
                credits[each] = min(CREDIT_BYTES, max(1.5 * REGION_BYTES, timed_bytes))
        while peer.waiting_bytes and credits:
            connection = min(credits, key=lambda each: each.outstanding_bytes / credits[each])
            credit = credits[connection]
            if connection.outstanding_bytes >= credit or len(connection.chunks) >= CREDIT_CHUNK_COUNT:
                del credits[connection]
                continue
            share_bytes = min(peer.waiting_bytes // len(peer.connections), int(credit) // 4)
            self._request_chunk(connection, self._take_chunk(peer, max(MIN_CHUNK_BYTES, share_bytes)))

    def _take_chunk(self, peer: _Peer, min_bytes: int) -> _Chunk:
        chunk_bytes = 0
        states: list[_OpenRead] = []
        sources: list[LeasedRegion] = []
        targets: list[Target] = []
        while peer.waiting_bytes and chunk_bytes < min_bytes and len(states) < MAX_CHUNK_REGIONS:
            if not (state := peer.queue[0][2]).waiting_bytes:
                heapq.heappop(peer.queue)
                continue
            source = replace(state.read.source, region=next(state.regions))
            states.append(state)
            sources.append(source)
            targets.append((state.read.target, state.next_offset))
            byte_count = source.nbytes
            chunk_bytes += byte_count
            state.next_offset += byte_count
            state.outstanding_count += 1
            self._remove_waiting_bytes(peer, state, byte_count)
        return _Chunk(states, sources, targets, chunk_bytes)

    def _request_chunk(self, connection: _Connection, chunk: _Chunk) -> None:
        if not connection.chunks:
            connection.last_use_time = self._loop.time()
        connection.chunks.append(chunk)
        connection.outstanding_bytes += chunk.nbytes
        self._workers.read_chunk(connection.id, chunk.sources, chunk.targets)
