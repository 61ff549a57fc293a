"""Ordinary xarray analyses beside Dask with flox and frisky, from compressed files to a result.

Each run opens its files, and ends when its result is in the client or in a file. Every result is compared
with NumPy-backed xarray. Each node of reorder counts as a separate host, so its data moves through sockets.

The peers need flox and SciPy. Leave out numbagg: flox would compile kernels in each worker during timed runs.
"""

import itertools
import math
import shutil
import statistics
import time
import warnings
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import click
import cloudpickle
import numpy as np
import xarray as xr

import reorder as ro
from benchmarks import xarray_workloads
from benchmarks.harness import cluster, comparison
from benchmarks.harness.comparison import Run
from benchmarks.harness.report import print_line, write_report
from benchmarks.peers import start_peer
from benchmarks.xarray_workloads import (
    ANALYSES,
    HELD_OUT_ANALYSES,
    KNOWN_ANALYSES,
    SIZES,
    Files,
    create_inputs,
)

# Otherwise each worker would import the module during the first run that happens to reach it.
cloudpickle.register_pickle_by_value(xarray_workloads)

TOLERANCE = 1e-3
PEERS = ("dask", "frisky")
UNSUPPORTED = {("frisky", "write_netcdf")}
"""frisky cannot pickle the lock of the target."""

_output_numbers = itertools.count()


def run_analysis(directory: str, variant: str, is_chunked: bool) -> Run:
    size, name = variant.split()
    output_directory = Path(directory, f"output-{next(_output_numbers)}")
    output_directory.mkdir()
    start = time.perf_counter()
    result = ANALYSES[name](Files(Path(directory, size), output_directory / "result.zarr", is_chunked))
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
    warnings.simplefilter("ignore")
    with cluster.open_cluster(address, node_count, hosts=node_count) as (address, _), ro.connect(address):
        yield lambda variant: run_analysis(directory, variant, is_chunked=True)


@contextmanager
def serve_peer(system: str, core_count: int, directory: str, **_: Any) -> Iterator[Callable[[str], Run]]:
    import flox  # noqa: F401  # Without it, xarray would silently take its slow path.

    def run_variant(variant: str) -> Run:
        if (system, variant.split()[1]) in UNSUPPORTED:
            return {"seconds": math.inf}
        return run_analysis(directory, variant, is_chunked=True)

    warnings.simplefilter("ignore")
    with start_peer(system, core_count), xr.set_options(chunk_manager="dask"):
        yield run_variant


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
        print_line(f"{variant:<34}{'  '.join(columns)}")
    for size, (label, names) in itertools.product(
        SIZES, {"known": KNOWN_ANALYSES, "held-out": HELD_OUT_ANALYSES}.items()
    ):
        if ratios := [speedups[key] for name in names if (key := f"{size} {name}") in speedups]:
            print_line(
                f"{size}, {len(ratios)} {label}: "
                f"geometric mean {statistics.geometric_mean(ratios):.2f}x, worst {min(ratios):.2f}x"
            )
    return speedups


@click.command(help=__doc__)
@click.option("--size", "sizes", type=click.Choice(list(SIZES)), multiple=True, default=list(SIZES))
@click.option("--analysis", "names", type=click.Choice(list(ANALYSES)), multiple=True, default=list(ANALYSES))
@comparison.add_comparison_options(["reorder", *PEERS], default="reorder,dask,frisky")
def main(sizes: list[str], names: list[str], output: Path | None, **parameters: Any) -> None:
    warnings.simplefilter("ignore")
    variants = [f"{size} {name}" for size in sizes for name in names]
    with TemporaryDirectory() as directory:
        for size in sizes:
            create_inputs(Path(directory, size), size)
        expected = {
            variant: run_analysis(directory, variant, is_chunked=False)["summary"] for variant in variants
        }

        def verify_run(run: Run) -> Run:
            if "summary" not in run:
                return run
            reference = expected[run["variant"]]
            np.testing.assert_allclose(
                run.pop("summary"), reference, TOLERANCE, TOLERANCE * reference[0], err_msg=run["variant"]
            )
            return run

        runs = comparison.compare_systems(
            "xarray_analyses",
            {"reorder": variants, "peer": variants},
            parameters | {"directory": directory},
            verify_run,
        )
    seconds = comparison.summarize_runs(
        {name: group for name, group in runs.items() if "variant" in group[0]}
    )
    write_report(
        "xarray_analyses", {"seconds": seconds, "speedups": print_speedups(seconds, variants)}, output
    )


if __name__ == "__main__":
    main()
