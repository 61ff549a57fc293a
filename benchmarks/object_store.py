"""The main job from and to an S3 server with added latency, beside Dask. Every result is verified.

Each system has its own server on the loopback interface and the same cores. Both need s3fs.
"""

import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from importlib import import_module
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import click
import numpy as np
from zarr.storage import FsspecStore, StorePath

import reorder as ro
from benchmarks.harness import cluster, comparison
from benchmarks.harness.comparison import Run
from benchmarks.harness.report import print_line, write_report
from benchmarks.harness.s3_server import BUCKET_URL, latency_option, minio_option, start_s3_server
from benchmarks.harness.stored_results import SERIES_NAME, start_verifier
from benchmarks.main_job import ARCHIVE_NAME, create_run_directory, print_step_table
from benchmarks.peers import start_peer
from benchmarks.peers.main_job import run_graph_job
from reorder.demo.archive import write_archive
from reorder.demo.generator import GeneratedArchive
from reorder.demo.runner import time_job
from reorder.demo.timing import StepTimer

ARCHIVE_URL: Any = f"{BUCKET_URL}/{ARCHIVE_NAME}"
OUTPUT_URL = f"{BUCKET_URL}/run"


@contextmanager
def serve_archive(
    directory: str, latency_seconds: float, minio_path: str | None, connection_rate: float = 0
) -> Iterator[Callable[[Any], None]]:
    """Yield a function that moves the outputs of a run, and its two series, to where they are verified."""
    with start_s3_server(latency_seconds, minio_path, connection_rate) as file_system:
        file_system.put(str(Path(directory, ARCHIVE_NAME).resolve()), ARCHIVE_URL, recursive=True)

        def download_outputs(series: Any) -> None:
            output_directory = create_run_directory(directory)
            file_system.get(f"{OUTPUT_URL}/", str(output_directory), recursive=True)
            file_system.rm(OUTPUT_URL, recursive=True)
            np.savez(output_directory / SERIES_NAME, *map(np.asarray, series))

        yield download_outputs


def open_output_prefix() -> Any:
    return StorePath(FsspecStore.from_url(OUTPUT_URL))


@contextmanager
def serve_reorder(
    shape: Any,
    tile_shape: Any,
    directory: str,
    latency_seconds: float,
    minio_path: str | None,
    node_count: int,
    **_: Any,
) -> Iterator[Callable[[str], Run]]:
    inputs = GeneratedArchive(tuple(shape), 0).make_inputs(tuple(tile_shape))
    with (
        serve_archive(directory, latency_seconds, minio_path) as download_outputs,
        cluster.open_client(None, node_count) as client,
    ):

        def run_variant(variant: str) -> Run:
            client.sync()
            run = time_job(client, lambda: ro.from_zarr(ARCHIVE_URL), inputs, open_output_prefix())
            download_outputs([run.result.station_series, run.result.global_mean])
            return {"seconds": run.wall_seconds, "step_seconds": run.step_seconds}

        yield run_variant


@contextmanager
def serve_peer(
    shape: Any,
    tile_shape: Any,
    directory: str,
    latency_seconds: float,
    minio_path: str | None,
    core_count: int,
    **_: Any,
) -> Iterator[Callable[[str], Run]]:
    archive, da = GeneratedArchive(tuple(shape), 0), import_module("dask.array")
    inputs = archive.make_inputs(tuple(tile_shape))
    with (
        serve_archive(directory, latency_seconds, minio_path) as download_outputs,
        start_peer("dask", core_count) as peer,
    ):

        def run_variant(variant: str) -> Run:
            timer, start = StepTimer(), time.perf_counter()
            arguments = peer, da, variant, ARCHIVE_URL, inputs, archive.singular_cell
            series = run_graph_job(*arguments, open_output_prefix(), timer)[2:]
            seconds = time.perf_counter() - start
            download_outputs(series)
            return {"seconds": seconds, "step_seconds": timer.step_seconds}

        yield run_variant


@click.command(help=__doc__)
@comparison.add_comparison_options(["reorder", "dask"], default="reorder,dask")
@click.option("--shape", type=int, nargs=3, default=(240, 361, 720), show_default=True)
@click.option("--tile-shape", type=click.IntRange(min=1), nargs=2, default=(91, 92), show_default=True)
@latency_option
@minio_option
def main(output: Path | None, **parameters: Any) -> None:
    if parameters["address"]:
        raise click.UsageError("the nodes of --address cannot reach a server on the loopback interface")
    archive = GeneratedArchive(parameters["shape"], 0)
    inputs = archive.make_inputs(parameters["tile_shape"])
    print_line(f"shape {inputs.shape}, {inputs.tile_count:,} tiles of {inputs.tile_shape}")
    with (
        TemporaryDirectory(prefix="object-store-") as directory,
        start_verifier(archive, inputs, Path(directory)) as verify_directory,
    ):
        write_archive(archive, Path(directory, ARCHIVE_NAME))
        runs = comparison.compare_systems(
            "object_store",
            {"reorder": ["whole job"], "dask": ["precise blockwise", "pipelined blockwise"]},
            parameters | {"directory": directory},
            lambda run: run | {"errors": verify_directory(Path(directory, "run"))},
        )
    seconds = comparison.summarize_runs(runs)
    print_step_table(runs)
    comparison.print_throughput(seconds, inputs.logical_task_count)
    groups = {"precise Dask": " precise", "pipelined Dask": " pipelined"}
    speedups = comparison.compute_speedups(seconds, "reorder whole job", groups)
    write_report("object_store", {"seconds": seconds, "speedups": speedups, "runs": runs}, output)


if __name__ == "__main__":
    main()
