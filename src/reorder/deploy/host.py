"""This host's part of a cluster that spans several hosts."""

import dataclasses
import os
import socket
from dataclasses import dataclass

from msgspec.structs import asdict, replace

from reorder.coordinator.config import ClusterSettings, CoordinatorConfig
from reorder.deploy.addresses import find_advertised_host, get_bind_host
from reorder.deploy.directories import load_node_id
from reorder.deploy.launcher import Launcher
from reorder.deploy.resources import divide_resources, get_memory_domain
from reorder.deploy.slurm import read_topology_label
from reorder.node.config import NodeConfig
from reorder.transport.address import parse_address
from reorder.transport.credentials import ConnectionInfo


@dataclass(frozen=True)
class NodeOptions:
    """None selects the default that docs/operations/deployment.md describes."""

    executors_per_node: int | None = None
    memory_limit: str | None = None
    disk_limit: str | None = None
    host_label: str | None = None
    failure_domain: str | None = None
    advertised_host: str | None = None
    bind_host: str | None = None
    first_port: int = 0
    job_id: str = ""
    job_end_time: float | None = None
    death_timeout: float | None = None


def start_nodes(
    launcher: Launcher, connection: ConnectionInfo, node_count: int, options: NodeOptions
) -> None:
    resources = divide_resources(
        node_count,
        launcher.data_directory,
        options.executors_per_node,
        options.memory_limit,
        options.disk_limit,
        is_batch_job=bool(options.job_id),
    )
    host = options.host_label or socket.gethostname()
    advertised_host = options.advertised_host or find_advertised_host(connection.coordinators)
    for index in range(node_count):
        directory = launcher.data_directory / f"node-{index}"
        config = NodeConfig(
            connection,
            load_node_id(directory),
            directory,
            **dataclasses.asdict(resources),
            host=host,
            # A task that maps another node's memory restarts in each epoch, which any other job can start.
            memory_domain=get_memory_domain(host) + options.job_id,
            failure_domain=options.failure_domain or read_topology_label(os.environ),
            bind_host=options.bind_host or get_bind_host(advertised_host),
            advertised_host=advertised_host,
            port=options.first_port + index if options.first_port else 0,
            is_directory_temporary=launcher.is_temporary,
            job_id=options.job_id,
            job_end_time=options.job_end_time,
            death_timeout=options.death_timeout,
        )
        launcher.start_server(directory.name, config)


def start_coordinator(
    launcher: Launcher,
    name: str,
    connection: ConnectionInfo,
    address: str,
    settings: ClusterSettings,
    *,
    bind_host: str | None = None,
    bootstrap: bool = False,
    trust_disk: bool = False,
) -> int:
    """Return the pid of the new replica, whose data is in the subdirectory name."""
    config = CoordinatorConfig(
        **asdict(replace(settings, has_data_directory=not launcher.is_temporary)),
        connection=connection,
        address=address,
        data_directory=launcher.data_directory / name,
        bind_host=bind_host or get_bind_host(parse_address(address)[0]),
        bootstrap=bootstrap,
        trust_disk=trust_disk,
    )
    return launcher.start_server(name, config)
