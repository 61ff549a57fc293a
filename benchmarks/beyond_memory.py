"""S1, S2 and M8: the main job on an archive with ERA5's layout under memory limits, beside pipelined Dask.

The archive has one compressed map per chunk, and a tile is a whole time series. The hosts are parts of this
machine. Every run is verified. Needs root.
"""

import os
import signal
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack, contextmanager
from importlib import import_module
from math import isqrt, prod
from pathlib import Path
from tempfile import TemporaryDirectory
from types import SimpleNamespace
from typing import Any

import click
import numpy as np
import psutil
import zarr

import reorder as ro
from benchmarks import object_store
from benchmarks.harness import cluster, comparison, faults, hosts
from benchmarks.harness.comparison import Run
from benchmarks.harness.processes import measure_usage
from benchmarks.harness.report import print_line, write_report
from benchmarks.harness.s3_server import BUCKET_URL, minio_option
from benchmarks.harness.stored_results import SERIES_NAME, start_verifier
from benchmarks.main_job import ARCHIVE_NAME, create_run_directory
from benchmarks.peers import start_peer
from benchmarks.peers.main_job import COMPRESSOR as COMPRESSOR
from benchmarks.peers.main_job import GraphOptions, run_graph_job
from reorder.demo.generator import GeneratedArchive
from reorder.demo.job import run_job
from reorder.demo.runner import time_job
from reorder.demo.timing import StepTimer
from reorder.demo.xarray_job import run_xarray_job

DASK_VARIANTS = ("p2p", "tasks", "p2p-compressed", "tasks-compressed")
VERSIONS = {"array": run_job, "xarray": run_xarray_job}
DISKLESS_LIMIT_BYTES = 64 << 20
DISK_RATIO = 12
"""The sum of the disk limits with --disk, as a multiple of the data."""


def write_compressed_archive(archive: GeneratedArchive, path: Path) -> None:
    partial_path = path.with_suffix(".partial")
    store = zarr.create_array(
        partial_path,
        shape=archive.shape,
        chunks=(1, *archive.shape[1:]),
        dtype="float32",
        fill_value=np.nan,
        compressors=COMPRESSOR,
        overwrite=True,
    )

    def write_map(step: int) -> None:
        region = (slice(step, step + 1), slice(None), slice(None))
        store[region] = archive[region]

    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        list(pool.map(write_map, range(archive.shape[0])))
    partial_path.rename(path)


class JobFiles:
    """The archive and the outputs of one system: local files, or objects of its own S3 server."""

    def __init__(self, options: SimpleNamespace, stack: ExitStack) -> None:
        self._directory, self._download_outputs = options.directory, None
        self.archive: Any = Path(options.directory, ARCHIVE_NAME).resolve()
        if options.minio_path:
            server = object_store.serve_archive(
                options.directory, options.latency_seconds, options.minio_path, 1e6 * options.connection_rate
            )
            self.archive, self._download_outputs = object_store.ARCHIVE_URL, stack.enter_context(server)
        self.server_processes = psutil.Process().children(recursive=True)

    def prepare_output(self) -> Any:
        output_directory = create_run_directory(self._directory)
        return object_store.open_output_prefix() if self._download_outputs else output_directory

    def collect_outputs(self, series: Any) -> None:
        """Arrange the outputs as the verifier expects them."""
        output_directory = Path(self._directory, "run")
        if self._download_outputs:
            self._download_outputs(series)
        else:
            np.savez(output_directory / SERIES_NAME, *series)


def raise_timeout(*_: Any) -> None:
    raise TimeoutError("the run exceeded --timeout")


@contextmanager
def serve_runs(
    options: SimpleNamespace,
    start_cluster: Callable[[], AbstractContextManager[Any]],
    run_on_cluster: Callable[[Any, str, Any, Any], Run],
) -> Iterator[Callable[[str], Run]]:
    """Measure the runs of one system. After a failure, the next variant gets a new cluster."""
    signal.signal(signal.SIGALRM, raise_timeout)
    failed_runs: dict[str, Run] = {}
    with ExitStack() as file_stack, ExitStack() as cluster_stack:
        files, running_cluster = JobFiles(options, file_stack), None

        def run_variant(variant: str) -> Run:
            nonlocal running_cluster
            if variant in failed_runs:
                return failed_runs[variant]
            running_cluster = running_cluster or cluster_stack.enter_context(start_cluster())
            output = files.prepare_output()
            usage_before, start = measure_usage(files.server_processes), time.perf_counter()
            signal.alarm(options.timeout_seconds)
            try:
                run = run_on_cluster(running_cluster, variant, files.archive, output)
            except Exception as error:
                run = {"seconds": time.perf_counter() - start, "failure": f"{type(error).__name__}: {error}"}
            finally:
                signal.alarm(0)
            usage = measure_usage(files.server_processes)
            ratios = {key: (usage[key] - usage_before[key]) / options.data_bytes for key in usage}
            run["cpu_seconds_per_gb"] = 1e9 * ratios["cpu_seconds"]
            run["read"], run["written"] = ratios["read_bytes"], ratios["written_bytes"]
            run["dirtied"] = ratios["dirtied_bytes"]
            if "failure" in run:
                failed_runs[variant], running_cluster = run, None
                try:
                    cluster_stack.close()
                except Exception as error:  # Such as nodes that cannot save the arrays of the failed run.
                    run["failure"] += f"; closing the cluster raised {type(error).__name__}: {error}"
            else:
                files.collect_outputs(run.pop("series"))
            return run

        yield run_variant


