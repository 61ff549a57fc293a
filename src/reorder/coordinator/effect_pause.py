"""The exchange that precedes a voluntary epoch, whose replay could repeat the side effects of tasks.

The leader requests a pause. The driver then starts no launch with side effects, and confirms once the last
one has committed. See journal/bugs/voluntary-epochs-repeat-effects.md.
"""

from collections.abc import Mapping
from math import inf

from reorder.coordinator.record import Record
from reorder.coordinator.session import PeerSession
from reorder.protocol.coordination import DriverHeartbeat


class EffectPause:
    def __init__(self, record: Record, sessions: Mapping[str, PeerSession]) -> None:
        self._record = record
        self._sessions = sessions
        self.number = 0
        """Identifies the present request within the term, or is 0."""
        self._request_count = 0
        self._request_time = inf

    @property
    def is_unconfirmed(self) -> bool:
        if not self.number or self._record.driver is None:
            return False
        session = self._sessions.get(self._record.driver)
        return not (
            session is not None
            and session.has_responded_after(-inf)  # Otherwise the number is that of an earlier term.
            and type(session.heartbeat) is DriverHeartbeat
            and session.heartbeat.confirmed_pause_number == self.number
        )

    def admit_epoch(self, now: float, timeout: float = inf) -> bool:
        """Request a pause. Return whether it is confirmed, or the running launch has exceeded timeout."""
        if not self.number:
            self._request_count += 1
            self.number, self._request_time = self._request_count, now
        return not self.is_unconfirmed or now - self._request_time >= timeout

    def end_request(self) -> None:
        """The epoch has begun, or is no longer planned.

        An unconfirmed request delays no launch. It stays, so that one launch causes at most one timeout.
        """
        if not self.is_unconfirmed:
            self.number = 0
