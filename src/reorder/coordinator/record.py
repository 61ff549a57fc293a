"""The replicated record, and the compare-and-set commands that change it."""

from collections import Counter
from functools import reduce

from msgspec import Struct, field
from msgspec.structs import replace

from reorder.coordinator.config import ClusterSettings
from reorder.coordinator.shard_map import (
    ShardRecord,
    add_former_holders,
    choose_shards_per_executor,
    sort_members,
    update_shard_map,
)
from reorder.protocol.cluster import Catalog, Cut, HistoryPosition, Member, Shard, View
from reorder.protocol.dispatch_level import DispatchLevel, intersect_levels
from reorder.protocol.identifiers import Epoch

MAX_DRAINED_COUNT = 2048
"""A drained node that the record has forgotten joins again."""


class StartEpoch(Struct, tag=0, array_like=True):
    """Applies if epoch is the next one."""

    epoch: Epoch
    reason: str
    driver: str | None
    replica_count: int
    evicted_ids: list[str]
    joined_members: list[Member]
    """New members, and new incarnations of members."""
    changed_shards: dict[int, ShardRecord]
    shards_per_executor: int = 1
    draining_ids: list[str] = field(default_factory=list)
    """All of them, not only the new ones."""
    history_token: int = 0
    is_drain_complete: bool = False
    """The holders have confirmed their copies of the blocks of evicted_ids."""
    failure_timeout: float = 0.0
    has_data_directory: bool = False


class CommitCut(Struct, tag=1, array_like=True):
    """Applies if epoch is current and the cut's number is the next one."""

    epoch: Epoch
    cut: Cut


class ReleaseShards(Struct, tag=2, array_like=True):
    """Forgets the former holders, if epoch is current."""

    epoch: Epoch
    shards: list[int]


class AllowLongLeases(Struct, tag=10, array_like=True):
    """Sets Record.has_long_leases, if epoch is current."""

    epoch: Epoch


RecordCommand = AllowLongLeases | StartEpoch | CommitCut | ReleaseShards


class EpochPlan(Struct):
    """The changes that the leader has decided on."""

    reason: str
    driver: str | None
    replica_count: int
    removed_ids: list[str] = field(default_factory=list)
    joined_members: list[Member] = field(default_factory=list)
    draining_ids: list[str] = field(default_factory=list)
    """The members that start to drain, and those that join without shards."""
    rebalanced_shards: list[ShardRecord] | None = None
    is_drain_complete: bool = False
    reordered_shards: list[ShardRecord] | None = None
    """The present map with other holders, or another order of them."""
    leaving_ids: frozenset[str] = frozenset()
    """The members that will stop after their drain, and so no longer count towards their domains."""


