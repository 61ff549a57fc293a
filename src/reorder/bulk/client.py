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
from collections.abc import Callable, Iterator
from errno import EHOSTUNREACH
from itertools import count
from typing import Protocol

from msgspec.structs import replace

from reorder.bulk.dialing import open_data_route
from reorder.bulk.reading import ChunkEnded, ReadEvent
from reorder.bulk.records import KEY_BYTES
from reorder.bulk.requests import MAX_CHUNK_REGIONS, divide_region
from reorder.bulk.routes import RouteWatch
from reorder.protocol.bulk import BulkRead, LeasedRegion
from reorder.protocol.messages import Location
from reorder.transport.endpoint import Endpoint
from reorder.transport.route_search import Route

logger = logging.getLogger(__name__)

MIN_CHUNK_BYTES = 512 << 10
"""Smaller reads that wait together are grouped up to this size, even if that leaves connections idle."""
CHUNK_BYTES = 4 << 20
CREDIT_BYTES = 8 << 20
CREDIT_CHUNK_COUNT = 16
"""A connection gets no further chunk while it has CREDIT_BYTES or this many chunks outstanding."""
MIN_COMMIT_CONNECTIONS = 2
"""Per peer. A commit has few peers, and ends with its slowest connection.

See journal/decisions/packet-loss.md.
"""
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


def _iterate_unfinished_parts(read: BulkRead) -> Iterator[tuple[int, LeasedRegion]]:
    """Yield each with its offset in the target."""
    offset = 0
    for region in divide_region(read.source.region, read.source.itemsize, CHUNK_BYTES):
        source = replace(read.source, region=region)
        if offset not in read.finished_offsets:
            yield offset, source
        offset += source.nbytes


class _OpenRead:
    __slots__ = ("error", "outstanding_count", "parts", "read", "waiting_bytes")

    def __init__(self, read: BulkRead) -> None:
        self.read = read
        self.parts = _iterate_unfinished_parts(read)
        self.outstanding_count = 0
        self.waiting_bytes = (
            sum(source.nbytes for _, source in _iterate_unfinished_parts(read))
            if read.finished_offsets
            else read.source.nbytes
        )
        """In chunks that no connection has yet."""
        self.error: OSError | None = None


def _get_peer_key(read: BulkRead) -> tuple[bytes, bool]:
    return read.access_key, read.is_commit_copy


class _Peer:
    """One run of a node, as the source of either the copies of commits or all other reads."""

    def __init__(self, read: BulkRead) -> None:
        self.key = _get_peer_key(read)
        self.address = read.peer
        self.is_commit_copy = read.is_commit_copy
        self.access_key = read.access_key
        self.queue: list[tuple[tuple[int, ...], int, _OpenRead]] = []
        """A heap by (priority, arrival). A read that has no waiting bytes any more is skipped."""
        self.waiting_bytes = 0
        self.connections: list[_Connection] = []
        self.dials: set[asyncio.Task[Route]] = set()


class _Connection:
    def __init__(self, connection_id: int, peer: _Peer, route: RouteWatch) -> None:
        self.id = connection_id
        self.route = route
        self.peer = peer
        self.chunks: deque[tuple[list[tuple[_OpenRead, int]], int]] = deque()
        """(reads with the offsets of their parts, size in bytes), in the order of their requests."""
        self.outstanding_bytes = 0
        self.last_use_time = 0.0
        """When a chunk last ended, or was requested on the idle connection."""


