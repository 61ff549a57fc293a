"""SlurmCluster and PBSCluster: coordinators on this host, and nodes in batch jobs."""

import atexit
import os
import re
import secrets
import shlex
import shutil
import socket
import sys
import tempfile
import threading
import time
from collections.abc import Mapping, Sequence
from contextlib import ExitStack, suppress
from datetime import timedelta
from math import ceil, inf
from pathlib import Path
from typing import Any, Self

import msgspec

from reorder.coordinator.admin import get_status
from reorder.coordinator.config import ClusterSettings
from reorder.deploy.addresses import get_interface_address
from reorder.deploy.batch.client_checks import POLL_SECONDS, wait_for_batch_nodes
from reorder.deploy.batch.controller_handle import ControllerArguments, ControllerHandle
from reorder.deploy.batch.coordinators import CoordinatorLauncher
from reorder.deploy.batch.job_script import JobTemplate
from reorder.deploy.batch.schedulers import JobRequest, PBSScheduler, Scheduler, SlurmScheduler
from reorder.deploy.batch.state import (
    LIVE_PHASES,
    Job,
    JobTable,
    Phase,
    format_duration,
    read_job_table,
    write_job_table,
)
from reorder.deploy.checkpointing import (
    DEFAULT_INTERVAL,
    StandbyWriter,
    make_checkpoint_settings,
    record_checkpoint_settings,
)
from reorder.deploy.directories import CONNECTION_FILE_NAME, create_private_directory
from reorder.deploy.local import list_inherited_modules
from reorder.deploy.resources import check_count, parse_size
from reorder.driver.frontend.process_exit import close_at_exit
from reorder.driver.frontend.session import Session, get_session, is_session_deferred, notify_shutdown
from reorder.errors import ClusterError
from reorder.files.scratch_location import (
    clear_default_scratch,
    make_scratch_defaults,
    record_scratch_defaults,
)
from reorder.notebook.markup import format_bytes, render_card, render_fields, render_table
from reorder.protocol.coordination import ClusterStatus
from reorder.transport.credentials import write_connection_file

_DEFAULT_SETTINGS = ClusterSettings()
_MAX_RENDERED_JOB_COUNT = 50
_UNIT_SECONDS = {"ms": 0.001, "": 1, "s": 1, "m": 60, "h": 3600}


