"""The table of jobs, which the controller keeps in a file beside the connection file."""

import os
import time
from collections import defaultdict
from collections.abc import Iterable
from enum import Enum
from pathlib import Path

import msgspec
from msgspec import Struct, field

TABLE_FILE_NAME = "jobs.json"
UNLISTED_STATE = "submitted"
_MAX_LISTED_IDS = 4


class Phase(Enum):
    QUEUED = "queued"
    STARTING = "starting"
    """The job runs, and its nodes have not all joined."""
    SERVING = "serving"
    DRAINING = "draining"
    LEAVING = "leaving"
    """The controller has drained or cancelled the job."""
    FAILING = "failing"
    """Its nodes are no longer members, and the scheduler has not yet said why."""
    ENDED = "ended"


LIVE_PHASES = (Phase.QUEUED, Phase.STARTING, Phase.SERVING)


class Job(Struct):
    """Times are Unix times of the controller's host."""

    job_id: str
    node_count: int
    submit_time: float
    phase: Phase = Phase.QUEUED
    state: str = UNLISTED_STATE
    reason: str = ""
    """state and reason are the scheduler's own words."""
    start_time: float | None = None
    walltime: float | None = None
    """In seconds. None if it is unlimited or not yet known."""
    join_time: float | None = None
    is_expiring: bool = False
    """A replacement is due. This is never reset, so that no replacement is cancelled and submitted again."""
    is_exiting: bool = False
    """The scheduler is ending the job, which can take minutes."""
    is_released: bool = False
    """The controller has ended the job on purpose."""
    is_undrainable: bool = False
    """Its wall time is near, and the other jobs cannot take its data."""
    log_tail: str = ""
    """Of a job that has failed."""

    def get_remaining_seconds(self, now: float) -> float:
        if self.start_time is None or self.walltime is None:
            return float("inf")
        return self.start_time + self.walltime - now


class JobTable(Struct):
    jobs: list[Job] = field(default_factory=list)
    """In order of submission. Ended jobs are dropped after a while."""
    target_job_count: int = 0
    node_count: int = 0
    """Members of the cluster."""
    replica_count: int = 0
    """The status has it only from the first epoch."""
    scheduler_error: str = ""
    """Of the last command, if it has failed."""
    bytes_per_job: float = 0.0

    def select_jobs(self, *phases: Phase) -> list[Job]:
        return [job for job in self.jobs if job.phase in phases]

    def count_awaited_nodes(self, *phases: Phase) -> int:
        """Return the nodes that the jobs in phases can still add to the members."""
        return sum(job.node_count for job in self.select_jobs(*phases) if not job.is_exiting)

    def describe_absent_jobs(self) -> str:
        """Say why jobs have no nodes in the cluster: those that wait, and those that ended unexpectedly."""
        jobs = [job for job in self.jobs if not job.is_released]
        absent_jobs = [job for job in jobs if job.phase not in (Phase.SERVING, Phase.DRAINING)]
        text = "; ".join(filter(None, [describe_jobs(absent_jobs), self.scheduler_error]))
        ended_jobs = [job for job in jobs if job.phase in (Phase.FAILING, Phase.ENDED)]
        if ended_jobs and ended_jobs[-1].log_tail:
            text += f". The output of job {ended_jobs[-1].job_id} ends:\n{ended_jobs[-1].log_tail}"
        return text or "no job is queued"


def describe_jobs(jobs: Iterable[Job]) -> str:
    """Return text such as "jobs 7, 8: PENDING (Priority); job 5: TIMEOUT"."""
    ids_by_status = defaultdict(list)
    for job in jobs:
        ids_by_status[job.state + (f" ({job.reason})" if job.reason else "")].append(job.job_id)
    parts = []
    for status, ids in ids_by_status.items():
        remainder = f" and {len(ids) - _MAX_LISTED_IDS} more" if len(ids) > _MAX_LISTED_IDS else ""
        parts.append(f"job{'s' * (len(ids) > 1)} {', '.join(ids[:_MAX_LISTED_IDS])}{remainder}: {status}")
    return "; ".join(parts)


def format_duration(seconds: float) -> str:
    """Return hours:minutes:seconds, which Slurm and PBS both accept."""
    hours, remainder = divmod(round(seconds), 3600)
    return f"{hours:02}:{time.strftime('%M:%S', time.gmtime(remainder))}"


def write_job_table(directory: Path, data: bytes) -> None:
    temporary_path = directory / f"{TABLE_FILE_NAME}.new"
    temporary_path.write_bytes(data)
    temporary_path.replace(directory / TABLE_FILE_NAME)


def read_job_table(connection_file: str | os.PathLike[str]) -> JobTable | None:
    """Return None unless connection_file belongs to a running BatchCluster."""
    try:
        data = Path(connection_file).resolve().with_name(TABLE_FILE_NAME).read_bytes()
        return msgspec.json.decode(data, type=JobTable)
    except (OSError, msgspec.DecodeError):  # Another program's file may have that name.
        return None
