"""Keeps a command in the foreground for as long as its servers run."""

import os
import signal
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress

import click

from reorder.coordinator.config import REMOVED_MARKER_NAME, SHUTDOWN_MARKER_NAME
from reorder.deploy.launcher import Launcher

POLL_SECONDS = 0.2
_STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM)


def _report_message(message: str) -> None:
    """A closed terminal or a full disk must not stop the servers. sys.stderr would fail again at exit."""
    with suppress(OSError):
        if sys.__stderr__ is not None:
            os.write(sys.__stderr__.fileno(), f"{message}\n".encode(errors="replace"))


def _ignore_stop_signals() -> None:
    """An interrupt of the stop would hide a failed save."""
    for signal_number in _STOP_SIGNALS:
        signal.signal(signal_number, lambda *_: _report_message("Waiting for the servers to stop."))


def _raise_interrupt(*_: object) -> None:
    _ignore_stop_signals()
    raise KeyboardInterrupt


@contextmanager
def stop_on_signal() -> Iterator[None]:
    """Leave the block without an error on the first SIGINT or SIGTERM."""
    handlers = {signal_number: signal.getsignal(signal_number) for signal_number in _STOP_SIGNALS}
    try:
        with suppress(KeyboardInterrupt):
            signal.signal(signal.SIGTERM, _raise_interrupt)
            if signal.getsignal(signal.SIGINT) != signal.SIG_IGN:
                signal.signal(signal.SIGINT, _raise_interrupt)
            yield
    finally:
        for signal_number, handler in handlers.items():
            signal.signal(signal_number, handler)


def wait_for_servers(launcher: Launcher) -> None:
    """Report failures until the cluster is shut down or every server has exited. Raise if all failed."""
    try:
        _poll_servers(launcher)
    finally:
        _ignore_stop_signals()


def _poll_servers(launcher: Launcher) -> None:
    reported_names: set[str] = set()
    while True:
        exit_codes = launcher.get_exit_codes()
        for name in sorted(exit_codes.keys() - reported_names):
            reported_names.add(name)
            if exit_codes[name] != 0:
                _report_message(launcher.describe_exit(name, exit_codes[name]))
        running_names = launcher.get_server_names() - exit_codes.keys()
        coordinator_names = {name for name in launcher.get_server_names() if name.startswith("coordinator")}
        if not running_names and all(exit_codes.values()):
            raise click.ClickException("every server on this host has failed")
        # A paused or disconnected node misses the shutdown notice, and must not outlive the coordinators.
        # Nor must a paused coordinator outlive the majority.
        stopped_names = {
            name
            for name in coordinator_names
            if exit_codes.get(name) == 0
            and not (launcher.data_directory / name / REMOVED_MARKER_NAME).exists()
        }
        # SIGTERM also gives status 0. With several coordinators, the nodes would then stop without a drain.
        is_shut_down = len(stopped_names) > len(running_names & coordinator_names) and (
            len(coordinator_names) == 1
            or any((launcher.data_directory / name / SHUTDOWN_MARKER_NAME).exists() for name in stopped_names)
        )
        if is_shut_down or not running_names:
            return
        time.sleep(POLL_SECONDS)
