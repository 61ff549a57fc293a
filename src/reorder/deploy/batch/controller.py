"""Keeps the jobs of a cluster at their target: submits, replaces, drains and cancels them."""

import logging
import time
from collections import Counter, deque
from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import suppress
from math import ceil, inf
from pathlib import Path
from traceback import format_exc

import msgspec

from reorder.coordinator.admin import drain_nodes, get_status
from reorder.deploy.batch import policy
from reorder.deploy.batch.job_script import JobTemplate
from reorder.deploy.batch.schedulers import JobReport, get_job_key
from reorder.deploy.batch.state import (
    LIVE_PHASES,
    UNLISTED_STATE,
    Job,
    JobTable,
    Phase,
    describe_jobs,
    write_job_table,
)
from reorder.errors import ClusterError
from reorder.transport.credentials import ConnectionInfo

logger = logging.getLogger(__name__)

MIN_LIST_INTERVAL = 1.0
MAX_LIST_INTERVAL = 30.0
"""The scheduler serves the whole site, so the interval grows with the time since the last change."""
LISTING_WAIT_SECONDS = 1.0
"""A slower listing continues in the background, so that it delays no replacement or drain."""
LISTING_DELAY = 120.0
"""Some sites answer from a cache, which lacks the newest jobs."""
RETRY_SECONDS = 30.0
"""After a rejected submission or a failed drain. At most a twelfth of the wall time."""
JOIN_TIMEOUT = 600.0
"""A job that has had no member for this long while it ran is cancelled."""
DRAIN_TIMEOUT = 3600.0
METRICS_DELAY = 1.0
"""The greatest age of a node's metrics in the status."""
REJOIN_TIMEOUT = 60.0
"""A job of which a node was evicted is replaced after this long, although it still runs."""
CATALOG_DELAY = 3.0
"""Seconds for which a refused scale waits for dropped arrays to leave the catalog."""
FAILURE_WINDOW = 600.0
"""Failed jobs are replaced until twice the target have failed within this many seconds, or since the
last join."""
MAX_ENDED_JOB_COUNT = 100
LOG_LINE_COUNT = 15

_FORGOTTEN_REPORT = JobReport(Phase.ENDED, "ended", "the scheduler no longer lists it")


