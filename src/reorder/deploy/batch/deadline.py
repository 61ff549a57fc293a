"""When the last checkpoint before the wall time has to start."""

from collections.abc import Sequence
from math import inf

from reorder.deploy.batch import policy
from reorder.deploy.batch.schedulers import get_job_key
from reorder.deploy.batch.state import JobTable, Phase
from reorder.protocol.cluster import Member

DEADLINE_MARGIN = 10.0
"""Seconds, for clock skew and for the start of a node, which does not know when its job began."""
ASSUMED_BYTES_PER_SECOND = 50e6
"""Per node, for the bytes beyond those of a measured checkpoint."""
MAX_OVERTIME = 120.0
"""A cluster that runs for this many seconds beyond its deadline has had its wall time extended."""


def find_deadline(members: Sequence[Member], replica_count: int, table: JobTable | None) -> float:
    """Return the Unix time from which the wall time prevents a commit, unless further jobs join."""
    job_end_times: dict[str, float] = {}
    for member in members:
        key = get_job_key(member.job_id)
        job_end_times[key] = min(job_end_times.get(key, inf), member.job_end_time or inf)
    jobs = table.select_jobs(Phase.SERVING) if table else []
    job_end_times |= {get_job_key(job.job_id): job.get_remaining_seconds(0.0) for job in jobs}
    end_times = sorted((job_end_times[get_job_key(member.job_id)] for member in members), reverse=True)
    deadline = min(end_times[:replica_count], default=inf)
    if table and len(jobs) == replica_count > 1 and policy.can_cancellation_help(table):
        # The controller cancels a job at its margin, which stops commits.
        deadline -= max(policy.compute_drain_margin(job, table.bytes_per_job) for job in jobs)
    return min([deadline, *(job.get_remaining_seconds(0.0) for job in jobs if job.is_undrainable)])


def estimate_lead(
    nbytes: int, node_count: int, measured_bytes: int = 0, measured_seconds: float = 0
) -> float:
    """Return the seconds before the deadline at which a checkpoint of nbytes must start."""
    extra_seconds = max(0, nbytes - measured_bytes) / (ASSUMED_BYTES_PER_SECOND * max(1, node_count))
    return DEADLINE_MARGIN + 2 * (measured_seconds + extra_seconds)
