"""At peak load, 10,000 tasks fail at once, over and over, while nodes are killed from outside.

Each cycle runs good launches, one launch in which every tile from a chosen one on fails, and younger
launches that fail everywhere and sooner. It checks the error and the state, and times the call that fails
through the next committed launch.
"""

import threading
import time
from pathlib import Path
from typing import Any

import click
import numpy as np

import reorder as ro
from benchmarks.harness import cluster
from benchmarks.harness.report import (
    format_milliseconds,
    output_option,
    print_line,
    summarize_samples,
    write_report,
)

FAILING_TILE_COUNT = 10_000
GOOD_TILE_COUNT = 800
GOOD_LAUNCH_COUNT = 8
FAILURE_DELAY_SECONDS = 0.005


def increment_tile(tile: Any) -> Any:
    return tile + 1


def fail_from_tile(tile: Any, first_tile: int, delay: float, block_id: Any = None) -> Any:
    if block_id[0] >= first_tile:
        time.sleep(delay if block_id[0] == first_tile else FAILURE_DELAY_SECONDS)
        raise ValueError(block_id[0])
    return tile - 1


def fail_at_once(tile: Any) -> Any:
    raise KeyError("the younger error must never be reported")


def run_cycle(
    client: ro.Client, array: Any, first_tile: int, expected: int, younger_count: int, delay: float
) -> float:
    """Return the seconds from the failing call to the next committed launch."""
    for _ in range(GOOD_LAUNCH_COUNT):
        array[...] = ro.map_blocks(increment_tile, array, dtype=array.dtype)
    start = time.perf_counter()
    try:
        failed = ro.map_blocks(fail_from_tile, array, first_tile=first_tile, delay=delay, dtype=array.dtype)
        for _ in range(younger_count):
            ro.map_blocks(fail_at_once, array, dtype=array.dtype)
        array[...] = failed
        client.sync()
    except ValueError as error:
        if error.args != (first_tile,) or ro.get_fault(error).tile_index != (first_tile,):
            raise AssertionError(f"expected the error of tile {first_tile}") from error
    else:
        raise AssertionError("no error was raised")
    array += 1
    client.sync()
    seconds = time.perf_counter() - start
    if not (array == expected).all():
        raise AssertionError(f"the array differs from expected={expected}")
    return seconds


@click.command(help=__doc__)
@cluster.make_node_counts_option("50")
@click.option("--duration", type=click.FloatRange(min=0.1), default=60, show_default=True, help="Seconds.")
@click.option("--mode", type=click.Choice(["precise", "deferred"]), default="precise", show_default=True)
@click.option("--kill-interval", default=10.0, show_default=True, help="Seconds, for a local cluster.")
@click.option("--younger-launches", "younger_count", default=1, show_default=True)
@click.option(
    "--delay", default=FAILURE_DELAY_SECONDS, show_default=True, help="Of the oldest error, in seconds."
)
@cluster.cores_option
@cluster.address_option
@output_option
def main(
    node_counts, duration, mode, kill_interval, younger_count, delay, core_count, address, output: Path | None
) -> None:
    generator = np.random.default_rng(0)
    samples, recovery_cycles = [], []
    with (
        cluster.open_cluster(address, node_counts[0]) as (connection_file, local_cluster),
        ro.connect(connection_file, mode=mode) as client,
    ):
        array = ro.zeros((FAILING_TILE_COUNT + GOOD_TILE_COUNT) * 64, dtype=np.int64, chunks=64)
        start = last_kill = time.perf_counter()
        while (cycle_start := time.perf_counter()) < start + duration:
            recoveries = client.get_stats()["recoveries"]
            if local_cluster is not None and cycle_start > last_kill + kill_interval:
                last_kill, victim = cycle_start, int(generator.integers(node_counts[0]))
                threading.Timer(0.02, local_cluster.restart_node, (victim, True)).start()
            expected = (len(samples) + 1) * (GOOD_LAUNCH_COUNT + 1)
            first_tile = int(generator.integers(GOOD_TILE_COUNT))
            samples.append(run_cycle(client, array, first_tile, expected, younger_count, delay))
            if client.get_stats()["recoveries"] > recoveries:
                seconds = time.perf_counter() - cycle_start
                recovery_cycles.append({"seconds": seconds, "reason": client.session.core.view.reason})
                print_line(f"cycle with a new epoch: {seconds:.2f} s ({recovery_cycles[-1]['reason']})")
        if len(client.get_faults()) != min(len(samples), 1000):
            raise AssertionError(f"{len(client.get_faults())} errors in {len(samples)} cycles")
        print_line(f"at most {client.get_stats()['window_peak_tasks']:,} tasks in flight")
    latency = summarize_samples(samples)
    print_line(f"{len(samples)} verified cycles; fault to next commit {format_milliseconds(latency)}")
    write_report("fault_storm", {"mode": mode, "latency": latency, "recoveries": recovery_cycles}, output)


if __name__ == "__main__":
    main()