class JobController:
    def __init__(
        self, template: JobTemplate, connection: ConnectionInfo, directory: Path, replica_count: int
    ) -> None:
        self._template = template
        self._scheduler = template.scheduler
        self._connection = connection
        self._directory = directory
        self._table = JobTable(replica_count=replica_count)
        self._written_table = b""
        self._status = get_status(connection, timeout=60.0)
        self._adaptive_policy: policy.AdaptivePolicy | None = None
        self._executor = ThreadPoolExecutor(2)
        self._listing: tuple[list[Job], Future[dict[str, JobReport]]] | None = None
        self._drain: Future[None] | None = None
        self._drain_error: str | None = None
        self._change_time = self._list_time = -inf
        self._next_submission_time = self._next_drain_time = -inf
        self._retry_seconds = min(RETRY_SECONDS, template.request.walltime / 12)
        self._start_delay = 0.0
        """The longest time from submission to join among the jobs that serve."""
        self._has_job_joined = False
        self._surplus_time = inf
        self._failure_times: deque[float] = deque()
        self._failure_count = 0
        """Since a job last joined."""
        self._unconfirmed_count = 0
        """Submissions that failed. After a timeout, the scheduler may have accepted the job."""
        self._shortage_times: dict[str, float] = {}
        """By job id, since when a serving job has lacked some of its nodes."""
        self._absence_times: dict[str, float] = {}
        """By job id, since when a running job has had no member."""
        self._reported_warnings: set[str] = set()
        self._write_table()

    # Requests of BatchCluster

    def scale_jobs(self, job_count: int) -> None:
        """Raise ClusterError if the scheduler rejects a job, or the data prevents a smaller cluster."""
        self._set_target(job_count)
        self._adaptive_policy = None

    def adapt_jobs(self, min_count: int, max_count: int, interval: float, idle_timeout: float) -> None:
        min_count = max(min_count, min(self._table.replica_count, max_count))
        self._set_target(max(min_count, min(self._table.target_job_count, max_count)))
        self._adaptive_policy = policy.AdaptivePolicy(min_count, max_count, interval, idle_timeout)

    def has_drained_surplus(self) -> bool:
        """Raise ClusterError if a drain has failed since the last change of the target."""
        table = self._table
        if self._drain_error is not None:
            error, self._drain_error = self._drain_error, None
            table.target_job_count = sum(not job.is_expiring for job in table.select_jobs(*LIVE_PHASES))
            table.target_job_count = max(table.target_job_count, len(table.select_jobs(Phase.SERVING)))
            self._write_table()
            raise ClusterError(f"the cluster keeps jobs={table.target_job_count}: {error}")
        return len(table.select_jobs(Phase.SERVING, Phase.DRAINING)) <= table.target_job_count

    def close(self) -> None:
        if job_ids := [job.job_id for job in self._table.jobs if job.phase != Phase.ENDED]:
            try:
                self._scheduler.cancel_jobs(job_ids)
            except ClusterError as error:
                logger.warning("Jobs %s stop by themselves, because %s", ", ".join(job_ids), error)

    def _set_target(self, job_count: int) -> None:
        table, deadline = self._table, time.monotonic() + CATALOG_DELAY
        if job_count < len(table.select_jobs(Phase.SERVING)):
            time.sleep(METRICS_DELAY)
        while True:
            self._update_members()
            surplus = policy.select_surplus_jobs(JobTable(table.jobs, job_count), time.time())
            leaving_jobs = [*surplus, *table.select_jobs(Phase.DRAINING, Phase.LEAVING)]
            obstacle = policy.find_drain_obstacle(self._status, leaving_jobs) if surplus else None
            if obstacle is None:
                break
            if time.monotonic() > deadline:
                raise ClusterError(f"cannot scale down to jobs={job_count}: {obstacle}")
            time.sleep(0.25)
        table.jobs = [job for job in table.jobs if job.phase != Phase.ENDED]
        table.target_job_count, table.scheduler_error = job_count, ""
        self._drain_error, self._next_drain_time = None, -inf
        self._failure_times.clear()
        self._failure_count = 0
        try:
            self._match_target()
        except ClusterError as error:
            table.target_job_count = len(table.select_jobs(*LIVE_PHASES))
            raise ClusterError(f"{error}\nThe cluster has jobs={table.target_job_count}.") from None
        finally:
            self._write_table()

    # The periodic step

    def advance(self) -> None:
        """The jobs have the only copies of the arrays, so an unexpected error must not end them."""
        try:
            self._run_step()
        except Exception as error:
            self._warn_once(f"Internal error in the controller of the jobs: {error!r}", f"\n{format_exc()}")

    def _run_step(self) -> None:
        table = self._table
        self._finish_drain()
        try:
            self._update_members()
        except ClusterError:
            return  # An election is in progress. The caller notices if the coordinators have exited.
        now = time.time()
        self._start_listing(now)
        now = time.time()
        self._finish_listing(now)
        if self._adaptive_policy is not None:
            count = self._adaptive_policy.choose_job_count(table, self._status, self._start_delay, now)
            table.target_job_count = count
        bytes_per_job = policy.count_stored_bytes(self._status) / max(1, table.target_job_count)
        table.bytes_per_job = bytes_per_job
        for job in policy.select_expiring_jobs(table, bytes_per_job, self._start_delay, now):
            job.is_expiring = True
        if now >= self._next_submission_time:
            try:
                self._match_target()
            except ClusterError as error:
                self._next_submission_time = time.time() + self._retry_seconds
                self._report_scheduler_error(error)
        if self._drain is None and now >= self._next_drain_time:
            self._drain_due_jobs(bytes_per_job, now)
        self._write_table()

    @property
    def _max_interval(self) -> float:
        return max(MIN_LIST_INTERVAL, min(MAX_LIST_INTERVAL, self._retry_seconds))

    @property
    def _rejoin_timeout(self) -> float:
        return min(REJOIN_TIMEOUT, 2 * self._retry_seconds)

    def _adopt_unconfirmed_jobs(self, member_counts: Counter[str], now: float) -> None:
        """A job that the table lacks would reach its wall time without a drain."""
        table = self._table
        known_keys = {"", *(get_job_key(job.job_id) for job in table.jobs)}
        for key in sorted(member_counts.keys() - known_keys)[: self._unconfirmed_count]:
            self._unconfirmed_count -= 1
            table.jobs.append(Job(key, member_counts[key], now, walltime=self._template.request.walltime))

    def _update_members(self) -> None:
        self._status = status = get_status(self._connection, timeout=5.0)
        self._table.node_count, now = len(status.members), time.time()
        keys = [get_job_key(entry.member.job_id) for entry in status.members]
        member_counts = Counter(keys)
        self._adopt_unconfirmed_jobs(member_counts, now)
        shortage_times, self._shortage_times = self._shortage_times, {}
        for job in self._table.select_jobs(*LIVE_PHASES, Phase.FAILING):
            member_count = member_counts[get_job_key(job.job_id)]
            if job.phase == Phase.SERVING and 0 < member_count < job.node_count:
                self._shortage_times[job.job_id] = shortage_times.get(job.job_id, now)
                job.is_expiring |= now - self._shortage_times[job.job_id] > self._rejoin_timeout
            if job.phase == Phase.SERVING and not member_count:
                job.phase, self._absence_times[job.job_id] = Phase.FAILING, now
            elif job.phase != Phase.SERVING and member_count >= job.node_count:
                self._failure_count = 0
                job.phase, job.join_time = Phase.SERVING, job.join_time or now
                job.start_time, self._has_job_joined = job.start_time or now, True
                self._absence_times.pop(job.job_id, None)
            else:
                continue
            self._change_time, self._list_time = now, -inf
        serving_jobs = self._table.select_jobs(Phase.SERVING)
        delays = [job.join_time - job.submit_time for job in serving_jobs if job.join_time]
        self._start_delay = max(delays, default=self._start_delay)

    def _start_listing(self, now: float) -> None:
        interval = min(max((now - self._change_time) / 4, MIN_LIST_INTERVAL), self._max_interval)
        jobs = [job for job in self._table.jobs if job.phase != Phase.ENDED]
        if jobs and self._listing is None and now - self._list_time >= interval:
            future = self._executor.submit(self._scheduler.list_jobs, [job.job_id for job in jobs])
            self._listing = jobs, future
            wait([future], LISTING_WAIT_SECONDS)

    def _finish_listing(self, now: float) -> None:
        if self._listing is None or not self._listing[1].done():
            return
        (jobs, future), self._listing = self._listing, None
        table, self._list_time = self._table, now
        try:
            reports = future.result()
        except ClusterError as error:
            self._report_scheduler_error(error)
            return
        if now >= self._next_submission_time:
            table.scheduler_error = ""
        for job in jobs:
            report = reports.get(get_job_key(job.job_id))
            is_new = job.state == UNLISTED_STATE and now - job.submit_time < LISTING_DELAY
            if report or not (is_new or job.phase in (Phase.SERVING, Phase.DRAINING)):
                self._apply_report(job, report or _FORGOTTEN_REPORT, now)
        if failed_jobs := [job for job in jobs if job.phase == Phase.ENDED and not job.is_released]:
            logger.warning(
                "%s\nThe cluster now keeps jobs=%d.",
                JobTable(failed_jobs).describe_absent_jobs(),
                table.target_job_count,
            )
        self._cancel_stuck_jobs(now)
        ended_jobs = table.select_jobs(Phase.ENDED)
        dropped_ids = {job.job_id for job in ended_jobs[:-MAX_ENDED_JOB_COUNT]}
        table.jobs = [job for job in table.jobs if job.job_id not in dropped_ids]

    def _cancel_stuck_jobs(self, now: float) -> None:
        jobs = [
            job for job in self._table.jobs if now - self._absence_times.get(job.job_id, now) > JOIN_TIMEOUT
        ]
        if jobs:
            self._warn_once(
                f"Cancelling jobs that have had no node in the cluster for {JOIN_TIMEOUT:.0f} s; check "
                f"interface, and the output in {self._template.request.log_directory}: {describe_jobs(jobs)}"
            )
            self._cancel_jobs(jobs)
            for job in jobs:
                if job.is_released and job.join_time is None and not self._admit_replacement(now):
                    self._lower_target(1)

    def _apply_report(self, job: Job, report: JobReport, now: float) -> None:
        if report.state != job.state:
            self._change_time = now
        job.state, job.reason, job.is_exiting = report.state, report.reason, report.phase == Phase.LEAVING
        if job.phase == Phase.FAILING and report.phase == Phase.STARTING:
            job.is_expiring |= now - self._absence_times[job.job_id] > self._rejoin_timeout
        elif job.phase in (Phase.STARTING, Phase.FAILING) and report.phase == Phase.QUEUED:  # It is requeued.
            job.phase, job.start_time, job.join_time, job.submit_time = Phase.QUEUED, None, None, now
            self._absence_times.pop(job.job_id, None)
            if job.is_expiring:
                self._cancel_jobs([job])
        if report.phase == Phase.STARTING:
            # PBS updates the elapsed time only periodically, so the earliest estimate is the best.
            job.start_time = min(job.start_time or inf, now - (report.elapsed_seconds or 0))
            job.walltime = report.walltime
        if report.phase == Phase.ENDED:
            self._handle_end(job, report, now)
        elif job.phase == Phase.QUEUED and report.phase == Phase.STARTING:
            job.phase, self._absence_times[job.job_id] = Phase.STARTING, now

    def _handle_end(self, job: Job, report: JobReport, now: float) -> None:
        """A job is not replaced if a user has cancelled it, or if the script has never worked."""
        was_counted = job.phase in (*LIVE_PHASES, Phase.FAILING) and not job.is_expiring
        job.is_released |= job.phase == Phase.DRAINING and not report.has_failed
        job.phase = Phase.ENDED
        self._absence_times.pop(job.job_id, None)
        if job.is_released:
            return
        if report.has_failed or job.join_time is None:
            with suppress(OSError):
                path = self._template.request.log_directory / f"reorder-{get_job_key(job.job_id)}.out"
                job.log_tail = "\n".join(path.read_text(errors="replace").splitlines()[-LOG_LINE_COUNT:])
        if was_counted and not (report.has_failed and self._admit_replacement(now)):
            self._lower_target(1)

    def _admit_replacement(self, now: float) -> bool:
        """Count a failed job, and return whether another one may succeed."""
        self._failure_count += 1
        self._failure_times.append(now)
        while self._failure_times[0] < now - FAILURE_WINDOW:
            self._failure_times.popleft()
        failure_count = max(len(self._failure_times), self._failure_count)
        return self._has_job_joined and failure_count <= 2 * self._table.target_job_count

    def _lower_target(self, job_count: int) -> None:
        self._table.target_job_count = max(0, self._table.target_job_count - job_count)
        self._adaptive_policy = None

    def _match_target(self) -> None:
        """Submit jobs, or cancel those without members, until as many jobs as the target have time left."""
        table = self._table
        jobs = [job for job in table.select_jobs(*LIVE_PHASES, Phase.FAILING) if not job.is_expiring]
        missing_count = table.target_job_count - len(jobs)
        if missing_count < 0:
            starting_jobs = table.select_jobs(Phase.STARTING)
            empty_jobs = [job for job in starting_jobs if not policy.select_members(self._status, [job])]
            self._cancel_jobs([*empty_jobs, *table.select_jobs(Phase.QUEUED)][missing_count:])
        node_count = self._template.node_count
        if table.target_job_count * node_count < self._table.replica_count and missing_count > 0:
            node_count = ceil(self._table.replica_count / table.target_job_count)  # Or nothing would commit.
        for _ in range(missing_count):
            self._unconfirmed_count += 1
            job_id = self._scheduler.submit_job(self._template.render_script(node_count))
            self._unconfirmed_count -= 1
            table.jobs.append(Job(job_id, node_count, time.time(), walltime=self._template.request.walltime))
            self._change_time, self._list_time = time.time(), -inf

    def _drain_due_jobs(self, bytes_per_job: float, now: float) -> None:
        table, status = self._table, self._status
        serving_jobs = sorted(
            table.select_jobs(Phase.SERVING), key=lambda job: job.get_remaining_seconds(now)
        )
        overdue_jobs = [
            job
            for job in serving_jobs
            if job.get_remaining_seconds(now) < policy.compute_drain_margin(job, bytes_per_job)
        ]
        surplus = policy.select_surplus_jobs(table, now)
        self._surplus_time = min(self._surplus_time, now) if surplus else inf
        # Replacements that start soon after each other share a drain, so that the data moves once.
        is_waiting = (
            table.select_jobs(Phase.QUEUED, Phase.STARTING)
            and any(job.is_expiring for job in surplus)
            and now - self._surplus_time < 2 * self._retry_seconds
        )
        if surplus and (overdue_jobs or not is_waiting):
            leaving_jobs = [*surplus, *table.select_jobs(Phase.LEAVING)]
            if (obstacle := policy.find_drain_obstacle(status, leaving_jobs)) is None:
                self._start_drain(surplus)
                return
            self._drain_error = obstacle
        if not overdue_jobs:
            return
        if jobs := policy.select_overdue_drain(table, status, overdue_jobs):
            self._start_drain(jobs)
        elif not table.select_jobs(Phase.STARTING):
            self._handle_undrainable_jobs(overdue_jobs, now)

    def _handle_undrainable_jobs(self, jobs: list[Job], now: float) -> None:
        """jobs are near their wall time, and too few others run for a drain."""
        table = self._table
        serving_count = len(table.select_jobs(Phase.SERVING))
        is_each_job_a_replica = 1 < serving_count == table.node_count == table.replica_count
        can_cancel = is_each_job_a_replica and policy.can_cancellation_help(table)
        if can_cancel and not self._status.repairing_shard_count:
            self._cancel_jobs(jobs[:1])
        if not can_cancel or len(jobs) == serving_count:
            self._handle_last_jobs(jobs, now)

    def _handle_last_jobs(self, jobs: list[Job], now: float) -> None:
        """The arrays end with jobs, unless a replacement joins. This is the last time to write them out."""
        table = self._table
        for job in jobs:
            job.is_undrainable = True
        self._warn_once(
            f"The wall time of job_ids=[{', '.join(job.job_id for job in jobs)}] is near, and no job can "
            "take their arrays yet. Write the results that you need to files, or with checkpoint=url, "
            "publish them.",
            f" Time left: {jobs[0].get_remaining_seconds(now):.0f} s. {table.describe_absent_jobs()}",
        )

    def _start_drain(self, jobs: list[Job]) -> None:
        node_ids = [entry.member.node_id for entry in policy.select_members(self._status, jobs)]
        if len(node_ids) == len(self._status.members):  # The cluster has no arrays.
            self._cancel_jobs(jobs)
            return
        for job in jobs:
            job.phase = Phase.DRAINING
        self._drain = self._executor.submit(drain_nodes, self._connection, node_ids, DRAIN_TIMEOUT)

    def _finish_drain(self) -> None:
        if self._drain is None or not self._drain.done():
            return
        error, self._drain = self._drain.exception(), None
        jobs = self._table.select_jobs(Phase.DRAINING)
        for job in jobs:
            # After a drain, the command of a job exits by itself.
            job.phase, job.is_released = (Phase.SERVING, False) if error else (Phase.LEAVING, True)
            if not (error or self._template.epilogue):
                self._absence_times[job.job_id] = time.time()
        self._change_time = time.time()
        if error is not None:
            self._drain_error, self._next_drain_time = str(error), time.time() + self._retry_seconds
            self._warn_once(f"Could not drain jobs {', '.join(job.job_id for job in jobs)}", f": {error}")
        elif self._table.select_jobs(Phase.QUEUED):  # The freed resources may let those start.
            now, serving_jobs = time.time(), self._table.select_jobs(Phase.SERVING)
            delays = [job.get_remaining_seconds(now) / 4 for job in serving_jobs]  # They need their margin.
            self._next_drain_time = now + min([self._retry_seconds / 2, *delays])

    def _cancel_jobs(self, jobs: Sequence[Job]) -> None:
        if not jobs:
            return
        try:
            self._scheduler.cancel_jobs([job.job_id for job in jobs])
        except ClusterError as error:
            self._next_drain_time = self._next_submission_time = time.time() + self._retry_seconds
            self._report_scheduler_error(error)
            return
        for job in jobs:
            job.phase, job.is_released = Phase.LEAVING, True
            self._absence_times.pop(job.job_id, None)
        self._change_time = time.time()

    def _report_scheduler_error(self, error: ClusterError) -> None:
        self._table.scheduler_error = str(error)
        self._warn_once(f"{error}\nThe command will be repeated.")

    def _warn_once(self, message: str, details: str = "") -> None:
        if message not in self._reported_warnings:
            self._reported_warnings.add(message)
            logger.warning("%s%s", message, details)

    def _write_table(self) -> None:
        """A full file system must not stop the replacement of jobs."""
        if (data := msgspec.json.encode(self._table)) != self._written_table:
            try:
                write_job_table(self._directory, data)
                self._written_table = data
            except OSError as error:
                self._warn_once(f"Cannot write the table of jobs: {error}")
