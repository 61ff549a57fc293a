"""The parent's handle on a launcher process."""

import atexit
import os
import pickle
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
from collections.abc import Sequence
from contextlib import suppress
from itertools import count
from pathlib import Path
from typing import Any

from reorder.coordinator.config import CoordinatorConfig
from reorder.deploy.temporary import create_temporary_directory, set_temporary_marker
from reorder.driver.frontend.process_exit import close_at_exit
from reorder.errors import ClusterError
from reorder.node.config import NodeConfig
from reorder.node.stopping import SAVED_MARKER_NAME, StopFailure
from reorder.transport.process_log import read_log_tail
from reorder.user_code.client_settings import record_changed_variables

MAX_PACKET_BYTES = 1 << 18
STOP_GRACE_SECONDS = 600.0
"""Time between SIGTERM and SIGKILL, in which nodes hand over or save their blocks."""
CLOSING_SIGNAL = signal.SIGUSR1
"""Tells the standby process of a cluster with checkpoint=url to write the final checkpoint, and to exit."""

PRELOADED_MODULES = (
    "numcodecs.blosc",
    "numpy.fft",
    "numpy.linalg",
    "numpy.random",
    "reorder.array",
    "reorder.files.zarr_arrays",
)
"""Imported by the launcher, besides the node and the coordinator, so that no executor imports them again."""

_THREAD_COUNT_VARIABLES = (
    "BLIS_NUM_THREADS",
    "MKL_NUM_THREADS",
    "NUMBA_NUM_THREADS",
    "NUMEXPR_NUM_THREADS",
    "OMP_NUM_THREADS",
    "OPENBLAS_NUM_THREADS",
)


