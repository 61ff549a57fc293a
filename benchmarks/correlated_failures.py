"""F1 and F4: a range of hosts is killed, or a quarter of the hosts is preempted, while launches run.

domain: one eighth of the hosts, with consecutive names, is killed at once.
notice: a random quarter gets SIGTERM. Two rounds measure the drain; each later one kills the hosts after
--notice-fraction of the shorter time. Every element is checked after each round, which has its own cluster.
"""

import os
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from math import inf
from threading import Event
from typing import Any

import click

import reorder as ro
from benchmarks.harness import faults, workloads
from benchmarks.harness.report import print_line

TILE_SHAPE = (128, 256)
TILES_PER_MIB = 4
SHARDS_PER_HOST = 8
"""The large array has a block in each, or it could miss the shards that are lost."""


def inject_fault(
    cluster: ro.LocalCluster, indices: list[int], notice_seconds: float, is_lost: Event
) -> dict[str, float]:
    """Return the seconds until the nodes have left, and until every shard has its copies again."""
    time.sleep(0.5)
    start, member_count = time.perf_counter(), cluster.node_count - len(indices)
    for index in indices if notice_seconds else ():
        os.kill(cluster.node_pids[index], signal.SIGTERM)
    if notice_seconds < inf:
        time.sleep(notice_seconds)
        cluster.launcher.kill_servers([cluster.node_directories[index].name for index in indices])
    faults.wait_until(cluster, lambda status: len(status.members) == member_count, "the departure")
    departure_seconds = time.perf_counter() - start
    faults.wait_until(
        cluster, lambda status: is_lost.is_set() or not status.repairing_shard_count, "the repair"
    )
    return {"departure_seconds": departure_seconds, "repair_seconds": time.perf_counter() - start}


def run_round(
    host_count: int, mib_per_host: int, indices: list[int], notice_seconds: float
) -> dict[str, Any]:
    options: dict[str, Any] = {"hosts": host_count, "executors_per_node": 1, "failure_timeout": 15}
    with (
        ro.LocalCluster(host_count, f"{256 + 4 * mib_per_host}MiB", **options) as cluster,
        ro.connect(cluster, max_block_elements=(mib_per_host << 20) // (2 * 8 * SHARDS_PER_HOST)) as client,
        ThreadPoolExecutor(1) as executor,
    ):
        large = workloads.create_array(host_count * mib_per_host // 2 * TILES_PER_MIB, TILE_SHAPE).persist()
        small, launch_count = workloads.create_array(8 * host_count), 0
        client.sync()
        future = executor.submit(inject_fault, cluster, indices, notice_seconds, is_lost := Event())
        try:
            while not future.done():
                small = workloads.map_tiles(workloads.increment_tile, small)
                launch_count += 1
                client.sync()
                if launch_count % 16 == 0:  # The repair of a lost block never ends.
                    workloads.check_increments(large, 0)
            workloads.check_increments(small, launch_count)
            workloads.check_increments(large, 0)
        except ro.DataLostError:
            is_lost.set()
            return {"outcome": "DataLostError"}
        return {"outcome": "correct", "launch_count": launch_count, **future.result()}


@click.command(help=__doc__)
@click.argument("kind", type=click.Choice(["domain", "notice"]))
@click.option("--hosts", "host_count", type=click.IntRange(min=8), default=64, show_default=True)
@click.option("--mib-per-host", type=click.IntRange(min=4), default=64, show_default=True, help="All copies.")
@click.option("--rounds", "round_count", type=click.IntRange(min=1), default=3, show_default=True)
@click.option("--notice-fraction", type=click.FloatRange(min=0), default=0.5, show_default=True)
def main(kind: str, host_count: int, mib_per_host: int, round_count: int, notice_fraction: float) -> None:
    generator, drain_times = random.Random(0), []
    for number in range(-2 if kind == "notice" else 0, round_count):
        notice_seconds = inf if number < 0 else notice_fraction * min(drain_times, default=0.0)
        start = generator.randrange(host_count - host_count // 8)
        indices = list(range(start, start + host_count // 8))
        if kind == "notice":
            indices = sorted(generator.sample(range(host_count), host_count // 4))
        result = run_round(host_count, mib_per_host, indices, notice_seconds)
        print_line(f"hosts={indices} notice_seconds={notice_seconds:.2f} {result}")
        if number < 0:
            drain_times.append(result["departure_seconds"])


if __name__ == "__main__":
    main()
