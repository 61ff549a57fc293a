"""ReadWorkers for the driver, whose targets are its own memory: threads in the calling process."""

import asyncio
import socket
from collections.abc import Callable
from contextlib import suppress
from typing import cast

from reorder.bulk.client import BulkClient, Target
from reorder.bulk.reading import ConnectionEnded, ReadEvent, ReadingThread
from reorder.bulk.requests import RecordBudget
from reorder.protocol.bulk import LeasedRegion
from reorder.transport.endpoint import Endpoint

STREAM_COUNT = 4


class ThreadWorkers:
    """See BulkClient for the callbacks."""

    def __init__(
        self,
        endpoint: Endpoint,
        on_bytes_received: Callable[[str, int], None],
        on_activity: Callable[[], None],
    ) -> None:
        self.client = BulkClient(endpoint, self, STREAM_COUNT, on_bytes_received, on_activity)
        self._loop = asyncio.get_running_loop()
        self._budget = RecordBudget()
        self._threads: dict[int, ReadingThread] = {}

    def open_connection(
        self, connection_id: int, connection: socket.socket, access_key: bytes, timeout: float
    ) -> None:
        self._threads[connection_id] = ReadingThread(
            connection_id, connection, access_key, timeout, self._budget, self._post_event
        )

    def read_chunk(self, connection_id: int, sources: list[LeasedRegion], targets: list[Target]) -> None:
        views = [
            cast(memoryview, memory)[offset : offset + source.nbytes]
            for source, (memory, offset) in zip(sources, targets, strict=True)
        ]
        self._threads[connection_id].add_chunk(sources, iter(views))

    def close_connection(self, connection_id: int) -> None:
        self._threads[connection_id].close()

    def _post_event(self, event: ReadEvent) -> None:
        with suppress(RuntimeError):  # The loop has been closed.
            self._loop.call_soon_threadsafe(self._deliver_event, event)

    def _deliver_event(self, event: ReadEvent) -> None:
        self.client.handle_event(event)
        if isinstance(event, ConnectionEnded):
            del self._threads[event.connection_id]
