"""Derives the phase of each job from the cluster's members and from the scheduler's reports."""

from collections import Counter, deque
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from math import inf

from reorder.deploy.batch.schedulers import JobReport, JobRequest, get_job_key
from reorder.deploy.batch.state import LIVE_PHASES, UNLISTED_STATE, Job, JobTable, Phase
from reorder.protocol.coordination import ClusterStatus

LISTING_DELAY = 120.0
"""Some sites answer from a cache, which lacks the newest jobs."""
FAILURE_WINDOW = 600.0
"""Failed jobs are replaced until twice the target have failed within this many seconds, or since the
last join."""
MAX_ENDED_JOB_COUNT = 100
LOG_LINE_COUNT = 15

_FORGOTTEN_REPORT = JobReport(Phase.ENDED, "ended", "the scheduler no longer lists it")


class JobTracker:
    """Changes only the table. It runs no command, and reads no clock."""

    def __init__(self, table: JobTable, request: JobRequest, rejoin_timeout: float) -> None:
        """A job that lacks some or all of its nodes for rejoin_timeout seconds is replaced."""
        self._table, self._request, self._rejoin_timeout = table, request, rejoin_timeout
        self.change_time = -inf
        """Of the last change that the scheduler may know more about."""
        self.is_listing_due = True
        self.start_delay = 0.0
        """The longest time from submission to join among the jobs that serve."""
        self.retry_time = -inf
        """No job is submitted before it, because too many have failed."""
        self._failure_times: deque[float] = deque()
        self._failure_count = 0
        """Since a job last joined."""

    def add_job(self, job_id: str, node_count: int, now: float) -> None:
        self._table.jobs.append(Job(job_id, node_count, now, walltime=self._request.walltime))
        self.change_time, self.is_listing_due = now, True

    def adopt_jobs(self, node_counts: Mapping[str, int], now: float, max_count: int | None = None) -> None:
        """Add the unknown jobs among the keys, which would otherwise reach their wall time undrained."""
        known_keys = {"", *(get_job_key(job.job_id) for job in self._table.jobs)}
        for job_id in sorted(item for item in node_counts if get_job_key(item) not in known_keys)[:max_count]:
            self._table.unconfirmed_count = max(0, self._table.unconfirmed_count - 1)
            self.add_job(job_id, node_counts[job_id], now)

    def update_members(self, status: ClusterStatus, now: float) -> None:
        table = self._table
        table.node_count = len(status.members)
        if table.unconfirmed_count and not table.submitting_count:
            self.adopt_jobs(
                Counter(entry.member.job_id for entry in status.members), now, table.unconfirmed_count
            )
        member_counts = Counter(get_job_key(entry.member.job_id) for entry in status.members)
        for job in table.select_jobs(*LIVE_PHASES, Phase.FAILING, Phase.LEAVING):
            phase, member_count = job.phase, member_counts[get_job_key(job.job_id)]
            if member_count:
                self._handle_presence(job, member_count, now)
            else:
                self._handle_absence(job, now)
            if job.phase != phase:
                self.change_time, self.is_listing_due = now, True
        serving_jobs = table.select_jobs(Phase.SERVING)
        delays = [job.join_time - job.submit_time for job in serving_jobs if job.join_time]
        self.start_delay = max(delays, default=self.start_delay)

    def _handle_presence(self, job: Job, member_count: int, now: float) -> None:
        """A job serves from its first member on, because that member holds blocks."""
        if job.phase == Phase.LEAVING and (job.absence_time is None or job.is_cancelled):
            return  # Otherwise it was drained, and the scheduler has started it again.
        if job.phase == Phase.LEAVING:
            job.is_released, job.is_expiring, job.start_time = False, True, None
        is_new = job.phase != Phase.SERVING or job.shortage_time is not None
        job.phase, job.absence_time = Phase.SERVING, None
        job.join_time, job.start_time = job.join_time or now, job.start_time or now
        if member_count >= job.node_count:
            job.shortage_time, job.awaited_node_count = None, 0
            if is_new:
                self._failure_count, self._table.has_job_joined = 0, True
            return
        job.shortage_time = job.shortage_time or now
        is_overdue = now - job.shortage_time > self._rejoin_timeout
        if is_overdue and job.awaited_node_count and not job.is_expiring:
            job.is_expiring = self._admit_replacement(now)  # Otherwise it stays until its wall time nears.
        job.awaited_node_count = 0 if is_overdue else job.node_count - member_count

    def _handle_absence(self, job: Job, now: float) -> None:
        if job.phase == Phase.QUEUED:
            return
        job.absence_time, job.shortage_time = job.absence_time or now, None
        if job.phase == Phase.SERVING:
            job.phase = Phase.FAILING
        job.may_have_paused |= job.phase == Phase.FAILING
        # The final state is unknown while the listing fails, and while the job is exiting.
        is_failing = job.phase == Phase.FAILING or (job.phase == Phase.STARTING and job.is_exiting)
        if is_failing and not job.is_expiring and now - job.absence_time > self._rejoin_timeout:
            job.is_expiring = True
            if job.join_time is None:
                self.handle_failure(now)

    def apply_listing(self, jobs: Sequence[Job], reports: Mapping[str, JobReport], now: float) -> list[Job]:
        """Return the jobs that ended unexpectedly."""
        for job in jobs:
            report = reports.get(get_job_key(job.job_id))
            is_new = job.state == UNLISTED_STATE and now - job.submit_time < LISTING_DELAY
            if report or not (is_new or job.phase in (Phase.SERVING, Phase.DRAINING)):
                self._apply_report(job, report or _FORGOTTEN_REPORT, now)
        self.drop_jobs(self._table.select_jobs(Phase.ENDED)[:-MAX_ENDED_JOB_COUNT])
        return [job for job in jobs if job.phase == Phase.ENDED and not job.is_released]

    def drop_jobs(self, jobs: Iterable[Job]) -> None:
        dropped_ids = {job.job_id for job in jobs}
        self._table.jobs = [job for job in self._table.jobs if job.job_id not in dropped_ids]

    def _apply_report(self, job: Job, report: JobReport, now: float) -> None:
        if report.state != job.state:
            self.change_time = now
        job.state, job.reason, job.is_exiting = report.state, report.reason, report.phase == Phase.LEAVING
        if report.phase == Phase.ENDED:
            self._handle_end(job, report, now)
        elif report.phase == Phase.QUEUED and job.phase in (Phase.STARTING, Phase.FAILING, Phase.LEAVING):
            self._handle_requeue(job, now)
        elif report.phase == Phase.STARTING:
            self._update_start_time(job, report, now)
        if job.phase == Phase.QUEUED and report.phase in (Phase.STARTING, Phase.LEAVING):
            job.phase, job.absence_time = Phase.STARTING, now

    def _update_start_time(self, job: Job, report: JobReport, now: float) -> None:
        """Suspended time does not count toward the limit, so it postpones start_time.

        PBS and cached listings report an elapsed time that is too short, so nothing else may postpone it.
        """
        start_time = now - (report.elapsed_seconds or 0)
        if job.start_time is not None:
            has_paused = job.may_have_paused or report.is_suspended
            pause_seconds = now - (job.report_time or job.start_time) if has_paused else 0.0
            start_time = min(start_time, job.start_time + max(0.0, pause_seconds))
        job.start_time, job.report_time, job.walltime = start_time, now, report.walltime
        job.may_have_paused = report.is_suspended
        if report.is_suspended:
            job.suspension_time = now

    def _handle_requeue(self, job: Job, now: float) -> None:
        if job.is_cancelled:
            return
        is_obsolete = job.is_expiring or job.is_released
        job.phase, job.submit_time = Phase.QUEUED, now
        job.start_time = job.join_time = job.absence_time = job.report_time = None
        if is_obsolete:
            job.request_cancellation()

    def _handle_end(self, job: Job, report: JobReport, now: float) -> None:
        """A job is not replaced if a user has cancelled it, or if the script has never worked."""
        was_counted = job.phase in (*LIVE_PHASES, Phase.FAILING) and not job.is_expiring
        job.is_released |= job.phase == Phase.DRAINING and not report.has_failed
        job.phase, job.absence_time = Phase.ENDED, None
        if job.is_released:
            return
        if report.has_failed or job.join_time is None:
            with suppress(OSError):
                path = self._request.log_directory / f"reorder-{get_job_key(job.job_id)}.out"
                job.log_tail = "\n".join(path.read_text(errors="replace").splitlines()[-LOG_LINE_COUNT:])
        if was_counted and report.has_failed:
            self.handle_failure(now)
        elif was_counted:
            self._lower_target()

    def handle_failure(self, now: float) -> None:
        """After too many failures, give up on the job, unless a serving job needs it as its replacement."""
        if self._admit_replacement(now):
            return
        if self._table.target_job_count > len(self._table.select_jobs(Phase.SERVING)):
            self._lower_target()
        else:
            self.retry_time = now + self._rejoin_timeout

    def _admit_replacement(self, now: float) -> bool:
        """Count a failed job, and return whether another one may succeed."""
        self._failure_count += 1
        self._failure_times.append(now)
        while self._failure_times[0] < now - FAILURE_WINDOW:
            self._failure_times.popleft()
        failure_count = max(len(self._failure_times), self._failure_count)
        return self._table.has_job_joined and failure_count <= 2 * self._table.target_job_count

    def reset_failures(self) -> None:
        self._failure_times.clear()
        self._failure_count, self.retry_time = 0, -inf

    def _lower_target(self) -> None:
        self._table.target_job_count = max(0, self._table.target_job_count - 1)
        self._table.adaptive_limits = None