class BatchCluster:
    """Three coordinators on this host, and nodes in jobs that are replaced before their wall time.

    Pass the cluster or its address to reorder.connect. Its jobs are cancelled on close, or when this process
    dies. The parameters have the names that dask-jobqueue gives them; see docs/operations/batch.md.

    Args:
        n_workers: Nodes to start with, as in scale.
        cores: Per job.
        memory: Per job, in bytes or as a string such as "64GiB". The nodes' memory_limit is half of it.
        processes: Nodes per job, which share its cores.
        walltime: Of each job, in the scheduler's format or as a timedelta.
        queue: The queue or partition.
        account: The project that is charged.
        interface: Network interface of the nodes and the coordinators, such as "ib0".
        scheduler_options: "interface" or "host" for the coordinators, if those of this host differ.
        local_directory: For spilled blocks. Variables in it are expanded in the job. By default $TMPDIR.
        log_directory: Keeps the output of the jobs. By default it is removed on close.
        shared_temp_directory: For the connection file, which the jobs must be able to read.
        job_extra_directives: Further directives, without their prefix.
        job_directives_skip: Omit each generated directive that contains one of these strings.
        job_script_prologue: Shell commands that run before the nodes start.
        job_script_epilogue: Shell commands that run after they have exited.
        python: The interpreter of the jobs, or a command that runs one. By default this process's.
        worker_extra_args: Further options of `reorder node`.
        death_timeout: Seconds without a coordinator after which a job ends by itself.
        replicas: Copies of each committed block.
        failure_timeout: Seconds of silence after which a node is evicted.
        scratch: The default of its clients: a shared directory or a URL, for data that does not fit.
        scratch_options: The storage_options of that URL. The connection file holds them.
        checkpoint: A shared directory or a URL. The published names are resumed from it, and written to it.
        checkpoint_interval: Seconds between those checkpoints, while the names change.
        checkpoint_options: The storage_options of that URL. The connection file holds them.
    """

    def __init__(
        self,
        scheduler: Scheduler,
        n_workers: int = 0,
        *,
        cores: int,
        memory: int | str,
        processes: int = 1,
        walltime: str | timedelta = "00:30:00",
        queue: str | None = None,
        account: str | None = None,
        job_name: str = "reorder",
        interface: str | None = None,
        scheduler_options: Mapping[str, str] | None = None,
        local_directory: str | os.PathLike[str] | None = None,
        log_directory: str | os.PathLike[str] | None = None,
        shared_temp_directory: str | os.PathLike[str] = "~/.reorder",
        job_extra_directives: Sequence[str] = (),
        job_directives_skip: Sequence[str] = (),
        job_script_prologue: Sequence[str] = (),
        job_script_epilogue: Sequence[str] = (),
        shebang: str = "#!/usr/bin/env bash",
        python: str | os.PathLike[str] | None = None,
        worker_extra_args: Sequence[str] = (),
        death_timeout: float | str = 120.0,
        replicas: int = _DEFAULT_SETTINGS.replica_count,
        failure_timeout: float = _DEFAULT_SETTINGS.failure_timeout,
        scratch: str | os.PathLike[str] | None = None,
        scratch_options: Mapping[str, Any] | None = None,
        checkpoint: str | os.PathLike[str] | None = None,
        checkpoint_interval: float = DEFAULT_INTERVAL,
        checkpoint_options: Mapping[str, Any] | None = None,
    ) -> None:
        scratch_defaults = make_scratch_defaults(scratch, scratch_options)
        checkpoint_settings = make_checkpoint_settings(checkpoint, checkpoint_interval, checkpoint_options)
        cores, memory_bytes = check_count(cores, "cores"), parse_size(memory, "memory")
        if check_count(processes, "processes") > cores:
            raise ValueError(f"processes={processes} exceeds cores={cores}, which is the total of one job")
        walltime_seconds = _parse_walltime(walltime, scheduler)
        settings = ClusterSettings(
            replica_count=check_count(replicas, "replicas"), failure_timeout=failure_timeout
        )
        host = _choose_coordinator_host(interface, scheduler_options or {})
        python = os.fspath(python or sys.executable)
        node_options = {
            "death-timeout": _parse_seconds(death_timeout, "death_timeout"),
            "interface": interface,
            "local-directory": local_directory and os.fspath(local_directory),
        }
        self._directory = _create_cluster_directory(shared_temp_directory)
        self.address = str(self._directory / CONNECTION_FILE_NAME)
        """Path of the connection file."""
        self.log_directory = _expand_path(log_directory or self._directory)
        self._owner_pid, self._close_lock = os.getpid(), threading.Lock()
        with ExitStack() as stack:
            stack.callback(shutil.rmtree, self._directory, ignore_errors=True)
            self._template = JobTemplate(
                scheduler,
                JobRequest(
                    job_name,
                    queue,
                    account,
                    cores,
                    memory_bytes,
                    walltime_seconds,
                    self.log_directory,
                    f"reorder-{secrets.token_hex(8)}",
                ),
                processes,
                shebang,
                _check_lines(job_directives_skip, "job_directives_skip"),
                _check_lines(job_extra_directives, "job_extra_directives"),
                _check_lines(job_script_prologue, "job_script_prologue"),
                _check_lines(job_script_epilogue, "job_script_epilogue"),
                [python] if os.path.exists(python) else shlex.split(python),
                [
                    f"--connection-file={self.address}",
                    *(f"--{name}={value}" for name, value in node_options.items() if value),
                    *(f"--preload={name}" for name in list_inherited_modules()),
                    *_check_lines(worker_extra_args, "worker_extra_args"),
                ],
            )
            self.job_script()  # Rejects text that a directive cannot hold.
            create_private_directory(self.log_directory)
            self._launcher = CoordinatorLauncher()
            stack.callback(self._launcher.close)
            self.connection = self._launcher.start_coordinators(host, settings)
            self._coordinators = self.connection.coordinators
            write_connection_file(self.address, self.connection)
            record_scratch_defaults(self.address, self.connection, scratch_defaults, self._owner_pid)
            record_checkpoint_settings(self.address, self.connection, checkpoint_settings)
            write_job_table(
                self._directory, msgspec.json.encode(JobTable(replica_count=settings.replica_count))
            )
            self._standby_writer = StandbyWriter(self.address, self.connection, self._launcher)
            stack.callback(self._standby_writer.close)
            arguments = ControllerArguments(
                self._template,
                self.connection,
                settings.replica_count,
                self._owner_pid,
                self._launcher.get_launcher_pids(),
                os.getcwd(),
                dict(os.environ),
            )
            self._controller = ControllerHandle(self._directory, arguments)
            stack.pop_all()
        atexit.register(self._close_at_exit)
        try:
            if n_workers:
                self.scale(n_workers)
        except BaseException:
            self.close()
            raise

    def job_script(self) -> str:
        """Return the script that is submitted for each job."""
        return self._template.render_script(self._template.node_count)

    def scale(
        self,
        n: int | None = None,
        *,
        jobs: int | None = None,
        cores: int | None = None,
        memory: int | str | None = None,
    ) -> None:
        """Keep enough jobs for n nodes, or for the given total of jobs, cores or memory. This ends adapt.

        Growing returns once the jobs are submitted. Shrinking syncs this process's client, and returns once
        the leaving jobs have been drained. ClusterError means that the scheduler has rejected a job, or that
        the arrays do not fit in the smaller cluster.
        """
        job_count = self._count_jobs({"n": n, "jobs": jobs, "cores": cores, "memory": memory})
        if job_count is None:
            raise TypeError("scale needs one of n, jobs, cores and memory")
        if job_count < len(self._read_table().select_jobs(Phase.SERVING)) and (
            session := self._find_session()
        ):
            session.sync()  # The controller knows the size of committed arrays only.
        is_shrinking = job_count < self._read_table().target_job_count
        self._controller.call_method("scale_jobs", job_count)
        while is_shrinking and not self._controller.call_method("has_drained_surplus"):
            time.sleep(POLL_SECONDS)

    def adapt(
        self,
        minimum: int | None = None,
        maximum: int | None = None,
        *,
        minimum_jobs: int | None = None,
        maximum_jobs: int | None = None,
        interval: float | str = 10.0,
        wait_count: int = 6,
    ) -> None:
        """Let the number of jobs follow the load. minimum and maximum count nodes.

        The cluster doubles after a busy interval, and grows when its arrays near the size of its memory.
        After wait_count idle intervals it shrinks to what they need, but keeps a job for each copy.
        """
        min_count = self._count_jobs({"minimum": minimum, "minimum_jobs": minimum_jobs}) or 0
        max_count = self._count_jobs({"maximum": maximum, "maximum_jobs": maximum_jobs})
        if max_count is None or max_count < max(1, min_count):
            raise ValueError(
                f"adapt needs a maximum or maximum_jobs of at least {max(1, min_count)} job(s), "
                f"got {max_count}"
            )
        seconds = _parse_seconds(interval, "interval")
        idle_timeout = seconds * check_count(wait_count, "wait_count")
        self._controller.call_method("adapt_jobs", min_count, max_count, seconds, idle_timeout)

    def wait_for_nodes(self, node_count: int | None = None, timeout: float | str | None = None) -> None:
        """Return once node_count nodes have joined, by default those of all requested jobs.

        Print why jobs are queued. Raise ClusterError with the scheduler's reason as soon as too many have
        ended, and TimeoutError after timeout seconds.
        """
        if node_count is None:
            table = self._read_table()
            node_counts = [job.node_count for job in table.select_jobs(*LIVE_PHASES) if not job.is_expiring]
            requested_count = max(table.target_job_count * self._template.node_count, sum(node_counts))
            node_count = max(requested_count, table.replica_count, 1)
        seconds = inf if timeout is None else _parse_seconds(timeout, "timeout")
        wait_for_batch_nodes(self.address, self.connection, check_count(node_count, "node_count"), seconds)

    wait_for_workers = wait_for_nodes

    def get_jobs(self) -> list[Job]:
        """Return the present jobs, and those that have ended since the last scale or adapt."""
        return self._read_table().jobs

    def get_status(self, timeout: float = 10.0) -> ClusterStatus:
        return get_status(self.connection, timeout)

    def close(self) -> None:
        """Cancel every job and stop the coordinators. Only what a checkpoint holds remains."""
        if os.getpid() != self._owner_pid:
            return
        checkpoint_failure = self._standby_writer.close()
        notify_shutdown(self._coordinators)
        with self._close_lock:
            self._controller.stop_steps()
            self._launcher.close()
            self._controller.close()
            table = self._read_table()  # It is left only if the controller was killed.
            shutil.rmtree(self._directory, ignore_errors=True)
            if job_ids := [job.job_id for job in table.jobs if job.phase != Phase.ENDED]:
                self._template.scheduler.cluster_name = table.cluster_name
                self._template.scheduler.cancel_jobs(job_ids)
            clear_default_scratch(self.connection)
        atexit.unregister(self._close_at_exit)
        if checkpoint_failure:
            raise ClusterError(checkpoint_failure)

    def _close_at_exit(self) -> None:
        close_at_exit(lambda *_: self.close())

    def __fspath__(self) -> str:
        """Let connect take the cluster in place of its address."""
        return self.address

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def __repr__(self) -> str:
        table = self._read_table()
        counts = {phase.value: len(table.select_jobs(phase)) for phase in Phase if phase != Phase.ENDED}
        fields = [f"nodes={table.node_count}", *(f"{name}_jobs={n}" for name, n in counts.items() if n)]
        state = " ".join(fields) if self._controller.is_running else "closed"
        return f"<reorder.{type(self).__name__} {state} address={self.address!r}>"

    def _repr_html_(self) -> str:
        table, request, now = self._read_table(), self._template.request, time.time()
        summary = {
            "Nodes": table.node_count if self._controller.is_running else "closed",
            "Requested jobs": table.target_job_count,
            "Each job": f"{request.cores} cores, {format_bytes(request.memory_bytes)}",
            "Wall time": format_duration(request.walltime),
            "Address": self.address,
        } | ({"Scheduler error": table.scheduler_error} if table.scheduler_error else {})
        rows = [
            (job.job_id, job.phase.value, job.state, job.reason, _format_time_left(job, now))
            for job in table.jobs
            if not (job.is_released and job.phase == Phase.ENDED)
        ]
        headings = ("Job", "Phase", "State", "Reason", "Time left")
        tables = [render_table(headings, rows[-_MAX_RENDERED_JOB_COUNT:])] if rows else []
        return render_card(f"reorder.{type(self).__name__}", render_fields(summary), *tables)

    def _read_table(self) -> JobTable:
        return read_job_table(self.address) or JobTable()

    def _find_session(self) -> Session | None:
        if is_session_deferred():
            return None
        with suppress(ClusterError):
            if (session := get_session()).is_usable and session.channel.coordinators == self._coordinators:
                return session
        return None

    def _count_jobs(self, amounts: dict[str, Any]) -> int | None:
        """Return the jobs that provide every one of amounts, which are by parameter name."""
        request, counts = self._template.request, []
        units = {"cores": request.cores, "memory": request.memory_bytes}
        for name, amount in amounts.items():
            if amount is None:
                continue
            if amount != 0:
                amount = parse_size(amount, name) if name == "memory" else check_count(amount, name)
            unit = 1 if name.endswith("jobs") else units.get(name, self._template.node_count)
            counts.append(ceil(amount / unit))
        return max(counts, default=None)


