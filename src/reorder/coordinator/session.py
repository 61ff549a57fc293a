"""What the leader has heard from one node or driver, and the checks that apply to both kinds."""

from math import inf

from reorder.protocol.coordination import HEARTBEAT_INTERVAL, Heartbeat

SUSPECT_TIMEOUT = 4 * HEARTBEAT_INTERVAL
"""A process that is silent for this long is evicted if another process also reports it."""

CONFLICT_TIMEOUT = 2 * HEARTBEAT_INTERVAL
"""A process that asks to replace another is rejected if that one still responds after this time."""


class PeerSession:
    def __init__(self, heartbeat: Heartbeat, now: float) -> None:
        self.heartbeat = heartbeat
        self.start_time = now
        self.heartbeat_time = now
        self._echoed_time = -inf

    def record_heartbeat(self, heartbeat: Heartbeat, term: int, now: float) -> None:
        self.heartbeat, self.heartbeat_time = heartbeat, now
        if heartbeat.contact_term == term:
            self._echoed_time = heartbeat.contact_time

    def has_responded_after(self, time: float) -> bool:
        """Return whether this process has answered a message that the leader sent after time.

        Only a round trip proves that it ran. A heartbeat may arrive long after its sender has died.
        """
        return self._echoed_time > time


def find_software_mismatch(
    software: tuple[tuple[str, str], ...], expected_software: tuple[tuple[str, str], ...]
) -> tuple[str, str] | None:
    """Return the differing versions, as text, of software and of expected_software."""
    actual, expected = dict(software), dict(expected_software)
    names = [name for name in actual | expected if actual.get(name) != expected.get(name)]
    if not names:
        return None
    return (
        ", ".join(f"{name} {actual.get(name)}" for name in names),
        ", ".join(f"{name} {expected.get(name)}" for name in names),
    )
