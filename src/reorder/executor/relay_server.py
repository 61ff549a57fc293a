"""A relay: the process that makes the requests of executors to scratch on an object store.

A confined task cannot open a connection, and a user's function must not share its process with the imports
and threads of a client library, which also take about 60 MB. An executor opens its channel before any task
has run. Its first message names the stores, and later ones have only keys, ranges and bytes.
See journal/decisions/scratch-relays.md.
"""

import os
import pickle
import socket
import threading
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import cache, partial

import numpy as np
from msgspec import Struct, msgpack

from reorder.executor.heap import disable_heap_retention
from reorder.linux import request_kill_on_parent_exit
from reorder.primitives.block_store import BlockStore, Buffer
from reorder.primitives.network_access import network_access

PROCESS_NAME = "reorder-relay"
MAX_SHARED_STORES = 4

_shared_stores: dict[str, BlockStore] = {}
"""By key, least recently opened first. fsspec would give each thread its own client, of 15 MB."""
_loading_lock = threading.Lock()
"""Concurrent imports of one package can see each other's unfinished modules."""


class ChannelSettings(Struct, array_like=True):
    stores: list[tuple[str, bytes]]
    """For each, a key that only equal stores have, and the pickle of one array in it."""
    may_write: bool
    working_directory: bytes


class ReadRequest(Struct, array_like=True, tag=True):
    """The reply is the URL of the store, followed by the bytes."""

    store_index: int
    ranges: list[tuple[str, int, int]]
    """The key, the offset and the length of each."""


class CreateRequest(Struct, array_like=True, tag=True):
    """One message per buffer follows, then an empty one, and then the header of the object."""

    store_index: int
    key: str


_decode_request = msgpack.Decoder(ReadRequest | CreateRequest).decode


class Channel:
    """Uses send and recv, which do not count as a function's reads of files."""

    def __init__(self, connection: socket.socket) -> None:
        connection.settimeout(None)
        self.connection = connection

    def send_message(self, data: Buffer) -> None:
        self.connection.sendall(len(data).to_bytes(8))
        self.connection.sendall(data)

    def receive_message(self) -> bytearray:
        self.fill_buffer(memoryview(length := bytearray(8)))
        self.fill_buffer(memoryview(data := bytearray(int.from_bytes(length))))
        return data

    def fill_buffer(self, buffer: memoryview) -> None:
        while buffer:
            if not (count := self.connection.recv_into(buffer, 0, socket.MSG_WAITALL)):
                raise ConnectionResetError
            buffer = buffer[count:]


class _ChannelServer:
    def __init__(self, connection: socket.socket) -> None:
        self._channel = Channel(connection)
        self._settings = msgpack.decode(self._channel.receive_message(), type=ChannelSettings)
        self._get_store = cache(self._load_store)

    def _load_store(self, index: int) -> BlockStore:
        key, array_pickle = self._settings.stores[index]
        with _loading_lock:
            with suppress(OSError):  # The options of a store may have relative paths.
                os.chdir(self._settings.working_directory)
            is_shared = key in _shared_stores
            store: BlockStore = _shared_stores.pop(key) if is_shared else pickle.loads(array_pickle).store
            _shared_stores[key] = store
            if len(_shared_stores) > MAX_SHARED_STORES:
                del _shared_stores[next(iter(_shared_stores))]
        return store

    def serve_request(self) -> None:
        request, channel = _decode_request(self._channel.receive_message()), self._channel
        if isinstance(request, ReadRequest):
            data = np.empty(sum([length for _, _, length in request.ranges]), np.uint8).data
            if self._send_result(partial(self._read_ranges, request, data)) and data:
                channel.connection.sendall(data)
        else:
            buffers = list(iter(channel.receive_message, b""))
            self._send_result(partial(self._create_object, request, [channel.receive_message(), *buffers]))

    def _send_result(self, function: Callable[[], object]) -> bool:
        """Send the result or the exception of function, and return whether it has succeeded."""
        try:
            result = function()
        except Exception as error:
            # The executor must not import the library that defines the error.
            is_known = type(error).__module__ in ("builtins", "reorder.errors")
            sent_error = error if is_known else OSError(f"{type(error).__name__}: {error}")
            self._channel.send_message(pickle.dumps(sent_error))
            del sent_error  # Its traceback would form a cycle that holds the buffers.
            return False
        self._channel.send_message(pickle.dumps(result))
        return True

    def _read_ranges(self, request: ReadRequest, data: memoryview) -> str:
        store, position, reads = self._get_store(request.store_index), 0, []
        for key, offset, length in request.ranges:
            reads.append((key, offset, data[position : (position := position + length)]))
        store.read_ranges(reads)
        return store.url

    def _create_object(self, request: CreateRequest, buffers: Sequence[Buffer]) -> bool:
        if not self._settings.may_write:
            raise PermissionError(f"key={request.key!r} cannot be created by an executor that is no writer")
        return self._get_store(request.store_index).create_object(request.key, buffers)


def prepare_relay_process() -> None:
    request_kill_on_parent_exit()
    disable_heap_retention()
    network_access.can_move_task = False
    with open("/proc/self/comm", "w") as file:
        file.write(PROCESS_NAME)


def serve_channel(connection: socket.socket) -> None:
    """Return once the executor has ended. After any other failure, it finds the connection closed."""
    with connection, suppress(ConnectionError):
        server = _ChannelServer(connection)
        while True:
            server.serve_request()


def run_shared_relay(descriptor: int) -> None:
    """Serve each connection that arrives on descriptor. Call this in a new child process of the node."""
    prepare_relay_process()
    listener = socket.socket(fileno=descriptor)
    while True:
        for received in socket.recv_fds(listener, 1, 1)[1]:
            threading.Thread(
                target=serve_channel, args=(socket.socket(fileno=received),), daemon=True
            ).start()
