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
from reorder.deploy.checkpointing import WRITE_FAILURE_STATUS
from reorder.driver.settings import Settings
from reorder.errors import ClusterError
from reorder.protocol.coordination import FINAL_DRIVER_PREFIX, STANDBY_DRIVER_PREFIX, ClusterStatus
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
            if (view := self.session.channel.view) and len(view.members) < view.replica_count:
                return bool(self._checkpointer.write_committed_changes())
            return bool(self._checkpointer.write_changes())
        finally:
            self._close(wait=False, keep_arrays=True)


class _FinalClient(_StandbyClient):
    _driver_prefix = FINAL_DRIVER_PREFIX


class Standby:
    def __init__(self, address: str) -> None:
        self._address, self._connection = address, read_connection_file(Path(address))
        self._written_cut_number = 0
        self._start_time = time.monotonic() + RECONNECTION_SECONDS
        self._may_client_return = False
        """A suspended client can attach again only if no other driver has attached since."""

    def run_step(self, is_closing: bool) -> bool:
        """Return False if a write has failed. With is_closing, an attached client is detached first."""
        status = get_status(self._connection, STATUS_TIMEOUT)
        if status.driver is not None and not is_closing:
            self._start_time, self._may_client_return = time.monotonic() + RECONNECTION_SECONDS, False
            return True
        self._may_client_return |= "silent for driver_timeout" in status.epoch_reason
        is_unchanged = status.cut_number == self._written_cut_number and status.driver is None
        if is_unchanged or (len(status.members) < status.replica_count and not is_closing):
            return True
        if not status.members:  # No driver can attach, and compare the names with the checkpoint.
            _logger.warning("No node remains, so changes after the latest checkpoint, if any, are lost.")
            return True
        start_time = inf if self._may_client_return else self._start_time
        if is_closing or time.monotonic() >= start_time or self._is_deadline_near(status):
            return self._write_checkpoint(_FinalClient if is_closing else _StandbyClient)
        return True

    def _is_deadline_near(self, status: ClusterStatus) -> bool:
        members = [entry.member for entry in status.members]
        deadline = find_deadline(members, status.replica_count, read_job_table(self._address))
        return time.time() >= deadline - estimate_lead(status.catalog_bytes, len(members))

    def _write_checkpoint(self, client_type: type[_StandbyClient]) -> bool:
        is_written = False
        try:
            client = client_type(self._address, Settings(runahead=False, progress_bar=False))
            if is_written := client.write_and_close():
                status = get_status(self._connection, STATUS_TIMEOUT)
                if status.driver is None or status.driver.startswith(STANDBY_DRIVER_PREFIX):
                    self._written_cut_number = status.cut_number
        except Exception as error:
            if "one client at a time" not in str(error):
                _logger.warning("No checkpoint was written while no client was attached: %r", error)
        self._start_time = time.monotonic() + RETRY_SECONDS
        return is_written


def write_final_checkpoint(address: str, timeout: float) -> bool:
    """Run the last step in this process, for `reorder down`. Return False if the write has failed."""
    logging.getLogger("reorder.client").setLevel(logging.ERROR)
    with suppress(ClusterError):  # The shutdown may still find a leader, and must then report this.
        get_status(read_connection_file(Path(address)), timeout)
        return Standby(address).run_step(is_closing=True)
    return False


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
        try:
            if not standby.run_step(is_closing) and is_closing:
                sys.exit(WRITE_FAILURE_STATUS)
        except ClusterError as error:  # An election is in progress, or the coordinators have stopped.
            if is_closing:
                _logger.warning("The latest checkpoint may lack the last changes: %s", error)


if __name__ == "__main__":
    with suppress(FileNotFoundError):  # The cluster has already stopped.
        run_standby(int(sys.argv[1]), sys.argv[2])
