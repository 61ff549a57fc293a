"""S6: ordinary xarray analyses of few and of many small maps. Costs should be linear in their number."""

import multiprocessing
import os
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from math import prod
from pathlib import Path
from typing import Any

import click
import numpy as np
import psutil
import xarray as xr
import zarr

import reorder as ro
from benchmarks.harness import cluster
from benchmarks.harness.processes import get_process_tree, measure_memory
from benchmarks.harness.report import output_option, print_line, write_report

MAP_SHAPE = (16, 16)
"""A climatology of smaller maps is expanded and stored, which that of a real archive is not."""
DISTINCT_MAP_COUNT = 1009
"""The other chunks are hard links."""
ARCHIVE_LENGTH = 10**8
"""The later chunks are absent. Like a real archive it does not fit, so a repair does not store it."""
REPAIR_PERIOD = 35
MAX_COST_FACTOR = 1.2
"""Of the target: the ratio of each cost, over that of the counts."""
SAMPLE_SECONDS = 0.5
ROLES = ("client", "coordinator", "node", "executor")


def subtract_daily_climatology(maps: xr.DataArray) -> xr.DataArray:
    return maps.groupby("time.dayofyear") - maps.groupby("time.dayofyear").mean()


def compute_masked_mean(maps: xr.DataArray) -> xr.DataArray:
    return xr.DataArray(maps.data[maps.data > 0.5].mean(dtype=float))


def repair_maps(archive: Any, map_count: int, name: str) -> xr.DataArray:
    """Assign maps one at a time, and apply a function to each map."""
    archive = archive[:map_count].copy() if name == "repair_stored" else archive.copy()
    climatology = xr.DataArray(archive[:100].mean(axis=0)).persist().data
    for index in range(1, map_count - 1, REPAIR_PERIOD):
        archive[index] = REPAIRS[name](archive, index, climatology)
    options: dict[str, Any] = {"dask": "parallelized", "output_dtypes": [archive.dtype]}
    maps = label_maps(archive[:map_count])
    return xr.apply_ufunc(
        lambda tile: np.ptp(tile, axis=(-2, -1)), maps, input_core_dims=[["lat", "lon"]], **options
    )


REPAIRS: dict[str, Callable[[Any, int, Any], Any]] = {
    "repair_with_one_map": lambda archive, index, climatology: climatology,
    "repair_with_new_maps": lambda archive, index, climatology: climatology * index,
    "repair_with_neighbors": lambda archive, index, climatology: (
        (archive[index - 1] + archive[index + 1]) / 2
    ),
    "repair_stored": lambda archive, index, climatology: climatology,
}
ANALYSES: dict[str, Callable[[xr.DataArray], xr.DataArray]] = {
    "day_of_year": lambda maps: subtract_daily_climatology(maps).std("time"),
    "interpolation": lambda maps: (
        subtract_daily_climatology(maps).interp(lat=[0.5, 2.2, 6.9], lon=[1.5, 7.1, 13.4]).max("time")
    ),
    "calendar": lambda maps: maps.convert_calendar("noleap").max("time"),
    "noon": lambda maps: maps.sel(time=maps.time.dt.hour == 12).max("time"),
    "rolling": lambda maps: maps.rolling(time=24).mean().max("time"),
    "quantile": lambda maps: maps.groupby("time.month").quantile(0.9),
    "stored_reduction": lambda maps: maps.persist().max("time"),
    "mask": lambda maps: compute_masked_mean(maps.persist()),
}
DEFAULT_NAMES = [name for name in (*ANALYSES, *REPAIRS) if name != "repair_stored"]
"""Each assignment to a stored array visits all its blocks, so repair_stored takes hours at 350,000 maps."""


def compute_analysis(name: str, archive: Any, map_count: int) -> Any:
    if name in REPAIRS:
        return repair_maps(archive, map_count, name).values
    return ANALYSES[name](label_maps(archive[:map_count])).values


def label_maps(values: Any) -> xr.DataArray:
    coordinates = {
        "time": xr.date_range("1980", periods=len(values), freq="h"),
        "lat": np.arange(float(MAP_SHAPE[0])),
        "lon": np.arange(float(MAP_SHAPE[1])),
    }
    return xr.DataArray(values, coordinates, tuple(coordinates))


def write_archive(path: Path, map_count: int) -> Any:
    """Write one uncompressed chunk per map, and return the values."""
    values = np.random.default_rng(0).random((DISTINCT_MAP_COUNT, *MAP_SHAPE), "f4")
    shape, chunks = (ARCHIVE_LENGTH, *MAP_SHAPE), (1, *MAP_SHAPE)
    zarr.create_array(path, shape=shape, chunks=chunks, dtype="f4", zarr_format=2, compressors=None)
    for index in range(map_count):
        if index < DISTINCT_MAP_COUNT:
            values[index].tofile(path / f"{index}.0.0")
        else:
            os.link(path / f"{index % DISTINCT_MAP_COUNT}.0.0", path / f"{index}.0.0")
    return values[np.arange(map_count) % DISTINCT_MAP_COUNT]


