"""Keeps out a node that would change the DispatchLevel while a result is verified against its digests.

Other kernels round differently, so the function of that result would no longer reproduce them.
"""

import logging

from reorder.coordinator.record import Record
from reorder.coordinator.session import PeerSession
from reorder.protocol.cluster import Member
from reorder.protocol.coordination import DriverHeartbeat
from reorder.protocol.dispatch_level import intersect_levels

logger = logging.getLogger(__name__)


class LevelPin:
    def __init__(self, record: Record, sessions: dict[str, PeerSession]) -> None:
        self._record = record
        self._sessions = sessions
        self._cut_number = -1
        self._is_pinned_by_catalog = False
        """As of that cut."""
        self._logged_ids: set[str] = set()

    def excludes_node(self, member: Member) -> bool:
        level, own_level = self._record.dispatch_level, member.dispatch_level
        if level is None or own_level is None:
            return False
        if own_level.machine == level.machine and intersect_levels(level, own_level) == level:
            return False
        if not self._is_pinned():
            self._logged_ids.clear()
            return False
        if member.node_id not in self._logged_ids:
            self._logged_ids.add(member.node_id)
            logger.info(
                "Node %s has %s. It joins once no live result is computed again under %s",
                *(member.node_id, own_level, level),
            )
        return True

    def _is_pinned(self) -> bool:
        catalog, session = self._record.catalog, self._sessions.get(self._record.driver or "")
        if catalog.cut_number != self._cut_number:
            self._cut_number = catalog.cut_number
            self._is_pinned_by_catalog = any(binding.pins_level for binding in catalog.bindings.values())
        return self._is_pinned_by_catalog or (
            session is not None
            and type(session.heartbeat) is DriverHeartbeat
            and session.heartbeat.pins_level
        )
