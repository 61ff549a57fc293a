"""Looks for leaks: samples resource use during a long run with task errors and node failures.

Each cycle runs the main job without files and verifies it, raises 4,800 task errors at once, runs small
launches, repairs and retries a slow launch, and overwrites a store that an expression reads. Meanwhile nodes
of a local cluster are killed, wiped, paused and drained. One node never fails, so that its leaks can
accumulate. With --address nothing is injected, no file is written, and no remote process is sampled.
"""

import gc
import itertools
import os
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

import click
import numpy as np
import psutil

import reorder as ro
from benchmarks.harness import cluster, faults, workloads
from benchmarks.harness.cluster_archive import generate_archive, verify_in_cluster
from benchmarks.harness.processes import get_process_tree, measure_memory
from benchmarks.harness.report import output_option, print_line, write_report
from reorder.consensus.log import MIN_COMPACTION_BYTES
from reorder.demo.generator import GeneratedArchive
from reorder.demo.runner import time_job
from reorder.transport.process_log import LOG_FILE_NAME

SHAPE, TILE_SHAPE = (48, 91, 180), (8, 14)
TILE_COUNT, LAUNCHES_PER_CYCLE = 4800, 50
ALLOWED_RELATIVE_GROWTH = 0.1
ALLOWED_ABSOLUTE_GROWTH = {"bytes": 32e6, "count": 16, "size": 3 * MIN_COMPACTION_BYTES}
"""By the last word of a sample's name. Each of the three coordinators compacts its log at its own time."""
SLOW_TILE_COUNT, SLOW_TILE_SECONDS = 16, 0.12
CLOSURE_BYTES = 2_000_000
"""A process that keeps each cycle's function then exceeds the allowed growth in a run of 20 minutes."""


def run_cycle(client: ro.Client, seed: int) -> None:
    archive = GeneratedArchive(SHAPE, seed)
    inputs = archive.make_inputs(TILE_SHAPE)
    verify_in_cluster(
        time_job(client, lambda: generate_archive(archive), inputs, None).result, archive, inputs
    )
    array = workloads.create_array(TILE_COUNT)
    workloads.expect_first_tile_error(lambda: workloads.map_tiles(workloads.reject_tile, array))
    for _ in range(LAUNCHES_PER_CYCLE):
        array = workloads.map_tiles(workloads.increment_tile, array)
        array += 1.0
    workloads.check_increments(array, 2 * LAUNCHES_PER_CYCLE)


def run_retry(seed: int) -> None:
    """The function differs in each cycle. In every other cycle its kept results are never adopted."""
    seeds = np.full(CLOSURE_BYTES // 8, seed)

    def add_seed(tile: Any) -> Any:
        time.sleep(SLOW_TILE_SECONDS)
        return workloads.reject_tile(0 * tile) if tile.flat[0] == SLOW_TILE_COUNT - 1 else tile + seeds[0]

    array = workloads.create_array(SLOW_TILE_COUNT)
    workloads.expect_first_tile_error(lambda: workloads.map_tiles(add_seed, array))
    if seed % 2:
        failures = ro.get_fault().find_failures()
        expected = workloads.create_values(SLOW_TILE_COUNT)
        for failure in failures:
            array[failure.tile_slices] = expected[failure.tile_slices] = 0
        np.testing.assert_array_equal(workloads.map_tiles(add_seed, array), expected + seed)


def run_overwrite(client: ro.Client) -> None:
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "values.zarr")
        ro.to_zarr(workloads.create_array(SLOW_TILE_COUNT), path)
        doubled, expected = 2 * ro.from_zarr(path), 2 * workloads.create_values(SLOW_TILE_COUNT)
        doubled[0] = expected[0] = -1
        ro.to_zarr(doubled + 1, path, overwrite=True)
        np.testing.assert_array_equal(ro.from_zarr(path) + doubled, 2 * expected + 1)
        client.sync()  # A replay must not need the directory.


def inject_faults(local_cluster: ro.LocalCluster, interval: float, is_stopped: threading.Event) -> int:
    fault_count = 0
    for kind in itertools.cycle(["kill", "wipe", "pause", "drain"]):
        if is_stopped.wait(interval):
            break
        index = 1 + fault_count // 3 % (local_cluster.node_count - 1)
        if kind == "drain":
            local_cluster.drain_node(index)
        faults.fail_node(local_cluster, index, kind)
        faults.restore_node(local_cluster, index, kind)
        fault_count += 1
    return fault_count


def measure_files(directories: list[Path], is_process_log: bool) -> int:
    total_bytes = 0
    for path in itertools.chain.from_iterable(directory.rglob("*") for directory in directories):
        with suppress(FileNotFoundError):
            if path.is_file() and (path.name == LOG_FILE_NAME) == is_process_log:
                total_bytes += path.stat().st_size
    return total_bytes


