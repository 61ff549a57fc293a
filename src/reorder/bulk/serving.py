"""The owner's end of a data connection: a thread that answers requests in order."""

import logging
import socket

import numpy as np
from msgspec import msgpack
from numpy.typing import NDArray

from reorder.bulk.compression import RecordCompressor
from reorder.bulk.records import RecordError, RecordKind, RecordStream, ScratchBuffer
from reorder.bulk.requests import MAX_REQUEST_BYTES, ChunkRequest, RecordBudget, divide_region
from reorder.bulk.sockets import configure_socket, get_delivery_rate
from reorder.protocol.bulk import LeasedRegion
from reorder.protocol.fragments import select_bytes
from reorder.storage.arena_mapping import ArenaMapping
from reorder.storage.interface import ArenaUnavailableError, CorruptSegmentError
from reorder.storage.segment import map_segment

logger = logging.getLogger(__name__)

OWNER_TIMEOUT_SECONDS = 120.0
"""Longer than a reader keeps an idle connection. It only ends the threads of readers that have vanished."""

_decode_request = msgpack.Decoder(ChunkRequest).decode


def serve_connection(
    connection: socket.socket, access_key: bytes, arenas: dict[int, ArenaMapping], budget: RecordBudget
) -> None:
    """Return when the connection ends. The reader retries whatever was incomplete. arenas is by token."""
    with connection:
        try:
            configure_socket(connection, OWNER_TIMEOUT_SECONDS)
            stream = RecordStream(connection, access_key, is_owner=True)
            sender = _RegionSender(stream, arenas)
            while True:
                request = _receive_request(stream)
                budget.active_connections.add(connection)
                record_bytes = min(request.max_record_bytes, budget.get_record_bytes())
                is_valid = all(sender.send_region(source, record_bytes) for source in request.sources)
                stream.send_record(RecordKind.END if is_valid else RecordKind.UNAVAILABLE)
                sender.release_buffers()
                budget.active_connections.discard(connection)
        except OSError as error:
            logger.debug("A data connection ended: %r", error)
        finally:
            budget.active_connections.discard(connection)


def _receive_request(stream: RecordStream) -> ChunkRequest:
    kind, payload_bytes = stream.receive_header(MAX_REQUEST_BYTES)
    payload = memoryview(bytearray(payload_bytes))
    stream.receive_payload(payload)
    if kind != RecordKind.REQUEST:
        raise RecordError(f"record kind={kind} is not a request")
    return _decode_request(payload)


class _RegionSender:
    def __init__(self, stream: RecordStream, arenas: dict[int, ArenaMapping]) -> None:
        self._stream = stream
        self._arenas = arenas
        self._compressor = RecordCompressor()
        self._gathered = ScratchBuffer()

    def send_region(self, source: LeasedRegion, record_bytes: int) -> bool:
        """Return whether the bytes that were sent are those of the lease."""
        location = source.location
        try:
            if location.is_segment:  # The node verified it before the lease, and a segment never changes.
                memory = map_segment(location, verify=False).view[location.offset :]
            else:
                memory = self._arenas[location.token].get_view(location)
        except (OSError, ArenaUnavailableError, CorruptSegmentError):
            return False
        for region in divide_region(source.region, source.itemsize, record_bytes):
            self._send_values(select_bytes(memory, source.block_shape, source.itemsize, region))
        # The node publishes a new epoch before it recycles a leased buffer, so this must follow the reads.
        return location.is_segment or self._arenas[location.token].get_epoch() == source.epoch

    def release_buffers(self) -> None:
        self._stream.release_buffer()
        self._gathered.release()

    def _send_values(self, values: NDArray[np.void]) -> None:
        if values.flags.c_contiguous:
            data = values.reshape(-1).view(np.uint8).data
        else:
            data = self._gathered.get_view(values.nbytes)
            np.copyto(np.ndarray(values.shape, values.dtype, data), values)
        delivery_rate = get_delivery_rate(self._stream.connection)
        if (compressed := self._compressor.compress_record(data, values.itemsize, delivery_rate)) is None:
            self._stream.queue_record(RecordKind.DATA, data)
        else:
            self._stream.queue_record(RecordKind.COMPRESSED_DATA, compressed)
