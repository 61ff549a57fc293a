"""The commands that inspect or stop a running cluster."""

import shutil
import signal
import time
from contextlib import ExitStack
from functools import partial
from math import inf
from pathlib import Path

import click
import msgspec
from prometheus_client import CollectorRegistry, start_http_server

from reorder.cli import options
from reorder.cli.foreground import stop_on_signal
from reorder.cli.report import StatusCollector, format_status
from reorder.coordinator.admin import drain_nodes, get_status
from reorder.coordinator.shutdown import shut_down_cluster
from reorder.deploy.directories import find_running_servers, is_directory_locked
from reorder.deploy.launcher import STOP_GRACE_SECONDS
from reorder.driver.frontend.session import notify_shutdown
from reorder.errors import ClusterError
from reorder.protocol.coordination import ClusterStatus
from reorder.transport.credentials import ConnectionInfo, read_connection_file

WATCH_INTERVAL_SECONDS = 1.0
LAUNCHER_EXIT_SECONDS = 2.0
_SUMMARY_LINE_COUNT = 14


@click.command("status")
@options.connection_file_option
@click.option("--watch", is_flag=True, help="Refresh every second until Ctrl-C.")
@click.option("--json", "as_json", is_flag=True, help="Print one line of JSON per refresh.")
@options.timeout_option
def show_status(connection_file: Path, watch: bool, as_json: bool, timeout: float) -> None:
    """Show the coordinators, the nodes and the committed data."""
    connection = read_connection_file(connection_file)
    if not watch:
        click.echo(_fetch_report(connection, timeout, as_json, None))
        return
    with stop_on_signal():
        while True:
            node_limit = max(1, shutil.get_terminal_size().lines - _SUMMARY_LINE_COUNT)
            try:
                report = _fetch_report(connection, timeout, as_json, node_limit)
            except ClusterError as error:
                report = msgspec.json.encode({"error": str(error)}).decode() if as_json else str(error)
            if not as_json:
                click.clear()
            click.echo(report)
            time.sleep(WATCH_INTERVAL_SECONDS)


def _poll_status(connection: ConnectionInfo, timeout: float) -> ClusterStatus:
    """Also update connection.coordinators, so that later calls follow a replacement."""
    status = get_status(connection, timeout)
    connection.coordinators = [replica.address for replica in status.replicas]
    return status


def _fetch_report(connection: ConnectionInfo, timeout: float, as_json: bool, node_limit: int | None) -> str:
    status = _poll_status(connection, timeout)
    if not as_json:
        return format_status(status, node_limit)
    # The wire form of ClusterStatus and Member is an array, without the names of the fields.
    members = [
        msgspec.structs.asdict(entry.member)
        | {"software": dict(entry.member.software), "heartbeat_age": entry.heartbeat_age}
        | {"epoch": entry.epoch, "metrics": entry.metrics, "is_draining": entry.is_draining}
        | {"disk_error": entry.disk_error}
        for entry in status.members
    ]
    return msgspec.json.encode(msgspec.structs.asdict(status) | {"members": members}).decode()


@click.command("down")
@options.connection_file_option
@options.timeout_option
def stop_cluster(connection_file: Path, timeout: float) -> None:
    """Stop the coordinators and the nodes. For a cluster from `reorder up`, wait until they have exited.

    The exit status is 0 only if each node with a data directory has confirmed the write of its blocks.
    A cluster with --checkpoint first detaches its client and writes the published names.
    """
    data_directory = connection_file.resolve().parent
    # The launcher of a LocalCluster outlives its servers. Only that of a command has a link to the file.
    launcher_timeout = inf if connection_file.is_symlink() else LAUNCHER_EXIT_SECONDS
    connection = read_connection_file(connection_file)
    server_directories = find_running_servers(data_directory, connection.credentials)
    stop_timeout = timeout + 2 * STOP_GRACE_SECONDS
    with ExitStack() as resources:
        checkpoint_failure = None
        if connection.checkpoint is not None:
            from reorder.cli.checkpoint_standby import finish_checkpoints  # It imports the client.

            if message := resources.enter_context(
                finish_checkpoints(str(connection_file.resolve()), timeout)
            ):
                url = connection.checkpoint.url
                checkpoint_failure = f"its final checkpoint at {url} was not written: {message}"
        failure = shut_down_cluster(connection, timeout, stop_timeout, partial(click.echo, err=True))
        notify_shutdown(connection.coordinators)
    failure = "\n".join(filter(None, [checkpoint_failure, failure])) or None
    # The locks only tell when the directories can be used again.
    if not _wait_for_locks(server_directories, stop_timeout):
        raise ClusterError(f"the cluster in {data_directory} accepted the request but is still running")
    _wait_for_locks([data_directory], min(launcher_timeout, stop_timeout))
    if failure is not None:
        raise ClusterError(f"the cluster accepted the request to stop, but {failure}")
    click.echo("Stopped the cluster.")


def _wait_for_locks(directories: list[Path], timeout: float) -> bool:
    """Return whether all of directories were unlocked within timeout seconds."""
    deadline = time.monotonic() + timeout
    while any(map(is_directory_locked, directories)):
        if time.monotonic() > deadline:
            return False
        time.sleep(0.05)
    return True


@click.command("drain")
@click.argument("names", metavar="NAME...", nargs=-1, required=True)
@options.connection_file_option
@click.option(
    "--timeout", type=click.FloatRange(min=0, min_open=True), default=3600.0, help="Seconds to wait."
)
def drain_members(names: tuple[str, ...], connection_file: Path, timeout: float) -> None:
    """Move the data of some nodes to the others, and return once they may be killed. They then exit.

    NAME is a node id, or the label of a host or failure domain for all of its nodes. Name every node that is
    to leave in one call.
    """
    connection = read_connection_file(connection_file)
    members = [entry.member for entry in get_status(connection).members]
    node_ids = [
        node_id
        for name in names
        for node_id in [
            member.node_id for member in members if name in (member.host, member.failure_domain or None)
        ]
        or [name]
    ]
    drain_nodes(connection, node_ids, timeout)
    click.echo(f"Drained {', '.join(node_ids)}.")


@click.command("metrics")
@options.connection_file_option
@click.option("--port", type=click.IntRange(0, 65535), default=9464, help="HTTP port; 0 picks a free one.")
@click.option("--bind-host", default="127.0.0.1", help="The metrics are served without authentication.")
@click.option("--timeout", default=5.0, help="Seconds to wait for the leader on each scrape.")
def serve_metrics(connection_file: Path, port: int, bind_host: str, timeout: float) -> None:
    """Serve the cluster's status at /metrics in Prometheus format, until Ctrl-C."""
    connection = read_connection_file(connection_file)
    registry = CollectorRegistry()
    registry.register(StatusCollector(lambda: _poll_status(connection, timeout)))
    with stop_on_signal():
        server, _ = start_http_server(port, bind_host, registry)
        click.echo(f"Serving http://{bind_host}:{server.server_port}/metrics")
        signal.pause()
