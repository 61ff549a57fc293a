"""Blocks of a result that is not stored stay on the nodes until their storage is needed."""

from unittest.mock import patch

import numpy as np
import pytest
import zarr

import reorder as ro
from reorder.driver.frontend.result_cache import ResultCache
from tests.array_support import assert_same
from tests.capacity_support import (
    SERIES_CHUNKS,
    SERIES_TILE_COUNT,
    VALUES,
    connect_with_capacity,
    count_recomputed_tiles,
    open_archive,
)
from tests.support import mark_long_seeds, wait_until


@pytest.fixture
def client(shared_cluster):
    """One copy of the archive fits twice over without a backup, but not once with it."""
    with connect_with_capacity(shared_cluster, 0.9) as client:
        yield client


@pytest.fixture
def series(client, tmp_path):
    return open_archive(tmp_path).rechunk(SERIES_CHUNKS)


def double_tile(tile):
    return 2 * tile


def check_tile(tile):
    if np.isnan(tile).any():
        raise KeyError("missing value")
    return tile.sum(axis=0)


def get_statistic(client, name):
    client.sync()
    return client.get_stats()[name]


@pytest.mark.parametrize("mode", ["precise", "deferred"])
def test_consumers_read_the_cache_and_not_the_file(shared_cluster, tmp_path, mode):
    with connect_with_capacity(shared_cluster, 0.9, mode=mode) as client:
        result = open_archive(tmp_path).rechunk(SERIES_CHUNKS).map_blocks(double_tile, dtype=float)
        assert_same(result.sum(axis=0), 2 * VALUES.sum(axis=0), 1e-9)
        read_bytes = get_statistic(client, "bytes_read")
        assert_same(result.max(axis=2), 2 * VALUES.max(axis=2))
        assert_same(result[:, [3, 19], [0, 7]], 2 * VALUES[:, [3, 19], [0, 7]])
        assert_same(result, 2 * VALUES)
        ro.to_zarr(result, tmp_path / "result")
        np.testing.assert_array_equal(zarr.open_array(tmp_path / "result")[...], 2 * VALUES)
        assert count_recomputed_tiles(client) == 0
        assert get_statistic(client, "bytes_read") == read_bytes
        assert get_statistic(client, "bytes_cached") == VALUES.nbytes
        assert get_statistic(client, "bytes_stored") < VALUES.nbytes / 4
        del result
        wait_until(lambda: get_statistic(client, "bytes_cached") == 0)


def test_part_of_a_result_is_cached_if_the_whole_does_not_fit(shared_cluster, tmp_path):
    with connect_with_capacity(shared_cluster, 0.45, runahead=False) as client:
        result = open_archive(tmp_path, (24, 4, 5)).map_blocks(double_tile, dtype=float)
        assert_same(result.max(axis=(1, 2)), 2 * VALUES.max(axis=(1, 2)))
        assert count_recomputed_tiles(client) == SERIES_TILE_COUNT
        cached_fraction = get_statistic(client, "bytes_cached") / VALUES.nbytes
        assert 0.5 < cached_fraction < 0.9
        assert_same(result.min(axis=(1, 2)), 2 * VALUES.min(axis=(1, 2)))
        assert count_recomputed_tiles(client) == round((2 - cached_fraction) * SERIES_TILE_COUNT)


def test_stored_result_evicts_the_cache_and_is_not_refused(client, series):
    result = series.map_blocks(double_tile, dtype=float)
    assert get_statistic(client, "bytes_cached") == VALUES.nbytes
    stored = ro.asarray(VALUES[:18])
    assert_same(stored, VALUES[:18])
    assert (get_statistic(client, "bytes_cached"), get_statistic(client, "cache_evictions")) == (0, 1)
    assert_same(result.max(axis=(1, 2)), 2 * VALUES.max(axis=(1, 2)))
    assert count_recomputed_tiles(client) >= SERIES_TILE_COUNT
    del stored
    client.sync()
    assert_same(result.min(axis=(1, 2)), 2 * VALUES.min(axis=(1, 2)))
    assert get_statistic(client, "bytes_cached") == VALUES.nbytes


def test_rechunk_that_is_not_stored_is_read_once(shared_cluster, tmp_path):
    with connect_with_capacity(shared_cluster, 2) as client:
        series = open_archive(tmp_path).rechunk(SERIES_CHUNKS)
        assert_same(series.map_blocks(check_tile, drop_axis=0, dtype=float), VALUES.sum(axis=0), 1e-9)
        read_bytes = get_statistic(client, "bytes_read")
        assert_same((series + 1).map_blocks(check_tile, drop_axis=0), (VALUES + 1).sum(axis=0), 1e-9)
        assert get_statistic(client, "bytes_read") == read_bytes
        zarr.open_array(tmp_path / "archive")[...] = -VALUES
        reopened = ro.from_zarr(tmp_path / "archive").rechunk(SERIES_CHUNKS)
        assert_same(reopened.map_blocks(check_tile, drop_axis=0, dtype=float), -VALUES.sum(axis=0), 1e-9)