def serve_reorder(**parameters: Any) -> AbstractContextManager[Callable[[str], Run]]:
    faults.enter_private_network()
    options = SimpleNamespace(**parameters)
    inputs = GeneratedArchive(tuple(options.shape)).make_inputs(tuple(options.tile_shape))
    host_bytes = options.data_bytes // options.host_count
    scratch = f"{BUCKET_URL}/scratch" if options.scratch == "s3" else options.scratch

    @contextmanager
    def start_cluster() -> Iterator[ro.LocalCluster]:
        with (
            TemporaryDirectory(prefix="nodes-", dir=options.disk_directory) as data_directory,
            hosts.start_hosts(
                options.host_count,
                options.core_count // options.host_count,
                memory_limit=int(options.memory_ratio * host_bytes) or None,
                disk_limit=DISK_RATIO * host_bytes if options.disk_directory else DISKLESS_LIMIT_BYTES,
                data_directory=data_directory,
            ) as local_cluster,
        ):
            yield local_cluster

    def run_on_cluster(local_cluster: ro.LocalCluster, version: str, archive: Any, output: Any) -> Run:
        settings: dict[str, Any] = {"scratch": scratch} if scratch else {}
        with ro.connect(local_cluster.address, **settings) as client:
            before, start = client.get_stats(), time.perf_counter()
            run = time_job(
                client, lambda: ro.from_zarr(archive), inputs, output, options.sync_steps, VERSIONS[version]
            )
            series = list(map(np.asarray, (run.result.station_series, run.result.global_mean)))
            seconds, after = time.perf_counter() - start, client.get_stats()
        return {
            "seconds": seconds,
            "step_seconds": run.step_seconds,
            "series": series,
            "decoded": (after["bytes_read"] - before["bytes_read"]) / options.archive_bytes,
            "sent": (after["bytes_transferred"] - before["bytes_transferred"]) / options.data_bytes,
        }

    return serve_runs(options, start_cluster, run_on_cluster)


