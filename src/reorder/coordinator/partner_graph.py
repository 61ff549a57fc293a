"""The pairs of hosts that may share a shard. Two overlapping crashes lose data only if they hit a pair.

The graph has no state of its own: each epoch derives it from the holders that stay. Unlike closed groups, it
lets the copies of a lost host spread over its partners' partners. See journal/decisions/failure-domains.md.
"""

from collections import Counter
from random import Random

import numpy as np
from numpy.typing import NDArray

from reorder.coordinator.failure_domains import HostTopology

MIN_PAIR_LIMIT = 320
"""The rate of losses follows the number of pairs, so a small cluster can afford more partners per host."""
PAIRS_PER_HOST = 1.7
"""Three partners per host make 1.5. The remainder is for pairs that relieve an overloaded node."""
PLANNED_PAIR_FRACTION = 0.89
MAX_TOLERATED_OVERLOAD = 0.25
"""The overload that justifies a pair rises to this as the remainder is used up."""
MAX_UNLIMITED_HOST_COUNT = 32


def get_pair_limit(host_count: int) -> int:
    return max(MIN_PAIR_LIMIT, int(PAIRS_PER_HOST * host_count))


class PartnerGraph:
    def __init__(self, topology: HostTopology, shard_counts: Counter[tuple[int, int]]) -> None:
        """shard_counts has the shards of each existing pair, whose lower host number is first."""
        self._topology = topology
        self._shard_counts = shard_counts
        self._pair_limit = get_pair_limit(topology.host_count)
        self.partners: list[set[int]] = [set() for _ in range(topology.host_count)]
        self._pair_count = 0
        for pair in shard_counts:
            self.add_pair(*pair)

    def may_relieve(self, fill: float) -> bool:
        """Return whether a node with fill times its quota justifies a further pair."""
        spare_fraction = (1 - self._pair_count / self._pair_limit) / (1 - PLANNED_PAIR_FRACTION)
        return spare_fraction > 0 and fill - 1 > MAX_TOLERATED_OVERLOAD * (1 - spare_fraction)

    def add_pair(self, first: int, second: int) -> None:
        self._pair_count += second not in self.partners[first]
        self.partners[first].add(second)
        self.partners[second].add(first)

    def _remove_pair(self, first: int, second: int) -> None:
        self._pair_count -= 1
        self.partners[first].remove(second)
        self.partners[second].remove(first)

    def connect_hosts(self, host_quotas: NDArray[np.float64]) -> None:
        """Give each host partners in proportion to its quota, and end the pairs beyond the limit."""
        mean_degree = int(2 * PLANNED_PAIR_FRACTION * self._pair_limit / len(host_quotas))
        # Rounding the running total keeps the sum of the degrees.
        totals = np.round(np.cumsum(mean_degree * host_quotas / host_quotas.mean()))
        degrees = np.maximum(1, np.diff(totals, prepend=0).astype(int))
        free_counts = degrees - [len(partners) for partners in self.partners]
        pairs = list(self._shard_counts)
        Random(0).shuffle(pairs)
        pairs.sort(key=self._shard_counts.__getitem__)
        # The pairs with the fewest shards end first, and preferably those of which both hosts have too many.
        for min_excess_count in (2, 1):
            missing_count = int(np.maximum(free_counts, 0).sum())
            for first, second in pairs:
                if self._pair_count + missing_count // 2 <= self._pair_limit:
                    break
                excess_count = int(free_counts[first] < 0) + int(free_counts[second] < 0)
                if second in self.partners[first] and excess_count >= min_excess_count:
                    self._remove_pair(first, second)
                    free_counts[[first, second]] += 1
                    missing_count += 2 - excess_count
        for host in self._match_hosts(free_counts):
            for _ in range(free_counts[host] // 2):
                self._split_pair(host)

    def _match_hosts(self, free_counts: NDArray[np.int64]) -> list[int]:
        """Pair the hosts that lack partners with each other. Return those that still lack some."""
        domains, random = self._topology.domain_numbers, np.random.default_rng(0)
        open_counts = np.maximum(free_counts, 0)
        # The partners of a host run its tasks after its loss, so one domain should have only one of them.
        is_apart = self._topology.is_apart
        is_new_domain = np.array([is_apart[list(partners)].all(0) for partners in self.partners])
        while open_counts.any():
            # The domain that lacks the most goes first, or its hosts would be left with only each other.
            scores = np.bincount(domains, open_counts)[domains] + open_counts + random.random(len(domains))
            scores[open_counts == 0] = 0
            host = int(scores.argmax())
            scores *= self._topology.may_add_pair[host] * (1 + is_new_domain[host] + is_new_domain[:, host])
            scores[list(self.partners[host])] = 0
            if scores[partner := int(scores.argmax())]:
                self.add_pair(host, partner)
                is_new_domain[[host, partner]] &= is_apart[[partner, host]]
                open_counts[[host, partner]] -= 1
                free_counts[[host, partner]] -= 1
            else:
                open_counts[host] = 0
        return [int(host) for host in np.flatnonzero(free_counts > 0)]

    def _split_pair(self, host: int) -> None:
        """Put host between the ends of a pair. It takes their copies of each other, so no load rises."""
        is_allowed = self._topology.may_add_pair[host].copy()
        is_allowed[list(self.partners[host])] = False
        candidates = set(np.flatnonzero(is_allowed).tolist())
        pairs = [(first, second) for first in candidates for second in self.partners[first] & candidates]
        if pairs:
            first, second = max(pairs, key=self._shard_counts.__getitem__)
            self._remove_pair(first, second)
            self.add_pair(host, first)
            self.add_pair(host, second)
