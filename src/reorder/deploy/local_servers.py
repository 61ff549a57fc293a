"""The coordinator and node processes of a LocalCluster: starts, signals and waits for them."""

import dataclasses
import os
import shutil
import signal
import time
from collections.abc import Callable

from reorder.coordinator.admin import get_status
from reorder.coordinator.config import MAX_COORDINATOR_COUNT, ClusterSettings
from reorder.deploy.addresses import get_bind_host
from reorder.deploy.directories import CLUSTER_ID_FILE_NAME, CONNECTION_FILE_NAME, sync_existing_file
from reorder.deploy.host import start_coordinator
from reorder.deploy.launcher import Launcher
from reorder.deploy.resources import NodeResources, get_memory_domain
from reorder.durability import sync_path
from reorder.errors import ClusterError
from reorder.node.config import NodeConfig
from reorder.protocol.coordination import ClusterStatus
from reorder.transport.address import format_address, parse_address
from reorder.transport.credentials import (
    ConnectionInfo,
    Credentials,
    read_connection_file,
    write_connection_file,
)

COORDINATOR_NAMES = [f"coordinator-{index}" for index in range(MAX_COORDINATOR_COUNT)]
_BOOTSTRAP_MARKER_NAME = "bootstrap-pending"


class LocalServers:
    """A server's name is also that of its subdirectory, and a node's name is its node id."""

    def __init__(
        self,
        launcher: Launcher,
        settings: ClusterSettings,
        resources: NodeResources,
        host_labels: list[str],
        failure_domains: dict[str, str],
        advertised_host: str,
        startup_timeout: float,
    ) -> None:
        self.node_hosts = {f"node-{index}": label for index, label in enumerate(host_labels)}
        """Host label by node name."""
        self.pids: dict[str, int] = {}
        self._launcher = launcher
        self._directory = launcher.data_directory
        self._settings = settings
        self._resources = resources
        self._failure_domains = failure_domains
        self._advertised_host = advertised_host
        self._bind_host = get_bind_host(advertised_host)
        self._startup_timeout = startup_timeout
        self._paused_names: set[str] = set()
        self.connection = self._prepare_directory()

    def start_all(self) -> ClusterStatus:
        bootstrap_marker = self._directory / _BOOTSTRAP_MARKER_NAME
        for name in COORDINATOR_NAMES:
            self._start_coordinator(name, bootstrap_marker.exists())
        for name in self.node_hosts:
            self._start_node(name, port=0)
        status = self._wait_until(
            lambda status: (
                not status.is_forming
                and _are_all_replicas_voting(status)
                and self.node_hosts.keys() <= {entry.member.node_id for entry in status.members}
            ),
            list(self.pids),
            f"nodes={len(self.node_hosts)} did not all join",
        )
        bootstrap_marker.unlink(missing_ok=True)
        sync_path(self._directory)
        return status

    def restart_server(self, name: str, wipe: bool, wait: bool) -> None:
        self._launcher.kill_servers([name])
        if wipe:
            shutil.rmtree(self._directory / name)
        if name in self.node_hosts:
            self._join_node(name, wait)
            return
        self._start_coordinator(name, bootstrap=False)
        if wait and not self._count_unavailable_coordinators():
            self._wait_until(_are_all_replicas_voting, [name], f"{name} did not catch up")

    def add_node(self, host: str, wait: bool) -> None:
        name = f"node-{len(self.node_hosts)}"
        self.node_hosts[name] = host
        self._join_node(name, wait)

    def pause_server(self, name: str) -> None:
        self._launcher.signal_servers([name], signal.SIGSTOP)
        self._paused_names.add(name)

    def resume_server(self, name: str) -> None:
        self._launcher.signal_servers([name], signal.SIGCONT)
        self._paused_names.discard(name)

    def has_quorum(self) -> bool:
        return self._count_unavailable_coordinators() <= MAX_COORDINATOR_COUNT // 2

    def _prepare_directory(self) -> ConnectionInfo:
        """Return the connection of the cluster in the data directory, which is created if there is none."""
        directory, node_count = self._directory, len(self.node_hosts)
        suffixes = (path.name.removeprefix("node-") for path in directory.glob("node-*"))
        previous_count = max((int(suffix) + 1 for suffix in suffixes if suffix.isdecimal()), default=0)
        if previous_count > node_count:
            raise ValueError(
                f"nodes={node_count}, but data_directory={directory} has the data of {previous_count} nodes"
            )
        path = directory / CONNECTION_FILE_NAME
        if CONNECTION_FILE_NAME in os.listdir(directory):  # os.path.exists would hide an error.
            connection = read_connection_file(path)
            sync_existing_file(path)
            for host, port in map(parse_address, connection.coordinators):
                if host != self._advertised_host:
                    raise ValueError(
                        f"advertised_host={self._advertised_host}, but the cluster in "
                        f"data_directory={directory} was created with {host}"
                    )
                self._launcher.reserve_port(self._bind_host, port)
            return connection
        if any(directory.glob(f"*/{CLUSTER_ID_FILE_NAME}")):
            raise ClusterError(
                f"data_directory={directory} holds the data of a different cluster, or lacks its key "
                f"{CONNECTION_FILE_NAME}; restore that file, or use an empty directory"
            )
        ports = [self._launcher.reserve_port(self._bind_host) for _ in COORDINATOR_NAMES]
        addresses = [format_address(self._advertised_host, port) for port in ports]
        connection = ConnectionInfo(addresses, Credentials.generate())
        (directory / _BOOTSTRAP_MARKER_NAME).touch()
        write_connection_file(path, connection, self._launcher.check_lease)
        return connection

    def _start_coordinator(self, name: str, bootstrap: bool) -> None:
        address = self.connection.coordinators[COORDINATOR_NAMES.index(name)]
        self.pids[name] = start_coordinator(
            self._launcher, name, self.connection, address, self._settings, bootstrap=bootstrap
        )
        self._paused_names.discard(name)

    def _start_node(self, name: str, port: int) -> None:
        config = NodeConfig(
            self.connection,
            name,
            self._directory / name,
            **dataclasses.asdict(self._resources),
            host=self.node_hosts[name],
            memory_domain=get_memory_domain(self.node_hosts[name]),
            failure_domain=self._failure_domains.get(self.node_hosts[name], ""),
            bind_host=self._bind_host,
            advertised_host=self._advertised_host,
            port=port,
            is_directory_temporary=self._launcher.is_temporary,
        )
        self.pids[name] = self._launcher.start_server(name, config)
        self._paused_names.discard(name)

    def _join_node(self, name: str, wait: bool) -> None:
        # A known, unused port tells the new process apart from its predecessor in the list of members.
        port = self._launcher.reserve_port(self._bind_host)
        self._start_node(name, port)
        if wait and self.has_quorum():
            address = format_address(self._advertised_host, port)
            self._wait_until(
                lambda status: any(entry.member.address == address for entry in status.members),
                [name],
                f"{name} did not join",
            )

    def _wait_until(
        self, predicate: Callable[[ClusterStatus], bool], names: list[str], failure: str
    ) -> ClusterStatus:
        """Poll the status. Raise at once if one of the servers in names exits."""
        deadline = time.monotonic() + self._startup_timeout
        while True:
            try:
                status = get_status(self.connection, timeout=2.0)
            except ClusterError as error:
                detail = str(error)
            else:
                if predicate(status):
                    return status
                detail = (
                    f"{len(status.members)} nodes are members and {len(status.joining_nodes)} are joining"
                )
            exit_codes = self._launcher.get_exit_codes()
            for name in names:
                if name in exit_codes:
                    raise ClusterError(self._launcher.describe_exit(name, exit_codes[name]))
            if time.monotonic() > deadline:
                raise ClusterError(f"{failure} within startup_timeout={self._startup_timeout}: {detail}")
            time.sleep(0.01 + len(self.node_hosts) / 5000)

    def _count_unavailable_coordinators(self) -> int:
        unavailable_names = self._paused_names | self._launcher.get_exit_codes().keys()
        return len(unavailable_names.intersection(COORDINATOR_NAMES))


def _are_all_replicas_voting(status: ClusterStatus) -> bool:
    return all(replica.is_reachable and replica.is_voting for replica in status.replicas)
