"""A rechunked file of which only one copy fits is read once, and a result takes over its storage."""

import time
from unittest.mock import patch

import numpy as np
import pytest
import xarray as xr
import zarr

import reorder as ro
from reorder.demo.archive import write_archive
from reorder.demo.generator import GeneratedArchive
from reorder.demo.job import run_job
from reorder.demo.runner import time_job
from reorder.demo.verification import Outputs, compute_expected_outputs, verify_outputs
from reorder.demo.xarray_job import run_xarray_job
from reorder.driver.frontend import cache_planning
from reorder.driver.frontend.result_cache import ResultCache
from reorder.primitives.expressions import get_read_grid
from reorder.primitives.stage import group_reads
from tests.array_support import assert_same, make_values
from tests.capacity_support import (
    SERIES_CHUNKS,
    SERIES_TILE_COUNT,
    VALUES,
    connect_with_capacity,
    count_recomputed_tiles,
    open_archive,
)
from tests.random_rechunk_programs import compare_random_program
from tests.support import connect_to_empty_cluster, mark_long_seeds, wait_until


@pytest.fixture
def client(shared_cluster):
    """The cache holds 1.76 times the archive."""
    with connect_with_capacity(shared_cluster, 0.9) as client:
        yield client


def open_uncompressed(directory, name="archive", values=VALUES):
    zarr.create_array(directory / name, data=values, chunks=(1, *values.shape[1:]), compressors=None)
    return ro.from_zarr(directory / name)


def assert_read_count(client, expected):
    """A node reports its reads up to 0.25 s after the task."""
    client.sync()
    wait_until(lambda: client.get_stats()["bytes_read"] >= expected * VALUES.nbytes)
    assert client.get_stats()["bytes_read"] == expected * VALUES.nbytes


def increment_tile(tile):
    return tile + 1


def check_tile(tile):
    if np.isnan(tile).any():
        raise KeyError("missing value")
    return tile + 1


@pytest.mark.parametrize(("capacity", "mode"), [(0.75, "precise"), (0.9, "deferred"), (2, "precise")])
def test_analyses_of_a_rechunk_read_the_file_once(shared_cluster, tmp_path, capacity, mode):
    with connect_with_capacity(shared_cluster, capacity, mode=mode) as client:
        series, months = open_uncompressed(tmp_path).rechunk(SERIES_CHUNKS), np.arange(24) % 2
        means = np.stack([series[months == month].mean(axis=0) for month in range(2)])
        series -= means[months]
        expected = VALUES - np.stack([VALUES[months == month].mean(axis=0) for month in range(2)])[months]
        assert_same(np.median(series, axis=0), np.median(expected, axis=0), 1e-9)
        assert_same(series[:, [3, 19], [0, 7]], expected[:, [3, 19], [0, 7]], 1e-9)
        assert_same(series.var(axis=(1, 2)), expected.var(axis=(1, 2)), 1e-9)
        assert_read_count(client, 1)
        assert client.get_stats()["bytes_cached"] == VALUES.nbytes
        assert client.get_stats()["bytes_stored"] < VALUES.nbytes / 4


@pytest.mark.parametrize("runahead", [False, True])
def test_loop_of_functions_takes_the_storage_of_one_copy(shared_cluster, tmp_path, runahead):
    with connect_with_capacity(shared_cluster, 0.9, runahead=runahead) as client:
        series = open_uncompressed(tmp_path).rechunk(SERIES_CHUNKS)
        for _ in range(3):
            series = series.map_blocks(increment_tile, dtype=float)
        assert_same(series.max(axis=0), (VALUES + 1 + 1 + 1).max(axis=0))
        assert_same(series, VALUES + 1 + 1 + 1)
        assert_read_count(client, 1)
        assert (count_recomputed_tiles(client), client.get_stats()["bytes_cached"]) == (0, VALUES.nbytes)


def test_input_that_the_program_still_uses_is_replaced_only_once(client, tmp_path):
    series = open_uncompressed(tmp_path).rechunk(SERIES_CHUNKS)
    for _ in range(3):
        result = series.map_blocks(increment_tile, dtype=float)
        assert_same(result.max(axis=0), (VALUES + 1).max(axis=0))
        assert_same(series.min(axis=0), VALUES.min(axis=0))
    assert_read_count(client, 2)


