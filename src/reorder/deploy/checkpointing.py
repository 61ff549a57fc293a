"""The cluster's side of checkpoint=url: its settings, and the process that replaces a client."""

import json
import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Mapping
from contextlib import suppress
from functools import partial
from math import inf
from pathlib import Path
from typing import Any

from reorder.coordinator.config import SHUTDOWN_MARKER_NAME
from reorder.deploy.directories import create_private_directory
from reorder.deploy.launcher import CLOSING_SIGNAL, Launcher
from reorder.errors import ClusterError
from reorder.files.object_store.block_store import open_block_store
from reorder.transport.credentials import CheckpointSettings, ConnectionInfo, write_connection_file
from reorder.transport.process_log import LOG_FILE_NAME

DEFAULT_INTERVAL = 600.0

final_writers: dict[str, Callable[[], bool]] = {}
"""By the certificate of a cluster, has this process's client write the pending names, or raises ClusterError.

It returns False if that client is not the driver.
"""
WRITE_FAILURE_STATUS = 3
"""The exit status of the standby process if the final checkpoint was not written."""
STANDBY_DIRECTORY_NAME = "checkpoint-standby"
RESTART_INTERVAL = 5.0
"""Between two starts of a standby process that exits with an error. After a signal it is replaced at once."""
MAX_FINAL_RESTARTS = 2


def make_checkpoint_settings(
    url: str | os.PathLike[str] | None, interval: float, options: Mapping[str, Any] | None
) -> CheckpointSettings | None:
    """Check the arguments of a cluster. A client may have another working directory."""
    if isinstance(interval, bool) or not isinstance(interval, int | float) or not 0 <= interval < inf:
        raise ValueError(f"checkpoint_interval={interval!r} must be a non-negative number of seconds")
    if url is None:
        return None
    store = open_block_store(url, options)
    return CheckpointSettings(os.fspath(url) if store.is_remote else store.url, interval, dict(options or {}))


def record_checkpoint_settings(
    address: str, connection: ConnectionInfo, settings: CheckpointSettings | None
) -> None:
    if settings != connection.checkpoint:
        connection.checkpoint = settings
        write_connection_file(address, connection)


def _start_process(error_output: Any, *arguments: str) -> subprocess.Popen[bytes]:
    """It inherits a blocked CLOSING_SIGNAL, which therefore cannot end it while it imports its modules."""
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, [CLOSING_SIGNAL])
    try:
        return subprocess.Popen(
            [sys.executable, "-P", "-m", "reorder.cli.checkpoint_standby", *arguments],
            bufsize=0,  # A fork would inherit the lock of a buffer from the thread that reads it.
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=error_output,
            env=os.environ | {"PYTHONPATH": os.pathsep.join(map(os.path.abspath, sys.path))},
            start_new_session=True,
        )
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)


def _wait_for_message(process: subprocess.Popen[bytes]) -> str | None:
    """Return why the process has not written the pending names, or None."""
    assert process.stdout is not None
    with process:
        message = "" if process.stdout.closed else process.stdout.read().decode()
    if process.returncode == 0:
        return None
    return message or f"the process that writes the checkpoint has exited with status {process.returncode}"


def write_after_exit(address: str, superseded_number: int, unacknowledged_digests: dict[str, str]) -> None:
    """Write the names of a client that has detached. An exiting interpreter cannot start the requests."""
    state = json.dumps([superseded_number, unacknowledged_digests])
    if message := _wait_for_message(_start_process(subprocess.DEVNULL, "exit", address, state)):
        raise ClusterError(message)


def has_shutdown_marker(directory: Path) -> bool:
    """`reorder down` has written the final checkpoint, or reported its failure, before its request."""
    return any(directory.glob(f"coordinator*/{SHUTDOWN_MARKER_NAME}"))


class StandbyWriter:
    """Runs cli.checkpoint_standby beside a cluster that has checkpoint settings, and otherwise nothing.

    If this process dies, that one writes the final checkpoint, and launcher stops its servers afterwards.
    """

    def __init__(
        self, address: str | os.PathLike[str], connection: ConnectionInfo, launcher: Launcher
    ) -> None:
        self._certificate, self._owner_pid = connection.credentials.certificate, os.getpid()
        self._address, self._settings = os.path.abspath(address), connection.checkpoint
        self._launcher = launcher
        self._close_lock, self._process_lock = threading.Lock(), threading.Lock()
        self._is_closing, self._has_finished = threading.Event(), threading.Event()
        self._is_needed = connection.checkpoint is not None
        self._message: str | None = None
        if self._is_needed:
            self._start_standby()
            threading.Thread(target=self._watch_standby, name="reorder-standby", daemon=True).start()

    def _start_standby(self) -> None:
        create_private_directory(directory := self._launcher.data_directory / STANDBY_DIRECTORY_NAME)
        with open(directory / LOG_FILE_NAME, "ab", opener=partial(os.open, mode=0o600)) as log:
            arguments = self._address, str(self._owner_pid), str(self._launcher.data_directory)
            self._process = _start_process(log, "standby", *arguments)
        try:
            self._launcher.register_standby(self._process.pid)
        except ClusterError:  # The servers have stopped.
            self._is_closing.set()
        if self._is_closing.is_set():
            self._process.send_signal(CLOSING_SIGNAL)

    def _watch_standby(self) -> None:
        """Start it again after a crash, until it has reported on the final checkpoint."""
        start_time, final_restart_count, previous_process = -inf, 0, None
        try:
            while True:
                self._message = _wait_for_message(self._process)
                final_restart_count += self._is_closing.is_set()
                has_reported = self._process.returncode in (0, WRITE_FAILURE_STATUS)
                if has_reported or final_restart_count > MAX_FINAL_RESTARTS:
                    return
                if self._process.returncode > 0 or self._process is previous_process:
                    self._is_closing.wait(max(0.0, start_time + RESTART_INTERVAL - time.monotonic()))
                previous_process = self._process
                with self._process_lock, suppress(OSError):  # The next iteration tries again.
                    if not self._is_needed:
                        return
                    start_time = time.monotonic()
                    self._start_standby()
        finally:
            self._has_finished.set()

    def close(self) -> str | None:
        """Call this before the servers stop. Write the changed names, or return an error message.

        After KeyboardInterrupt the write continues, and the launcher waits for it.
        """
        if self._settings is None or os.getpid() != self._owner_pid:
            return None
        with self._close_lock:
            if not self._is_needed:
                return None
            message = self._write_names()
            with self._process_lock:
                self._is_needed = False
                self._is_closing.set()
                self._process.kill()
            self._has_finished.wait()
        url = self._settings.url
        return (
            message
            and f"the cluster has stopped, but its final checkpoint at {url} was not written: {message}"
        )

    def _write_names(self) -> str | None:
        write_names = final_writers.get(self._certificate)
        try:
            if has_shutdown_marker(self._launcher.data_directory) or (write_names and write_names()):
                return None
        except ClusterError as error:
            return str(error)
        with self._process_lock:
            self._is_closing.set()
            self._process.send_signal(CLOSING_SIGNAL)
        self._has_finished.wait()
        return self._message
