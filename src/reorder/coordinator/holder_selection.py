"""The choice of each shard's primary and backups among the members."""

from collections import Counter, defaultdict
from collections.abc import Container, Iterable, Sequence
from itertools import product
from math import ceil, floor, inf
from random import Random

import numpy as np
from numpy.typing import NDArray

from reorder.coordinator.failure_domains import HostTopology
from reorder.coordinator.partner_backups import PartnerBackupSelector
from reorder.protocol.cluster import Member

PARTNER_COUNT = 8
"""Nodes that back up one node's shards. More share a lost node's work; with fewer, two crashes lose less."""

EQUAL_STORAGE_RATIO = 1.1
"""Sizes within this ratio count as equal, because the default disk_limit follows the free space."""

QUOTA_TOLERANCE = 1.05
"""A node has fewer primaries than its executors need only if those exceed this times its quota."""

MAX_EXCHANGE_ATTEMPTS = 64

_TIE_BREAK = 1e-7
"""Less than any difference between two relative loads."""


def compute_quotas(members: Sequence[Member], shard_count: int, holder_count: int) -> NDArray[np.float64]:
    """Return how many shards each member holds if all of them become full at the same time."""
    weights = np.array([max(1, member.memory_bytes + member.disk_bytes) for member in members], np.float64)
    least_weight = 0.0
    for index in np.argsort(weights):
        if weights[index] > EQUAL_STORAGE_RATIO * least_weight:
            least_weight = weights[index]
        weights[index] = least_weight
    hosts, groups = np.unique([member.host for member in members], return_inverse=True)
    if len(hosts) < holder_count:
        groups = np.arange(len(members))
    # A group, which is a host or a single node, holds a shard at most once.
    group_weights = np.bincount(groups, weights)
    quotas = np.zeros(len(group_weights))
    is_full = np.zeros(len(group_weights), bool)
    for _ in range(holder_count):
        remainder = shard_count * (holder_count - is_full.sum())
        quotas = np.where(is_full, shard_count, remainder * group_weights / group_weights[~is_full].sum())
        is_full |= quotas > shard_count * (1 + _TIE_BREAK)
    return np.asarray(np.maximum(quotas[groups] * weights / group_weights[groups], _TIE_BREAK))


