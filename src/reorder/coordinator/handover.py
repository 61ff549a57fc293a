"""Planned moves of primaries: away from draining nodes, and onto nodes that have joined.

Only committed blocks follow a shard, so a drain first asks the driver to commit, and a move to a joined
node waits until the driver is idle. A drain is two epochs:

1. The node stays a member but holds no shard, and the new holders copy from it.
2. Once they have every committed block that still exists, the node leaves and is told to stop.

A node that is unhealthy, or whose disk has failed or is full, takes only the first step. A node gets its
shards back if the cause of its drain ends or, unless it got SIGTERM, if fewer than replica_count other
members remain. One that is not leaving also does if the others cannot spread the copies over its domains.

Each move, and each join, first waits for an EffectPause, unless a running launch may depend on it.
"""

from collections.abc import Mapping
from math import inf

from reorder.coordinator.effect_pause import EffectPause
from reorder.coordinator.failure_domains import can_move_shards
from reorder.coordinator.health import HealthMonitor
from reorder.coordinator.link_health import LinkHealthMonitor
from reorder.coordinator.record import Record
from reorder.coordinator.repair import RepairTracker
from reorder.coordinator.session import PeerSession
from reorder.coordinator.shard_map import ShardRecord, spread_old_shards
from reorder.coordinator.shortage import ShortageTracker
from reorder.protocol.cluster import Member
from reorder.protocol.coordination import DrainRequest, DriverHeartbeat, NodeHeartbeat
from reorder.protocol.network import Network

DRAIN_DEBOUNCE = 0.1
"""Notices of preemption reach many nodes at once."""
COMMIT_TIMEOUT = 10.0
"""A join, or a step of a drain, waits at most this long for the driver to commit."""
REQUEST_TIMEOUT = 5.0
"""A new leader waits this long to learn the cause of a drain that is in the record."""
ABANDONED_DRAIN_TIMEOUT = 20.0
"""`reorder drain` repeats its request. After this long without one, a drain that lacks space is cancelled."""
SHORTAGE_INTERVAL = 0.25
REBALANCE_INTERVAL = 1.0
MIN_REBALANCE_FRACTION = 0.05
"""Arrays with at most one block per executor are moved only if they take this share of the memory."""


