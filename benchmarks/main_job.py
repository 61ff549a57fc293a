"""T1 and T2: wall time of the main job through the final commit, beside Dask, frisky and NumPy.

By default only the fastest peer runs: frisky on T1, Dask on T2.
"""

import shutil
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext
from importlib import import_module
from itertools import product
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import click
import numpy as np

import reorder as ro
from benchmarks.harness import cluster, comparison
from benchmarks.harness.cluster_archive import generate_archive, verify_in_cluster
from benchmarks.harness.comparison import Run
from benchmarks.harness.dashboard_reader import poll_dashboard
from benchmarks.harness.report import print_line, write_report
from benchmarks.harness.stored_results import SERIES_NAME, start_verifier
from benchmarks.peers import start_peer
from benchmarks.peers.main_job import COMPRESSOR, GraphOptions, run_graph_job, run_numpy_job
from reorder.demo.archive import write_archive
from reorder.demo.generator import GeneratedArchive
from reorder.demo.job import run_job
from reorder.demo.runner import time_job
from reorder.demo.timing import StepTimer
from reorder.demo.xarray_job import run_xarray_job

SHAPE = (240, 721, 1440)
"""20 years of monthly maps at a quarter degree: 0.93 GiB."""
TILE_SHAPES = {"T1": (16, 28), "T2": (182, 184)}
"""2,392 tiles of 430 kB, and 32 tiles of 32 MB."""
DEFAULT_SYSTEMS = {"T1": ["reorder", "frisky"], "T2": ["reorder", "dask"]}
ARCHIVE_NAME = "archive.zarr"


def create_run_directory(directory: str) -> Path:
    """Return the output directory of a run. It replaces the previous one, which the parent has verified."""
    shutil.rmtree(Path(directory, "run"), ignore_errors=True)
    Path(directory, "run").mkdir()
    return Path(directory, "run")


@contextmanager
def serve_reorder(
    shape: Any,
    tile_shape: Any,
    seed: int,
    directory: str | None,
    address: str | None,
    node_count: int,
    **_: Any,
) -> Iterator[Callable[[str], Run]]:
    archive = GeneratedArchive(tuple(shape), seed)
    inputs = archive.make_inputs(tuple(tile_shape))
    with cluster.open_client(address, node_count) as client:
        stored_archive = None if directory else generate_archive(archive)

        def run_variant(variant: str) -> Run:
            output_directory = create_run_directory(directory) if directory else None
            client.sync()
            with (
                poll_dashboard(client.dashboard_link) if "dashboard" in variant else nullcontext({}) as record
            ):
                run = time_job(
                    client,
                    lambda: ro.from_zarr(Path(directory, ARCHIVE_NAME)) if directory else stored_archive,
                    inputs,
                    output_directory,
                    sync_steps=variant == "synced steps",
                    run_steps=run_xarray_job if "xarray" in variant else run_job,
                )
            record |= {"seconds": run.wall_seconds, "step_seconds": run.step_seconds}
            if output_directory:
                series = run.result.station_series, run.result.global_mean
                np.savez(output_directory / SERIES_NAME, *map(np.asarray, series))
            else:
                record["errors"] = verify_in_cluster(run.result, archive, inputs)
            del run
            client.sync()
            return record

        yield run_variant


@contextmanager
def serve_peer(
    system: str, shape: Any, tile_shape: Any, seed: int, directory: str, core_count: int, **_: Any
) -> Iterator[Callable[[str], Run]]:
    archive, archive_path = GeneratedArchive(tuple(shape), seed), Path(directory, ARCHIVE_NAME)
    inputs = archive.make_inputs(tuple(tile_shape))
    with nullcontext() if system == "numpy" else start_peer(system, core_count) as peer:

        def run_variant(variant: str) -> Run:
            output_directory, timer = create_run_directory(directory), StepTimer()
            da = peer and import_module(variant.split()[-1])
            start = time.perf_counter()
            if peer:
                arguments = peer, da, variant, archive_path, inputs, archive.singular_cell
                options = GraphOptions(
                    rechunk_method="p2p" if "p2p" in variant else None,
                    compressor=COMPRESSOR if "compressed" in variant else None,
                )
                series = run_graph_job(*arguments, output_directory, timer, options)[2:]
            else:
                series = run_numpy_job(archive_path, inputs, output_directory, timer)
            seconds = time.perf_counter() - start
            np.savez(output_directory / SERIES_NAME, *series)
            return {"seconds": seconds, "step_seconds": timer.step_seconds}

        yield run_variant


def print_dashboard_lag(runs: dict[str, list[Run]]) -> None:
    for name, group in runs.items():
        if "lag_seconds" in group[0]:
            print_line(
                f"{name}: at most {max(run['lag_seconds'] for run in group):.2f} s behind; "
                f"{sum(run['polls_without_node_metrics'] for run in group)} of "
                f"{sum(run['poll_count'] for run in group)} summaries had no node metrics"
            )


