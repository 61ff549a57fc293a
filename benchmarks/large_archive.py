"""Target M5: analyses of a Zarr archive that is four times the cluster's memory plus disk, beside Dask.

Each run opens the archive anew, and ends with a gathered result or a written store. Results are compared at
sample cells with the same analysis on NumPy-backed xarray. Dask's workers have the memory limit of a node,
and spill to disk without a limit.
"""

import itertools
import shutil
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext
from importlib import import_module
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import click
import cloudpickle
import numpy as np
import xarray as xr
import zarr
from zarr.codecs import BloscCodec

import reorder as ro
from benchmarks.harness import cluster, comparison
from benchmarks.harness.comparison import Run
from benchmarks.harness.report import print_line, write_report
from benchmarks.peers import start_peer

cloudpickle.register_pickle_by_value(sys.modules[__name__])

LAYOUTS = {
    "large": ((2880, 5760), (1, 2880, 5760)),
    "small": ((720, 1440), (8, 180, 180)),
    "steps": ((720, 1440), (1, 720, 1440)),
    "series": ((720, 1440), (365, 60, 60)),
}
"""(grid shape, chunk shape): tiles of 66 MB, of 1 MB, of one time step of 4 MB, and of one year of 5 MB."""
DIMENSIONS = ("time", "lat", "lon")
ARCHIVE_RATIO = 4
DISK_LIMIT_BYTES = 64 << 20
SERIES_TILE_ELEMENTS = 1 << 21
SAMPLE = {"lat": [0, 5, 100, 359, 719], "lon": [0, 7, 170, 1000, 1439]}
STATIONS = {
    "lat": xr.DataArray([5, 100, 0], dims="station"),
    "lon": xr.DataArray([7, 170, 170], dims="station"),
}
BAD_CELL = {"time": 3, "lat": 359, "lon": 1000}
COUNTERS = ("bytes_read", "bytes_transferred", "bytes_gathered")


def generate_values(times: Any, rows: Any, columns: Any) -> np.ndarray:
    """Return temperatures with 8 bits of noise, on the outer product of the indices."""
    cells = np.add.outer(np.uint32(rows) * np.uint32(7919), np.uint32(columns))
    noise = (cells + np.uint32(times)[:, None, None] * np.uint32(104_729)) * np.uint32(2_654_435_761)
    noise = (noise ^ noise >> 15) * np.uint32(2_246_822_519) >> 24
    return np.float32(noise) / 16 + np.float32(280 + np.asarray(times)[:, None, None] % 12)


def create_archive(path: Path, layout: str, nbytes: int) -> None:
    grid_shape, chunks = LAYOUTS[layout]
    step_count = -(-nbytes // (4 * np.prod(grid_shape).item() * chunks[0])) * chunks[0]
    group = zarr.create_group(path)
    for name, length in zip(DIMENSIONS, (step_count, *grid_shape), strict=True):
        group.create_array(name, data=np.arange(length), dimension_names=[name])
    array = group.create_array(
        "t",
        shape=(step_count, *grid_shape),
        chunks=chunks,
        dtype="f4",
        fill_value=np.nan,
        compressors=BloscCodec(cname="lz4", shuffle="shuffle"),
        dimension_names=DIMENSIONS,
    )

    def write_steps(start: int) -> None:
        array[start : start + chunks[0]] = generate_values(
            np.arange(chunks[0]) + start, *map(np.arange, grid_shape)
        )

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(write_steps, range(0, step_count, chunks[0])))


def open_field(path: Path, **options: Any) -> xr.DataArray:
    return xr.open_zarr(path, consolidated=False, **options).t


def derive_vapor_pressure(field: xr.DataArray) -> xr.DataArray:
    celsius = field - 273.15
    return 6.112 * np.exp(17.67 * celsius / (celsius + 243.5))


def rechunk_to_series(field: xr.DataArray) -> xr.DataArray:
    side = int((SERIES_TILE_ELEMENTS / field.sizes["time"]) ** 0.5)
    return field.chunk(time=-1, lat=side, lon=side) if field.chunks else field