def sample_node_processes(server: psutil.Process, *children: psutil.Process) -> dict[str, float]:
    """Distinguish a process that grows from a further child, which counts all pages that it has inherited."""
    child_bytes = [measure_memory([child], ("Anonymous",)) for child in children]
    return {
        "node 0 server anonymous bytes": measure_memory([server], ("Anonymous",)),
        "node 0 largest child bytes": max(child_bytes, default=0),
        "node 0 child count": len(children),
    }


def sample_resources(address: str, local_cluster: ro.LocalCluster | None) -> dict[str, float]:
    status = cluster.get_settled_status(address)
    sample: dict[str, float] = {"catalog version count": status.version_count}
    for metric in ("memory_used_bytes", "disk_used_bytes", "block_count"):
        sample[f"store {metric.replace('_', ' ')}"] = sum(
            entry.metrics.get(metric, 0) for entry in status.members
        )
    groups = {"driver": [psutil.Process()]}
    if local_cluster:
        groups["coordinators"] = [psutil.Process(pid) for pid in local_cluster.coordinator_pids]
        groups["node 0"] = get_process_tree(local_cluster.node_pids[0])
        sample |= sample_node_processes(*groups["node 0"])
        coordinator_directories, node_directory = (
            local_cluster.coordinator_directories,
            local_cluster.node_directories[0],
        )
        sample["consensus log size"] = measure_files(coordinator_directories, False)
        sample["process log size"] = measure_files([*coordinator_directories, node_directory], True)
        sample["process count"] = len(get_process_tree(os.getpid()))
    for name, processes in groups.items():
        sample[f"{name} anonymous bytes"] = measure_memory(processes, ("Anonymous",))
        sample[f"{name} descriptor count"] = sample[f"{name} thread count"] = 0
        for process in processes:
            with suppress(psutil.NoSuchProcess):
                sample[f"{name} descriptor count"] += process.num_fds()
                sample[f"{name} thread count"] += process.num_threads()
    return sample


def compare_quarters(samples: list[dict[str, float]]) -> dict[str, dict[str, Any]]:
    """Compare the median of the last quarter with that of the second, because the first fills the caches."""
    growth = {}
    for name in samples[0]:
        quarters = np.array_split([sample[name] for sample in samples], 4)
        early, late = float(np.median(quarters[1])), float(np.median(quarters[3]))
        allowed = ALLOWED_RELATIVE_GROWTH * early + ALLOWED_ABSOLUTE_GROWTH[name.split()[-1]]
        growth[name] = {"second_quarter": early, "last_quarter": late, "is_growing": late - early > allowed}
        print_line(
            f"{name:<32}{early:16,.0f}{late:16,.0f}{'  GROWING' if growth[name]['is_growing'] else ''}"
        )
    return growth


@click.command(help=__doc__)
@click.option("--duration", type=click.FloatRange(min=0), default=80, show_default=True, help="Seconds.")
@click.option("--fault-interval", type=click.FloatRange(min=0), default=3, show_default=True, help="Seconds.")
@cluster.cores_option
@cluster.make_nodes_option()
@cluster.address_option
@output_option
def main(
    duration: float,
    fault_interval: float,
    core_count: int,
    node_count: int,
    address: str | None,
    output: Path | None,
) -> None:
    if node_count < 3:
        raise click.UsageError(f"--nodes={node_count} must be at least 3 to keep two copies during a failure")
    samples: list[dict[str, float]] = []
    is_stopped, deadline = threading.Event(), time.monotonic() + duration
    with (
        cluster.open_cluster(address, node_count) as (address, local_cluster),
        ro.connect(address) as client,
        ThreadPoolExecutor(1) as pool,
    ):
        injection = (
            pool.submit(inject_faults, local_cluster, fault_interval, is_stopped) if local_cluster else None
        )
        try:
            while not is_stopped.is_set() or (injection and not injection.done()):
                run_cycle(client, seed=len(samples))
                run_retry(seed=len(samples))
                if local_cluster:
                    run_overwrite(client)
                gc.collect()
                client.sync()
                samples.append(sample_resources(address, local_cluster))
                if time.monotonic() > deadline and len(samples) >= 4:
                    is_stopped.set()
        finally:
            is_stopped.set()
        fault_count, statistics = injection.result() if injection else 0, client.get_stats()
    print_line(f"{len(samples)} verified cycles, {fault_count} node failures. Second and last quarter:")
    growth = compare_quarters(samples)
    results = {"fault_count": fault_count, "growth": growth, "statistics": statistics, "samples": samples}
    write_report("soak", results, output)
    if growing := [name for name, entry in growth.items() if entry["is_growing"]]:
        raise click.ClickException(f"resources grew: {growing}")


if __name__ == "__main__":
    main()
