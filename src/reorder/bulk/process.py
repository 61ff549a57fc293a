"""A transfer process: maps its node's arenas, and runs its share of the data connections on one thread.

The node sends one command per packet, with the socket of a new connection attached, and receives one
ProcessEvent per packet. journal/decisions/bulk-transfer.md has the measurements of a thread per connection.
"""

import asyncio
import socket
from collections.abc import Iterator
from contextlib import suppress

from msgspec import Struct, msgpack

from reorder.bulk.reading import ChunkReader, ReadEvent
from reorder.bulk.requests import MAX_REQUEST_BYTES
from reorder.bulk.serving import ChunkServer
from reorder.protocol.bulk import LeasedRegion
from reorder.protocol.messages import Location
from reorder.storage.arena_mapping import ArenaMapping, map_own_arenas
from reorder.storage.interface import ArenaUnavailableError, CorruptSegmentError
from reorder.storage.page_checksums import BlockPart
from reorder.storage.segment import map_segment

MINIMUM_HUGE_PART_BYTES = 64 << 10
IDLE_CHECK_SECONDS = 2.0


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


class ProcessIdle(Struct, tag=True, array_like=True):
    """The process has no connection after its first command_count commands."""

    command_count: int


ProcessEvent = ReadEvent | ProcessIdle


class ArenaSources:
    """The SourceMapper of a node. arenas is by token."""

    def __init__(self, arenas: dict[int, ArenaMapping]) -> None:
        self._arenas = arenas

    def map_source(self, source: LeasedRegion) -> memoryview | None:
        """The node has verified a block without page checksums before the lease."""
        location, part = source.location, BlockPart(source.block_shape, source.itemsize, source.region)
        try:
            if location.is_segment:
                return map_segment(location, part, verify=location.has_page_checksums).view[location.offset :]
            if location.has_page_checksums:
                self._arenas[location.token].verify_checksum(location, part)
            return self._arenas[location.token].get_view(location)
        except (KeyError, OSError, ArenaUnavailableError, CorruptSegmentError):
            return None

    def is_source_valid(self, source: LeasedRegion) -> bool:
        """The node publishes a new epoch before it recycles a leased buffer."""
        location = source.location
        return location.is_segment or self._arenas[location.token].get_epoch() == source.epoch


def run_transfer_process(channel: socket.socket, arena_descriptors: list[int], access_key: bytes) -> None:
    """Return when the node closes channel."""
    # libuv cannot make a new loop in the fork of a process that has one.
    with asyncio.Runner(loop_factory=asyncio.SelectorEventLoop) as runner:
        runner.run(_execute_commands(channel, arena_descriptors, access_key))


async def _execute_commands(channel: socket.socket, arena_descriptors: list[int], access_key: bytes) -> None:
    from numcodecs import blosc

    blosc.use_threads = False
    arenas = map_own_arenas(arena_descriptors, writable=True)
    server = ChunkServer(access_key, ArenaSources(arenas))
    reader = ChunkReader(lambda event: channel.sendall(msgpack.encode(event)))
    decode_command, is_readable = msgpack.Decoder(TransferCommand).decode, asyncio.Event()
    asyncio.get_running_loop().add_reader(channel, is_readable.set)
    command_count = 0
    while True:
        try:
            packet, attachments, _, _ = channel.recvmsg(
                MAX_REQUEST_BYTES, socket.CMSG_LEN(4), socket.MSG_DONTWAIT
            )
        except BlockingIOError:
            is_readable.clear()
            with suppress(TimeoutError):
                async with asyncio.timeout(IDLE_CHECK_SECONDS):
                    await is_readable.wait()
            if not (is_readable.is_set() or reader.has_connections or server.has_connections):
                channel.sendall(msgpack.encode(ProcessIdle(command_count)))
            continue
        if not packet:
            return
        command_count += 1
        sockets = [socket.socket(fileno=memoryview(data).cast("i")[0]) for _, _, data in attachments]
        match command := decode_command(packet):
            case ServeConnection():
                server.add_connection(sockets[0])
            case OpenConnection():
                reader.open_connection(command.connection_id, sockets[0], command.access_key, command.timeout)
            case ReadChunk():
                reader.add_chunk(command.connection_id, command.sources, _iterate_targets(arenas, command))
            case CloseConnection():
                reader.close_connection(command.connection_id)


def _iterate_targets(arenas: dict[int, ArenaMapping], chunk: ReadChunk) -> Iterator[memoryview]:
    for source, (buffer, offset) in zip(chunk.sources, chunk.targets, strict=True):
        arena, nbytes = arenas[buffer.token], source.nbytes
        arena.prepare_write(buffer.offset + offset, nbytes, MINIMUM_HUGE_PART_BYTES)
        yield arena.get_view(buffer)[offset : offset + nbytes]
