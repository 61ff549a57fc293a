"""Target M7: the main job on two nodes whose limits sum to several multiples of its archive, beside Dask.

Each run starts a new cluster. Seven eighths of each limit are memory. The time includes the gathering of the
station series and the global mean. Dask runs its hand-tuned pipelined program, with the same memory_limit and
with the disk limit as max-spill.
"""

import signal
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from importlib import import_module
from itertools import product
from math import prod
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import click
import numpy as np

import reorder as ro
from benchmarks.harness import comparison
from benchmarks.harness.cluster import directory_option
from benchmarks.harness.comparison import Run
from benchmarks.harness.report import print_line, write_report
from benchmarks.harness.stored_results import SERIES_NAME, start_verifier
from benchmarks.main_job import ARCHIVE_NAME, create_run_directory
from benchmarks.peers.main_job import run_graph_job
from reorder.demo.archive import write_archive
from reorder.demo.generator import GeneratedArchive
from reorder.demo.job import run_job
from reorder.demo.runner import time_job
from reorder.demo.timing import StepTimer

NODE_COUNT = 2
SHAPE, TILE_SHAPE = (720, 600, 840), (38, 53)
CAPACITIES = (9, 6, 3, 1, 0.25)


def get_node_limits(shape: Any, capacity: float) -> tuple[int, int]:
    """Return the memory_limit and the disk_limit of one node."""
    eighth = int(4 * prod(shape) * capacity / NODE_COUNT / 8)
    return 7 * eighth, eighth


@contextmanager
def serve_reorder(shape: Any, tile_shape: Any, directory: str, **_: Any) -> Iterator[Callable[[str], Run]]:
    from reorder.demo.xarray_job import run_xarray_job

    inputs, archive_path = (
        GeneratedArchive(tuple(shape)).make_inputs(tuple(tile_shape)),
        Path(directory, ARCHIVE_NAME),
    )

    def run_variant(variant: str) -> Run:
        capacity, version = variant.split()
        memory_limit, disk_limit = get_node_limits(shape, float(capacity))
        output_directory, job = (
            create_run_directory(directory),
            run_job if version == "array" else run_xarray_job,
        )
        with (
            ro.LocalCluster(NODE_COUNT, memory_limit, executors_per_node=1, disk_limit=disk_limit) as cluster,
            ro.connect(cluster.address) as client,
        ):
            start = time.perf_counter()
            run = time_job(
                client, lambda: ro.from_zarr(archive_path), inputs, output_directory, run_steps=job
            )
            series = list(map(np.asarray, (run.result.station_series, run.result.global_mean)))
            seconds, statistics = time.perf_counter() - start, client.get_stats()
        np.savez(output_directory / SERIES_NAME, *series)
        return {
            "seconds": seconds,
            "step_seconds": run.step_seconds,
            "archive_reads": statistics["bytes_read"] / (4 * prod(shape)),
            "runs_per_tile": [
                1 + count / inputs.tile_count for count in statistics["tiles_recomputed"].values()
            ],
        }

    yield run_variant


def raise_timeout(*_: Any) -> None:
    raise TimeoutError


@contextmanager
def serve_peer(
    shape: Any, tile_shape: Any, directory: str, peer_timeout: int, **_: Any
) -> Iterator[Callable[[str], Run]]:
    from distributed import KilledWorker
    from distributed.spill import MaxSpillExceeded

    from benchmarks.peers.dask_peer import start_peer

    archive = GeneratedArchive(tuple(shape))
    inputs = archive.make_inputs(tuple(tile_shape))
    signal.signal(signal.SIGALRM, raise_timeout)

    def run_variant(capacity: str) -> Run:
        output_directory = create_run_directory(directory)
        with start_peer(NODE_COUNT, *get_node_limits(shape, float(capacity))) as peer:
            arguments = (
                peer,
                import_module("dask.array"),
                "pipelined blockwise",
                Path(directory, ARCHIVE_NAME),
            )
            start = time.perf_counter()
            signal.alarm(peer_timeout)
            try:
                result = run_graph_job(
                    *arguments, inputs, archive.singular_cell, output_directory, StepTimer()
                )
            except (TimeoutError, MaxSpillExceeded, KilledWorker) as error:
                return {"seconds": time.perf_counter() - start, "failure": type(error).__name__}
            finally:
                signal.alarm(0)
            seconds = time.perf_counter() - start
        np.savez(output_directory / SERIES_NAME, *result[2:])
        return {"seconds": seconds}

    yield run_variant


@click.command(help=__doc__)
@click.option("--capacity", "capacities", type=float, multiple=True, default=CAPACITIES, show_default=True)
@click.option(
    "--version",
    "versions",
    type=click.Choice(["array", "xarray"]),
    multiple=True,
    default=["array", "xarray"],
)
@click.option("--shape", type=int, nargs=3, default=SHAPE, show_default=True, help="Months, rows, columns.")
@click.option("--tile-shape", type=click.IntRange(min=1), nargs=2, default=TILE_SHAPE, show_default=True)
@click.option("--peer-timeout", default=180, show_default=True, help="Seconds after which Dask is stopped.")
@directory_option
@comparison.add_comparison_options(["reorder", "dask"], default="reorder,dask")
def main(capacities: list[float], versions: list[str], output: Path | None, **parameters: Any) -> None:
    archive = GeneratedArchive(parameters["shape"])
    inputs, labels = archive.make_inputs(parameters["tile_shape"]), [f"{item:g}" for item in capacities]
    variants = {"reorder": list(map(" ".join, product(labels, versions))), "dask": labels}
    with (
        TemporaryDirectory(prefix="small-cluster-", dir=parameters["directory"]) as directory,
        start_verifier(archive, inputs, Path(directory)) as verify_directory,
    ):
        write_archive(archive, Path(directory, ARCHIVE_NAME))
        runs = comparison.compare_systems(
            "small_cluster",
            variants,
            parameters | {"directory": directory},
            lambda run: (
                run if "failure" in run else run | {"errors": verify_directory(Path(directory, "run"))}
            ),
        )
    seconds = comparison.summarize_runs(runs)
    for name, summary in seconds.items():
        last_run = runs[name][-1]
        text = f"{name:<22}{summary['p50']:7.1f} s ({summary['min']:.1f} to {summary['max']:.1f})"
        if "archive_reads" in last_run:
            counts = ", ".join(f"{count:.1f}" for count in last_run["runs_per_tile"]) or "1"
            text += (
                f"  archive read {last_run['archive_reads']:.1f}x  runs per tile of each function: {counts}"
            )
        failures = [run["failure"] for run in runs[name] if "failure" in run]
        print_line(text + f"  did not finish: {', '.join(failures)}" * bool(failures))
    write_report("small_cluster", {"seconds": seconds, "runs": runs}, output)


if __name__ == "__main__":
    main()
