"""The cluster's side of checkpoint=url: its settings, and the process that replaces a client."""

import json
import os
import signal
import subprocess
import sys
from collections.abc import Callable, Mapping
from functools import partial
from math import inf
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
    message = process.communicate()[0].decode()
    if process.returncode == 0:
        return None
    return message or f"the process that writes the checkpoint has exited with status {process.returncode}"


def write_after_exit(address: str, publication_time: float, unacknowledged_digests: dict[str, str]) -> None:
    """Write the names of a client that has detached. An exiting interpreter cannot start the requests."""
    state = json.dumps([publication_time, unacknowledged_digests])
    if message := _wait_for_message(_start_process(subprocess.DEVNULL, "exit", address, state)):
        raise ClusterError(message)


class StandbyWriter:
    """Runs cli.checkpoint_standby beside a cluster that has checkpoint settings, and otherwise nothing.

    If this process dies, that one writes the final checkpoint, and launcher stops its servers afterwards.
    """

    def __init__(
        self, address: str | os.PathLike[str], connection: ConnectionInfo, launcher: Launcher
    ) -> None:
        self._certificate, self._owner_pid = connection.credentials.certificate, os.getpid()
        self._address, self._settings = os.path.abspath(address), connection.checkpoint
        self._directory = launcher.data_directory
        self._process = None if connection.checkpoint is None else self._start_standby()
        if self._process is not None:
            launcher.register_standby(self._process.pid)

    def _start_standby(self) -> subprocess.Popen[bytes]:
        create_private_directory(directory := self._directory / STANDBY_DIRECTORY_NAME)
        with open(directory / LOG_FILE_NAME, "ab", opener=partial(os.open, mode=0o600)) as log:
            return _start_process(log, "standby", self._address, str(self._owner_pid))

    def close(self) -> str | None:
        """Call this before the servers stop. Write the changed names, or return an error message.

        After KeyboardInterrupt the write continues, and the launcher waits for it.
        """
        if self._process is None or self._settings is None or os.getpid() != self._owner_pid:
            return None
        try:
            message = None if self._is_finished() else self._finish_standby(self._process)
        except ClusterError as error:
            message = str(error)
        with self._process as process:
            process.kill()
        self._process = None
        url = self._settings.url
        return (
            message
            and f"the cluster has stopped, but its final checkpoint at {url} was not written: {message}"
        )

    def _is_finished(self) -> bool:
        """`reorder down` has written the final checkpoint, or reported its failure, before its request."""
        if any(self._directory.glob(f"coordinator*/{SHUTDOWN_MARKER_NAME}")):
            return True
        write_names = final_writers.get(self._certificate)
        return write_names is not None and write_names()

    def _finish_standby(self, process: subprocess.Popen[bytes]) -> str | None:
        process.send_signal(CLOSING_SIGNAL)
        message = _wait_for_message(process)
        if process.returncode in (0, WRITE_FAILURE_STATUS):
            return message
        self._process = process = self._start_standby()  # It was killed.
        process.send_signal(CLOSING_SIGNAL)
        return _wait_for_message(process)