class RoleSampler:
    """The CPU time of each role, and the peak private memory of its largest process."""

    def __init__(self, local_cluster: ro.LocalCluster) -> None:
        self._cluster = local_cluster
        self._seconds: dict[psutil.Process, tuple[str, float]] = {}
        self._node_bytes = 0
        self._peak_bytes = dict.fromkeys(ROLES, 0)
        self._sample_processes()
        self._initial_seconds = self._sum_seconds()
        self._is_stopped = threading.Event()
        self._thread = threading.Thread(target=self._sample_until_stopped, daemon=True)
        self._thread.start()

    def _sample_processes(self) -> None:
        roles = dict.fromkeys(get_process_tree(self._cluster.launcher.pid)[1:], "coordinator")
        for pid in self._cluster.node_pids:
            tree = get_process_tree(pid)
            roles |= {item: "node" if item.pid == pid else "executor" for item in tree}
            self._node_bytes = max(self._node_bytes, measure_memory(tree, ("Pss_Anon", "Pss_Shmem")))
        for process, role in (roles | {psutil.Process(): "client"}).items():
            with suppress(psutil.NoSuchProcess):
                memory = process.memory_info()
                self._peak_bytes[role] = max(self._peak_bytes[role], memory.rss - memory.shared)
                self._seconds[process] = role, sum(process.cpu_times()[:2])

    def _sum_seconds(self) -> dict[str, float]:
        return {role: sum(value for name, value in self._seconds.values() if name == role) for role in ROLES}

    def _sample_until_stopped(self) -> None:
        while not self._is_stopped.wait(SAMPLE_SECONDS):
            self._sample_processes()
        self._initial_seconds["client"] += time.thread_time()

    def finish_sampling(self) -> dict[str, Any]:
        self._is_stopped.set()
        self._thread.join()
        self._sample_processes()
        seconds = {role: value - self._initial_seconds[role] for role, value in self._sum_seconds().items()}
        return {"cpu_seconds": seconds, "peak_bytes": self._peak_bytes, "node_bytes": self._node_bytes}


def run_analysis(
    name: str, path: Path, map_count: int, node_count: int, memory_limit: int, maps_per_block: int
) -> tuple[Any, dict[str, Any]]:
    """Run this in a new process, so that the memory of the client is that of one analysis."""
    options: dict[str, Any] = {"executors_per_node": 1, "disk_limit": "64MiB", "hosts": node_count}
    limits: dict[str, Any] = {"min_block_elements": 1, "max_block_elements": maps_per_block * prod(MAP_SHAPE)}
    with (
        ro.LocalCluster(node_count, memory_limit, **options) as local_cluster,
        ro.connect(local_cluster, progress_bar=False, **limits),
    ):
        sampler, start = RoleSampler(local_cluster), time.perf_counter()
        values = compute_analysis(name, ro.from_zarr(path), map_count)
        costs = {"seconds": time.perf_counter() - start, **sampler.finish_sampling()}
        eviction_count = local_cluster.get_status().eviction_count
    return values, costs | {"eviction_count": eviction_count}


def print_costs(name: str, map_count: int, costs: dict[str, Any]) -> None:
    roles = (
        f"{role} {costs['cpu_seconds'][role]:.1f} s, {costs['peak_bytes'][role] >> 20} MiB" for role in ROLES
    )
    totals = f"{costs['seconds']:.1f} s, whole node {costs['node_bytes'] >> 20} MiB"
    print_line(f"{name}, {map_count} maps: {'; '.join([totals, *roles])}")


@click.command(help=__doc__)
@click.option(
    "--maps", "map_counts", default="35000,350000", show_default=True, callback=cluster.parse_integers
)
@click.option(
    "--analysis",
    "names",
    type=click.Choice([*ANALYSES, *REPAIRS]),
    multiple=True,
    help="[default: all but repair_stored]",
)
@click.option("--maps-per-block", type=click.IntRange(min=1), default=8, show_default=True)
@click.option("--memory-limit", type=click.IntRange(min=1), default=1 << 30, show_default=True)
@cluster.make_nodes_option(4)
@output_option
def main(
    map_counts: list[int],
    names: tuple[str, ...],
    maps_per_block: int,
    memory_limit: int,
    node_count: int,
    output: Path | None,
) -> None:
    results: dict[str, Any] = {}
    with tempfile.TemporaryDirectory() as directory:
        archives = {count: write_archive(Path(directory, str(count)), count) for count in map_counts}
        for name in names or DEFAULT_NAMES:
            runs = []
            for count, maps in archives.items():
                with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
                    arguments = (
                        name,
                        Path(directory, str(count)),
                        count,
                        node_count,
                        memory_limit,
                        maps_per_block,
                    )
                    actual, costs = pool.submit(run_analysis, *arguments).result()
                expected = compute_analysis(name, maps, count)
                np.testing.assert_allclose(actual, expected, rtol=1e-3, atol=1e-4, err_msg=name)
                print_costs(name, count, costs)
                runs.append(costs)
            ratios = {
                f"{role} {key}": runs[-1][key][role] / max(runs[0][key][role], 0.01)
                for key in ("cpu_seconds", "peak_bytes")
                for role in ROLES
            }
            worst_name = max(ratios, key=ratios.__getitem__)
            is_met = ratios[worst_name] <= MAX_COST_FACTOR * map_counts[-1] / map_counts[0] and all(
                run["node_bytes"] <= memory_limit and not run["eviction_count"] for run in runs
            )
            print_line(f"{name}: {'met' if is_met else 'MISSED'}, {worst_name} {ratios[worst_name]:.1f}x")
            results[name] = {"runs": runs, "ratios": ratios, "is_met": is_met}
    write_report("map_counts S6", {"analyses": results}, output)


if __name__ == "__main__":
    main()