def print_step_table(runs: dict[str, list[Run]]) -> None:
    """Print the median step times of the variants that wait after each step."""
    for name, group in runs.items():
        if "pipelined" not in name and name not in ("reorder precise", "reorder dashboard"):
            steps = {
                step: np.median([run["step_seconds"][step] for run in group])
                for step in group[0]["step_seconds"]
            }
            print_line(f"{name}: " + ", ".join(f"{step} {seconds:.3f}" for step, seconds in steps.items()))


@click.command(help=__doc__)
@click.argument("target", type=click.Choice(list(TILE_SHAPES)))
@comparison.add_comparison_options(["reorder", "frisky", "dask", "numpy"], default=None)
@click.option("--shape", type=int, nargs=3, default=SHAPE, show_default=True, help="Months, rows, columns.")
@click.option(
    "--tile-shape", type=click.IntRange(min=1), nargs=2, help="Rows, columns.  [default: by TARGET]"
)
@click.option("--seed", type=click.IntRange(min=0), default=0, show_default=True)
@cluster.directory_option
@click.option(
    "--no-files",
    is_flag=True,
    help="For a cluster without a shared file system: generate the archive in the cluster before the timed "
    "part, and write nothing. Only reorder runs, and the time is not comparable with the full job.",
)
@click.option("--sync-steps", is_flag=True, help="Also run reorder with a commit after each step.")
@click.option("--dashboard", is_flag=True, help="Also run reorder while a process polls its dashboard.")
@click.option(
    "--formulation",
    "formulations",
    type=click.Choice(["blockwise", "expressions"]),
    multiple=True,
    default=["blockwise"],
    show_default=True,
    help="The peers' program: tuned by hand, or with the same array expressions as reorder's.",
)
@click.option(
    "--array-library",
    "array_libraries",
    type=click.Choice(["dask_array", "dask.array"]),
    multiple=True,
    default=["dask.array"],
    show_default=True,
    help="For Dask. frisky always uses dask_array.",
)
def main(
    target: str,
    tile_shape: tuple[int, int] | None,
    directory: str,
    no_files: bool,
    sync_steps: bool,
    dashboard: bool,
    formulations: tuple[str, ...],
    array_libraries: tuple[str, ...],
    output: Path | None,
    **parameters: Any,
) -> None:
    archive = GeneratedArchive(parameters["shape"], parameters["seed"])
    inputs = archive.make_inputs(tile_shape or TILE_SHAPES[target])
    variants = {"reorder": ["precise", *["synced steps"] * sync_steps], "numpy": ["one process"]}
    variants["reorder"] += ["dashboard"] * dashboard
    for system, libraries in (("frisky", ["dask_array"]), ("dask", array_libraries)):
        variants[system] = list(map(" ".join, product(("precise", "pipelined"), formulations, libraries)))
    parameters["systems"] = parameters["systems"] or DEFAULT_SYSTEMS[target]
    parameters |= {"tile_shape": inputs.tile_shape, "directory": None}
    scope = "without files: archive generated in the cluster, nothing written" if no_files else "full job"
    print_line(f"{target}, {scope}: shape {inputs.shape}, {inputs.tile_count:,} tiles of {inputs.tile_shape}")
    if no_files:
        runs = comparison.compare_systems("main_job", variants, parameters | {"systems": ["reorder"]})
    else:
        with (
            TemporaryDirectory(prefix="main-job-", dir=directory) as parameters["directory"],
            start_verifier(archive, inputs, Path(parameters["directory"])) as verify_directory,
        ):
            write_archive(archive, Path(parameters["directory"], ARCHIVE_NAME))
            runs = comparison.compare_systems(
                "main_job",
                variants,
                parameters,
                lambda run: run | {"errors": verify_directory(Path(parameters["directory"], "run"))},
            )

    seconds = comparison.summarize_runs(runs)
    print_step_table(runs)
    print_dashboard_lag(runs)
    comparison.print_throughput(seconds, inputs.logical_task_count)
    groups = {
        "the best precise peer": " precise",
        "the best pipelined peer": " pipelined",
        "the best precise peer with the same expressions": " precise expressions",
        "the best pipelined peer with the same expressions": " pipelined expressions",
        "NumPy": "^numpy",
    }
    results = {
        "scope": scope,
        "tile_count": inputs.tile_count,
        "logical_task_count": inputs.logical_task_count,
        "seconds": seconds,
        "speedups": comparison.compute_speedups(seconds, "reorder precise", groups),
        "runs": runs,
    }
    write_report(f"main_job {target}", results, output)


if __name__ == "__main__":
    main()
