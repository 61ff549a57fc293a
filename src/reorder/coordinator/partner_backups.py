"""The choice of backups in a cluster so large that each host has only a few partners."""

import heapq
from collections import Counter, defaultdict, deque
from collections.abc import Container, Iterator, Sequence
from itertools import chain

import numpy as np

from reorder.coordinator.failure_domains import HostTopology
from reorder.coordinator.partner_graph import PartnerGraph

_TOLERANCE = 1e-7

_Move = tuple[int, str, str]
"""The number of a shard, its backup, and the node that replaces that."""


class PartnerBackupSelector:
    """Completes holder_lists, each of which has a primary. A backup is on a partner of the primary's host."""

    def __init__(
        self,
        holder_lists: list[list[str]],
        previous_lists: Sequence[tuple[str, ...]],
        topology: HostTopology,
        quotas: dict[str, float],
        layer_count: int,
    ) -> None:
        self._holder_lists = holder_lists
        self._previous_lists = previous_lists
        self._topology = topology
        self._hosts = hosts = topology.host_numbers
        self._quotas = quotas
        self._layer_count = layer_count
        self._host_nodes: list[list[str]] = [[] for _ in range(topology.host_count)]
        for node_id, host in hosts.items():
            self._host_nodes[host].append(node_id)
        pairs = ((hosts[holders[0]], hosts[node_id]) for holders in holder_lists for node_id in holders[1:])
        self._graph = PartnerGraph(topology, Counter((min(pair), max(pair)) for pair in pairs))
        self._loads: Counter[str] = Counter()
        self._backups: dict[str, defaultdict[tuple[bool, str], list[int]]] = {
            node_id: defaultdict(list) for node_id in hosts
        }
        """node id -> (whether it has the blocks already, primary) -> the shards that it backs up."""
        self._layer_loads: Counter[tuple[str, int]] = Counter()

    def select_backups(self, holder_count: int, is_join: bool, full_ids: Container[str]) -> None:
        """An existing copy moves only for a join, and for the sake of balance never to full_ids."""
        hosts, graph = self._hosts, self._graph
        if is_join:
            graph.connect_hosts(
                np.array([sum(map(self._quotas.__getitem__, ids)) for ids in self._host_nodes])
            )
        for number, holders in enumerate(self._holder_lists):
            backup_ids, holders[1:] = holders[1:], []
            self._loads[holders[0]] += 1
            for node_id in backup_ids:
                if hosts[node_id] in graph.partners[hosts[holders[0]]]:
                    self._add_backup(number, node_id)
        for number, holders in enumerate(self._holder_lists):
            while len(holders) < holder_count:
                self._add_backup(number, self._choose_backup(number))
        self._balance_loads(is_join, full_ids)

    def _add_backup(self, number: int, node_id: str) -> None:
        self._holder_lists[number].append(node_id)
        self._get_backups(number, node_id).append(number)
        self._loads[node_id] += 1
        self._layer_loads[node_id, number % self._layer_count] += 1

    def _move_backup(self, number: int, donor_id: str, receiver_id: str) -> None:
        self._holder_lists[number].remove(donor_id)
        self._get_backups(number, donor_id).remove(number)
        self._loads[donor_id] -= 1
        self._layer_loads[donor_id, number % self._layer_count] -= 1
        self._add_backup(number, receiver_id)

    def _get_backups(self, number: int, node_id: str) -> list[int]:
        return self._backups[node_id][node_id in self._previous_lists[number], self._holder_lists[number][0]]

    def _get_fill(self, node_id: str, added_count: int = 0) -> float:
        return (self._loads[node_id] + added_count) / self._quotas[node_id]

    def _iterate_candidates(self, number: int, replaced_id: str | None = None) -> Iterator[str]:
        holders, hosts = self._holder_lists[number], self._hosts
        used_hosts = {hosts[node_id] for node_id in holders if node_id != replaced_id}
        is_apart = self._topology.is_apart[hosts[holders[0]]]
        partners = sorted(
            host for host in self._graph.partners[hosts[holders[0]]] - used_hosts if is_apart[host]
        )
        return chain.from_iterable(map(self._host_nodes.__getitem__, partners))

    def _choose_backup(self, number: int) -> str:
        """Spread a primary's shards evenly, because its partners run its tasks after its loss."""
        primary_id, layer = self._holder_lists[number][0], number % self._layer_count

        def get_cost(node_id: str) -> tuple[float, ...]:
            backups = self._backups[node_id]
            count = len(backups.get((True, primary_id), ())) + len(backups.get((False, primary_id), ()))
            return count, self._layer_loads[node_id, layer], self._get_fill(node_id, 1)

        if (node_id := min(self._iterate_candidates(number), key=get_cost, default=None)) is not None:
            return node_id
        used_hosts = {self._hosts[node_id] for node_id in self._holder_lists[number]}
        is_allowed = self._topology.may_add_pair[self._hosts[primary_id]]
        node_id = min(
            (node_id for node_id, host in self._hosts.items() if host not in used_hosts),
            key=lambda node_id: (not is_allowed[self._hosts[node_id]], self._get_fill(node_id, 1)),
        )
        self._graph.add_pair(self._hosts[primary_id], self._hosts[node_id])
        return node_id

    def _balance_loads(self, is_join: bool, full_ids: Container[str]) -> None:
        """Relieve the fullest node by one shard at a time, until each has its quota or cannot be relieved."""
        heap = [(-self._get_fill(node_id), node_id) for node_id in self._hosts]
        heapq.heapify(heap)
        exhausted_ids: set[str] = set()
        while heap:
            negative_fill, node_id = heapq.heappop(heap)
            if -negative_fill != self._get_fill(node_id) or self._get_fill(node_id, -1) < 1 - _TOLERANCE:
                continue
            moves = self._find_path(node_id, is_join, full_ids, exhausted_ids)
            if moves := moves or self._add_relieving_pair(node_id, is_join, full_ids):
                for move in moves:
                    self._move_backup(*move)
                for changed_id in (node_id, moves[0][2]):
                    heapq.heappush(heap, (-self._get_fill(changed_id), changed_id))

    def _iterate_movable_shards(self, node_id: str, may_move_copies: bool) -> Iterator[tuple[int, bool]]:
        """Yield one shard per primary, and whether node_id has its blocks. Those without come first."""
        for has_blocks in (False, True) if may_move_copies else (False,):
            for key, numbers in self._backups[node_id].items():
                if numbers and key[0] == has_blocks:
                    yield numbers[-1], has_blocks

    def _find_path(
        self, source_id: str, is_join: bool, full_ids: Container[str], exhausted_ids: set[str]
    ) -> list[_Move]:
        """Return, last first, moves that pass one shard's load to an emptier node. Only one moves a copy.

        After a failed search, the nodes that it has reached are added to exhausted_ids, which later searches
        skip: they start from nodes that are no fuller.
        """
        max_fill = self._get_fill(source_id) - _TOLERANCE
        arrivals: dict[str, _Move | None] = {source_id: None}
        queue = deque([(source_id, is_join)])
        while queue:
            donor_id, may_move_copies = queue.popleft()
            for number, has_blocks in self._iterate_movable_shards(donor_id, may_move_copies):
                for node_id in self._iterate_candidates(number, donor_id):
                    if node_id in arrivals or (has_blocks and node_id in full_ids):
                        continue
                    move = arrivals[node_id] = (number, donor_id, node_id)
                    if self._get_fill(node_id, 1) < max_fill:
                        moves = [move]
                        while (previous := arrivals[moves[-1][1]]) is not None:
                            moves.append(previous)
                        if len({item[0] for item in moves}) == len(moves):
                            return moves
                    elif node_id not in exhausted_ids:
                        queue.append((node_id, may_move_copies and not has_blocks))
        exhausted_ids.update(arrivals)
        return []

    def _add_relieving_pair(self, donor_id: str, is_join: bool, full_ids: Container[str]) -> list[_Move]:
        if not self._graph.may_relieve(self._get_fill(donor_id)):
            return []
        max_fill = self._get_fill(donor_id) - _TOLERANCE
        receiver_ids = [node_id for node_id in self._hosts if self._get_fill(node_id, 1) < max_fill]
        shards = list(self._iterate_movable_shards(donor_id, is_join))
        for node_id in sorted(receiver_ids, key=lambda node_id: self._get_fill(node_id, 1)) if shards else ():
            host = self._hosts[node_id]
            for number, has_blocks in shards:
                used_hosts = [self._hosts[item] for item in self._holder_lists[number] if item != donor_id]
                is_allowed = self._topology.may_add_pair[used_hosts[0], host] and host not in used_hosts
                if is_allowed and not (has_blocks and node_id in full_ids):
                    self._graph.add_pair(used_hosts[0], host)
                    return [(number, donor_id, node_id)]
        return []
