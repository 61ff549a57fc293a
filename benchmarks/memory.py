"""T9: tasks in flight, peak node memory, data beyond memory, and the cost of a launch by tile count."""

import time
from bisect import bisect_left
from functools import partial
from pathlib import Path
from typing import Any

import click
import numpy as np
import psutil

import reorder as ro
from benchmarks.harness import cluster, workloads
from benchmarks.harness.processes import MemorySampler
from benchmarks.harness.report import output_option, print_line, write_report
from reorder.node.config import compute_arena_bytes

IN_FLIGHT_TASK_COUNT = 220_000
IN_FLIGHT_TILE_COUNT = 10_000
IN_FLIGHT_LAUNCH_COUNT = 40
DATA_TO_MEMORY_RATIO = 3
IDLE_SECONDS = 4.0
TILE_COUNTS = (1_000, 470_000)


def delay_first_tile(tile: Any, block_id: tuple[int, ...], seconds: float) -> Any:
    if block_id[0] == 0:
        time.sleep(seconds)
    return tile + 1.0


def measure_tasks_in_flight(address: str, node_pids: list[int]) -> dict[str, Any]:
    """One slow task holds the head of the window, so that the younger launches accumulate behind it.

    The tiles are as large as the default window allows for IN_FLIGHT_TASK_COUNT tasks.
    """
    results = {}
    members = cluster.get_cluster_status(address).members
    tile_bytes = sum(entry.member.memory_bytes for entry in members) // 4 // IN_FLIGHT_TASK_COUNT
    for mode in ("precise", "deferred"):
        with ro.connect(address, mode=mode) as client, MemorySampler(node_pids) as sampler:
            array = workloads.create_array(IN_FLIGHT_TILE_COUNT, (1, tile_bytes // 8))
            client.sync()
            array = workloads.map_tiles(partial(delay_first_tile, seconds=2.0), array)
            for _ in range(IN_FLIGHT_LAUNCH_COUNT - 1):
                array = workloads.map_tiles(workloads.increment_tile, array)
            client.sync()
            results[mode] = client.get_stats() | {"peak_node_bytes": sampler.peak_bytes}
            workloads.check_increments(array, IN_FLIGHT_LAUNCH_COUNT)
        print_line(
            f"{mode}: {results[mode]['window_peak_tasks']:,} tasks of {tile_bytes} bytes in flight; "
            f"the largest node with its executors peaked at {sampler.peak_bytes / 1e6:,.0f} MB"
        )
    return results


def compute_memory_limit(member: Any) -> int:
    """Derive memory_limit from the reported arena size."""
    get_arena_bytes = partial(compute_arena_bytes, executor_count=member.executor_count)
    return bisect_left(range(1 << 50), member.memory_bytes, key=get_arena_bytes)


def measure_oversubscription(address: str, node_pids: list[int], tile_bytes: int) -> dict[str, Any]:
    """Store DATA_TO_MEMORY_RATIO times the memory of the cluster, rewrite it and read it back."""
    members = cluster.get_cluster_status(address).members
    limits = {entry.member.node_id: compute_memory_limit(entry.member) for entry in members}
    tile_shape = (tile_bytes // (8 * 1000), 1000)
    tile_count = -(-DATA_TO_MEMORY_RATIO * sum(limits.values()) // tile_bytes)
    with ro.connect(address) as client, MemorySampler(node_pids) as sampler:
        start = time.perf_counter()
        array = workloads.create_array(tile_count, tile_shape)
        client.sync()
        array = workloads.map_tiles(workloads.increment_tile, array)
        client.sync()
        workloads.check_increments(array, 1)
        seconds, statistics = time.perf_counter() - start, client.get_stats()
        members = cluster.get_settled_status(address).members
    store_fraction = max(
        entry.metrics["memory_peak_bytes"] / limits[entry.member.node_id] for entry in members
    )
    result = {
        "data_bytes": array.nbytes,
        "cluster_memory_bytes": sum(limits.values()),
        "seconds": seconds,
        "peak_store_fraction_of_limit": store_fraction,
        "idle_node_bytes": sampler.initial_bytes,
        "peak_node_bytes": sampler.peak_bytes,
        "statistics": statistics,
    }
    print_line(
        f"{array.nbytes / 1e9:.2f} GB on {sum(limits.values()) / 1e9:.2f} GB of memory: written twice and "
        f"verified in {seconds:.1f} s; the fullest block store peaked at {store_fraction:.0%} of memory_limit"
    )
    if node_pids:
        print_line(
            f"Largest node with its executors, without file pages: {sampler.peak_bytes / 1e6:,.0f} MB, "
            f"from {sampler.initial_bytes / 1e6:,.0f} MB when idle; "
            f"memory_limit is {max(limits.values()) / 1e6:,.0f} MB"
        )
    return result


def measure_launch_cost(address: str, launch_count: int, round_count: int = 3) -> dict[str, Any]:
    """CPU time per committed launch, less that of an idle process, which handles heartbeats meanwhile.

    Both arrays have the same size, so that only the tile count differs.
    """
    processes = {"driver": psutil.Process(), "leader": cluster.find_leader_process(address)}
    samples: dict[str, dict[int, list[float]]] = {name: {} for name, process in processes.items() if process}
    with ro.connect(address) as client:
        before = {name: cluster.get_cpu_seconds(processes[name]) for name in samples}
        time.sleep(IDLE_SECONDS)
        idle_fractions = {
            name: (cluster.get_cpu_seconds(processes[name]) - before[name]) / IDLE_SECONDS for name in samples
        }
        for tile_count in TILE_COUNTS * round_count:
            array = workloads.create_array(tile_count, (max(TILE_COUNTS) // tile_count, 4))
            array = workloads.map_tiles(workloads.increment_tile, array)
            client.sync()
            before = {name: cluster.get_cpu_seconds(processes[name]) for name in samples}
            start = time.perf_counter()
            for _ in range(launch_count):
                array = workloads.map_tiles(workloads.increment_tile, array)
                client.sync()
            for name, by_tile_count in samples.items():
                seconds = cluster.get_cpu_seconds(processes[name]) - before[name]
                seconds -= idle_fractions[name] * (time.perf_counter() - start)
                by_tile_count.setdefault(tile_count, []).append(seconds / launch_count)
            workloads.check_increments(array, launch_count + 1)
    for name, by_tile_count in samples.items():
        few, many = (np.median(by_tile_count[tile_count]) for tile_count in TILE_COUNTS)
        print_line(
            f"{name} CPU per launch: {1e3 * few:.2f} ms for {TILE_COUNTS[0]:,} tiles, "
            f"{1e3 * many:.2f} ms for {TILE_COUNTS[1]:,}: {many / few:.2f}x"
        )
    return {"cpu_seconds_per_launch": samples, "idle_cpu_fraction": idle_fractions}


@click.command(help=__doc__)
@click.option(
    "--part",
    "parts",
    type=click.Choice(["in-flight", "launch-cost", "oversubscription"]),
    multiple=True,
    default=["in-flight", "launch-cost", "oversubscription"],
    show_default=True,
)
@click.option("--memory-limit", default="256MiB", show_default=True, help="Per node of the local cluster.")
@click.option("--tile-bytes", type=click.IntRange(min=8000), default=8_000_000, show_default=True)
@click.option("--launches", "launch_count", type=click.IntRange(min=1), default=20, show_default=True)
@cluster.cores_option
@cluster.make_nodes_option()
@cluster.address_option
@output_option
def main(
    parts: tuple[str, ...],
    memory_limit: str,
    tile_bytes: int,
    launch_count: int,
    core_count: int,
    node_count: int,
    address: str | None,
    output: Path | None,
) -> None:
    results = {}
    with cluster.open_cluster(address, node_count, memory_limit=memory_limit) as (address, local_cluster):
        node_pids = local_cluster.node_pids if local_cluster else []
        if "oversubscription" in parts:
            results["oversubscription"] = measure_oversubscription(address, node_pids, tile_bytes)
        if "in-flight" in parts:
            results["in_flight"] = measure_tasks_in_flight(address, node_pids)
        if "launch-cost" in parts:
            results["launch_cost"] = measure_launch_cost(address, launch_count)
    write_report("memory T9", results, output)


if __name__ == "__main__":
    main()