def test_fault_of_a_consumer_can_be_examined_after_an_eviction(client, series):
    series[5, 9, 7] = series[0, 19, 23] = np.nan
    result = series.map_blocks(double_tile, dtype=float)
    hit_count = get_statistic(client, "cache_hits")
    with pytest.raises(KeyError) as caught:
        result.map_blocks(check_tile, drop_axis=0, dtype=float)
    fault = ro.get_fault(caught.value)
    assert fault.tile_slices == (slice(0, 24), slice(8, 12), slice(5, 10))
    assert (count_recomputed_tiles(client), get_statistic(client, "cache_hits")) == (0, hit_count + 1)
    assert_same(ro.asarray(VALUES[:18]), VALUES[:18])
    assert get_statistic(client, "bytes_cached") == 0
    assert [item.tile_slices[1:] for item in fault.find_failures()] == [
        (slice(8, 12), slice(5, 10)),
        (slice(16, 20), slice(20, 24)),
    ]
    with pytest.raises(KeyError):
        fault.rerun_task()


def test_failed_function_leaves_nothing_in_the_cache(client, series):
    series[5, 9, 7] = np.nan
    with pytest.raises(KeyError):
        series.map_blocks(lambda tile: tile + check_tile(tile), dtype=float)
    assert get_statistic(client, "bytes_cached") == 0
    series[5, 9, 7] = VALUES[5, 9, 7]
    result = series.map_blocks(lambda tile: tile + check_tile(tile), dtype=float)
    assert_same(result.max(axis=0), (VALUES + VALUES.sum(axis=0)).max(axis=0), 1e-9)


def test_results_that_fit_do_not_use_the_cache(shared_cluster, tmp_path):
    with connect_with_capacity(shared_cluster, 20) as client:
        result = ro.apply_gufunc(np.sort, "(i)->(i)", open_archive(tmp_path).T, allow_rechunk=True)
        assert_same(result, np.sort(VALUES.T))
        assert get_statistic(client, "bytes_cached") == 0


CONSUMERS = {
    "sum": lambda x: x.sum(axis=1),
    "nanstd": lambda x: np.nanstd(x[::-1] * x, axis=(0, 2)),
    "argmax": lambda x: x.argmax(axis=0),
    "contraction": lambda x: np.tensordot(VALUES[:, 0, :2], x, (0, 0)),
    "scan": lambda x: x.cumsum(axis=1).mean(axis=(0, 2)),
    "gradient": lambda x: np.gradient(x, axis=1).var(axis=(1, 2)),
    "window": lambda x: np.lib.stride_tricks.sliding_window_view(x, 3, 2).max(axis=-1).sum(axis=(0, 1)),
    "points": lambda x: x[:, [19, 0, 7], [3, 23, 7]],
    "mask": lambda x: x[x > 50],
    "median": lambda x: np.median(x, axis=0),
    "histogram": lambda x: np.histogram(x, 7, (-40, 40))[0],
    "function": lambda x: x.map_blocks(check_tile, drop_axis=0, dtype=float),
    "chain": lambda x: (x - x.map_blocks(np.sin, dtype=float)).sum(axis=(1, 2)),
    "gather": lambda x: x,
}
NUMPY_CONSUMERS = CONSUMERS | {"function": check_tile, "chain": lambda x: (x - np.sin(x)).sum(axis=(1, 2))}


def compute_consumers(cluster, directory, seed):
    """Return the bytes of each result of a random program, and the statistics of the client."""
    generator, results = np.random.default_rng(seed), []
    chunks = [(2, 20, 24), (24, 4, 5), (6, 7, 9)][seed % 3]
    capacity, mode = generator.choice([0.6, 0.9, 1.05]), generator.choice(["precise", "deferred"]).item()
    with connect_with_capacity(cluster, capacity, mode=mode) as client:
        array = open_archive(directory, chunks).rechunk(SERIES_CHUNKS).map_blocks(double_tile, dtype=float)
        for name in generator.choice(list(CONSUMERS), 6):
            values = CONSUMERS[name](array).compute()
            np.testing.assert_allclose(values, NUMPY_CONSUMERS[name](2 * VALUES), 1e-9, 1e-9)
            results.append((name, values.tobytes()))
            if generator.random() < 0.25:
                assert ro.asarray(VALUES[: int(20 * capacity)]).size
                client.sync()  # The next line's plan depends on the free storage.
        client.sync()
        return results, client.get_stats()


@pytest.mark.parametrize("seed", mark_long_seeds(range(24), 1))
def test_program_has_the_same_bits_with_and_without_the_cache(shared_cluster, tmp_path, seed):
    results, _ = compute_consumers(shared_cluster, tmp_path / "cached", seed)
    with patch.object(ResultCache, "plan_launch", lambda *_: None):
        uncached_results, statistics = compute_consumers(shared_cluster, tmp_path / "uncached", seed)
    assert statistics["cache_hits"] == 0
    assert results == uncached_results
