"""The cluster's side of checkpoint=url: its settings, and the process that replaces a client."""

import os
import subprocess
import sys
from collections.abc import Callable, Mapping
from contextlib import suppress
from math import inf
from typing import Any

from reorder.deploy.slurm import have_coordinators_exited
from reorder.files.object_store.block_store import open_block_store
from reorder.transport.credentials import CheckpointSettings, ConnectionInfo, write_connection_file

DEFAULT_INTERVAL = 600.0

final_writers: dict[str, Callable[[], bool | None]] = {}
"""By the certificate of a cluster, writes the pending checkpoint of this process's client."""
WRITE_FAILURE_STATUS = 3
"""The exit status of the standby process if the final checkpoint was not written."""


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


class StandbyWriter:
    """Runs cli.checkpoint_standby beside a cluster that has checkpoint settings, and otherwise nothing."""

    def __init__(self, address: str | os.PathLike[str], connection: ConnectionInfo) -> None:
        self._certificate, self._owner_pid = connection.credentials.certificate, os.getpid()
        self._coordinators, self._settings = connection.coordinators, connection.checkpoint
        self._process: subprocess.Popen[bytes] | None = None
        if connection.checkpoint is not None:
            self._process = subprocess.Popen(
                [sys.executable, "-P", "-m", "reorder.cli.checkpoint_standby", str(os.getpid()), address],
                stdin=subprocess.PIPE,
                stdout=subprocess.DEVNULL,
                start_new_session=True,
            )

    def close(self) -> str | None:
        """Call this before the servers stop. Write the changed names, or return an error message."""
        if self._process is None or self._settings is None or os.getpid() != self._owner_pid:
            return None
        process, self._process = self._process, None
        try:
            write_checkpoint = final_writers.get(self._certificate)
            is_written = write_checkpoint() if write_checkpoint else None
            if is_written is None and not have_coordinators_exited(self._coordinators):
                process.communicate(b"close")
                is_written = process.returncode != WRITE_FAILURE_STATUS
        finally:
            process.kill()
            process.wait()
            with suppress(OSError):
                assert process.stdin is not None
                process.stdin.close()
        if is_written is not False:
            return None
        return f"the cluster has stopped, but its final checkpoint at {self._settings.url} was not written"
