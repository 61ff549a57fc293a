"""Reads committed versions for another thread of the client, without waiting for the window."""

import threading
from collections import deque

from reorder.driver.core.dispatch import Dispatcher
from reorder.driver.core.reads import BlockReader, ReadRequest
from reorder.errors import DataLostError, DiscardedArrayError
from reorder.primitives.expressions import Reads
from reorder.protocol.messages import describe_lost_key

FIRST_REQUEST_ID = 1 << 48
"""The reads of the program have the lower ids."""


class CommittedRead(ReadRequest):
    def __init__(self, reads: Reads) -> None:
        super().__init__(reads)
        self.has_finished = threading.Event()

    def finish(self, error: Exception | None = None) -> None:
        super().finish(error)
        self.has_finished.set()


class CommittedReads:
    """A request keeps no version alive. Ids are not reused, so a freed version gives an error."""

    def __init__(self, reader: BlockReader) -> None:
        self.reader = reader
        self.requests: deque[CommittedRead] = deque()

    def serve_requests(self, dispatcher: Dispatcher) -> None:
        reader = self.reader
        while self.requests:
            if (request := self.requests[0]).is_done or not request.missing_parts:
                self.requests.popleft().finish(request.error)
                reader.cancel_pulls()
            elif not all(version.id for version in request.versions.values()):
                request.finish(DiscardedArrayError("the value has been overwritten or dropped"))
            elif reader.lost_block is not None:
                request.finish(DataLostError(describe_lost_key(reader.lost_block)))
            else:
                if reader.request is None and dispatcher.can_dispatch:
                    reader.send_pulls(request, dispatcher.view)
                return
