"""R4: the main job with one node killed, joining or drained at a random time in each of equal parts of it.

Undisturbed and disturbed runs alternate, and every result is verified. By default the nodes are local, each
with a host label of its own. With --address, this machine is one of the cluster's: pass the command of its
node as --node-command. The benchmark starts that node, kills it, and starts it again.
"""

import random
import shlex
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from math import inf, prod
from pathlib import Path
from statistics import median
from threading import Timer
from typing import Any, Protocol
from unittest.mock import patch

import click
import psutil

import reorder as ro
from benchmarks.harness import cluster
from benchmarks.harness.cluster_archive import generate_archive, verify_in_cluster
from benchmarks.harness.report import output_option, print_line, write_report
from benchmarks.machines import TARGETS, shape_option, target_argument
from reorder.demo.archive import write_archive
from reorder.demo.generator import GeneratedArchive
from reorder.demo.inputs import JobInputs
from reorder.demo.runner import time_job
from reorder.driver.core import reduced_versions, replay

COUNTERS = (
    "bytes_transferred",
    "bytes_replicated",
    "bytes_read",
    "tasks_committed",
    "tasks_recomputed",
    "recoveries",
    "replays_restricted",
    "replays_full",
)
TIMEOUT_SECONDS = 120
Run = dict[str, Any]


class TargetNode(Protocol):
    def start_node(self) -> None: ...

    def kill_node(self) -> None: ...

    def drain_node(self) -> None: ...


class LocalNode:
    """Each fault strikes the next node of a local cluster."""

    def __init__(self, local_cluster: ro.LocalCluster) -> None:
        self._cluster, self._index = local_cluster, -1

    def start_node(self) -> None:
        self._cluster.restart_node(self._index, wait=False)

    def kill_node(self) -> None:
        self._cluster.kill_node(self._select_next_node())

    def drain_node(self) -> None:
        self._cluster.drain_node(self._select_next_node())

    def _select_next_node(self) -> int:
        self._index = (self._index + 1) % self._cluster.node_count
        return self._index


class CommandNode:
    """The node of this machine, with its descendants."""

    def __init__(self, command: str) -> None:
        self._arguments = shlex.split(command)
        self._process: subprocess.Popen[bytes] | None = None

    def start_node(self) -> None:
        self._process = subprocess.Popen(self._arguments, stdout=subprocess.DEVNULL)

    def kill_node(self) -> None:
        if self._process is not None:
            for process in (parent := psutil.Process(self._process.pid), *parent.children(recursive=True)):
                with suppress(psutil.NoSuchProcess):
                    process.kill()
            self._process.wait()
            self._process = None

    def drain_node(self) -> None:
        if self._process is not None:
            self._process.terminate()
            self._process.wait()
            self._process = None


def wait_for_members(address: str, member_count: int) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while len((status := cluster.get_cluster_status(address)).members) != member_count or (
        status.repairing_shard_count
    ):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{len(status.members)} members instead of member_count={member_count}")
        time.sleep(0.1)


@contextmanager
def call_later(delay: float, function: Callable[[], None] | None) -> Iterator[None]:
    timer = Timer(delay, function or int)
    timer.start()
    try:
        yield
    finally:
        timer.join()


def run_job(
    client: ro.Client,
    open_archive: Callable[[], Any],
    archive: GeneratedArchive,
    inputs: JobInputs,
    inject_fault: Callable[[], None] | None = None,
    delay: float = 0.0,
) -> Run:
    client.sync()
    before = client.get_stats()
    with call_later(delay, inject_fault):
        run = time_job(client, open_archive, inputs, None)
        after = client.get_stats()
    record = {name: after[name] - before[name] for name in COUNTERS}
    record |= {"seconds": run.wall_seconds, "step_seconds": run.step_seconds, "delay": delay}
    record["errors"] = verify_in_cluster(run.result, archive, inputs)
    del run
    client.sync()
    return record


def print_run(name: str, run: Run) -> None:
    steps = " ".join(f"{step}={seconds:.2f}" for step, seconds in run["step_seconds"].items())
    print_line(
        f"  {name:<16}{run['seconds']:7.2f} s {run['bytes_transferred'] / 1e9:6.2f} GB "
        f"{run['tasks_recomputed']:8,} repeated, epochs={run['recoveries']} "
        f"restricted={run['replays_restricted']} full={run['replays_full']}  {steps}"
    )


def summarize_ratios(undisturbed: list[Run], disturbed: list[Run]) -> dict[str, dict[str, float]]:
    """A run that ended before its fault counts for nothing."""
    disturbed = [run for run in disturbed if run["recoveries"]]
    ratios = {
        name: [run[name] / max(1e-9, median(item[name] for item in undisturbed)) for run in disturbed]
        for name in ("seconds", "bytes_transferred")
    }
    ratios["tasks"] = [1 + run["tasks_recomputed"] / run["tasks_committed"] for run in disturbed]
    return {
        name: {"count": len(values), "median": median(values), "worst": max(values)}
        for name, values in ratios.items()
        if values
    }


