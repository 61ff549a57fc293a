"""Verifies the stored results of a main job in several processes, each of which holds one window."""

import os
from collections.abc import Callable, Iterator
from concurrent.futures import Executor, ProcessPoolExecutor
from contextlib import contextmanager
from functools import partial
from multiprocessing import get_context
from pathlib import Path
from typing import Any

import numpy as np
import zarr

from reorder.demo.generator import GeneratedArchive
from reorder.demo.inputs import JobInputs
from reorder.demo.job import ANOMALY_STORE, TREND_STORE
from reorder.demo.reference import Window, compute_reference
from reorder.demo.verification import (
    check_errors,
    combine_global_mean,
    get_tolerances,
    measure_error,
    split_windows,
)
from reorder.demo.xarray_job import RESULT_STORE

SERIES_NAME = "series.npz"
"""The station series and the global mean."""
WINDOW_ELEMENT_COUNT = 4_000_000
SUMMARY_NAME = "summary.npz"
"""The expected outputs other than the anomalies. It is written last."""


def _split_into_tile_groups(inputs: JobInputs) -> list[Window]:
    step_count, row_count, column_count = inputs.shape
    height, tile_width = inputs.tile_shape
    width = tile_width * max(1, WINDOW_ELEMENT_COUNT // (step_count * height * tile_width))
    return [
        (slice(row, min(row + height, row_count)), slice(column, min(column + width, column_count)))
        for row in range(0, row_count, height)
        for column in range(0, column_count, width)
    ]


def _get_window_path(directory: Path, window: Window) -> Path:
    return directory / f"anomaly-{window[0].start}-{window[1].start}.npy"


def _write_expected_window(
    archive: GeneratedArchive, inputs: JobInputs, directory: Path, window: Window
) -> list[Any]:
    """Write the anomalies, and return each part of the window with the rest of its reference."""
    anomaly = np.empty((inputs.shape[0], *(span.stop - span.start for span in window)), np.float32)
    parts = []
    for part in split_windows(len(anomaly), window):
        reference = compute_reference(archive, inputs, part)
        local = [slice(a.start - b.start, a.stop - b.start) for a, b in zip(part, window, strict=True)]
        anomaly[:, *local] = reference.anomaly
        parts.append((part, reference._replace(anomaly=np.empty(0))))
    np.save(_get_window_path(directory, window), anomaly)
    return parts


def _write_expected_outputs(
    archive: GeneratedArchive, inputs: JobInputs, directory: Path, pool: Executor
) -> None:
    directory.mkdir(exist_ok=True)
    trend = np.empty(inputs.shape[1:])
    station_series = np.empty((inputs.shape[0], len(inputs.stations.rows)))
    weighted_sum, area, magnitude = np.zeros(inputs.shape[0]), np.zeros(inputs.shape[0]), 0.0
    write_window = partial(_write_expected_window, archive, inputs, directory)
    for parts in pool.map(write_window, _split_into_tile_groups(inputs)):
        for part, reference in parts:
            trend[part] = reference.trend
            station_series[:, reference.station_indices] = reference.station_series
            weighted_sum, area = weighted_sum + reference.weighted_sum, area + reference.area
            magnitude = max(magnitude, reference.magnitude)
    global_mean = combine_global_mean([weighted_sum], [area])
    np.savez(directory / "partial.npz", trend, station_series, global_mean, magnitude)
    (directory / "partial.npz").rename(directory / SUMMARY_NAME)


def _measure_window_error(store_path: Path, expected_directory: Path, window: Window) -> float:
    actual: Any = zarr.open_array(store_path, mode="r")[:, *window]
    return measure_error(actual, np.load(_get_window_path(expected_directory, window)))


@contextmanager
def start_verifier(
    archive: GeneratedArchive, inputs: JobInputs, directory: Path
) -> Iterator[Callable[[Path], dict[str, float]]]:
    """Yield a function that verifies an output directory and returns its largest errors.

    The expected outputs stay in directory, where a later call with the same arguments finds them.
    """
    key = "-".join(map(str, (*inputs.shape, *inputs.tile_shape, archive.seed)))
    expected_directory, windows = directory / f"expected-{key}", _split_into_tile_groups(inputs)
    with ProcessPoolExecutor(len(os.sched_getaffinity(0)), get_context("spawn")) as pool:
        if not (expected_directory / SUMMARY_NAME).exists():
            _write_expected_outputs(archive, inputs, expected_directory, pool)
        expected_trend, expected_stations, expected_mean, magnitude = np.load(
            expected_directory / SUMMARY_NAME
        ).values()

        def verify_directory(output_directory: Path) -> dict[str, float]:
            if (output_directory / RESULT_STORE).exists():  # The xarray version writes one group.
                for name, store in (("trend", TREND_STORE), ("anomaly", ANOMALY_STORE)):
                    (output_directory / RESULT_STORE / name).rename(output_directory / store)
            measure_window = partial(
                _measure_window_error, output_directory / ANOMALY_STORE, expected_directory
            )
            station_series, global_mean = np.load(output_directory / SERIES_NAME).values()
            trend = np.asarray(zarr.open_array(output_directory / TREND_STORE, mode="r")[...])
            errors = {
                "trend": measure_error(trend, expected_trend),
                "anomaly": max(pool.map(measure_window, windows)),
                "station_series": measure_error(station_series, expected_stations),
                "global_mean": measure_error(global_mean, expected_mean),
            }
            check_errors(errors, get_tolerances(inputs, float(magnitude)))
            return errors

        yield verify_directory