def test_error_of_a_function_that_frees_its_input_leaves_the_input_intact(client, tmp_path):
    series = open_uncompressed(tmp_path).rechunk(SERIES_CHUNKS)
    series[5, 13, 7] = series[0, 19, 23] = np.nan
    with pytest.raises(KeyError) as caught:
        series = series.map_blocks(check_tile, dtype=float)
    fault = ro.get_fault(caught.value)
    assert fault.tile_slices == (slice(0, 24), slice(12, 16), slice(5, 10))
    assert len(fault.find_failures()) == 2
    series[5, 13, 7], series[0, 19, 23] = VALUES[5, 13, 7], VALUES[0, 19, 23]
    assert_same(series, VALUES)
    assert_same(series.map_blocks(check_tile, dtype=float), VALUES + 1)


def test_evicted_rechunk_is_cached_again_with_one_read(client, tmp_path):
    series = open_uncompressed(tmp_path).rechunk(SERIES_CHUNKS)
    assert_same(ro.asarray(VALUES[:18]), VALUES[:18])
    assert client.get_stats()["bytes_cached"] == 0
    client.sync()
    for step in range(3):
        assert_same(series[step::3].max(axis=0), VALUES[step::3].max(axis=0))
    assert_read_count(client, 2)


@pytest.mark.parametrize("capacity", [0.9, 1.1])
def test_evicted_result_is_cached_again_with_one_read(shared_cluster, tmp_path, capacity):
    with connect_with_capacity(shared_cluster, capacity, runahead=False) as client:
        result = open_uncompressed(tmp_path).rechunk(SERIES_CHUNKS).map_blocks(increment_tile, dtype=float)
        assert ro.ones(int(0.9 * capacity * VALUES.size)).persist().sum() > 0
        assert client.get_stats()["bytes_cached"] == 0
        client.sync()
        for axis in range(3):
            assert_same(result.max(axis=axis), (VALUES + 1).max(axis=axis))
        assert_read_count(client, 2)
        assert count_recomputed_tiles(client) == SERIES_TILE_COUNT


def test_later_variable_of_a_dataset_does_not_evict_the_first(client, tmp_path):
    first, second = (open_uncompressed(tmp_path, name).rechunk(SERIES_CHUNKS) for name in "uv")
    assert_same(first.max(axis=0), VALUES.max(axis=0))
    assert_read_count(client, 1)
    assert_same(second.max(axis=0), VALUES.max(axis=0))
    assert_read_count(client, 2)


def test_points_of_an_unstored_built_in_result_are_stored_at_once(shared_cluster, tmp_path):
    values = make_values((40, 200, 240))
    capacity = 0.9 * values.nbytes / VALUES.nbytes
    with connect_with_capacity(shared_cluster, capacity, max_block_elements=1 << 18) as client:
        series = open_uncompressed(tmp_path, values=values).rechunk((-1, 100, 60))
        means = xr.DataArray(series, dims=("t", "y", "x")).rolling(y=3, x=3, center=True).mean()
        rows, columns = [1, 99, 100, 5, 198], [59, 1, 60, 50, 238]
        points = means.data[:, rows, columns]
        zarr.open_array(tmp_path / "archive")[...] = 0
        assert_same(ro.asarray(values[:30]), values[:30])
        assert client.get_stats()["bytes_cached"] == 0
        windows = np.lib.stride_tricks.sliding_window_view(np.pad(values, 1)[1:-1], (3, 3), (1, 2))
        assert_same(points, windows[:, rows, columns].mean(axis=(2, 3)), 1e-9)


def test_corrupt_chunk_is_reported_by_the_rechunk(client, tmp_path):
    archive = open_archive(tmp_path)
    (tmp_path / "archive/c/7/0/0").write_bytes(b"not a chunk")
    with pytest.raises((ro.CorruptSourceError, ro.SourceChangedError)):
        archive.rechunk(SERIES_CHUNKS)
    assert client.get_stats()["bytes_cached"] == 0


def test_rechunk_is_published_as_a_reference(client, tmp_path):
    client.publish("series", open_archive(tmp_path).rechunk(SERIES_CHUNKS), allow_references=True)
    try:
        assert_same(client.get_published("series"), VALUES)
    finally:
        client.unpublish("series")


def smooth_tile(tile):
    return tile + np.roll(tile, 1, 1) + np.roll(tile, -1, 2)


def overlap_tiles(array, boundary):
    return ro.map_overlap(smooth_tile, array, depth=(0, 1, 1), boundary=boundary, dtype=float)


def test_result_of_a_stencil_keeps_one_cell_per_tile(client, tmp_path):
    """Its consumers have at most one task per cell."""
    result = overlap_tiles(open_archive(tmp_path).rechunk((-1, 2, 3)), "nearest")
    assert get_read_grid(result.get_expression()) == result.tiles


