"""The reader's end of a data connection: a thread that requests chunks and writes them to their targets."""

import socket
import threading
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import suppress
from queue import SimpleQueue

from msgspec import Struct, msgpack

from reorder.bulk.compression import decompress_record
from reorder.bulk.records import RecordError, RecordKind, RecordStream, ScratchBuffer
from reorder.bulk.requests import ChunkRequest, RecordBudget
from reorder.bulk.sockets import configure_socket
from reorder.protocol.bulk import LeasedRegion


class ChunkEnded(Struct, tag=True, array_like=True):
    """The oldest chunk of a connection is complete, or its lease has ended."""

    connection_id: int
    is_complete: bool
    wire_bytes: int


class ConnectionEnded(Struct, tag=True, array_like=True):
    """The last event of a connection. Nothing writes to the targets of its remaining chunks any more."""

    connection_id: int
    reason: str
    is_stalled: bool = False


ReadEvent = ChunkEnded | ConnectionEnded
_Chunk = tuple[list[LeasedRegion], Iterator[memoryview]]


class ReadingThread:
    """on_event runs on the thread."""

    def __init__(
        self,
        connection_id: int,
        connection: socket.socket,
        access_key: bytes,
        timeout: float,
        budget: RecordBudget,
        on_event: Callable[[ReadEvent], None],
    ) -> None:
        self._id = connection_id
        self._connection = connection
        self._budget = budget
        self._on_event = on_event
        self._close_lock = threading.Lock()
        """Without it, a shutdown could reach a descriptor number that another connection has reused."""
        self._new_chunks: SimpleQueue[_Chunk | None] = SimpleQueue()
        self._requested_chunks: deque[_Chunk] = deque()
        threading.Thread(
            target=self._run, args=(access_key, timeout), name="reorder-read", daemon=True
        ).start()

    def add_chunk(self, sources: list[LeasedRegion], targets: Iterator[memoryview]) -> None:
        """targets has one item per source. The thread takes each just before it writes to it."""
        self._new_chunks.put((sources, targets))

    def close(self) -> None:
        self._new_chunks.put(None)
        with self._close_lock, suppress(OSError):
            self._connection.shutdown(socket.SHUT_RDWR)

    def _run(self, access_key: bytes, timeout: float) -> None:
        event = ConnectionEnded(self._id, "an internal error")
        try:
            configure_socket(self._connection, timeout)
            stream = RecordStream(self._connection, access_key, is_owner=False)
            while True:
                self._send_requests(stream)
                start_bytes = stream.received_bytes
                is_complete = self._receive_chunk(stream, self._requested_chunks[0][1])
                self._requested_chunks.popleft()
                if not self._requested_chunks:
                    self._budget.active_connections.discard(self)
                    stream.release_buffer()
                self._on_event(ChunkEnded(self._id, is_complete, stream.received_bytes - start_bytes))
        except BlockingIOError:
            event = ConnectionEnded(self._id, f"nothing arrived for timeout={timeout} s", is_stalled=True)
        except OSError as error:
            event = ConnectionEnded(self._id, str(error))
        finally:
            self._budget.active_connections.discard(self)
            with self._close_lock:
                self._connection.close()
            self._on_event(event)

    def _send_requests(self, stream: RecordStream) -> None:
        """Request each new chunk. Wait for one if none is outstanding."""
        while not self._requested_chunks or not self._new_chunks.empty():
            if (chunk := self._new_chunks.get()) is None:
                raise ConnectionAbortedError("the reader closed the connection")
            self._requested_chunks.append(chunk)
            self._budget.active_connections.add(self)
            request = ChunkRequest(chunk[0], self._budget.get_record_bytes())
            stream.send_record(RecordKind.REQUEST, msgpack.encode(request))

    def _receive_chunk(self, stream: RecordStream, targets: Iterator[memoryview]) -> bool:
        compressed, target = ScratchBuffer(), next(targets)
        while True:
            kind, payload_bytes = stream.receive_header(len(target))
            if kind == RecordKind.DATA:
                stream.receive_payload(target[:payload_bytes], has_successor=True)
                target = target[payload_bytes:]
            elif kind == RecordKind.COMPRESSED_DATA:
                payload = compressed.get_view(payload_bytes)
                stream.receive_payload(payload, has_successor=True)
                target = target[decompress_record(payload, target) :]
            else:
                stream.receive_payload(compressed.get_view(payload_bytes))
                if kind == RecordKind.UNAVAILABLE or (kind == RecordKind.END and not target):
                    return kind == RecordKind.END
                raise RecordError(f"record kind={kind} arrived with {len(target)} bytes missing")
            target = target or next(targets, target)
            self._send_requests(stream)
