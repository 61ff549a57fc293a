"""Reads and writes of each kind of file, through the array and xarray interfaces, beside Dask.

Each run opens its input, and each result is compared with NumPy. Both systems need the `dev` extra. On a
disk, only reorder waits for fsync.
"""

import time
import warnings
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from importlib import import_module
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import click
import icechunk
import numpy as np
import xarray as xr
import zarr

import reorder as ro
from benchmarks.harness import cluster, comparison
from benchmarks.harness.comparison import Run
from benchmarks.harness.report import write_report
from benchmarks.harness.s3_server import BUCKET_URL, latency_option, minio_option, start_s3_server
from benchmarks.peers import start_peer
from benchmarks.xarray_analyses import print_speedups
from benchmarks.xarray_workloads import make_field

SHAPES = {"small": (120, 45, 90), "large": (720, 180, 360)}
"""2 MB and 187 MB."""
STEPS_PER_CHUNK = 15
STEPS_PER_FILE = 5
ZLIB_ENCODING = {"zlib": True, "complevel": 4}

FEATURES = [
    *[
        f"{store}/{interface}/{operation}"
        for store in ("directory", "s3", "icechunk")
        for interface, operations in (("array", ["read", "write"]), ("xarray", ["read", "write", "append"]))
        for operation in operations
    ],
    "directory/xarray/rechunk",
    *[f"netcdf/xarray/{name}" for name in ("read", "read-many", "write", "write-zlib")],
]


def open_repository(path: Path) -> Any:
    return icechunk.Repository.open_or_create(icechunk.local_filesystem_storage(str(path)))


def create_inputs(directory: Path, size: str) -> None:
    directory.mkdir()
    dataset = make_field(SHAPES[size], "D", 285, 0).to_dataset(name="t")
    np.save(directory / "values.npy", dataset.t.values)
    chunk_shape = (STEPS_PER_CHUNK, *SHAPES[size][1:])
    session = open_repository(directory / "input.icechunk").writable_session("main")
    dataset.to_zarr(directory / "input.zarr", encoding={"t": {"chunks": chunk_shape}})
    dataset.to_zarr(session.store, encoding={"t": {"chunks": chunk_shape}}, consolidated=False)
    session.commit("input")
    dataset.to_netcdf(directory / "input.nc", encoding={"t": {**ZLIB_ENCODING, "chunksizes": chunk_shape}})
    for start in range(0, dataset.sizes["time"], STEPS_PER_FILE):
        part = dataset.isel(time=slice(start, start + STEPS_PER_FILE))
        part.to_netcdf(directory / f"part-{start:04}.nc", encoding={"t": ZLIB_ENCODING})


