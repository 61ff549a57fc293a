"""The coordinators' status, which has the metrics of the nodes. A slow leader does not delay the page."""

import threading
import time
from contextlib import suppress

from reorder.coordinator.admin import get_status
from reorder.errors import ClusterError
from reorder.protocol.coordination import ClusterStatus
from reorder.transport.credentials import ConnectionInfo

MAX_AGE_SECONDS = 3.0
"""Also the timeout of a request."""


class StatusSource:
    def __init__(self, connection: ConnectionInfo) -> None:
        self._connection = connection
        self._thread: threading.Thread | None = None
        self._status: ClusterStatus | None = None
        self._status_time = 0.0

    def get_status(self, timeout: float) -> ClusterStatus | None:
        """Wait up to timeout seconds for a new status. Return the latest, or None if that is outdated."""
        if (thread := self._thread) is None or not thread.is_alive():
            thread = threading.Thread(target=self._request_status, name="reorder-status", daemon=True)
            thread.start()
            self._thread = thread
        thread.join(timeout)
        return self._status if time.monotonic() - self._status_time < MAX_AGE_SECONDS else None

    def _request_status(self) -> None:
        with suppress(ClusterError, RuntimeError):  # At its exit, the interpreter starts no further thread.
            self._status, self._status_time = get_status(self._connection, MAX_AGE_SECONDS), time.monotonic()
