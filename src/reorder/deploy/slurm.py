"""Start-up of a cluster by the tasks of one Slurm job step, which meet in a shared directory."""

import os
import shutil
import socket
import time
from collections.abc import Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

from reorder.coordinator.admin import get_status
from reorder.coordinator.config import MAX_COORDINATOR_COUNT
from reorder.deploy.addresses import get_bind_host
from reorder.deploy.directories import (
    CONNECTION_FILE_NAME,
    create_connection_link,
    create_private_directory,
    lock_directory,
    remove_connection_link,
)
from reorder.deploy.launcher import Launcher
from reorder.errors import ClusterError
from reorder.transport.address import format_address, parse_address
from reorder.transport.credentials import (
    CheckpointSettings,
    ConnectionInfo,
    Credentials,
    read_connection_file,
    write_connection_file,
)

RENDEZVOUS_TIMEOUT_SECONDS = 300.0
FORMATION_TIMEOUT_SECONDS = 30.0
PROBE_TIMEOUT_SECONDS = 3.0
STOP_TIMEOUT_SECONDS = 5.0
"""The signals of scancel reach the hosts at different times."""


@dataclass(frozen=True)
class SlurmTask:
    """One task per host."""

    step_id: str
    host_index: int
    host_count: int
    job_end_time: float | None = None
    """Slurm reports it from release 23.02."""

    @classmethod
    def read_environment(cls, environment: Mapping[str, str]) -> "SlurmTask":
        try:
            step_id = f"{environment['SLURM_JOB_ID']}.{environment['SLURM_STEP_ID']}"
            task_count = int(environment["SLURM_STEP_NUM_TASKS"])
            host_count = int(environment["SLURM_STEP_NUM_NODES"])
            host_index = int(environment["SLURM_NODEID"])
        except KeyError as error:
            raise ClusterError(f"{error.args[0]} is not set; run this command under srun") from None
        if task_count != host_count:
            raise ClusterError(
                f"the step has {task_count} tasks on {host_count} hosts; pass --ntasks-per-node=1 to srun, "
                "and --count to this command for several nodes per host"
            )
        step_id += f".{environment.get('SLURM_RESTART_COUNT', '0')}"
        return cls(step_id, host_index, host_count, float(environment.get("SLURM_JOB_END_TIME", 0)) or None)

    @property
    def job_id(self) -> str:
        return self.step_id.partition(".")[0]

    def get_coordinator_indices(self) -> list[int]:
        """Hosts that are far apart in Slurm's order are the least likely to share a failure domain."""
        if self.host_count < MAX_COORDINATOR_COUNT:
            return list(range(self.host_index, MAX_COORDINATOR_COUNT, self.host_count))
        return [
            index
            for index in range(MAX_COORDINATOR_COUNT)
            if index * (self.host_count - 1) // (MAX_COORDINATOR_COUNT - 1) == self.host_index
        ]


def read_topology_label(environment: Mapping[str, str]) -> str:
    """Return the switches or the block above this host, or "" without a topology plugin of Slurm."""
    levels = environment.get("SLURM_TOPOLOGY_ADDR_PATTERN", "node").split(".")
    return ".".join(environment.get("SLURM_TOPOLOGY_ADDR", "").split(".")[: len(levels) - 1])


@contextmanager
def join_rendezvous(
    task: SlurmTask,
    launcher: Launcher,
    connection_file: Path,
    advertised_host: str,
    checkpoint: CheckpointSettings | None = None,
) -> Iterator[tuple[ConnectionInfo, Path]]:
    """Reserve the ports of this host's coordinators, and yield the connection and the path of its file.

    The directory is named after the job step, so that no task can read the file of an earlier cluster. If
    another job uses connection_file, it keeps that, and this one yields the file in the step's directory.
    """
    directory = connection_file.absolute().with_name(f"{connection_file.name}.{task.step_id}")
    create_private_directory(directory)
    for index in task.get_coordinator_indices():
        port = launcher.reserve_port(get_bind_host(advertised_host))
        temporary_path = directory / f"coordinator-{index}.new"
        temporary_path.write_text(format_address(advertised_host, port))
        temporary_path.replace(temporary_path.with_suffix(""))
    step_file = directory / CONNECTION_FILE_NAME
    with ExitStack() as stack:
        path = step_file
        if task.host_index == 0:
            connection = _create_step_file(step_file, checkpoint)
            stack.callback(os.close, lock_directory(directory))
            with suppress(ClusterError):
                if not _is_cluster_running(connection_file):
                    create_connection_link(connection_file, step_file)
                    path = connection_file.absolute()
        else:
            connection = read_connection_file(_wait_for_file(step_file))
        if task.get_coordinator_indices():
            stack.callback(_remove_files_if_stopped, connection, connection_file, step_file)
        stack.callback(launcher.close)
        yield connection, path


def _create_step_file(step_file: Path, checkpoint: CheckpointSettings | None) -> ConnectionInfo:
    try:
        paths = [step_file.with_name(f"coordinator-{index}") for index in range(MAX_COORDINATOR_COUNT)]
        connection = ConnectionInfo(
            [_wait_for_file(path).read_text() for path in paths],
            Credentials.generate(),
            checkpoint=checkpoint,
        )
        write_connection_file(step_file, connection)
    except BaseException:
        shutil.rmtree(step_file.parent, ignore_errors=True)
        raise
    return connection


def _remove_files_if_stopped(connection: ConnectionInfo, link: Path, step_file: Path) -> None:
    """step_file is the only copy of the credentials, so it stays unless most coordinators have exited."""
    deadline = time.monotonic() + STOP_TIMEOUT_SECONDS
    while not have_coordinators_exited(connection.coordinators):
        if time.monotonic() > deadline:
            return
        time.sleep(0.25)
    remove_connection_link(link, step_file)
    shutil.rmtree(step_file.parent, ignore_errors=True)


def have_coordinators_exited(addresses: list[str]) -> bool:
    """Return whether the hosts of a majority report that nothing listens at the address."""
    return sum(map(_is_connection_refused, addresses)) > len(addresses) // 2


def _is_connection_refused(address: str) -> bool:
    try:
        socket.create_connection(parse_address(address), PROBE_TIMEOUT_SECONDS).close()
    except OSError as error:
        return isinstance(error, ConnectionRefusedError)
    return False


def _is_cluster_running(connection_file: Path) -> bool:
    """Ask the coordinators, because a lock on a shared file system may be invisible to other hosts."""
    try:
        get_status(read_connection_file(connection_file), PROBE_TIMEOUT_SECONDS)
    except (ClusterError, OSError, ValueError):
        return False
    return True


def _wait_for_file(path: Path) -> Path:
    deadline = time.monotonic() + RENDEZVOUS_TIMEOUT_SECONDS
    while path.name not in os.listdir(path.parent):  # NFS caches the failure of a lookup by name.
        if time.monotonic() > deadline:
            raise ClusterError(
                f"{path} did not appear within {RENDEZVOUS_TIMEOUT_SECONDS} seconds; its directory must be "
                "on a file system that every host shares"
            )
        time.sleep(0.25)
    return path
