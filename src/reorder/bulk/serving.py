"""The owner's end of a data connection: a thread that answers requests in order."""

import logging
import socket

import numpy as np
from msgspec import msgpack

from reorder.bulk.compression import RecordCompressor
from reorder.bulk.records import RecordError, RecordKind, RecordStream, ScratchBuffer
from reorder.bulk.requests import MAX_REQUEST_BYTES, ChunkRequest, RecordBudget, divide_region
from reorder.bulk.sockets import configure_socket, get_delivery_rate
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
            stream, compressor = RecordStream(connection, access_key, is_owner=True), RecordCompressor()
            while True:
                request = _receive_request(stream)
                budget.active_connections.add(connection)
                is_valid = _send_region(stream, compressor, request, arenas, budget)
                stream.release_buffer()
                stream.send_record(RecordKind.END if is_valid else RecordKind.UNAVAILABLE)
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


def _send_region(
    stream: RecordStream,
    compressor: RecordCompressor,
    request: ChunkRequest,
    arenas: dict[int, ArenaMapping],
    budget: RecordBudget,
) -> bool:
    """Return whether the bytes that were sent are those of the lease."""
    source, location = request.source, request.source.location
    try:
        if location.is_segment:  # The node verified it before the lease, and a segment never changes.
            memory = map_segment(location, verify=False).view[location.offset :]
        else:
            memory = arenas[location.token].get_view(location)
    except (OSError, ArenaUnavailableError, CorruptSegmentError):
        return False
    record_bytes = min(request.max_record_bytes, budget.get_record_bytes())
    gathered = ScratchBuffer()
    for region in divide_region(source.region, source.itemsize, record_bytes):
        values = select_bytes(memory, source.block_shape, source.itemsize, region)
        if values.flags.c_contiguous:
            data = values.reshape(-1).view(np.uint8).data
        else:
            data = gathered.get_view(values.nbytes)
            np.copyto(np.ndarray(values.shape, values.dtype, data), values)
        compressed = compressor.compress_record(data, source.itemsize, get_delivery_rate(stream.connection))
        if compressed is None:
            stream.send_record(RecordKind.DATA, data)
        else:
            stream.send_record(RecordKind.COMPRESSED_DATA, compressed)
    # The node publishes a new epoch before it recycles a leased buffer, so this check must follow the reads.
    return location.is_segment or arenas[location.token].get_epoch() == source.epoch
