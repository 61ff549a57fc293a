"""M4: the peak memory of all processes in the main job, and its traffic, as multiples of the archive's size.

Memory is anonymous plus shared memory, without the page cache. Every run is verified.
"""

import os
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path
from tempfile import TemporaryDirectory

import click
import psutil

import reorder as ro
from benchmarks.harness import cluster, faults
from benchmarks.harness.cluster_archive import verify_in_cluster
from benchmarks.harness.processes import MemorySampler
from benchmarks.harness.report import output_option, print_line, write_report
from reorder.demo.archive import write_archive
from reorder.demo.generator import GeneratedArchive
from reorder.demo.runner import time_job

BYTE_STATISTICS = ("bytes_read", "bytes_replicated", "bytes_transferred")


def measure_job(
    archive: GeneratedArchive,
    tile_shape: tuple[int, int],
    directory: Path,
    node_count: int,
    host_count: int | None,
    job_count: int,
) -> dict[str, float]:
    """Run the job job_count times on a new cluster. The traffic is that of all, and the time of the last."""
    inputs = archive.make_inputs(tile_shape)
    options = faults.prepare_separate_hosts(host_count) if host_count else {}
    with (
        cluster.open_cluster(None, node_count, **options) as (address, _),
        ro.connect(address, progress_bar=False) as client,
    ):
        initial_bytes = psutil.net_io_counters().bytes_sent
        with MemorySampler([os.getpid()]) as sampler:
            for _ in range(job_count):
                run = None  # Drops the arrays of the previous job.
                run = time_job(client, lambda: ro.from_zarr(directory / "archive.zarr"), inputs, directory)
        members = cluster.get_settled_status(address).members
        byte_counts = {name: client.get_stats()[name] for name in BYTE_STATISTICS} | {
            "kernel_bytes_sent": psutil.net_io_counters().bytes_sent - initial_bytes,
            "idle_memory": sampler.initial_bytes,
            "peak_memory": sampler.peak_bytes,
            "peak_blocks": sum(entry.metrics["memory_peak_bytes"] for entry in members),
        }
        verify_in_cluster(run.result, archive, inputs)
        ratios = {name: count / run.result.anomaly.nbytes for name, count in byte_counts.items()}
        return {"seconds": run.wall_seconds, **ratios}


@click.command(help=__doc__)
@click.option("--shape", type=int, nargs=3, default=(240, 511, 1020), show_default=True)
@click.option("--tile-shape", type=click.IntRange(min=1), nargs=2, default=(16, 28), show_default=True)
@click.option("--hosts", "host_count", type=click.IntRange(min=1), help="Needs root.  [default: one]")
@click.option("--rounds", "round_count", type=click.IntRange(min=1), default=3, show_default=True)
@click.option("--jobs", "job_count", type=click.IntRange(min=1), default=1, help="Per client.  [default: 1]")
@cluster.directory_option
@cluster.cores_option
@cluster.make_nodes_option()
@output_option
def main(
    shape: tuple[int, int, int],
    tile_shape: tuple[int, int],
    host_count: int | None,
    round_count: int,
    job_count: int,
    directory: str,
    core_count: int,
    node_count: int,
    output: Path | None,
) -> None:
    archive, runs = GeneratedArchive(shape, 0), []
    # A new process for each call, so that what the generator and the verifier leave is not counted.
    with (
        TemporaryDirectory(prefix="main-job-", dir=directory) as path,
        ProcessPoolExecutor(1, get_context("spawn"), max_tasks_per_child=1) as pool,
    ):
        pool.submit(write_archive, archive, Path(path, "archive.zarr")).result()
        for _ in range(round_count):
            future = pool.submit(
                measure_job, archive, tile_shape, Path(path), node_count, host_count, job_count
            )
            runs.append(future.result())
            print_line(" ".join(f"{name}={value:.2f}" for name, value in runs[-1].items()))
    write_report("main_job_memory M4", {"runs": runs}, output)


if __name__ == "__main__":
    main()
