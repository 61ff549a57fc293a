"""The commands that start one host's part of a cluster."""

import os
import re
import socket
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import click

from reorder.cli import options
from reorder.cli.foreground import stop_on_signal, wait_for_servers
from reorder.coordinator.admin import get_status, replace_coordinator
from reorder.coordinator.config import MARKER_DIRECTORY_NAME, MAX_COORDINATOR_COUNT, ClusterSettings
from reorder.deploy.addresses import get_bind_host, get_interface_address
from reorder.deploy.batch.allocation import poll_end_time
from reorder.deploy.checkpointing import StandbyWriter, make_checkpoint_settings
from reorder.deploy.directories import check_link_available, create_private_directory
from reorder.deploy.host import NodeOptions, start_coordinator, start_nodes
from reorder.deploy.launcher import Launcher
from reorder.deploy.slurm import FORMATION_TIMEOUT_SECONDS, SlurmTask, join_rendezvous
from reorder.errors import ClusterError
from reorder.transport.address import parse_address
from reorder.transport.credentials import (
    ConnectionInfo,
    Credentials,
    read_connection_file,
    write_connection_file,
)

_REPLACED_MARKER_NAME = f"{MARKER_DIRECTORY_NAME}/replaced-address"

_count_option = click.option("--count", type=options.POSITIVE_INTEGER, default=1, help="Nodes per host.")
_interface_option = click.option("--interface", help="Network interface to use, such as ib0.")
_POSITIVE_SECONDS = click.FloatRange(min=0, min_open=True)


def _set_temporary_root(context: click.Context, parameter: click.Parameter, path: str | None) -> None:
    if path is None:
        return
    expanded_path = os.path.expanduser(os.path.expandvars(path))
    if variable := re.search(r"\$\{?\w+\}?", expanded_path):
        raise click.BadParameter(f"{variable[0]} is not set on host {socket.gethostname()}")
    create_private_directory(Path(expanded_path))
    tempfile.tempdir = os.path.abspath(expanded_path)


_local_directory_option = click.option(
    "--local-directory",
    metavar="DIRECTORY",
    expose_value=False,
    callback=_set_temporary_root,
    help="Parent of the temporary directory. Variables in it are expanded.  [default: $TMPDIR]",
)


@click.command("init")
@click.argument("coordinators", metavar="HOST:PORT...", nargs=-1, required=True)
@options.connection_file_option
def create_connection_file(coordinators: tuple[str, ...], connection_file: Path) -> None:
    """Create credentials for a new cluster with coordinators at these addresses, normally three.

    Copy the file to every host, keeping its mode of 0600.
    """
    if len(coordinators) > MAX_COORDINATOR_COUNT:
        raise click.UsageError(f"got {len(coordinators)} addresses, expected at most {MAX_COORDINATOR_COUNT}")
    connection = ConnectionInfo(list(coordinators), Credentials.generate())
    check_link_available(connection_file)
    create_private_directory(connection_file.parent)
    write_connection_file(connection_file, connection)
    click.echo(f"Wrote {connection_file}")


@click.command("node")
@options.connection_file_option
@_count_option
@options.data_directory_option
@options.resource_options
@options.node_network_options
@_interface_option
@_local_directory_option
@click.option("--job-id", default="", help="Of the batch job whose end also ends these nodes.")
@click.option("--walltime", type=_POSITIVE_SECONDS, help="Seconds until that job ends, for the status.")
@click.option(
    "--death-timeout",
    type=_POSITIVE_SECONDS,
    help="Stop once no leader has answered for this many seconds.  [default: never]",
)
def run_nodes(
    connection_file: Path,
    count: int,
    data_directory: Path | None,
    preload: list[str],
    interface: str | None,
    walltime: float | None,
    **node_options: Any,
) -> None:
    """Run nodes on this host until Ctrl-C or `reorder down`. They wait for the coordinators to start.

    On Ctrl-C or SIGTERM they first hand their data to the other nodes.
    """
    connection = read_connection_file(connection_file)
    if interface and not node_options["advertised_host"]:
        node_options["advertised_host"] = get_interface_address(interface)
    node_options["job_end_time"] = walltime and time.time() + walltime
    with stop_on_signal(), Launcher(data_directory, preload) as launcher:
        start_nodes(launcher, connection, count, NodeOptions(**node_options))
        click.echo(f"Started {count} node(s). Data and logs: {launcher.data_directory}")
        wait_for_servers(launcher)


