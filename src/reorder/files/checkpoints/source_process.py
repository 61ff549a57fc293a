"""Reads files for the client's write of a checkpoint. Their libraries must not run beside the program."""

import os
import socket
import subprocess
import sys
import threading
from collections.abc import Iterator
from concurrent.futures import CancelledError
from contextlib import contextmanager
from multiprocessing.connection import Connection
from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.driver.channel import WAIT_SLICE_SECONDS
from reorder.errors import SourceChangedError
from reorder.primitives.payload import Payload
from reorder.primitives.pins import pin_registry
from reorder.protocol.messages import FIRST_TASK_KEY, TaskOutput
from reorder.user_code.package_state import PackageState
from reorder.user_code.setups import Setups, run_setup


class SourceProcesses:
    """Starts one process for each concurrent read, and keeps it until close. Each first runs setups."""

    def __init__(self, is_cancelled: threading.Event, setups: Setups) -> None:
        self._is_cancelled, self._setups = is_cancelled, setups
        self._processes: list[tuple[subprocess.Popen[bytes], Connection]] = []
        self._idle_connections: list[Connection] = []

    def read_source(self, data: bytes, slices: tuple[slice, ...]) -> NDArray[Any]:
        """data is the pickle of a source. The chunks of one without versions are pinned, as by a task."""
        with self._acquire_connection() as connection:
            connection.send((data, slices))
            while not connection.poll(WAIT_SLICE_SECONDS):
                if self._is_cancelled.is_set():
                    raise CancelledError
            values, pin_outputs = connection.recv()
        if isinstance(values, str):
            raise OSError(f"cannot read the file of a published reference: {values}")
        if pin_registry.compare_outputs([TaskOutput(FIRST_TASK_KEY, *item) for item in pin_outputs], True):
            raise SourceChangedError("the file of a published reference was modified after it was first read")
        return np.asarray(values)

    @contextmanager
    def _acquire_connection(self) -> Iterator[Connection]:
        """After an error the connection is not used again, because a response may be pending."""
        try:
            connection = self._idle_connections.pop()
        except IndexError:
            connection = self._start_process()
        yield connection
        self._idle_connections.append(connection)

    def _start_process(self) -> Connection:
        own_socket, child_socket = socket.socketpair()
        with own_socket, child_socket:
            own_socket.settimeout(None)
            child_socket.settimeout(None)
            process = subprocess.Popen(
                [sys.executable, "-P", "-m", __name__],
                stdin=child_socket.fileno(),
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
                env=os.environ | {"PYTHONPATH": os.pathsep.join(map(os.path.abspath, sys.path))},
                start_new_session=True,
            )
            self._processes.append((process, connection := Connection(own_socket.detach())))
        connection.send(self._setups)
        return connection

    def close(self) -> None:
        for process, connection in self._processes:
            process.kill()
            process.wait()
            connection.close()


class ProcessPayload(Payload):
    """Loads as a source that forwards each read to processes."""

    __slots__ = ("_processes",)

    def __init__(self, data: bytes, processes: SourceProcesses) -> None:
        super().__init__(data)
        self._processes = processes

    def load(self) -> Any:
        return self

    def __getitem__(self, slices: tuple[slice, ...]) -> NDArray[Any]:
        return self._processes.read_source(self.data, slices)


def serve_reads(connection: Connection) -> None:
    """Raise EOFError once the client has exited."""
    PackageState()  # As in an executor, a reader then gets the captured modules and globals of the client.
    pending_setups = list(connection.recv())
    while True:
        data, slices = connection.recv()
        pin_registry.begin_task({})
        try:
            while pending_setups:
                run_setup(pending_setups[0])
                del pending_setups[0]
            values = Payload(data).load()[slices]
        except Exception as error:
            values = f"{type(error).__name__}: {error}"
        connection.send((values, pin_registry.finish_task()))


if __name__ == "__main__":
    serve_reads(Connection(os.dup(0)))
