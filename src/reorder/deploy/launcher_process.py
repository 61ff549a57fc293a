"""The launcher: imports everything once, and then forks each server on request.

Servers share the imported modules copy-on-write, so each costs a fork instead of an interpreter start-up. The
launcher stops them all when its parent closes the control socket or dies.
"""

import gc
import importlib
import os
import pickle
import select
import shutil
import signal
import socket
import sys
import time
from contextlib import suppress
from functools import partial
from pathlib import Path

import psutil

from reorder.coordinator.config import MAX_COORDINATOR_COUNT
from reorder.coordinator.server import CoordinatorConfig, run_coordinator
from reorder.deploy.addresses import reserve_port
from reorder.deploy.directories import claim_directory, lock_directory
from reorder.deploy.launcher import CLOSING_SIGNAL, MAX_PACKET_BYTES, STOP_GRACE_SECONDS
from reorder.deploy.leases import DirectoryLease
from reorder.deploy.supervisor import STOP_SIGNALS, Supervisor
from reorder.deploy.temporary import set_temporary_marker
from reorder.durability import ownership_checks
from reorder.errors import ClusterError
from reorder.node.config import NodeConfig
from reorder.node.server import run_node
from reorder.node.stopping import SAVED_MARKER_NAME, SAVING_MARKER_NAME, StopFailure
from reorder.protocol.cluster import get_software_versions

POLL_SECONDS = 0.2


class LauncherService(Supervisor):
    """The methods that launcher.Launcher calls."""

    def __init__(self, control: socket.socket) -> None:
        super().__init__([control.fileno()])
        self.lease = DirectoryLease()
        self._coordinator_names: set[str] = set()
        self._node_directories: dict[str, Path] = {}
        self._standby: psutil.Process | None = None

    def import_modules(self, module_names: list[str]) -> None:
        gc.disable()  # Imports leave little garbage, and collections would add a fifth to their time.
        with self.lease.renew_in_background():
            for module_name in module_names:
                importlib.import_module(module_name)
            get_software_versions()  # Cached, and slow enough to matter once per node.
        gc.freeze()  # A collection would otherwise write to every shared page, in every server.
        gc.enable()
        self.lease.check_held()

    def lock_directory(self, directory: Path) -> None:
        self._private_descriptors.append(lock_directory(directory, self.lease))
        try:
            self.lease.acquire(directory, has_lock=True)
        except OSError as error:
            # On a local disk the lock suffices, so a lack of inodes does not prevent a start.
            if importlib.import_module("reorder.files.posix.fingerprints").is_network_path(str(directory)):
                raise ClusterError(f"cannot create a lease in data_directory={directory}: {error}") from error

    def reap_processes(self) -> dict[str, int]:
        """Every loop of the launcher calls this, also the wait for nodes that save their blocks."""
        if not self.lease.renew():  # An orderly stop would write to the directory of the new owner.
            self.signal_processes(list(self._pids), signal.SIGKILL)
        return super().reap_processes()

    def check_lease(self) -> None:
        self.lease.check_held()

    def reserve_port(self, host: str, port: int) -> int:
        reservation = reserve_port(host, port)
        port = int(reservation.getsockname()[1])
        self._private_descriptors.append(reservation.detach())
        return port

    def start_server(self, name: str, config: NodeConfig | CoordinatorConfig) -> int:
        self.lease.check_held()
        if isinstance(config, CoordinatorConfig):
            self._coordinator_names.add(name)
        else:
            self._node_directories[name] = config.data_directory
        return self.start_process(name, config.data_directory, partial(_run_server, config, self.lease))

    def register_standby(self, pid: int) -> None:
        with suppress(psutil.NoSuchProcess):
            self._standby = psutil.Process(pid)

    def wait_for_standby(self) -> None:
        """The final checkpoint needs the servers. The standby gives up if they or its store do not answer."""
        if (standby := self._standby) is not None:
            with suppress(psutil.NoSuchProcess):
                standby.send_signal(CLOSING_SIGNAL)
                while standby.is_running() and standby.status() != psutil.STATUS_ZOMBIE:
                    self.reap_processes()
                    time.sleep(POLL_SECONDS / 4)

    def stop_servers(self, is_temporary: bool) -> dict[str, int]:
        """Nodes get time to drain or to save their blocks, unless the cluster ends together with its data.

        Return the exit code of each node that has not stopped successfully.
        """
        has_quorum = len(self._coordinator_names) > MAX_COORDINATOR_COUNT // 2
        grace_seconds = 0 if is_temporary and has_quorum else STOP_GRACE_SECONDS
        exited_names = set(self.reap_processes())
        # Coordinators stop first, so that they do not record the exit of the nodes as a series of failures.
        self.stop_processes(list(self._coordinator_names), grace_seconds)
        self.stop_all_processes(grace_seconds)
        crashed_names = {
            name
            for name in self._node_directories
            if self._has_crashed_in_stop(name, name not in exited_names)
        }
        failure_code = StopFailure.HANDOVER if is_temporary else StopFailure.SAVE
        exit_codes = self.reap_processes() | dict.fromkeys(self.timed_out_names | crashed_names, failure_code)
        # When the whole cluster stops, its nodes need no handover.
        success_codes = (0, StopFailure.HANDOVER) if has_quorum else (0,)
        return {
            name: code
            for name, code in exit_codes.items()
            if grace_seconds and code not in success_codes and name not in self._coordinator_names
        }

    def _has_crashed_in_stop(self, name: str, was_running: bool) -> bool:
        """SIGTERM and SIGHUP kill only a starting node. After a shutdown request, a node saves earlier."""
        directory = self._node_directories[name]
        if self._exit_codes.get(name, 0) in (0, -signal.SIGTERM, -signal.SIGHUP, *StopFailure):
            return False
        is_save_due = was_running or os.path.exists(directory / SAVING_MARKER_NAME)
        return is_save_due and not os.path.exists(directory / SAVED_MARKER_NAME)