class Launcher:
    """Starts and stops the servers of one host, in a session that signals from the terminal do not reach.

    They stop on close, or when this process dies. If data_directory is None, a temporary one is created,
    and is then removed.
    """

    def __init__(self, data_directory: str | os.PathLike[str] | None, preload: Sequence[str] = ()) -> None:
        self.is_temporary = data_directory is None
        self.data_directory = (
            Path(create_temporary_directory() if data_directory is None else data_directory)
            .expanduser()
            .resolve()
        )
        self._owner_pid = os.getpid()
        self._lock = threading.Lock()
        self._request_ids = count()
        self._directories: dict[str, Path] = {}
        self._node_names: set[str] = set()
        self._is_closed = self._has_final_packet = False
        self.failed_nodes: dict[str, int] = {}
        """After close, the exit code of each node that has not stopped successfully."""
        record_changed_variables()
        environment = os.environ | dict.fromkeys(_THREAD_COUNT_VARIABLES, "1")
        environment.setdefault("PYTHONHASHSEED", "0")  # A task must iterate over a set alike on every node.
        environment["PYTHONPATH"] = os.pathsep.join(map(os.path.abspath, sys.path))
        self._error_output = tempfile.TemporaryFile()  # noqa: SIM115
        self._control, child_control = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self._control.settimeout(None)
        with child_control:
            child_control.settimeout(None)
            self._process = subprocess.Popen(
                [
                    *(sys.executable, "-P", "-m", "reorder.deploy.launcher_process"),
                    *(str(self._owner_pid), str(self.data_directory) if self.is_temporary else ""),
                ],
                stdin=child_control.fileno(),
                stdout=self._error_output,
                stderr=self._error_output,
                env=environment,
                start_new_session=True,
            )
        self.pid = self._process.pid
        atexit.register(self._close_at_exit)
        try:
            self._call_service("lock_directory", self.data_directory)
            set_temporary_marker(self.data_directory, self.is_temporary)
            self._call_service("import_modules", [*PRELOADED_MODULES, *preload])
        except BaseException:
            self.close()
            raise

    def check_lease(self) -> None:
        """Raise ClusterError if another cluster has taken over data_directory."""
        self._call_service("check_lease")

    def reserve_port(self, host: str, port: int = 0) -> int:
        """Return a port that stays available to a server until close, across its restarts."""
        return int(self._call_service("reserve_port", host, port))

    def start_server(self, name: str, config: NodeConfig | CoordinatorConfig) -> int:
        """Return the pid of the new process."""
        self._directories[name] = config.data_directory
        if isinstance(config, NodeConfig):
            self._node_names.add(name)
        return int(self._call_service("start_server", name, config))

    def register_standby(self, pid: int) -> None:
        """Before the servers stop for any reason, send CLOSING_SIGNAL to pid, and wait for its exit."""
        self._call_service("register_standby", pid)

    def signal_servers(self, names: Sequence[str], signal_number: int) -> None:
        self._call_service("signal_processes", list(names), signal_number)

    def kill_servers(self, names: Sequence[str]) -> None:
        """Return once the servers and their executors have exited."""
        self._call_service("stop_processes", list(names), 0)

    def get_server_names(self) -> set[str]:
        return set(self._directories)

    def get_exit_codes(self) -> dict[str, int]:
        """Return the exit code, or the negated signal number, of each server that is no longer running."""
        return dict(self._call_service("reap_processes"))

    def describe_exit(self, name: str, exit_code: int) -> str:
        lines = read_log_tail(self._directories[name], line_count=15).lines
        return "\n".join([f"{name} exited with code {exit_code}. Its log ends:", *lines])

    def close(self) -> None:
        """Stop every server and wait for it. Has no effect in a fork of the process that owns them."""
        if os.getpid() != self._owner_pid or self._is_closed:
            return
        was_running = self._process.poll() is None
        self._control.shutdown(socket.SHUT_WR)
        self._process.wait()
        self._is_closed = True
        atexit.unregister(self._close_at_exit)
        with suppress(OSError):
            # Clears the ECONNRESET of an unread request, which recv would report before the final packet.
            self._control.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
            while packet := self._control.recv(MAX_PACKET_BYTES, socket.MSG_DONTWAIT):
                self._process_response(packet)
        if was_running and not (self._has_final_packet or self.is_temporary):  # The nodes died with it.
            self.failed_nodes = {
                name: StopFailure.SAVE
                for name in self._node_names
                if not os.path.exists(self._directories[name] / SAVED_MARKER_NAME)
            }
        self._control.close()
        self._error_output.close()
        if self.is_temporary and self._process.returncode != StopFailure.HANDOVER:
            shutil.rmtree(self.data_directory, ignore_errors=True)  # In case the launcher was killed.

    def describe_stop_failures(self) -> str:
        """After close, describe the nodes that could not save or hand over their blocks, if any."""
        names = sorted(name for name, code in self.failed_nodes.items() if code in tuple(StopFailure))
        if not names:
            return ""
        directory = self._directories[names[0]]
        summary = f"{names} did not save or hand over all committed blocks. The log in {directory} ends:"
        return "\n".join([summary, *read_log_tail(directory, line_count=15).lines])

    def __enter__(self) -> "Launcher":
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()
        if description := self.describe_stop_failures():
            raise ClusterError(description)

    def _close_at_exit(self) -> None:
        close_at_exit(lambda *_: self.__exit__())

    def _process_response(self, packet: bytes) -> tuple[int | None, Any]:
        """The launcher's final packet has no request id. After SIGTERM, it can arrive during any request."""
        response_id, result = pickle.loads(packet)
        if response_id is None:
            self.failed_nodes, self._has_final_packet = result, True
        return response_id, result

    def _call_service(self, method_name: str, *arguments: object) -> Any:
        if os.getpid() != self._owner_pid:
            raise ClusterError(f"only pid={self._owner_pid}, which started the cluster, can control it")
        with self._lock:
            if self._is_closed:
                raise ClusterError("the cluster is closed")
            request_id = next(self._request_ids)
            try:
                self._control.send(pickle.dumps((request_id, method_name, arguments)))
                while packet := self._control.recv(MAX_PACKET_BYTES):
                    response_id, result = self._process_response(packet)
                    if response_id == request_id:  # Otherwise its caller was interrupted.
                        break
            except ConnectionError:
                packet = b""
        if not packet:
            exit_code = self._process.wait()
            output = os.pread(self._error_output.fileno(), 1 << 16, 0).decode(errors="replace")
            raise ClusterError(f"the launcher process exited with code {exit_code}\n{output}".strip())
        if isinstance(result, Exception):
            raise result
        return result
