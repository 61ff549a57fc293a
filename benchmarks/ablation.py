"""What each mechanism gains by itself: one workload with the mechanism on and off, alternately."""

import time
from collections.abc import Callable
from contextlib import nullcontext
from pathlib import Path
from statistics import median
from typing import Any, NamedTuple
from unittest.mock import patch

import click
import numpy as np

import reorder as ro
from benchmarks.harness import cluster
from benchmarks.harness.report import check_equal, output_option, print_line, write_report

Workload = Callable[[Any], Any]
"""Runs on a NumPy array too, which gives the expected result."""


def add_one(tile: Any) -> Any:
    return tile + 1


def map_repeatedly(array: Any) -> Any:
    for _ in range(20):
        array = ro.map_blocks(add_one, array, dtype=float) if isinstance(array, ro.Array) else add_one(array)
    return array


def reduce_expression(array: Any) -> Any:
    return ((array - 0.5) * array + 1).sum(axis=0)


def increment_repeatedly(array: Any) -> Any:
    for _ in range(2000):
        array = array + 1
    return array


def add_transpose(array: Any) -> Any:
    return array + array.T


class Experiment(NamedTuple):
    workload: Workload
    length: int
    tile_length: int
    constants: dict[str, int] | None = None
    """Module constants, settings of the client, and options of the cluster that turn the mechanism off."""
    settings: dict[str, Any] | None = None
    cluster_options: dict[str, Any] | None = None


EXPERIMENTS = {
    "blocks, user function": Experiment(map_repeatedly, 2048, 32, settings={"max_block_elements": 1024}),
    "blocks, built-in": Experiment(reduce_expression, 2048, 32, settings={"max_block_elements": 1024}),
    "fusion": Experiment(
        reduce_expression, 8192, 512, {"reorder.driver.frontend.fusion.MAX_FUSED_STAGES": 1}
    ),
    "batching": Experiment(
        increment_repeatedly, 128, 32, {"reorder.driver.frontend.front_end.MAX_BATCH_STAGES": 1}
    ),
    "routing": Experiment(
        increment_repeatedly, 128, 32, {"reorder.driver.core.dispatch.MAX_ROUTED_BLOCKS": 0}
    ),
    "group commit": Experiment(map_repeatedly, 2048, 32, settings={"commit_interval": 0}),
    "shared-memory leases": Experiment(add_transpose, 8192, 512, cluster_options={"hosts": 4}),
}


def time_workload(address: str, experiment: Experiment, is_on: bool, values: Any, expected: Any) -> float:
    constants = [] if is_on else [patch(*item) for item in (experiment.constants or {}).items()]
    settings = {} if is_on else experiment.settings or {}
    with ro.connect(address, **settings) as client, constants[0] if constants else nullcontext():
        array = ro.asarray(values, chunks=experiment.tile_length) + 0
        for _ in range(2):  # The first run warms the arenas and the caches.
            result = None
            client.sync()
            start = time.perf_counter()
            result = experiment.workload(array)
            client.sync()
            seconds = time.perf_counter() - start
        check_equal(np.asarray(result), expected, "the result")
    return seconds


@click.command(help=__doc__)
@click.option("--rounds", "round_count", type=click.IntRange(min=1), default=3, show_default=True)
@cluster.cores_option
@output_option
def main(round_count: int, core_count: int, output: Path | None) -> None:
    report = {}
    with ro.LocalCluster(nodes=4) as default_cluster:
        for name, experiment in EXPERIMENTS.items():
            values = np.random.default_rng(0).integers(0, 8, (experiment.length,) * 2).astype(float)
            expected = experiment.workload(values)
            options = experiment.cluster_options
            with ro.LocalCluster(nodes=4, **options) if options else nullcontext(default_cluster) as other:
                runs: dict[str, list[float]] = {"on": [], "off": []}
                for _ in range(round_count):
                    runs["on"].append(
                        time_workload(default_cluster.address, experiment, True, values, expected)
                    )
                    runs["off"].append(time_workload(other.address, experiment, False, values, expected))
            report[name] = runs
            on, off = (
                f"{median(s) * 1e3:.0f} ms ({min(s) * 1e3:.0f} to {max(s) * 1e3:.0f})" for s in runs.values()
            )
            print_line(f"{name}: on {on}, off {off}: {median(runs['off']) / median(runs['on']):.1f}x")
    write_report("ablation", report, output)


if __name__ == "__main__":
    main()
