"""The main job on Dask, on frisky and in one NumPy process.

A "precise" run waits after every step and catches both errors. A "pipelined" run is one lazy graph. It cannot
catch an error at a step, so it receives repaired inputs and pays nothing for the faults.

The "expressions" formulation has the array operations of reorder's version. The "blockwise" formulation is
tuned by hand: it applies them to whole tiles with map_blocks, reads several time steps per task and
rechunks through bands of latitude, which needs far fewer tasks.
"""

import warnings
from collections.abc import Callable
from functools import partial
from itertools import product
from pathlib import Path
from typing import Any, NamedTuple
from uuid import uuid4

import numpy as np
import zarr

from reorder.demo.inputs import JobInputs
from reorder.demo.job import ANOMALY_STORE, RIDGE, TREND_STORE, JobResult
from reorder.demo.kernels import filter_tile, smooth_tile
from reorder.demo.timing import StepTimer

COMPRESSOR = zarr.codecs.BloscCodec(cname="lz4", clevel=5, shuffle="shuffle")
BAND_COUNT = 16
MIN_TILE_COUNT_FOR_BANDS = 128
SINGLE_STAGE_RECHUNK = {"method": "tasks", "threshold": 10**9}


class GraphOptions(NamedTuple):
    """Alternatives to the defaults, which suit an archive that fits in memory."""

    read_step_count: int | None = None
    """Time steps that one task reads."""
    rechunk_method: str | None = None
    """The method of one rechunk that Dask plans itself."""
    compressor: Any = None


DEFAULT_GRAPH_OPTIONS = GraphOptions()


def subtract_climatology(values: Any, months: Any) -> Any:
    with warnings.catch_warnings():
        warnings.filterwarnings("ignore", "Mean of empty slice")
        climatology = np.stack([np.nanmean(values[months == m], axis=0) for m in range(months.max() + 1)])
    if isinstance(values, np.ndarray):
        return values - climatology[months]
    return values - climatology.rechunk({0: -1})[months].rechunk({0: -1})


def form_equations(anomaly: Any, design: Any) -> Any:
    """Return (row, column, 2, 3): the Gram matrix beside the moments, which are NaN on land."""
    is_observed = np.isfinite(anomaly)
    gram = np.tensordot(is_observed, design[:, :, None] * design[:, None, :], axes=(0, 0))
    moments = np.tensordot(np.where(is_observed, anomaly, 0), design[:, :, None], axes=(0, 0))
    is_land = gram[:, :, :1, :1] == 0
    parts = [np.where(is_land, np.eye(2, dtype=np.float32), gram), np.where(is_land, np.nan, moments)]
    equations = np.concatenate(parts, axis=3)
    return equations if isinstance(equations, np.ndarray) else equations.rechunk({2: -1, 3: -1})


def solve_slopes(equations: Any, block_id: Any = None, repaired_tiles: Any = ()) -> Any:
    gram = equations[..., :2] + RIDGE if tuple(block_id[:2]) in repaired_tiles else equations[..., :2]
    return np.linalg.solve(gram, equations[..., 2:])[:, :, 1, 0]


def sum_weighted(anomaly: Any, weights: Any) -> Any:
    """Return (time, 2): the numerator and the denominator of the global mean."""
    zonal_sums = np.nansum(anomaly, axis=2), np.isfinite(anomaly).sum(axis=2)
    return np.stack([(zonal_sum * weights).sum(axis=1) for zonal_sum in zonal_sums], axis=1)


def sum_weighted_tile(tile: Any, block_id: Any, weights: Any, tile_rows: int) -> Any:
    start = block_id[1] * tile_rows
    return sum_weighted(tile, weights[start : start + tile.shape[1]])[:, None, :]


def create_stores(inputs: JobInputs, output_directory: Path, compressor: Any = None) -> tuple[Any, Any]:
    """Create both stores with one chunk per tile."""
    create_array = partial(zarr.create_array, dtype="float32", fill_value=np.nan, compressors=compressor)
    step_count, *grid_shape = inputs.shape
    return (
        create_array(output_directory / TREND_STORE, shape=grid_shape, chunks=inputs.tile_shape),
        create_array(
            output_directory / ANOMALY_STORE, shape=inputs.shape, chunks=(step_count, *inputs.tile_shape)
        ),
    )


