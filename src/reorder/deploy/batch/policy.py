"""When jobs are replaced and drained, and how many an adaptive cluster needs. Nothing here does I/O."""

import re
from collections.abc import Collection, Sequence
from dataclasses import dataclass, field
from math import ceil, inf

from reorder.coordinator.holder_selection import compute_quotas
from reorder.deploy.batch.schedulers import get_job_key
from reorder.deploy.batch.state import Job, JobTable, Phase
from reorder.driver.core.limits import USABLE_STORAGE_FRACTION
from reorder.notebook.markup import format_bytes
from reorder.protocol.cluster import View
from reorder.protocol.coordination import ClusterStatus, MemberStatus

DRAIN_BYTES_PER_SECOND = 50e6
"""Per job. Half of what a link of 1 Gbit/s carries."""
BASE_DRAIN_SECONDS = 300.0
BUSY_FRACTION = 0.6
"""Of the executors, on average over an interval. Above it, an adaptive cluster doubles."""
MAX_MEMORY_FRACTION = 0.8
TARGET_MEMORY_FRACTION = 0.5
"""An adaptive cluster grows when its data exceeds the maximum, and shrinks no further than the target."""

_CAPACITY_REASON = re.compile("[Ll]imit|[Rr]esource|Max|Grp|Not enough free nodes")
_PERMANENT_REASON = re.compile("TimeLimit|Wall|PerJob|(?<!Run)Minutes")
"""Slurm's limits on a single job or on the total usage, which the end of another job does not lift."""


def select_members(status: ClusterStatus, jobs: Collection[Job]) -> list[MemberStatus]:
    keys = {get_job_key(job.job_id) for job in jobs}
    return [entry for entry in status.members if get_job_key(entry.member.job_id) in keys]


def select_other_members(status: ClusterStatus, jobs: Collection[Job]) -> list[MemberStatus]:
    keys = {get_job_key(job.job_id) for job in jobs}
    return [entry for entry in status.members if get_job_key(entry.member.job_id) not in keys]


def are_copies_complete(status: ClusterStatus) -> bool:
    """Return whether each committed block is on all holders of its shard, and so on replica_count members."""
    return not (status.version_count and status.repairing_shard_count)


def has_holders_without(view: View, status: ClusterStatus, jobs: Collection[Job]) -> bool:
    """Return whether each shard has a holder that is outside of jobs, and is not stopping."""
    node_ids = {entry.member.node_id for entry in select_other_members(status, jobs) if not entry.is_draining}
    return all(
        any(view.members[index].node_id in node_ids for index in shard.holders) for shard in view.shards
    )


def count_stored_bytes(status: ClusterStatus) -> int:
    """Of all copies. The catalog counts shared blocks twice, and the nodes' metrics include caches."""
    names = ("memory_used_bytes", "disk_used_bytes")
    used_bytes = sum(entry.metrics.get(name, 0) for entry in status.members for name in names)
    return int(min(status.catalog_bytes * status.replica_count, used_bytes))


def find_drain_obstacle(status: ClusterStatus, jobs: Collection[Job]) -> str | None:
    """Return why the other members cannot take over from the nodes of jobs."""
    members = [entry.member for entry in select_other_members(status, jobs)]
    if not members and not (status.version_count or status.binding_count):
        return None
    if not members:
        return f"the cluster still has arrays of {format_bytes(status.catalog_bytes)}; close() discards them"
    if len(members) < status.replica_count:
        return f"{len(members)} node(s) would remain, and a commit needs replicas={status.replica_count}"
    # A host holds at most one copy, so a large one cannot be filled.
    quotas = compute_quotas(members, 1, status.replica_count)
    sizes = [
        (item.memory_bytes + item.disk_bytes) / quota for item, quota in zip(members, quotas, strict=True)
    ]
    capacity = int(USABLE_STORAGE_FRACTION * status.replica_count * min(sizes))
    if (stored_bytes := count_stored_bytes(status)) > capacity:
        return (
            f"the arrays and their copies take {format_bytes(stored_bytes)}, and the remaining "
            f"{len(members)} nodes hold {format_bytes(capacity)}; drop arrays first"
        )
    return None


def compute_drain_margin(job: Job, bytes_per_job: float) -> float:
    """Return the seconds before its end at which job drains, even if its replacement has not started."""
    walltime = job.walltime or 0.0
    seconds = max(min(walltime / 6, BASE_DRAIN_SECONDS), bytes_per_job / DRAIN_BYTES_PER_SECOND)
    return min(seconds, walltime / 3)


def compute_replacement_lead(job: Job, bytes_per_job: float, start_delay: float) -> float:
    """Return the seconds before its end at which a replacement is submitted.

    A job leaves as soon as its replacement has joined, so a long lead does not add to the allocation used.
    """
    walltime = job.walltime or 0.0
    return min(compute_drain_margin(job, bytes_per_job) + max(walltime / 6, 2 * start_delay), walltime / 2)


