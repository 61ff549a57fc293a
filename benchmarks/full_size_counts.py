"""S3 to S5: the counts of a 30 TB job, with little data. Each command measures one count."""

import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager, nullcontext, suppress
from functools import partial
from itertools import product
from math import lcm
from pathlib import Path
from typing import Any

import click
import netCDF4
import numpy as np
import psutil
import xarray as xr
from numpy.typing import NDArray

import reorder as ro
from benchmarks.harness import cluster
from benchmarks.harness.processes import get_process_tree
from benchmarks.harness.report import check_equal, output_option, print_line, write_report

STEPS_PER_FILE = 4
MAP_SHAPE = (6, 8)
RECOVERY_STATISTICS = ("recoveries", "replays_restricted", "replays_full", "tasks_recomputed", "tasks_reused")


@click.group(help=__doc__)
def main() -> None:
    pass


@contextmanager
def measure_step(name: str, results: dict[str, Any], local_cluster: ro.LocalCluster) -> Iterator[None]:
    def read_clocks() -> NDArray[np.float64]:
        times = [process.cpu_times() for process in get_process_tree(local_cluster.launcher.pid)]
        node_seconds = 0.0
        for pid in local_cluster.node_pids:
            with suppress(psutil.NoSuchProcess):
                node_seconds += sum(psutil.Process(pid).cpu_times()[:2])
        cluster_seconds = sum(sum(item[:4]) for item in times)
        return np.array([time.perf_counter(), time.process_time(), cluster_seconds, node_seconds])

    start = read_clocks()
    yield
    seconds = (read_clocks() - start).tolist()
    keys = ("seconds", "client_cpu_seconds", "cluster_cpu_seconds", "daemon_cpu_seconds")
    results[name] = dict(zip(keys, seconds, strict=True))
    print_line(
        "{:<24}{:8.2f} s; CPU: client {:.2f}, cluster {:.2f}, its daemons {:.2f}".format(name, *seconds)
    )


def write_file(directory: Path, index: int) -> None:
    """Like a download of ERA5, each file has its own packing and history."""
    if (path := directory / f"{index:06}.nc").exists():
        return
    with netCDF4.Dataset(path, "w") as file:
        file.history = f"download {index}"
        for name, length in zip(("time", "lat", "lon"), (STEPS_PER_FILE, *MAP_SHAPE), strict=True):
            file.createDimension(name, length)
            offset = index * length * (name == "time")
            file.createVariable(name, "i4", name)[:] = offset + np.arange(length)
        file["time"].units = "hours since 1950-01-01"
        variable = file.createVariable("t2m", "i2", ("time", "lat", "lon"), fill_value=-1, compression="zlib")
        variable.setncatts({"units": "K", "scale_factor": 0.5, "add_offset": float(index)})
        variable[:] = np.full(variable.shape, index + 1.0)


@main.command("files", help="S4: open many NetCDF files with open_mfdataset, and reduce them.")
@click.option("--files", "file_count", type=click.IntRange(min=2), default=10_000, show_default=True)
@click.option("--archive", type=click.Path(file_okay=False), help="Keeps the files for the next run.")
@cluster.cores_option
@cluster.make_nodes_option(2)
@output_option
def measure_files(
    file_count: int, archive: str | None, core_count: int, node_count: int, output: Path | None
) -> None:
    results: dict[str, Any] = {}
    with nullcontext(archive) if archive else tempfile.TemporaryDirectory() as name:
        (directory := Path(name)).mkdir(exist_ok=True)
        with ProcessPoolExecutor(core_count) as pool:
            list(pool.map(partial(write_file, directory), range(file_count), chunksize=64))
        paths = [str(directory / f"{index:06}.nc") for index in range(file_count)]
        expected = np.arange(file_count).repeat(STEPS_PER_FILE) + 1.0
        with ro.LocalCluster(nodes=node_count) as local_cluster, ro.connect(local_cluster.address):
            with measure_step("open", results, local_cluster):
                dataset = xr.open_mfdataset(paths, chunked_array_type="reorder")
            for name in ("first reduction", "second reduction"):
                with measure_step(name, results, local_cluster):
                    means = dataset.t2m.mean(["lat", "lon"]).values
                check_equal(means, expected, name)
            with measure_step("20 single steps", results, local_cluster):
                for index in np.linspace(0, len(expected) - 1, 20).astype(int):
                    check_equal(dataset.t2m[index].max().values, expected[index], "a step")
    print_line(f"Opening: {1e3 * results['open']['client_cpu_seconds'] / file_count:.3f} ms per file")
    write_report("full_size_counts S4", results, output)


