"""Assignment of shards to nodes, as a pure function of the previous assignment and the new members.

With shards_per_executor = k, shard s is in layer s % k, and every layer has one shard per executor. An array
with one block per executor occupies one layer, so each layer must be balanced by itself.

Primaries follow the executor counts. Backups make each node's total proportional to its memory plus disk.
The holders of a shard span failure domains.
"""

import heapq
from collections import Counter, defaultdict
from collections.abc import Container, Iterable, Sequence
from random import Random
from statistics import median_low

from msgspec import Struct
from msgspec.structs import replace

from reorder.coordinator.failure_domains import HostTopology, separate_jobs, split_digits
from reorder.coordinator.holder_selection import PARTNER_COUNT, HolderSelector
from reorder.coordinator.partner_graph import MAX_UNLIMITED_HOST_COUNT
from reorder.protocol.cluster import Member


class ShardRecord(Struct, frozen=True, array_like=True, gc=False):
    """protocol.cluster.Shard in terms of node ids, which stay meaningful while a node is absent."""

    preferred_primary_id: str
    holders: tuple[str, ...] = ()
    former_holders: tuple[str, ...] = ()


def sort_members(members: Iterable[Member]) -> list[Member]:
    """Order by host and node id, comparing runs of digits as numbers."""
    return sorted(
        members, key=lambda member: (split_digits(member.host), split_digits(member.node_id), member.node_id)
    )


