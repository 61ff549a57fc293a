"""Records inside TLS 1.3: kind (1 byte), payload length (4), payload."""

import struct
from enum import IntEnum

import numpy as np

from reorder.bulk.sockets import DataSocket

KEY_BYTES = 32
HEADER = struct.Struct(">BI")


class RecordKind(IntEnum):
    REQUEST = 1
    DATA = 2
    COMPRESSED_DATA = 3
    END = 4
    """The lease still held after the last byte of the request had been read."""
    UNAVAILABLE = 5
    """Ends a request in place of END. Its data records are void."""


class RecordError(ConnectionError):
    """The peer sent bytes that are not its next authentic record."""


class ScratchBuffer:
    """Uninitialized memory that grows on demand."""

    def __init__(self) -> None:
        self._view = memoryview(bytearray())

    def get_view(self, nbytes: int) -> memoryview:
        if len(self._view) < nbytes:
            self._view = np.empty(nbytes, np.uint8).data
        return self._view[:nbytes]

    def release(self) -> None:
        self._view = memoryview(bytearray())


class RecordStream:
    def __init__(self, socket: DataSocket) -> None:
        self.socket = socket
        self._copy = ScratchBuffer()
        self._unsent_records: list[memoryview] = []

    @classmethod
    async def open(cls, socket: DataSocket, access_key: bytes, *, is_owner: bool) -> "RecordStream":
        await socket.start_tls(is_client=is_owner)  # The accepting end of a service sends first.
        return cls(socket)

    def queue_record(self, kind: RecordKind, payload: bytes | memoryview) -> None:
        """payload may be shared, so what the socket does not take at once is copied."""
        buffers = [memoryview(HEADER.pack(kind, len(payload))), memoryview(payload)]
        self.socket.send_available(buffers)
        if buffers:
            copy = self._copy.get_view(len(buffers[-1]))
            copy[:] = buffers[-1]
            self._unsent_records += [*buffers[:-1], copy]

    async def flush(self) -> None:
        await self.socket.send_all(self._unsent_records)

    async def send_record(self, kind: RecordKind, payload: bytes = b"") -> None:
        self._unsent_records.append(memoryview(HEADER.pack(kind, len(payload)) + payload))
        await self.flush()

    async def receive_header(self, max_payload_bytes: int) -> tuple[int, int]:
        header = bytearray(HEADER.size)
        await self.socket.receive_exactly(memoryview(header))
        kind, payload_bytes = HEADER.unpack(header)
        if payload_bytes > max_payload_bytes:
            raise RecordError(f"payload_bytes={payload_bytes} exceeds max_payload_bytes={max_payload_bytes}")
        return kind, payload_bytes

    async def receive_payload(self, target: memoryview, has_successor: bool = False) -> None:
        await self.socket.receive_exactly(target)

    def release_buffer(self) -> None:
        self._copy.release()
