"""A whole cluster on this host, with fault injection."""

import atexit
import logging
import os
import socket
import sys
import time
from collections.abc import Mapping, Sequence
from contextlib import suppress
from importlib.util import find_spec
from pathlib import Path
from typing import Any, Self

from reorder.coordinator.admin import drain_nodes, get_status
from reorder.coordinator.config import (
    MAX_COORDINATOR_COUNT,
    REPLICATED_MARKER_CONTENT,
    SHUTDOWN_MARKER_NAME,
    ClusterSettings,
)
from reorder.deploy.checkpointing import (
    DEFAULT_INTERVAL,
    StandbyWriter,
    make_checkpoint_settings,
    record_checkpoint_settings,
)
from reorder.deploy.directories import CONNECTION_FILE_NAME
from reorder.deploy.launcher import Launcher
from reorder.deploy.local_servers import COORDINATOR_NAMES, LocalServers
from reorder.deploy.resources import check_count, divide_resources
from reorder.driver.frontend.process_exit import close_at_exit
from reorder.driver.frontend.session import notify_shutdown
from reorder.errors import ClusterError
from reorder.files.scratch_location import (
    clear_default_scratch,
    make_scratch_defaults,
    record_scratch_defaults,
)
from reorder.node.stopping import INCOMPLETE_MARKER_NAME
from reorder.notebook.markup import format_bytes, render_card, render_fields
from reorder.protocol.coordination import ClusterStatus

_DEFAULT_SETTINGS = ClusterSettings()
_CLOSE_STATUS_TIMEOUT = 1.0
_CLOSE_CONFIRMATION_TIMEOUT = 3.0
_INHERITED_MODULES = {
    "netCDF4": ("netCDF4", "h5py"),
    "xarray": ("xarray",),
    "reorder.xarray.configuration": ("reorder.xarray.configuration",),
}
"""If this process has imported a key, those of its modules that are installed are preloaded for executors."""


def list_inherited_modules() -> list[str]:
    return [
        name
        for imported_name, names in _INHERITED_MODULES.items()
        for name in names
        if imported_name in sys.modules and find_spec(name)
    ]


