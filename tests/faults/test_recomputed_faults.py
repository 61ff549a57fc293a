"""P5 and P9 on real processes, for results that keep only their digests."""

import importlib
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import zarr

import reorder as ro
from tests.array_support import assert_same
from tests.capacity_support import (
    SERIES_CHUNKS,
    VALUES,
    connect_with_capacity,
    count_recomputed_tiles,
    open_archive,
    retry_slow_increment,
)
from tests.support import get_next_lineno, kill_node_when, wait_for_recovery, wait_until

CLUSTER_OPTIONS = {"nodes": 3, "executors_per_node": 1, "memory_limit": "256MiB"}


@pytest.fixture(scope="module")
def cluster():
    with ro.LocalCluster(**CLUSTER_OPTIONS) as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    with connect_with_capacity(cluster, 0.4) as client:
        yield client


@pytest.fixture
def series(client, tmp_path):
    return open_archive(tmp_path).rechunk(SERIES_CHUNKS)


def double_slowly(tile, block_id):
    time.sleep(0.05)
    print(*block_id)
    return 2 * tile


def kill_during_launch(cluster, client):
    kill_node_when(
        cluster, client, 0, lambda core: any(item.summary.tile_count > 30 for item in core.window.running)
    )


@pytest.fixture
def restart_node(cluster):
    """Also after a failure, because the tests of this module share the cluster."""
    yield
    cluster.restart_node(0, wipe=True)


@pytest.mark.long
@pytest.mark.parametrize("moment", ["launch", "between", "consumer"])
@pytest.mark.usefixtures("restart_node")
def test_loss_of_a_node_costs_no_value_and_repeats_no_output(cluster, client, series, capsys, moment):
    with ThreadPoolExecutor() as pool:
        kill = pool.submit(kill_during_launch, cluster, client) if moment == "launch" else None
        result = series.map_blocks(double_slowly, dtype=float)
        client.sync()
        if moment == "between":
            cluster.kill_node(0)
        kill = pool.submit(kill_during_launch, cluster, client) if moment == "consumer" else kill
        assert_same(result.sum(axis=0), 2 * VALUES.sum(axis=0), 1e-9)
        assert kill is None or kill.result() is None
    wait_for_recovery(client)
    assert count_recomputed_tiles(client) > 0
    assert capsys.readouterr().out.splitlines() == [f"0 {i} {j}" for i, j in np.ndindex(5, 5)]


def test_changed_source_is_an_error_and_not_a_new_value(series, tmp_path):
    result = series.map_blocks(np.negative, dtype=float)
    zarr.open_array(tmp_path / "archive")[0] = 0
    with pytest.raises(ro.SourceChangedError):
        result.sum().compute()


def test_edited_function_does_not_change_an_earlier_result(series, tmp_path, monkeypatch):
    path = tmp_path / "edited_module.py"
    path.write_text("def scale(tile):\n    return 2 * tile\n")
    monkeypatch.syspath_prepend(tmp_path)
    module = importlib.import_module("edited_module")
    try:
        before = series.map_blocks(module.scale, dtype=float)
        path.write_text("def scale(tile):\n    return 30 * tile\n")
        after = series.map_blocks(importlib.reload(module).scale, dtype=float)
    finally:
        del sys.modules["edited_module"]
    assert_same(after - before, 30 * VALUES - 2 * VALUES)


def check_rare_difference_is_reported(directory):
    """One element of one tile depends on a file, which changes after the launch."""
    path = directory / "offset"
    path.write_text("0")

    def add_offset(tile, block_id):
        result = tile.copy()
        if block_id == (0, 3, 2):
            result[0, 0, 0] += float(path.read_text())
        return result

    series = open_archive(directory).rechunk(SERIES_CHUNKS)
    lineno = get_next_lineno()
    result = series.map_blocks(add_offset, dtype=float)
    assert_same(result, VALUES)
    path.write_text("1e-9")
    try:
        values = result.map_blocks(np.positive, dtype=float).compute()
    except ro.RecomputationError as error:
        assert f"(map_blocks) at {__file__}:{lineno} returned other values for tile (0, 3, 2)" in str(error)
    else:
        assert np.array_equal(values, VALUES), "a value that the program had seen has changed"
    assert_same(result[:, :12], VALUES[:, :12])
    path.unlink()
    with pytest.raises(ro.RecomputationError, match="raised FileNotFoundError"):
        result.sum().compute()


