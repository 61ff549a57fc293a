"""The main job on two hosts with a fast link, beside the same cores with shared memory, and beside Dask.

The hosts are halves of this machine. Their traffic is encrypted, and Dask's is not. Needs root.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import click
import numpy as np

from benchmarks import main_job
from benchmarks.harness import cluster, comparison, faults, hosts
from benchmarks.harness.comparison import Run
from benchmarks.harness.report import print_line, write_report
from benchmarks.harness.stored_results import start_verifier
from reorder.demo.archive import write_archive
from reorder.demo.generator import GeneratedArchive

HOST_COUNT = 2
VERSIONS = ("array", "xarray", "dashboard", "shared-memory")
DASK_VARIANTS = ("tasks", "tasks-compressed", "p2p", "p2p-compressed")
serve_peer = main_job.serve_peer


@contextmanager
def serve_reorder(**parameters: Any) -> Iterator[Callable[[str], Run]]:
    faults.enter_private_network()
    parameters["node_count"] = HOST_COUNT
    with (
        hosts.start_hosts(HOST_COUNT, parameters["core_count"] // HOST_COUNT) as separate,
        cluster.open_cluster(None, HOST_COUNT) as (shared_address, _),
    ):

        def run_variant(variant: str) -> Run:
            address = shared_address if variant == "shared-memory" else separate.address
            with main_job.serve_reorder(**parameters | {"address": address}) as run_job:
                return run_job(variant)

        yield run_variant


@click.command(help=__doc__)
@comparison.add_comparison_options(["reorder", "dask"], default="reorder,dask")
@click.option("--shape", type=int, nargs=3, default=(240, 1441, 2880), show_default=True)
@click.option("--tile-shape", type=click.IntRange(min=1), nargs=2, default=(181, 180), show_default=True)
@click.option("--seed", type=click.IntRange(min=0), default=0, show_default=True)
@click.option(
    "--version",
    "versions",
    type=click.Choice(VERSIONS),
    multiple=True,
    default=("array", "xarray", "shared-memory"),
    show_default=True,
    help="dashboard is the array version while a process polls the dashboard.",
)
@click.option(
    "--dask",
    "dask_variants",
    type=click.Choice(DASK_VARIANTS),
    multiple=True,
    default=DASK_VARIANTS[:2],
    show_default=True,
)
@cluster.directory_option
def main(
    directory: str,
    versions: tuple[str, ...],
    dask_variants: tuple[str, ...],
    output: Path | None,
    **parameters: Any,
) -> None:
    if parameters["address"] or parameters["core_count"] < HOST_COUNT:
        raise click.UsageError(f"this benchmark starts its own clusters, on at least {HOST_COUNT} --cores")
    archive = GeneratedArchive(parameters["shape"], parameters["seed"])
    inputs = archive.make_inputs(parameters["tile_shape"])
    variants = {
        "reorder": versions,
        "dask": [f"pipelined blockwise {name} dask.array" for name in dask_variants],
    }
    with (
        TemporaryDirectory(prefix="two-hosts-", dir=directory) as parameters["directory"],
        start_verifier(archive, inputs, Path(parameters["directory"])) as verify_directory,
    ):
        write_archive(archive, Path(parameters["directory"], main_job.ARCHIVE_NAME))
        runs = comparison.compare_systems(
            "two_hosts",
            variants,
            parameters,
            lambda run: run | {"errors": verify_directory(Path(parameters["directory"], "run"))},
        )
    seconds = comparison.summarize_runs(runs)
    speedups = {
        version: comparison.compute_speedups(seconds, f"reorder {version}", {"pipelined Dask": "^dask"})
        for version in versions
    }
    main_job.print_dashboard_lag(runs)
    write_report("two_hosts", {"seconds": seconds, "speedups": speedups, "runs": runs}, output)
    for name, group in runs.items():
        steps = {
            step: np.median([run["step_seconds"][step] for run in group]) for step in group[0]["step_seconds"]
        }
        summary = seconds[name]
        print_line(f"{name}: {summary['p50']:.2f} s ({summary['min']:.2f} to {summary['max']:.2f})")
        print_line("  " + ", ".join(f"{step} {value:.2f}" for step, value in steps.items()))


if __name__ == "__main__":
    main()
