"""Delays the return of a node that is evicted repeatedly, because each epoch stalls the job."""

from typing import NamedTuple

from reorder.coordinator.suspicion import MAX_QUARANTINE, MIN_QUARANTINE
from reorder.protocol.cluster import Member

STABLE_SECONDS = 120.0
"""An eviction counts as the first if the node has been a member for this long."""
DELAY_GROWTH_FACTOR = 2
COMMON_CAUSE_SECONDS = 10.0
MAX_ISOLATED_HOST_COUNT = 2
"""If more hosts are evicted within COMMON_CAUSE_SECONDS, their own links are not the cause."""


class Eviction(NamedTuple):
    member: Member
    time: float
    delay_seconds: float
    """Until the node may join again."""


class EvictionHistory:
    def __init__(self) -> None:
        self._evictions: dict[str, Eviction] = {}
        """The last of each node id."""
        self._join_times: dict[str, float] = {}

    def record_epoch(self, evicted: list[Member], joined: list[Member], now: float) -> None:
        for node_id, eviction in list(self._evictions.items()):
            if now - self._join_times.get(node_id, eviction.time + MAX_QUARANTINE) > STABLE_SECONDS:
                del self._evictions[node_id]
                self._join_times.pop(node_id, None)
        for member in evicted:
            delay_seconds = 0.0
            if (previous := self._evictions.get(member.node_id)) is not None:
                delay_seconds = max(MIN_QUARANTINE, DELAY_GROWTH_FACTOR * previous.delay_seconds)
            self._evictions[member.node_id] = Eviction(member, now, min(delay_seconds, MAX_QUARANTINE))
            self._join_times.pop(member.node_id, None)
        self._join_times.update(
            (member.node_id, now) for member in joined if member.node_id in self._evictions
        )

    def is_delayed(self, node_id: str, now: float) -> bool:
        eviction = self._evictions.get(node_id)
        return eviction is not None and now < eviction.time + eviction.delay_seconds

    def find_isolated_eviction(self, member: Member) -> Eviction | None:
        """Return the eviction of member if its link may explain it: it has survived, and was alone."""
        eviction = self._evictions.get(member.node_id)
        if eviction is None or eviction.member != member:
            return None
        hosts = {
            other.member.host
            for other in self._evictions.values()
            if abs(other.time - eviction.time) < COMMON_CAUSE_SECONDS
        }
        return eviction if len(hosts) <= MAX_ISOLATED_HOST_COUNT else None
