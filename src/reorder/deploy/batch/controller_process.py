"""The process that manages the jobs of a BatchCluster.

It is no thread of the user's process, because a cell that holds the GIL would delay a drain, and nothing
would cancel the jobs of a killed notebook. It cancels them only once the coordinators have exited, which
follows the last checkpoint. Its own death ends nothing: ControllerHandle starts another.
"""

import logging
import os
import shutil
import signal
import sys
import time
from contextlib import suppress
from multiprocessing.connection import Connection
from pathlib import Path

import psutil

from reorder.deploy.batch.controller import JobController
from reorder.deploy.batch.controller_handle import WARNING_SEPARATOR, ControllerArguments
from reorder.deploy.batch.state import JobTable, read_job_table
from reorder.deploy.directories import CONNECTION_FILE_NAME
from reorder.deploy.slurm import have_coordinators_exited
from reorder.deploy.supervisor import STOP_SIGNALS

STEP_SECONDS = 1.0
POLL_SECONDS = 0.05


def _is_process_running(pid: int) -> bool:
    with suppress(psutil.NoSuchProcess):
        return bool(psutil.Process(pid).status() != psutil.STATUS_ZOMBIE)
    return False


def _serve_request(control: Connection, controller: JobController) -> None:
    request_id, method_name, arguments = control.recv()
    try:
        result = getattr(controller, method_name)(*arguments)
    except Exception as error:
        result = error
    control.send((request_id, result))


def _run_steps(control: Connection, controller: JobController, arguments: ControllerArguments) -> None:
    """Return once the coordinators have exited: at close, after the owner's death, or by `reorder down`."""
    step_time = 0.0
    while sum(map(_is_process_running, arguments.launcher_pids)) > len(arguments.launcher_pids) // 2:
        is_closing = control.closed and os.getppid() == arguments.owner_pid
        if time.monotonic() >= step_time and not is_closing:
            controller.advance()
            if not controller.has_status and have_coordinators_exited(arguments.connection.coordinators):
                return
            step_time = time.monotonic() + STEP_SECONDS
        try:
            if control.closed:
                time.sleep(POLL_SECONDS)
            elif control.poll(max(0.0, step_time - time.monotonic())):
                _serve_request(control, controller)
        except (EOFError, ConnectionError):
            control.close()


def run_controller(directory: Path) -> None:
    # A logout or a shutdown signals the owner too, and the jobs must then still be cancelled.
    for signal_number in STOP_SIGNALS:
        signal.signal(signal_number, lambda *_: None)
    handler = logging.StreamHandler()
    handler.terminator = WARNING_SEPARATOR
    logging.getLogger("reorder.deploy.batch").addHandler(handler)
    logging.getLogger().addHandler(logging.NullHandler())
    control = Connection(os.dup(0))
    arguments: ControllerArguments = control.recv()
    with suppress(OSError):  # Submissions matter more than a directory that has been removed.
        os.chdir(arguments.working_directory)
    table = read_job_table(directory / CONNECTION_FILE_NAME)
    controller = JobController(
        arguments.template,
        arguments.connection,
        directory,
        table or JobTable(replica_count=arguments.replica_count),
    )
    _run_steps(control, controller, arguments)
    controller.close()
    shutil.rmtree(directory, ignore_errors=True)


if __name__ == "__main__":
    run_controller(Path(sys.argv[1]))
    os._exit(0)  # The thread of an unfinished drain would delay the exit.
