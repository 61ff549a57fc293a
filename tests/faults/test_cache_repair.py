"""P10 for the cache: after the loss of a node, only its blocks are computed again."""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import zarr

import reorder as ro
from tests.array_support import assert_same
from tests.capacity_support import (
    SERIES_CHUNKS,
    SERIES_TILE_COUNT,
    VALUES,
    connect_with_capacity,
    count_recomputed_tiles,
    open_archive,
)
from tests.support import wait_until

NODE_COUNT = 5


@pytest.fixture(scope="module")
def cluster():
    with ro.LocalCluster(nodes=NODE_COUNT, executors_per_node=1, memory_limit="256MiB") as cluster:
        yield cluster


@pytest.fixture
def client(cluster, request):
    with connect_with_capacity(cluster, getattr(request, "param", 1.2), runahead=False) as client:
        yield client


@pytest.fixture
def kill_node(cluster, client, request):
    def kill_and_wait(index):
        client.sync()
        recovery_count = client.get_stats()["recoveries"]
        cluster.kill_node(index)
        request.addfinalizer(lambda: cluster.restart_node(index, wipe=True))
        wait_until(lambda: client.get_stats()["recoveries"] > recovery_count)

    return kill_and_wait


def count_repaired_blocks(client):
    return client.session.inspect_core(lambda core: core.statistics["cache_blocks_repaired"])


def subtract_neighbors(tile):
    return np.roll(tile, 1, 1) - np.roll(tile, -1, 2)


def test_rechunk_keeps_the_blocks_of_the_other_nodes(client, kill_node, tmp_path):
    series = open_archive(tmp_path).rechunk(SERIES_CHUNKS)
    kill_node(0)
    assert client.get_stats()["bytes_cached"] == VALUES.nbytes
    assert_same(series.max(axis=0), VALUES.max(axis=0))
    assert count_repaired_blocks(client) > 0
    zarr.open_array(tmp_path / "archive")[:] = 0
    assert_same(series, VALUES)


@pytest.mark.parametrize("client", [1.1], indirect=True)  # A result that fits is stored.
def test_functions_run_again_only_for_the_lost_tiles(client, kill_node, tmp_path):
    series = open_archive(tmp_path).rechunk(SERIES_CHUNKS)
    result = ro.map_overlap(subtract_neighbors, series, depth=(0, 1, 1), boundary="periodic", dtype=float)
    result = result.map_blocks(np.negative, dtype=float)
    kill_node(1)
    assert_same(result, -subtract_neighbors(VALUES))
    assert 0 < count_recomputed_tiles(client) == 2 * count_repaired_blocks(client) < SERIES_TILE_COUNT


def test_changed_source_does_not_enter_the_cache(client, kill_node, tmp_path):
    series = open_archive(tmp_path).rechunk(SERIES_CHUNKS)
    kill_node(2)
    zarr.open_array(tmp_path / "archive")[0] = 0
    with pytest.raises(ro.SourceChangedError):
        series.max(axis=0).compute()
    assert client.get_stats()["bytes_cached"] == 0


def increment_slowly(tile):
    time.sleep(0.3)
    return tile + 1


@pytest.mark.long
@pytest.mark.parametrize("client", [0.9], indirect=True)
@pytest.mark.parametrize("fault", ["node", "cancellation"])
def test_interrupted_repair_costs_no_value(cluster, client, kill_node, request, tmp_path, fault):
    def inject_fault():
        wait_until(lambda: client.session.inspect_core(lambda core: core.cached_versions.is_repairing))
        time.sleep(0.1)
        client.cancel() if fault == "cancellation" else cluster.kill_node(4)

    result = open_archive(tmp_path).rechunk(SERIES_CHUNKS).map_blocks(increment_slowly, dtype=float)
    kill_node(3)
    if fault == "node":
        request.addfinalizer(lambda: cluster.restart_node(4, wipe=True))
    with ThreadPoolExecutor() as pool:
        injection = pool.submit(inject_fault)
        if fault == "cancellation":
            with pytest.raises(ro.LaunchCancelledError):
                result.max(axis=0).compute()
        assert_same(result.max(axis=0), VALUES.max(axis=0) + 1)
        injection.result()
    assert_same(result, VALUES + 1)
