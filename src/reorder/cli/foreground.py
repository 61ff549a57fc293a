"""Keeps a command in the foreground for as long as its servers run."""

import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress

import click

from reorder.coordinator.config import SHUTDOWN_MARKER_NAME
from reorder.deploy.launcher import Launcher

POLL_SECONDS = 0.2


@contextmanager
def stop_on_signal() -> Iterator[None]:
    """Leave the block without an error on SIGINT or SIGTERM."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with suppress(KeyboardInterrupt):
        yield


def wait_for_servers(launcher: Launcher) -> None:
    """Report failures until the cluster is shut down or every server has exited. Raise if all failed."""
    reported_names: set[str] = set()
    while True:
        exit_codes = launcher.get_exit_codes()
        for name in sorted(exit_codes.keys() - reported_names):
            reported_names.add(name)
            if exit_codes[name] != 0:
                click.echo(launcher.describe_exit(name, exit_codes[name]), err=True)
        running_names = launcher.get_server_names() - exit_codes.keys()
        coordinator_names = {name for name in launcher.get_server_names() if name.startswith("coordinator")}
        if not running_names and all(exit_codes.values()):
            raise click.ClickException("every server on this host has failed")
        # A paused or disconnected node misses the shutdown notice, and must not outlive the coordinators.
        # Nor must a paused coordinator outlive the majority.
        stopped_names = {name for name in coordinator_names if exit_codes.get(name) == 0}
        # SIGTERM also gives status 0. With several coordinators, the nodes would then stop without a drain.
        is_shut_down = len(stopped_names) > len(running_names & coordinator_names) and (
            len(coordinator_names) == 1
            or any((launcher.data_directory / name / SHUTDOWN_MARKER_NAME).exists() for name in stopped_names)
        )
        if is_shut_down or not running_names:
            return
        time.sleep(POLL_SECONDS)
