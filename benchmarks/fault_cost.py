"""R1 to R3: the time of a slow launch with a fault, as a ratio to an undisturbed run on the same cluster.

The function sleeps, so one host can stand in for many nodes. Every scenario starts a cluster of its own, and
every result is checked.
"""

import os
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any

import click
import numpy as np

import reorder as ro
from benchmarks.harness.report import output_option, print_line, write_report
from benchmarks.retry_routes import ROUTES, ArrayRoute
from reorder.driver.settings import Settings

TILE_LENGTH = 16
CHAIN_LENGTH = 5
STATISTICS = ("tasks_reused", "tasks_recomputed", "tasks_stolen", "recoveries", "bytes_read")


def increment_slowly(tile: Any, seconds: float) -> Any:
    time.sleep(seconds)
    if (tile < 0).any():
        raise ValueError("negative input")
    return tile + 1


def increment_on_uneven_nodes(tile: Any, seconds: float, slow_node_pid: int) -> Any:
    return increment_slowly(tile, 4 * seconds if os.getppid() == slow_node_pid else seconds)


class Trial:
    """One cluster, and an array of tile_count tiles on it."""

    def __init__(self, cluster: ro.LocalCluster, client: ro.Client, tile_count: int, seconds: float) -> None:
        self.cluster, self.client, self.tile_count, self.seconds = cluster, client, tile_count, seconds
        self.values = np.arange(float(tile_count * TILE_LENGTH))
        self.array = self.upload_array([])
        self.clean_seconds = 0.0
        self.statistics: dict[str, int] = {}

    def make_values(self, bad_tiles: list[int]) -> Any:
        values = self.values.copy()
        values[[tile * TILE_LENGTH for tile in bad_tiles]] = -1
        return values

    def upload_array(self, bad_tiles: list[int]) -> ro.Array:
        array = ro.asarray(self.make_values(bad_tiles), chunks=TILE_LENGTH)
        self.client.sync()
        return array

    def launch(self, array: ro.Array) -> ro.Array:
        return ro.map_blocks(increment_slowly, array, seconds=self.seconds, dtype=float)

    def run_chain(self, length: int = 1) -> Any:
        array = self.array
        for _ in range(length):
            array = self.launch(array)
        return array.compute() - length

    def measure(self, function: Callable[[], Any]) -> float:
        """Return the seconds that function takes to return the original values."""
        before, start = self.client.get_stats(), time.perf_counter()
        np.testing.assert_array_equal(function(), self.values)
        seconds = time.perf_counter() - start
        after = self.client.get_stats()
        self.statistics = {key: after.get(key, 0) - before.get(key, 0) for key in STATISTICS}
        return seconds

    def measure_with_faults(self, faults: dict[float, Callable[[], Any]], length: int = 1) -> float:
        """faults maps a fraction of the undisturbed time to the call that is made then."""

        def inject_faults(start: float) -> None:
            for fraction, inject_fault in faults.items():
                time.sleep(max(0.0, start + fraction * self.clean_seconds - time.perf_counter()))
                inject_fault()

        with ThreadPoolExecutor(1) as pool:
            injection = pool.submit(inject_faults, time.perf_counter())
            seconds = self.measure(lambda: self.run_chain(length))
            injection.result()
        return seconds

    def get_scattered_tiles(self, count: int) -> list[int]:
        return sorted(np.random.default_rng(0).choice(self.tile_count, count, replace=False).tolist())


def measure_kill(trial: Trial) -> float:
    return trial.measure_with_faults({0.8: lambda: trial.cluster.kill_node(1)})


def measure_chain_kill(trial: Trial) -> float:
    trial.clean_seconds = trial.measure(lambda: trial.run_chain(CHAIN_LENGTH))
    return trial.measure_with_faults({0.77: lambda: trial.cluster.kill_node(1)}, CHAIN_LENGTH)


