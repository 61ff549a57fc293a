"""B1: ordinary xarray analyses beside Dask with flox and frisky, from compressed files to a result.

Each run opens its files, and ends when its result is in the client or in a file. Every result is compared
with NumPy-backed xarray. Each node of reorder is a separate host with encrypted links, which needs root.
frisky runs with dask.array, and as frisky-expressions with the dask-array package. A peer's failed run
is reported and left out of the ratio. Only reorder has a memory limit in reduce_beyond_memory.

The peers need flox and SciPy. Leave out numbagg: flox would compile kernels in each worker during timed runs.
"""

import importlib
import itertools
import math
import os
import shutil
import statistics
import time
import warnings
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, nullcontext
from pathlib import Path
from tempfile import TemporaryDirectory, mkdtemp
from typing import Any

import click
import cloudpickle
import numpy as np
import psutil
import xarray as xr

import reorder as ro
from benchmarks import xarray_workloads
from benchmarks.harness import cluster, comparison, faults
from benchmarks.harness.comparison import Run
from benchmarks.harness.processes import get_process_tree
from benchmarks.harness.report import print_line, write_report
from benchmarks.harness.throttling import throttle_processes
from benchmarks.peers import start_peer
from benchmarks.xarray_workloads import (
    ANALYSES,
    HELD_OUT_ANALYSES,
    KNOWN_ANALYSES,
    LONG_STORE_BYTES,
    SIZES,
    Files,
    create_inputs,
)

# Otherwise each worker would import the module during the first run that happens to reach it.
cloudpickle.register_pickle_by_value(xarray_workloads)

TOLERANCE = 1e-3
PEERS = ("dask", "frisky", "frisky-expressions")


def run_analysis(directory: str, variant: str, system: str = "reorder", slow_pids: Sequence[int] = ()) -> Run:
    size, name = variant.split()
    output_directory = Path(mkdtemp(dir=directory))
    files = Files(
        Path(directory, size), output_directory / "result.zarr", system != "numpy", system != "dask"
    )
    with throttle_processes(slow_pids) if slow_pids and name.endswith("slow_node") else nullcontext():
        start = time.perf_counter()
        result = ANALYSES[name](files)
        result = result if isinstance(result, Path) else result.compute()
        seconds = time.perf_counter() - start
    summary = summarize_result(xr.load_dataarray(result) if isinstance(result, Path) else result)
    shutil.rmtree(output_directory)
    return {"seconds": seconds, "variant": variant, "summary": summary}