def select_expiring_jobs(table: JobTable, bytes_per_job: float, start_delay: float, now: float) -> list[Job]:
    """Return the jobs to replace now. Those that are due soon after them come along, which saves epochs."""
    jobs = [job for job in table.select_jobs(Phase.SERVING) if not job.is_expiring]
    delays = [
        job.get_remaining_seconds(now) - compute_replacement_lead(job, bytes_per_job, start_delay)
        for job in jobs
    ]
    if min(delays, default=inf) > 0:
        return []
    return [job for job, delay in zip(jobs, delays, strict=True) if delay <= (job.walltime or 0.0) / 8]


def select_surplus_jobs(table: JobTable, now: float) -> list[Job]:
    """Return the serving jobs beyond the target. Those that are being replaced leave, then the oldest."""
    jobs = table.select_jobs(Phase.SERVING)
    jobs.sort(key=lambda job: (not job.is_expiring, job.get_remaining_seconds(now)))
    return jobs[: max(0, len(jobs) - table.target_job_count)]


def select_overdue_jobs(table: JobTable, now: float) -> list[Job]:
    """Return the serving jobs that are within their margin, in the order in which they end."""
    jobs = sorted(table.select_jobs(Phase.SERVING), key=lambda job: job.get_remaining_seconds(now))
    return [
        job for job in jobs if job.get_remaining_seconds(now) < compute_drain_margin(job, table.bytes_per_job)
    ]


def select_overdue_drain(table: JobTable, status: ClusterStatus, overdue_jobs: Sequence[Job]) -> list[Job]:
    """Return the jobs to drain before their replacements run, which may be waiting for their resources.

    If the other jobs cannot take the data, half of overdue_jobs leave first, or as many as the rest can hold.
    That waits for a running drain, whose end frees resources too.
    """
    serving_count = len(table.select_jobs(Phase.SERVING))
    min_remaining_count = min(status.replica_count, table.target_job_count)
    leaving_jobs = table.select_jobs(Phase.DRAINING, Phase.LEAVING)
    partial_counts = () if table.select_jobs(Phase.DRAINING) else range(ceil(len(overdue_jobs) / 2), 0, -1)
    for count in (len(overdue_jobs), *partial_counts):
        jobs = list(overdue_jobs[:count])
        has_enough_jobs = serving_count - count >= min_remaining_count
        if has_enough_jobs and find_drain_obstacle(status, [*jobs, *leaving_jobs]) is None:
            return jobs
    return []


def can_cancellation_help(table: JobTable) -> bool:
    """Return whether the replacements may be waiting for the cluster's own jobs to end.

    That is not so for a reason such as Priority, and a cluster that lacks a copy cannot write its results.
    """
    reasons = [table.scheduler_error, *(job.reason for job in table.select_jobs(Phase.QUEUED))]
    return any(_CAPACITY_REASON.search(text) and not _PERMANENT_REASON.search(text) for text in reasons)


@dataclass
class AdaptivePolicy:
    """Each join or drain starts an epoch, so the size changes at most once per interval, in large steps."""

    min_job_count: int
    max_job_count: int
    interval: float
    idle_timeout: float
    _busy_fractions: list[float] = field(default_factory=list)
    _interval_end: float = -inf
    _activity_time: float | None = None
    _cut_number: int = 0

    def choose_job_count(self, table: JobTable, status: ClusterStatus, start_delay: float, now: float) -> int:
        """Call this for each new status. start_delay is the time that a new job takes to join."""
        count = table.target_job_count
        executor_count = sum(entry.member.executor_count for entry in status.members)
        running_count = sum(entry.metrics.get("running_tasks", 0) for entry in status.members)
        self._busy_fractions.append(running_count / max(1, executor_count))
        if running_count or status.cut_number != self._cut_number or self._activity_time is None:
            self._activity_time, self._cut_number = now, status.cut_number
        if now < self._interval_end or not (serving_count := len(table.select_jobs(Phase.SERVING))):
            return count
        fractions, self._busy_fractions, self._interval_end = self._busy_fractions, [], now + self.interval
        memory_per_job = sum(entry.member.memory_bytes for entry in status.members) / serving_count
        data_job_count = count_stored_bytes(status) / max(1, memory_per_job)
        memory_bound = ceil(data_job_count / TARGET_MEMORY_FRACTION)
        # Jobs are kept for at least as long as it would take to get them back.
        if now - self._activity_time > max(self.idle_timeout, 2 * start_delay):
            count = min(count, memory_bound)
        elif serving_count >= count and len(fractions) > 1:
            if sum(fractions) / len(fractions) > BUSY_FRACTION:
                count *= 2
            if data_job_count > MAX_MEMORY_FRACTION * serving_count:
                count = max(count, memory_bound)
        return max(self.min_job_count, min(count, self.max_job_count))