def run_numpy_job(
    archive: Path, inputs: JobInputs, output_directory: Path, timer: StepTimer
) -> tuple[Any, Any]:
    """Work tile by tile, which keeps the temporaries in the cache. Return station series and global mean."""
    row_spans, column_spans = (
        [slice(start, start + size) for start in range(0, length, size)]
        for length, size in zip(inputs.shape[1:], inputs.tile_shape, strict=True)
    )
    windows = {
        (i, j): (row_spans[i], column_spans[j])
        for i, j in product(range(len(row_spans)), range(len(column_spans)))
    }
    with timer.measure_step("rechunk"):
        values: Any = zarr.open_array(archive, mode="r")[...]
    with timer.measure_step("climatology"):
        for window in windows.values():
            values[:, *window] = subtract_climatology(values[:, *window], inputs.months)
    with timer.measure_step("regression"):
        trend, design = np.empty(inputs.shape[1:], np.float32), inputs.design_matrix
        for index, window in windows.items():
            equations = form_equations(values[:, *window], design)
            try:
                trend[window] = solve_slopes(equations, index)
            except np.linalg.LinAlgError:
                trend[window] = solve_slopes(equations, index, [index])
    with timer.measure_step("stencil"):
        padded = np.pad(values, ((0, 0), (1, 1), (1, 1)), mode="edge")
        for rows, columns in windows.values():
            halo_tile = padded[:, rows.start : rows.stop + 2, columns.start : columns.stop + 2]
            values[:, rows, columns] = smooth_tile(halo_tile)
    with timer.measure_step("stations"):
        station_series = look_up_stations(values.__getitem__, inputs)
    with timer.measure_step("filter"):
        for index, window in windows.items():
            tile = values[:, *window]
            for iteration in range(inputs.filter_count):
                tile = filter_tile(tile, iteration, (0, *index))
            values[:, *window] = tile
    with timer.measure_step("global mean"):
        weights = inputs.area_weights
        sums: Any = sum(sum_weighted(values[:, *window], weights[window[0]]) for window in windows.values())
    with timer.measure_step("write"):
        for store, array in zip(create_stores(inputs, output_directory), (trend, values), strict=True):
            store[...] = array
    return station_series, sums[:, 0] / sums[:, 1]


def look_up_stations(get_item: Callable[[Any], Any], inputs: JobInputs) -> Any:
    """The indices stay in the client, where the peers check them at no cost."""
    rows, columns = inputs.stations
    try:
        return get_item((slice(None), rows, columns))
    except IndexError:
        return get_item((slice(None), np.minimum(rows, inputs.shape[1] - 1), columns))


def get_futures(array: Any) -> list[Any]:
    return [task for task in array.__dask_graph__().values() if hasattr(task, "result")]


