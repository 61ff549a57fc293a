"""M1 to M3: the main job on separate machines, through the final commit, beside Dask.

Each machine reads its own copy of the archive, and nothing is written. Every result is verified.
"""

import os
import socket
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Any

import click
import numpy as np

import reorder as ro
from benchmarks.harness import comparison
from benchmarks.harness.cluster_archive import generate_archive, verify_in_cluster
from benchmarks.harness.comparison import Run
from benchmarks.harness.report import check_equal, output_option, print_line, write_report
from benchmarks.peers.main_job import run_graph_job
from reorder.demo.archive import write_archive
from reorder.demo.generator import GeneratedArchive
from reorder.demo.inputs import JobInputs
from reorder.demo.runner import time_job
from reorder.demo.timing import StepTimer

TARGETS = {
    "M1": ((240, 1441, 2880), (182, 184)),
    "M2": ((240, 1441, 2880), (32, 56)),
    "M3": ((240, 8161, 16320), (168, 168)),
}
"""(shape, tile shape): 4 GB in 128 and in 2,392 tiles, and 128 GB."""
ARCHIVE_TIME = 1_700_000_000
"""The modification time of every file, so that the copies are one source."""
ROUND_SECONDS = 3
BYTE_STATISTICS = ("bytes_replicated", "bytes_transferred", "bytes_read")

shape_option = click.option("--shape", type=int, nargs=3, help="Months, rows, columns.  [default: by TARGET]")
target_argument = click.argument("target", type=click.Choice(list(TARGETS)))


@click.group(help=__doc__)
def main() -> None:
    pass


@main.command("write-archive")
@target_argument
@click.argument("archive_path", type=click.Path(path_type=Path))
@shape_option
def write_local_archive(target: str, archive_path: Path, shape: tuple[int, ...] | None) -> None:
    """Write this machine's copy of the archive. Use the same path on all machines, the client's included.

    The path must be on a newly mounted tmpfs, so that the metadata of all copies has equal inode numbers.
    """
    write_archive(GeneratedArchive(shape or TARGETS[target][0], 0), archive_path)
    for path in (archive_path, *archive_path.rglob("*")):
        os.utime(path, (ARCHIVE_TIME, ARCHIVE_TIME))


@main.command("start-dask")
@click.argument("scheduler_address")
@click.argument("worker_options", nargs=-1)
@click.option("--host", required=True, help="This machine's address.")
@click.option("--workers", "worker_count", type=int, default=os.cpu_count(), help="0 starts the scheduler.")
def start_dask(scheduler_address: str, worker_options: list[str], host: str, worker_count: int) -> None:
    """Run Dask's processes of this machine, in their fastest configuration, until they are terminated.

    WORKER_OPTIONS, after `--`, go to `dask worker`.
    """
    from benchmarks.peers.dask_peer import SETTINGS, WORKER_OPTIONS

    shared = ["--host", host, "--no-dashboard"]
    commands = [["worker", scheduler_address, *shared, *WORKER_OPTIONS, *worker_options]] * worker_count
    commands = commands or [["scheduler", *shared, "--port", scheduler_address.rpartition(":")[2]]]
    environment = os.environ | SETTINGS | comparison.PEER_ENVIRONMENT | {"OPENBLAS_NUM_THREADS": "1"}
    if "--memory-limit" in worker_options:  # Memory that glibc keeps would count against the limit.
        environment.pop("MALLOC_MMAP_THRESHOLD_", None)
        environment["MALLOC_TRIM_THRESHOLD_"] = str(1 << 16)
    with ExitStack() as stack:
        for arguments in commands:
            stack.enter_context(subprocess.Popen([sys.executable, "-m", "dask", *arguments], env=environment))


def run_reorder(
    client: ro.Client,
    open_archive: Callable[[], Any],
    archive: GeneratedArchive,
    inputs: JobInputs,
    sync_steps: bool,
) -> Run:
    client.sync()
    before = client.get_stats()
    run = time_job(client, open_archive, inputs, None, sync_steps)
    after = client.get_stats()
    record = {name: after[name] - before[name] for name in BYTE_STATISTICS if name in after}
    record |= {"seconds": run.wall_seconds, "step_seconds": run.step_seconds}
    record |= {"bytes_stored": after["bytes_stored"] - before["bytes_stored"]}
    record["errors"] = verify_in_cluster(run.result, archive, inputs)
    del run
    client.sync()
    return record


def run_dask(
    peer: Any, variant: str, archive_path: Path, archive: GeneratedArchive, inputs: JobInputs
) -> Run:
    import dask.array as da

    timer, start = StepTimer(), time.perf_counter()
    result = run_graph_job(peer, da, variant, archive_path, inputs, archive.singular_cell, None, timer)
    record = {"seconds": time.perf_counter() - start, "step_seconds": timer.step_seconds}

    def map_blocks(*arguments: Any, dtype: Any, **options: Any) -> Any:
        return da.map_blocks(*arguments, meta=np.empty((0, 0, 0), dtype), **options).persist()

    return record | {"errors": verify_in_cluster(result, archive, inputs, map_blocks)}


