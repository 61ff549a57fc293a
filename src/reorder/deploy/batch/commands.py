"""Runs the scheduler's commands in threads, because each may hang for minutes."""

import threading
from collections import deque
from collections.abc import Sequence
from concurrent.futures import Executor, Future
from contextlib import suppress
from typing import NamedTuple

from reorder.deploy.batch.schedulers import JobReport, Scheduler
from reorder.deploy.batch.state import Job
from reorder.errors import ClusterError


class Listing:
    """With a token, it also searches for jobs whose submission gave no id."""

    def __init__(self, executor: Executor, scheduler: Scheduler, jobs: list[Job], token: str | None) -> None:
        self.jobs = jobs
        self.found_ids: list[str] = []
        self.future = executor.submit(self._list_jobs, scheduler, [job.job_id for job in jobs], token)

    def _list_jobs(
        self, scheduler: Scheduler, job_ids: Sequence[str], token: str | None
    ) -> dict[str, JobReport]:
        reports = scheduler.list_jobs(job_ids) if job_ids else {}
        if token is not None:
            with suppress(ClusterError):  # The next listing searches again.
                self.found_ids = scheduler.find_jobs(token)
        return reports


class Submission:
    """Submits script up to job_count times, and stops at the first failure."""

    def __init__(
        self, executor: Executor, scheduler: Scheduler, script: str, job_count: int, node_count: int
    ) -> None:
        self.node_count = node_count
        self.job_ids: deque[str] = deque()
        """The controller takes them from the left."""
        self.is_stopped = threading.Event()
        self.future = executor.submit(self._submit_jobs, scheduler, script, job_count)

    def _submit_jobs(self, scheduler: Scheduler, script: str, job_count: int) -> None:
        for _ in range(job_count):
            if self.is_stopped.is_set():
                return
            self.job_ids.append(scheduler.submit_job(script))


class JobOperation(NamedTuple):
    """A running drain or cancellation."""

    jobs: list[Job]
    future: Future[None]


def take_finished(operations: list[JobOperation]) -> list[JobOperation]:
    """Remove the finished operations from the list, and return them."""
    finished = [operation for operation in operations if operation.future.done()]
    operations[:] = [operation for operation in operations if not any(operation is item for item in finished)]
    return finished


def exclude_running(jobs: list[Job], operations: list[JobOperation]) -> list[Job]:
    running_ids = {job.job_id for operation in operations for job in operation.jobs}
    return [job for job in jobs if job.job_id not in running_ids]
