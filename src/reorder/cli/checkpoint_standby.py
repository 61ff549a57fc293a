"""The process that writes the checkpoints of a cluster while no client is attached.

It attaches as the driver only after the catalog has changed, and a client that connects meanwhile waits.
"""

import logging
import os
import select
import sys
import threading
import time
from contextlib import suppress
from math import inf
from pathlib import Path

from reorder.client import Client
from reorder.coordinator.admin import get_status
from reorder.deploy.batch.deadline import estimate_lead, find_deadline
from reorder.deploy.batch.state import read_job_table
from reorder.deploy.checkpointing import STANDBY_DRIVER_PREFIX
from reorder.driver.settings import Settings
from reorder.errors import ClusterError
from reorder.protocol.coordination import ClusterStatus
from reorder.transport.credentials import read_connection_file

POLL_SECONDS = 1.0
STATUS_TIMEOUT = 3.0
RECONNECTION_SECONDS = 5.0
"""A client that has only lost its connection attaches again within this time."""
RETRY_SECONDS = 30.0

_logger = logging.getLogger("reorder.checkpoint")


class _StandbyClient(Client):
    _driver_prefix = STANDBY_DRIVER_PREFIX

    def write_and_close(self) -> bool:
        """Return whether the latest checkpoint has the published names."""
        try:
            assert self._checkpointer is not None
            return bool(self._checkpointer.write_changes())
        finally:
            self._close(wait=False, keep_arrays=True)


class Standby:
    def __init__(self, address: str) -> None:
        self._address, self._connection = address, read_connection_file(Path(address))
        self._written_cut_number = 0
        self._start_time = time.monotonic() + RECONNECTION_SECONDS
        self._may_client_return = False
        """A suspended client can attach again only if no other driver has attached since."""

    def run_step(self, is_closing: bool) -> None:
        status = get_status(self._connection, STATUS_TIMEOUT)
        if status.driver is not None:
            self._start_time, self._may_client_return = time.monotonic() + RECONNECTION_SECONDS, False
            return
        self._may_client_return |= "silent for driver_timeout" in status.epoch_reason
        if status.cut_number == self._written_cut_number or len(status.members) < status.replica_count:
            return
        start_time = inf if self._may_client_return else self._start_time
        if is_closing or time.monotonic() >= start_time or self._is_deadline_near(status):
            self._write_checkpoint()

    def _is_deadline_near(self, status: ClusterStatus) -> bool:
        members = [entry.member for entry in status.members]
        deadline = find_deadline(members, status.replica_count, read_job_table(self._address))
        return time.time() >= deadline - estimate_lead(status.catalog_bytes, len(members))

    def _write_checkpoint(self) -> None:
        try:
            client = _StandbyClient(self._address, Settings(runahead=False, progress_bar=False))
            if client.write_and_close():
                status = get_status(self._connection, STATUS_TIMEOUT)
                if status.driver is None or status.driver.startswith(STANDBY_DRIVER_PREFIX):
                    self._written_cut_number = status.cut_number
        except Exception as error:
            if "one client at a time" not in str(error):
                _logger.warning("No checkpoint was written while no client was attached: %r", error)
        self._start_time = time.monotonic() + RETRY_SECONDS


def _exit_with_parent(parent_pid: int) -> None:
    """A fork of the parent keeps standard input open."""
    while os.getppid() == parent_pid:
        time.sleep(POLL_SECONDS)
    os._exit(0)


def run_standby(parent_pid: int, address: str) -> None:
    """Return after a last step once standard input is readable."""
    threading.Thread(target=_exit_with_parent, args=(parent_pid,), daemon=True).start()
    logging.getLogger("reorder.client").setLevel(logging.ERROR)
    standby, is_closing = Standby(address), False
    while not is_closing:
        is_closing = bool(select.select([sys.stdin], [], [], POLL_SECONDS)[0])
        with suppress(ClusterError):  # An election is in progress, or the coordinators have stopped.
            standby.run_step(is_closing)


if __name__ == "__main__":
    with suppress(FileNotFoundError):  # The cluster has already stopped.
        run_standby(int(sys.argv[1]), sys.argv[2])
