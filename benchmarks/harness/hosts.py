"""Several hosts on one machine. Their nodes share no memory, and talk through a non-loopback address."""

import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import reorder as ro
from benchmarks.harness.faults import PRIVATE_HOST
from benchmarks.harness.processes import get_process_tree


def get_host_cores(index: int, core_count: int) -> list[int]:
    return sorted(os.sched_getaffinity(0))[index * core_count : (index + 1) * core_count]


def limit_link_rate(megabytes_per_second: int) -> None:
    """Limit the sum of all traffic. Requires enter_private_network."""
    command = f"tc qdisc add dev lo root tbf rate {megabytes_per_second}mbps burst 512kb latency 50ms"
    subprocess.run(command.split(), check=True)


@contextmanager
def start_hosts(host_count: int, core_count: int, **options: Any) -> Iterator[ro.LocalCluster]:
    """Yield a cluster with one node on each host's own core_count cores. Requires enter_private_network."""
    with ro.LocalCluster(
        host_count, executors_per_node=core_count, hosts=host_count, advertised_host=PRIVATE_HOST, **options
    ) as cluster:
        for index, pid in enumerate(cluster.node_pids):
            for process in get_process_tree(pid):
                for thread in process.threads():
                    os.sched_setaffinity(thread.id, get_host_cores(index, core_count))
        yield cluster
