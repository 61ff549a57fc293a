"""Keeps the jobs of a cluster at their target: submits, replaces, drains and cancels them.

A step records its decisions in the table, writes that, and only then starts commands. A new process
therefore continues from the table, and no command delays a step by more than COMMAND_WAIT_SECONDS.
"""

import logging
import time
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import suppress
from math import ceil, inf
from pathlib import Path
from traceback import format_exc
from typing import Any

import msgspec

from reorder.coordinator.admin import drain_nodes, fetch_view, get_status
from reorder.deploy.batch import policy
from reorder.deploy.batch.commands import JobOperation, Listing, Submission, exclude_running, take_finished
from reorder.deploy.batch.job_script import JobTemplate
from reorder.deploy.batch.state import LIVE_PHASES, Job, JobTable, Phase, describe_jobs, write_job_table
from reorder.deploy.batch.tracking import LISTING_DELAY, JobTracker
from reorder.errors import ClusterError
from reorder.protocol.coordination import ClusterStatus
from reorder.transport.credentials import ConnectionInfo

logger = logging.getLogger(__name__)

MIN_LIST_INTERVAL = 1.0
MAX_LIST_INTERVAL = 30.0
"""The scheduler serves the whole site, so the interval grows with the time since the last change."""
COMMAND_WAIT_SECONDS = 1.0
"""A slower command continues in the background."""
MAX_THREAD_COUNT = 64
STATUS_TIMEOUT = 5.0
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


