"""Estimates how long this node's link needs for the inputs and outputs of the tasks that it has granted."""

from reorder.node.scheduling import costs

MIN_MEASURED_BYTES = 1 << 24
"""The time of a smaller transfer is mostly latency."""
MAX_SECONDS_PER_BYTE = 1e-7
"""A peer that has stalled once must not end all grants, which are the only source of measurements."""


class LinkLoad:
    def __init__(self) -> None:
        self.now = 0.0
        self._seconds_per_byte = costs.SECONDS_PER_BYTE
        self._open_bytes = 0
        self._grants: dict[object, tuple[int, int, float]] = {}
        """The bytes of each, those of all open grants when it began, and that time."""

    def estimate_seconds(self, added_bytes: int = 0) -> float:
        """Return the time to move added_bytes after the bytes of the open grants."""
        return (self._open_bytes + added_bytes) * self._seconds_per_byte

    def open_grant(self, key: object, nbytes: int) -> None:
        self._open_bytes += nbytes
        self._grants[key] = (nbytes, self._open_bytes, self.now)

    def close_grant(self, key: object, running_seconds: float | None = None) -> None:
        """running_seconds is the peer's, if the outputs have arrived. The rest of the time was transfer."""
        nbytes, queued_bytes, start_time = self._grants.pop(key, (0, 0, 0.0))
        self._open_bytes -= nbytes
        if running_seconds is not None and queued_bytes >= MIN_MEASURED_BYTES:
            seconds_per_byte = max(0.0, self.now - start_time - running_seconds) / queued_bytes
            self._seconds_per_byte = (
                self._seconds_per_byte + min(seconds_per_byte, MAX_SECONDS_PER_BYTE)
            ) / 2
