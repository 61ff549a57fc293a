"""What a client does about batch jobs: it waits for queued ones, and reports ended ones at once."""

import os
import sys
import threading
import time
from math import inf

from reorder.coordinator.admin import get_status
from reorder.deploy.batch.progress import LaunchProgress
from reorder.deploy.batch.state import JobTable, Phase, describe_jobs, read_job_table
from reorder.deploy.slurm import have_coordinators_exited
from reorder.driver.channel import Channel
from reorder.driver.frontend.atomic import call_with_lock
from reorder.driver.frontend.session import Session
from reorder.driver.frontend.waiting import Waiter
from reorder.errors import SHUTDOWN_MESSAGE, ClusterError
from reorder.protocol.cluster import View
from reorder.protocol.tree import DETACHED_STATISTIC
from reorder.transport.credentials import ConnectionInfo

POLL_SECONDS = 0.2
NOTICE_DELAY_SECONDS = 2.0
TABLE_TIMEOUT = 10.0
"""For which a wait lets the table catch up with the members. A full file system freezes it."""
_AWAITED_PHASES = (Phase.QUEUED, Phase.STARTING, Phase.FAILING)
QUORUM_DELAY_SECONDS = 1.0
"""Two heartbeat intervals."""
MAX_REPLACEMENT_COUNT = 2
"""Of all jobs, while no task finishes. Between the two, the tasks have had a whole generation of jobs."""


def is_unscaled_batch_cluster(address: str | os.PathLike[str]) -> bool:
    """Return whether address is that of a BatchCluster which has no node, and no job that can add one."""
    table = read_job_table(address)
    return table is not None and not (table.node_count or table.count_awaited_nodes(*_AWAITED_PHASES))


def wait_for_batch_nodes(
    address: str | os.PathLike[str], connection: ConnectionInfo, node_count: int | None, timeout: float = inf
) -> None:
    """Return once a BatchCluster has node_count nodes, or with None, enough to commit.

    Print each new reason for which jobs are queued, and raise as soon as the jobs cannot bring those nodes.
    """
    start_time, printed_notice, join_time = time.monotonic(), "", inf
    while (table := read_job_table(address)) is not None:
        status = get_status(connection)
        expected_count = table.replica_count if node_count is None else node_count
        if len(status.members) >= expected_count:
            join_time = min(join_time, time.monotonic())
            if table.node_count >= expected_count or time.monotonic() - join_time > TABLE_TIMEOUT:
                return
        # A client may connect to a cluster that cannot commit, to read what is left.
        awaited_count = table.count_awaited_nodes(*_AWAITED_PHASES)
        if table.node_count + awaited_count < expected_count:
            if node_count is None and status.members:
                return
            raise ClusterError(
                f"the cluster has {len(status.members)} of {expected_count} nodes, and no job that can add "
                f"the rest; call cluster.scale(). {table.describe_absent_jobs()}"
            )
        waited_seconds = time.monotonic() - start_time
        if waited_seconds > timeout:
            raise TimeoutError(
                f"the cluster has {len(status.members)} of {expected_count} nodes after timeout={timeout} "
                f"seconds: {table.describe_absent_jobs()}"
            )
        if waited_seconds > NOTICE_DELAY_SECONDS:
            printed_notice = _print_queue_notice(table, printed_notice)
        time.sleep(POLL_SECONDS)
    if node_count is not None:
        raise ClusterError("the cluster is closed")


