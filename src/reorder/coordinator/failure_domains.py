"""Which hosts may fail together, and therefore must not have all the copies of a shard."""

import re
from collections import Counter, defaultdict
from collections.abc import Collection, Container, Iterable, Sequence
from itertools import combinations
from math import ceil

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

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


def separate_jobs(members: Sequence[Member]) -> Sequence[Member]:
    """Return members with their jobs as hosts if they share one host, because jobs still end separately."""
    if len({member.host for member in members}) == 1:
        return [replace(member, host=member.job_id) for member in members]
    return members


def _find_shared_jobs(members: Sequence[Member], numbers: dict[str, int]) -> NDArray[np.bool_]:
    """Return, by the numbers of two hosts, whether a job of at most MAX_DOMAIN_SHARE runs on both."""
    job_hosts: defaultdict[str, set[int]] = defaultdict(set)
    sizes: Counter[str] = Counter()
    for member in members:
        job_hosts[member.job_id].add(numbers[member.host])
        sizes[member.job_id] += max(1, member.memory_bytes + member.disk_bytes)
    shares_job, max_size = np.zeros((len(numbers), len(numbers)), bool), MAX_DOMAIN_SHARE * sizes.total()
    for job_id, hosts in job_hosts.items():
        if job_id and len(hosts) > 1 and sizes[job_id] <= max_size:
            shares_job[np.ix_(list(hosts), list(hosts))] = True
    return shares_job


class HostTopology:
    """The hosts that hold shards, numbered in the order of their names. The matrices are symmetric.

    The members of draining_ids hold no shard for a while. They still count towards the sizes of the domains.
    """

    def __init__(
        self, members: Sequence[Member], is_join: bool = False, draining_ids: Container[str] = ()
    ) -> None:
        members = separate_jobs(members)
        hosts = sorted({member.host for member in members}, key=lambda host: (split_digits(host), host))
        count, numbers = len(hosts), {host: number for number, host in enumerate(hosts)}
        holders = [member for member in members if member.node_id not in draining_ids]
        ranks = np.array(sorted({numbers[member.host] for member in holders}), np.int32)
        holder_numbers = {hosts[rank]: number for number, rank in enumerate(ranks)}
        self.host_count = len(ranks)
        self.host_numbers = {member.node_id: holder_numbers[member.host] for member in holders}
        """By node id."""
        self._draining_host_count = count - len(ranks)
        labels = find_domain_labels(members)
        host_labels = [labels.get(host, "") for host in holder_numbers]
        self.domain_numbers = np.unique(host_labels, return_inverse=True)[1]
        is_unlabeled = np.array([not label for label in host_labels], bool)
        distances = np.abs(ranks[:, None] - ranks)
        # On a ring, every host has equally many candidates.
        distances = np.minimum(distances, count - distances) * (is_unlabeled[:, None] & is_unlabeled)
        has_other_label = (self.domain_numbers[:, None] != self.domain_numbers) | (count == 1)
        range_size = ceil(count / RANGE_COUNT)
        is_apart = has_other_label | (distances >= range_size)
        # A job also counts on hosts with another label, unless that leaves a host without any partner.
        has_other_job = ~_find_shared_jobs(members, numbers)[np.ix_(ranks, ranks)]
        lacks_partner = ~(is_apart & has_other_job).any(0)
        has_other_job |= lacks_partner[:, None] | lacks_partner
        self.is_apart = is_apart & has_other_job
        """Whether no domain has both hosts."""
        self.may_keep_pair = self.is_apart if is_join else (has_other_label | (distances > 0)) & has_other_job
        """Whether two hosts may continue to share a shard. A departure moves no host into another rack."""
        min_distance = 2 * range_size - 1 if count > 2 * RANGE_COUNT else range_size
        self.may_add_pair = (has_other_label | (distances >= min_distance)) & has_other_job
        """Whether they may start to. The margin lets the ranges grow and shift before a pair has to end."""

    def can_separate_copies(self, replica_count: int) -> bool:
        """Return whether the holders can spread the copies of each shard as widely as all members could."""
        if replica_count == 1 or not self._draining_host_count:
            return True
        return self.host_count >= replica_count and bool(self.is_apart.any(0).all())

    def are_copies_separated(self, node_ids: Sequence[str], previous_ids: Collection[str] = ()) -> bool:
        """The invariant of every shard, whose holders are node_ids and were previous_ids."""
        hosts = [self.host_numbers[node_id] for node_id in node_ids]
        if len(set(hosts)) < min(len(hosts), self.host_count):
            return False
        may_pair = self.may_keep_pair if set(node_ids) == set(previous_ids) else self.is_apart
        return len(hosts) == 1 or any(may_pair[pair] for pair in combinations(hosts, 2))


def can_move_shards(members: Iterable[Member], node_ids: Container[str], replica_count: int) -> bool:
    """Return whether the other members can take the shards of node_ids without exposing any copy."""
    members = list(members)
    if sum(member.node_id not in node_ids for member in members) < replica_count:
        return False
    return HostTopology(members, draining_ids=node_ids).can_separate_copies(replica_count)


def find_exposed_labels(members: Iterable[Member], holder_lists: Iterable[Sequence[str]]) -> list[str]:
    """Return the failure_domain labels that have all holders of some shard."""
    labels = {member.node_id: member.failure_domain for member in members}
    if not any(labels.values()):
        return []
    label_sets = {frozenset(map(labels.__getitem__, holders)) for holders in holder_lists}
    return sorted(label for label_set in label_sets if len(label_set) == 1 for label in label_set if label)
