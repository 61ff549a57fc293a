"""Which hosts may fail together, and therefore must not have all the copies of a shard."""

import re
from collections import Counter
from collections.abc import Sequence
from math import ceil

import numpy as np

from reorder.protocol.cluster import Member

MAX_DOMAIN_SHARE = 0.6
"""Of the storage. The other hosts hold a copy of everything, so a domain of this share costs 20% of the
capacity. A larger one counts as hosts without a label."""
RANGE_COUNT = 8
"""Among hosts without a label, any range of 1 / RANGE_COUNT of the sorted host names is a domain."""


def split_digits(text: str) -> list[str | int]:
    """Return a sort key that compares runs of digits as numbers."""
    return [int(part) if index % 2 else part for index, part in enumerate(re.split(r"([0-9]+)", text))]


def find_domain_labels(members: Sequence[Member]) -> dict[str, str]:
    """Return the label in effect for each host that has one. A job of several hosts is a label too."""
    host_counts = Counter(job_id for job_id, _ in {(member.job_id, member.host) for member in members})
    labels: dict[str, str] = {}
    for member in members:
        if member.failure_domain or (member.job_id and host_counts[member.job_id] > 1):
            labels.setdefault(member.host, member.failure_domain or f"job {member.job_id}")
    sizes: Counter[str | None] = Counter()
    for member in members:
        sizes[labels.get(member.host)] += max(1, member.memory_bytes + member.disk_bytes)
    max_size = MAX_DOMAIN_SHARE * sizes.total()
    return {host: label for host, label in labels.items() if sizes[label] <= max_size}


class HostTopology:
    """Hosts are numbered in the order of their names. The matrices are symmetric, and indexed by number."""

    def __init__(self, members: Sequence[Member], is_join: bool = False) -> None:
        hosts = sorted({member.host for member in members}, key=lambda host: (split_digits(host), host))
        numbers = {host: number for number, host in enumerate(hosts)}
        self.host_count = count = len(hosts)
        self.host_numbers = {member.node_id: numbers[member.host] for member in members}
        """By node id."""
        labels = find_domain_labels(members)
        self.domain_numbers = np.unique([labels.get(host, "") for host in hosts], return_inverse=True)[1]
        is_unlabeled = np.array([host not in labels for host in hosts], bool)
        ranks = np.arange(count, dtype=np.int32)
        distances = np.abs(ranks[:, None] - ranks)
        # On a ring, every host has equally many candidates.
        distances = np.minimum(distances, count - distances) * (is_unlabeled[:, None] & is_unlabeled)
        has_other_label = (self.domain_numbers[:, None] != self.domain_numbers) | (count == 1)
        range_size = ceil(count / RANGE_COUNT)
        self.is_apart = has_other_label | (distances >= range_size)
        """Whether no domain has both hosts."""
        self.may_keep_pair = self.is_apart if is_join else has_other_label | (distances > 0)
        """Whether two hosts may continue to share a shard. A departure moves no host into another rack."""
        min_distance = 2 * range_size - 1 if count > 2 * RANGE_COUNT else range_size
        self.may_add_pair = has_other_label | (distances >= min_distance)
        """Whether they may start to. The margin lets the ranges grow and shift before a pair has to end."""
