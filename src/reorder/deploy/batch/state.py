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
    """The job runs, and none of its nodes has joined."""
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
    is_cancelled: bool = False
    """By the controller."""
    is_cancellation_pending: bool = False
    """The scheduler has not yet confirmed that."""
    absence_time: float | None = None
    """Since when it has had no member, although it was not queued."""
    shortage_time: float | None = None
    """Since when it has had some of its nodes as members, but not all."""
    awaited_node_count: int = 0
    """Its other nodes, until they are overdue."""
    report_time: float | None = None
    """Of the last listing in which it ran or was suspended."""
    suspension_time: float = 0.0
    """Of the last listing in which it was suspended."""
    may_have_paused: bool = False
    """It has been suspended or absent since report_time."""
    log_tail: str = ""
    """Of a job that has failed."""

    def get_remaining_seconds(self, now: float) -> float:
        if self.start_time is None or self.walltime is None:
            return float("inf")
        return self.start_time + self.walltime - now

    def get_absent_seconds(self, now: float) -> float:
        """Return for how long it has run without a member."""
        return 0.0 if self.absence_time is None else now - max(self.absence_time, self.suspension_time)

    def request_cancellation(self) -> None:
        self.phase = Phase.LEAVING
        self.is_released = self.is_cancelled = self.is_cancellation_pending = True

    def revoke_cancellation(self) -> None:
        """The next status and listing correct the phase."""
        self.is_cancelled = self.is_cancellation_pending = False
        if self.phase == Phase.LEAVING:
            self.is_released = False
            self.phase = (
                Phase.SERVING if self.join_time else Phase.STARTING if self.start_time else Phase.QUEUED
            )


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
    adaptive_limits: tuple[int, int, float, float] | None = None
    """The arguments of AdaptivePolicy, after adapt."""
    has_job_joined: bool = False
    """With all of its nodes, which shows that the script works."""
    submitting_count: int = 0
    """Jobs that are being submitted."""
    new_node_count: int = 0
    """Of each of those."""
    unconfirmed_count: int = 0
    """Submissions that gave no id. After a timeout or a crash, the scheduler may have accepted the job."""
    cluster_name: str = ""
    """See Scheduler."""

    def select_jobs(self, *phases: Phase) -> list[Job]:
        return [job for job in self.jobs if job.phase in phases]

    def count_awaited_nodes(self, *phases: Phase) -> int:
        """Return the nodes that the jobs in phases, or their replacements, can still add to the members.

        An exiting job counts until its replacement is due, because its final state is not yet known.
        """
        jobs = [job for job in self.select_jobs(*phases) if not (job.is_exiting and job.is_expiring)]
        submitted_count = self.submitting_count * self.new_node_count if Phase.QUEUED in phases else 0
        partial_jobs = self.select_jobs(Phase.SERVING) if Phase.STARTING in phases else []
        joining_count = sum(job.awaited_node_count for job in partial_jobs)
        return submitted_count + joining_count + sum(job.node_count for job in jobs)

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
