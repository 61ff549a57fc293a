"""Ordinary xarray analyses, from compressed files to a gathered result or a written file, and their inputs.

The same code runs on every system. Each analysis opens its files itself, so runs share nothing.
"""

import os
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import pandas as pd
import xarray as xr
import zarr

SIZES = {"small": (730, 45, 90), "large": (1461, 180, 360)}
STEPS_PER_CHUNK = 30
FILE_COUNT = 365
VARIABLE_COUNT = 40
LONG_STORE_BYTES = {"small": 1536 << 20, "large": 3072 << 20}
"""Decoded. The cluster that reduces this store has a quarter as much memory."""


class Files(NamedTuple):
    directory: Path
    output: Path
    """A path that does not exist."""
    is_chunked: bool
    """False for the reference, which uses NumPy."""
    opens_in_parallel: bool = True
    """False for Dask, with which open_mfdataset(parallel=True) is slower, and sometimes fails or hangs."""

    def open_store(self, name: str = "daily") -> xr.Dataset:
        dataset = xr.open_zarr(
            self.directory / f"{name}.zarr", chunks={} if self.is_chunked else None, consolidated=False
        )
        return dataset.drop_encoding() if self.is_chunked else dataset.drop_encoding().load()

    def rechunk(self, data: Any, **chunks: int) -> Any:
        return data.chunk(chunks) if self.is_chunked else data


