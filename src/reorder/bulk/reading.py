"""The reader's end of data connections: requests chunks and writes them to their targets."""

import asyncio
import socket
from collections.abc import Callable, Iterator
from functools import partial

from msgspec import Struct, msgpack

from reorder.bulk.compression import decompress_record
from reorder.bulk.records import RecordError, RecordKind, RecordStream, ScratchBuffer
from reorder.bulk.requests import ChunkRequest, RecordBudget
from reorder.bulk.sockets import DataSocket, close_socket
from reorder.protocol.bulk import LeasedRegion


class ChunkEnded(Struct, tag=True, array_like=True):
    """The oldest chunk of a connection is complete, or one of its leases has ended."""

    connection_id: int
    is_complete: bool
    wire_bytes: int


class ConnectionEnded(Struct, tag=True, array_like=True):
    """The last event of a connection. Nothing writes to the targets of its remaining chunks any more."""

    connection_id: int
    reason: str
    is_stalled: bool = False


ReadEvent = ChunkEnded | ConnectionEnded


class _Connection:
    task: asyncio.Task[None]

    def __init__(self, connection_id: int) -> None:
        self.id = connection_id
        self.unrequested_sources: asyncio.Queue[list[LeasedRegion]] = asyncio.Queue()
        self.targets: asyncio.Queue[Iterator[memoryview]] = asyncio.Queue()


class ChunkReader:
    """The reading connections of one event loop. A command for a connection that has ended is ignored."""

    def __init__(self, on_event: Callable[[ReadEvent], None]) -> None:
        self._on_event = on_event
        self._connections: dict[int, _Connection] = {}
        self._budget = RecordBudget()
        self._compressed = ScratchBuffer()
        """Nothing awaits between the decryption into it and its use, so all connections share it."""

    @property
    def has_connections(self) -> bool:
        return bool(self._connections)

    def open_connection(
        self, connection_id: int, tcp_socket: socket.socket, access_key: bytes, timeout: float
    ) -> None:
        connection = self._connections[connection_id] = _Connection(connection_id)
        connection.task = asyncio.create_task(
            self._run_connection(connection, tcp_socket, access_key, timeout)
        )
        connection.task.add_done_callback(partial(self._end_connection, connection, tcp_socket))

    def add_chunk(
        self, connection_id: int, sources: list[LeasedRegion], targets: Iterator[memoryview]
    ) -> None:
        """targets has one item per source. Each is taken just before it is written."""
        if (connection := self._connections.get(connection_id)) is not None:
            self._budget.active_connections.add(connection)
            connection.unrequested_sources.put_nowait(sources)
            connection.targets.put_nowait(targets)

    def close_connection(self, connection_id: int) -> None:
        if (connection := self._connections.get(connection_id)) is not None:
            connection.task.cancel()

    async def _run_connection(
        self, connection: _Connection, tcp_socket: socket.socket, access_key: bytes, timeout: float
    ) -> None:
        stream = await RecordStream.open(DataSocket(tcp_socket, timeout), access_key, is_owner=False)
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._send_requests(connection, stream))
                tasks.create_task(self._receive_chunks(connection, stream))
        except ExceptionGroup as group:
            raise group.exceptions[0] from None

    def _end_connection(
        self, connection: _Connection, tcp_socket: socket.socket, task: asyncio.Task[None]
    ) -> None:
        del self._connections[connection.id]
        self._budget.active_connections.discard(connection)
        close_socket(tcp_socket)
        error = None if task.cancelled() else task.exception()
        self._on_event(ConnectionEnded(connection.id, repr(error), isinstance(error, TimeoutError)))

    async def _send_requests(self, connection: _Connection, stream: RecordStream) -> None:
        while True:
            request = ChunkRequest(
                await connection.unrequested_sources.get(), self._budget.get_record_bytes()
            )
            await stream.send_record(RecordKind.REQUEST, msgpack.encode(request))

    async def _receive_chunks(self, connection: _Connection, stream: RecordStream) -> None:
        while True:
            start_bytes = stream.socket.received_bytes
            is_complete = await self._receive_chunk(stream, await connection.targets.get())
            if connection.targets.empty():
                self._budget.active_connections.discard(connection)
                stream.release_buffer()
            self._on_event(ChunkEnded(connection.id, is_complete, stream.socket.received_bytes - start_bytes))
            await asyncio.sleep(0)  # A connection that never has to wait must not starve the others.

    async def _receive_chunk(self, stream: RecordStream, targets: Iterator[memoryview]) -> bool:
        target = next(targets)
        while True:
            kind, payload_bytes = await stream.receive_header(len(target))
            if kind == RecordKind.DATA:
                await stream.receive_payload(target[:payload_bytes], has_successor=True)
                target = target[payload_bytes:]
            elif kind == RecordKind.COMPRESSED_DATA:
                payload = self._compressed.get_view(payload_bytes)
                await stream.receive_payload(payload, has_successor=True)
                target = target[decompress_record(payload, target) :]
            else:
                await stream.receive_payload(self._compressed.get_view(payload_bytes))
                if kind == RecordKind.UNAVAILABLE or (kind == RecordKind.END and not target):
                    return kind == RecordKind.END
                raise RecordError(f"record kind={kind} arrived with {len(target)} bytes missing")
            target = target or next(targets, target)