@contextmanager
def record_reduced_bytes() -> Iterator[list[int]]:
    """Yield a list whose only item is the most memory that dead results of reductions took on a node."""
    peak, release_version = [0], reduced_versions.ReducedVersions.release_version

    def release_and_record(versions: reduced_versions.ReducedVersions, version: Any) -> None:
        release_version(versions, version)
        peak[0] = max(peak[0], versions.node_bytes)

    with patch.object(reduced_versions.ReducedVersions, "release_version", release_and_record):
        yield peak


@click.command(help=__doc__)
@target_argument
@click.option("--fault", type=click.Choice(["kill", "join", "drain"]), default="kill", show_default=True)
@click.option("--runs", "run_count", type=click.IntRange(min=1), default=10, show_default=True)
@click.option("--full-replay", is_flag=True, help="Turn the restricted replay off, for comparison.")
@click.option("--node-command", help="With --address: starts this machine's node in the foreground.")
@click.option(
    "--archive", "archive_path", type=click.Path(path_type=Path), help="See machines write-archive."
)
@click.option("--no-files", is_flag=True, help="Generate the archive in the cluster before the clock starts.")
@cluster.make_nodes_option(16)
@cluster.cores_option
@cluster.address_option
@shape_option
@output_option
def main(
    target: str,
    fault: str,
    run_count: int,
    full_replay: bool,
    node_command: str | None,
    archive_path: Path | None,
    no_files: bool,
    node_count: int,
    core_count: int,
    address: str | None,
    shape: tuple[int, ...] | None,
    output: Path | None,
) -> None:
    if bool(address) != bool(node_command) or (address and not (archive_path or no_files)):
        raise click.UsageError("--address needs --node-command, and --archive or --no-files")
    archive = GeneratedArchive(shape or TARGETS[target][0], 0)
    inputs = archive.make_inputs(TARGETS[target][1])
    print_line(f"{target}: shape {inputs.shape}, {inputs.tile_count:,} tiles of {inputs.tile_shape}")
    with ExitStack() as stack:
        if full_replay:
            stack.enter_context(patch.object(replay, "MIN_REPLAY_SECONDS", inf))
        if not (archive_path or no_files):
            archive_path = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))) / "archive"
            write_archive(archive, archive_path)
        address, local_cluster = stack.enter_context(
            cluster.open_cluster(address, node_count, hosts=node_count)
        )
        node: TargetNode = CommandNode(node_command) if node_command else LocalNode(local_cluster)
        if node_command:
            stack.callback(node.kill_node)
            node.start_node()
        wait_for_members(address, node_count)
        client = stack.enter_context(ro.connect(address))
        reduced_bytes = stack.enter_context(record_reduced_bytes())
        generated = generate_archive(archive) if no_files else None

        def run_once(*fault_arguments: Any) -> Run:
            open_archive = (lambda: generated) if no_files else partial(ro.from_zarr, archive_path)
            return run_job(client, open_archive, archive, inputs, *fault_arguments)

        undisturbed, disturbed = [], []
        for index in range(run_count):
            # The first run on a new node is slow, because its memory has no pages yet.
            print_run("warm-up", run_once())
            undisturbed.append(run_once())
            print_run("undisturbed", undisturbed[-1])
            if fault == "join":
                node.kill_node()
                wait_for_members(address, node_count - 1)
            delay = (index + random.random()) / run_count * median(run["seconds"] for run in undisturbed)
            inject_fault = {"kill": node.kill_node, "join": node.start_node, "drain": node.drain_node}[fault]
            disturbed.append(run_once(inject_fault, delay))
            print_run(f"{fault} at {delay:.2f} s", disturbed[-1])
            if fault != "join":
                wait_for_members(address, node_count - 1)
                node.start_node()
            wait_for_members(address, node_count)
    ratios = summarize_ratios(undisturbed, disturbed)
    for name, ratio in ratios.items():
        print_line(f"{name}: median {ratio['median']:.2f}x, worst {ratio['worst']:.2f}x of {ratio['count']}")
    kept_fraction = reduced_bytes[0] * node_count / (4 * prod(inputs.shape))
    print_line(f"kept reductions: {reduced_bytes[0] / 1e6:.1f} MB per node, {kept_fraction:.1%} of the data")
    results = {
        "ratios": ratios,
        "kept_fraction": kept_fraction,
        "undisturbed": undisturbed,
        "disturbed": disturbed,
    }
    write_report(f"job_recovery {target}", results, output)


if __name__ == "__main__":
    main()