class JobMonitor:
    """Replaces a client's recovery_timeout where the jobs show whether a recovery can come."""

    def __init__(self, address: str, connection: ConnectionInfo, channel: Channel, waiter: Waiter) -> None:
        self._waiter = waiter
        self._address = address
        self._channel = channel
        self._printed_notice = ""
        self._progress = LaunchProgress()
        self._generations: list[set[str]] = []
        """Disjoint sets of the members' job ids, since the last progress."""
        self._is_closed = threading.Event()
        # Coordinators with data directories can be started again.
        self._is_exit_final = bool(_list_job_ids(channel.view)) and not (
            get_status(connection, channel.settings.recovery_timeout).has_data_directory
        )

    def start_thread(self, session: Session) -> None:
        """Also check the jobs while a `deferred(wait=False)` block runs, for which no call need wait."""

        def check_pending_block() -> None:
            if session.is_usable and self._channel.failure is None:
                self.check_jobs()

        def poll_jobs() -> None:
            while not self._is_closed.wait(POLL_SECONDS):
                if session.queue.has_pending_block:  # A holder of the lock checks while it waits.
                    call_with_lock(session.lock, 0, check_pending_block)

        if _list_job_ids(self._channel.view) or read_job_table(self._address):
            threading.Thread(target=poll_jobs, name="reorder-job-monitor", daemon=True).start()

    def stop_thread(self) -> None:
        self._is_closed.set()

    def check_jobs(self) -> None:
        channel, view = self._channel, self._channel.view
        if channel.seconds_without_quorum > QUORUM_DELAY_SECONDS:
            if self._is_exit_final and have_coordinators_exited(channel.coordinators):
                id_list = ", ".join(_list_job_ids(view)[:4])
                message = (
                    f"the coordinators have exited, as at the end of a batch job (job_ids=[{id_list}]): "
                )
                message += SHUTDOWN_MESSAGE
                if self._waiter.latest_checkpoint:
                    message += f". The latest checkpoint is {self._waiter.latest_checkpoint}"
                channel.stop(ClusterError(message))
        elif view and len(view.members) < view.replica_count and (table := read_job_table(self._address)):
            self._handle_shortage(view, table)
        elif job_ids := set(_list_job_ids(view)):
            self._check_progress(job_ids)

    def _check_progress(self, job_ids: set[str]) -> None:
        """A task restarts when its job is replaced, so one that is too long would use up the allocation."""
        progress = self._progress
        has_progress = self._channel.inspect_core(
            lambda core: progress.check_entries(
                core.window.get_entries(), core.statistics[DETACHED_STATISTIC]
            )
        )
        if has_progress or not self._generations:
            self._generations = [job_ids]
        elif job_ids.isdisjoint(self._generations[-1]):
            self._generations.append(job_ids)
        if len(self._generations) > MAX_REPLACEMENT_COUNT:
            self._generations = []
            message = (
                f"no new task has finished while all batch jobs were replaced {MAX_REPLACEMENT_COUNT} times. "
                "A running task restarts when its job is replaced, so use smaller chunks, or a walltime of "
                "more than twice the longest task"
            )
            self._channel.cancel_launches(ClusterError(message))

    def _handle_shortage(self, view: View, table: JobTable) -> None:
        """Wait for requested jobs for as long as they take, unless the arrays left with the last node."""
        if table.node_count != len(view.members):
            return
        has_lost_arrays = not view.members and bool(view.catalog.versions)
        failing_jobs = table.select_jobs(Phase.FAILING)
        is_node_awaited = table.count_awaited_nodes(Phase.QUEUED, Phase.STARTING) or not all(
            job.is_expiring for job in failing_jobs
        )
        if is_node_awaited and not has_lost_arrays:
            self._channel.extend_stall_timeout()
            self._printed_notice = _print_queue_notice(table, self._printed_notice)
        elif all(job.is_exiting for job in failing_jobs):
            self._channel.abandon_stalled_work(
                f"the cluster has {len(view.members)} nodes and needs replicas={view.replica_count}; call "
                f"cluster.scale() and cluster.wait_for_nodes(). {table.describe_absent_jobs()}"
            )


def has_job_storage(session: Session) -> bool:
    """Return whether the disks of the members end with their batch jobs."""
    view = session.channel.view
    return bool(view and _list_job_ids(view) and not any(item.has_data_directory for item in view.members))


def check_durable_storage(session: Session) -> None:
    """If the disks of the members end with their batch jobs, only commit, and raise ClusterError."""
    view = session.channel.view
    if has_job_storage(session):
        session.sync()
        raise ClusterError(
            "sync(durable=True) cannot make arrays durable, because the nodes' directories are removed when "
            f"their batch jobs end (job_id={_list_job_ids(view)[0]}). The arrays are committed; give the "
            "cluster checkpoint=url, or write those that must outlast the jobs with client.checkpoint"
        )


def _print_queue_notice(table: JobTable, previous_notice: str) -> str:
    notice = describe_jobs(job for job in table.select_jobs(Phase.QUEUED) if job.reason)
    if notice and notice != previous_notice:
        print(f"Waiting for {notice}", file=sys.stderr)
    return notice


def _list_job_ids(view: View | None) -> list[str]:
    return sorted({member.job_id for member in view.members if member.job_id}) if view else []
