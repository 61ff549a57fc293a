"""When the last checkpoint before the wall time has to start."""

import os
import time
from collections.abc import Sequence
from math import inf

from reorder.deploy.batch import policy
from reorder.deploy.batch.allocation import read_end_time
from reorder.deploy.batch.schedulers import get_job_key
from reorder.deploy.batch.state import JobTable, Phase, read_job_table
from reorder.protocol.cluster import Member, View

DEADLINE_MARGIN = 10.0
"""Seconds, for clock skew and for the start of a node, which does not know when its job began."""
ASSUMED_BYTES_PER_SECOND = 50e6
"""Per node, for the bytes beyond those of a measured checkpoint."""


def find_write_deadline(
    members: Sequence[Member], replica_count: int, address: str | os.PathLike[str]
) -> float:
    """Return the Unix time by which the published names must be written: any member may have an only copy.

    It is inf without a wall time, and -inf if it is unknown. A time in the past also calls for a write.
    """
    table = read_job_table(address)
    deadline = min(_list_end_times(members, table, address), default=-inf if table else inf)
    if table and len(jobs := table.select_jobs(Phase.SERVING)) <= replica_count:
        # The controller may cancel a job at its margin, after which no task can write a checkpoint.
        margin = max((policy.compute_drain_margin(job, table.bytes_per_job) for job in jobs), default=0.0)
        deadline -= margin
    return deadline


def find_cancellation_deadline(view: View, address: str | os.PathLike[str]) -> float:
    """Return the Unix time at which commits stop, or the last complete copy of a shard ends.

    It is inf if that time has passed or is unknown, because the jobs may then run for any time.
    """
    end_times = _list_end_times(view.members, read_job_table(address), address)
    deadline = min(sorted(end_times)[-view.replica_count :], default=inf)
    for shard in view.shards:
        if times := sorted(end_times[index] for index in (*shard.holders, *shard.former_holders)):
            # A holder that has replaced another may lack the blocks, and its job may be the last to end.
            new_count = min(len(shard.holders), len(shard.former_holders) + len(shard.absent_hosts))
            deadline = min(deadline, times[max(0, len(times) - 1 - new_count)])
    return deadline if deadline > time.time() else inf


def _list_end_times(
    members: Sequence[Member], table: JobTable | None, address: str | os.PathLike[str]
) -> list[float]:
    """Return the end time of each member's job, by the scheduler or else by the node's estimate."""
    end_times: dict[str, float] = {}
    for member in members:
        key = get_job_key(member.job_id)
        end_times[key] = min(end_times.get(key, inf), member.job_end_time or inf)
    if table:
        jobs = [job for job in table.jobs if job.start_time is not None]
        end_times |= {get_job_key(job.job_id): job.get_remaining_seconds(0.0) for job in jobs}
    elif (end_time := read_end_time(address)) is not None:
        end_times |= {key: end_time for key in end_times if key}
    return [end_times[get_job_key(member.job_id)] for member in members]


def estimate_lead(
    nbytes: int, node_count: int, measured_bytes: int = 0, measured_seconds: float = 0
) -> float:
    """Return the seconds before the deadline at which a checkpoint of nbytes must start."""
    extra_seconds = max(0, nbytes - measured_bytes) / (ASSUMED_BYTES_PER_SECOND * max(1, node_count))
    return DEADLINE_MARGIN + 2 * (measured_seconds + extra_seconds)