class HolderSelector:
    """Call keep_holders for every shard, and then fill_holders. holder_lists is the result."""

    def __init__(
        self,
        members: Sequence[Member],
        topology: HostTopology,
        shard_count: int,
        replica_count: int,
        layer_count: int,
    ) -> None:
        self.holder_lists: list[list[str]] = [[] for _ in range(shard_count)]
        self._node_ids = [member.node_id for member in members]
        self._layer_count = layer_count
        self._holder_count = min(replica_count, len(members))
        self._indices = {node_id: index for index, node_id in enumerate(self._node_ids)}
        self._topology = topology
        self._hosts, self._host_count = topology.host_numbers, topology.host_count
        self._host_numbers = np.array([self._hosts[node_id] for node_id in self._node_ids], np.int64)
        self._executor_counts = np.array([max(1, member.executor_count) for member in members])
        self._quotas = compute_quotas(members, shard_count, self._holder_count)
        self._limits = np.array([ceil(quota - _TIE_BREAK) for quota in self._quotas])
        self._primary_allowances = {
            member.node_id: floor(quota)
            if member.executor_count * layer_count > QUOTA_TOLERANCE * quota
            else inf
            for member, quota in zip(members, self._quotas.tolist(), strict=True)
        }
        """How many more shards a member may take as their preferred primary."""
        self._is_storage_bound = np.isfinite(list(self._primary_allowances.values()))
        self._counts: NDArray[np.int64] | None = None
        """Shards by (is_backup, layer, member index). Built by the first choice, and then kept current."""
        self._loads = np.zeros(len(members), np.int64)
        self._partners: defaultdict[str, Counter[str]] = defaultdict(Counter)

    def keep_holders(
        self, number: int, preferred_primary_id: str, previous_ids: tuple[str, ...], is_join: bool
    ) -> None:
        """Take the preferred primary and the previous holders that are still allowed."""
        holders = self.holder_lists[number]
        if self._primary_allowances.get(preferred_primary_id, 0) > 0:
            self._primary_allowances[preferred_primary_id] -= 1
            holders.append(preferred_primary_id)
        elif is_join and previous_ids[:1] == (preferred_primary_id,):
            # Larger nodes have joined, so this one now has more primaries than its storage allows.
            previous_ids = (*previous_ids[1:], preferred_primary_id)
        self._add_allowed_holders(number, previous_ids)
        if len(holders) < self._holder_count and len(previous_ids) > 1:
            # Now that every host has a holder, a second one on the same host may be allowed.
            self._add_allowed_holders(number, previous_ids)
            holders[1:] = sorted(holders[1:], key=previous_ids.index)

    def move_excess_backups(
        self, previous_lists: Sequence[tuple[str, ...]], full_ids: Container[str]
    ) -> None:
        """Move backups away from the members that hold more than their quota.

        One of full_ids takes a shard that is new to it only within its quota, and does not also give one to
        another of them.
        """
        counts = self._get_counts()
        is_full = np.array([node_id in full_ids for node_id in self._node_ids])
        has_given, has_taken = np.zeros((2, len(is_full)), bool)
        # In shard order, one primary would give all of its backups to the same node.
        numbers = Random(0).sample(range(len(self.holder_lists)), len(self.holder_lists))
        # The first passes take backups only from the layers in which a member has more than its average.
        for min_layer_share, keeps_partners in (
            (1 / self._layer_count, True),
            (1 / self._layer_count, False),
            (0, False),
        ):
            for number in numbers:
                holders = self.holder_lists[number]
                for node_id in holders[1:]:
                    index = self._indices[node_id]
                    limit, layer = self._quotas[index] + _TIE_BREAK, number % self._layer_count
                    if self._loads[index] > limit and counts[:, layer, index].sum() > min_layer_share * limit:
                        self._count_holder(number, node_id, -1)
                        holders.remove(node_id)
                        costs = self._get_backup_costs(number)
                        if costs[index] < inf:
                            is_excluded = has_given | has_taken[index] | (self._loads + 1 > self._quotas)
                            for kept_id in self._indices.keys() & {node_id, *previous_lists[number]}:
                                is_excluded[self._indices[kept_id]] = False
                            costs[is_full & is_excluded] = inf
                            partners = self._partners[holders[0]]
                            if keeps_partners and len({node_id, *partners}) >= PARTNER_COUNT:
                                costs[[item not in (node_id, *partners) for item in self._node_ids]] = inf
                        receiver_id = self._choose_cheapest(number, costs, (node_id,))
                        self._add_holder(number, receiver_id)
                        if receiver_id in full_ids and receiver_id not in (node_id, *previous_lists[number]):
                            has_given[index] = has_taken[self._indices[receiver_id]] = True

    def spread_partners(self, full_ids: Container[str]) -> None:
        """Exchange backups within layers until a primary's shards are on as many partners as possible.

        The pair of nodes with the most blocks between them sets the time of a commit. No load changes.
        """
        self._get_counts()
        random, has_changed = Random(0), self._holder_count > 1
        while has_changed:
            has_changed = False
            for number in range(len(self.holder_lists)):
                has_changed |= self._exchange_backup(number, random, full_ids)

    def _exchange_backup(self, number: int, random: Random, full_ids: Container[str]) -> bool:
        """Return whether the shard had a partner with too many shards, and a better one was found."""
        primary_id, *_, backup_id = self.holder_lists[number]
        partners = self._partners[primary_id]
        if partners[backup_id] <= ceil(partners.total() / min(PARTNER_COUNT, len(self._node_ids) - 1)):
            return False
        layer = range(number % self._layer_count, len(self.holder_lists), self._layer_count)
        for other in random.sample(layer, min(len(layer), MAX_EXCHANGE_ATTEMPTS)):
            other_id = self.holder_lists[other][-1]
            if backup_id in full_ids or other_id in full_ids:
                continue
            if self._get_exchange_cost(number, other_id) + self._get_exchange_cost(other, backup_id) < 0:
                for changed, node_id in ((number, other_id), (other, backup_id)):
                    self._count_holder(changed, self.holder_lists[changed][-1], -1)
                    self.holder_lists[changed].pop()
                    self._add_holder(changed, node_id)
                return True
        return False

    def _get_exchange_cost(self, number: int, node_id: str) -> float:
        """Return how many more pairs of shards share their ends if node_id becomes the last holder."""
        *others, old_id = holders = self.holder_lists[number]
        partners, hosts, may_add_pair = self._partners[holders[0]], self._hosts, self._topology.may_add_pair
        if (
            node_id in holders
            or (hosts[node_id] != hosts[old_id] and not may_add_pair[hosts[holders[0]], hosts[node_id]])
            or (hosts[node_id] != hosts[old_id] and any(hosts[node_id] == hosts[other] for other in others))
            or (node_id not in partners and len(partners) >= PARTNER_COUNT and partners[old_id] > 1)
        ):
            return inf
        return partners[node_id] - partners[old_id] + 1

    def fill_holders(
        self, number: int, previous_ids: tuple[str, ...], former_ids: tuple[str, ...], is_primary_only: bool
    ) -> None:
        holders = self.holder_lists[number]
        if len(holders) == self._holder_count:
            return
        # A former holder that is a member probably has the blocks already.
        self._add_allowed_holders(number, former_ids, is_kept=False)
        while len(holders) < (1 if is_primary_only else self._holder_count):
            self._get_counts()
            costs = self._get_backup_costs(number) if holders else self._get_primary_costs(number)
            self._add_holder(number, self._choose_cheapest(number, costs, previous_ids))

    def select_partner_backups(
        self, previous_lists: Sequence[tuple[str, ...]], is_join: bool, full_ids: Container[str]
    ) -> None:
        quotas = dict(zip(self._node_ids, self._quotas.tolist(), strict=True))
        selector = PartnerBackupSelector(
            self.holder_lists, previous_lists, self._topology, quotas, self._layer_count
        )
        selector.select_backups(self._holder_count, is_join, full_ids)
        self._counts = None
        self._partners.clear()

    def enforce_invariants(self, number: int, required_ids: set[str], previous_ids: tuple[str, ...]) -> None:
        """Make the holders span domains, and include one of required_ids unless that is empty.

        The steps before only aim at balance and few moves. This one replaces as few holders as it can.
        """
        holders = self.holder_lists[number]
        if required_ids and required_ids.isdisjoint(holders):
            is_replaced = self._replace_holder(number, required_ids, required_ids, previous_ids)
            if not is_replaced:
                added_id = self._sort_candidates(required_ids, previous_ids)[0]
                self._set_holders(number, [*holders[:-1], added_id])
        if not self._topology.are_copies_separated(holders, previous_ids):
            self._replace_holder(number, self._node_ids, required_ids, previous_ids)

    def _replace_holder(
        self, number: int, node_ids: Iterable[str], required_ids: set[str], previous_ids: tuple[str, ...]
    ) -> bool:
        """Return whether one of node_ids could replace a holder such that both invariants hold."""
        holders, hosts = self.holder_lists[number], self._hosts
        candidate_ids = self._sort_candidates(set(node_ids).difference(holders), previous_ids)
        for may_move_primary in (False, True):
            for added_id, index in product(candidate_ids, reversed(range(len(holders)))):
                new_ids = [*holders[:index], added_id, *holders[index + 1 :]]
                if (
                    (index or may_move_primary or hosts[added_id] == hosts[holders[0]])
                    and not (required_ids and required_ids.isdisjoint(new_ids))
                    and self._topology.are_copies_separated(new_ids, previous_ids)
                ):
                    self._set_holders(number, new_ids)
                    return True
        return False

    def _sort_candidates(self, node_ids: set[str], previous_ids: tuple[str, ...]) -> list[str]:
        self._get_counts()
        costs = ((self._loads + 1) / self._quotas).tolist()
        return sorted(node_ids, key=lambda item: (item not in previous_ids, costs[self._indices[item]], item))

    def _set_holders(self, number: int, node_ids: list[str]) -> None:
        holders = self.holder_lists[number]
        while holders:
            self._count_holder(number, holders[-1], -1)
            holders.pop()
        for node_id in node_ids:
            self._add_holder(number, node_id)

    def _add_allowed_holders(self, number: int, node_ids: tuple[str, ...], is_kept: bool = True) -> None:
        holders, hosts = self.holder_lists[number], self._hosts
        may_pair = self._topology.may_keep_pair if is_kept else self._topology.is_apart
        for node_id in node_ids:
            if len(holders) < self._holder_count and node_id in hosts and node_id not in holders:
                used_hosts = {hosts[holder] for holder in holders}
                is_new_host = hosts[node_id] not in used_hosts or len(used_hosts) == self._host_count
                is_last = 0 < len(holders) == self._holder_count - 1
                backup_hosts = (hosts[holder] for holder in (*holders[1:], node_id))
                spans_domains = not is_last or any(may_pair[hosts[holders[0]], host] for host in backup_hosts)
                if is_new_host and spans_domains:
                    self._add_holder(number, node_id)

    def _add_holder(self, number: int, node_id: str) -> None:
        self.holder_lists[number].append(node_id)
        if self._counts is not None:
            self._count_holder(number, node_id, 1)

    def _get_counts(self) -> NDArray[np.int64]:
        if self._counts is None:
            self._counts = np.zeros((2, self._layer_count, len(self._node_ids)), np.int64)
            positions = [
                (min(rank, 1), number % self._layer_count, self._indices[node_id])
                for number, holders in enumerate(self.holder_lists)
                for rank, node_id in enumerate(holders)
            ]
            np.add.at(self._counts, tuple(np.array(positions, np.int64).reshape(-1, 3).T), 1)
            self._loads = self._counts.sum((0, 1))
            for holders in self.holder_lists:
                for node_id in holders[1:]:
                    self._partners[holders[0]][node_id] += 1
        return self._counts

    def _count_holder(self, number: int, node_id: str, change: int) -> None:
        primary_id, index = self.holder_lists[number][0], self._indices[node_id]
        self._get_counts()[int(node_id != primary_id), number % self._layer_count, index] += change
        self._loads[index] += change
        if node_id != primary_id:
            partners = self._partners[primary_id]
            partners[node_id] += change
            if not partners[node_id]:
                del partners[node_id]

    def _get_primary_costs(self, number: int) -> NDArray[np.float64]:
        primary_counts = self._get_counts()[0, number % self._layer_count]
        costs = (primary_counts + 1) / self._executor_counts + _TIE_BREAK * self._loads / self._quotas
        return np.asarray(costs + len(self.holder_lists) * self._is_storage_bound)

    def _get_backup_costs(self, number: int) -> NDArray[np.float64]:
        holders = self.holder_lists[number]
        backup_counts = self._get_counts()[1, number % self._layer_count]
        costs: NDArray[np.float64] = (self._loads + 1) / self._quotas + _TIE_BREAK * backup_counts
        is_host_excluded = len({self._hosts[holder] for holder in holders}) < self._host_count
        for index in map(self._indices.__getitem__, holders):
            costs[self._host_numbers == self._host_numbers[index] if is_host_excluded else index] = inf
        is_allowed = self._topology.may_add_pair[self._hosts[holders[0]], self._host_numbers]
        if (costs[is_allowed] < inf).any():
            costs[~is_allowed] = inf
        partners = self._partners[holders[0]]
        partner_indices = [self._indices[node_id] for node_id in partners]
        for index, count in zip(partner_indices, partners.values(), strict=True):
            costs[index] += _TIE_BREAK / 64 * count
        if len(partners) >= PARTNER_COUNT:
            indices = [i for i in partner_indices if costs[i] < inf and self._loads[i] < self._limits[i]]
            if indices:
                costs[indices] -= costs[indices].max()
        return costs

    def _choose_cheapest(self, number: int, costs: NDArray[np.float64], previous_ids: tuple[str, ...]) -> str:
        """Ties go to a previous holder, and then to the next member in cyclic order."""
        least_cost = costs.min()
        for node_id in previous_ids:
            if node_id in self._indices and costs[self._indices[node_id]] == least_cost:
                return node_id
        candidates = np.flatnonzero(costs == least_cost)
        holders = self.holder_lists[number]
        position = candidates.searchsorted(self._indices[holders[0]] if holders else 0) % len(candidates)
        return self._node_ids[int(candidates[position])]
