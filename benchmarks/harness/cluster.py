"""The cores that a benchmark uses, and the reorder cluster on them."""

import os
import socket
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

import click
import psutil

import reorder as ro
from reorder.coordinator.admin import get_status
from reorder.coordinator.config import HEARTBEAT_INTERVAL
from reorder.protocol.coordination import ClusterStatus
from reorder.transport.address import parse_address
from reorder.transport.credentials import read_connection_file

DEFAULT_CORE_COUNT = min(16, len(os.sched_getaffinity(0)))

cores_option = click.option(
    "--cores",
    "core_count",
    type=click.IntRange(1, len(os.sched_getaffinity(0))),
    default=DEFAULT_CORE_COUNT,
    show_default=True,
    callback=lambda context, parameter, core_count: restrict_cores(core_count),
    help="Every local process, the driver included, is confined to this many cores.",
)
address_option = click.option(
    "--address",
    type=click.Path(exists=True, dir_okay=False, resolve_path=True),
    help="Connection file of a running cluster to use instead of a local one.",
)
directory_option = click.option(
    "--directory",
    type=click.Path(exists=True, file_okay=False, resolve_path=True),
    default="/dev/shm",
    show_default=True,
    help="Holds the archive and the results. On a disk, only reorder waits for fsync.",
)


def make_nodes_option(default: int = 4) -> Callable[[Any], Any]:
    return click.option(
        "--nodes",
        "node_count",
        type=click.IntRange(min=1),
        default=default,
        show_default=True,
        help="Nodes of the local cluster, which divide the cores.",
    )


def make_node_counts_option(default: str) -> Callable[[Any], Any]:
    return click.option(
        "--nodes",
        "node_counts",
        default=default,
        show_default=True,
        callback=parse_integers,
        help="Sizes of the local clusters, separated by commas.",
    )


def restrict_cores(core_count: int) -> int:
    """Confine this process and its future children to core_count cores and single-threaded BLAS."""
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-core_count:])
    os.environ.update(dict.fromkeys(("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS"), "1"))
    return core_count


@contextmanager
def open_cluster(address: str | None, node_count: int, **options: Any) -> Iterator[tuple[str, Any]]:
    """Yield (connection file, LocalCluster), or (address, None) for a cluster that is already running."""
    if address:
        yield address, None
        return
    with ro.LocalCluster(nodes=node_count, **options) as cluster:
        yield cluster.address, cluster


@contextmanager
def open_client(address: str | None, node_count: int, **settings: Any) -> Iterator[ro.Client]:
    with open_cluster(address, node_count) as (address, _), ro.connect(address, **settings) as client:
        yield client


def get_cluster_status(address: str) -> ClusterStatus:
    return get_status(read_connection_file(address), 30.0)


def get_settled_status(address: str) -> ClusterStatus:
    """Return a status whose node metrics, which travel with heartbeats, are newer than this call."""
    time.sleep(2.5 * HEARTBEAT_INTERVAL)
    return get_cluster_status(address)


def find_leader_process(address: str) -> psutil.Process | None:
    """Return the leading coordinator if it runs on this host."""
    host, port = parse_address(get_cluster_status(address).leader)
    local_hosts = {entry.address for entries in psutil.net_if_addrs().values() for entry in entries}
    if socket.gethostbyname(host) in local_hosts:
        for connection in psutil.net_connections("tcp"):
            if connection.status == psutil.CONN_LISTEN and connection.laddr.port == port and connection.pid:
                return psutil.Process(connection.pid)
    return None


def get_cpu_seconds(process: psutil.Process) -> float:
    """Read the CPU clock of the process, because cpu_times has a resolution of 10 ms."""
    return time.clock_gettime(~process.pid << 3 | 2)  # The id that clock_getcpuclockid returns.


def parse_integers(context: click.Context, parameter: click.Parameter, value: str) -> list[int]:
    return [click.IntRange(min=1).convert(word, parameter, context) for word in value.split(",")]
