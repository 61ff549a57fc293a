"""How often a busy program should commit: a long loop under each policy, undisturbed and with two kills.

The loop's step touches one tile, a halo, or every block. A small --commit-interval shortens all intervals of
the policy, so that a run of seconds forces several cuts.
"""

import time
from contextlib import ExitStack
from itertools import product
from pathlib import Path
from random import Random
from typing import Any
from unittest.mock import patch

import click
import numpy as np

import reorder as ro
from benchmarks.harness import cluster
from benchmarks.harness.report import check_equal, output_option, print_line, write_report
from benchmarks.job_recovery import wait_for_members
from reorder.driver.core import cut_policy

POLICIES = {"4x more often": 0.25, "default": 1, "4x rarer": 4, "never": 1e6}
"""The factor on the interval between forced cuts."""
KILL_RANGES = ((0.3, 0.55), (0.7, 0.95))
"""Each round draws one fraction of the steps from each."""
COUNTERS = ("cuts_committed", "bytes_replicated", "tasks_committed", "tasks_recomputed", "replays_full")
TILE_LENGTH = 512


def increment_tile(tile: Any) -> Any:
    return tile + 1


def increment_neighborhood(tile: Any) -> Any:
    return np.maximum(tile[:-2, 1:-1], tile[2:, 1:-1]) + 1


def apply_step(workload: str, array: Any) -> Any:
    if workload == "stencil":
        options = {"depth": 1, "boundary": "nearest", "trim": False, "chunks": array.chunks}
        return ro.map_overlap(increment_neighborhood, array, dtype=array.dtype, **options)
    if workload == "shuffle":
        is_by_row = array.numblocks[1] == 1
        array = array.rechunk((-1, TILE_LENGTH // 8) if is_by_row else (TILE_LENGTH // 8, -1))
    return ro.map_blocks(increment_tile, array, dtype=array.dtype)


def run_loop(
    local_cluster: ro.LocalCluster,
    commit_interval: float,
    workload: str,
    side: int,
    step_count: int,
    kill_fractions: list[float],
) -> Any:
    kill_steps = [int(fraction * step_count) for fraction in kill_fractions]
    with ro.connect(local_cluster.address, commit_interval=commit_interval) as client:
        array = ro.map_blocks(
            increment_tile, ro.zeros((side, side), np.float32, chunks=TILE_LENGTH), dtype=np.float32
        )
        client.sync()
        before, start = client.get_stats(), time.perf_counter()
        for step in range(step_count):
            if step in kill_steps:
                local_cluster.kill_node(1 + kill_steps.index(step))
            array = apply_step(workload, array)
        client.sync()
        record = {"seconds": time.perf_counter() - start}
        record |= {name: client.get_stats()[name] - before[name] for name in COUNTERS}
        check_equal([array.min(), array.max()], 1 + step_count, "result")
    for index in range(len(kill_steps)):
        local_cluster.restart_node(1 + index)
    wait_for_members(local_cluster.address, local_cluster.node_count)
    return record


@click.command(help=__doc__)
@click.argument("workload", type=click.Choice(["tiles", "stencil", "shuffle"]))
@click.option("--side", type=int, default=16384, show_default=True, help="Of the square float32 array.")
@click.option("--steps", "step_count", type=click.IntRange(min=4), default=200, show_default=True)
@click.option("--commit-interval", type=float, default=0.02, show_default=True)
@click.option("--rounds", "round_count", type=click.IntRange(min=1), default=3, show_default=True)
@cluster.make_nodes_option(16)
@cluster.cores_option
@output_option
def main(
    workload: str,
    side: int,
    step_count: int,
    commit_interval: float,
    round_count: int,
    node_count: int,
    core_count: int,
    output: Path | None,
) -> None:
    runs: dict[str, list[Any]] = {}
    with ro.LocalCluster(node_count, hosts=node_count) as local_cluster:
        run_loop(local_cluster, commit_interval, workload, side, 4, [])
        for round_index, (name, factor) in product(range(round_count), POLICIES.items()):
            random = Random(round_index)
            for fractions in ([], [random.uniform(*bounds) for bounds in KILL_RANGES]):
                with ExitStack() as stack:
                    for constant, power in (("COPY_TIME", 1), ("FAILURE_INTERVAL", 2), ("MAX_INTERVAL", 1)):
                        value = getattr(cut_policy, f"{constant}_FACTOR") * factor**power
                        stack.enter_context(patch.object(cut_policy, f"{constant}_FACTOR", value))
                    run = run_loop(local_cluster, commit_interval, workload, side, step_count, fractions)
                runs.setdefault(label := name + ", two kills" * bool(fractions), []).append(run)
                print_line(
                    f"{workload} {label:<26}{run['seconds']:6.1f} s, {run['cuts_committed']} cuts, "
                    f"{run['bytes_replicated'] / 1e9:.1f} GB copied, full={run['replays_full']}, "
                    f"{run['tasks_recomputed'] / run['tasks_committed']:.1%} repeated"
                )
    write_report(f"cut_policy {workload}", {"runs": runs}, output)


if __name__ == "__main__":
    main()
