"""The owner's handle on the controller process, which it starts again after a crash."""

import logging
import os
import socket
import subprocess
import sys
import threading
from contextlib import suppress
from itertools import count
from multiprocessing.connection import Connection
from pathlib import Path
from typing import IO, Any, NamedTuple

from reorder.deploy.batch.job_script import JobTemplate
from reorder.errors import ClusterError
from reorder.transport.credentials import ConnectionInfo

logger = logging.getLogger("reorder.batch")

WARNING_SEPARATOR = "\0"
"""Ends each message in the controller's standard error."""
RESTART_SECONDS = 1.0
MAX_REQUEST_ATTEMPTS = 5
"""A request is repeated for each new process, and may be the cause of the crash."""


class ControllerArguments(NamedTuple):
    template: JobTemplate
    connection: ConnectionInfo
    replica_count: int
    owner_pid: int
    launcher_pids: list[int]
    """Of the parents of the coordinators."""
    working_directory: str
    environment: dict[str, str]
    """The jobs inherit these two, which a restart must therefore not change."""


class _ControllerProcess:
    """It is in a session of its own, which Ctrl-C and the interrupts of a notebook do not reach."""

    def __init__(self, directory: Path, arguments: ControllerArguments) -> None:
        own_socket, child_socket = socket.socketpair()
        own_socket.settimeout(None)
        self.control = Connection(own_socket.detach())
        with child_socket:
            child_socket.settimeout(None)
            self.popen = subprocess.Popen(
                [sys.executable, "-P", "-m", "reorder.deploy.batch.controller_process", directory],
                stdin=child_socket.fileno(),
                stdout=subprocess.DEVNULL,
                stderr=subprocess.PIPE,
                bufsize=0,
                env=arguments.environment,
                start_new_session=True,
            )
            self.control.send(arguments)
        self.is_exit_handled = threading.Event()
        """The process has exited, and its successor, if any, has been started."""


class ControllerHandle:
    def __init__(self, directory: Path, arguments: ControllerArguments) -> None:
        self._directory, self._arguments = directory, arguments
        self._request_lock, self._restart_lock = threading.Lock(), threading.Lock()
        self._request_ids = count()
        self._is_closing = threading.Event()
        self._process = _ControllerProcess(directory, arguments)
        self._thread = threading.Thread(target=self._watch_processes, name="reorder-jobs", daemon=True)
        self._thread.start()

    @property
    def pid(self) -> int:
        return self._process.popen.pid

    @property
    def is_running(self) -> bool:
        return self._thread.is_alive() and not self._is_closing.is_set()

    def _watch_processes(self) -> None:
        process = None
        while process is not self._process:
            process = self._process
            assert process.popen.stderr is not None
            traceback_text = _forward_warnings(process.popen.stderr)
            if (status := process.popen.wait()) and not self._is_closing.is_set():
                message = "The controller of the batch jobs has exited with status %d, and is restarted.\n%s"
                logger.warning(message, status, traceback_text)
                self._restart_process()
            process.is_exit_handled.set()

    def _restart_process(self) -> None:
        while not self._is_closing.wait(RESTART_SECONDS):
            try:
                with self._restart_lock:
                    if not self._is_closing.is_set():
                        self._process = _ControllerProcess(self._directory, self._arguments)
                return
            except OSError as error:  # A login host may be at its limit of processes or memory.
                logger.warning("Cannot restart the controller of the batch jobs yet: %s", error)

    def call_method(self, method_name: str, *arguments: object) -> Any:
        """Call a method of the JobController."""
        if os.getpid() != (owner_pid := self._arguments.owner_pid):
            raise ClusterError(f"only pid={owner_pid}, which started the cluster, can control it")
        for _ in range(MAX_REQUEST_ATTEMPTS):
            process = self._process
            try:
                result = self._send_request(process.control, method_name, arguments)
            except (EOFError, OSError):
                process.is_exit_handled.wait()
                if process is self._process:
                    raise ClusterError("the cluster is closed") from None
                continue
            if isinstance(result, Exception):
                raise result
            return result
        raise ClusterError(
            f"the controller of the batch jobs has exited {MAX_REQUEST_ATTEMPTS} times during {method_name}; "
            "the warnings of the logger reorder.batch have its output"
        )

    def _send_request(self, control: Connection, method_name: str, arguments: tuple[object, ...]) -> Any:
        with self._request_lock:
            request_id, response_id = next(self._request_ids), None
            control.send((request_id, method_name, arguments))
            while response_id != request_id:  # Otherwise its caller was interrupted.
                response_id, result = control.recv()
        return result

    def stop_steps(self) -> None:
        """Call this before the coordinators stop, so that no step waits for them."""
        with self._restart_lock, suppress(OSError):
            self._is_closing.set()
            with socket.socket(fileno=os.dup(self._process.control.fileno())) as channel:
                channel.shutdown(socket.SHUT_WR)  # A fork of this process may keep the descriptor open.

    def close(self) -> None:
        """Call this after the coordinators have exited. Return once the process has cancelled the jobs."""
        self.stop_steps()
        self._process.popen.wait()
        self._process.control.close()


def _forward_warnings(stream: IO[bytes]) -> str:
    """Return the text after the last separator, which is the traceback of a crash."""
    with stream:
        remainder = b""
        while data := stream.read(1 << 16):
            *messages, remainder = (remainder + data).split(WARNING_SEPARATOR.encode())
            for message in messages:
                logger.warning("%s", message.decode(errors="replace"))
    return remainder.decode(errors="replace")
