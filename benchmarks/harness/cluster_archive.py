"""Generates the archive of the main job inside a cluster and verifies the results there, without files."""

import sys
from functools import partial
from typing import Any

import cloudpickle
import numpy as np

import reorder as ro
from reorder.demo.archive import get_archive_chunks
from reorder.demo.generator import GeneratedArchive
from reorder.demo.inputs import JobInputs
from reorder.demo.job import JobResult
from reorder.demo.reference import compute_reference
from reorder.demo.verification import check_errors, get_tolerances, measure_error, split_windows

cloudpickle.register_pickle_by_value(sys.modules[__name__])

MAX_CHUNK_BYTES = 16_000_000
DRIVER_WINDOW_COUNT = 8
DRIVER_WINDOW_SIDE = 40


def _get_tile_region(tile: Any, block_id: tuple[int, ...], chunks: tuple[int, ...]) -> Any:
    return tuple(
        slice(index * size, index * size + length)
        for index, size, length in zip(block_id, chunks, tile.shape, strict=True)
    )


def generate_archive(archive: GeneratedArchive) -> Any:
    """Return the archive chunked by time. A map above MAX_CHUNK_BYTES is also split into bands of rows."""
    step_count, row_count, column_count = get_archive_chunks(archive.shape)
    chunks = (step_count, max(1, min(row_count, MAX_CHUNK_BYTES // (4 * column_count))), column_count)

    def generate_tile(tile: Any, block_id: tuple[int, ...]) -> Any:
        return archive[_get_tile_region(tile, block_id, chunks)]

    return ro.map_blocks(generate_tile, ro.zeros(archive.shape, np.bool_, chunks=chunks), dtype=np.float32)


def _compare_tile(
    anomaly: Any, trend: Any, block_id: Any, archive: GeneratedArchive, inputs: JobInputs
) -> Any:
    """Return anomaly error, trend error, magnitude, then the reference's two terms of the global mean."""
    _, rows, columns = _get_tile_region(anomaly, block_id, (0, *inputs.tile_shape))
    maxima, sums = np.zeros(3), np.zeros(2 * len(anomaly))
    for window in split_windows(len(anomaly), (rows, columns)):
        reference = compute_reference(archive, inputs, window)
        local = [
            slice(a.start - b.start, a.stop - b.start) for a, b in zip(window, (rows, columns), strict=True)
        ]
        errors = (
            measure_error(anomaly[:, *local], reference.anomaly),
            measure_error(trend[0, *local], reference.trend),
        )
        maxima = np.maximum(maxima, [*errors, reference.magnitude])
        sums += np.concatenate([reference.weighted_sum, reference.area])
    return np.concatenate([maxima, sums])[:, None, None]


def verify_in_cluster(
    result: JobResult, archive: GeneratedArchive, inputs: JobInputs, map_blocks: Any = ro.map_blocks
) -> dict[str, float]:
    """Compare every value with NumPy, and gather about 20 MB.

    Tasks compare the anomalies and the trend. The driver checks the stations and the global mean, and also
    some windows, so that the check does not rest on the cluster alone.
    """
    step_count, row_count, column_count = inputs.shape
    trend = result.trend[None].rechunk((1, *result.anomaly.chunks[1:]))
    chunks = ((3 + 2 * step_count,), *[(1,) * len(sizes) for sizes in result.anomaly.chunks[1:]])
    compare_tile = partial(_compare_tile, archive=archive, inputs=inputs)
    summary = map_blocks(compare_tile, result.anomaly, trend, chunks=chunks, dtype=np.float64)
    anomaly_error, trend_error, magnitude = np.asarray(summary[:3].max(axis=(1, 2)))
    weighted_sum, area = np.asarray(summary[3:].sum(axis=(1, 2))).reshape(2, -1)

    for row, column in (
        np.random.default_rng(0).integers(inputs.shape[1:], size=(DRIVER_WINDOW_COUNT, 2)).tolist()
    ):
        window = (
            slice(row, min(row + DRIVER_WINDOW_SIDE, row_count)),
            slice(column, min(column + DRIVER_WINDOW_SIDE, column_count)),
        )
        reference = compute_reference(archive, inputs, window)
        anomaly_error = max(
            anomaly_error, measure_error(np.asarray(result.anomaly[:, *window]), reference.anomaly)
        )
        trend_error = max(trend_error, measure_error(np.asarray(result.trend[window]), reference.trend))

    expected_series = np.empty((step_count, len(inputs.stations.rows)))
    sites = zip(
        np.minimum(inputs.stations.rows, row_count - 1).tolist(),
        inputs.stations.columns.tolist(),
        strict=True,
    )
    for row, column in set(sites):
        reference = compute_reference(archive, inputs, (slice(row, row + 1), slice(column, column + 1)))
        expected_series[:, reference.station_indices] = reference.station_series

    errors = {
        "trend": float(trend_error),
        "anomaly": float(anomaly_error),
        "station_series": measure_error(np.asarray(result.station_series), expected_series),
        "global_mean": measure_error(np.asarray(result.global_mean), weighted_sum / area),
    }
    check_errors(errors, get_tolerances(inputs, magnitude))
    return errors