class Record(Struct):
    epoch: Epoch = Epoch(0)
    reason: str = ""
    members: dict[str, Member] = field(default_factory=dict)
    """By node id, in the order of View.members."""
    shards: list[ShardRecord] = field(default_factory=list)
    replica_count: int = 0
    driver: str | None = None
    last_driver: str | None = None
    """The only driver that may attach again with the state that it had."""
    eviction_count: int = 0
    catalog: Catalog = field(default_factory=Catalog)
    shards_per_executor: int = 1
    draining_ids: list[str] = field(default_factory=list)
    """Members that hold no shard, and only serve their blocks to the new holders."""
    dispatch_level: DispatchLevel | None = None
    has_long_leases: bool = False
    """A leader may have granted leases beyond failure_timeout, because the cluster was congested."""
    history_token: int = 0
    final_positions: dict[int, HistoryPosition] = field(default_factory=dict)
    """By each earlier history_token."""
    drained_incarnations: dict[str, int] = field(default_factory=dict)
    """By node id."""
    failure_timeout: float = 0.0
    """That of the leader which started the epoch. It is 0 in the epochs of releases up to 0.3."""
    has_data_directory: bool = False
    """A leader has kept this record in a data directory."""
    is_data_persistent: bool = False
    """So has a member its blocks, at some time, so the committed data must outlast a stop."""
    absent_hosts: dict[str, str] = field(default_factory=dict)
    """By node id, of the former holders that are not members. Releases up to 0.4 did not record them."""

    def resolve_settings(self, settings: ClusterSettings) -> ClusterSettings:
        """Return the settings for a leader that was started with settings."""
        inherited = {name: value for name in settings.inherited_names if (value := getattr(self, name))}
        has_data_directory = settings.has_data_directory or self.has_data_directory
        settings = replace(settings, has_data_directory=has_data_directory, **inherited)
        count = max(settings.replica_count, settings.min_replica_count)
        return replace(settings, replica_count=min(count, settings.max_replica_count or count))

    def needs_temporary_copies(self) -> bool:
        """Return whether a block that must outlast a stop may be only on nodes without a data directory.

        The shard map cannot rule that out: a holder may be under repair, or fail before it has saved.
        """
        return bool(self.is_data_persistent and self.catalog.versions)

    def has_missing_copies(self) -> bool:
        """Return whether a shard lacks a holder, or its holders have yet to confirm a repair or a drain."""
        drained_ids = self.drained_incarnations.keys() - self.members.keys()
        return any(
            len(shard.holders) < self.replica_count or not drained_ids.issuperset(shard.former_holders)
            for shard in self.shards
        )

    def get_position(self) -> HistoryPosition:
        return HistoryPosition(self.history_token, self.epoch, self.catalog.cut_number)

    def contains_position(self, position: HistoryPosition) -> bool:
        """Return whether position is the present state of this record, or an earlier one."""
        is_current = position.token == self.history_token
        last = self.get_position() if is_current else self.final_positions.get(position.token)
        return last is not None and position.epoch <= last.epoch and position.cut_number <= last.cut_number

    def apply_command(self, command: RecordCommand) -> bool:
        """Return whether the command's condition held."""
        if isinstance(command, StartEpoch):
            if command.epoch != self.epoch + 1:
                return False
            self._start_epoch(command)
        elif command.epoch != self.epoch:
            return False
        elif isinstance(command, AllowLongLeases):
            self.has_long_leases = True
        elif isinstance(command, CommitCut):
            if command.cut.number != self.catalog.cut_number + 1 or self.find_unknown_versions(command.cut):
                return False
            self.catalog.apply_cut(command.cut)
        else:
            for number in command.shards:
                self.shards[number] = replace(self.shards[number], former_holders=())
        return True

    def find_unknown_versions(self, cut: Cut) -> list[int]:
        """Return the ids that cut removes although they do not exist, or removes twice."""
        added_ids = {version.id for version in cut.added_versions}
        removed_ids: set[int] = set()
        unknown_ids = []
        for version_id in cut.removed_versions:
            if version_id in removed_ids or not (
                version_id in self.catalog.versions or version_id in added_ids
            ):
                unknown_ids.append(version_id)
            removed_ids.add(version_id)
        return unknown_ids

    def plan_epoch(self, plan: EpochPlan, is_persistent: bool = False) -> StartEpoch:
        """is_persistent means that this record outlasts a stop of the cluster."""
        joined = sort_members(plan.joined_members)
        joined_ids = {member.node_id for member in joined}.difference(plan.draining_ids)
        members = self._get_next_members(plan.removed_ids, joined)
        draining_ids = (members.keys() - joined_ids) & {*self.draining_ids, *plan.draining_ids}
        if len(draining_ids) == len(members):  # Their receivers have failed, so they take the shards back.
            joined_ids, draining_ids = draining_ids, set()
        holders = [member for node_id, member in members.items() if node_id not in draining_ids]
        layer_count = self.shards_per_executor
        if joined and not self.shards:
            layer_count = choose_shards_per_executor(joined)
        shards = plan.reordered_shards or self.shards
        if plan.rebalanced_shards is not None:
            shards, joined_ids = plan.rebalanced_shards, {member.node_id for member in holders}
        if plan.removed_ids or plan.draining_ids or joined_ids or plan.replica_count != self.replica_count:
            full_ids = self._find_full_members()
            staying = [members[node_id] for node_id in sorted(draining_ids - plan.leaving_ids)]
            shards = update_shard_map(
                shards, holders, joined_ids, plan.replica_count, layer_count, full_ids, is_persistent, staying
            )
        if unverified_ids := [
            member.node_id
            for member in joined
            if member.has_unverified_blocks and member != self.members.get(member.node_id)
        ]:
            shards = [add_former_holders(shard, unverified_ids) for shard in shards]
        changed_shards = {
            number: shard
            for number, shard in enumerate(shards)
            if number >= len(self.shards) or shard is not self.shards[number]
        }
        return StartEpoch(
            Epoch(self.epoch + 1),
            plan.reason,
            plan.driver,
            plan.replica_count,
            plan.removed_ids,
            joined,
            changed_shards,
            layer_count,
            sorted(draining_ids),
            is_drain_complete=plan.is_drain_complete,
        )

    def make_view(self, has_bindings: bool) -> View:
        indices = {node_id: index for index, node_id in enumerate(self.members)}
        shards = [
            Shard(
                tuple([indices[node_id] for node_id in shard.holders]),
                tuple([indices[node_id] for node_id in shard.former_holders if node_id in indices]),
                tuple(
                    [
                        self.absent_hosts.get(item, item)
                        for item in shard.former_holders
                        if item not in indices
                    ]
                ),
            )
            for shard in self.shards
        ]
        catalog = self.catalog
        if not has_bindings:
            catalog = Catalog(catalog.cut_number, catalog.versions, catalog.durable_versions)
        return View(
            self.epoch,
            tuple(self.members.values()),
            tuple(shards),
            self.replica_count,
            self.driver,
            catalog,
            self.reason,
            self.shards_per_executor,
            self.dispatch_level,
            self.history_token,
            any(node_id not in indices for shard in self.shards for node_id in shard.former_holders),
        )

    def _find_full_members(self) -> set[str]:
        """Return the ids of the members that could not store their committed blocks twice."""
        bytes_by_shard_count: Counter[int] = Counter()
        for version in self.catalog.versions.values():
            bytes_by_shard_count[version.placement.shard_count] += version.nbytes
        held_bytes: Counter[str] = Counter()
        shard_bytes = 0
        for shard_count in range(len(self.shards), 0, -1):
            shard_bytes += bytes_by_shard_count[shard_count] // shard_count
            held_bytes.update(dict.fromkeys(self.shards[shard_count - 1].holders, shard_bytes))
        return {
            node_id
            for node_id, member in self.members.items()
            if 2 * held_bytes[node_id] > member.memory_bytes + member.disk_bytes
        }

    def _get_next_members(self, evicted_ids: list[str], joined: list[Member]) -> dict[str, Member]:
        members = dict(self.members)
        for node_id in evicted_ids:
            del members[node_id]
        members.update((member.node_id, member) for member in joined)
        return members

    def _start_epoch(self, command: StartEpoch) -> None:
        if command.driver not in (None, self.last_driver) and not (
            self.catalog.versions or self.catalog.bindings
        ):
            self.dispatch_level = None
        if command.history_token != self.history_token:
            self.final_positions[self.history_token] = self.get_position()
            self.history_token = command.history_token
        if command.is_drain_complete:
            added = [(node_id, self.members[node_id].incarnation) for node_id in command.evicted_ids]
            self.drained_incarnations = dict(
                [*self.drained_incarnations.items(), *added][-MAX_DRAINED_COUNT:]
            )
        self.epoch = command.epoch
        self.reason = command.reason
        self.driver = command.driver
        self.last_driver = command.driver or self.last_driver
        self.replica_count = command.replica_count
        self.eviction_count += len(set(command.evicted_ids).difference(self.draining_ids))
        self.shards_per_executor = command.shards_per_executor
        self.draining_ids = command.draining_ids
        self.absent_hosts |= {node_id: self.members[node_id].host for node_id in command.evicted_ids}
        self.members = self._get_next_members(command.evicted_ids, command.joined_members)
        self.failure_timeout = command.failure_timeout
        self.has_data_directory = command.has_data_directory
        if self.has_data_directory and any(member.has_data_directory for member in self.members.values()):
            self.is_data_persistent = True
        levels = dict.fromkeys(member.dispatch_level for member in self.members.values())
        self.dispatch_level = reduce(intersect_levels, levels, self.dispatch_level)
        for number, shard in sorted(command.changed_shards.items()):
            self.shards[number : number + 1] = [shard]
        if self.absent_hosts:
            absent_ids = {
                item for shard in self.shards for item in shard.former_holders
            } - self.members.keys()
            self.absent_hosts = {item: host for item, host in self.absent_hosts.items() if item in absent_ids}
