"""A whole cluster on this host, with fault injection."""

import dataclasses
import os
import shutil
import signal
import socket
import sys
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Self

from reorder.coordinator.admin import get_status
from reorder.coordinator.config import MAX_COORDINATOR_COUNT, ClusterSettings
from reorder.deploy.addresses import get_bind_host
from reorder.deploy.directories import CONNECTION_FILE_NAME
from reorder.deploy.host import start_coordinator
from reorder.deploy.launcher import Launcher
from reorder.deploy.resources import check_count, divide_resources, get_memory_domain
from reorder.driver.frontend.session import notify_shutdown
from reorder.durability import sync_path
from reorder.errors import ClusterError
from reorder.node.config import NodeConfig
from reorder.notebook.markup import format_bytes, render_card, render_fields
from reorder.protocol.coordination import ClusterStatus
from reorder.transport.address import format_address, parse_address
from reorder.transport.credentials import (
    ConnectionInfo,
    Credentials,
    read_connection_file,
    write_connection_file,
)

_DEFAULT_SETTINGS = ClusterSettings()
_BOOTSTRAP_MARKER_NAME = "bootstrap-pending"
_INHERITED_MODULES = ("netCDF4", "reorder.xarray", "xarray")
"""Preloaded for the executors if this process has imported them."""