def test_rarely_non_deterministic_function_is_reported(client, tmp_path):
    check_rare_difference_is_reported(tmp_path)


@pytest.mark.long
def test_skipped_digest_check_is_detected(tmp_path):
    with (
        ro.LocalCluster(**CLUSTER_OPTIONS, preload=["tests.faults.skipped_digest_check"]) as cluster,
        connect_with_capacity(cluster, 0.4),
        pytest.raises(AssertionError, match="has changed"),
    ):
        check_rare_difference_is_reported(tmp_path)


def test_consumer_of_a_function_of_stored_data_raises_at_its_line(cluster, tmp_path):
    (path := tmp_path / "offset").write_text("0")
    with connect_with_capacity(cluster, 1.5):
        result = ro.asarray(VALUES, chunks=SERIES_CHUNKS).map_blocks(
            lambda tile: tile + float(path.read_text()), dtype=float
        )
        path.write_text("1")
        with pytest.raises(ro.RecomputationError):
            result.sum()


@pytest.mark.long
@pytest.mark.usefixtures("restart_node")
def test_loss_of_a_node_during_a_forwarded_pass(cluster, client, series, capsys):
    with ThreadPoolExecutor() as pool, ro.deferred():
        kill = pool.submit(kill_during_launch, cluster, client)
        result = series.map_blocks(double_slowly, dtype=float)
        total = result.sum(axis=0)
    kill.result()
    assert_same(total, 2 * VALUES.sum(axis=0), 1e-9)
    assert_same(result, 2 * VALUES)
    wait_for_recovery(client)
    assert capsys.readouterr().out.splitlines() == [f"0 {i} {j}" for i, j in np.ndindex(5, 5)]


@pytest.mark.long
def test_retry_adopts_the_finished_tiles_of_every_pass(client, series):
    result = retry_slow_increment(client, series)
    assert client.get_stats()["tasks_reused"] >= 15
    assert_same(result[:, ::10, 0], VALUES[:, ::10, 0] + 1)


def test_idle_nodes_steal_the_slow_tiles_of_a_pass(cluster, tmp_path):
    def sum_slowly(tile, block_id):
        time.sleep(0.2 if block_id[0] == 0 and block_id[1] < 12 else 0)
        return tile.sum(axis=0)

    with connect_with_capacity(cluster, 0.4) as client:
        series = open_archive(tmp_path).rechunk((-1, 1, 1))
        assert_same(series.map_blocks(sum_slowly, drop_axis=0, dtype=float), VALUES.sum(axis=0), 1e-12)
        client.sync()
        assert client.get_stats()["tasks_stolen"] > 0


@pytest.mark.long
def test_forwarded_launch_prints_on_the_last_node(tmp_path, capsys):
    with (
        ro.LocalCluster(**CLUSTER_OPTIONS | {"nodes": 2}) as cluster,
        connect_with_capacity(cluster, 0.4) as client,
    ):
        cluster.kill_node(0)
        wait_until(lambda: client.session.get_statistics()["recoveries"])
        series = open_archive(tmp_path).rechunk(SERIES_CHUNKS)
        with ro.deferred():
            result = series.map_blocks(double_slowly, dtype=float).max(axis=0)
        assert_same(result, 2 * VALUES.max(axis=0))
        assert len(capsys.readouterr().out.splitlines()) == series.npartitions
        assert client.session.forwarder.forwarded_count
        cluster.restart_node(0)
