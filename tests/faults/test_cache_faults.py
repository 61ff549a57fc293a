"""P5 and P9 on real processes, for results whose blocks are in the evictable cache."""

import importlib
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import patch

import numpy as np
import pytest
import zarr

import reorder as ro
from reorder.driver.core import machine
from tests.array_support import assert_same
from tests.capacity_support import (
    SERIES_CHUNKS,
    VALUES,
    connect_with_capacity,
    count_recomputed_tiles,
    open_archive,
    retry_slow_increment,
)
from tests.support import kill_node_when, wait_for_recovery, wait_until


@pytest.fixture(scope="module")
def cluster():
    with ro.LocalCluster(nodes=3, executors_per_node=1, memory_limit="256MiB") as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    """A result of the size of the archive is not stored, and fits in the cache."""
    with connect_with_capacity(cluster, 0.9, commit_interval=3600) as client:
        yield client


@pytest.fixture
def series(client, tmp_path):
    return open_archive(tmp_path).rechunk(SERIES_CHUNKS)


def double_slowly(tile, block_id):
    time.sleep(0.05)
    print("double", *block_id)
    return 2 * tile


def sum_slowly(tile, block_id):
    time.sleep(0.05)
    print("sum", 0, *block_id)
    return tile.sum(axis=0)


def is_cache_in_use(core):
    return any(entry.cache_plan and entry.summary.tile_count > 8 for entry in core.window.running)


def kill_during_launch(cluster, client):
    kill_node_when(cluster, client, 0, is_cache_in_use)


def evict_cache(client):
    assert client.get_stats()["bytes_cached"] == VALUES.nbytes
    assert_same(ro.asarray(VALUES[:18]), VALUES[:18])
    assert client.get_stats()["bytes_cached"] == 0
    client.sync()


@pytest.mark.long
@pytest.mark.parametrize("mode", ["precise", "deferred"])
@pytest.mark.parametrize("moment", ["fill", "after fill", "read", "before the commit of a read"])
def test_loss_of_a_node_costs_no_value_and_repeats_no_output(
    cluster, request, tmp_path, capsys, moment, mode
):
    request.addfinalizer(lambda: cluster.restart_node(0, wipe=True))
    with (
        connect_with_capacity(cluster, 0.9, commit_interval=3600, mode=mode) as client,
        ThreadPoolExecutor() as pool,
    ):
        series, kills = open_archive(tmp_path).rechunk(SERIES_CHUNKS), []
        if moment == "fill":
            kills.append(pool.submit(kill_during_launch, cluster, client))
        result = series.map_blocks(double_slowly, dtype=float)
        client.sync()
        if moment == "after fill":
            cluster.kill_node(0)
        if moment == "read":
            kills.append(pool.submit(kill_during_launch, cluster, client))
        sums = result.map_blocks(sum_slowly, drop_axis=0, dtype=float)
        maxima = result.max(axis=0)
        if moment == "before the commit of a read":
            wait_until(lambda: client.session.inspect_core(lambda core: core.window.is_empty))
            assert client.session.queue.has_uncommitted_launches()
            cluster.kill_node(0)
        assert_same(sums, 2 * VALUES.sum(axis=0), 1e-9)
        assert_same(maxima, 2 * VALUES.max(axis=0))
        assert_same(result, 2 * VALUES)
        assert [kill.result() for kill in kills] == [None] * len(kills)
        wait_for_recovery(client)
        assert client.get_faults() == []
    expected_lines = [f"{name} 0 {i} {j}" for name in ("double", "sum") for i, j in np.ndindex(5, 5)]
    assert capsys.readouterr().out.splitlines() == expected_lines


def test_changed_source_gives_the_old_values_or_an_error(client, series, tmp_path):
    result = series.map_blocks(np.negative, dtype=float)
    client.sync()
    zarr.open_array(tmp_path / "archive")[0] = 0
    assert_same(result.max(axis=0), (-VALUES).max(axis=0))
    evict_cache(client)
    with pytest.raises(ro.SourceChangedError):
        result.sum().compute()
    assert client.get_stats()["bytes_cached"] == 0


def test_edited_function_does_not_read_the_cache_of_the_earlier_one(client, series, tmp_path, monkeypatch):
    path = tmp_path / "cached_module.py"
    path.write_text("def scale(tile):\n    return 2 * tile\n")
    monkeypatch.syspath_prepend(tmp_path)
    module = importlib.import_module("cached_module")
    try:
        before = series.map_blocks(module.scale, dtype=float)
        client.sync()
        path.write_text("def scale(tile):\n    return 30 * tile\n")
        after = series.map_blocks(importlib.reload(module).scale, dtype=float)
    finally:
        del sys.modules["cached_module"]
    for result, factor in [(after, 30), (before, 2), (before, 2), (after, 30)]:
        assert_same(result.max(axis=(0, 1)), factor * VALUES.max(axis=(0, 1)))
    assert client.get_stats()["cache_hits"] and client.get_stats()["cache_evictions"]


