"""The leader's response to members that lack space for their shards, according to their metrics."""

from collections.abc import Container
from math import inf

from msgspec.structs import replace

from reorder.coordinator.disk_balance import relieve_members
from reorder.coordinator.failure_domains import can_move_shards
from reorder.coordinator.record import Record
from reorder.coordinator.repair import RepairTracker
from reorder.coordinator.shard_map import ShardRecord
from reorder.protocol.cluster import Member
from reorder.protocol.coordination import NodeHeartbeat

SHORTAGE_DEBOUNCE = 1.5
"""Within this time, the other members report the free space that they had after a shortage began."""

_FileSystem = tuple[str, float]
"""The host label and the device number."""


class ShortageTracker:
    def __init__(self, record: Record, repair: RepairTracker) -> None:
        self._record = record
        self._repair = repair
        self._metrics: dict[Member, dict[str, float]] = {}
        self._full_times: dict[Member, float] = {}
        """Since when each member has reported a full file system."""
        self._blocked_times: dict[Member, float] = {}
        """Since when, in this epoch, each member has reported a repair that finds no space."""
        self._evacuated_members: set[Member] = set()
        self._neighbors: set[Member] = set()
        """Those that were evacuated only together with a full member of their host."""
        self._required_sizes: dict[_FileSystem, float] = {}
        """By file system with several evacuated members: the free bytes that all their shards need."""
        self._demoted_primaries: dict[int, str] = {}
        """Node id by shard number."""
        self._relief_deadline = 0.0
        self._relieved_members: list[Member] = []
        """All members at the time of the last result of plan_relief."""

    @property
    def has_relieved_members(self) -> bool:
        """A rebalancing would undo that, until the members change."""
        return self._relieved_members == list(self._record.members.values())

    def handle_epoch(self) -> None:
        for member in self._metrics.keys() - self._record.members.values():
            del self._metrics[member]
            self._full_times.pop(member, None)
        self._blocked_times = {}
        self._demoted_primaries = {
            number: node_id
            for number, node_id in self._demoted_primaries.items()
            if node_id in self._record.shards[number].holders[1:]
        }

    def handle_heartbeat(self, heartbeat: NodeHeartbeat, now: float) -> None:
        member = heartbeat.member
        self._metrics[member] = heartbeat.metrics
        for times, name in (
            (self._full_times, "disk_missing_bytes"),
            (self._blocked_times, "shards_without_space"),
        ):
            if heartbeat.metrics.get(name):
                times.setdefault(member, now)
            elif times:
                times.pop(member, None)

    def select_evacuated_ids(self, unavailable_ids: Container[str], now: float) -> set[str]:
        """Return the members that should hold no shard, because only the others have free space."""
        record, full_members = self._record, self._full_times.keys()
        members = {
            member
            for member in (record.members.values() if full_members or self._required_sizes else ())
            if member in self._evacuated_members or member.node_id in record.draining_ids
        }
        hosts = {member.host for member in members & full_members}
        full_systems = set(map(self._get_file_system, members & full_members))
        # The space that one member has released can end the shortage of another, which needs only its share.
        self._required_sizes = {
            file_system: nbytes
            for file_system, nbytes in self._required_sizes.items()
            if file_system in full_systems or self._get_free_bytes(members, file_system) < nbytes
        }
        self._evacuated_members = {
            member
            for member in members
            if member in full_members
            or (member.host in hosts and member in self._neighbors)
            or (self._get_file_system(member) in self._required_sizes and member in self._evacuated_members)
        }
        if (
            full_members - self._evacuated_members
            and now - max(self._full_times.values()) >= SHORTAGE_DEBOUNCE
        ):
            neighbors = self._find_neighbors() | (self._evacuated_members - full_members)
            if self._can_evacuate(full_members | neighbors, unavailable_ids):
                self._evacuated_members, self._neighbors = full_members | neighbors, neighbors
                self._record_required_sizes()
        return {member.node_id for member in self._evacuated_members}

    def _get_file_system(self, member: Member) -> _FileSystem:
        return member.host, self._get_metric(member, "disk_device_number")

    def _get_free_bytes(self, members: set[Member], file_system: _FileSystem) -> float:
        """Return the highest measurement of the members on file_system, or infinity if there is none."""
        members = {member for member in members if self._get_file_system(member) == file_system}
        return max((self._get_metric(member, "disk_free_bytes") for member in members), default=inf)

    def _record_required_sizes(self) -> None:
        for file_system in set(map(self._get_file_system, self._full_times)):
            members = [item for item in self._evacuated_members if self._get_file_system(item) == file_system]
            if len(members) > 1:
                names = ("disk_used_bytes", "disk_missing_bytes")
                nbytes = sum(self._get_metric(member, name) for member in members for name in names)
                self._required_sizes[file_system] = max(nbytes, self._required_sizes.get(file_system, 0))

    def _find_neighbors(self) -> set[Member]:
        """Return the members that seem to share a full file system, but have had no failed write yet."""
        missing_sizes = {
            member.host: self._get_metric(member, "disk_missing_bytes") for member in self._full_times
        }
        return {
            member
            for member in self._record.members.values()
            if member not in self._full_times
            and self._get_metric(member, "disk_free_bytes") < missing_sizes.get(member.host, 0)
        }

    def _can_evacuate(self, members: set[Member], unavailable_ids: Container[str]) -> bool:
        """A receiver on the file system of a full member has less free space than that member misses."""
        receivers = [
            member
            for member in self._record.members.values()
            if member not in members and member.node_id not in unavailable_ids
        ]
        node_ids = self._record.members.keys() - {member.node_id for member in receivers}
        if not can_move_shards(self._record.members.values(), node_ids, self._record.replica_count):
            return False
        missing_sizes = [self._get_metric(member, "disk_missing_bytes") for member in self._full_times]
        used_bytes = sum(self._get_metric(member, "disk_used_bytes") for member in members)
        share_bytes = (used_bytes + sum(missing_sizes)) / len(receivers)
        min_free_bytes = max(share_bytes, *missing_sizes)
        return all(
            self._get_metric(member, "disk_free_bytes") >= min_free_bytes
            and member.disk_bytes - self._get_metric(member, "disk_used_bytes") >= share_bytes
            for member in receivers
        )

    def _get_metric(self, member: Member, name: str) -> float:
        return self._metrics.get(member, {}).get(name, 0)

    def _get_blocked_members(self, now: float) -> list[Member]:
        return [member for member, time in self._blocked_times.items() if now - time >= SHORTAGE_DEBOUNCE]

    def has_blocked_members(self, now: float) -> bool:
        return bool(self._get_blocked_members(now))

    def has_shortage(self, now: float) -> bool:
        return bool(self._full_times) or self.has_blocked_members(now)

    def plan_relief(self, unavailable_ids: Container[str], now: float) -> list[ShardRecord] | None:
        """Return a map that moves shards from the members whose repair has reached their disk_limit."""
        record = self._record
        members = [member for member in self._get_blocked_members(now) if member not in self._full_times]
        if not members or now < self._relief_deadline:
            return None
        self._relief_deadline = now + SHORTAGE_DEBOUNCE
        free_sizes = {
            member: min(
                self._get_metric(member, "disk_free_bytes"),
                member.disk_bytes - self._get_metric(member, "disk_used_bytes"),
            )
            for node_id, member in record.members.items()
            if not (member in self._blocked_times or member in self._full_times)
            and not (node_id in unavailable_ids or node_id in record.draining_ids)
        }
        used_sizes = {member: self._get_metric(member, "disk_used_bytes") for member in free_sizes}
        stored_sizes = {
            member: self._get_metric(member, "memory_used_bytes") + self._get_metric(member, "spilled_bytes")
            for member in free_sizes
        }
        if shards := relieve_members(record, members, free_sizes, used_sizes, stored_sizes, self._repair):
            self._relieved_members = list(record.members.values())
        return shards

    def plan_demotion(self, now: float) -> list[ShardRecord] | None:
        """Return a map in which complete backups replace the primaries that have no space for a repair."""
        blocked_ids = {member.node_id for member in self._get_blocked_members(now)}
        if not blocked_ids:
            return None
        primaries = {}
        for number, shard in enumerate(self._record.shards):
            primary_id, complete_ids = shard.holders[0], self._repair.get_repaired_holders(number)
            if primary_id in blocked_ids and complete_ids and primary_id not in complete_ids:
                primaries[number] = complete_ids[0]
                self._demoted_primaries.setdefault(number, primary_id)
        return self._assign_primaries(primaries) if primaries else None

    def plan_promotion(self) -> list[ShardRecord] | None:
        """Return a map that undoes the demotions, once their shards are repaired."""
        if self._demoted_primaries and all(map(self._repair.is_repaired, self._demoted_primaries)):
            return self._assign_primaries(self._demoted_primaries)
        return None

    def _assign_primaries(self, primaries: dict[int, str]) -> list[ShardRecord]:
        shards = list(self._record.shards)
        for number, primary_id in primaries.items():
            backup_ids = [node_id for node_id in shards[number].holders if node_id != primary_id]
            shards[number] = replace(shards[number], holders=(primary_id, *backup_ids))
        return shards