def serve_peer(**parameters: Any) -> AbstractContextManager[Callable[[str], Run]]:
    options = SimpleNamespace(**parameters)
    generated = GeneratedArchive(tuple(options.shape))
    inputs = generated.make_inputs(tuple(options.tile_shape))
    spill_directory = options.disk_directory or (options.scratch if options.scratch != "s3" else None)
    worker_count = options.core_count // options.dask_thread_count
    has_disk = bool(options.disk_directory or options.scratch)

    def start_cluster() -> AbstractContextManager[Any]:
        return start_peer(
            "dask",
            options.core_count,
            memory_limit=int(options.memory_ratio * options.data_bytes / worker_count),
            disk_limit=0 if has_disk else DISKLESS_LIMIT_BYTES * options.host_count // worker_count,
            local_directory=spill_directory,
            thread_count=options.dask_thread_count,
        )

    def run_on_cluster(peer: Any, variant: str, archive: Any, output: Any) -> Run:
        graph_options = GraphOptions(
            max(1, options.tile_bytes // (4 * prod(options.shape[1:]))),
            variant.split("-")[0],
            COMPRESSOR if variant.endswith("compressed") else None,
        )
        arguments = peer, import_module("dask.array"), "pipelined blockwise", archive, inputs
        with import_module("dask").config.set({"distributed.p2p.storage.disk": has_disk}):
            start = time.perf_counter()
            result = run_graph_job(*arguments, generated.singular_cell, output, StepTimer(), graph_options)
            return {"seconds": time.perf_counter() - start, "series": result[2:]}

    return serve_runs(options, start_cluster, run_on_cluster)


def print_runs(name: str, runs: list[Run]) -> None:
    failures = [run["failure"] for run in runs if "failure" in run]
    if failures:
        print_line(f"{name}: did not finish, after {runs[-1]['seconds']:.0f} s: {failures[0][:300]}")
        return
    seconds = [run["seconds"] for run in runs]
    text = f"{name}: {np.median(seconds):.2f} s, worst {max(seconds):.2f}"
    text += f", {np.median([run['cpu_seconds_per_gb'] for run in runs]):.1f} CPU-s/GB"
    for key in ("decoded", "sent", "read", "written", "dirtied"):
        text += f", {key} {np.median([run[key] for run in runs]):.2f}x" if key in runs[0] else ""
    print_line(text)
    if "step_seconds" in runs[0]:
        steps = {step: [run["step_seconds"][step] for run in runs] for step in runs[0]["step_seconds"]}
        print_line("  " + ", ".join(f"{step} {np.median(values):.1f}" for step, values in steps.items()))


def summarize_comparison(runs: dict[str, list[Run]]) -> dict[str, Any]:
    for name, group in runs.items():
        print_runs(name, group)
    finished = {name: group for name, group in runs.items() if all("failure" not in run for run in group)}
    seconds = comparison.summarize_runs(finished)
    speedups = {
        version: comparison.compute_speedups(seconds, f"reorder {version}", {"pipelined Dask": "^dask"})
        for version in VERSIONS
    }
    return {"seconds": seconds, "speedups": speedups, "runs": runs}


DIRECTORY = click.Path(exists=True, file_okay=False, resolve_path=True)


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option(
    "--memory",
    "memory_ratios",
    type=click.FloatRange(min=0),
    multiple=True,
    default=[0],
    help="Sum of the memory limits, as a multiple of the data. 0 is each system's default.",
)
@click.option(
    "--disk", "disk_directory", type=DIRECTORY, help="Give the nodes large disks, in this directory."
)
@click.option("--scratch", help="A directory for scratch=, or s3 for the server of --minio.")
@click.option("--hosts", "host_count", type=click.IntRange(min=1), default=2, help="They divide --cores.")
@click.option("--steps", "step_count", type=click.IntRange(min=24), default=1000, help="Maps in the archive.")
@click.option("--grid", "grid_shape", type=click.IntRange(min=2), nargs=2, default=(721, 1440))
@click.option("--tile-bytes", type=click.IntRange(min=1), default=64_000_000)
@click.option(
    "--version", "versions", type=click.Choice(list(VERSIONS)), multiple=True, default=list(VERSIONS)
)
@click.option(
    "--dask", "dask_variants", type=click.Choice(DASK_VARIANTS), multiple=True, default=DASK_VARIANTS
)
@click.option(
    "--dask-threads", "dask_thread_count", type=click.IntRange(min=1), default=1, help="Per worker."
)
@click.option("--sync-steps", is_flag=True, help="Commit after each step, which makes its time exact.")
@click.option("--timeout", "timeout_seconds", type=click.IntRange(1, 1100), default=300, help="For one run.")
@click.option(
    "--cache", "cache_directory", type=DIRECTORY, help="Keeps the archive and the expected outputs."
)
@cluster.directory_option
@minio_option
@click.option(
    "--latency",
    "latency_seconds",
    type=click.FloatRange(min=0),
    default=0.0,
    help="Added to each request to --minio.",
)
@click.option(
    "--connection-rate",
    type=click.FloatRange(min=0),
    default=0.0,
    help="MB/s of each connection to --minio. 0 is no limit.",
)
@comparison.add_comparison_options(["reorder", "dask"], default="reorder,dask")
def main(memory_ratios: list[float], output: Path | None, **parameters: Any) -> None:
    options = SimpleNamespace(**parameters)
    if options.address or options.core_count % options.host_count:
        raise click.UsageError("this benchmark starts its own clusters, whose --hosts must divide --cores")
    if options.scratch == "s3" and not options.minio_path:
        raise click.UsageError("--scratch s3 needs --minio")
    archive = GeneratedArchive((options.step_count, *options.grid_shape))
    tile_side = max(1, isqrt(options.tile_bytes // (4 * options.step_count)))
    inputs, data_bytes = archive.make_inputs((tile_side, tile_side)), 4 * prod(archive.shape)
    print_line(
        f"shape {archive.shape}, {data_bytes / 1e9:.2f} GB, {inputs.tile_count} tiles of side {tile_side}"
    )
    results = {}
    with TemporaryDirectory(prefix="beyond-memory-", dir=options.directory) as directory:
        cache_directory = Path(options.cache_directory or directory)
        archive_path = cache_directory / f"archive-{'-'.join(map(str, archive.shape))}.zarr"
        if not archive_path.exists():
            write_compressed_archive(archive, archive_path)
        Path(directory, ARCHIVE_NAME).symlink_to(archive_path)
        parameters |= {"shape": archive.shape, "tile_shape": inputs.tile_shape, "data_bytes": data_bytes}
        parameters["archive_bytes"] = sum(
            path.stat().st_size for path in archive_path.rglob("*") if path.is_file()
        )
        with start_verifier(archive, inputs, cache_directory) as verify_directory:
            for memory_ratio in memory_ratios:
                runs = comparison.compare_systems(
                    "beyond_memory",
                    {"reorder": options.versions, "dask": options.dask_variants},
                    parameters | {"directory": directory, "memory_ratio": memory_ratio},
                    lambda run: (
                        run
                        if "failure" in run
                        else run | {"errors": verify_directory(Path(directory, "run"))}
                    ),
                )
                print_line(f"memory {memory_ratio:g}:")
                results[f"{memory_ratio:g}"] = summarize_comparison(runs)
    write_report("beyond_memory", {"by_memory_ratio": results}, output)


if __name__ == "__main__":
    main()
