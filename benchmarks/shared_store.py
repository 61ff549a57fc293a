"""X1 and X2: the whole main job on a running cluster, from and to an S3 store, beside Dask.

The archive has one compressed map per chunk, and a tile is a whole time series. Every run is verified from
the stores that it wrote.
"""

import json
import time
from contextlib import ExitStack, nullcontext
from math import isqrt, prod
from pathlib import Path
from typing import Any

import click
import fsspec
import numpy as np

import reorder as ro
from benchmarks import object_store
from benchmarks.beyond_memory import COMPRESSOR, DASK_VARIANTS, VERSIONS
from benchmarks.harness.cluster_archive import generate_archive, verify_in_cluster
from benchmarks.harness.dashboard_reader import poll_dashboard
from benchmarks.harness.report import print_line
from benchmarks.harness.s3_server import BUCKET_URL
from benchmarks.harness.timeline import format_timeline, record_launches
from benchmarks.peers.main_job import GraphOptions, run_graph_job
from reorder.demo.generator import GeneratedArchive
from reorder.demo.inputs import JobInputs
from reorder.demo.job import ANOMALY_STORE, TREND_STORE, JobResult
from reorder.demo.runner import time_job
from reorder.demo.timing import StepTimer
from reorder.demo.xarray_job import RESULT_STORE

BYTE_STATISTICS = ("bytes_read", "bytes_transferred", "bytes_replicated")
CHECKPOINT_URL = f"{BUCKET_URL}/checkpoint"

address_option = click.option("--address", required=True, help="The connection file of the reorder cluster.")


@click.group(help=__doc__)
def main() -> None:
    pass


def run_reorder(
    client: ro.Client, version: str, archive_url: str, inputs: JobInputs, has_checkpoint: bool
) -> dict[str, Any]:
    before, output = client.get_stats(), object_store.open_output_prefix()
    with record_launches(client) as record:
        run = time_job(client, lambda: ro.from_zarr(archive_url), inputs, output, False, VERSIONS[version])
        record["series"] = np.asarray(run.result.station_series), np.asarray(run.result.global_mean)
    after = client.get_stats()
    counts = {name: (after[name] - before[name]) / 1e9 for name in BYTE_STATISTICS}
    counts["recoveries"] = after["recoveries"] - before["recoveries"]
    if has_checkpoint:
        start = time.time()
        client.checkpoint(CHECKPOINT_URL, run.result._asdict() | {"tile_shape": inputs.tile_shape})
        counts["checkpoint"] = time.time() - start
    return record | {"figures": run.step_seconds | counts}