class JobController:
    def __init__(
        self, template: JobTemplate, connection: ConnectionInfo, directory: Path, table: JobTable
    ) -> None:
        """table is empty, or the last one that a killed controller wrote."""
        self._template = template
        self._scheduler = template.scheduler
        self._connection = connection
        self._directory = directory
        self._table = table
        self._written_table = b""
        self._retry_seconds = min(RETRY_SECONDS, template.request.walltime / 12)
        self._tracker = JobTracker(table, template.request, min(REJOIN_TIMEOUT, 2 * self._retry_seconds))
        self._epoch = 0
        self.has_status = True
        """False if no leader has answered in the last step."""
        self._adaptive_policy: policy.AdaptivePolicy | None = None
        self._executor = ThreadPoolExecutor(MAX_THREAD_COUNT)
        self._listing: Listing | None = None
        self._submission: Submission | None = None
        self._drains: list[JobOperation] = []
        self._cancellations: list[JobOperation] = []
        self._drain_error: str | None = None
        self._submission_error: str | None = None
        self._is_scaling = False
        """The caller of scale gets the error of a submission, which is then not repeated."""
        self._list_time = -inf
        self._next_submission_time = self._next_drain_time = self._next_cancellation_time = -inf
        self._surplus_time = inf
        self._reported_warnings: set[str] = set()
        self._search_end_time = time.time() + LISTING_DELAY if table.jobs or table.submitting_count else -inf
        """Until then, each listing searches for jobs by the cluster's token."""
        self._scheduler.cluster_name = table.cluster_name
        table.unconfirmed_count, table.submitting_count = table.unconfirmed_count + table.submitting_count, 0
        for job in table.jobs:
            if job.is_cancellation_pending and job.join_time is not None:
                job.revoke_cancellation()  # The other copies may have been lost since.

    # Requests of BatchCluster. Each may be repeated after a restart of this process.

    def scale_jobs(self, job_count: int) -> None:
        """Raise ClusterError if the scheduler rejects a job, or the data prevents a smaller cluster."""
        self._set_target(job_count)

    def adapt_jobs(self, min_count: int, max_count: int, interval: float, idle_timeout: float) -> None:
        min_count = max(min_count, min(self._table.replica_count, max_count))
        self._set_target(max(min_count, min(self._table.target_job_count, max_count)))
        self._table.adaptive_limits = min_count, max_count, interval, idle_timeout
        self._write_table()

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
        """Cancel every job, also those that a running or a failed submission may have created."""
        table, submission = self._table, self._submission
        if submission is not None:
            submission.is_stopped.set()
        known_ids = [job.job_id for job in table.jobs if job.phase != Phase.ENDED]
        self._cancel_at_close(known_ids)
        if submission is not None:
            wait([submission.future])
            self._collect_submission()
        job_ids = {job.job_id for job in table.jobs if job.phase != Phase.ENDED}
        if table.unconfirmed_count:
            with suppress(ClusterError):  # Such a job fails at its start, without the connection file.
                job_ids.update(self._scheduler.find_jobs(self._template.request.token))
        self._cancel_at_close(sorted(job_ids.difference(known_ids)))

    def _cancel_at_close(self, job_ids: list[str]) -> None:
        try:
            if job_ids:
                self._scheduler.cancel_jobs(job_ids)
        except ClusterError as error:
            logger.warning("Jobs %s stop by themselves, because %s", ", ".join(job_ids), error)

    def _set_target(self, job_count: int) -> None:
        table = self._table
        status = self._check_target(job_count)
        self._tracker.drop_jobs(table.select_jobs(Phase.ENDED))
        self._tracker.reset_failures()
        table.target_job_count, table.scheduler_error, table.adaptive_limits = job_count, "", None
        self._adaptive_policy = self._drain_error = self._submission_error = None
        self._next_submission_time = self._next_drain_time = self._next_cancellation_time = -inf
        if self._submission is not None:
            self._submission.is_stopped.set()
        self._cancel_excess_jobs()
        self._replace_undersized_jobs()
        self._request_missing_jobs()
        self._is_scaling = True
        try:
            self._run_commands(status)
            while self._submission is not None and self._submission_error is None:
                wait([self._submission.future], COMMAND_WAIT_SECONDS)
                self.advance()
        finally:
            self._is_scaling = False
        if self._submission_error is not None:
            table.target_job_count = len(table.select_jobs(*LIVE_PHASES))
            self._write_table()
            raise ClusterError(f"{self._submission_error}\nThe cluster has jobs={table.target_job_count}.")

    def _check_target(self, job_count: int) -> ClusterStatus:
        table, deadline = self._table, time.monotonic() + CATALOG_DELAY
        if job_count < len(table.select_jobs(Phase.SERVING)):
            time.sleep(METRICS_DELAY)
        while True:
            status = self._update_members()
            surplus = policy.select_surplus_jobs(JobTable(table.jobs, job_count), time.time())
            leaving_jobs = [*surplus, *table.select_jobs(Phase.DRAINING, Phase.LEAVING)]
            if not surplus or (obstacle := policy.find_drain_obstacle(status, leaving_jobs)) is None:
                return status
            if time.monotonic() > deadline:
                raise ClusterError(f"cannot scale down to jobs={job_count}: {obstacle}")
            time.sleep(0.25)

    # The periodic step

    def advance(self) -> None:
        """The jobs have the only copies of the arrays, so an unexpected error must not end them."""
        try:
            self._run_step()
        except Exception as error:
            self._warn_once(f"Internal error in the controller of the jobs: {error!r}", f"\n{format_exc()}")

    def _run_step(self) -> None:
        table = self._table
        self._collect_results()
        try:
            status, self.has_status = self._update_members(), True
        except ClusterError:  # An election is in progress, or the coordinators have exited.
            self.has_status = False
            return
        self._start_listing()
        self._collect_listing()
        now, start_delay = time.time(), self._tracker.start_delay
        if table.adaptive_limits is not None:
            self._adaptive_policy = self._adaptive_policy or policy.AdaptivePolicy(*table.adaptive_limits)
            table.target_job_count = self._adaptive_policy.choose_job_count(table, status, start_delay, now)
        table.bytes_per_job = policy.count_stored_bytes(status) / max(1, table.target_job_count)
        for job in policy.select_expiring_jobs(table, table.bytes_per_job, start_delay, now):
            job.is_expiring = True
        if now >= self._next_drain_time:
            self._drain_due_jobs(status, now)
        if now >= self._next_cancellation_time:
            self._cancel_stuck_jobs(status, now)
            self._cancel_excess_jobs()
        if now >= max(self._next_submission_time, self._tracker.retry_time):
            self._request_missing_jobs()
        self._run_commands(status)

    def _update_members(self) -> ClusterStatus:
        status = get_status(self._connection, STATUS_TIMEOUT)
        if status.epoch < self._epoch:
            raise ClusterError(f"a deposed leader has answered with epoch={status.epoch}; try again")
        self._epoch = status.epoch
        self._tracker.update_members(status, time.time())
        return status

    # Decisions, which change only the table

    def _select_counted_jobs(self) -> list[Job]:
        return [job for job in self._table.select_jobs(*LIVE_PHASES, Phase.FAILING) if not job.is_expiring]

    def _choose_node_count(self) -> int:
        """Return the nodes of a new job. Nothing commits with fewer than replica_count in total."""
        min_count = ceil(self._table.replica_count / max(1, self._table.target_job_count))
        return max(self._template.node_count, min_count)

    def _request_missing_jobs(self) -> None:
        if self._submission is None:
            table = self._table
            table.submitting_count = max(0, table.target_job_count - len(self._select_counted_jobs()))
            table.new_node_count = self._choose_node_count()

    def _cancel_excess_jobs(self) -> None:
        """Only jobs that have never had a member, and the newest first."""
        table = self._table
        if (excess_count := len(self._select_counted_jobs()) - table.target_job_count) > 0:
            jobs = [*table.select_jobs(Phase.STARTING), *table.select_jobs(Phase.QUEUED)]
            for job in [job for job in jobs if not job.is_expiring][-excess_count:]:
                job.request_cancellation()

    def _replace_undersized_jobs(self) -> None:
        """Jobs that were submitted for a higher target may have too few nodes for a commit."""
        jobs, table = self._select_counted_jobs(), self._table
        missing_count = max(0, table.target_job_count - len(jobs))
        node_count = sum(job.node_count for job in jobs) + missing_count * self._choose_node_count()
        for job in jobs if node_count < table.replica_count else ():
            job.is_expiring = True
            if job.phase in (Phase.QUEUED, Phase.STARTING):
                job.request_cancellation()

    def _cancel_stuck_jobs(self, status: ClusterStatus, now: float) -> None:
        """A job that has been a member may have only copies, until the members have all blocks twice."""
        phases = (Phase.STARTING, Phase.FAILING, *(() if self._template.epilogue else (Phase.LEAVING,)))
        jobs = [
            job
            for job in self._table.select_jobs(*phases)
            if job.get_absent_seconds(now) > JOIN_TIMEOUT
            and not job.is_cancelled
            and (job.join_time is None or policy.are_copies_complete(status))
        ]
        if jobs:
            self._warn_once(
                f"Cancelling jobs that have had no node in the cluster for {JOIN_TIMEOUT:.0f} s; check "
                f"interface, and the output in {self._template.request.log_directory}: {describe_jobs(jobs)}"
            )
        for job in jobs:
            if job.join_time is None and not job.is_expiring:
                self._tracker.handle_failure(now)
            job.is_expiring = True
            job.request_cancellation()

    def _drain_due_jobs(self, status: ClusterStatus, now: float) -> None:
        """Only jobs that are near their wall time join a running drain."""
        table = self._table
        overdue_jobs = policy.select_overdue_jobs(table, now)
        if table.select_jobs(Phase.DRAINING) and not overdue_jobs:
            return
        surplus = policy.select_surplus_jobs(table, now)
        self._surplus_time = min(self._surplus_time, now) if surplus else inf
        # Replacements that start soon after each other share a drain, so that the data moves once.
        is_waiting = (
            table.count_awaited_nodes(Phase.QUEUED, Phase.STARTING)
            and any(job.is_expiring for job in surplus)
            and now - self._surplus_time < 2 * self._retry_seconds
        )
        if surplus and (overdue_jobs or not is_waiting):
            leaving_jobs = [*surplus, *table.select_jobs(Phase.DRAINING, Phase.LEAVING)]
            if (obstacle := policy.find_drain_obstacle(status, leaving_jobs)) is None:
                self._request_drain(status, surplus)
                return
            self._drain_error = obstacle
        if not overdue_jobs:
            return
        if jobs := policy.select_overdue_drain(table, status, overdue_jobs):
            self._request_drain(status, jobs)
        else:
            self._handle_undrainable_jobs(status, overdue_jobs, now)

    def _request_drain(self, status: ClusterStatus, jobs: list[Job]) -> None:
        """The caller has found no obstacle, so if no member would remain, the cluster has no arrays."""
        leaving_jobs = self._table.select_jobs(Phase.DRAINING, Phase.LEAVING)
        is_last = not policy.select_other_members(status, [*jobs, *leaving_jobs])
        for job in jobs:
            if is_last:
                job.request_cancellation()
            else:
                job.phase = Phase.DRAINING

    def _handle_undrainable_jobs(self, status: ClusterStatus, jobs: list[Job], now: float) -> None:
        """jobs are near their wall time, and too few others run for a drain."""
        table, seconds = self._table, jobs[0].get_remaining_seconds(now)
        is_draining = bool(table.select_jobs(Phase.DRAINING))
        is_late = seconds < policy.compute_drain_margin(jobs[0], table.bytes_per_job) / 2
        if (is_draining or table.select_jobs(Phase.STARTING)) and not is_late:
            return
        serving_count = len(table.select_jobs(Phase.SERVING))
        can_help = 1 < serving_count <= table.replica_count and policy.can_cancellation_help(table)
        if can_help and not is_draining and self._has_copies_without(status, jobs[0]):
            jobs[0].request_cancellation()
        if not can_help or len(jobs) == serving_count:
            self._warn_once(
                f"The wall time of job_ids=[{', '.join(job.job_id for job in jobs)}] is near, and no job can "
                "take their arrays yet. Write the results that you need to files, or with checkpoint=url, "
                "publish them.",
                f" Time left: {seconds:.0f} s. {table.describe_absent_jobs()}",
            )

    def _has_copies_without(self, status: ClusterStatus, job: Job) -> bool:
        if not policy.are_copies_complete(status):
            return False
        try:
            view = fetch_view(self._connection, STATUS_TIMEOUT)
        except ClusterError:
            return False
        leaving_jobs = [job, *self._table.select_jobs(Phase.LEAVING)]
        return view.epoch == status.epoch and policy.has_holders_without(view, status, leaving_jobs)

    # Commands

    def _run_commands(self, status: ClusterStatus) -> None:
        """Start what the table calls for."""
        self._write_table()
        table, executor, scheduler = self._table, self._executor, self._scheduler
        futures: list[Future[Any]] = []
        if jobs := exclude_running(table.select_jobs(Phase.DRAINING), self._drains):
            node_ids = [entry.member.node_id for entry in policy.select_members(status, jobs)]
            drain = executor.submit(drain_nodes, self._connection, node_ids, DRAIN_TIMEOUT)
            self._drains.append(JobOperation(jobs, drain))
        pending_jobs = [job for job in table.jobs if job.is_cancellation_pending]
        if jobs := exclude_running(pending_jobs, self._cancellations):
            futures.append(executor.submit(scheduler.cancel_jobs, [job.job_id for job in jobs]))
            self._cancellations.append(JobOperation(jobs, futures[-1]))
        if table.submitting_count and self._submission is None:
            script = self._template.render_script(table.new_node_count)
            self._submission = Submission(
                executor, scheduler, script, table.submitting_count, table.new_node_count
            )
            futures.append(self._submission.future)
        if futures:
            wait(futures, COMMAND_WAIT_SECONDS)
            self._collect_cancellations()
            self._collect_submission()
            self._write_table()

    def _start_listing(self) -> None:
        now, tracker = time.time(), self._tracker
        max_interval = max(MIN_LIST_INTERVAL, min(MAX_LIST_INTERVAL, self._retry_seconds))
        interval = min(max((now - tracker.change_time) / 4, MIN_LIST_INTERVAL), max_interval)
        jobs = [job for job in self._table.jobs if job.phase != Phase.ENDED]
        token = self._template.request.token if now < self._search_end_time else None
        is_due = tracker.is_listing_due or now - self._list_time >= interval
        if (jobs or token) and is_due and self._listing is None:
            tracker.is_listing_due = False
            self._listing = Listing(self._executor, self._scheduler, jobs, token)
            wait([self._listing.future], COMMAND_WAIT_SECONDS)

    def _collect_results(self) -> None:
        self._collect_drains()
        self._collect_cancellations()
        self._collect_submission()

    def _collect_listing(self) -> None:
        if self._listing is None or not self._listing.future.done():
            return
        listing, self._listing = self._listing, None
        table = self._table
        self._list_time = now = time.time()
        try:
            reports = listing.future.result()
        except ClusterError as error:
            self._report_scheduler_error(error)
            return
        if now >= max(self._next_submission_time, self._next_cancellation_time):
            table.scheduler_error = ""
        if failed_jobs := self._tracker.apply_listing(listing.jobs, reports, now):
            description = JobTable(failed_jobs).describe_absent_jobs()
            logger.warning("%s\nThe cluster now keeps jobs=%d.", description, table.target_job_count)
        if self._submission is None:
            self._tracker.adopt_jobs(dict.fromkeys(listing.found_ids, self._choose_node_count()), now)

    def _collect_submission(self) -> None:
        if (submission := self._submission) is None:
            return
        table, is_done, now = self._table, submission.future.done(), time.time()
        while submission.job_ids:
            self._tracker.add_job(submission.job_ids.popleft(), submission.node_count, now)
            table.submitting_count -= 1
        if table.cluster_name != self._scheduler.cluster_name:
            # An earlier submission may have gone to another cluster, whose ids mean other jobs in this one.
            table.cluster_name, table.unconfirmed_count = self._scheduler.cluster_name, 0
        if not is_done:
            return
        self._submission, table.submitting_count = None, 0
        if (error := submission.future.exception()) is not None:
            table.unconfirmed_count += 1
            self._next_submission_time, self._search_end_time = now + self._retry_seconds, now + LISTING_DELAY
            self._submission_error = str(error)
            if not self._is_scaling:
                self._report_scheduler_error(error)

    def _collect_cancellations(self) -> None:
        for jobs, future in take_finished(self._cancellations):
            error, self._tracker.change_time = future.exception(), time.time()
            for job in jobs:
                if error is None:
                    job.is_cancellation_pending = False
                else:
                    job.revoke_cancellation()  # The next attempt checks the copies again.
            if error is not None:
                self._next_drain_time = self._next_cancellation_time = time.time() + self._retry_seconds
                self._report_scheduler_error(error)

    def _collect_drains(self) -> None:
        for jobs, future in take_finished(self._drains):
            error, now, table = future.exception(), time.time(), self._table
            self._tracker.change_time = now
            for job in jobs:
                if job.phase == Phase.DRAINING:  # After a drain, the command of a job exits by itself.
                    job.phase, job.is_released = (Phase.SERVING, False) if error else (Phase.LEAVING, True)
            if error is not None:
                self._drain_error, self._next_drain_time = str(error), now + self._retry_seconds
                self._warn_once(f"Could not drain jobs {', '.join(job.job_id for job in jobs)}", f": {error}")
            elif table.count_awaited_nodes(Phase.QUEUED):  # The freed resources may let those start.
                # The serving jobs need their margin.
                delays = [job.get_remaining_seconds(now) / 4 for job in table.select_jobs(Phase.SERVING)]
                self._next_drain_time = now + min([self._retry_seconds / 2, *delays])

    def _report_scheduler_error(self, error: BaseException) -> None:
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