class BulkClient:
    """stream_count is the number of connections that the peers with open reads divide among them.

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
        self._peers: dict[tuple[bytes, bool], _Peer] = {}
        self._connections: dict[int, _Connection] = {}
        self._reads: dict[BulkRead, _OpenRead] = {}
        self._ended_reads: list[_OpenRead] = []
        self._failed_addresses: set[str] = set()
        """Those to which no connection has been opened since the last one failed."""
        self._waiting_peers: set[_Peer] = set()
        self._changed_peers: dict[_Peer, None] = {}

    def start_read(self, read: BulkRead) -> None:
        if (peer := self._peers.get(_get_peer_key(read))) is None:
            peer = self._peers[_get_peer_key(read)] = _Peer(read)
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
        self._failed_addresses.discard(address)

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
            if any(state.error is None for parts, _ in connection.chunks for state, _ in parts):
                if connection.route.is_broken(waited_seconds):
                    self._reset_peer(peer, ConnectionResetError(f"the route to {peer.address} has changed"))
            elif waited_seconds > timeout or connection.route.is_outdated:
                peer.connections.remove(connection)
                self._workers.close_connection(connection.id)
                self._schedule_chunks(peer)
            else:
                connection.route.cancel_probe()

    def handle_event(self, event: ReadEvent) -> None:
        connection = self._connections[event.connection_id]
        peer = connection.peer
        if isinstance(event, ChunkEnded):
            self._on_bytes_received(peer.address, event.wire_bytes)
            self._end_chunk(connection, None if event.is_complete else OSError("the lease has ended"))
            self._schedule_chunks(peer)
            return
        del self._connections[connection.id]
        error: OSError = (TimeoutError if event.is_stalled else ConnectionError)(event.reason)
        if event.is_stalled and connection.route.is_unreachable:
            error = OSError(EHOSTUNREACH, event.reason)
        connection.route.close()
        if connection in peer.connections:
            peer.connections.remove(connection)
            logger.info("A data connection to %s failed: %s", peer.address, event.reason)
            self._reset_peer(peer, error)
        while connection.chunks:
            self._end_chunk(connection, error)

    def _reset_peer(self, peer: _Peer, error: OSError) -> None:
        """The other connections probably share the cause, and each would fail another attempt of a read."""
        for dial in peer.dials:
            dial.cancel()
        peer.dials.clear()
        for _, _, state in list(peer.queue):
            self._fail_read(state, error)
        while peer.connections:
            connection = peer.connections.pop()
            for parts, _ in connection.chunks:
                for state, _ in parts:
                    self._fail_read(state, error)
            self._workers.close_connection(connection.id)
        del self._peers[peer.key]
        self._failed_addresses.add(peer.address)

    def _fail_read(self, state: _OpenRead, error: OSError) -> None:
        state.error = state.error or error
        if state.waiting_bytes:
            self._remove_waiting_bytes(self._peers[_get_peer_key(state.read)], state, state.waiting_bytes)
            self._finish_if_done(state)

    def _remove_waiting_bytes(self, peer: _Peer, state: _OpenRead, byte_count: int) -> None:
        state.waiting_bytes -= byte_count
        peer.waiting_bytes -= byte_count
        if not peer.waiting_bytes:
            peer.queue.clear()
            self._waiting_peers.discard(peer)

    def _end_chunk(self, connection: _Connection, error: OSError | None) -> None:
        parts, byte_count = connection.chunks.popleft()
        connection.outstanding_bytes -= byte_count
        connection.last_use_time = self._loop.time()
        for state, offset in parts:
            if error is None:
                state.read.finished_offsets.add(offset)
            else:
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
        if not self._waiting_peers:
            return
        busy_peers = self._waiting_peers.union(
            [each.peer for each in self._connections.values() if each.chunks]
        )
        share = -(-self._stream_count // len(busy_peers))
        for peer in peers:
            if peer.waiting_bytes:
                connection_count = max(share, MIN_COMMIT_CONNECTIONS) if peer.is_commit_copy else share
                self._dial_connections(peer, connection_count)
                self._assign_chunks(peer, peer.connections[:connection_count])

    def _dial_connections(self, peer: _Peer, share: int) -> None:
        load_bytes = peer.waiting_bytes + sum(each.outstanding_bytes for each in peer.connections)
        for _ in range(min(share, 1 + load_bytes // CHUNK_BYTES) - len(peer.connections) - len(peer.dials)):
            has_failed = peer.address in self._failed_addresses
            dial = self._loop.create_task(open_data_route(self._endpoint, peer.address, has_failed))
            dial.add_done_callback(lambda task: self._finish_dial(peer, task))
            peer.dials.add(dial)

    def _finish_dial(self, peer: _Peer, dial: asyncio.Task[Route]) -> None:
        if dial not in peer.dials:
            if not dial.cancelled() and dial.exception() is None:
                dial.result().socket.close()
            return
        peer.dials.remove(dial)
        try:
            route = dial.result()
        except OSError as error:
            logger.info("A data connection to %s could not be opened: %r", peer.address, error)
            self._reset_peer(peer, error)
            return
        watch = RouteWatch(self._endpoint.router, peer.address, route, peer.address in self._failed_addresses)
        self._failed_addresses.discard(peer.address)
        connection = _Connection(next(self._connection_ids), peer, watch)
        connection.last_use_time = self._loop.time()
        self._connections[connection.id] = connection
        peer.connections.append(connection)
        timeout = self._endpoint.timeouts.silence_seconds
        self._workers.open_connection(connection.id, route.socket, peer.access_key, timeout)
        self._schedule_chunks(peer)

    def _assign_chunks(self, peer: _Peer, connections: list[_Connection]) -> None:
        while peer.waiting_bytes and connections:
            connection = min(connections, key=lambda each: each.outstanding_bytes)
            if connection.outstanding_bytes >= CREDIT_BYTES or len(connection.chunks) >= CREDIT_CHUNK_COUNT:
                return
            share_bytes = peer.waiting_bytes // len(connections)
            self._assign_chunk(connection, max(MIN_CHUNK_BYTES, min(share_bytes, CHUNK_BYTES // 2)))

    def _assign_chunk(self, connection: _Connection, min_bytes: int) -> None:
        peer, chunk_bytes = connection.peer, 0
        parts: list[tuple[_OpenRead, int]] = []
        sources: list[LeasedRegion] = []
        targets: list[Target] = []
        while peer.waiting_bytes and chunk_bytes < min_bytes and len(parts) < MAX_CHUNK_REGIONS:
            if not (state := peer.queue[0][2]).waiting_bytes:
                heapq.heappop(peer.queue)
                continue
            offset, source = next(state.parts)
            parts.append((state, offset))
            sources.append(source)
            targets.append((state.read.target, state.read.target_offset + offset))
            byte_count = source.nbytes
            chunk_bytes += byte_count
            state.outstanding_count += 1
            self._remove_waiting_bytes(peer, state, byte_count)
        if not connection.chunks:
            connection.last_use_time = self._loop.time()
        connection.chunks.append((parts, chunk_bytes))
        connection.outstanding_bytes += chunk_bytes
        self._workers.read_chunk(connection.id, sources, targets)
