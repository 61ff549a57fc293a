"""A transfer process: maps its node's arenas, and runs one thread for each data connection.

The cipher, the codec, the copies and the socket calls all release the GIL. The node sends one command per
packet, with the socket of a new connection attached, and receives one ReadEvent per packet.
"""

import ctypes
import socket
import threading
from collections.abc import Iterator
from functools import partial

from msgspec import Struct, msgpack

from reorder.bulk.reading import ConnectionEnded, ReadEvent, ReadingThread
from reorder.bulk.requests import MAX_REQUEST_BYTES, RecordBudget
from reorder.bulk.serving import serve_connection
from reorder.protocol.bulk import LeasedRegion
from reorder.protocol.messages import Location
from reorder.storage.arena_mapping import ArenaMapping

MINIMUM_HUGE_PART_BYTES = 64 << 10
THREAD_STACK_BYTES = 1 << 20
_M_ARENA_MAX = -8


class ServeConnection(Struct, tag=True, array_like=True):
    pass


class OpenConnection(Struct, tag=True, array_like=True):
    connection_id: int
    access_key: bytes
    timeout: float


class ReadChunk(Struct, tag=True, array_like=True):
    connection_id: int
    sources: list[LeasedRegion]
    targets: list[tuple[Location, int]]
    """(buffer, offset in it) for each source."""


class CloseConnection(Struct, tag=True, array_like=True):
    connection_id: int


TransferCommand = ServeConnection | OpenConnection | ReadChunk | CloseConnection


def run_transfer_process(channel: socket.socket, arena_descriptors: list[int], access_key: bytes) -> None:
    """Return when the node closes channel."""
    ctypes.CDLL(None).mallopt(_M_ARENA_MAX, 1)  # Otherwise each thread's heap keeps its freed buffers.
    threading.stack_size(THREAD_STACK_BYTES)
    arenas = {arena.token: arena for arena in map(partial(ArenaMapping, writable=True), arena_descriptors)}
    serving_budget, reading_budget = RecordBudget(), RecordBudget()
    threads: dict[int, ReadingThread] = {}
    decode_command = msgpack.Decoder(TransferCommand).decode

    def send_event(event: ReadEvent) -> None:
        if isinstance(event, ConnectionEnded):
            with registration_lock:
                del threads[event.connection_id]
        channel.send(msgpack.encode(event))

    registration_lock = threading.Lock()
    while (packet := socket.recv_fds(channel, MAX_REQUEST_BYTES, 1))[0]:
        match command := decode_command(packet[0]):
            case ServeConnection():
                arguments = (socket.socket(fileno=packet[1][0]), access_key, arenas, serving_budget)
                threading.Thread(target=serve_connection, args=arguments, daemon=True).start()
            case OpenConnection(connection_id, peer_key, timeout):
                connection = socket.socket(fileno=packet[1][0])
                with registration_lock:
                    threads[connection_id] = ReadingThread(
                        connection_id, connection, peer_key, timeout, reading_budget, send_event
                    )
            case ReadChunk() if thread := threads.get(command.connection_id):
                thread.add_chunk(command.sources, _iterate_targets(arenas, command))
            case CloseConnection() if thread := threads.get(command.connection_id):
                thread.close()


def _iterate_targets(arenas: dict[int, ArenaMapping], chunk: ReadChunk) -> Iterator[memoryview]:
    for source, (buffer, offset) in zip(chunk.sources, chunk.targets, strict=True):
        arena, nbytes = arenas[buffer.token], source.nbytes
        arena.prepare_write(buffer.offset + offset, nbytes, MINIMUM_HUGE_PART_BYTES)
        yield arena.get_view(buffer)[offset : offset + nbytes]