def summarize_result(result: xr.DataArray) -> list[float]:
    """Return the mean magnitude of all elements, and a regular sample of them."""
    values = result.transpose(*sorted(map(str, result.dims))).values
    sample = values[tuple(slice(None, None, max(1, length // 11)) for length in values.shape)]
    return [float(np.nanmean(np.abs(values), dtype=float)), *sample.ravel().tolist()]


@contextmanager
def serve_reorder(
    address: str | None, node_count: int, directory: str, **_: Any
) -> Iterator[Callable[[str], Run]]:
    def run_variant(variant: str) -> Run:
        size, name = variant.split()
        if local is None:
            return run_analysis(directory, variant)
        if name != "reduce_beyond_memory":
            slow_pids = [process.pid for process in get_process_tree(local.node_pids[-1])]
            return run_analysis(directory, variant, slow_pids=slow_pids)
        memory_limit = LONG_STORE_BYTES[size] // (4 * node_count)
        with (
            ro.LocalCluster(nodes=node_count, memory_limit=memory_limit, **host_options) as limited,
            ro.connect(limited.address),
        ):
            return run_analysis(directory, variant)

    warnings.simplefilter("ignore")
    host_options = {} if address else faults.prepare_separate_hosts(node_count)
    with cluster.open_cluster(address, node_count, **host_options) as (address, local), ro.connect(address):
        yield run_variant


def get_worker_pid(index: int) -> int:
    time.sleep(0.05)
    return os.getpid()


@contextmanager
def serve_peer(
    system: str, core_count: int, node_count: int, directory: str, **_: Any
) -> Iterator[Callable[[str], Run]]:
    import flox  # noqa: F401  # Without it, xarray would silently take its slow path.

    def run_variant(variant: str) -> Run:
        if system == "frisky-expressions" and variant.endswith("average_files"):
            return {"seconds": math.inf, "variant": variant, "error": "skipped, because it can hang"}
        try:
            if any(psutil.Process(pid).status() == psutil.STATUS_ZOMBIE for pid in worker_pids):
                raise RuntimeError("a worker has died, so this run would have fewer cores")
            return run_analysis(directory, variant, system, worker_pids[: core_count // node_count])
        except Exception as error:
            return {"seconds": math.inf, "variant": variant, "error": repr(error)[:200]}

    warnings.simplefilter("ignore")
    if system == "frisky-expressions":
        importlib.import_module("dask_array.xarray").register()
    with start_peer(system.partition("-")[0], core_count) as peer, xr.set_options(chunk_manager="dask"):
        worker_pids = sorted(set(peer.gather(peer.map(get_worker_pid, list(range(8 * core_count))))))
        yield run_variant


def find_error(run: Run, expected: list[float]) -> str | None:
    """Return why run has no correct result."""
    if "error" in run:
        return str(run["error"])
    actual, tolerance = run["summary"], TOLERANCE * expected[0]
    if len(actual) == len(expected) and np.allclose(actual, expected, TOLERANCE, tolerance, equal_nan=True):
        return None
    return "the result differs from NumPy's"


def prepare_inputs(input_directory: Path, size: str) -> Path:
    """Return the directory of the inputs of size, which exists only once they are complete."""
    if not (path := input_directory / size).exists():
        input_directory.mkdir(parents=True, exist_ok=True)
        create_inputs(partial_path := Path(mkdtemp(dir=input_directory)), size)
        partial_path.rename(path)
    return path


def print_speedups(seconds: dict[str, dict[str, float]], variants: list[str]) -> dict[str, float]:
    """Print the median and range of each system, and return the speedup over the best peer."""
    speedups = {}
    for variant in variants:
        summaries = {
            system: seconds[key]
            for system in ("reorder", *PEERS)
            if (key := f"{system} {variant}") in seconds
        }
        columns = [
            f"{system} {item['p50']:6.3f} s ({item['min']:.2f} to {item['max']:.2f})"
            for system, item in summaries.items()
        ]
        if (own := summaries.pop("reorder", None)) and summaries:
            speedups[variant] = min(item["p50"] for item in summaries.values()) / own["p50"]
            columns.append(f"{speedups[variant]:5.2f}x")
        print_line(f"{variant:<36}{'  '.join(columns)}")
    for size, (label, names) in itertools.product(
        SIZES, {"known": KNOWN_ANALYSES, "held-out": HELD_OUT_ANALYSES}.items()
    ):
        if ratios := [speedups[key] for name in names if (key := f"{size} {name}") in speedups]:
            print_line(
                f"{size}, {len(ratios)} {label}: "
                f"geometric mean {statistics.geometric_mean(ratios):.2f}x, worst {min(ratios):.2f}x"
            )
    return speedups


@click.command(help=__doc__, context_settings={"default_map": {"node_count": 3, "core_count": 6}})
@click.option("--size", "sizes", type=click.Choice(list(SIZES)), multiple=True, default=list(SIZES))
@click.option("--analysis", "names", type=click.Choice(list(ANALYSES)), multiple=True, default=list(ANALYSES))
@click.option(
    "--input-directory",
    type=click.Path(file_okay=False, resolve_path=True, path_type=Path),
    help="Keeps the inputs, for later runs and for groups of analyses that run side by side after the first.",
)
@comparison.add_comparison_options(["reorder", *PEERS], default=",".join(["reorder", *PEERS]))
def main(
    sizes: list[str],
    names: list[str],
    input_directory: Path | None,
    output: Path | None,
    warmup_count: int,
    round_count: int,
    **parameters: Any,
) -> None:
    warnings.simplefilter("ignore")
    variants = [f"{size} {name}" for size in sizes for name in names]
    with TemporaryDirectory() as directory:
        for size in sizes:
            Path(directory, size).symlink_to(
                prepare_inputs(input_directory or Path(directory, "inputs"), size)
            )
        expected = {variant: run_analysis(directory, variant, "numpy")["summary"] for variant in variants}

        def verify_run(run: Run) -> Run:
            """Print an error at once, so that the output of an interrupted series can be used."""
            if not (error := find_error(run, expected[run["variant"]])):
                return run
            print_line(f"  failed: {error}")
            return run | {"error": error}

        # The warm-up runs are verified and reported too.
        parameters |= {"directory": directory, "warmup_count": 0, "round_count": warmup_count + round_count}
        runs = comparison.compare_systems(
            "xarray_analyses", {"reorder": variants, "peer": variants}, parameters, verify_run
        )
    errors: dict[str, str] = {}
    timed_runs: dict[str, list[Run]] = {}
    for name, group in runs.items():
        for index, run in enumerate(group):
            if "error" in run:
                errors[name] = run["error"]
            elif index >= warmup_count:
                timed_runs.setdefault(name, []).append(run)
    for name, error in errors.items():
        print_line(f"{name} failed: {error}")
    if any(name.startswith("reorder") for name in errors):
        raise click.ClickException("reorder returned a wrong result")
    seconds = comparison.summarize_runs(timed_runs)
    results = {
        "seconds": seconds,
        "first_seconds": {name: group[0]["seconds"] for name, group in runs.items()},
        "errors": errors,
        "speedups": print_speedups(seconds, variants),
    }
    write_report("xarray_analyses", results, output)


if __name__ == "__main__":
    main()