@click.command("coordinator")
@click.argument("address", metavar="HOST:PORT")
@options.connection_file_option
@options.data_directory_option
@click.option("--bootstrap", is_flag=True, help="Create the cluster. Only for each replica's first start.")
@click.option(
    "--expected-nodes",
    type=options.POSITIVE_INTEGER,
    default=1,
    help="The cluster starts once this many nodes have joined.",
)
@click.option("--replace", "old_address", metavar="HOST:PORT", help="Replace the replica at this address.")
@click.option(
    "--trust-disk",
    is_flag=True,
    help="Vote without catching up. Loses committed data if the data directory is an old copy.",
)
@options.make_policy_options(is_inherited=True)
@click.option("--count", type=click.IntRange(min=0), default=0, help="Nodes to run on this host as well.")
@options.resource_options
@options.node_network_options
def run_coordinator(
    address: str,
    connection_file: Path,
    data_directory: Path | None,
    bootstrap: bool,
    expected_nodes: int,
    old_address: str | None,
    trust_disk: bool,
    replicas: int | None,
    failure_timeout: float | None,
    count: int,
    preload: list[str],
    **node_options: Any,
) -> None:
    """Run the coordinator replica at HOST:PORT until Ctrl-C or `reorder down`."""
    connection = read_connection_file(connection_file)
    host, port = parse_address(address)
    if old_address is None and address not in connection.coordinators:
        raise click.UsageError(
            f"{address} is not one of coordinators={connection.coordinators}; to move one, pass --replace"
        )
    if old_address is not None and bootstrap:
        raise click.UsageError("--replace joins an existing cluster, so it excludes --bootstrap")
    if old_address is not None and data_directory is None and get_status(connection, 60).has_data_directory:
        raise click.UsageError(
            "the other coordinators keep their logs across a stop, so pass --data-directory"
        )
    settings = ClusterSettings.from_options(
        expected_node_count=expected_nodes, replica_count=replicas, failure_timeout=failure_timeout
    )
    bind_host = node_options["bind_host"] or get_bind_host(host)
    with stop_on_signal(), Launcher(data_directory, preload) as launcher:
        launcher.reserve_port(bind_host, port)
        start_coordinator(
            launcher,
            "coordinator",
            connection,
            address,
            settings,
            bind_host=bind_host,
            bootstrap=bootstrap,
            trust_disk=trust_disk,
        )
        # A service manager repeats the command, also when there is no leader or old_address is in use again.
        marker_path = launcher.data_directory / "coordinator" / _REPLACED_MARKER_NAME
        is_replaced = address in connection.coordinators and marker_path.exists()
        if old_address is not None and not (is_replaced and marker_path.read_text() == old_address):
            status = replace_coordinator(connection, old_address, address)
            connection.coordinators = [replica.address for replica in status.replicas]
            write_connection_file(connection_file.resolve(), connection)
            create_private_directory(marker_path.parent)
            marker_path.touch(0o600)
            marker_path.write_text(old_address)
            click.echo(f"Replaced {old_address}. Copy the updated {connection_file} to the other hosts.")
        if count:
            start_nodes(launcher, connection, count, NodeOptions(**node_options))
        click.echo(f"Started {address} and {count} node(s). Data and logs: {launcher.data_directory}")
        wait_for_servers(launcher)


def _close_standby(standby: StandbyWriter) -> None:
    if message := standby.close():
        raise ClusterError(message)


@click.command("slurm")
@options.connection_file_option
@_count_option
@_interface_option
@_local_directory_option
@options.failure_domain_option
@options.resource_options
@options.checkpoint_options
@options.make_policy_options()
def run_slurm_task(
    connection_file: Path,
    count: int,
    interface: str | None,
    preload: list[str],
    replicas: int,
    failure_timeout: float,
    checkpoint: str | None,
    checkpoint_interval: float,
    **node_options: Any,
) -> None:
    """Run under `srun --ntasks-per-node=1`, with the connection file on a shared file system.

    Every host runs nodes, and the first, middle and last also run a coordinator each.
    """
    task = SlurmTask.read_environment(os.environ)
    advertised_host = get_interface_address(interface) if interface else socket.gethostname()
    checkpoint_settings = make_checkpoint_settings(checkpoint, checkpoint_interval, None)
    node_count = count * task.host_count
    settings = ClusterSettings(
        expected_node_count=node_count,
        replica_count=min(replicas, node_count),
        failure_timeout=failure_timeout,
        formation_timeout=FORMATION_TIMEOUT_SECONDS,
    )
    with (
        stop_on_signal(),
        Launcher(None, preload) as launcher,
        join_rendezvous(task, launcher, connection_file, advertised_host, checkpoint_settings) as (
            connection,
            path,
        ),
        ExitStack() as stack,
    ):
        job_end_time = task.job_end_time
        if checkpoint and task.get_coordinator_indices():
            job_end_time = stack.enter_context(poll_end_time(task.job_id, path, job_end_time))
        for index in task.get_coordinator_indices():
            address = connection.coordinators[index]
            start_coordinator(launcher, f"coordinator-{index}", connection, address, settings, bootstrap=True)
        start_nodes(
            launcher,
            connection,
            count,
            NodeOptions(
                advertised_host=advertised_host,
                job_id=task.job_id,
                job_end_time=job_end_time,
                **node_options,
            ),
        )
        if task.host_index == 0:
            stack.callback(_close_standby, StandbyWriter(path, connection, launcher))
            click.echo(f"Connect with: reorder.connect({str(path)!r})")
            if path != connection_file.absolute():
                click.echo(f"{connection_file} belongs to another cluster, and was left as it is.", err=True)
        wait_for_servers(launcher)
