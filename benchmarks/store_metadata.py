"""The client's serial work on S3: opening an archive, and publishing a new store and a replacement.

The chunks are tiny, so only requests count. The store is a model that also counts them, or with --external
the service of the AWS_* variables. "Alone" is the time without a launch in progress.
"""

import json
import os
import secrets
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from typing import Any
from unittest.mock import patch
from urllib.request import urlopen

import click
import fsspec
import xarray as xr
import zarr

import reorder as ro
from benchmarks.harness import cluster
from benchmarks.harness.report import print_line
from benchmarks.harness.s3_server import BUCKET_URL, latency_option, start_s3_model
from reorder.driver.frontend.waiting import Waiter
from reorder.files.zarr_transaction import ZarrTransaction

ROW_LENGTH = 50


def call_model(operation: str, value: Any = None) -> Any:
    data = None if value is None else json.dumps(value).encode()
    with urlopen(f"{os.environ['AWS_ENDPOINT_URL']}/?{operation}", data) as response:
        return json.loads(response.read() or "null")


def write_chunks(url: str, counts: tuple[int, int, int]) -> None:
    dataset = xr.Dataset({"t": (("time", "y", "x"), ro.ones(counts, chunks=1))})
    dataset.to_zarr(url, mode="w", consolidated=False, encoding={"t": {"chunks": (1, 1, 1), "shards": None}})


def fabricate_uploads(transaction: ZarrTransaction, url: str, row_count: int) -> list[str]:
    """Replace the tasks of a write. As in the main job, a chunk has two parts and its own manifest."""
    area: Any = transaction._area
    area.prepare_tasks(transaction.store.replaced_prefixes, transaction.store.changed_keys)
    root = url.removeprefix(f"{BUCKET_URL}/")
    keys = [f"t/c/0/{row}/{column}" for row in range(row_count) for column in range(ROW_LENGTH)]
    manifest_keys = [f"{area._prefix}/uploads/{secrets.token_hex(12)}" for _ in keys]
    uploads = [[secrets.token_hex(64), secrets.token_hex(12), [secrets.token_hex(17)] * 2] for _ in keys]
    call_model("keys", [f"{root}/{key}" for key in manifest_keys])
    call_model("pending", [[f"{root}/{key}", upload[0]] for key, upload in zip(keys, uploads, strict=True)])
    return [
        json.dumps({"uploads": {key: upload}, "manifest_keys": [manifest_key]})
        for key, upload, manifest_key in zip(keys, uploads, manifest_keys, strict=True)
    ]


@contextmanager
def add_durations(owner: type, name: str, durations: list[tuple[float, float]]) -> Iterator[None]:
    """Append the seconds and the CPU seconds of each call of a method."""
    method = getattr(owner, name)

    def call_method(*args: Any, **options: Any) -> Any:
        start, cpu_start = time.perf_counter(), time.process_time()
        try:
            return method(*args, **options)
        finally:
            durations.append((time.perf_counter() - start, time.process_time() - cpu_start))

    with patch.object(owner, name, call_method):
        yield


def measure_step(label: str, function: Callable[[], object], has_model: bool) -> None:
    """The tasks that encode the chunks are not timed."""
    stagings, waits = list[tuple[float, float]](), list[tuple[float, float]]()
    run_tasks = ZarrTransaction._run_tasks

    def run_without_waits(transaction: ZarrTransaction) -> list[str]:
        wait_count, results = len(waits), run_tasks(transaction)
        del waits[wait_count:]
        return results

    if has_model:
        call_model("counts")
    with (
        patch.object(ZarrTransaction, "_run_tasks", run_without_waits),
        add_durations(ZarrTransaction, "_run_tasks", stagings),
        add_durations(Waiter, "wait_until", waits),
    ):
        start, cpu_start = time.perf_counter(), time.process_time()
        function()
        seconds = time.perf_counter() - start - sum(item[0] for item in stagings)
        cpu_seconds = time.process_time() - cpu_start - sum(item[1] for item in stagings)
    counts = call_model("counts") if has_model else {}
    print_line(
        f"{label}: {seconds:.2f} s, {seconds - sum(item[0] for item in waits):.2f} s alone, "
        f"{cpu_seconds:.2f} CPU-s" + (f", {sum(counts.values())} requests {counts}" if counts else "")
    )


@click.command(help=__doc__)
@click.option("--address", help="The connection file of a running cluster.")
@click.option("--nodes", "node_count", default=2, show_default=True)
@click.option("--executors", "executor_count", default=2, show_default=True, help="Per node.")
@click.option("--maps", "map_count", default=12_000, show_default=True, help="The chunks of the archive.")
@click.option("--tiles", "tile_count", default=3050, show_default=True, help="The chunks of the output.")
@click.option("--external", "is_external", is_flag=True, help=f"Its bucket is {BUCKET_URL}.")
@click.option("--fabricate", "is_fabricated", is_flag=True, help="Publish uploads that only the model knows.")
@latency_option
def main(
    address: str | None,
    node_count: int,
    executor_count: int,
    map_count: int,
    tile_count: int,
    is_external: bool,
    is_fabricated: bool,
    latency_seconds: float,
) -> None:
    if is_external and is_fabricated:
        raise click.UsageError("--fabricate needs the model, so it excludes --external")
    archive_url, url = f"{BUCKET_URL}/maps-{map_count}", f"{BUCKET_URL}/{secrets.token_hex(8)}"
    with ExitStack() as stack:
        if not is_external:
            stack.enter_context(start_s3_model(latency_seconds))
        address, _ = stack.enter_context(
            cluster.open_cluster(address, node_count, executors_per_node=executor_count)
        )
        stack.enter_context(ro.connect(address, progress_bar=False, min_block_elements=1))
        (file_system := fsspec.filesystem("s3")).makedirs(BUCKET_URL, exist_ok=True)
        write_chunks(f"{url}-first", (64, 1, 1))  # The client and the executors import their libraries.
        if not is_external:
            zarr.create_array(f"{archive_url}/t", shape=(map_count, 1, 1), chunks=(1, 1, 1), dtype=float)
            call_model("keys", [f"maps-{map_count}/t/c/{index}/0/0" for index in range(map_count)])
        elif not file_system.exists(f"{archive_url}/zarr.json"):
            write_chunks(archive_url, (map_count, 1, 1))
        measure_step("open", partial(ro.from_zarr, f"{archive_url}/t"), not is_external)
        write = partial(write_chunks, url, (1, row_count := -(-tile_count // ROW_LENGTH), ROW_LENGTH))
        if is_fabricated:
            fabricate = partial(fabricate_uploads, url=url, row_count=row_count)
            stack.enter_context(patch.object(ZarrTransaction, "_run_tasks", fabricate))
        for label in ["create"] if is_fabricated else ["create", "replace"]:
            measure_step(label, write, not is_external)
        if (count := len(file_system.find(f"{url}/t/c"))) != row_count * ROW_LENGTH:
            raise click.ClickException(f"{url} has {count} chunks, expected {row_count * ROW_LENGTH}")


if __name__ == "__main__":
    main()