def write_field(field: xr.DataArray, output: Path | None, **options: Any) -> xr.DataArray | Path:
    if output is None:
        return field
    field.drop_encoding().to_dataset(name="t").to_zarr(output, consolidated=False, **options)
    return output


def patch_cell(field: xr.DataArray, _: Path | None) -> xr.DataArray:
    field.loc[BAD_CELL] = 0
    return field.min("time")


def compute_slopes(series: np.ndarray) -> np.ndarray:
    if np.isnan(series).any():
        raise np.linalg.LinAlgError("a series has a missing value")
    times = np.arange(series.shape[-1], dtype="f4") - (series.shape[-1] - 1) / 2
    return (series - series[..., :1]) @ (times / (times @ times))


def fit_cells(field: xr.DataArray, _: Path | None) -> xr.DataArray:
    """One cell makes the fit fail. It is repaired, and the fit runs again."""

    def fit_series() -> xr.DataArray:
        options = {"input_core_dims": [["time"]], "dask": "parallelized", "output_dtypes": ["f4"]}
        return xr.apply_ufunc(compute_slopes, series, **options).compute()

    series = rechunk_to_series(field)
    series.loc[BAD_CELL] = np.nan
    try:
        fit_series()
    except np.linalg.LinAlgError:
        series.loc[BAD_CELL] = 288
        return fit_series()
    raise AssertionError("the fit did not fail")


def append_step(field: xr.DataArray, output: Path | None) -> xr.DataArray:
    """output is a linked copy of the archive. It stays open while one derived step is appended."""
    field = field if output is None else open_field(output)
    step = (field.isel(time=[-1]) + 1).assign_coords(time=[field.sizes["time"]])
    write_field(step, output, append_dim="time")
    return (step if output is None else open_field(output)).isel(time=-1) - field.isel(time=0)