@main.command("run")
@target_argument
@click.option("--address", required=True, help="The connection file of the running reorder cluster.")
@click.option(
    "--archive", "archive_path", type=click.Path(path_type=Path), help="Default: generated in memory."
)
@click.option("--dask-scheduler", help="The address of Dask's scheduler. Needs --archive.")
@click.option("--rounds", "round_count", type=click.IntRange(min=1), default=3, show_default=True)
@click.option("--sync-steps", is_flag=True, help="Commit after each step, to time the steps.")
@shape_option
@output_option
def run_comparison(
    target: str,
    address: str,
    archive_path: Path | None,
    dask_scheduler: str | None,
    round_count: int,
    sync_steps: bool,
    shape: tuple[int, ...] | None,
    output: Path | None,
) -> None:
    """Run the systems alternately. The first round is reported, but left out of the medians."""
    archive = GeneratedArchive(shape or TARGETS[target][0], 0)
    inputs = archive.make_inputs(TARGETS[target][1])
    print_line(f"{target}: shape {inputs.shape}, {inputs.tile_count:,} tiles of {inputs.tile_shape}")
    with ExitStack() as stack:
        client = stack.enter_context(ro.connect(address))
        generated = None if archive_path else generate_archive(archive)

        def open_archive() -> Any:
            return ro.from_zarr(archive_path) if archive_path else generated

        runners = {"reorder precise": partial(run_reorder, client, open_archive, archive, inputs, sync_steps)}
        if dask_scheduler:
            from benchmarks.peers.dask_peer import DaskPeer, distributed

            peer = DaskPeer(stack.enter_context(distributed.Client(dask_scheduler, timeout=120)))
            for variant in ("precise blockwise", "pipelined blockwise"):
                runners[f"dask {variant}"] = partial(run_dask, peer, variant, archive_path, archive, inputs)
        runs: dict[str, list[Run]] = {name: [] for name in runners}
        for round_index in range(1 + round_count):
            for name, run_once in runners.items():
                runs[name].append(run := run_once())
                counts = " ".join(f"{key}={value / 1e9:.2f}G" for key, value in run.items() if "bytes" in key)
                steps = " ".join(f"{step}={seconds:.2f}" for step, seconds in run["step_seconds"].items())
                print_line(f"  round {round_index} {name:<26}{run['seconds']:8.3f} s  {counts} {steps}")
    seconds = comparison.summarize_runs({name: group[1:] for name, group in runs.items()})
    comparison.print_throughput(seconds, inputs.logical_task_count)
    groups = {"precise Dask": " precise", "pipelined Dask": " pipelined"}
    speedups = comparison.compute_speedups(seconds, "reorder precise", groups)
    write_report(f"machines {target}", {"seconds": seconds, "speedups": speedups, "runs": runs}, output)


@main.command("plain-tcp")
@click.argument("hosts", nargs=-1, required=True)
@click.option(
    "--index", "own_index", type=click.IntRange(min=0), required=True, help="This machine in HOSTS."
)
@click.option("--port", type=click.IntRange(1, 65535), default=7300, show_default=True)
@click.option("--megabytes", type=click.IntRange(min=1), default=120, show_default=True, help="Per machine.")
@click.option("--peers", "peer_count", type=click.IntRange(min=1), help="[default: all others]")
@click.option("--rounds", "round_count", type=click.IntRange(min=1), default=4, show_default=True)
def time_plain_tcp(
    hosts: tuple[str, ...],
    own_index: int,
    port: int,
    megabytes: int,
    peer_count: int | None,
    round_count: int,
) -> None:
    """The network's roofline. Run it on all HOSTS at once; each prints the seconds of its rounds.

    Each machine receives equal shares from the next --peers. The rounds start at multiples of ROUND_SECONDS
    of the wall clock, and the slowest machine's time counts.
    """
    peer_count = peer_count or len(hosts) - 1
    data = bytes(megabytes * 10**6 // peer_count)

    def send_shares(connection: socket.socket) -> None:
        with connection:
            while connection.recv(1):
                connection.sendall(data)

    def receive_share(connection: socket.socket, buffer: bytearray) -> None:
        connection.sendall(b"x")
        if connection.recv_into(buffer, len(buffer), socket.MSG_WAITALL) != len(buffer):
            raise ConnectionError(f"{connection.getpeername()} sent fewer than {len(buffer)} bytes")

    with (
        socket.create_server(("", port), backlog=peer_count) as listener,
        ThreadPoolExecutor(2 * peer_count) as pool,
    ):
        time.sleep(ROUND_SECONDS)
        peers = [hosts[(own_index + offset + 1) % len(hosts)] for offset in range(peer_count)]
        connections = [socket.create_connection((host, port)) for host in peers]
        for _ in peers:
            pool.submit(send_shares, listener.accept()[0])
        buffers, seconds = [bytearray(data) for _ in peers], []
        for _ in range(round_count):
            time.sleep(-time.time() % ROUND_SECONDS)
            start = time.perf_counter()
            list(pool.map(receive_share, connections, buffers))
            seconds.append(time.perf_counter() - start)
        for connection in connections:
            connection.close()
    print_line(" ".join(f"{value:.2f}" for value in seconds))


@main.command("long-launch")
@click.option("--address", required=True, help="The connection file of the running reorder cluster.")
@click.option("--tiles", "tile_count", type=click.IntRange(min=1), default=228_000, show_default=True)
@click.option("--tile-seconds", type=click.FloatRange(min=0), default=0.25, show_default=True)
def time_long_launch(address: str, tile_count: int, tile_seconds: float) -> None:
    """R1: time one launch of tasks that sleep. Run it undisturbed, and again while you fail machines."""

    def increment_slowly(tile: Any) -> Any:
        time.sleep(tile_seconds)
        return tile + 1

    with ro.connect(address) as client:
        array = ro.arange(16.0 * tile_count, chunks=16)
        client.sync()
        start = time.perf_counter()
        result = ro.map_blocks(increment_slowly, array, dtype=float)
        client.sync()
        seconds = time.perf_counter() - start
        check_equal(result, np.arange(16.0 * tile_count) + 1, "result")
        counts = {key: value for key, value in client.get_stats().items() if key.startswith(("tasks", "rec"))}
        print_line(f"{seconds:.1f} s, {counts}")


if __name__ == "__main__":
    main()
