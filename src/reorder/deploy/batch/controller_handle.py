"""The parent's handle on a controller process."""

import logging
import os
import socket
import subprocess
import sys
import threading
from collections.abc import Callable
from itertools import count
from multiprocessing.connection import Connection
from pathlib import Path
from typing import IO, Any

from reorder.errors import ClusterError

logger = logging.getLogger("reorder.batch")

WARNING_SEPARATOR = "\0"
"""Ends each message in the controller's standard error."""


class ControllerHandle:
    """The process is in a session of its own, which Ctrl-C and the interrupts of a notebook do not reach."""

    def __init__(self, directory: Path, on_failure: Callable[[], None]) -> None:
        """Another thread calls on_failure if the process is killed or crashes."""
        self.owner_pid = os.getpid()
        self._lock = threading.Lock()
        self._request_ids = count()
        self._socket, child_socket = socket.socketpair()
        self._socket.settimeout(None)
        self._control = Connection(os.dup(self._socket.fileno()))
        with child_socket:
            child_socket.settimeout(None)
            module_name = "reorder.deploy.batch.controller_process"
            self._process = subprocess.Popen(
                [sys.executable, "-P", "-m", module_name, str(self.owner_pid), directory],
                stdin=child_socket.fileno(),
                stdout=subprocess.DEVNULL,
                stderr=subprocess.PIPE,
                bufsize=0,
                start_new_session=True,
            )
        self.pid = self._process.pid
        threading.Thread(
            target=self._watch_process,
            args=(self._process.stderr, on_failure),
            name="reorder-jobs",
            daemon=True,
        ).start()

    def _watch_process(self, stderr: IO[bytes], on_failure: Callable[[], None]) -> None:
        traceback_text = _forward_warnings(stderr)
        if status := self._process.wait():
            logger.error(
                "The controller of the batch jobs has exited with status %d, which closes the cluster.\n%s",
                status,
                traceback_text,
            )
            on_failure()

    @property
    def is_running(self) -> bool:
        return self._process.poll() is None

    def call_method(self, method_name: str, *arguments: object) -> Any:
        """Call a method of the JobController. The first call starts it."""
        if os.getpid() != self.owner_pid:
            raise ClusterError(f"only pid={self.owner_pid}, which started the cluster, can control it")
        with self._lock:
            request_id, response_id = next(self._request_ids), None
            try:
                self._control.send((request_id, method_name, arguments))
                while response_id != request_id:  # Otherwise its caller was interrupted.
                    response_id, result = self._control.recv()
            except (EOFError, OSError):
                raise ClusterError("the cluster is closed") from None
        if isinstance(result, Exception):
            raise result
        return result

    def close(self) -> None:
        """Return once the jobs are cancelled and the coordinators have exited."""
        if self._socket.fileno() >= 0:
            self._socket.shutdown(socket.SHUT_WR)
            self._process.wait()
            self._socket.close()
            self._control.close()


def _forward_warnings(stream: IO[bytes]) -> str:
    """Return the text after the last separator, which is the traceback of a crash."""
    with stream:
        remainder = b""
        while data := stream.read(1 << 16):
            *messages, remainder = (remainder + data).split(WARNING_SEPARATOR.encode())
            for message in messages:
                logger.warning("%s", message.decode(errors="replace"))
    return remainder.decode(errors="replace")