def reuse_expression(field: xr.DataArray, is_persisted: bool) -> xr.DataArray:
    """Use an expensive function of a part that fits in the cluster four times."""
    pressure = derive_vapor_pressure(field.isel(time=slice(field.sizes["time"] // 32)))
    pressure = pressure.persist() if is_persisted else pressure
    return sum(getattr(pressure, name)("time").compute() for name in ("mean", "min", "max", "sum"))


def add_dates(field: xr.DataArray) -> xr.DataArray:
    return field.assign_coords(time=xr.date_range("2001", periods=field.sizes["time"]))


def add_gaps(field: xr.DataArray) -> xr.DataArray:
    """Remove about one value in 32."""
    return field.where(abs(field - 293) > 0.25)


def interpolate_steps(field: xr.DataArray, method: Any) -> xr.DataArray:
    return field.interp(time=field.time.values[:-1] + 0.25, method=method).mean("time")


def average_spectrum(field: xr.DataArray, _: Path | None) -> xr.DataArray:
    series = rechunk_to_series(field)
    return series[0].copy(data=abs(np.fft.rfft(series.data, axis=0)[1:]).mean(axis=0))


def average_classes(field: xr.DataArray, _: Path | None) -> xr.DataArray:
    return field.copy(data=np.digitize(field.data, np.arange(282, 306, 4))).mean("time")


def compute_indicator(name: str, field: xr.DataArray, **options: Any) -> xr.DataArray:
    """Apply an indicator of xclim to a daily precipitation between 0 and 27 mm."""
    rain = add_dates(field - 280).assign_attrs(units="mm/d", standard_name="precipitation_flux")
    result = getattr(import_module("xclim").atmos, name)(rain, freq="YS", **options)
    return result if isinstance(result, xr.DataArray) else next(iter(result.values()))


def remove_trend(series: np.ndarray) -> np.ndarray:
    times = np.arange(series.shape[-1], dtype="f4") - np.float32((series.shape[-1] - 1) / 2)
    return series - ((series - series[..., :1]) @ (times / (times @ times)))[..., None] * times


def write_detrended(field: xr.DataArray, output: Path | None, is_deferred: bool) -> xr.DataArray | Path:
    options = {"input_core_dims": [["time"]], "output_core_dims": [["time"]], "output_dtypes": ["f4"]}
    with ro.deferred() if is_deferred and isinstance(field.data, ro.Array) else nullcontext():
        residuals = xr.apply_ufunc(remove_trend, rechunk_to_series(field), dask="parallelized", **options)
        return write_field(residuals.transpose(*DIMENSIONS), output)


def average_function(field: xr.DataArray, _: Path | None) -> xr.DataArray:
    return xr.apply_ufunc(derive_vapor_pressure, field, dask="parallelized", output_dtypes=["f4"]).mean(
        "time"
    )


ANALYSES: dict[str, Callable[[xr.DataArray, Path | None], xr.DataArray | Path]] = {
    "selection": lambda field, _: derive_vapor_pressure(field).isel(time=5),
    "stations": lambda field, _: derive_vapor_pressure(field).sel(STATIONS),
    "reduction": lambda field, _: derive_vapor_pressure(field).mean("time"),
    "anomaly": lambda field, _: ((field - field.mean("time")) ** 2).mean("time"),
    "patch": patch_cell,
    "fit": fit_cells,
    "convert": lambda field, output: write_field(field - 273.15, output),
    "rechunk": lambda field, output: write_field(rechunk_to_series(field), output),
    "append": append_step,
    "reuse": lambda field, _: reuse_expression(field, False),
    "reuse-persisted": lambda field, _: reuse_expression(field, True),
    "rolling": lambda field, _: field.rolling(time=5).sum().max("time"),
    "cumsum": lambda field, _: field.cumsum("time").mean("time"),
    "ffill": lambda field, _: add_gaps(field).ffill("time").mean("time"),
    "fill-both": lambda field, _: add_gaps(field).ffill("time").bfill("time").mean("time"),
    "interpolate-na": lambda field, _: rechunk_to_series(add_gaps(field)).interpolate_na("time").mean("time"),
    "interp-nearest": lambda field, _: interpolate_steps(field, "nearest"),
    "interp-cubic": lambda field, _: interpolate_steps(rechunk_to_series(field), "cubic"),
    "resample": lambda field, _: add_dates(field).resample(time="2D").mean().max("time"),
    "rfft": average_spectrum,
    "digitize": average_classes,
    "apply-ufunc": average_function,
    "map-blocks": lambda field, _: field.map_blocks(derive_vapor_pressure, template=field).mean("time"),
    "detrend": lambda field, output: write_detrended(field, output, False),
    "detrend-deferred": lambda field, output: write_detrended(field, output, True),
    "five-day-rain": lambda field, _: compute_indicator("max_n_day_precipitation_amount", field, window=5),
    "dry-spells": lambda field, _: compute_indicator("maximum_consecutive_dry_days", field, thresh="10 mm/d"),
}
NEEDS_EXTRAS = ("ffill", "fill-both", "five-day-rain", "dry-spells")
"""They run only if named. The first two need numbagg or bottleneck, and the others need xclim."""


def sample_result(result: xr.DataArray | Path) -> np.ndarray:
    field = open_field(result, chunks=None) if isinstance(result, Path) else result
    return (field.sel(SAMPLE) if "lat" in field.dims else field).values


def make_runner(
    directory: str, archive_directory: str, get_counters: Callable[[], dict[str, int]]
) -> Callable[[str], Run]:
    def run_variant(variant: str) -> Run:
        layout, name = variant.split()
        path, output = Path(archive_directory, layout), Path(directory, "output")
        if name == "append":
            shutil.copytree(path, output, copy_function=link_chunk)
        before, start = get_counters(), time.perf_counter()
        result = ANALYSES[name](open_field(path), output)
        result = result if isinstance(result, Path) else result.compute()
        seconds, after = time.perf_counter() - start, get_counters()
        times = np.arange(zarr.open_array(path / "t").shape[0])
        reference = xr.DataArray(
            generate_values(times, *SAMPLE.values()), {"time": times, **SAMPLE}, DIMENSIONS
        )
        np.testing.assert_allclose(
            sample_result(result), sample_result(ANALYSES[name](reference, None)), 1e-3, 1e-5
        )
        shutil.rmtree(output, ignore_errors=True)
        return {"seconds": seconds, **{key: after[key] - before[key] for key in after}}

    return run_variant


def link_chunk(source: str, target: str) -> None:
    """Hard links change the inode's time stamp, but each run opens the archive anew."""
    if "/t/c/" in source:
        Path(target).hardlink_to(source)
    else:
        shutil.copy(source, target)


@contextmanager
def serve_reorder(
    address: str | None,
    node_count: int,
    memory_mib: int,
    directory: str,
    archive_directory: str,
    scratch: str | None,
    **_: Any,
) -> Iterator[Callable[[str], Run]]:
    limits = {"memory_limit": memory_mib << 20, "disk_limit": DISK_LIMIT_BYTES, "hosts": node_count}
    with (
        cluster.open_cluster(address, node_count, **limits) as (address, _),
        ro.connect(address, scratch=scratch) as client,
    ):

        def get_counters() -> dict[str, int]:
            client.sync()
            return {key: client.get_stats()[key] for key in COUNTERS}

        yield make_runner(directory, archive_directory, get_counters)


@contextmanager
def serve_peer(
    system: str, core_count: int, memory_mib: int, directory: str, archive_directory: str, **_: Any
) -> Iterator[Callable[[str], Run]]:
    with start_peer(system, core_count, memory_limit=memory_mib << 20), xr.set_options(chunk_manager="dask"):
        yield make_runner(directory, archive_directory, dict)


@click.command(help=__doc__)
@click.option(
    "--layout", "layouts", type=click.Choice(list(LAYOUTS)), multiple=True, default=["large", "small"]
)
@click.option(
    "--analysis",
    "names",
    type=click.Choice(list(ANALYSES)),
    multiple=True,
    default=[name for name in ANALYSES if name not in NEEDS_EXTRAS],
)
@click.option("--memory-mib", default=512, show_default=True, help="memory_limit of each node.")
@click.option(
    "--archive-directory",
    type=click.Path(exists=True, file_okay=False, resolve_path=True),
    help="Keeps the archives for later runs with the same --nodes and --memory-mib.",
)
@click.option("--scratch", help="A directory or a URL for the scratch of reorder.")
@comparison.add_comparison_options(["reorder", "dask"], default="reorder,dask")
def main(layouts: list[str], names: list[str], output: Path | None, **parameters: Any) -> None:
    nbytes = ARCHIVE_RATIO * parameters["node_count"] * ((parameters["memory_mib"] << 20) + DISK_LIMIT_BYTES)
    variants = [f"{layout} {name}" for layout, name in itertools.product(layouts, names)]
    with TemporaryDirectory() as directory:
        parameters["archive_directory"] = parameters["archive_directory"] or directory
        paths = {layout: Path(parameters["archive_directory"], layout) for layout in layouts}
        for layout, path in paths.items():
            if not path.exists():
                create_archive(path, layout, nbytes)
        file_bytes = {
            layout: sum(path.stat().st_size for path in paths[layout].rglob("*")) for layout in layouts
        }
        runs = comparison.compare_systems(
            "large_archive", {"reorder": variants, "peer": variants}, parameters | {"directory": directory}
        )
    seconds = comparison.summarize_runs(runs)
    counters = {key: comparison.summarize_runs(runs, key) for key in COUNTERS}
    for variant in variants:
        own, peer = f"reorder {variant}", seconds.get(f"dask {variant}")
        if own in seconds:
            read, sent, gathered = (counters[key][own]["max"] for key in COUNTERS)
            print_line(
                f"{variant:<22}{seconds[own]['p50']:7.2f} s "
                f"({seconds[own]['min']:.2f} to {seconds[own]['max']:.2f})"
                f"  read {read / file_bytes[variant.split()[0]]:7.1%}  sent {sent / nbytes:6.1%}"
                f"  gathered {gathered / nbytes:5.1%}"
                + (f"  Dask {peer['p50']:7.2f} s, {peer['p50'] / seconds[own]['p50']:.2f}x" if peer else "")
            )
    write_report(
        "large_archive",
        {"archive_bytes": nbytes, "file_bytes": file_bytes, "seconds": seconds, **counters},
        output,
    )


if __name__ == "__main__":
    main()
