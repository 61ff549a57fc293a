"""F3: one host kills its executors, hangs its reads, or is slow, while a loop runs.

"slow" is a tenth of the speed. "overloaded" shares each core with two busy loops, which is too little for the
speed probe. "slow_under_load" is slow only while it has shards, so it passes the probe without them. "skewed"
is healthy, but its tasks compute four times as long.

Each step calls a function on every tile, whose cost is log-normal with --sigma. The steps are timed before
the fault, until the host has lost its shards, afterwards, and after it has recovered. The kind "none" injects
nothing, and shows whether a healthy host loses its shards. Every element is checked. It requires root.
"""

import os
import signal
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack
from math import exp
from random import Random
from statistics import mean
from typing import Any

import click

import reorder as ro
from benchmarks.harness import faults, workloads
from benchmarks.harness.hosts import start_hosts
from benchmarks.harness.report import print_line
from benchmarks.harness.throttling import occupy_cores, throttle_processes

KINDS = ("none", "skewed", "kill", "hang", "slow", "overloaded", "slow_under_load")
TILE_SHAPE = (256, 512)
DETECTION_TIMEOUT = 20.0
RECOVERY_TIMEOUT = 180.0


def process_tile(tile: Any, step: int, options: dict[str, Any], block_id: Any = None) -> Any:
    """It counts CPU time, so a tile takes longer on a throttled host."""
    if options["fault"] in ("kill", "hang") and os.getppid() == options["node_pid"]:
        if options["fault"] == "kill":
            os.kill(os.getpid(), signal.SIGKILL)
        threading.Event().wait()
    factor = Random(f"{step % 8} {block_id}").lognormvariate(0, options["sigma"])
    if options["fault"] == "skewed" and os.getppid() == options["node_pid"]:
        factor *= 4
    deadline = time.process_time() + options["tile_seconds"] * factor / exp(options["sigma"] ** 2 / 2)
    while time.process_time() < deadline:
        sum(range(2000))
    return tile + 1


def run_round(
    cluster: ro.LocalCluster, kind: str, tile_count: int, phase_seconds: float, options: dict[str, Any]
) -> dict[str, Any]:
    array, step_count = workloads.create_array(tile_count, TILE_SHAPE), 0

    def run_steps(timeout: float, is_done: Callable[[], bool] = lambda: False) -> list[float]:
        nonlocal array, step_count
        durations: list[float] = []
        while sum(durations) < timeout and not is_done():
            start = time.perf_counter()
            array = ro.map_blocks(process_tile, array, step_count, options, dtype=float)
            durations.append(time.perf_counter() - start)
            step_count += 1
        return durations

    def has_demoted_node() -> bool:
        return any(entry.is_draining for entry in cluster.get_status().members)

    options = options | {"fault": "none", "node_pid": cluster.node_pids[1]}
    run_steps(2)
    healthy_seconds, options["fault"] = mean(run_steps(phase_seconds)), kind
    with ExitStack() as stack:
        if kind in ("slow", "slow_under_load"):
            stack.enter_context(throttle_processes([options["node_pid"]], 0.1))
        elif kind == "overloaded":
            stack.enter_context(occupy_cores(os.sched_getaffinity(options["node_pid"]), 2))
        durations = run_steps(DETECTION_TIMEOUT, has_demoted_node)
        result = {
            "healthy_step_seconds": healthy_seconds,
            "detection_seconds": sum(durations) if has_demoted_node() else None,
            "ratio_before_detection": mean(durations) / healthy_seconds,
        }
        durations = []
        while sum(durations) < phase_seconds:
            if kind == "slow_under_load":
                stack.close()
                if not (is_demoted := has_demoted_node()):
                    stack.enter_context(throttle_processes([options["node_pid"]], 0.1))
                durations += run_steps(
                    phase_seconds - sum(durations),
                    lambda: has_demoted_node() != is_demoted,
                )
            else:
                durations += run_steps(phase_seconds)
        result["ratio_after_detection"] = mean(durations) / healthy_seconds
    options["fault"] = "none"
    if result["detection_seconds"]:
        result["recovery_seconds"] = sum(run_steps(RECOVERY_TIMEOUT, lambda: not has_demoted_node()))
        result["ratio_after_recovery"] = mean(run_steps(phase_seconds)) / healthy_seconds
    workloads.check_increments(array, step_count)
    return {name: value and round(value, 3) for name, value in result.items()}


@click.command(help=__doc__)
@click.argument("kinds", nargs=-1, type=click.Choice(KINDS))
@click.option("--hosts", "host_count", type=click.IntRange(min=3), default=6, show_default=True)
@click.option("--cores", "core_count", type=click.IntRange(min=1), default=2, show_default=True)
@click.option("--tiles-per-core", type=click.IntRange(min=1), default=8, show_default=True)
@click.option("--tile-seconds", type=click.FloatRange(min=0), default=0.05, show_default=True)
@click.option("--sigma", type=click.FloatRange(min=0), default=0.0, show_default=True)
@click.option("--phase-seconds", type=click.FloatRange(min=1), default=10.0, show_default=True)
def main(
    kinds: tuple[str, ...],
    host_count: int,
    core_count: int,
    tiles_per_core: int,
    phase_seconds: float,
    **options: Any,
) -> None:
    faults.enter_private_network()
    for kind in kinds or KINDS:
        with (
            start_hosts(host_count, core_count, memory_limit=f"{512 * core_count}MiB") as cluster,
            ro.connect(cluster) as client,
        ):
            result = run_round(
                cluster, kind, host_count * core_count * tiles_per_core, phase_seconds, options
            )
            names = ("backups_started", "backups_won", "tasks_stolen", "recoveries")
            result |= {name: client.get_stats()[name] for name in names}
            print_line(f"{kind}: {result}")


if __name__ == "__main__":
    main()