def run_graph_job(
    peer: Any,
    da: Any,
    variant: str,
    archive: Path,
    inputs: JobInputs,
    singular_cell: tuple[int, int],
    output_directory: Path | None,
    timer: StepTimer,
    graph_options: GraphOptions = DEFAULT_GRAPH_OPTIONS,
) -> JobResult:
    """Run with da, which is dask.array or dask_array. Without output_directory it writes nothing."""
    is_precise, is_blockwise = "precise" in variant, "blockwise" in variant
    meta = np.empty((0, 0, 0), np.float32)

    def finish_step(array: Any) -> Any:
        if is_precise:
            array = peer.client.persist(array)
            peer.wait(get_futures(array))
        return array

    with timer.measure_step("rechunk"):
        # A new name keeps a run from reusing results of the previous one. np.asarray keeps the optimizer from
        # pushing the rechunk into the reads, after which every tile would read the whole archive.
        read_step_count = graph_options.read_step_count or -(-inputs.shape[0] // BAND_COUNT)
        read_chunks = {"chunks": (read_step_count, *inputs.shape[1:])} if is_blockwise else {}
        anomaly = da.from_zarr(str(archive), name=f"archive-{uuid4().hex}", **read_chunks)
        anomaly = anomaly.map_blocks(np.asarray, meta=meta)
        options = SINGLE_STAGE_RECHUNK if is_blockwise else {}
        if graph_options.rechunk_method:
            options = {"method": graph_options.rechunk_method}
        elif is_blockwise and inputs.tile_count > MIN_TILE_COUNT_FOR_BANDS:
            tile_rows = inputs.tile_shape[0]
            band_rows = tile_rows * -(-inputs.shape[1] // (tile_rows * BAND_COUNT))
            anomaly = anomaly.rechunk((-1, band_rows, -1), **options).map_blocks(np.asarray, meta=meta)
        anomaly = finish_step(anomaly.rechunk((-1, *inputs.tile_shape), **options))
    with timer.measure_step("climatology"):
        subtract = partial(subtract_climatology, months=inputs.months)
        anomaly = finish_step(anomaly.map_blocks(subtract, meta=meta) if is_blockwise else subtract(anomaly))
    with timer.measure_step("regression"):
        form = partial(form_equations, design=inputs.design_matrix)
        if is_blockwise:
            equations = da.blockwise(
                form, "yxij", anomaly, "tyx", new_axes={"i": 2, "j": 3}, concatenate=True, meta=meta[None]
            )
        else:
            equations = form(anomaly)
        equations = finish_step(equations)
        singular_tile = tuple(
            index // size for index, size in zip(singular_cell, inputs.tile_shape, strict=True)
        )
        solve = partial(equations.map_blocks, solve_slopes, drop_axis=(2, 3), meta=meta.reshape(0, 0))
        trend = finish_step(solve(repaired_tiles=() if is_precise else (singular_tile,)))
        if is_precise:
            failed = [future for future in get_futures(trend) if future.status == "error"]
            try:
                peer.gather(failed)
            except np.linalg.LinAlgError:
                trend = finish_step(solve(repaired_tiles=(singular_tile,)))
            else:
                raise RuntimeError(f"variant={variant} raised no LinAlgError")
    with timer.measure_step("stencil"):
        add_halo = da.overlap if callable(da.overlap) else da.overlap.overlap
        halo_tiles = add_halo(anomaly, {0: 0, 1: 1, 2: 1}, boundary="nearest")
        anomaly = finish_step(halo_tiles.map_blocks(smooth_tile, chunks=anomaly.chunks, meta=meta))
    with timer.measure_step("stations"):
        station_series = look_up_stations(anomaly.vindex.__getitem__, inputs)
        if is_precise:
            station_series = station_series.compute(scheduler=peer.client)
    with timer.measure_step("filter"):
        for iteration in range(inputs.filter_count):
            anomaly = finish_step(anomaly.map_blocks(filter_tile, iteration=iteration, meta=meta))
    with timer.measure_step("global mean"):
        if is_blockwise:
            row_count, column_count = anomaly.numblocks[1:]
            sums = anomaly.map_blocks(
                sum_weighted_tile,
                weights=inputs.area_weights,
                tile_rows=inputs.tile_shape[0],
                chunks=(anomaly.chunks[0], (1,) * row_count, (2,) * column_count),
                meta=meta.astype(np.float64),
            )
            sums = sums.sum(axis=1, split_every=row_count)
        else:
            sums = sum_weighted(anomaly, inputs.area_weights)
        sums = finish_step(sums)
    with timer.measure_step("write"):
        if output_directory is None:
            results = peer.client.persist([trend, anomaly, sums, *([] if is_precise else [station_series])])
            peer.wait([future for array in results for future in get_futures(array)])
            trend, anomaly, sums = results[:3]
            station_series = station_series if is_precise else results[3]
            writes = None
        else:
            stores = create_stores(inputs, output_directory, graph_options.compressor)
            writes = da.store([trend, anomaly], list(stores), lock=False, compute=False)
        station_series, sums, _ = da.compute(station_series, sums, writes, scheduler=peer.client)
    sums = sums.reshape(len(sums), -1, 2).sum(axis=1)
    return JobResult(trend, anomaly, station_series.T, sums[:, 0] / sums[:, 1])