def test_rare_difference_never_enters_the_cache(client, series, tmp_path):
    (path := tmp_path / "offset").write_text("0")

    def add_offset(tile, block_id):
        return tile + (float(path.read_text()) if block_id == (0, 3, 2) else 0)

    result = series.map_blocks(add_offset, dtype=float)
    path.write_text("1e-9")
    assert_same(result, VALUES)
    evict_cache(client)
    for _ in range(2):
        with pytest.raises(ro.RecomputationError, match=r"other values for tile \(0, 3, 2\)"):
            result.max(axis=(0, 1)).compute()
    path.write_text("0")
    assert_same(result.max(axis=(0, 1)), VALUES.max(axis=(0, 1)))
    assert client.get_stats()["bytes_cached"] == VALUES.nbytes
    assert_same(result, VALUES)


def test_wrong_prediction_of_a_forwarded_function_does_not_enter_the_cache(client, series):
    """The fork is confined, so it predicts another factor than the program then uses."""
    first = series.map_blocks(np.negative, dtype=float)
    factor = 2 if client.session.is_predicting else 3
    second = first.map_blocks(lambda tile: factor * tile, dtype=float)
    assert_same(second.max(axis=0), (-3 * VALUES).max(axis=0))
    assert client.get_stats()["launches_forwarded"] > 0
    assert_same(second, -3 * VALUES)


@pytest.mark.long
def test_retry_fills_the_cache_with_the_tiles_that_it_adopts(client, series):
    result = retry_slow_increment(client, series)
    assert client.get_stats()["tasks_reused"] >= 15
    assert_same(result, VALUES + 1)
    assert count_recomputed_tiles(client) == 0


@pytest.mark.long
def test_nodes_without_room_for_the_cache_run_the_ordinary_plan(tmp_path):
    """The driver overestimates the storage, as it does if the blocks of the nodes are uneven."""
    compute_limits, shape = machine.compute_limits, (96, 1024, 1024)
    archive = zarr.create_array(
        tmp_path / "ones", shape=shape, chunks=(1, 1024, 1024), dtype="f8", fill_value=1
    )

    def compute_large_limits(*arguments):
        return compute_limits(*arguments)._replace(capacity_bytes=int(0.9 * archive.nbytes))

    with (
        ro.LocalCluster(nodes=2, executors_per_node=1, memory_limit="256MiB", disk_limit="16MiB") as cluster,
        patch.object(machine, "compute_limits", compute_large_limits),
        ro.connect(cluster.address, runahead=False) as client,
    ):
        result = ro.from_zarr(tmp_path / "ones").map_blocks(np.negative, dtype=float)
        assert result.sum().compute() == -archive.size
        assert (count_recomputed_tiles(client) >= shape[0], client.get_stats()["bytes_cached"]) == (True, 0)


@pytest.mark.long
def test_backup_that_has_no_room_beside_the_cache_evicts_it(tmp_path):
    compute_limits, capacities = machine.compute_limits, []

    def compute_large_limits(*arguments):
        capacities.append((limits := compute_limits(*arguments)).capacity_bytes)
        return limits._replace(capacity_bytes=int(1.3 * limits.capacity_bytes))

    with (
        ro.LocalCluster(nodes=2, executors_per_node=1, memory_limit="256MiB", disk_limit="16MiB") as cluster,
        patch.object(machine, "compute_limits", compute_large_limits),
        ro.connect(cluster.address, runahead=False, commit_interval=3600) as client,
    ):
        shape = (int(1.35 * capacities[-1]) >> 20, 1 << 17)
        zarr.create_array(tmp_path / "ones", shape=shape, chunks=(1, 1 << 17), dtype="f8", fill_value=1)
        result = ro.from_zarr(tmp_path / "ones").map_blocks(np.negative, dtype=float)
        stored = ro.from_zarr(tmp_path / "ones")[: int(0.4 * shape[0])].map_blocks(np.positive, dtype=float)
        assert client.get_stats()["bytes_cached"] == result.nbytes
        client.sync()
        assert (client.get_stats()["bytes_cached"], client.get_stats()["cuts_abandoned"]) == (0, 1)
        assert (stored.sum().compute(), result.sum().compute()) == (stored.size, -result.size)
