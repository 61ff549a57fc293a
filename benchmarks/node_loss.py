"""T8: the longest gap between commits when a node is killed, paused or partitioned at peak load.

--partitions needs root: in a private network namespace, one node can dial but receives nothing on its port.

With --address nothing is injected. Fail the machines yourself during --duration; each gap above
--min-stall is reported.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import click

import reorder as ro
from benchmarks.harness import cluster, faults, workloads
from benchmarks.harness.report import (
    format_milliseconds,
    output_option,
    print_line,
    summarize_samples,
    write_report,
)

LAUNCHES_PER_COMMIT = 4
PARTITION_HOLD_SECONDS = 20
"""A partition lasts this long after the eviction, which shows whether it stalls the cluster again."""


def run_load(client: ro.Client, tile_count: int, is_finished: Any) -> list[tuple[float, float]]:
    """Return (start, end) of each group of launches through its commit."""
    array, intervals = workloads.create_array(tile_count), []
    client.sync()
    start = time.perf_counter()
    while not is_finished():
        for _ in range(LAUNCHES_PER_COMMIT):
            array = workloads.map_tiles(workloads.increment_tile, array)
        client.sync()
        intervals.append((start, start := time.perf_counter()))
    workloads.check_increments(array, LAUNCHES_PER_COMMIT * len(intervals))
    return intervals


def inject_faults(local_cluster: ro.LocalCluster, kinds: list[str]) -> list[tuple[str, float, float, float]]:
    """Return kind, time of the fault, time at which the node was started again, and time of full repair."""
    generator, events = random.Random(0), []
    for kind in kinds:
        time.sleep(generator.uniform(0.2, 0.4))
        index = generator.randrange(local_cluster.node_count)
        fault_time = time.perf_counter()
        faults.fail_node(local_cluster, index, kind)
        if kind == "partition":
            time.sleep(PARTITION_HOLD_SECONDS)
        return_time = time.perf_counter()
        faults.restore_node(local_cluster, index, kind)
        events.append((kind, fault_time, return_time, time.perf_counter()))
    return events


@click.command(help=__doc__)
@click.option("--kills", "kill_count", type=click.IntRange(min=0), default=20, show_default=True)
@click.option("--pauses", "pause_count", type=click.IntRange(min=0), default=5, show_default=True)
@click.option("--partitions", "partition_count", type=click.IntRange(min=0), default=0, show_default=True)
@click.option("--tiles", "tile_count", type=click.IntRange(min=1), default=4800, show_default=True)
@click.option(
    "--duration", type=click.FloatRange(min=0.1), default=60, show_default=True, help="With --address."
)
@click.option("--min-stall", type=float, default=0.5, show_default=True, help="Seconds, with --address.")
@cluster.cores_option
@cluster.make_nodes_option(8)
@cluster.address_option
@output_option
def main(
    kill_count: int,
    pause_count: int,
    partition_count: int,
    tile_count: int,
    duration: float,
    min_stall: float,
    core_count: int,
    node_count: int,
    address: str | None,
    output: Path | None,
) -> None:
    stalls: dict[str, list[float]] = {}
    options = {}
    if partition_count and not address:
        faults.enter_private_network()
        options = {"hosts": node_count, "advertised_host": faults.PRIVATE_HOST}
    with (
        cluster.open_cluster(address, node_count, **options) as (address, local_cluster),
        ro.connect(address) as client,
        ThreadPoolExecutor(1) as pool,
    ):
        if local_cluster:
            kinds = ["kill"] * kill_count + ["pause"] * pause_count + ["partition"] * partition_count
            injection = pool.submit(inject_faults, local_cluster, kinds)
            intervals = run_load(client, tile_count, injection.done)
            for kind, fault_time, return_time, repair_time in injection.result():
                for name, first, last in (
                    (kind, fault_time, return_time),
                    ("rejoin", return_time, repair_time),
                ):
                    gaps = [end - start for start, end in intervals if end > first and start < last]
                    stalls.setdefault(name, []).append(max(gaps))
                    if name == "partition":
                        stalls.setdefault("second gap", []).append(sorted(gaps)[-2])
        else:
            deadline = time.perf_counter() + duration
            intervals = run_load(client, tile_count, lambda: time.perf_counter() > deadline)
            stalls["external"] = [end - start for start, end in intervals if end - start > min_stall]
        statistics = client.get_stats()

    samples = {"all commits": [end - start for start, end in intervals]} | stalls
    summaries = {name: summarize_samples(values) for name, values in samples.items() if values}
    for name, summary in summaries.items():
        print_line(f"{name:<12}{summary['count']:6}: {format_milliseconds(summary)}")
    write_report(
        "node_loss T8", {"gap_seconds": summaries, "stalls": stalls, "statistics": statistics}, output
    )


if __name__ == "__main__":
    main()
