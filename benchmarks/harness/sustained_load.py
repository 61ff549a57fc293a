"""Runs dependent fallible launches for a fixed time, and measures the committed task rate."""

import time
from itertools import pairwise
from typing import Any

import psutil

import reorder as ro
from benchmarks.harness import cluster, workloads
from benchmarks.harness.report import format_milliseconds, summarize_samples

WARMUP_LAUNCH_COUNT = 3
INTERVAL_SECONDS = 5.0


def measure_sustained_load(
    address: str, tile_count: int, duration: float, read_interval: int = 0, **settings: Any
) -> dict[str, Any]:
    """leader_cpu_fraction is None if the leading coordinator is on another host.

    Unless read_interval is 0, one element is read after that many launches.
    """
    with ro.connect(address, **settings) as client:
        array = workloads.create_array(tile_count)
        for _ in range(WARMUP_LAUNCH_COUNT):
            array = workloads.map_tiles(workloads.increment_tile, array)
        client.sync()
        processes = {"driver": psutil.Process(), "leader": cluster.find_leader_process(address)}
        first_epoch = cluster.get_cluster_status(address).epoch
        cpu_before = {
            name: cluster.get_cpu_seconds(process) for name, process in processes.items() if process
        }
        latencies, read_count, start = [], 0, time.perf_counter()
        checkpoints = [(start, client.get_stats()["tasks_committed"])]
        while (launch_start := time.perf_counter()) < start + duration:
            if launch_start >= checkpoints[-1][0] + INTERVAL_SECONDS:
                checkpoints.append((launch_start, client.get_stats()["tasks_committed"]))
            array = workloads.map_tiles(workloads.increment_tile, array)
            latencies.append(time.perf_counter() - launch_start)
            if read_interval and len(latencies) % read_interval == 0:
                value, read_count = array[0, 0].item(), read_count + 1
                if value != WARMUP_LAUNCH_COUNT + len(latencies):
                    raise AssertionError(f"read {value=} after {len(latencies)} launches")
        client.sync()
        seconds, statistics = time.perf_counter() - start, client.get_stats()
        cpu = {name: cluster.get_cpu_seconds(processes[name]) - before for name, before in cpu_before.items()}
        status = cluster.get_cluster_status(address)
        workloads.check_increments(array, WARMUP_LAUNCH_COUNT + len(latencies))

    task_count = statistics["tasks_committed"] - checkpoints[0][1] - read_count  # A read is one task.
    if task_count != tile_count * len(latencies):
        raise AssertionError(
            f"tasks_committed={task_count} for {len(latencies)} launches of {tile_count} tiles"
        )
    return {
        "node_count": len(status.members),
        "host_count": len({entry.member.host for entry in status.members}),
        "executor_count": sum(entry.member.executor_count for entry in status.members),
        "tile_count": tile_count,
        "seconds": seconds,
        "tasks_per_second": task_count / seconds,
        "interval_tasks_per_second": [(b[1] - a[1]) / (b[0] - a[0]) for a, b in pairwise(checkpoints)],
        "launch_latency_seconds": summarize_samples(latencies),
        "driver_cpu_fraction": cpu["driver"] / seconds,
        "driver_cpu_seconds_per_launch": cpu["driver"] / len(latencies),
        "leader_cpu_fraction": cpu["leader"] / seconds if "leader" in cpu else None,
        "epoch_changes": status.epoch - first_epoch,
        "statistics": statistics,
    }


def format_sustained_load(run: dict[str, Any]) -> str:
    leader = "on another host" if run["leader_cpu_fraction"] is None else f"{run['leader_cpu_fraction']:.1%}"
    return (
        f"{run['node_count']} nodes: {run['tasks_per_second']:,.0f} committed tasks/s "
        f"for {run['seconds']:.0f} s; launch {format_milliseconds(run['launch_latency_seconds'])}; "
        f"CPU of driver {run['driver_cpu_fraction']:.1%}, of leader {leader}; "
        f"{run['epoch_changes']} epoch changes; {run['statistics']['launches_fused']} launches fused"
    )
