"""C1: a checkpoint of the main job's results beside to_zarr, and again after 1% of them has changed.

The change is a slab along each axis in turn. Rounds alternate the order of the two writers.
--periodic-steps then measures the time that automatic checkpoints add to a loop, at an interval of 0.
"""

import statistics
import time
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import click
import numpy as np

import reorder as ro
from benchmarks.harness import cluster
from benchmarks.harness.cluster_archive import generate_archive
from benchmarks.harness.processes import measure_usage
from benchmarks.harness.report import check_equal, output_option, print_line, write_report
from benchmarks.harness.s3_server import BUCKET_URL, latency_option, minio_option, start_s3_server
from benchmarks.main_job import SHAPE, TILE_SHAPES
from reorder.demo.generator import GeneratedArchive
from reorder.demo.job import run_job
from reorder.demo.timing import StepTimer
from reorder.files.object_store.block_store import open_block_store


def measure_call(function: Callable[[], Any]) -> dict[str, float]:
    start_usage, start = measure_usage(), time.perf_counter()
    function()
    seconds = time.perf_counter() - start
    return {"seconds": seconds, "cpu_seconds": measure_usage()["cpu_seconds"] - start_usage["cpu_seconds"]}


def write_zarr_stores(url: str, results: dict[str, ro.Array]) -> None:
    for name, array in results.items():
        ro.to_zarr(array, f"{url}/{name}")


def compute_checksum(array: ro.Array) -> Any:
    return np.nansum(array, axis=0, dtype=np.float64).compute()


def run_round(client: ro.Client, url: str, results: dict[str, ro.Array], is_reversed: bool) -> dict[str, Any]:
    zarr_url, checkpoint_url = f"{url}/zarr", f"{url}/checkpoints"
    writers = {
        "to_zarr": partial(write_zarr_stores, zarr_url, results),
        "checkpoint": partial(client.checkpoint, checkpoint_url, results),
    }
    run: dict[str, Any] = {name: measure_call(writers[name]) for name in sorted(writers, reverse=is_reversed)}

    def count_bytes(store_url: str) -> int:
        return sum(open_block_store(store_url).list_objects().values())

    run["to_zarr"]["bytes"], run["checkpoint"]["bytes"] = count_bytes(zarr_url), count_bytes(checkpoint_url)
    run["read Zarr"] = measure_call(lambda: compute_checksum(ro.from_zarr(f"{zarr_url}/anomaly")))
    run["read checkpoint"] = measure_call(lambda: compute_checksum(ro.restore(checkpoint_url)["anomaly"]))
    for axis, length in enumerate((anomaly := results["anomaly"]).shape):
        anomaly[(slice(None),) * axis + (slice(length * 3 // 7, length * 3 // 7 - length // -100),)] += 1
        client.sync()
        old_bytes = count_bytes(checkpoint_url)
        run[f"changed axis {axis}"] = measure_call(writers["checkpoint"])
        run[f"changed axis {axis}"]["bytes"] = count_bytes(checkpoint_url) - old_bytes
    for name, array in ro.restore(checkpoint_url).items():
        is_equal = (array == results[name]) | (np.isnan(array) & np.isnan(results[name]))
        check_equal(is_equal.all(), True, f"the restored {name}")
    for store_url in (zarr_url, checkpoint_url):
        (store := open_block_store(store_url)).delete_objects(store.list_objects())
    return run


def measure_periodic_overhead(url: str, shape: tuple[int, ...], node_count: int, step_count: int) -> float:
    """Return the time in checkpoints, divided by the other time. The first one is not counted."""
    with (
        ro.LocalCluster(node_count, checkpoint=url, checkpoint_interval=0) as local_cluster,
        ro.connect(local_cluster) as client,
    ):
        state = ro.random.default_rng(0).random(shape, np.float32).persist()
        client.publish("state", state)
        write_changes, durations = client._checkpointer.write_changes, []
        client._checkpointer.write_changes = lambda: durations.append(measure_call(write_changes)["seconds"])
        start = time.perf_counter()
        for _ in range(step_count):
            client.publish("state", state := np.sqrt(state + np.roll(state, 1, axis=0)))
        total_seconds, seconds = time.perf_counter() - start, sum(durations)
        print_line(f"{len(durations)} periodic checkpoints take {seconds:.2f} s of {total_seconds:.2f} s")
    return seconds / (total_seconds - seconds)


@click.command(help=__doc__)
@click.option("--periodic-steps", "step_count", type=click.IntRange(min=0), default=0, show_default=True)
@click.option("--shape", type=int, nargs=3, default=SHAPE, show_default=True)
@click.option("--tile-shape", type=int, nargs=2, default=TILE_SHAPES["T2"], show_default=True)
@click.option("--rounds", "round_count", type=click.IntRange(min=1), default=5, show_default=True)
@click.option("--warmups", "warmup_count", type=click.IntRange(min=0), default=1, show_default=True)
@click.option("--s3", "uses_s3", is_flag=True, help="Write to an S3 server on the loopback interface.")
@minio_option
@latency_option
@cluster.directory_option
@cluster.address_option
@cluster.make_nodes_option()
@cluster.cores_option
@output_option
def main(output: Path | None, **options: Any) -> None:
    archive = GeneratedArchive(options["shape"])
    with ExitStack() as stack:
        if options["uses_s3"]:
            stack.enter_context(start_s3_server(options["latency_seconds"], options["minio_path"]))
        url = (
            BUCKET_URL
            if options["uses_s3"]
            else stack.enter_context(TemporaryDirectory(dir=options["directory"]))
        )
        client = stack.enter_context(cluster.open_client(options["address"], options["node_count"]))
        result = run_job(
            generate_archive(archive), archive.make_inputs(options["tile_shape"]), None, StepTimer(None)
        )
        results = {"trend": result.trend, "anomaly": result.anomaly}
        client.sync()
        runs = [
            run_round(client, f"{url}/{index}", results, bool(index % 2))
            for index in range(options["warmup_count"] + options["round_count"])
        ][options["warmup_count"] :]
    medians = {
        name: {key: statistics.median(run[name][key] for run in runs) for key in figures}
        for name, figures in runs[0].items()
    }
    for name, figures in medians.items():
        size = (
            f"{figures['bytes'] / medians['checkpoint']['bytes']:7.1%} of the bytes"
            if "bytes" in figures
            else ""
        )
        print_line(f"{name:<16}{figures['seconds']:7.2f} s {figures['cpu_seconds']:7.2f} CPU-seconds {size}")
    time_ratio = medians["checkpoint"]["seconds"] / medians["to_zarr"]["seconds"]
    print_line(f"A checkpoint takes {time_ratio:.2f} times as long as to_zarr")
    report = {"time_ratio": time_ratio, "medians": medians, "runs": runs}
    if options["step_count"]:
        with TemporaryDirectory(dir=options["directory"]) as url:
            overhead = report["periodic_overhead"] = measure_periodic_overhead(
                url, options["shape"], options["node_count"], options["step_count"]
            )
        print_line(f"Periodic checkpoints add {overhead:.1%}")
    write_report("checkpoints C1", report, output)


if __name__ == "__main__":
    main()