class LocalCluster:
    """Three coordinators and some nodes, as processes on this host. Pass address to reorder.connect.

    The processes stop on close, or when this process dies.

    Args:
        nodes: Number of node processes.
        memory_limit: Per node, in bytes or as a string such as "4GiB". By default a share of half the RAM.
        replicas: Copies of each committed block. Lowered to nodes if there are fewer nodes. By default that
            of the cluster in data_directory, but at least 2.
        executors_per_node: By default the nodes share the usable cores, with at least one executor each.
        disk_limit: Per node. By default 20 times memory_limit, or a share of the free disk if that is less.
        hosts: A number of hosts to spread the nodes over, or one label per node. Nodes with
            different labels exchange data as if they were on different machines.
        failure_domains: The label of a rack, or of another group that may fail together, by host label. By
            default, ranges of the host labels are such groups.
        data_directory: Keeps the cluster's state, so that a later LocalCluster resumes from it. By default a
            temporary directory, which is removed.
        failure_timeout: Seconds of silence after which a node is evicted. By default that of the cluster in
            data_directory, or else 4.
        driver_timeout: Seconds of silence after which a client is detached.
        advertised_host: Address of this host. Give a non-loopback one to let other hosts join.
        preload: Modules to import once for all executors. They must not start threads on import.
        startup_timeout: Seconds to wait for processes to join the cluster.
        scratch: The default of its clients: a shared directory or a URL, for data that does not fit.
        scratch_options: The storage_options of that URL. The connection file holds them.
        checkpoint: A shared directory or a URL. The published names are resumed from it, and written to it.
        checkpoint_interval: Seconds between those checkpoints, while the names change.
        checkpoint_options: The storage_options of that URL. The connection file holds them.
    """

    def __init__(
        self,
        nodes: int = 4,
        memory_limit: int | str | None = None,
        replicas: int | None = None,
        *,
        executors_per_node: int | None = None,
        disk_limit: int | str | None = None,
        hosts: int | Sequence[str] | None = None,
        failure_domains: Mapping[str, str] | None = None,
        data_directory: str | os.PathLike[str] | None = None,
        failure_timeout: float | None = None,
        driver_timeout: float = _DEFAULT_SETTINGS.driver_timeout,
        advertised_host: str = "127.0.0.1",
        preload: Sequence[str] = (),
        startup_timeout: float = 180.0,
        scratch: str | os.PathLike[str] | None = None,
        scratch_options: Mapping[str, Any] | None = None,
        checkpoint: str | os.PathLike[str] | None = None,
        checkpoint_interval: float = DEFAULT_INTERVAL,
        checkpoint_options: Mapping[str, Any] | None = None,
    ) -> None:
        scratch_defaults = make_scratch_defaults(scratch, scratch_options)
        checkpoint_settings = make_checkpoint_settings(checkpoint, checkpoint_interval, checkpoint_options)
        settings = ClusterSettings.from_options(
            expected_node_count=check_count(nodes, "nodes"),
            replica_count=None if replicas is None else check_count(replicas, "replicas"),
            # A stored count of 1 may only have been lowered to the nodes of an earlier run.
            min_replica_count=_DEFAULT_SETTINGS.replica_count if replicas is None else 1,
            max_replica_count=nodes,
            failure_timeout=failure_timeout,
            driver_timeout=driver_timeout,
        )
        host_labels = _make_host_labels(hosts, nodes)
        domains = _check_failure_domains(failure_domains, host_labels)
        self._coordinator_hosts = _choose_coordinator_hosts(host_labels, domains)
        self.resources = divide_resources(nodes, data_directory, executors_per_node, memory_limit, disk_limit)
        self.launcher = Launcher(data_directory, [*list_inherited_modules(), *preload])
        """Its pid is the ancestor of every process of the cluster."""
        self.data_directory = self.launcher.data_directory
        self.address = str(self.data_directory / CONNECTION_FILE_NAME)
        """Path of the connection file."""
        try:
            self._servers = LocalServers(
                self.launcher,
                settings,
                self.resources,
                host_labels,
                domains,
                advertised_host,
                startup_timeout,
            )
            self.connection = self._servers.connection
            owner_pid = self.launcher.pid if self.launcher.is_temporary else None
            record_scratch_defaults(self.address, self.connection, scratch_defaults, owner_pid)
            record_checkpoint_settings(self.address, self.connection, checkpoint_settings)
            self._replica_count = self._servers.start_all().replica_count
            self._standby_writer = StandbyWriter(self.address, self.connection, self.launcher)
        except BaseException:
            self.launcher.close()
            raise
        atexit.register(self._close_at_exit, os.getpid())

    # Inspection

    @property
    def node_hosts(self) -> list[str]:
        return list(self._servers.node_hosts.values())

    @property
    def node_count(self) -> int:
        return len(self._servers.node_hosts)

    @property
    def node_pids(self) -> list[int]:
        """Of the most recent process of each node."""
        return [self._servers.pids[name] for name in self._servers.node_hosts]

    @property
    def coordinator_pids(self) -> list[int]:
        return [self._servers.pids[name] for name in COORDINATOR_NAMES]

    @property
    def node_directories(self) -> list[Path]:
        """Each has the node's process.log and its blocks, and is named after its node id."""
        return [self.data_directory / name for name in self._servers.node_hosts]

    @property
    def coordinator_directories(self) -> list[Path]:
        return [self.data_directory / name for name in COORDINATOR_NAMES]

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
        self._servers.pause_server(self._get_node_name(index))

    def resume_node(self, index: int) -> None:
        self._servers.resume_server(self._get_node_name(index))

    def restart_node(self, index: int, wipe: bool = False, *, wait: bool = True) -> None:
        """Kill the node if it runs, and start it again, with an empty data directory if wipe is set.

        With wait, return once it is a member, unless a majority of the coordinators is killed or paused.
        """
        self._servers.restart_server(self._get_node_name(index), wipe, wait)

    def add_node(self, host: str | None = None, *, wait: bool = True) -> int:
        """Start one more node, by default with the last node's host label. Return its index."""
        self._servers.add_node(host or self.node_hosts[-1], wait)
        return self.node_count - 1

    def drain_node(self, index: int, *other_indices: int, timeout: float = 3600.0) -> None:
        """Move the data of these nodes to the others, and return once they may be killed. They then exit."""
        drain_nodes(self.connection, list(map(self._get_node_name, (index, *other_indices))), timeout)

    # Coordinators

    def kill_coordinator(self, index: int) -> None:
        self.launcher.kill_servers([_get_coordinator_name(index)])

    def pause_coordinator(self, index: int) -> None:
        self._servers.pause_server(_get_coordinator_name(index))

    def resume_coordinator(self, index: int) -> None:
        self._servers.resume_server(_get_coordinator_name(index))

    def restart_coordinator(self, index: int, wipe: bool = False, *, wait: bool = True) -> None:
        """Like restart_node. With wait, return once it votes, unless another one is killed or paused."""
        self._servers.restart_server(_get_coordinator_name(index), wipe, wait)

    # Hosts and the whole cluster

    def kill_host(self, label: str, *other_labels: str) -> None:
        """Kill every process with one of these host labels at once.

        With three or more labels, the first three, in different failure_domains if possible, also have a
        coordinator each.
        """
        labels = (label, *other_labels)
        for label in labels:
            if label not in self.node_hosts:
                raise ValueError(f"label={label!r} is not one of {list(dict.fromkeys(self.node_hosts))}")
        servers = [
            *self._servers.node_hosts.items(),
            *zip(COORDINATOR_NAMES, self._coordinator_hosts, strict=False),
        ]
        self.launcher.kill_servers([name for name, host in servers if host in labels])

    def restart(self) -> None:
        """Kill every process at once, and start them again from their data directories."""
        self.launcher.kill_servers(list(self._servers.pids))
        self._servers.start_all()

    def close(self) -> None:
        """Stop every process and remove a temporary data directory.

        Raise ClusterError if the nodes that could not save their blocks may have had every copy of one,
        or if the final checkpoint was not written.
        """
        checkpoint_failure = self._standby_writer.close()
        notify_shutdown(self.connection.coordinators)
        status = None if self.launcher.is_temporary else self._fetch_final_status()
        self.launcher.close()
        atexit.unregister(self._close_at_exit)
        clear_default_scratch(self.connection)
        description, failure_count = self.launcher.describe_stop_failures(), len(self.launcher.failed_nodes)
        self.launcher.failed_nodes = {}
        if description and (failure_count >= self._replica_count or self._has_missing_copies(status)):
            raise ClusterError("\n".join(filter(None, [checkpoint_failure, description])))
        if description:
            logging.getLogger(__name__).warning("%s", description)
        if checkpoint_failure:
            raise ClusterError(checkpoint_failure)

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
            "Copies": self._replica_count,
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

    def _close_at_exit(self, owner_pid: int) -> None:
        if os.getpid() == owner_pid:
            close_at_exit(lambda *_: self.close())

    def _fetch_final_status(self) -> ClusterStatus | None:
        """Wait briefly for the nodes to confirm their copies, which each epoch requires again."""
        deadline = time.monotonic() + _CLOSE_CONFIRMATION_TIMEOUT
        with suppress(ClusterError, OSError, RuntimeError):  # No thread can start at interpreter exit.
            while self._servers.has_quorum():
                status = self.get_status(_CLOSE_STATUS_TIMEOUT)
                is_repairing = status.repairing_shard_count and len(status.members) >= status.replica_count
                if not is_repairing or time.monotonic() >= deadline:
                    return status
                time.sleep(0.02)
        return None

    def _has_missing_copies(self, status: ClusterStatus | None) -> bool:
        """Return True unless status, or else the markers of a shutdown request, confirm every copy."""
        if status is not None:
            return status.repairing_shard_count > 0
        if any(os.path.exists(directory / INCOMPLETE_MARKER_NAME) for directory in self.node_directories):
            return True  # The record does not show the repair of a member that has lost its disk.
        contents = set()
        for directory in self.coordinator_directories:
            with suppress(OSError):
                contents.add((directory / SHUTDOWN_MARKER_NAME).read_bytes())
        return REPLICATED_MARKER_CONTENT not in contents

    def _get_node_name(self, index: int) -> str:
        return _select_name(list(self._servers.node_hosts), index, "node")