def _kill_group_after_takeover(lease: DirectoryLease) -> None:
    if not lease.is_held():
        os.killpg(0, signal.SIGKILL)


def _run_server(config: NodeConfig | CoordinatorConfig, lease: DirectoryLease) -> None:
    ownership_checks.append(partial(_kill_group_after_takeover, lease))
    claim_directory(config.data_directory, config.connection.credentials)
    if isinstance(config, NodeConfig):
        run_node(config)
    else:
        run_coordinator(config)


def serve_requests(control: socket.socket, service: LauncherService, parent_pid: int) -> None:
    received_signals: list[int] = []
    for signal_number in STOP_SIGNALS:
        signal.signal(signal_number, lambda number, frame: received_signals.append(number))
    # The parent's death is polled: a fork of the parent keeps the socket open, and PR_SET_PDEATHSIG would
    # also fire when the thread that started this process exits.
    while os.getppid() == parent_pid and not received_signals:
        service.reap_processes()
        service.trim_logs_if_due()
        if not select.select([control], [], [], POLL_SECONDS)[0]:
            continue
        packet = control.recv(MAX_PACKET_BYTES)
        if not packet:
            return
        request_id, method_name, arguments = pickle.loads(packet)
        try:
            result = getattr(service, method_name)(*arguments)
        except Exception as error:
            result = error
        control.send(pickle.dumps((request_id, result)))


def run_launcher(parent_pid: int, temporary_directory: str) -> int:
    # The control socket arrives as stdin, and is moved so that no task can read from it.
    control = socket.socket(fileno=os.dup(0))
    with open(os.devnull) as null_device:
        os.dup2(null_device.fileno(), 0)
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    service = LauncherService(control)
    try:
        with suppress(ConnectionError):
            serve_requests(control, service, parent_pid)
    finally:
        service.wait_for_standby()
        exit_codes = service.stop_servers(bool(temporary_directory))
        service.lease.release()
        with suppress(ConnectionError):
            control.send(pickle.dumps((None, exit_codes)))
        has_only_copies = not set(StopFailure).isdisjoint(exit_codes.values())
        if temporary_directory and has_only_copies:
            set_temporary_marker(Path(temporary_directory), is_temporary=False)
        elif temporary_directory:
            shutil.rmtree(temporary_directory, ignore_errors=True)
    return StopFailure.HANDOVER if has_only_copies else 0


if __name__ == "__main__":
    os._exit(run_launcher(int(sys.argv[1]), sys.argv[2]))