STEPS = [
    lambda x: x.map_blocks(increment_tile, dtype=float),
    lambda x: overlap_tiles(x, "nearest"),
    lambda x: overlap_tiles(x, "periodic"),
    lambda x: x[:, ::-1].map_blocks(increment_tile, dtype=float),
    lambda x: (x - np.roll(x, 3, 2)).map_blocks(increment_tile, dtype=float),
    lambda x: x - x.mean(axis=0),
    lambda x: x / (1 + x.std(axis=(1, 2), keepdims=True)),
    lambda x: x - x[::5, 1:, 2:].mean(),
    lambda x: x - x[np.arange(24) % 3 == 1].sum(axis=(0, 2), keepdims=True),
    lambda x: x.cumsum(axis=0),
]


def run_random_program(cluster, directory, seed, capacity):
    generator = np.random.default_rng(seed)
    with connect_with_capacity(cluster, capacity, mode=("precise", "deferred")[seed % 2]) as client:
        arrays = [open_archive(directory).rechunk((-1, 2, 3))]
        for index in generator.choice(len(STEPS), 4):
            arrays.append(STEPS[index](arrays[-1]))
            client.sync()  # The next line's plan depends on the free storage.
        return [arrays[index].compute() for index in (-1, generator.integers(4))]


@pytest.mark.parametrize("seed", mark_long_seeds(range(3), 1))
def test_program_has_the_same_bits_with_and_without_the_cache(shared_cluster, tmp_path, seed):
    capacity = (0.8, 0.95, 1.5)[seed % 3]
    results = run_random_program(shared_cluster, tmp_path / "cached", seed, capacity)
    with patch.object(ResultCache, "plan_launch", lambda *_: None):
        uncached_results = run_random_program(shared_cluster, tmp_path / "uncached", seed, capacity)
    np.testing.assert_array_equal(results, uncached_results)
    np.testing.assert_allclose(results, run_random_program(shared_cluster, tmp_path, seed, 100), 1e-7, 1e-7)


@pytest.mark.parametrize("seed", mark_long_seeds([1, 0, 5], 1))
def test_random_program_with_errors_and_aliases_equals_numpy(shared_cluster, tmp_path, seed):
    compare_random_program(shared_cluster, tmp_path, seed)


@pytest.mark.long
@pytest.mark.parametrize("run_steps", [run_job, run_xarray_job])
def test_main_job_reads_its_archive_once(shared_cluster, tmp_path, run_steps):
    archive = GeneratedArchive((480, 40, 48), 3)
    inputs, nbytes = archive.make_inputs((4, 6)), 4 * 480 * 40 * 48
    write_archive(archive, tmp_path / "archive")
    file_bytes = sum(path.stat().st_size for path in (tmp_path / "archive").rglob("*") if path.is_file())
    capacity = 1.2 * nbytes / VALUES.nbytes
    with connect_with_capacity(shared_cluster, capacity, max_block_elements=1 << 14) as client:
        run = time_job(client, lambda: ro.from_zarr(tmp_path / "archive"), inputs, None, run_steps=run_steps)
        outputs = Outputs(*map(np.asarray, run.result))
        assert client.get_stats()["bytes_read"] <= file_bytes
    verify_outputs(outputs, compute_expected_outputs(archive, inputs), inputs)


@pytest.mark.long
def test_nodes_free_the_input_while_the_function_runs(tmp_path):
    """The storage of these nodes is real, and less than that of the input and the result together."""
    shape = (64, 512, 1024)
    zarr.create_array(tmp_path / "ones", shape=shape, chunks=(1, *shape[1:]), dtype="f8", fill_value=1)
    with (
        ro.LocalCluster(nodes=2, executors_per_node=1, memory_limit="368MiB", disk_limit="4MiB") as cluster,
        ro.connect(cluster.address, runahead=False) as client,
    ):
        series = ro.from_zarr(tmp_path / "ones").rechunk((-1, 32, 128))
        assert 2 * client.session.channel.limits.capacity_bytes / 0.9 < 2 * series.nbytes
        series = ro.map_overlap(smooth_tile, series, depth=(0, 1, 1), boundary="nearest", dtype=float)
        series = series.map_blocks(increment_tile, dtype=float)
        assert series.sum().compute() == 4 * series.size
        assert (count_recomputed_tiles(client), client.get_stats()["bytes_cached"]) == (0, series.nbytes)


def fill_corner_randomly(tile, block_id):
    return tile + (np.random.random() if block_id == (0, 3, 3) else 0)