def _get_coordinator_name(index: int) -> str:
    return _select_name(COORDINATOR_NAMES, index, "coordinator")


def _select_name(names: list[str], index: int, role: str) -> str:
    if not -len(names) <= index < len(names):
        raise IndexError(f"{role} index={index} is out of range for {len(names)} {role}s")
    return names[index]


def _check_failure_domains(domains: Mapping[str, str] | None, host_labels: list[str]) -> dict[str, str]:
    """A further host is allowed, because add_node may use it."""
    if domains is not None and not (
        isinstance(domains, Mapping)
        and all(isinstance(label, str) for label in domains.values())
        and not domains.keys().isdisjoint(host_labels)
    ):
        labels = list(dict.fromkeys(host_labels))
        raise ValueError(
            f"failure_domains={domains!r} must map host labels, such as {labels[:3]}, to strings"
        )
    return dict(domains or {})


def _choose_coordinator_hosts(host_labels: list[str], domains: dict[str, str]) -> list[str]:
    first_hosts: dict[str, str] = {}
    for host in host_labels:
        first_hosts.setdefault(domains.get(host, host), host)
    hosts = list(dict.fromkeys([*first_hosts.values(), *host_labels]))
    return hosts[:MAX_COORDINATOR_COUNT] if len(hosts) >= MAX_COORDINATOR_COUNT else []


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
