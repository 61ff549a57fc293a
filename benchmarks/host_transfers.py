"""Replication, a shuffle, a gather and an upload between two hosts, beside plain TCP on the same cores.

The hosts are disjoint cores of this machine. Rates are GB/s of array bytes that cross between them, in both
directions together. CPU time is that of all processes, so the shuffle's includes the tasks that assemble and
hash its result. Needs root.
"""

import os
import socket
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import click
import numpy as np
import psutil

import reorder as ro
from benchmarks.harness import faults, hosts
from benchmarks.harness.cluster import get_cpu_seconds, parse_integers
from benchmarks.harness.processes import get_process_tree
from benchmarks.harness.report import check_equal, output_option, print_line, write_report

COLUMN_COUNT = 1 << 15
TILE_LENGTH = 128
TILE_SHAPE = (TILE_LENGTH, COLUMN_COUNT)
DRIVER_BYTES = 256 << 20
Sample = dict[str, float]


def generate_tile(rows: np.ndarray) -> np.ndarray:
    """Return temperatures with noise in every bit of the mantissa."""
    noise = np.random.default_rng(int(rows[0, 0])).standard_normal((len(rows), COLUMN_COUNT), np.float32)
    return noise * 0.5 + np.linspace(258, 288, COLUMN_COUNT, dtype=np.float32)


def measure_call(function: Callable[[], Any], cluster: ro.LocalCluster, nbytes: int) -> tuple[Any, Sample]:
    def sum_cpu_seconds() -> float:
        return time.process_time() + sum(map(get_cpu_seconds, get_process_tree(cluster.launcher.pid)))

    start_cpu_seconds, start_bytes = sum_cpu_seconds(), psutil.net_io_counters().bytes_sent
    start = time.perf_counter()
    result = function()
    seconds = time.perf_counter() - start
    return result, {
        "gigabytes_per_second": nbytes / seconds / 1e9,
        "cpu_seconds_per_gigabyte": (sum_cpu_seconds() - start_cpu_seconds) / nbytes * 1e9,
        "wire_ratio": (psutil.net_io_counters().bytes_sent - start_bytes) / nbytes,
    }


def wait_for_array(array: ro.Array) -> ro.Array:
    np.asarray(array[0, 0])
    return array


