"""The process that owns the coordinators and the jobs of a BatchCluster.

It is no thread of the user's process, because a cell that holds the GIL would delay a drain, and nothing
would cancel the jobs of a killed notebook.
"""

import logging
import os
import shutil
import signal
import sys
import threading
import time
from contextlib import ExitStack, suppress
from multiprocessing.connection import Connection
from pathlib import Path

from reorder.coordinator.config import MAX_COORDINATOR_COUNT, ClusterSettings
from reorder.deploy.addresses import get_bind_host
from reorder.deploy.batch.controller import JobController
from reorder.deploy.batch.controller_handle import WARNING_SEPARATOR
from reorder.deploy.directories import CONNECTION_FILE_NAME
from reorder.deploy.host import start_coordinator
from reorder.deploy.launcher import Launcher
from reorder.deploy.local_servers import COORDINATOR_NAMES
from reorder.deploy.supervisor import STOP_SIGNALS
from reorder.errors import ClusterError
from reorder.transport.address import format_address
from reorder.transport.credentials import ConnectionInfo, Credentials, write_connection_file

STEP_SECONDS = 1.0


def _start_coordinators(launcher: Launcher, host: str, settings: ClusterSettings) -> ConnectionInfo:
    addresses = [format_address(host, launcher.reserve_port(get_bind_host(host))) for _ in COORDINATOR_NAMES]
    connection = ConnectionInfo(addresses, Credentials.generate())
    for name, address in zip(COORDINATOR_NAMES, addresses, strict=True):
        start_coordinator(launcher, name, connection, address, settings, bootstrap=True)
    return connection


def _serve_requests(
    control: Connection, controller: JobController, launcher: Launcher, parent_pid: int
) -> None:
    """Return when the parent closes control or dies, at a signal, or after `reorder down`."""
    is_signalled = threading.Event()
    for signal_number in STOP_SIGNALS:
        signal.signal(signal_number, lambda *_: is_signalled.set())
    step_time = 0.0
    # A fork of the parent keeps control open.
    while os.getppid() == parent_pid and not is_signalled.is_set():
        if time.monotonic() >= step_time:
            if len(launcher.get_exit_codes()) > MAX_COORDINATOR_COUNT // 2:
                return
            controller.advance()
            step_time = time.monotonic() + STEP_SECONDS
        if control.poll(max(0.0, step_time - time.monotonic())):
            request_id, method_name, arguments = control.recv()
            try:
                result = getattr(controller, method_name)(*arguments)
            except Exception as error:  # The exit of this process would discard the arrays.
                result = error
            control.send((request_id, result))


def run_controller(parent_pid: int, directory: Path) -> None:
    handler = logging.StreamHandler()
    handler.terminator = WARNING_SEPARATOR
    logging.getLogger("reorder.deploy.batch").addHandler(handler)
    logging.getLogger().addHandler(logging.NullHandler())
    control = Connection(os.dup(0))
    with suppress(EOFError, ConnectionError), ExitStack() as stack:
        stack.callback(shutil.rmtree, directory, ignore_errors=True)
        request_id, _, (template, host, settings) = control.recv()
        try:
            launcher = stack.enter_context(Launcher(None))
            connection = _start_coordinators(launcher, host, settings)
            write_connection_file(directory / CONNECTION_FILE_NAME, connection)
            controller = JobController(template, connection, directory, settings.replica_count)
            stack.callback(controller.close)
        except (ClusterError, OSError, ValueError) as error:
            control.send((request_id, error))
            return
        control.send((request_id, None))
        _serve_requests(control, controller, launcher, parent_pid)


if __name__ == "__main__":
    run_controller(int(sys.argv[1]), Path(sys.argv[2]))
    os._exit(0)  # The thread of an unfinished drain would delay the exit.