def run_dask(
    scheduler: str, variant: str, archive_url: str, archive: GeneratedArchive, inputs: JobInputs
) -> dict[str, Any]:
    import dask.array as da

    from benchmarks.peers.dask_peer import DaskPeer, distributed

    options = GraphOptions(
        max(1, prod(inputs.tile_shape) * archive.shape[0] // prod(archive.shape[1:])),
        variant.split("-")[0],
        COMPRESSOR if variant.endswith("compressed") else None,
    )
    with distributed.Client(scheduler, timeout=120) as client:
        arguments = DaskPeer(client), da, "pipelined blockwise", archive_url, inputs, archive.singular_cell
        timer, start = StepTimer(), time.time()
        result = run_graph_job(*arguments, object_store.open_output_prefix(), timer, options)
        return {"start": start, "end": time.time(), "series": result[2:], "figures": timer.step_seconds}


@main.command("run")
@click.argument("variants", nargs=-1, type=click.Choice([*VERSIONS, *DASK_VARIANTS]))
@address_option
@click.option("--dask-scheduler", help="The address of Dask's scheduler.")
@click.option("--shape", type=int, nargs=3, default=(12_000, 721, 1440), show_default=True)
@click.option("--tile-bytes", type=click.IntRange(min=1), default=64_000_000, show_default=True)
@click.option("--scratch", "has_scratch", is_flag=True, help="Give the client a scratch in the bucket.")
@click.option("--checkpoint", "has_checkpoint", is_flag=True, help="Save the results after the clock stops.")
@click.option("--dashboard", "has_dashboard", is_flag=True, help="Poll the dashboard, and report its lag.")
@click.option(
    "--output", type=click.File("a", lazy=False), required=True, help="Gets a line of JSON per run."
)
def run_variants(
    variants: list[str],
    address: str,
    dask_scheduler: str | None,
    shape: tuple[int, int, int],
    tile_bytes: int,
    has_scratch: bool,
    has_checkpoint: bool,
    has_dashboard: bool,
    output: Any,
) -> None:
    """Run VARIANTS in order. The archive is written first, unless the bucket has it."""
    if not dask_scheduler and set(variants) & set(DASK_VARIANTS):
        raise click.UsageError(f"the variants {DASK_VARIANTS} need --dask-scheduler")
    archive = GeneratedArchive(shape)
    inputs = archive.make_inputs((max(1, isqrt(tile_bytes // (4 * shape[0]))),) * 2)
    archive_url = f"{BUCKET_URL}/archive-{'-'.join(map(str, shape))}.zarr"
    file_system = fsspec.filesystem("s3", use_listings_cache=False)
    file_system.makedirs(BUCKET_URL, exist_ok=True)
    print_line(
        f"shape {shape}, {4e-9 * prod(shape):.1f} GB, {inputs.tile_count} tiles of {inputs.tile_shape}"
    )
    with ExitStack() as stack:
        scratch = f"{BUCKET_URL}/scratch" if has_scratch else False
        client = stack.enter_context(ro.connect(address, scratch=scratch))
        if not file_system.exists(f"{archive_url}/zarr.json"):
            start = time.time()
            ro.to_zarr(generate_archive(archive), archive_url)
            print_line(f"archive written in {time.time() - start:.0f} s")
        for variant in variants:
            if file_system.exists(object_store.OUTPUT_URL):
                file_system.rm(object_store.OUTPUT_URL, recursive=True)
            client.sync()
            print_line(f"{variant} starts at {time.time():.0f}")
            if variant in VERSIONS:
                with poll_dashboard(client.dashboard_link) if has_dashboard else nullcontext({}) as polls:
                    run = run_reorder(client, variant, archive_url, inputs, has_checkpoint)
                run["figures"] |= polls
            else:
                run = run_dask(dask_scheduler, variant, archive_url, archive, inputs)
            series = run.pop("series")
            run["figures"]["bytes_written"] = file_system.du(object_store.OUTPUT_URL) / 1e9
            figures = " ".join(f"{name}={value:.1f}" for name, value in run["figures"].items())
            print_line(f"{variant}: {run['end'] - run['start']:.1f} s; {figures}")
            names = [f"{RESULT_STORE}/{name}" for name in ("trend", "anomaly")]
            urls = [
                f"{object_store.OUTPUT_URL}/{name}"
                for name in (names if variant == "xarray" else (TREND_STORE, ANOMALY_STORE))
            ]
            start = time.time()
            errors = verify_in_cluster(JobResult(*map(ro.from_zarr, urls), *series), archive, inputs)
            print_line(f"  verified in {time.time() - start:.0f} s")
            run |= {"variant": variant, "data_bytes": 4 * prod(shape), "errors": errors}
            print(json.dumps(run), file=output, flush=True)


@main.command("restore")
@address_option
def restore_results(address: str) -> None:
    """Restore what `run array --checkpoint` has saved, on any cluster, and verify it."""
    start = time.time()
    with ro.connect(address):
        values = ro.restore(CHECKPOINT_URL)
        print_line(f"connected and restored in {time.time() - start:.1f} s")
        archive = GeneratedArchive(values["anomaly"].shape)
        inputs = archive.make_inputs(values.pop("tile_shape"))
        verify_in_cluster(JobResult(**values), archive, inputs)
        print_line(f"verified after {time.time() - start:.0f} s")


@main.command("table")
@click.argument("runs_file", type=click.File())
@click.argument("log_paths", nargs=-1, required=True, type=click.Path(exists=True, path_type=Path))
def print_tables(runs_file: Any, log_paths: list[Path]) -> None:
    """Show where the time of each run in RUNS_FILE went, from the nodes' activity logs."""
    for run in map(json.loads, runs_file):
        if "launches" in run:
            click.echo(format_timeline(run, log_paths) + "\n")


if __name__ == "__main__":
    main()
