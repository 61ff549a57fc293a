"""The main job with xarray, as in examples/main_job.ipynb."""

import warnings
from pathlib import Path
from typing import Any

import numpy as np
import xarray as xr

import reorder as ro
from reorder.demo.inputs import STATION_TILE_LENGTH, JobInputs
from reorder.demo.job import RIDGE, JobResult
from reorder.demo.kernels import filter_tile
from reorder.demo.timing import StepTimer

RESULT_STORE = "results.zarr"
"""A group with the variables trend and anomaly."""


def label_archive(archive: Any, inputs: JobInputs) -> xr.DataArray:
    """Return archive, which has one time step per month, with its coordinates."""
    times = xr.date_range("2000-01-01", periods=len(inputs.years), freq="MS")
    coordinates = {"time": times, "lat": inputs.latitudes, "lon": inputs.longitudes}
    return xr.DataArray(archive, coordinates, tuple(coordinates))


def _solve_equations(gram: xr.DataArray, moments: xr.DataArray) -> Any:
    return xr.apply_ufunc(
        lambda matrices, vectors: np.linalg.solve(matrices, vectors[..., None])[..., 0],
        gram,
        moments,
        input_core_dims=[["term", "other"], ["term"]],
        output_core_dims=[["term"]],
        dask="parallelized",
        output_dtypes=["float32"],
    )


def _look_up_stations(values: xr.DataArray, stations: xr.Dataset) -> Any:
    return xr.apply_ufunc(
        lambda array, rows, columns: array[:, rows, columns],
        values,
        stations.row,
        stations.column,
        input_core_dims=[["time", "lat", "lon"], ["station"], ["station"]],
        output_core_dims=[["time", "station"]],
        dask="allowed",
    )


def run_xarray_job(
    archive: Any, inputs: JobInputs, output_directory: Path | None, timer: StepTimer
) -> JobResult:
    """Like job.run_job. The stencil is a rolling mean."""
    with timer.measure_step("rechunk"):
        row_count, column_count = inputs.tile_shape
        anomaly = label_archive(archive, inputs).chunk(time=-1, lat=row_count, lon=column_count)

    with timer.measure_step("climatology"), warnings.catch_warnings():
        warnings.filterwarnings("ignore", "Mean of empty slice")  # Land cells.
        climatology = anomaly.groupby("time.month").mean()
        anomaly -= climatology.sel(month=anomaly.time.dt.month).drop_vars("month")

    with timer.measure_step("regression"):
        design = xr.DataArray(inputs.design_matrix, dims=("time", "term"))
        gram = xr.dot(anomaly.notnull(), design * design.rename(term="other"), dim="time")
        moments = xr.dot(anomaly.fillna(0), design, dim="time")
        is_ocean = gram.isel(term=0, other=0) > 0
        gram = gram.where(is_ocean, xr.DataArray(np.eye(2, dtype="float32"), dims=("term", "other")))
        while True:
            try:
                coefficients = _solve_equations(gram, moments)
                break
            except np.linalg.LinAlgError as error:  # A cell with one observation has no slope.
                indexers = ro.get_fault(error).indexers or {}
                gram[{name: indexers[name] for name in ("lat", "lon")}] += RIDGE
        trend = coefficients.isel(term=1).where(is_ocean)

    with timer.measure_step("stencil"):
        window_means = anomaly.pad(lat=1, lon=1, mode="edge").rolling(lat=3, lon=3, center=True).mean()
        anomaly = window_means.isel(lat=slice(1, -1), lon=slice(1, -1)).chunk(anomaly.chunksizes)

    with timer.measure_step("stations"):
        rows, columns = inputs.stations
        stations = xr.Dataset({"row": ("station", rows), "column": ("station", columns)})
        stations = stations.chunk(station=STATION_TILE_LENGTH)
        try:
            station_series = _look_up_stations(anomaly, stations)
        except IndexError:
            stations["row"] = stations.row.clip(max=anomaly.sizes["lat"] - 1)
            station_series = _look_up_stations(anomaly, stations)

    with timer.measure_step("filter"):
        for iteration in range(inputs.filter_count):
            filtered = ro.map_blocks(filter_tile, anomaly.data, iteration=iteration, dtype=np.float32)
            anomaly = anomaly.copy(data=filtered)

    with timer.measure_step("global mean"):
        global_mean = anomaly.weighted(xr.DataArray(inputs.area_weights, dims="lat")).mean(("lat", "lon"))

    if output_directory is not None:
        with timer.measure_step("write"):
            results = xr.Dataset({"trend": trend, "anomaly": anomaly})
            results.reorder.to_zarr(output_directory / RESULT_STORE, overwrite=True, consolidated=False)

    return JobResult(trend.data, anomaly.data, station_series.data, global_mean.data)