class LocalCluster:
    """Three coordinators and some nodes, as processes on this host. Pass address to reorder.connect.

    The processes stop on close, or when this process dies.

    Args:
        nodes: Number of node processes.
        memory_limit: Per node, in bytes or as a string such as "4GiB". By default a share of half the RAM.
        replicas: Copies of each committed block. Lowered to nodes if there are fewer nodes.
        executors_per_node: By default the nodes share the usable cores, with at least one executor each.
        disk_limit: Per node. By default 20 times memory_limit, or a share of the free disk if that is less.
        hosts: A number of failure domains to spread the nodes over, or one label per node. Nodes with
            different labels exchange data as if they were on different machines.
        data_directory: Keeps the cluster's state, so that a later LocalCluster resumes from it. By default a
            temporary directory, which is removed.
        failure_timeout: Seconds of silence after which a node is evicted.
        driver_timeout: Seconds of silence after which a client is detached.
        advertised_host: Address of this host. Give a non-loopback one to let other hosts join.
        preload: Modules to import once for all executors. They must not start threads on import.
        startup_timeout: Seconds to wait for processes to join the cluster.
    """

    def __init__(
        self,
        nodes: int = 4,
        memory_limit: int | str | None = None,
        replicas: int = 2,
        *,
        executors_per_node: int | None = None,
        disk_limit: int | str | None = None,
        hosts: int | Sequence[str] | None = None,
        data_directory: str | os.PathLike[str] | None = None,
        failure_timeout: float = _DEFAULT_SETTINGS.failure_timeout,
        driver_timeout: float = _DEFAULT_SETTINGS.driver_timeout,
        advertised_host: str = "127.0.0.1",
        preload: Sequence[str] = (),
        startup_timeout: float = 180.0,
    ) -> None:
        self._settings = ClusterSettings(
            expected_node_count=check_count(nodes, "nodes"),
            replica_count=min(check_count(replicas, "replicas"), nodes),
            failure_timeout=failure_timeout,
            driver_timeout=driver_timeout,
        )
        self.node_hosts = _make_host_labels(hosts, nodes)
        labels = list(dict.fromkeys(self.node_hosts))
        self._coordinator_hosts = (
            labels[:MAX_COORDINATOR_COUNT] if len(labels) >= MAX_COORDINATOR_COUNT else []
        )
        self._advertised_host = advertised_host
        self._bind_host = get_bind_host(advertised_host)
        self._startup_timeout = startup_timeout
        self._pids: dict[str, int] = {}
        self._paused_names: set[str] = set()
        self.resources = divide_resources(nodes, data_directory, executors_per_node, memory_limit, disk_limit)
        inherited_modules = [name for name in _INHERITED_MODULES if name in sys.modules]
        self.launcher = Launcher(data_directory, [*inherited_modules, *preload])
        """Its pid is the ancestor of every process of the cluster."""
        self.data_directory = self.launcher.data_directory
        self.address = str(self.data_directory / CONNECTION_FILE_NAME)
        """Path of the connection file."""
        try:
            self.connection = self._prepare_directory()
            self._start_servers()
        except BaseException:
            self.launcher.close()
            raise

    # Inspection

    @property
    def node_count(self) -> int:
        return len(self.node_hosts)

    @property
    def node_pids(self) -> list[int]:
        """Of the most recent process of each node."""
        return [self._pids[name] for name in self._get_node_names()]

    @property
    def coordinator_pids(self) -> list[int]:
        return [self._pids[name] for name in self._get_coordinator_names()]

    @property
    def node_directories(self) -> list[Path]:
        """Each has the node's process.log and its blocks, and is named after its node id."""
        return [self.data_directory / name for name in self._get_node_names()]

    @property
    def coordinator_directories(self) -> list[Path]:
        return [self.data_directory / name for name in self._get_coordinator_names()]

    def get_status(self, timeout: float = 10.0) -> ClusterStatus:
        return get_status(self.connection, timeout)

    def get_leader_index(self) -> int:
        return self.connection.coordinators.index(self.get_status().leader)

    # Nodes

    def kill_node(self, index: int) -> None:
        """Send SIGKILL to the node and its executors, and wait for their exit."""
        self.launcher.kill_servers([self._get_node_name(index)])

    def pause_node(self, index: int) -> None:
        """Send SIGSTOP to the node and its executors."""
        self._pause_server(self._get_node_name(index))

    def resume_node(self, index: int) -> None:
        self._resume_server(self._get_node_name(index))

    def restart_node(self, index: int, wipe: bool = False, *, wait: bool = True) -> None:
        """Kill the node if it runs, and start it again, with an empty data directory if wipe is set.

        With wait, return once it is a member, unless a majority of the coordinators is killed or paused.
        """
        self._reset_server(self._get_node_name(index), wipe)
        self._join_node(index % self.node_count, wait)

    def add_node(self, host: str | None = None, *, wait: bool = True) -> int:
        """Start one more node, by default with the last node's host label. Return its index."""
        self.node_hosts.append(host or self.node_hosts[-1])
        index = self.node_count - 1
        self._join_node(index, wait)
        return index

    # Coordinators

    def kill_coordinator(self, index: int) -> None:
        self.launcher.kill_servers([self._get_coordinator_name(index)])

    def pause_coordinator(self, index: int) -> None:
        self._pause_server(self._get_coordinator_name(index))

    def resume_coordinator(self, index: int) -> None:
        self._resume_server(self._get_coordinator_name(index))

    def restart_coordinator(self, index: int, wipe: bool = False, *, wait: bool = True) -> None:
        """Like restart_node. With wait, return once it votes, unless another one is killed or paused."""
        name = self._get_coordinator_name(index)
        self._reset_server(name, wipe)
        self._start_coordinator(index, bootstrap=False)
        if wait and not self._count_unavailable_coordinators():
            self._wait_until(_are_all_replicas_voting, [name], f"{name} did not catch up")

    # Hosts and the whole cluster

    def kill_host(self, label: str) -> None:
        """Kill every process with this host label at once.

        With three or more labels, each of the first three also has a coordinator.
        """
        if label not in self.node_hosts:
            raise ValueError(f"label={label!r} is not one of {list(dict.fromkeys(self.node_hosts))}")
        servers = [
            *zip(self._get_node_names(), self.node_hosts, strict=True),
            *zip(self._get_coordinator_names(), self._coordinator_hosts, strict=False),
        ]
        self.launcher.kill_servers([name for name, host in servers if host == label])

    def restart(self) -> None:
        """Kill every process at once, and start them again from their data directories."""
        self.launcher.kill_servers(list(self._pids))
        self._start_servers()

    def close(self) -> None:
        """Stop every process and remove a temporary data directory."""
        notify_shutdown(self.connection.coordinators)
        self.launcher.close()

    def __fspath__(self) -> str:
        """Let connect take the cluster in place of its address."""
        return self.address

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def __repr__(self) -> str:
        return f"<reorder.LocalCluster nodes={self.node_count} address={self.address!r}>"

    def _repr_html_(self) -> str:
        size = {
            "Nodes": f"{self.node_count:,}",
            "Hosts": len(set(self.node_hosts)),
            "Copies": self._settings.replica_count,
        }
        per_node = {
            "Executors per node": self.resources.executor_count,
            "Memory per node": format_bytes(self.resources.memory_limit),
            "Disk per node": format_bytes(self.resources.disk_limit),
        }
        address = {"Address": self.address}
        return render_card(
            "reorder.LocalCluster", render_fields(size), render_fields(per_node), render_fields(address)
        )

    # Starting and stopping

    def _prepare_directory(self) -> ConnectionInfo:
        """Return the connection of the cluster in data_directory, which is created if there is none."""
        if (self.data_directory / f"node-{self.node_count}").exists():
            previous_count = len(list(self.data_directory.glob("node-*")))
            raise ValueError(
                f"nodes={self.node_count}, but data_directory={self.data_directory} has the data of "
                f"{previous_count} nodes"
            )
        if os.path.exists(self.address):
            connection = read_connection_file(self.address)
            for host, port in map(parse_address, connection.coordinators):
                if host != self._advertised_host:
                    raise ValueError(
                        f"advertised_host={self._advertised_host}, but the cluster in "
                        f"data_directory={self.data_directory} was created with {host}"
                    )
                self.launcher.reserve_port(self._bind_host, port)
            return connection
        ports = [self.launcher.reserve_port(self._bind_host) for _ in range(MAX_COORDINATOR_COUNT)]
        addresses = [format_address(self._advertised_host, port) for port in ports]
        connection = ConnectionInfo(addresses, Credentials.generate())
        (self.data_directory / _BOOTSTRAP_MARKER_NAME).touch()
        write_connection_file(self.address, connection)
        return connection

    def _start_servers(self) -> None:
        bootstrap_marker = self.data_directory / _BOOTSTRAP_MARKER_NAME
        for index in range(MAX_COORDINATOR_COUNT):
            self._start_coordinator(index, bootstrap_marker.exists())
        for index in range(self.node_count):
            self._start_node(index, port=0)
        node_ids = set(self._get_node_names())
        self._wait_until(
            lambda status: (
                not status.is_forming
                and _are_all_replicas_voting(status)
                and node_ids <= {entry.member.node_id for entry in status.members}
            ),
            list(self._pids),
            f"nodes={self.node_count} did not all join",
        )
        bootstrap_marker.unlink(missing_ok=True)
        sync_path(self.data_directory)

    def _start_coordinator(self, index: int, bootstrap: bool) -> None:
        name = self._get_coordinator_name(index)
        self._pids[name] = start_coordinator(
            self.launcher,
            name,
            self.connection,
            self.connection.coordinators[index],
            self._settings,
            bootstrap=bootstrap,
        )
        self._paused_names.discard(name)

    def _start_node(self, index: int, port: int) -> None:
        name, host = f"node-{index}", self.node_hosts[index]
        config = NodeConfig(
            self.connection,
            name,
            self.data_directory / name,
            **dataclasses.asdict(self.resources),
            host=host,
            memory_domain=get_memory_domain(host),
            bind_host=self._bind_host,
            advertised_host=self._advertised_host,
            port=port,
        )
        self._pids[name] = self.launcher.start_server(name, config)
        self._paused_names.discard(name)

    def _join_node(self, index: int, wait: bool) -> None:
        # A known, unused port tells the new process apart from its predecessor in the list of members.
        port = self.launcher.reserve_port(self._bind_host)
        self._start_node(index, port)
        if wait and self._count_unavailable_coordinators() <= MAX_COORDINATOR_COUNT // 2:
            name, address = self._get_node_name(index), format_address(self._advertised_host, port)
            self._wait_until(
                lambda status: any(entry.member.address == address for entry in status.members),
                [name],
                f"{name} did not join",
            )

    def _wait_until(self, predicate: Callable[[ClusterStatus], bool], names: list[str], failure: str) -> None:
        """Poll the status. Raise at once if one of the servers in names exits."""
        deadline = time.monotonic() + self._startup_timeout
        while True:
            try:
                status = self.get_status(timeout=2.0)
            except ClusterError as error:
                detail = str(error)
            else:
                if predicate(status):
                    return
                detail = (
                    f"{len(status.members)} nodes are members and {len(status.joining_nodes)} are joining"
                )
            exit_codes = self.launcher.get_exit_codes()
            for name in names:
                if name in exit_codes:
                    raise ClusterError(self.launcher.describe_exit(name, exit_codes[name]))
            if time.monotonic() > deadline:
                raise ClusterError(f"{failure} within startup_timeout={self._startup_timeout}: {detail}")
            time.sleep(0.01 + self.node_count / 5000)

    def _reset_server(self, name: str, wipe: bool) -> None:
        self.launcher.kill_servers([name])
        if wipe:
            shutil.rmtree(self.data_directory / name)

    def _pause_server(self, name: str) -> None:
        self.launcher.signal_servers([name], signal.SIGSTOP)
        self._paused_names.add(name)

    def _resume_server(self, name: str) -> None:
        self.launcher.signal_servers([name], signal.SIGCONT)
        self._paused_names.discard(name)

    def _count_unavailable_coordinators(self) -> int:
        unavailable_names = self._paused_names | self.launcher.get_exit_codes().keys()
        return len(unavailable_names.intersection(self._get_coordinator_names()))

    def _get_node_names(self) -> list[str]:
        return [f"node-{index}" for index in range(self.node_count)]

    def _get_coordinator_names(self) -> list[str]:
        return [f"coordinator-{index}" for index in range(MAX_COORDINATOR_COUNT)]

    def _get_node_name(self, index: int) -> str:
        return _select_name(self._get_node_names(), index, "node")

    def _get_coordinator_name(self, index: int) -> str:
        return _select_name(self._get_coordinator_names(), index, "coordinator")


def _select_name(names: list[str], index: int, role: str) -> str:
    if not -len(names) <= index < len(names):
        raise IndexError(f"{role} index={index} is out of range for {len(names)} {role}s")
    return names[index]


def _are_all_replicas_voting(status: ClusterStatus) -> bool:
    return all(replica.is_reachable and replica.is_voting for replica in status.replicas)


def _make_host_labels(hosts: int | Sequence[str] | None, node_count: int) -> list[str]:
    if hosts is None:
        return [socket.gethostname()] * node_count
    if isinstance(hosts, int):
        if not 1 <= hosts <= node_count:
            raise ValueError(f"hosts={hosts} must be between 1 and nodes={node_count}")
        return [f"host-{index * hosts // node_count}" for index in range(node_count)]
    if isinstance(hosts, str) or len(hosts) != node_count or not all(isinstance(host, str) for host in hosts):
        raise ValueError(f"hosts={hosts!r} must be an integer, or one string for each of nodes={node_count}")
    return list(hosts)
