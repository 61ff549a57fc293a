"""Target T9: the peak memory of a node with its executors during built-in operations.

The input is larger than the memory of the cluster. Each operation runs on a new cluster, and must either stay
within memory_limit or be refused before it launches.
"""

import time
from collections.abc import Callable
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import click
import numpy as np
import zarr

import reorder as ro
from benchmarks.harness.processes import MemorySampler
from benchmarks.harness.report import output_option, print_line, write_report

NODE_COUNT = 2
GRID_SHAPES = {"large": (2880, 5760), "small": (360, 720)}
"""One time step is a tile of 66 MB or of 1 MB."""
DATA_TO_MEMORY_RATIO = 1.25


def scatter_points(array: Any) -> Any:
    indices = np.random.default_rng(0).integers(array.shape, size=(5000, 3))
    array[tuple(indices.T)] = 0
    return array


OPERATIONS: dict[str, Callable[[Any], Any]] = {
    "elementwise": lambda x: np.where(x > 0.5, np.sqrt(x * x + 1), x - 1),
    "widen": lambda x: x[: len(x) // 2].astype("f8"),
    "mean": lambda x: x.mean(axis=0),
    "nanstd": lambda x: np.nanstd(x, axis=0),
    "argmax": lambda x: x.argmax(axis=0),
    "rechunk": lambda x: x.rechunk((-1, 180, 180)),
    "transpose": lambda x: x.T.copy().rechunk("auto"),
    "reshape": lambda x: x.reshape(len(x), -1).T.reshape(-1) + 1,
    "concatenate": lambda x: np.concatenate([x[::2], x[1::2]], axis=0),
    "pad": lambda x: np.pad(x, 1, "edge"),
    "cumsum": lambda x: x.cumsum(axis=0),
    "gradient": lambda x: np.gradient(x, axis=0),
    "window": lambda x: np.lib.stride_tricks.sliding_window_view(x, 5, 0).mean(axis=-1),
    "sort": lambda x: np.sort(x, axis=0),
    "sort-flat": lambda x: np.sort(x[: len(x) // 2], axis=None),
    "median": lambda x: np.median(x, axis=0),
    "quantile-flat": lambda x: np.quantile(x, [0.1, 0.9]),
    "unique": lambda x: np.unique((x[: len(x) // 2] * 100).astype("i4")),
    "isin-table": lambda x: np.isin(x[0, 0], x),
    "isin-keys": lambda x: np.isin(x, x[0, 0]),
    "histogram": lambda x: np.histogram(x, 100, (0, 1))[0],
    "mask": lambda x: x[x > 0.5],
    "nonzero": lambda x: np.nonzero(x > 0.9)[0],
    "take": lambda x: x[:, :, np.random.default_rng(0).permutation(x.shape[2])],
    "stations": lambda x: x[:, *np.random.default_rng(0).integers(x.shape[1:], size=(1000, 2)).T],
    "scatter": scatter_points,
    "gram": lambda x: x.reshape(len(x), -1) @ x.reshape(len(x), -1).T,
    "regression": lambda x: np.tensordot(np.ones((2, len(x)), "f4"), x, 1),
    "fft": lambda x: np.fft.rfft(x, axis=0),
    "fft2": lambda x: np.fft.rfft2(x),
    "svd": lambda x: np.linalg.svd(x.reshape(len(x), -1).T, full_matrices=False)[1],
    "topk": lambda x: ro.topk(x, 2, axis=0),
    "coarsen": lambda x: ro.coarsen(np.mean, x, {1: 4, 2: 4}),
    "random": lambda x: ro.random.default_rng(0).normal(size=x[::2].shape, chunks=x.chunksize),
}


INPUTS: dict[str, Callable[[Any], Any]] = {
    "stored": lambda x: x.persist(),
    "file": lambda x: x,
    "cached": lambda x: x.map_blocks(np.sqrt, dtype=x.dtype),
}


def create_archive(path: Path, grid_shape: tuple[int, int], nbytes: float) -> None:
    shape = (int(nbytes // (4 * grid_shape[0] * grid_shape[1])), *grid_shape)
    array = zarr.create_array(path, shape=shape, chunks=(1, *grid_shape), dtype="f4", compressors=None)
    generator = np.random.default_rng(0)
    for index in range(shape[0]):
        array[index] = generator.random(grid_shape, "f4")


def measure_operation(name: str, path: Path, kind: str, **cluster_options: Any) -> dict[str, Any]:
    if kind == "cached":  # The input then fits without a backup, but not with one.
        cluster_options["disk_limit"] = int(1.25 * cluster_options["memory_limit"])
    with (
        ro.LocalCluster(nodes=NODE_COUNT, **cluster_options) as cluster,
        ro.connect(cluster.address) as client,
    ):
        array = INPUTS[kind](ro.from_zarr(path))
        client.sync()
        with MemorySampler(cluster.node_pids) as sampler:
            start, error_name = time.perf_counter(), None
            try:
                result = OPERATIONS[name](array).persist()
                client.sync()
                del result
            except MemoryError as error:
                error_name = type(error).__name__
    return {"peak_bytes": sampler.peak_bytes, "seconds": time.perf_counter() - start, "error": error_name}


@click.command(help=__doc__)
@click.option(
    "--operation", "names", type=click.Choice(list(OPERATIONS)), multiple=True, default=list(OPERATIONS)
)
@click.option(
    "--layout", "layouts", type=click.Choice(list(GRID_SHAPES)), multiple=True, default=list(GRID_SHAPES)
)
@click.option("--input", "inputs", type=click.Choice(list(INPUTS)), multiple=True, default=["stored"])
@click.option("--memory-mib", default=512, show_default=True, help="memory_limit of each node.")
@click.option("--executors", "executor_count", default=1, show_default=True, help="Per node.")
@click.option(
    "--hosts", "host_count", default=1, show_default=True, help="With 2, blocks pass transfer processes."
)
@output_option
def main(
    names: list[str],
    layouts: list[str],
    inputs: list[str],
    memory_mib: int,
    executor_count: int,
    host_count: int,
    output: Path | None,
) -> None:
    limit, results = memory_mib << 20, {}
    options = {"memory_limit": limit, "executors_per_node": executor_count, "hosts": host_count}
    for layout in layouts:
        with TemporaryDirectory() as directory:
            create_archive(Path(directory), GRID_SHAPES[layout], DATA_TO_MEMORY_RATIO * NODE_COUNT * limit)
            for kind in inputs:
                for name in names:
                    run = measure_operation(name, Path(directory), kind, **options)
                    results[variant := f"{layout} {kind} {name}"] = run
                    print_line(
                        f"{variant:<28}{run['peak_bytes'] / limit:7.1%} of memory_limit"
                        f"{run['seconds']:7.1f} s  {run['error'] or ''}"
                    )
    write_report("operation_memory", results, output)


if __name__ == "__main__":
    main()
