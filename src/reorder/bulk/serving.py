"""The owner's end of data connections: answers the requests of each in order."""

import asyncio
import logging
import socket
from typing import Protocol

import numpy as np
from msgspec import msgpack
from numpy.typing import NDArray

from reorder.bulk.compression import RecordCompressor
from reorder.bulk.records import RecordError, RecordKind, RecordStream, ScratchBuffer
from reorder.bulk.requests import MAX_REQUEST_BYTES, ChunkRequest, RecordBudget, divide_region
from reorder.bulk.sockets import DataSocket, close_socket
from reorder.protocol.block_bytes import select_bytes
from reorder.protocol.bulk import LeasedRegion

logger = logging.getLogger(__name__)

OWNER_TIMEOUT_SECONDS = 120.0
"""Longer than a reader keeps an idle connection. It only ends the tasks of readers that have vanished."""

_decode_request = msgpack.Decoder(ChunkRequest).decode


class SourceMapper(Protocol):
    def map_source(self, source: LeasedRegion) -> memoryview | None:
        """Return the bytes at source.location, unless they are unavailable."""

    def is_source_valid(self, source: LeasedRegion) -> bool:
        """Return whether the lease has held until now. Call this after reading."""


class ChunkServer:
    """The serving connections of one event loop."""

    def __init__(self, access_key: bytes, mapper: SourceMapper) -> None:
        self._access_key = access_key
        self._mapper = mapper
        self._budget = RecordBudget()
        self._tasks: set[asyncio.Task[None]] = set()
        self._gathered = ScratchBuffer()
        """Nothing awaits between the copy into it and its use, so all connections share it."""

    @property
    def has_connections(self) -> bool:
        return bool(self._tasks)

    def add_connection(self, tcp_socket: socket.socket) -> None:
        task = asyncio.create_task(self._serve_connection(tcp_socket))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.remove)

    async def _serve_connection(self, tcp_socket: socket.socket) -> None:
        """The reader retries whatever is incomplete when the connection ends."""
        try:
            data_socket, compressor = DataSocket(tcp_socket, OWNER_TIMEOUT_SECONDS), RecordCompressor()
            stream = await RecordStream.open(data_socket, self._access_key, is_owner=True)
            while True:
                request = await _receive_request(stream)
                self._budget.active_connections.add(tcp_socket)
                is_valid = await self._send_sources(stream, compressor, request)
                await stream.send_record(RecordKind.END if is_valid else RecordKind.UNAVAILABLE)
                stream.release_buffer()
                self._budget.active_connections.discard(tcp_socket)
                await asyncio.sleep(0)  # A connection that never has to wait must not starve the others.
        except OSError as error:
            logger.debug("A data connection ended: %r", error)
        finally:
            self._budget.active_connections.discard(tcp_socket)
            close_socket(tcp_socket)

    async def _send_sources(
        self, stream: RecordStream, compressor: RecordCompressor, request: ChunkRequest
    ) -> bool:
        """Return whether the bytes that were sent are those of the leases."""
        for source in request.sources:
            if (memory := self._mapper.map_source(source)) is None:
                return False
            record_bytes = min(request.max_record_bytes, self._budget.get_record_bytes())
            for region in divide_region(source.region, source.itemsize, record_bytes):
                await stream.flush()
                data = self._gather_values(select_bytes(memory, source.block_shape, source.itemsize, region))
                compressed = compressor.compress_record(
                    data, source.itemsize, stream.socket.get_delivery_rate()
                )
                stream.queue_record(
                    RecordKind.COMPRESSED_DATA if compressed else RecordKind.DATA, compressed or data
                )
                # After each record, so that a new epoch does not wait for bytes that it must discard.
                if not self._mapper.is_source_valid(source):
                    return False
        return True

    def _gather_values(self, values: NDArray[np.void]) -> memoryview:
        if values.flags.c_contiguous:
            return values.reshape(-1).view(np.uint8).data
        data = self._gathered.get_view(values.nbytes)
        np.copyto(np.ndarray(values.shape, values.dtype, data), values)
        return data


async def _receive_request(stream: RecordStream) -> ChunkRequest:
    kind, payload_bytes = await stream.receive_header(MAX_REQUEST_BYTES)
    payload = memoryview(bytearray(payload_bytes))
    await stream.receive_payload(payload)
    if kind != RecordKind.REQUEST:
        raise RecordError(f"record kind={kind} is not a request")
    return _decode_request(payload)
