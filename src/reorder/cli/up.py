"""The up command."""

import os
import signal
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import click

from reorder.cli import options
from reorder.cli.foreground import stop_on_signal, wait_for_servers
from reorder.deploy.directories import (
    CONNECTION_FILE_NAME,
    check_link_available,
    is_same_entry,
    link_connection_file,
)
from reorder.deploy.local import LocalCluster


@click.command("up")
@click.option("--nodes", type=options.POSITIVE_INTEGER, default=4, help="Number of nodes.")
@click.option("--detach", is_flag=True, help="Return once the cluster is ready, and leave it running.")
@options.connection_file_option
@options.data_directory_option
@options.resource_options
@options.checkpoint_options
@options.make_policy_options(is_inherited=True)
@click.option(
    "--advertised-host", default="127.0.0.1", help="Address of this host, if other hosts are to join."
)
@click.option(
    "--scratch", help="A shared directory or a URL, for data that does not fit. Clients inherit it."
)
def start_cluster(detach: bool, connection_file: Path, **cluster_options: Any) -> None:
    """Start three coordinators and some nodes on this host. Ctrl-C or `reorder down` stops them.

    A resumed cluster keeps at least 2 copies, unless you repeat --replicas 1.
    """
    data_directory = cluster_options["data_directory"]
    if data_directory is None or not is_same_entry(connection_file, data_directory / CONNECTION_FILE_NAME):
        check_link_available(connection_file)
    release_parent = _fork_daemon() if detach else None
    with (
        stop_on_signal(),
        LocalCluster(**cluster_options) as cluster,
        link_connection_file(connection_file, Path(cluster.address)),
    ):
        click.echo(
            f"Started {cluster.node_count} node(s) of {cluster.resources.executor_count} executor(s).\n"
            f"Data and logs: {cluster.data_directory}\n"
            f"Connect with: reorder.connect({str(connection_file.absolute())!r})"
        )
        if release_parent is not None:
            release_parent()
        wait_for_servers(cluster.launcher)


def _fork_daemon() -> Callable[[], None]:
    """Return in a child in a new session. The parent exits when the child calls the result, or exits."""
    read_descriptor, write_descriptor = os.pipe()
    if pid := os.fork():
        os.close(write_descriptor)
        try:
            is_ready = os.read(read_descriptor, 1)
        except KeyboardInterrupt:
            os.kill(pid, signal.SIGTERM)
            is_ready = b""
        if not is_ready:
            os.waitpid(pid, 0)
        sys.exit(0 if is_ready else 1)
    os.close(read_descriptor)
    os.setsid()

    def release_parent() -> None:
        with open(os.devnull, "r+b") as null_device:
            for descriptor in (0, 1, 2):
                os.dup2(null_device.fileno(), descriptor)
        os.write(write_descriptor, b"1")
        os.close(write_descriptor)

    return release_parent
