"""ReadWorkers for the driver, whose targets are its own memory: threads in the calling process."""

import asyncio
import socket
from collections.abc import Callable
from contextlib import suppress
from typing import cast

from reorder.bulk.client import BulkClient
from reorder.bulk.reading import ConnectionEnded, ReadEvent, ReadingThread
from reorder.bulk.requests import RecordBudget
from reorder.protocol.bulk import LeasedRegion
from reorder.protocol.messages import Location
from reorder.transport.endpoint import Endpoint

STREAM_COUNT = 4


class ThreadWorkers:
    def __init__(self, endpoint: Endpoint, on_activity: Callable[[], None]) -> None:
        self.client = BulkClient(endpoint, self, STREAM_COUNT, lambda peer, byte_count: None, on_activity)
        self._loop = asyncio.get_running_loop()
        self._budget = RecordBudget()
        self._threads: dict[int, ReadingThread] = {}

    def open_connection(
        self, connection_id: int, connection: socket.socket, access_key: bytes, timeout: float
    ) -> None:
        self._threads[connection_id] = ReadingThread(
            connection_id, connection, access_key, timeout, self._budget, self._post_event
        )

    def read_chunk(
        self, connection_id: int, source: LeasedRegion, target: Location | memoryview, target_offset: int
    ) -> None:
        view = cast(memoryview, target)[target_offset : target_offset + source.nbytes]
        self._threads[connection_id].add_chunk(source, lambda: view)

    def close_connection(self, connection_id: int) -> None:
        self._threads[connection_id].close()

    def _post_event(self, event: ReadEvent) -> None:
        with suppress(RuntimeError):  # The loop has been closed.
            self._loop.call_soon_threadsafe(self._deliver_event, event)

    def _deliver_event(self, event: ReadEvent) -> None:
        self.client.handle_event(event)
        if isinstance(event, ConnectionEnded):
            del self._threads[event.connection_id]