def choose_shards_per_executor(members: Sequence[Member]) -> int:
    """Return the least power of two that gives the median member a shard for each of its partners."""
    executor_count = median_low([member.executor_count for member in members])
    return 1 << ((PARTNER_COUNT - 1) // executor_count).bit_length()


def update_shard_map(
    shards: Sequence[ShardRecord],
    members: Sequence[Member],
    joined_ids: set[str],
    replica_count: int,
    layer_count: int = 1,
    full_ids: Container[str] = (),
    is_persistent: bool = False,
    draining_members: Sequence[Member] = (),
) -> list[ShardRecord]:
    """Return the map for members, of which joined_ids were not members in the previous epoch.

    A former holder keeps a shard until it is copied, so two members without free space that exchange shards
    would wait for each other. Therefore no moves for the sake of balance form a cycle among full_ids.
    With is_persistent, each shard gets a holder with a data directory, if any member has one.
    draining_members stay in the cluster without a shard, so the domains remain as they were with them.
    """
    shards = _add_preferred_primaries(shards, members, joined_ids, layer_count)
    draining_ids = {member.node_id for member in draining_members}
    all_members = [*members, *draining_members]
    topology = HostTopology(all_members, bool(joined_ids), draining_ids)
    if not topology.can_separate_copies(replica_count):  # After a crash, until they get their shards back.
        all_members, topology = list(members), HostTopology(members, bool(joined_ids))
    members = separate_jobs(all_members)[: len(members)]
    selector = HolderSelector(members, topology, len(shards), replica_count, layer_count)
    # Layer 0 has a block of every array, so a node that is short of storage reaches its limit before it.
    numbers = sorted(range(len(shards)), key=lambda number: -(number % layer_count))
    for number in numbers:
        shard = shards[number]
        selector.keep_holders(number, shard.preferred_primary_id, shard.holders, bool(joined_ids))
    has_few_partners = topology.host_count > max(MAX_UNLIMITED_HOST_COUNT, replica_count)
    for number in numbers:
        selector.fill_holders(number, shards[number].holders, shards[number].former_holders, has_few_partners)
    previous_lists = [shard.holders for shard in shards]
    if has_few_partners:
        selector.select_partner_backups(previous_lists, bool(joined_ids), full_ids)
    elif joined_ids:
        selector.move_excess_backups(previous_lists, full_ids)
        selector.spread_partners(full_ids)
    persistent_ids = {member.node_id for member in members if member.has_data_directory}
    for number in numbers:
        selector.enforce_invariants(
            number, persistent_ids if is_persistent else set(), shards[number].holders
        )
    return [
        set_holders(shard, tuple(holders))
        for shard, holders in zip(shards, selector.holder_lists, strict=True)
    ]


def spread_old_shards(
    shards: Sequence[ShardRecord], members: Sequence[Member], old_count: int, layer_count: int
) -> list[ShardRecord]:
    """Exchange preferred primaries within layers, until each member has its share of shards[:old_count].

    Arrays that were placed before a join use only those shards. No member's number of shards changes.
    """
    result = list(shards)
    surpluses = dict.fromkeys((member.node_id for member in members), 0.0)
    old_shards: defaultdict[tuple[str, int], list[int]] = defaultdict(list)
    new_shards = []
    for number in Random(0).sample(range(len(shards)), len(shards)):
        node_id = shards[number].preferred_primary_id
        if shards[number].holders[:1] != (node_id,):
            continue
        surpluses[node_id] += (number < old_count) - old_count / len(shards)
        if number < old_count:
            old_shards[node_id, number % layer_count].append(number)
        else:
            new_shards.append(number)
    for layer in range(layer_count):
        # Each layer takes its part of a member's deficit, so that arrays of any block count spread.
        deficits = {node_id: -surplus / (layer_count - layer) for node_id, surplus in surpluses.items()}
        donors = [(-surplus, node_id) for node_id, surplus in surpluses.items() if old_shards[node_id, layer]]
        heapq.heapify(donors)
        for number in sorted(
            (number for number in new_shards if number % layer_count == layer),
            key=lambda number: surpluses[shards[number].preferred_primary_id],
        ):
            receiver = shards[number].preferred_primary_id
            if not donors or deficits[receiver] <= 0.5 or surpluses[donors[0][1]] - surpluses[receiver] < 1.5:
                continue
            _, donor = heapq.heappop(donors)
            old_number = old_shards[donor, layer].pop()
            result[old_number] = replace(shards[old_number], preferred_primary_id=receiver)
            result[number] = replace(shards[number], preferred_primary_id=donor)
            surpluses[donor] -= 1
            surpluses[receiver] += 1
            deficits[receiver] -= 1
            if old_shards[donor, layer]:
                heapq.heappush(donors, (-surpluses[donor], donor))
    return result


def add_former_holders(shard: ShardRecord, node_ids: Iterable[str]) -> ShardRecord:
    """Make node_ids keep and serve their blocks of shard, until its holders have all of them."""
    known_ids = {*shard.holders, *shard.former_holders}
    added_ids = tuple(node_id for node_id in node_ids if node_id not in known_ids)
    return replace(shard, former_holders=shard.former_holders + added_ids)


def _add_preferred_primaries(
    shards: Sequence[ShardRecord], members: Sequence[Member], joined_ids: set[str], layer_count: int
) -> list[ShardRecord]:
    """Give each executor of joined_ids one shard per layer: that of an absent node, or else a new one."""
    result = list(shards)
    if not joined_ids:
        return result
    member_ids = {member.node_id for member in members}
    vacancies: defaultdict[tuple[str, int], list[int]] = defaultdict(list)
    for number, shard in reversed(list(enumerate(shards))):
        if shard.preferred_primary_id not in member_ids:
            vacancies[shard.preferred_primary_id, number % layer_count].append(number)
    # Every node, present or absent, keeps equally many shards in each layer, so layer 0 stands for all.
    first_layer = [shard.preferred_primary_id for shard in shards[::layer_count]]
    shard_counts = Counter(first_layer)
    absent_ids = [node_id for node_id in reversed(first_layer) if node_id not in member_ids]
    for member in members:
        if member.node_id not in joined_ids:
            continue
        for _ in range(member.executor_count - shard_counts[member.node_id]):
            if not absent_ids:
                result += [ShardRecord(member.node_id)] * layer_count
                continue
            absent_id = absent_ids.pop()
            for layer in range(layer_count):
                number = vacancies[absent_id, layer].pop()
                result[number] = replace(shards[number], preferred_primary_id=member.node_id)
    return result


def set_holders(shard: ShardRecord, holders: tuple[str, ...]) -> ShardRecord:
    if holders == shard.holders:
        return shard
    former_holders = [node_id for node_id in shard.holders + shard.former_holders if node_id not in holders]
    return ShardRecord(shard.preferred_primary_id, holders, tuple(former_holders))
