"""Planned moves of primaries: away from draining nodes, and onto nodes that have joined.

Only committed blocks follow a shard, so a drain first asks the driver to commit, and a move to a joined
node waits until the driver is idle. A drain is two epochs:

1. The node stays a member but holds no shard, and the new holders copy from it.
2. Once they have every committed block that still exists, the node leaves and is told to stop.
"""

from collections.abc import Mapping
from math import inf

from reorder.coordinator.record import Record
from reorder.coordinator.repair import RepairTracker
from reorder.coordinator.session import PeerSession
from reorder.coordinator.shard_map import ShardRecord, spread_old_shards
from reorder.protocol.coordination import DriverHeartbeat, NodeHeartbeat

DRAIN_DEBOUNCE = 0.1
"""Notices of preemption reach many nodes at once."""
COMMIT_TIMEOUT = 10.0
"""A drain waits at most this long for the driver to commit."""
REBALANCE_INTERVAL = 1.0
MIN_REBALANCE_FRACTION = 0.05
"""Arrays with at most one block per executor are moved only if they take this share of the memory."""


class Handover:
    def __init__(self, record: Record, sessions: Mapping[str, PeerSession], repair: RepairTracker) -> None:
        self._record = record
        self._sessions = sessions
        self._repair = repair
        self._requested_ids: dict[str, None] = {}
        """Members that have asked to drain and still hold shards."""
        self._request_time = self._last_request_time = inf
        self._request_cut_number = 0
        self._rebalance_deadline = 0.0
        self._balanced_shard_count = 0
        """The old_count that needs no exchange in this epoch."""

    @property
    def requests_commit(self) -> bool:
        return self._request_time != inf

    @property
    def has_receivers(self) -> bool:
        """Whether any member stays to take over the data."""
        return not all(map(self.is_draining, self._record.members))

    def is_draining(self, node_id: str) -> bool:
        return node_id in self._requested_ids or node_id in self._record.draining_ids

    def count_remaining_members(self) -> int:
        return sum(not self.is_draining(node_id) for node_id in self._record.members)

    def handle_epoch(self, now: float) -> None:
        record = self._record
        self._requested_ids = {
            node_id: None
            for node_id in self._requested_ids
            if node_id not in record.draining_ids and self._is_requesting(node_id)
        }
        self._request_time = inf
        if self._requested_ids:
            self._request_commit(now)
        self._rebalance_deadline, self._balanced_shard_count = now + REBALANCE_INTERVAL, 0

    def add_request(self, node_id: str, now: float) -> None:
        if not self.is_draining(node_id):
            if not self._requested_ids:
                self._request_commit(now)
            self._requested_ids[node_id] = None
            self._last_request_time = now

    def get_starting_ids(self, now: float) -> list[str]:
        """Return the members whose shards should move now."""
        is_due = self._requested_ids and now - self._last_request_time >= DRAIN_DEBOUNCE
        if is_due and self._has_driver_committed(now) and self.has_receivers:
            return list(self._requested_ids)
        return []

    def get_drained_ids(self) -> list[str]:
        """Return the members that may leave now."""
        record = self._record
        if not record.draining_ids:
            return []
        needed_ids = {
            node_id
            for number, shard in enumerate(record.shards)
            if shard.former_holders and not self._repair.is_copied(number)
            for node_id in shard.former_holders
        }
        return [node_id for node_id in record.draining_ids if node_id not in needed_ids]

    def plan_rebalancing(self, now: float) -> list[ShardRecord] | None:
        """Return a map that gives joined nodes their share of older arrays, if that disturbs no work."""
        record = self._record
        if (
            now < self._rebalance_deadline
            or self.requests_commit
            or record.draining_ids
            or not self._is_driver_idle(-inf)
        ):
            return None
        self._rebalance_deadline = now + REBALANCE_INTERVAL
        old_count = self._find_old_shard_count()
        if old_count in (len(record.shards), self._balanced_shard_count) or self._repair.count_repairing():
            return None
        members = list(record.members.values())
        shards = spread_old_shards(record.shards, members, old_count, record.shards_per_executor)
        if shards != record.shards:
            return shards
        self._balanced_shard_count = old_count
        return None

    def _find_old_shard_count(self) -> int:
        """Return the least shard count among the placements of the versions that are worth moving."""
        record = self._record
        versions = [
            version
            for version in record.catalog.versions.values()
            if version.placement.shard_count < len(record.shards)
        ]
        memory_bytes = sum(member.memory_bytes for member in record.members.values())
        is_large = sum(version.nbytes for version in versions) > MIN_REBALANCE_FRACTION * memory_bytes
        return min(
            (
                placement.shard_count
                for placement in (version.placement for version in versions)
                if is_large or placement.block_count * record.shards_per_executor > placement.shard_count
            ),
            default=len(record.shards),
        )

    def _is_requesting(self, node_id: str) -> bool:
        member = self._record.members.get(node_id)
        session = self._sessions.get(member.address) if member else None
        heartbeat = session.heartbeat if session else None
        return type(heartbeat) is NodeHeartbeat and heartbeat.is_draining

    def _request_commit(self, now: float) -> None:
        self._request_time, self._request_cut_number = now, self._record.catalog.cut_number

    def _has_driver_committed(self, now: float) -> bool:
        # The first cut after the request may have begun before it.
        return (
            self._is_driver_idle(self._request_time)
            or self._record.catalog.cut_number >= self._request_cut_number + 2
            or now - self._request_time >= COMMIT_TIMEOUT
        )

    def _is_driver_idle(self, since: float) -> bool:
        if self._record.driver is None:
            return True
        session = self._sessions.get(self._record.driver)
        return (
            session is not None
            and session.has_responded_after(since)
            and type(session.heartbeat) is DriverHeartbeat
            and session.heartbeat.epoch == self._record.epoch
            and not session.heartbeat.has_uncommitted_work
        )