class Handover:
    def __init__(
        self,
        record: Record,
        sessions: Mapping[str, PeerSession],
        repair: RepairTracker,
        network: Network,
        now: float,
    ) -> None:
        self._record = record
        self._sessions = sessions
        self._repair = repair
        self._start_time = now
        self._members: dict[str, Member] = {}
        """The incarnations to which the causes of a drain below apply."""
        self._stopping_ids: set[str] = set()
        """Members that got SIGTERM."""
        self._ordered_ids: set[str] = set()
        """Members that a DrainRequest has named."""
        self._order_time = now
        self.disk_errors: dict[str, str] = {}
        self._full_ids: set[str] = set()
        self._shortages = ShortageTracker(record, repair)
        self._shortage_deadline = 0.0
        self.health = HealthMonitor(record)
        self.link_health = LinkHealthMonitor(record, sessions, network)
        self.effect_pause = EffectPause(record, sessions)
        self._may_lack_copies = True
        """Once it is false, only an epoch can change that."""
        self._selected_ids: set[str] = set()
        """Members that should hold no shard."""
        self._leaving_ids: set[str] = set()
        """Those of them that should then stop."""
        self._requested_ids: set[str] = set()
        """Those of them that still hold shards."""
        self._request_time = self._last_request_time = inf
        self._request_cut_number = 0
        self._rebalance_deadline = 0.0
        self._balanced_shard_count = 0
        """The old_count that needs no exchange in this epoch."""

    @property
    def requests_commit(self) -> bool:
        return self._request_time != inf

    @property
    def leaving_ids(self) -> set[str]:
        return self._leaving_ids

    @property
    def has_receivers(self) -> bool:
        """Whether any member stays to take over the data."""
        return not all(map(self.is_draining, self._record.members))

    @property
    def is_drain_waiting(self) -> bool:
        return not self._requested_ids.isdisjoint(self._leaving_ids) and self.has_receivers

    @property
    def are_all_members_stopping(self) -> bool:
        return len(self._stopping_ids) == len(self._record.members)

    def is_draining(self, node_id: str) -> bool:
        return node_id in self._requested_ids or node_id in self._record.draining_ids

    def can_exit(self, heartbeat: NodeHeartbeat) -> bool:
        """Return whether a node that is no member should stop. Otherwise it joins, also after SIGTERM."""
        member, record = heartbeat.member, self._record
        if record.drained_incarnations.get(member.node_id) == member.incarnation:
            return True
        return heartbeat.is_draining and not (
            heartbeat.epoch and any(member.node_id in shard.former_holders for shard in record.shards)
        )

    def handle_epoch(self, now: float) -> None:
        members = self._record.members
        for node_id, member in self._members.items():
            if members.get(node_id) != member:
                self._stopping_ids.discard(node_id)
                self._ordered_ids.discard(node_id)
                self.disk_errors.pop(node_id, None)
                self._full_ids.discard(node_id)
        self._shortages.handle_epoch()
        self.health.handle_epoch()
        self.effect_pause.end_request()
        self._may_lack_copies = True
        self._members, self._request_time = dict(members), inf
        self._select_members(now)
        self._rebalance_deadline, self._balanced_shard_count = now + REBALANCE_INTERVAL, 0

    def handle_heartbeat(self, heartbeat: NodeHeartbeat, now: float) -> None:
        self._shortages.handle_heartbeat(heartbeat, now)
        node_id = heartbeat.member.node_id
        if heartbeat.is_draining and node_id not in self._stopping_ids:
            self._stopping_ids.add(node_id)
        elif heartbeat.disk_error is not None and node_id not in self.disk_errors:
            self.disk_errors[node_id] = heartbeat.disk_error
        elif heartbeat.disk_error is None and node_id in self.disk_errors:
            del self.disk_errors[node_id]
        else:
            return
        self._select_members(now)

    def handle_request(self, request: DrainRequest, now: float) -> str | None:
        """Return the reason if the request is refused."""
        record = self._record
        node_ids = (record.members.keys() & request.node_ids) - self._stopping_ids
        leaving_ids = node_ids | self._stopping_ids | self._ordered_ids
        remaining_count = len(record.members) - len(leaving_ids)
        persistent_ids = {node_id for node_id, member in record.members.items() if member.has_data_directory}
        if request.is_cancellation:
            self._ordered_ids -= node_ids
        elif node_ids and remaining_count < record.replica_count:
            return (
                f"draining node_ids={request.node_ids} would leave {remaining_count} node(s), but nothing "
                f"commits with fewer than replicas={record.replica_count}; add a node, or stop the whole "
                "cluster"
            )
        elif record.is_data_persistent and node_ids & persistent_ids and persistent_ids <= leaving_ids:
            return (
                f"draining node_ids={request.node_ids} would leave no node with a data directory, so no "
                "array would outlast a stop; add a node with --data-directory"
            )
        else:
            self._ordered_ids |= node_ids
            self._order_time = now
        self._select_members(now)
        return None

    def _select_members(self, now: float) -> None:
        max_count = len(self._record.members) - self._record.replica_count
        node_ids = self._stopping_ids | self._ordered_ids
        self._leaving_ids = node_ids if len(node_ids) <= max_count else set(self._stopping_ids)
        self._selected_ids = self._leaving_ids
        for optional_ids in (set(self.disk_errors), self._full_ids, self.health.demoted_ids):
            node_ids = self._selected_ids | optional_ids
            if node_ids != self._selected_ids and self._can_move_shards(node_ids):
                self._selected_ids = node_ids
        requested_ids = self._selected_ids.difference(self._record.draining_ids)
        if not requested_ids <= self._requested_ids:
            self._last_request_time = now
        self._requested_ids = requested_ids
        if not requested_ids:
            self._request_time = inf
        elif not self.requests_commit:
            self._request_commit(now)

    def _can_move_shards(self, node_ids: set[str]) -> bool:
        members = (item for node_id, item in self._record.members.items() if node_id not in self._leaving_ids)
        return can_move_shards(members, node_ids, self._record.replica_count)

    def check_health(self, now: float) -> None:
        demoted_ids = self.health.demoted_ids
        self.link_health.check_hosts(now)
        self.health.slow_link_delays = self.link_health.get_slow_host_delays()
        self.health.check_members(self._get_unavailable_ids(), self._lacks_space(now), now)
        if self.health.demoted_ids != demoted_ids:
            self._select_members(now)

    def _get_unavailable_ids(self) -> set[str]:
        return self._leaving_ids.union(self._full_ids, self.disk_errors)

    def _lacks_space(self, now: float) -> bool:
        session = self._sessions.get(self._record.driver or "")
        heartbeat = session.heartbeat if session else None
        lacks_capacity = type(heartbeat) is DriverHeartbeat and heartbeat.lacks_capacity
        return lacks_capacity or self._shortages.has_shortage(now)

    def needs_candidate(self, member: Member, now: float) -> bool:
        """Return whether the copies or the capacity of a node that is not a member are needed."""
        return self._repair.needs_copies(member.node_id) or not self._can_spare(member, now)

    def _can_spare(self, member: Member, now: float) -> bool:
        return not self._lacks_space(now) and self.health.can_spare(member, self._get_unavailable_ids())

    def demote_joiners(self, joined: list[Member], now: float) -> list[str]:
        """Return the ids of the new members that should get no shard, because their link is slow."""
        slow_hosts = self.link_health.get_slow_host_delays()
        return [
            member.node_id
            for member in joined
            if member.host in slow_hosts
            and member.node_id not in self._record.members
            and self._can_spare(member, now)
            and self.health.demote_joiner(member, now)
        ]

    def check_shortages(self, now: float) -> list[ShardRecord] | None:
        """Select the full members for a drain. Return a map if holders should change without one."""
        if now < self._shortage_deadline:
            return None
        self._shortage_deadline = now + SHORTAGE_INTERVAL
        is_abandoned = self._ordered_ids and now - self._order_time > ABANDONED_DRAIN_TIMEOUT
        if is_abandoned and self._shortages.has_blocked_members(now):
            self._ordered_ids.clear()
            self._select_members(now)
        if (full_ids := self._shortages.select_evacuated_ids(self._selected_ids, now)) != self._full_ids:
            self._full_ids = full_ids
            self._select_members(now)
        if self.requests_commit:
            return None
        unavailable_ids = self._selected_ids | self.disk_errors.keys()
        return self._shortages.plan_relief(unavailable_ids, now) or self._shortages.plan_demotion(now)

    def admit_join(self, now: float) -> bool:
        """A pending join delays every move of shards, so it does not wait while one is due."""
        return (
            self.effect_pause.admit_epoch(now, COMMIT_TIMEOUT)
            or self._lacks_holders(now)
            or bool(self.get_starting_ids(now))
        )

    def _lacks_holders(self, now: float) -> bool:
        """Return whether a commit or a drain may be unable to finish without a further holder."""
        record = self._record
        self._may_lack_copies = self._may_lack_copies and any(
            len(shard.holders) < record.replica_count
            or any(node_id not in record.members for node_id in shard.former_holders)
            for shard in record.shards
        )
        return self._may_lack_copies or not self.has_receivers or self._shortages.has_shortage(now)

    def get_cancelled_ids(self, now: float) -> list[str]:
        """Return the members that should get their shards back now."""
        if now - self._start_time < REQUEST_TIMEOUT:
            return []
        node_ids = [node_id for node_id in self._record.draining_ids if node_id not in self._selected_ids]
        is_due = node_ids and (self.effect_pause.admit_epoch(now) or self._lacks_holders(now))
        return node_ids if is_due else []

    def get_starting_ids(self, now: float) -> list[str]:
        """Return the members whose shards should move now."""
        is_due = self._requested_ids and self.has_receivers and self._is_move_due(self._requested_ids, now)
        return sorted(self._requested_ids) if is_due else []

    def _is_move_due(self, node_ids: set[str], now: float) -> bool:
        if not node_ids.isdisjoint(self._full_ids.union(self.disk_errors, self.health.blocking_ids)):
            return True  # Their fault may be what delays the commit.
        is_drain = now - self._last_request_time >= DRAIN_DEBOUNCE and bool(node_ids & self._leaving_ids)
        if is_drain and (now - self._request_time >= COMMIT_TIMEOUT or self._is_committed_data_endangered()):
            return True
        is_demotion = bool(node_ids & self.health.demoted_ids)
        # A drain requests the pause first: a launch that began during its wait could run at its timeout.
        is_paused = (is_demotion or is_drain) and self.effect_pause.admit_epoch(now)
        return is_paused and (is_demotion or self._has_driver_committed())

    def get_drained_ids(self, now: float) -> list[str]:
        """Return the members that may leave now."""
        record = self._record
        if not (node_ids := [node_id for node_id in record.draining_ids if node_id in self._leaving_ids]):
            return []
        needed_ids = {
            node_id
            for number, shard in enumerate(record.shards)
            if shard.former_holders and not self._repair.is_copied(number)
            for node_id in shard.former_holders
        }
        node_ids = [node_id for node_id in node_ids if node_id not in needed_ids]
        return node_ids if node_ids and self.effect_pause.admit_epoch(now, COMMIT_TIMEOUT) else []

    def plan_promotion(self, now: float) -> list[ShardRecord] | None:
        """Return a map that restores the primaries after a shortage, if that disturbs no work."""
        if self.requests_commit or self.effect_pause.is_unconfirmed or not self._is_driver_idle(-inf):
            return None
        shards = self._shortages.plan_promotion()
        return shards if shards and self.effect_pause.admit_epoch(now) else None

    def plan_rebalancing(self, now: float) -> list[ShardRecord] | None:
        """Return a map that gives joined nodes their share of older arrays, if that disturbs no work."""
        record = self._record
        if (
            now < self._rebalance_deadline
            or self.requests_commit
            or self.effect_pause.is_unconfirmed
            or record.draining_ids
            or self._shortages.has_relieved_members
            or not self._is_driver_idle(-inf)
        ):
            return None
        self._rebalance_deadline = now + REBALANCE_INTERVAL
        old_count = self._find_old_shard_count()
        if old_count in (len(record.shards), self._balanced_shard_count) or self._repair.count_repairing():
            return None
        members = list(record.members.values())
        shards = spread_old_shards(record.shards, members, old_count, record.shards_per_executor)
        if shards == record.shards:
            self._balanced_shard_count = old_count
            return None
        self._rebalance_deadline = now  # The map is planned again when the pause is confirmed.
        return shards if self.effect_pause.admit_epoch(now) else None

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

    def _is_committed_data_endangered(self) -> bool:
        """Return whether each holder of some shard got SIGTERM, so that a wait would use up their notice."""
        return bool(self._record.catalog.versions) and any(
            len(shard.holders) > 1 and self._stopping_ids.issuperset(shard.holders)
            for shard in self._record.shards
        )

    def _has_driver_committed(self) -> bool:
        # The first cut after the request may have begun before it.
        return (
            self._is_driver_idle(self._request_time)
            or self._record.catalog.cut_number >= self._request_cut_number + 2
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
