"""ReadWorkers for the driver, whose targets are its own memory: the connections run on its own loop."""

from collections.abc import Callable
from typing import cast

from reorder.bulk.client import BulkClient, Target
from reorder.bulk.reading import ChunkReader
from reorder.protocol.bulk import LeasedRegion
from reorder.transport.endpoint import Endpoint

STREAM_COUNT = 2


class InProcessWorkers(ChunkReader):
    """See BulkClient for the callbacks."""

    def __init__(
        self,
        endpoint: Endpoint,
        on_bytes_received: Callable[[str, int], None],
        on_activity: Callable[[], None],
    ) -> None:
        self.client = BulkClient(endpoint, self, STREAM_COUNT, on_bytes_received, on_activity)
        super().__init__(self.client.handle_event)

    def read_chunk(self, connection_id: int, sources: list[LeasedRegion], targets: list[Target]) -> None:
        views = [
            cast(memoryview, memory)[offset : offset + source.nbytes]
            for source, (memory, offset) in zip(sources, targets, strict=True)
        ]
        self.add_chunk(connection_id, sources, iter(views))
