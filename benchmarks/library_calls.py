"""One call of each library that was written for Dask, from a compressed store to a result, beside Dask.

Every result is compared with NumPy-backed xarray. This needs the libraries of docs/guide/libraries.md.
"""

import time
import warnings
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from importlib import import_module
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import click
import xarray as xr

from benchmarks.harness import cluster, comparison
from benchmarks.harness.comparison import Run
from benchmarks.harness.report import print_line, write_report
from benchmarks.peers import start_peer
from benchmarks.xarray_analyses import find_error, summarize_result
from benchmarks.xarray_workloads import SIZES, STEPS_PER_CHUNK, make_field


def rechunk(data: xr.DataArray, **chunks: int) -> xr.DataArray:
    return data if data.chunks is None else data.chunk(chunks)


def split_by_latitude(data: xr.DataArray) -> xr.DataArray:
    return rechunk(data, time=-1, lat=data.sizes["lat"] // 12)


def count_hot_spells(xclim: Any, data: xr.DataArray) -> Any:
    """xclim 1.0 returns a Dataset, and earlier releases a DataArray."""
    result = xclim.atmos.hot_spell_frequency(tasmax=data, thresh="284 K", freq="YS")
    return xr.merge([result]).to_dataarray()


def adjust_quantiles(xsdba: Any, data: xr.DataArray) -> Any:
    reference = split_by_latitude(data)
    model = (reference * 1.01).assign_attrs(data.attrs)
    return xsdba.EmpiricalQuantileMapping.train(reference, model, nquantiles=15).adjust(model).mean("time")


def compute_gradient(xgcm: Any, data: xr.DataArray) -> Any:
    dataset = xr.Dataset(coords={"lon": data.lon, "lon_left": data.lon.values - 0.5})
    grid = xgcm.Grid(dataset, {"X": {"center": "lon", "left": "lon_left"}}, autoparse_metadata=False)
    return abs(grid.diff(data, "X", padding="periodic")).mean("time")


def correlate_neighbors(xskillscore: Any, data: xr.DataArray) -> Any:
    series = split_by_latitude(data)
    return xskillscore.pearson_r(series, series.roll(lon=1), "time")


def compute_spectrum(xrft: Any, data: xr.DataArray) -> Any:
    return xrft.power_spectrum((data - 280).fillna(0), dim="lon", window="hann").mean("time")


def compute_modes(xeofs: Any, data: xr.DataArray) -> Any:
    return abs(xeofs.single.EOF(n_modes=3, random_state=0).fit(data, dim="time").components())


def reduce_months(flox: Any, data: xr.DataArray) -> Any:
    return flox.xarray_reduce(data, data.time.dt.month, func="nanmean")


def convert_units(pint_xarray: Any, data: xr.DataArray) -> Any:
    return data.pint.quantify().pint.to("degC").max("time").pint.dequantify()


CALLS = {
    "xclim": count_hot_spells,
    "xsdba": adjust_quantiles,
    "xgcm": compute_gradient,
    "xskillscore": correlate_neighbors,
    "xrft": compute_spectrum,
    "xeofs": compute_modes,
    "flox.xarray": reduce_months,
    "pint_xarray": convert_units,
}


def run_call(directory: str, variant: str, chunks: Any) -> Run:
    size, module_name = variant.split()
    module, start = import_module(module_name), time.perf_counter()
    data = xr.open_zarr(Path(directory, size), chunks=chunks, consolidated=False).tasmax
    result = CALLS[module_name](module, data).compute()
    return {"seconds": time.perf_counter() - start, "variant": variant, "summary": summarize_result(result)}


@contextmanager
def serve_reorder(
    address: str | None, node_count: int, directory: str, **_: Any
) -> Iterator[Callable[[str], Run]]:
    warnings.simplefilter("ignore")
    with cluster.open_client(address, node_count):
        yield lambda variant: run_call(directory, variant, {})


@contextmanager
def serve_peer(system: str, core_count: int, directory: str, **_: Any) -> Iterator[Callable[[str], Run]]:
    warnings.simplefilter("ignore")
    with start_peer(system, core_count), xr.set_options(chunk_manager="dask"):
        yield lambda variant: run_call(directory, variant, {})


@click.command(help=__doc__, context_settings={"default_map": {"node_count": 3, "core_count": 6}})
@click.option("--size", "sizes", type=click.Choice(list(SIZES)), multiple=True, default=list(SIZES))
@click.option("--library", "module_names", type=click.Choice(list(CALLS)), multiple=True, default=list(CALLS))
@comparison.add_comparison_options(["reorder", "dask"], default="reorder,dask")
def main(
    sizes: list[str],
    module_names: list[str],
    output: Path | None,
    warmup_count: int,
    round_count: int,
    **parameters: Any,
) -> None:
    warnings.simplefilter("ignore")
    variants = [f"{size} {name}" for size in sizes for name in module_names]
    with TemporaryDirectory() as directory:
        for size in sizes:
            field = make_field(SIZES[size], "D", 280, 0)
            field.attrs.update(units="K", standard_name="air_temperature", cell_methods="time: maximum")
            encoding = {"tasmax": {"chunks": (STEPS_PER_CHUNK, *field.shape[1:])}}
            field.to_dataset(name="tasmax").to_zarr(Path(directory, size), encoding=encoding)
        expected = {variant: run_call(directory, variant, None)["summary"] for variant in variants}
        parameters |= {"directory": directory, "warmup_count": 0, "round_count": warmup_count + round_count}
        runs = comparison.compare_systems(
            "library_calls", {"reorder": variants, "peer": variants}, parameters
        )
    for name, group in runs.items():
        if errors := {find_error(run, expected[run["variant"]]) for run in group} - {None}:
            raise click.ClickException(f"{name}: {errors.pop()}")
    seconds = comparison.summarize_runs({name: group[warmup_count:] for name, group in runs.items()})
    for name in sorted(runs, key=lambda name: name.split()[::-1]):
        print_line(
            f"{name:<28}{seconds[name]['p50']:7.3f} s, worst {seconds[name]['max']:.2f}, "
            f"first {runs[name][0]['seconds']:.2f}"
        )
    first_seconds = {name: group[0]["seconds"] for name, group in runs.items()}
    write_report("library_calls", {"seconds": seconds, "first_seconds": first_seconds}, output)


if __name__ == "__main__":
    main()
