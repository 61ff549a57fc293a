"""The driver's ends of data connections, whose sources and targets are its own memory.

They run on threads with an event loop each, so that no array byte delays a message of the driver.
"""

import asyncio
import logging
import os
import socket
import threading
from collections.abc import Callable
from itertools import count, cycle
from typing import Any, cast
from weakref import WeakValueDictionary

import numpy as np
from numpy.typing import NDArray

from reorder.bulk.client import BulkClient, Target
from reorder.bulk.reading import ChunkReader, ConnectionEnded, ReadEvent
from reorder.bulk.serving import ChunkServer
from reorder.protocol.bulk import ConnectionRequest, LeasedRegion
from reorder.protocol.messages import Location
from reorder.transport.endpoint import Endpoint

logger = logging.getLogger(__name__)

MAX_THREAD_COUNT = 4
"""The cipher, the codec and the sockets release the GIL. More threads mostly wait for it."""


class _ArraySources:
    """The SourceMapper of the driver. A lease lasts as long as its array, which never changes."""

    def __init__(self) -> None:
        self._arrays: WeakValueDictionary[int, NDArray[Any]] = WeakValueDictionary()
        self._tokens = count()

    def add_array(self, values: NDArray[Any]) -> Location:
        self._arrays[token := next(self._tokens)] = values
        return Location("", 0, values.nbytes, token)

    def map_source(self, source: LeasedRegion) -> memoryview | None:
        values = self._arrays.get(source.location.token)
        return None if values is None else values.reshape(-1).view(np.uint8).data

    def is_source_valid(self, source: LeasedRegion) -> bool:
        return True


class _TransferThread:
    """Only this thread may call reader and server."""

    def __init__(self, reader: ChunkReader, server: ChunkServer) -> None:
        self.reader = reader
        self.server = server
        self._loop = asyncio.SelectorEventLoop()
        self._is_stopped = asyncio.Event()
        self.post_call = self._loop.call_soon_threadsafe
        self._thread = threading.Thread(target=self._run_loop, name="reorder-transfer", daemon=True)
        self._thread.start()

    def close(self) -> None:
        self.post_call(self._is_stopped.set)
        self._thread.join()

    def _run_loop(self) -> None:
        with asyncio.Runner(loop_factory=lambda: self._loop) as runner:
            runner.run(self._is_stopped.wait())


class _ThreadWorkers:
    """The ReadWorkers of the driver. A thread starts with its first connection."""

    def __init__(
        self, on_event: Callable[[ReadEvent], None], create_server: Callable[[], ChunkServer]
    ) -> None:
        self.thread_count = min(MAX_THREAD_COUNT, len(os.sched_getaffinity(0)))
        self._on_event = on_event
        self._create_server = create_server
        self._loop = asyncio.get_running_loop()
        self._reading_slots, self._serving_slots = (cycle(range(self.thread_count)) for _ in range(2))
        self._threads: dict[int, _TransferThread] = {}
        self._thread_by_connection: dict[int, _TransferThread] = {}

    def serve_connection(self, tcp_socket: socket.socket) -> None:
        thread = self._get_thread(next(self._serving_slots))
        thread.post_call(thread.server.add_connection, tcp_socket)

    def open_connection(
        self, connection_id: int, tcp_socket: socket.socket, access_key: bytes, timeout: float
    ) -> None:
        thread = self._thread_by_connection[connection_id] = self._get_thread(next(self._reading_slots))
        thread.post_call(thread.reader.open_connection, connection_id, tcp_socket, access_key, timeout)

    def read_chunk(self, connection_id: int, sources: list[LeasedRegion], targets: list[Target]) -> None:
        views = [
            cast(memoryview, memory)[offset : offset + source.nbytes]
            for source, (memory, offset) in zip(sources, targets, strict=True)
        ]
        if thread := self._thread_by_connection.get(connection_id):
            thread.post_call(thread.reader.add_chunk, connection_id, sources, iter(views))

    def close_connection(self, connection_id: int) -> None:
        if thread := self._thread_by_connection.get(connection_id):
            thread.post_call(thread.reader.close_connection, connection_id)

    def close(self) -> None:
        self._thread_by_connection.clear()
        while self._threads:
            self._threads.popitem()[1].close()

    def _get_thread(self, slot: int) -> _TransferThread:
        if slot not in self._threads:
            self._threads[slot] = _TransferThread(ChunkReader(self._post_event), self._create_server())
        return self._threads[slot]

    def _post_event(self, event: ReadEvent) -> None:
        self._loop.call_soon_threadsafe(self._deliver_event, event)

    def _deliver_event(self, event: ReadEvent) -> None:
        if event.connection_id in self._thread_by_connection:
            self._on_event(event)
            if isinstance(event, ConnectionEnded):
                del self._thread_by_connection[event.connection_id]


class DriverBulkClient(BulkClient):
    """The production DriverBulkNetwork."""

    def __init__(
        self,
        endpoint: Endpoint,
        on_bytes_received: Callable[[str, int], None],
        on_activity: Callable[[], None],
    ) -> None:
        self._sources = _ArraySources()
        self._threads = _ThreadWorkers(self.handle_event, lambda: ChunkServer(self.access_key, self._sources))
        super().__init__(endpoint, self._threads, self._threads.thread_count, on_bytes_received, on_activity)

    def lease_array(self, values: NDArray[Any]) -> Location:
        return self._sources.add_array(values)

    def handle_connection_request(self, peer: str, request: ConnectionRequest) -> None:
        self._endpoint.router.start_task(self._dial_reader(peer, request), peer)

    def close(self) -> None:
        """Close the endpoint first, so that no dial starts another thread."""
        super().close()
        self._threads.close()

    async def _dial_reader(self, peer: str, request: ConnectionRequest) -> None:
        try:
            route = await self._endpoint.router.open_route(peer, request.service, request.follows_failure)
        except OSError as error:  # The reader's wait times out, and it asks again.
            logger.info("A data connection to %s could not be opened: %r", peer, error)
        else:
            self._threads.serve_connection(route.socket)