def make_field(shape: tuple[int, ...], frequency: str, mean: float, seed: int) -> xr.DataArray:
    """Return a seasonal cycle, a travelling wave and noise, rounded like archived data, with a NaN mask."""
    steps, lat, lon = (
        np.arange(shape[0])[:, None, None],
        np.linspace(-89, 89, shape[1]),
        np.arange(shape[2]) * 360 / shape[2],
    )
    values = np.random.default_rng(seed).standard_normal(shape, np.float32)
    values += (mean + 8 * np.cos(steps / 58.1) * lat[:, None] / 90).astype(np.float32)
    values += (2 * np.sin(steps / 9 + np.deg2rad(lon))).astype(np.float32)
    values = np.round(values * 128) / 128
    values[:, shape[1] // 4 : shape[1] // 2, shape[2] // 3 : shape[2] // 2] = np.nan
    time = pd.date_range("2000-01-01", periods=shape[0], freq=frequency)
    return xr.DataArray(values, {"time": time, "lat": lat, "lon": lon})


def create_inputs(directory: Path, size: str) -> None:
    step_count, row_count, column_count = shape = SIZES[size]
    daily = xr.Dataset(
        {
            name: make_field(shape, "D", mean, seed)
            for seed, (name, mean) in enumerate({"t": 285, "u": 5, "v": 1}.items())
        }
    )
    hourly = make_field((8 * step_count, row_count // 2, column_count // 4), "h", 285, 3).to_dataset(name="t")
    part = daily.t[: 4 * STEPS_PER_CHUNK]
    wide = xr.Dataset({f"v{index}": part + index for index in range(VARIABLE_COUNT)})
    for name, dataset, steps in (("daily", daily, 1), ("hourly", hourly, 8), ("wide", wide, 1)):
        encoding = {
            key: {"chunks": (steps * STEPS_PER_CHUNK, *item.shape[1:])} for key, item in dataset.items()
        }
        dataset.to_zarr(directory / f"{name}.zarr", encoding=encoding, consolidated=False)
    for index in range(FILE_COUNT):
        daily[["t"]].isel(time=[index]).to_netcdf(
            directory / f"day-{index:03}.nc", encoding={"t": {"zlib": True, "complevel": 1}}
        )
    create_long_store(directory, size)


def create_long_store(directory: Path, size: str) -> None:
    """Repeat the whole chunks of the daily store by hard links, up to LONG_STORE_BYTES."""
    daily = zarr.open_group(directory / "daily.zarr", mode="r")
    group = zarr.create_group(directory / "long.zarr")
    for name in "tuv":
        array: Any = daily[name]
        chunk_count = -(-LONG_STORE_BYTES[size] // (3 * array.dtype.itemsize * int(np.prod(array.chunks))))
        shape = (chunk_count * STEPS_PER_CHUNK, *array.shape[1:])
        group.create_array(
            name,
            shape=shape,
            chunks=array.chunks,
            dtype=array.dtype,
            fill_value=np.nan,
            dimension_names=("time", "lat", "lon"),
        )
        for index in range(chunk_count):
            source_index = index % (array.shape[0] // STEPS_PER_CHUNK)
            (target := directory / f"long.zarr/{name}/c/{index}/0/0").parent.mkdir(parents=True)
            os.link(directory / f"daily.zarr/{name}/c/{source_index}/0/0", target)


def get_area_weights(data: Any) -> xr.DataArray:
    return np.cos(np.deg2rad(data.lat))  # type: ignore[return-value]


def select_derived(files: Files) -> Any:
    ds = files.open_store()
    speed = np.sqrt(ds.u**2 + ds.v**2)
    celsius = ds.t - 273.15
    chill = 13.12 + 0.6215 * celsius - (11.37 - 0.3965 * celsius) * speed
    return chill.sel(time="2001-01", lat=slice(30, 60))


def reduce_derived(files: Files, name: str = "daily") -> Any:
    ds = files.open_store(name)
    energy = 0.5 * (ds.u**2 + ds.v**2)
    flux = energy * (ds.t - 273.15)
    return flux.mean("time")


def reduce_beyond_memory(files: Files) -> Any:
    return reduce_derived(files, "long")


def write_netcdf(files: Files) -> Any:
    celsius = files.open_store().t - 273.15
    path = files.output.with_suffix(".nc")
    celsius.to_netcdf(path)
    return path


def select_stations(files: Files) -> Any:
    celsius = files.open_store().t - 273.15
    rng = np.random.default_rng(0)
    lat, lon = (xr.DataArray(rng.uniform(*limits, 200), dims="station") for limits in ((-80, 80), (0, 350)))
    return celsius.sel(lat=lat, lon=lon, method="nearest")


def detrend_series(files: Files) -> Any:
    t = files.open_store().u.fillna(0)
    t = t.assign_coords(time=np.arange(t.sizes["time"], dtype=float))
    fit = t.polyfit("time", 1, skipna=False)
    residual = t - xr.polyval(t.time, fit.polyfit_coefficients)
    return residual.std("time")


def compute_quadratic_mean(files: Files) -> Any:
    ds = files.open_store()
    uu, vv, uv = ds.u * ds.u, ds.v * ds.v, ds.u * ds.v
    return xr.Dataset({"uu": uu, "vv": vv, "uv": uv}).mean("time").to_dataarray()


def compute_vorticity(files: Files) -> Any:
    ds = files.open_store()
    vorticity = ds.v.differentiate("lon") - ds.u.differentiate("lat")
    return abs(vorticity).mean(["lat", "lon"])


def apply_stencil(files: Files) -> Any:
    t = files.open_store().t
    neighbors = t.shift(lat=1) + t.shift(lat=-1) + t.roll(lon=1) + t.roll(lon=-1)
    laplacian = neighbors - 4 * t
    return laplacian.std("time")


def apply_stencil_with_slow_node(files: Files) -> Any:
    """The benchmark throttles one node while this runs."""
    return apply_stencil(files)


def multiply_by_transpose(field: xr.DataArray) -> Any:
    """Without optimize=True, NumPy and Dask would not call BLAS."""
    return xr.dot(field, field.rename(time="other"), dim=["lat", "lon"], optimize=True)


def multiply_matrices(files: Files) -> Any:
    u = files.open_store().u.fillna(0)
    return multiply_by_transpose(u)


def average_files(files: Files) -> Any:
    paths = sorted(files.directory.glob("day-*.nc"))
    if not files.is_chunked:
        return xr.concat(list(map(xr.load_dataset, paths)), "time").t.mean("time")
    return xr.open_mfdataset(paths, parallel=files.opens_in_parallel).t.mean("time")


def write_rechunked(files: Files) -> Any:
    series = files.rechunk(files.open_store().t, time=-1, lat=15, lon=90)
    series.to_zarr(files.output, consolidated=False)
    return files.output


def regrid_field(files: Files) -> Any:
    t = files.open_store().t
    coarse = t.interp(lat=t.lat.values[:-1:2] + 0.3, lon=t.lon.values[:-1:2] + 0.3)
    return coarse.mean("time")


def average_variables(files: Files) -> Any:
    return files.open_store("wide").mean("time").compute().to_dataarray().sortby("variable")


def compute_eofs(files: Files) -> Any:
    t = files.open_store().t
    anomaly = (t - t.mean("time")).fillna(0)
    covariance = multiply_by_transpose(anomaly).compute()
    vectors = np.linalg.eigh(covariance.values.astype(float))[1][:, -1:]
    return abs(xr.dot(anomaly, xr.DataArray(vectors.astype(np.float32), dims=["time", "mode"]), dim="time"))


def compute_rolling_percentile(files: Files) -> Any:
    t = files.rechunk(files.open_store().t.sel(lat=slice(30, 60)), time=-1, lat=5)
    windows = files.rechunk(t.rolling(time=5, center=True).construct("window"), time=-1, window=-1)
    return windows.groupby("time.dayofyear").quantile(0.9, ["time", "window"])


def run_small_queries(files: Files) -> Any:
    t = files.open_store().t
    return xr.DataArray([float(t.isel(time=index).max()) for index in range(0, 700, 35)])


def compute_eulerian_mean(files: Files) -> Any:
    ds = files.open_store()
    eddies = ds - ds.mean("lon")
    flux = (eddies.v * eddies.t).mean("lon")
    return abs(flux).resample(time="MS").mean()


def compute_regional_means(files: Files) -> Any:
    t = files.open_store().t
    region = ((t.lat + 90) // 30 * 12 + t.lon // 30).astype(int).rename("region")
    return t.groupby(region).mean()


def compute_hourly_climatology(files: Files) -> Any:
    return files.open_store("hourly").t.groupby("time.hour").mean()


def compute_quantiles(files: Files) -> Any:
    return files.rechunk(files.open_store().t, time=-1, lat=10).quantile([0.1, 0.9], "time")


def compute_anomaly_mean(files: Files) -> Any:
    t = files.open_store().t
    climatology = t.groupby("time.month").mean()
    anomaly = t.groupby("time.month") - climatology
    return abs(anomaly).weighted(get_area_weights(t)).mean(["lat", "lon"])


def count_hot_days(files: Files) -> Any:
    return (files.open_store().t > 288).resample(time="YS").sum()


def compute_daily_range(files: Files) -> Any:
    days = files.open_store("hourly").t.resample(time="D")
    return (days.max() - days.min()).mean("time")


def compute_daily_changes(files: Files) -> Any:
    changes = files.open_store().t.diff("time")
    return abs(changes).groupby("time.year").max()


def compute_error(files: Files) -> Any:
    ds = files.open_store()
    squared_error = (ds.u - ds.v) ** 2
    return np.sqrt(squared_error.weighted(get_area_weights(ds)).mean(["lat", "lon"]))


def find_smoothed_maximum(files: Files) -> Any:
    return files.open_store().t.rolling(time=31, center=True).mean().max("time")


def coarsen_to_store(files: Files) -> Any:
    files.open_store().t.coarsen(lat=3, lon=3).mean().to_zarr(files.output, consolidated=False)
    return files.output


def compute_composite(files: Files) -> Any:
    ds = files.open_store()
    return ds.t.where(ds.u > 5).groupby("time.season").std()


def find_warmest_day(files: Files) -> Any:
    return files.open_store().t.fillna(0).argmax("time")


def count_longest_spell(values: Any) -> Any:
    is_hot = values > 286
    counts = np.cumsum(is_hot, axis=-1, dtype=np.int16)
    return (counts - np.maximum.accumulate(counts * ~is_hot, axis=-1)).max(axis=-1)


def find_spells(files: Files) -> Any:
    t = files.rechunk(files.open_store().t, time=-1, lat=10)
    return xr.apply_ufunc(
        count_longest_spell, t, input_core_dims=[["time"]], dask="parallelized", output_dtypes=[np.int16]
    )


def accumulate_degree_days(files: Files) -> Any:
    excess = (files.open_store().t - 283).clip(0)
    return excess.cumsum("time").isel(time=slice(364, None, 365))


def _name_functions(*functions: Callable[[Files], Any]) -> dict[str, Callable[[Files], Any]]:
    return {function.__name__: function for function in functions}


KNOWN_ANALYSES = _name_functions(
    select_derived,
    reduce_derived,
    reduce_beyond_memory,
    write_netcdf,
    select_stations,
    detrend_series,
    compute_quadratic_mean,
    compute_vorticity,
    apply_stencil,
    apply_stencil_with_slow_node,
    multiply_matrices,
    average_files,
    write_rechunked,
    regrid_field,
    average_variables,
    compute_eofs,
    compute_rolling_percentile,
    run_small_queries,
    compute_eulerian_mean,
    compute_regional_means,
    compute_hourly_climatology,
    compute_quantiles,
    compute_anomaly_mean,
)
HELD_OUT_ANALYSES = _name_functions(
    count_hot_days,
    compute_daily_range,
    compute_daily_changes,
    compute_error,
    find_smoothed_maximum,
    coarsen_to_store,
    compute_composite,
    find_warmest_day,
    find_spells,
    accumulate_degree_days,
)
"""They are reported separately. No optimization may be guided by them."""

ANALYSES = KNOWN_ANALYSES | HELD_OUT_ANALYSES
