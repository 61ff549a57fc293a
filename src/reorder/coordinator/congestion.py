"""Adapts the failure timeout to an overloaded cluster.

Every epoch costs each node work. Under overload, evicting late nodes would make the others late too, without
end (journal/decisions/membership.md). Heartbeats that are late but do arrive tell overload from failure.
"""

import heapq

from reorder.protocol.coordination import HEARTBEAT_INTERVAL

LATE_GAP = 2.5 * HEARTBEAT_INTERVAL
GAP_HISTORY_SECONDS = 20.0
MIN_LATE_NODE_COUNT = 4
GAP_FACTOR = 3
MAX_TIMEOUT_FACTOR = 5


class CongestionEstimator:
    def __init__(self, failure_timeout: float) -> None:
        self._base_timeout = failure_timeout
        self._late_gaps: dict[str, tuple[float, float]] = {}
        """(longest recent gap, its time) by address."""
        self.timeout = failure_timeout

    @property
    def is_congested(self) -> bool:
        return self.timeout > self._base_timeout

    def record_gap(self, address: str, gap: float, now: float) -> None:
        """Record the time between two heartbeats of a member."""
        if gap > LATE_GAP and gap > self._late_gaps.get(address, (0.0, now))[0]:
            self._late_gaps[address] = (gap, now)

    def update_timeout(self, now: float) -> None:
        self._late_gaps = {
            address: late for address, late in self._late_gaps.items() if now - late[1] < GAP_HISTORY_SECONDS
        }
        gaps = heapq.nlargest(MIN_LATE_NODE_COUNT, [gap for gap, _ in self._late_gaps.values()])
        gap = gaps[-1] if len(gaps) == MIN_LATE_NODE_COUNT else 0.0
        self.timeout = min(max(self._base_timeout, GAP_FACTOR * gap), MAX_TIMEOUT_FACTOR * self._base_timeout)