@main.command("shuffle", help="S3: turn blocks of rows into blocks of columns, with each fan-in.")
@click.option("--fan-ins", default="16,700", show_default=True, callback=cluster.parse_integers)
@click.option("--blocks", "block_count", type=click.IntRange(min=1), default=64, show_default=True)
@click.option("--block-bytes", type=click.IntRange(min=1 << 20), default=64_000_000, show_default=True)
@cluster.cores_option
@cluster.make_nodes_option(8)
@output_option
def measure_shuffle(
    fan_ins: list[int],
    block_count: int,
    block_bytes: int,
    core_count: int,
    node_count: int,
    output: Path | None,
) -> None:
    """The target blocks and their fragments have full size. The source blocks shrink with the fan-in."""
    results: dict[str, Any] = {}
    row_count = lcm(*fan_ins)
    column_count = block_bytes // (8 * row_count)
    memory_limit = 12 * block_bytes * block_count // node_count + (1 << 30)
    with ro.LocalCluster(node_count, memory_limit, hosts=node_count) as local_cluster:
        for repetition, fan_in in product(range(3), fan_ins):
            shape, tile_rows = (row_count, column_count * block_count), row_count // fan_in
            with ro.connect(local_cluster.address, max_block_elements=tile_rows * shape[1]) as client:
                starts = ro.arange(row_count, dtype=float, chunks=tile_rows) * shape[1]
                client.publish("rows", (starts[:, None] + np.arange(shape[1])).persist())
            with ro.connect(local_cluster.address, commit_interval=3600) as client:
                rows = client.get_published("rows")
                for name in ("warm-up", f"fan-in {fan_in}, run {repetition}"):
                    with measure_step(name, results, local_cluster):
                        columns = rows.rechunk((-1, column_count))
                        client.session.wait_until_observable()
                    expected = np.add.outer(
                        np.arange(0, row_count, 7) * shape[1], np.arange(0, shape[1], 997)
                    )
                    check_equal(columns[::7, ::997], expected, "a sample")
                    del columns
                client.unpublish("rows")
    write_report("full_size_counts S3 shuffle", results, output)


def increment_tile(tile: NDArray[Any]) -> NDArray[Any]:
    return tile + 1


def sleep_and_increment(tile: NDArray[Any], seconds: float) -> NDArray[Any]:
    time.sleep(seconds)
    return tile + 1


@main.command("blocks", help="S3: steps on many small blocks, undisturbed and with a node killed.")
@click.option("--blocks", "block_count", type=click.IntRange(min=1), default=470_000, show_default=True)
@click.option("--steps", "step_count", type=click.IntRange(min=2), default=3, show_default=True)
@click.option("--kill-at", "kill_fraction", type=click.FloatRange(0, 1), default=0.7, show_default=True)
@cluster.cores_option
@cluster.make_nodes_option(16)
@output_option
def measure_blocks(
    block_count: int,
    step_count: int,
    kill_fraction: float,
    core_count: int,
    node_count: int,
    output: Path | None,
) -> None:
    results: dict[str, Any] = {}
    settings: dict[str, Any] = {"min_block_elements": 1, "max_block_elements": 8}
    for name in ("undisturbed", "killed"):
        with (
            ro.LocalCluster(nodes=node_count) as local_cluster,
            ro.connect(local_cluster.address, **settings) as client,
        ):
            with measure_step(name, results, local_cluster):
                if name == "killed":
                    delay = kill_fraction * results["undisturbed"]["seconds"]
                    threading.Timer(delay, local_cluster.kill_node, [1]).start()
                array = ro.arange(8 * block_count, chunks=8)
                for _ in range(step_count):
                    array = ro.map_blocks(increment_tile, array, dtype=array.dtype)
                total = int(array.sum())
                client.sync()
            check_equal(total, (np.arange(8 * block_count) + step_count).sum(), "the sum")
            statistics = results[name]["statistics"] = client.get_stats()
            print_line(", ".join(f"{key}={statistics[key]}" for key in RECOVERY_STATISTICS))
    print_line(f"The kill costs {results['killed']['seconds'] / results['undisturbed']['seconds']:.2f}x")
    write_report("full_size_counts S3 blocks", results, output)


@main.command("executors", help="S5: the share of time in which the executors of one node run tasks.")
@click.option("--executors", "executor_count", type=click.IntRange(min=1), default=128, show_default=True)
@click.option("--task-seconds", type=click.FloatRange(min=0.001), default=0.05, show_default=True)
@click.option("--rounds", "round_count", type=click.IntRange(min=1), default=60, show_default=True)
@cluster.cores_option
@output_option
def measure_executors(
    executor_count: int, task_seconds: float, round_count: int, core_count: int, output: Path | None
) -> None:
    results: dict[str, Any] = {}
    tile_count, function = executor_count * round_count, partial(sleep_and_increment, seconds=task_seconds)
    with ro.LocalCluster(nodes=1, executors_per_node=executor_count) as local_cluster:
        for layout, settings in {
            "default blocks": {},
            "a block per tile": {"min_block_elements": 1, "max_block_elements": 1024},
        }.items():
            with ro.connect(local_cluster.address, **settings) as client:
                array = ro.zeros(1024 * tile_count, chunks=1024)
                for name in (f"{layout}, run {repetition}" for repetition in range(3)):
                    client.sync()
                    with measure_step(name, results, local_cluster):
                        array = ro.map_blocks(function, array, dtype=array.dtype)
                    results[name]["utilization"] = round_count * task_seconds / results[name]["seconds"]
                    print_line(f"{'':<24}{results[name]['utilization']:8.1%} busy")
                check_equal(array.sum(), 3 * array.size, "the sum")
    write_report("full_size_counts S5", results, output)


if __name__ == "__main__":
    main()