class FeatureRunner:
    """library is reorder or dask.array."""

    def __init__(self, library: Any, directory: str, file_system: Any) -> None:
        self._library = library
        self._directory = Path(directory)
        self._file_system = file_system
        self._repository: Any = None
        self._session: Any = None

    def run_variant(self, variant: str) -> Run:
        size, feature = variant.split()
        kind, interface, operation = feature.split("/")
        values = np.load(self._directory / size / "values.npy")
        with TemporaryDirectory(dir=self._directory) as output_directory:
            source, target = self._locate_stores(kind, self._directory / size, Path(output_directory))
            if operation == "append":
                self._write_dataset(self._open_dataset(source, "read"), target, "write")
                target = self._commit_store(target)
            start = time.perf_counter()
            result = (self._use_array if interface == "array" else self._use_dataset)(
                source, target, operation
            )
            target = self._commit_store(target) if result is None else target
            seconds = time.perf_counter() - start
            if result is not None:
                np.testing.assert_allclose(result, values.mean(axis=0, dtype=float), 1e-5)
            else:
                expected = np.concatenate([values, values - 273]) if operation == "append" else values - 273
                np.testing.assert_array_equal(self._load_output(target, interface), expected)
        if kind == "s3" and result is None:
            self._file_system.rm(target, recursive=True)
        return {"seconds": seconds}

    def _locate_stores(self, kind: str, directory: Path, output_directory: Path) -> tuple[Any, Any]:
        if kind == "icechunk":
            source = open_repository(directory / "input.icechunk").readonly_session("main").store
            self._repository = open_repository(output_directory)
            return source, self._begin_session()
        if kind == "s3":
            return f"{BUCKET_URL}/{directory.name}.zarr", f"{BUCKET_URL}/{output_directory.name}.zarr"
        suffix = "nc" if kind == "netcdf" else "zarr"
        return f"{directory}/input.{suffix}", f"{output_directory}/output.{suffix}"

    def _begin_session(self) -> Any:
        self._session = self._repository.writable_session("main")
        return self._session.store

    def _commit_store(self, target: Any) -> Any:
        if isinstance(target, str):
            return target
        self._session.commit("output")
        return self._begin_session()

    def _use_array(self, source: Any, target: Any, operation: str) -> Any:
        array = self._library.from_zarr(source, component="t")
        if operation == "read":
            return array.mean(axis=0).compute()
        if self._library is ro or isinstance(target, str):
            self._library.to_zarr(array - 273, target)
        else:
            zarr.create_array(target, shape=array.shape, dtype=array.dtype, chunks=array.chunksize)
            self._commit_store(target)
            stored = zarr.open_array(self._session.fork().store)
            self._session.merge(
                import_module("icechunk.dask").store_dask(sources=[array - 273], targets=[stored])
            )
        return None

    def _open_dataset(self, source: Any, operation: str) -> xr.Dataset:
        if operation == "read-many":
            # With parallel=True, Dask's workers crash when two of their threads use the NetCDF library.
            return xr.open_mfdataset(source.replace("input.nc", "part-*.nc"), parallel=self._library is ro)
        if isinstance(source, str) and source.endswith(".nc"):
            return xr.open_dataset(source, chunks={})
        return xr.open_zarr(source, consolidated=isinstance(source, str))

    def _use_dataset(self, source: Any, target: Any, operation: str) -> Any:
        dataset = self._open_dataset(source, operation)
        if operation.startswith("read"):
            return dataset.t.mean("time", skipna=False).values
        if operation == "rechunk":
            dataset = dataset.chunk(time=-1, lat=15, lon=90)
        self._write_dataset(dataset - 273, target, operation)
        return None

    def _write_dataset(self, dataset: xr.Dataset, target: Any, operation: str) -> None:
        options: dict[str, Any] = {"append_dim": "time"} if operation == "append" else {}
        if isinstance(target, str) and target.endswith(".nc"):
            # With NetCDF's default chunks, Dask would compress each chunk once per tile that touches it.
            encoding = {**ZLIB_ENCODING, "chunksizes": dataset.t.data.chunksize}
            dataset.to_netcdf(target, encoding={"t": encoding if operation == "write-zlib" else {}})
        elif self._library is ro or isinstance(target, str):
            dataset.to_zarr(target, consolidated=isinstance(target, str), **options)
        else:
            import_module("icechunk.xarray").to_icechunk(dataset, self._session, **options)

    def _load_output(self, target: Any, interface: str) -> Any:
        if isinstance(target, str) and target.endswith(".nc"):
            return xr.load_dataarray(target).values
        return zarr.open_array(target, path="t" if interface == "xarray" else None, mode="r")[...]


@contextmanager
def serve_system(
    system: str,
    directory: str,
    sizes: list[str],
    latency_seconds: float,
    minio_path: str | None,
    node_count: int,
    core_count: int,
    **_: Any,
) -> Iterator[Callable[[str], Run]]:
    warnings.simplefilter("ignore")
    with ExitStack() as stack:
        file_system = stack.enter_context(start_s3_server(latency_seconds, minio_path))
        for size in sizes:
            file_system.put(f"{directory}/{size}/input.zarr", f"{BUCKET_URL}/{size}.zarr", recursive=True)
        if system == "reorder":
            stack.enter_context(cluster.open_client(None, node_count))
        else:
            peer = stack.enter_context(start_peer(system, core_count))
            stack.enter_context(xr.set_options(chunk_manager="dask"))
        library = ro if system == "reorder" else import_module("dask.array")
        runner = FeatureRunner(library, directory, file_system)

        def run_variant(variant: str) -> Run:
            run = runner.run_variant(variant)
            if system == "dask" and (worker_count := len(peer.client.nthreads())) != core_count:
                raise RuntimeError(f"variant={variant!r} left worker_count={worker_count} of {core_count}")
            return run

        yield run_variant


serve_reorder = serve_peer = serve_system


@click.command(help=__doc__)
@click.option("--size", "sizes", type=click.Choice(list(SHAPES)), multiple=True, default=list(SHAPES))
@click.option(
    "--feature", "prefixes", multiple=True, default=[""], help=f"A prefix of {', '.join(FEATURES)}."
)
@comparison.add_comparison_options(["reorder", "dask"], default="reorder,dask")
@latency_option
@minio_option
def main(prefixes: tuple[str, ...], output: Path | None, **parameters: Any) -> None:
    if parameters["address"]:
        raise click.UsageError("the nodes of --address cannot reach a server on the loopback interface")
    warnings.simplefilter("ignore")
    variants = [
        f"{size} {name}" for size in parameters["sizes"] for name in FEATURES if name.startswith(prefixes)
    ]
    with TemporaryDirectory(prefix="file-features-") as directory:
        for size in parameters["sizes"]:
            create_inputs(Path(directory, size), size)
        runs = comparison.compare_systems(
            "file_features", {"reorder": variants, "peer": variants}, parameters | {"directory": directory}
        )
    seconds = comparison.summarize_runs(runs)
    write_report("file_features", {"seconds": seconds, "speedups": print_speedups(seconds, variants)}, output)


if __name__ == "__main__":
    main()