def measure_three_faults(trial: Trial, inject_fault: Callable[[int], None]) -> float:
    node_count = trial.cluster.node_count
    indices = {0.2: 1, 0.45: node_count * 2 // 5, 0.7: node_count * 3 // 4}
    return trial.measure_with_faults({key: partial(inject_fault, index) for key, index in indices.items()})


def measure_join(trial: Trial) -> float:
    return trial.measure_with_faults({0.5: trial.cluster.add_node})


def measure_drain(trial: Trial, node_count: int) -> float:
    return trial.measure_with_faults({0.5: lambda: trial.cluster.drain_node(*range(node_count))})


def measure_slow_node(trial: Trial) -> float:
    options = {"seconds": trial.seconds, "slow_node_pid": trial.cluster.node_pids[1], "dtype": float}
    return trial.measure(
        lambda: ro.map_blocks(increment_on_uneven_nodes, trial.array, **options).compute() - 1
    )


def measure_doubling(trial: Trial) -> float:
    for _ in range(trial.cluster.node_count):
        trial.cluster.add_node()
    return trial.measure(trial.run_chain)


def measure_retries(trial: Trial, route_type: type[ArrayRoute], bad_count: int) -> float:
    bad_tiles = trial.get_scattered_tiles(bad_count) if bad_count > 1 else [trial.tile_count - 1]
    function = partial(increment_slowly, seconds=trial.seconds)

    def measure_route(tiles: list[int]) -> float:
        def retry_until_success() -> Any:
            for tile in tiles:
                with suppress(ValueError):
                    route.compute_result()
                    raise AssertionError(f"tile={tile} did not fail")
                slices = slice(tile * TILE_LENGTH, (tile + 1) * TILE_LENGTH)
                route.repair_tile(slices, trial.values[slices])
            return route.compute_result() - 1

        with tempfile.TemporaryDirectory() as directory:
            route = route_type(trial.make_values(tiles), TILE_LENGTH, function, Path(directory, "input.zarr"))
            trial.client.sync()
            return trial.measure(retry_until_success)

    if route_type is not ArrayRoute:
        trial.clean_seconds = min(measure_route([]), measure_route([]))  # The first run imports libraries.
    return measure_route(bad_tiles)


def measure_find_failures(trial: Trial) -> float:
    array = trial.upload_array(trial.get_scattered_tiles(trial.tile_count // 20))

    def fix_all_and_retry() -> Any:
        try:
            trial.launch(array)
        except ValueError as error:
            for fault in ro.get_fault(error).find_failures():
                array[fault.tile_slices] = trial.values[fault.tile_slices]
        return trial.launch(array).compute() - 1

    return trial.measure(fix_all_and_retry)


SCENARIOS: dict[str, Callable[[Trial], float]] = {
    "kill": measure_kill,
    "chain-kill": measure_chain_kill,
    "restarts": lambda trial: measure_three_faults(trial, partial(trial.cluster.restart_node, wait=False)),
    "three-kills": lambda trial: measure_three_faults(trial, trial.cluster.kill_node),
    "three-pauses": lambda trial: measure_three_faults(trial, trial.cluster.pause_node),
    "join": measure_join,
    "drain": lambda trial: measure_drain(trial, 1),
    "drain-half": lambda trial: measure_drain(trial, trial.cluster.node_count // 2),
    "slow-node": measure_slow_node,
    "doubling": measure_doubling,
    **{
        name + suffix: partial(measure_retries, route_type=route_type, bad_count=bad_count)
        for suffix, route_type in ROUTES.items()
        for name, bad_count in (("last-tile", 1), ("five-tiles", 5))
    },
    "find-failures": measure_find_failures,
}


@contextmanager
def open_trial(node_count: int, tile_count: int, seconds: float, **settings: Any) -> Iterator[Trial]:
    with (
        ro.LocalCluster(nodes=node_count, executors_per_node=1, memory_limit="256MiB") as cluster,
        ro.connect(cluster.address, progress_bar=False, **settings) as client,
    ):
        yield Trial(cluster, client, tile_count, seconds)


@click.command(help=__doc__)
@click.argument("names", nargs=-1, type=click.Choice(list(SCENARIOS)))
@click.option("--nodes", "node_count", type=click.IntRange(min=3), default=16, show_default=True)
@click.option("--tiles", "tile_count", type=click.IntRange(min=20), default=640, show_default=True)
@click.option("--seconds", type=click.FloatRange(min=0), default=0.25, show_default=True, help="Per tile.")
@click.option("--rounds", "round_count", type=click.IntRange(min=1), default=3, show_default=True)
@click.option("--commit-interval", type=click.FloatRange(min=0), default=Settings().commit_interval)
@output_option
def main(
    names: tuple[str, ...],
    node_count: int,
    tile_count: int,
    seconds: float,
    round_count: int,
    commit_interval: float,
    output: Path | None,
) -> None:
    runs: dict[str, list[dict[str, float]]] = {name: [] for name in names or SCENARIOS}
    for name in list(runs) * round_count:
        with open_trial(node_count, tile_count, seconds, commit_interval=commit_interval) as trial:
            trial.clean_seconds = trial.measure(trial.run_chain)
            ratio = SCENARIOS[name](trial) / trial.clean_seconds
        counts = trial.statistics
        runs[name].append({"clean_seconds": trial.clean_seconds, "ratio": ratio, **counts})
        print_line(f"{name:<24} clean {trial.clean_seconds:6.2f} s  ratio {ratio:5.2f}  {counts}")
    write_report("fault_cost R1 R2 R3", {"runs": runs}, output)


if __name__ == "__main__":
    main()
