"""The second copies that the main job makes on separate hosts while one of them has a slow link.

Requires root. Each large cut is listed. One copy of the data, for the final commit, is the minimum.
"""

import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from math import prod
from pathlib import Path
from typing import Any
from unittest.mock import patch

import click

import reorder as ro
from benchmarks.harness.report import print_line
from benchmarks.harness.routed_network import open_routed_cluster
from benchmarks.job_recovery import print_run, run_job
from reorder.demo.archive import write_archive
from reorder.demo.generator import GeneratedArchive
from reorder.driver.core.commit import Committer


@contextmanager
def print_large_cuts(min_bytes: int) -> Iterator[None]:
    begin_cut, start = Committer.begin_cut, time.monotonic()

    def print_and_begin_cut(committer: Committer, dispatcher: Any, urgency: Any, *arguments: Any) -> None:
        tables = committer._tables
        if tables.new_bytes >= min_bytes:
            print_line(
                f"  {time.monotonic() - start:5.1f} s: {urgency.name} cut copies "
                f"{tables.new_bytes / 1e9:.2f} GB and frees {tables.reclaimable_bytes / 1e9:.2f} GB"
            )
        begin_cut(committer, dispatcher, urgency, *arguments)

    with patch.object(Committer, "begin_cut", print_and_begin_cut):
        yield


@click.command(help=__doc__)
@click.option("--nodes", "node_count", type=click.IntRange(min=2), default=8, show_default=True)
@click.option("--shape", type=int, nargs=3, default=(1440, 361, 480), show_default=True)
@click.option("--memory", "memory_ratio", default=5.1, show_default=True, help="A multiple of the data.")
@click.option("--rate", default="3mbps", show_default=True, help="Of the slow link, in the units of tc.")
@click.option("--rounds", "round_count", type=click.IntRange(min=1), default=3, show_default=True)
def main(
    node_count: int, shape: tuple[int, int, int], memory_ratio: float, rate: str, round_count: int
) -> None:
    archive, data_bytes = GeneratedArchive(shape, 0), 4 * prod(shape)
    inputs = archive.make_inputs((32, 32))
    memory_limit = int(memory_ratio * data_bytes / node_count)
    with ExitStack() as stack:
        archive_path = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))) / "archive"
        write_archive(archive, archive_path)
        routed = stack.enter_context(open_routed_cluster(node_count, str(memory_limit)))
        routed.limit_rate(rate, 1)
        for _ in range(round_count):
            # A new client has not timed a cut yet.
            with ro.connect(routed.cluster.address) as client, print_large_cuts(data_bytes // 4):
                run = run_job(client, partial(ro.from_zarr, archive_path), archive, inputs)
            print_run(f"{run['bytes_replicated'] / data_bytes:.2f}x copied", run)


if __name__ == "__main__":
    main()