class SlurmCluster(BatchCluster):
    """A BatchCluster that uses sbatch, squeue and scancel. options are the parameters of BatchCluster.

    Args:
        job_cpu: The CPUs to request for each job, if not cores.
        job_mem: The memory to request, in Slurm's format, if not memory.
    """

    def __init__(
        self, n_workers: int = 0, *, job_cpu: int | None = None, job_mem: str | None = None, **options: Any
    ) -> None:
        super().__init__(SlurmScheduler(job_cpu, job_mem), n_workers, **options)


class PBSCluster(BatchCluster):
    """A BatchCluster that uses qsub, qstat and qdel. options are the parameters of BatchCluster.

    Args:
        resource_spec: The argument of -l, by default "select=1:ncpus=CORES:mem=MEMORY".
    """

    def __init__(self, n_workers: int = 0, *, resource_spec: str | None = None, **options: Any) -> None:
        options["account"] = options.get("account") or os.environ.get("PBS_ACCOUNT")
        super().__init__(PBSScheduler(resource_spec), n_workers, **options)


def _parse_walltime(walltime: str | timedelta, scheduler: Scheduler) -> float:
    text = format_duration(walltime.total_seconds()) if isinstance(walltime, timedelta) else str(walltime)
    seconds = scheduler.parse_walltime(text)
    if seconds is None or seconds < 1:
        raise ValueError(f"walltime={walltime!r} is not a positive duration such as '01:30:00'")
    return seconds