def measure_cluster(core_count: int, nbytes: int, round_count: int, replicas: int) -> dict[str, list[Sample]]:
    """With two copies every input is local on two hosts, so the shuffle is measured with one."""
    samples: dict[str, list[Sample]] = {}
    row_count = nbytes // (4 * COLUMN_COUNT)
    with (
        hosts.start_hosts(2, core_count, replicas=replicas) as cluster,
        ro.connect(cluster.address, commit_interval=1000, max_gather_bytes=nbytes) as client,
    ):

        def record_call(name: str, function: Callable[[], Any], byte_count: int) -> Any:
            result, sample = measure_call(function, cluster, byte_count)
            samples.setdefault(name, []).append(sample)
            return result

        for round_index in range(round_count):
            first_row = round_index * row_count
            rows = ro.asarray(np.arange(first_row, first_row + row_count)[:, None], chunks=(TILE_LENGTH, 1))
            array = wait_for_array(ro.map_blocks(generate_tile, rows, dtype=np.float32, chunks=TILE_SHAPE))
            if replicas == 2:
                record_call("replication", client.sync, nbytes)
                part = array[: min(nbytes, DRIVER_BYTES) // (4 * COLUMN_COUNT)]
                values = record_call("gather", partial(np.asarray, part), part.nbytes)
                array = record_call(
                    "upload",
                    lambda values=values: wait_for_array(ro.asarray(values, chunks=TILE_SHAPE)),
                    part.nbytes,
                )
                del part
            else:
                array = record_call(
                    "shuffle",
                    lambda array=array: wait_for_array(array.rechunk((-1, TILE_LENGTH)).persist()),
                    nbytes // 2,
                )
            check_equal(
                array[:TILE_LENGTH], generate_tile(np.full((TILE_LENGTH, 1), first_row)), "the first tile"
            )
            del array, rows
            client.sync()
    return samples


def run_tcp_end(
    connection: socket.socket, cores: list[int], nbytes: int, is_sender: bool, start: float
) -> Any:
    os.sched_setaffinity(0, cores)
    memory = np.ones(nbytes, np.uint8).data
    time.sleep(max(0, start - time.monotonic()))
    start_cpu_seconds = time.process_time()
    if is_sender:
        connection.sendall(memory)
    elif connection.recv_into(memory, nbytes, socket.MSG_WAITALL) != nbytes:
        raise ConnectionError(f"fewer than nbytes={nbytes} arrived")
    return time.monotonic() - start, time.process_time() - start_cpu_seconds


def measure_plain_tcp(core_count: int, nbytes: int) -> Sample:
    """Each core sends one stream and receives one, between buffers whose pages exist."""
    stream_count, start, futures = 2 * core_count, time.monotonic() + 2, []
    with (
        socket.create_server((faults.PRIVATE_HOST, 0)) as listener,
        ProcessPoolExecutor(2 * stream_count) as pool,
    ):
        for stream in range(stream_count):
            for side, end in enumerate(
                (socket.create_connection(listener.getsockname()), listener.accept()[0])
            ):
                cores = hosts.get_host_cores(side, core_count)
                futures.append(
                    pool.submit(run_tcp_end, end, cores, nbytes // stream_count, side == stream % 2, start)
                )
        seconds, cpu_seconds = zip(*[future.result() for future in futures], strict=True)
    return {
        "gigabytes_per_second": nbytes / max(seconds) / 1e9,
        "cpu_seconds_per_gigabyte": sum(cpu_seconds) / nbytes * 1e9,
        "wire_ratio": 1,
    }


@click.command(help=__doc__)
@click.option(
    "--cores", "core_counts", default="1,4,16", show_default=True, callback=parse_integers, help="Per host."
)
@click.option("--mebibytes-per-core", type=click.IntRange(min=32), default=256, show_default=True)
@click.option(
    "--rounds",
    "round_count",
    type=click.IntRange(min=1),
    default=3,
    show_default=True,
    help="After the first.",
)
@click.option("--megabytes-per-second", type=click.IntRange(min=1), help="Limit of both directions together.")
@output_option
def main(
    core_counts: list[int],
    mebibytes_per_core: int,
    round_count: int,
    megabytes_per_second: int | None,
    output: Path | None,
) -> None:
    if 2 * max(core_counts) > len(os.sched_getaffinity(0)):
        raise click.UsageError(f"two hosts of --cores={max(core_counts)} do not fit on this machine")
    faults.enter_private_network()
    if megabytes_per_second:
        hosts.limit_link_rate(megabytes_per_second)
    results = {}
    for core_count in core_counts:
        nbytes = core_count * mebibytes_per_core << 20
        samples = {"plain TCP": [measure_plain_tcp(core_count, nbytes) for _ in range(round_count + 1)]}
        for replicas in (2, 1):
            samples |= measure_cluster(core_count, nbytes, round_count + 1, replicas)
        results |= {f"{core_count} cores, {name}": group for name, group in samples.items()}
    write_report("host_transfers", results, output)
    print_line(f"{'':23}GB/s (range)       CPU-s/GB  wire  first: GB/s, CPU-s/GB")
    for name, (first, *others) in results.items():
        rates, costs, ratios = np.array([list(sample.values()) for sample in others]).T
        print_line(
            f"{name:22}{np.median(rates):5.2f} ({min(rates):5.2f} to {max(rates):5.2f})"
            f"{np.median(costs):6.2f}{np.median(ratios):6.2f}"
            f"{first['gigabytes_per_second']:7.2f}{first['cpu_seconds_per_gigabyte']:6.2f}"
        )


if __name__ == "__main__":
    main()