def fill_corner_with_time(tile, block_id):
    return tile + (time.time() if block_id == (0, 3, 3) else 0)


def add_saved_offset(tile, path):
    return tile + np.load(path)


@pytest.mark.parametrize("function", [fill_corner_randomly, fill_corner_with_time, add_saved_offset])
def test_result_that_fits_is_stored_if_its_function_may_not_repeat(shared_cluster, tmp_path, function):
    np.save(path := tmp_path / "offset.npy", 1)
    arguments = {"path": path} if function is add_saved_offset else {}
    with connect_with_capacity(shared_cluster, 1.7) as client:
        result = open_archive(tmp_path).rechunk(SERIES_CHUNKS).map_blocks(function, dtype=float, **arguments)
        expected = result.compute()
        np.save(path, 2)
        assert ro.ones(int(0.9 * client.session.get_free_bytes()) // 8).persist().sum() > 0
        assert client.get_stats()["bytes_cached"] == 0
        np.testing.assert_array_equal(result, expected)


def find_blocks(stage, block, version):
    return {key[1] for key in group_reads(stage.get_block_reads(block)) if key[0] == version.id}


@pytest.mark.parametrize("boundary", ["nearest", {1: "nearest", 2: "periodic"}, "periodic"])
@pytest.mark.parametrize("steps", [(1, 1), (1, -1), (-1, -1)])
def test_release_waits_for_all_readers_of_its_block_and_for_few_others(client, tmp_path, boundary, steps):
    values = make_values((24, 24, 20))
    series = open_uncompressed(tmp_path, values=values).rechunk((-1, 8, 1))
    with patch.object(cache_planning, "plan_release", wraps=cache_planning.plan_release) as plan_release:
        overlap_tiles(series[:, :: steps[0], :: steps[1]], boundary)
    stage = plan_release.call_args.args[0]
    for release in cache_planning.plan_release(*plan_release.call_args.args).stages:
        inputs = [
            find_blocks(stage, task, release.released) for task in range(stage.loop.placement.block_count)
        ]
        assert len(inputs) >= 30
        for block in range(release.loop.placement.block_count):
            awaited = find_blocks(release, block, stage.outputs[0].version)
            assert awaited >= {task for task, blocks in enumerate(inputs) if block in blocks}
            assert len(awaited) <= 3 * 7


def add_shifted_copies(tile):
    return tile + np.roll(tile, (1, -1), (1, 2)) + np.roll(tile, (-2, 1), (1, 2))


@pytest.mark.parametrize("boundary", ["nearest", "periodic", "reflect", "none", 7])
@pytest.mark.parametrize("shape", [(12, 128, 160), (12, 131, 161)])
def test_stencil_replaces_its_input_with_little_more_than_one_copy(shared_cluster, tmp_path, boundary, shape):
    def apply_stencil(array):
        return ro.map_overlap(add_shifted_copies, array, depth=(0, 2, 1), boundary=boundary, dtype=float)

    values, chunks = make_values(shape), (-1, 32, 32)
    with connect_to_empty_cluster(shared_cluster):
        expected = apply_stencil(ro.asarray(values, chunks=chunks)).compute()
    with connect_with_capacity(shared_cluster, 0.9 * values.nbytes / VALUES.nbytes) as client:
        result = apply_stencil(open_uncompressed(tmp_path, values=values).rechunk(chunks))
        np.testing.assert_array_equal(result, expected)
        assert count_recomputed_tiles(client) == 0
        assert client.get_stats()["bytes_read"] <= values.nbytes


@pytest.mark.parametrize("reduce_rows", [lambda x: x.sum(axis=2), lambda x: np.isfinite(x).sum(axis=2)])
def test_reduction_across_wide_tiles_has_one_task_per_cached_block(shared_cluster, tmp_path, reduce_rows):
    values = make_values((12, 8, 384)).astype("f4")
    with connect_with_capacity(shared_cluster, 0.9 * values.nbytes / VALUES.nbytes) as client:
        series = open_uncompressed(tmp_path, values=values).rechunk((-1, 1, 48))
        with patch.object(
            ResultCache, "plan_launch", autospec=True, side_effect=ResultCache.plan_launch
        ) as plan:
            result = reduce_rows(series).compute()
        np.testing.assert_allclose(result, reduce_rows(values), atol=1e-3)
        assert plan.call_args_list[0].args[1].stages[0].loop.placement.block_count == 8 * 8
        assert client.get_stats()["cache_hits"]