def _parse_seconds(duration: float | str, parameter: str) -> float:
    match = re.fullmatch(r"(\d+(?:\.\d+)?) *(ms|s|m|h|)", str(duration))
    if match is None or not float(match[1]):
        raise ValueError(f"{parameter}={duration!r} is not a positive number of seconds, or such as '10s'")
    return float(match[1]) * _UNIT_SECONDS[match[2]]


def _check_lines(lines: Sequence[str] | None, parameter: str) -> list[str]:
    if isinstance(lines, str) or not all(isinstance(line, str) for line in lines or ()):
        raise TypeError(f"{parameter}={lines!r} must be a list of strings")
    return list(lines or ())


def _choose_coordinator_host(interface: str | None, options: Mapping[str, str]) -> str:
    if unknown_keys := sorted(options.keys() - {"host", "interface"}):
        raise ValueError(f"scheduler_options has {unknown_keys}, but takes only 'host' and 'interface'")
    if "host" in options:
        return options["host"]
    interface = options.get("interface", interface)
    try:
        return get_interface_address(interface) if interface else socket.gethostname()
    except ValueError as error:
        raise ValueError(
            f"{error}. If only the jobs have it, add scheduler_options={{'interface': ...}}"
        ) from None


def _expand_path(path: str | os.PathLike[str]) -> Path:
    return Path(os.path.expandvars(path)).expanduser().absolute()


def _create_cluster_directory(parent: str | os.PathLike[str]) -> Path:
    create_private_directory(_expand_path(parent))
    return Path(tempfile.mkdtemp(prefix="cluster-", dir=_expand_path(parent)))


def _format_time_left(job: Job, now: float) -> str:
    seconds = job.get_remaining_seconds(now)
    return "" if seconds == inf or job.phase == Phase.ENDED else format_duration(max(0, seconds))
