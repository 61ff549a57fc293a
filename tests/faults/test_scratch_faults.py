"""Killed nodes and clients, and a full file system, while a launch writes to scratch."""

import os
import resource
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
import psutil
import pytest

import reorder as ro
from reorder.primitives.scratch_arrays import ScratchArray
from tests.capacity_support import SERIES_CHUNKS, VALUES, connect_with_capacity, open_archive
from tests.scratch_support import (
    MAP_VALUES,
    connect_with_exchange,
    connect_with_scratch,
    list_scratch_arrays,
    open_maps,
)
from tests.support import wait_until

KILLED_CLIENT = """
import sys, time
from pathlib import Path
from types import SimpleNamespace
import reorder as ro
from tests.capacity_support import SERIES_CHUNKS, connect_with_capacity, open_archive

def wait_in_last_row(tile, block_id):
    time.sleep(600 * (block_id[1] == 4))
    return tile

if address := sys.argv[1]:
    cluster = SimpleNamespace(address=address)
else:
    cluster = ro.LocalCluster(2, "256MiB", executors_per_node=1)
print(0 if address else cluster.launcher.pid, flush=True)
with connect_with_capacity(cluster, 0.25, scratch=Path(sys.argv[2], "scratch")):
    series = open_archive(Path(sys.argv[2])).rechunk(SERIES_CHUNKS)
    series.map_blocks(wait_in_last_row, dtype=float)
"""


def start_cluster(node_count=3, **options):
    return ro.LocalCluster(node_count, "256MiB", executors_per_node=1, **options)


def count_objects(directory):
    """Return the least number of objects of an array, once a second array exists."""
    counts = [len(list(path.glob("*[0-9]"))) for path in list_scratch_arrays(directory)]
    return min(counts) if len(counts) > 1 else 0


def kill_client_in_launch(address, directory):
    """Return the pid of the launcher of the client's own cluster, if address is empty."""
    command = [sys.executable, "-c", KILLED_CLIENT, address, str(directory)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, cwd=Path(__file__).parents[2]) as process:
        try:
            launcher_pid = int(process.stdout.readline())
            wait_until(lambda: count_objects(directory) >= 5)
        finally:
            process.kill()
    return launcher_pid


@pytest.mark.long
@pytest.mark.parametrize("is_random", [False, True])
def test_killed_node_changes_no_value(tmp_path, is_random):
    marker = str(tmp_path / "killed")

    def negate_tile(tile, block_id):
        while block_id[1] == 4 and not os.access(marker, os.F_OK):
            time.sleep(0.01)
        return np.random.default_rng().random() - tile if is_random else -tile

    def kill_node():
        try:
            wait_until(lambda: count_objects(tmp_path) >= 10)
            cluster.kill_node(1)
        finally:
            Path(marker).touch()

    with (
        start_cluster() as cluster,
        connect_with_scratch(cluster, tmp_path) as client,
        ThreadPoolExecutor(1) as pool,
    ):
        series = open_archive(tmp_path).rechunk(SERIES_CHUNKS)
        killing = pool.submit(kill_node)
        result = series.map_blocks(negate_tile, dtype=float)
        killing.result()
        offsets = np.asarray(result) + VALUES
        np.testing.assert_allclose(offsets, np.broadcast_to(is_random * offsets[0], VALUES.shape), atol=1e-9)
        assert offsets.all() == is_random
        assert client.get_faults() == []
        del series
        wait_until(lambda: len(list_scratch_arrays(tmp_path)) == 1)


@pytest.mark.long
def test_node_that_is_killed_while_a_function_reads_the_cache_changes_no_value(tmp_path):
    marker = str(tmp_path / "killed")

    def negate_tile(tile, block_id):
        while block_id[1] == 4 and not os.access(marker, os.F_OK):
            time.sleep(0.01)
        return -tile

    def kill_node():
        try:
            wait_until(lambda: len(list(tmp_path.glob("scratch/*/*/*[0-9]"))) >= 5)
            cluster.kill_node(1)
        finally:
            Path(marker).touch()

    with (
        start_cluster() as cluster,
        connect_with_scratch(cluster, tmp_path, 0.9) as client,
        ThreadPoolExecutor(1) as pool,
    ):
        series = open_archive(tmp_path).rechunk(SERIES_CHUNKS)
        killing = pool.submit(kill_node)
        result = series.map_blocks(negate_tile, dtype=float)
        killing.result()
        assert client.get_stats()["cache_hits"] >= 1 and client.get_faults() == []
        np.testing.assert_array_equal(result, -VALUES)


def write_block_after_marker(marker, array, first_block, *arguments):
    if first_block[0] >= 2:
        Path(f"{marker}-awaited").touch()
        wait_until(Path(marker).exists)
    array.write_block(first_block, *arguments)


@pytest.mark.long
def test_node_that_is_killed_in_an_exchange_changes_no_value(tmp_path, monkeypatch):
    def kill_node():
        try:
            wait_until((tmp_path / "killed-awaited").exists)
            cluster.kill_node(1)
        finally:
            (tmp_path / "killed").touch()

    writer = partial(write_block_after_marker, tmp_path / "killed")
    monkeypatch.setattr(ScratchArray, "write_block", property(lambda self: partial(writer, self)))
    with (
        ro.LocalCluster(3, "256MiB", executors_per_node=2) as cluster,
        connect_with_exchange(cluster, tmp_path) as (client, exchanges),
        ThreadPoolExecutor(1) as pool,
    ):
        killing = pool.submit(kill_node)
        series = open_maps(tmp_path).rechunk((-1, 1, 2))
        killing.result()
        np.testing.assert_array_equal(series, MAP_VALUES)
        assert len(exchanges) == 1 and client.get_faults() == []
        wait_until(lambda: len(list_scratch_arrays(tmp_path)) == 1)


@pytest.mark.long
def test_next_client_recovers_the_finished_array_and_deletes_the_unfinished_one(tmp_path):
    with start_cluster(2, scratch=tmp_path / "scratch") as cluster:
        kill_client_in_launch(cluster.address, tmp_path)
        with ro.connect(cluster.address) as client:
            wait_until(lambda: len(list_scratch_arrays(tmp_path)) == 1)
            arrays = list(client.recover_arrays().values())
            np.testing.assert_array_equal(arrays[-1], VALUES)
            del arrays
            wait_until(lambda: not list_scratch_arrays(tmp_path))


@pytest.mark.long
def test_clusters_share_a_directory_and_delete_only_the_arrays_of_ended_ones(shared_cluster, tmp_path):
    launcher_pid = kill_client_in_launch("", tmp_path)
    wait_until(lambda: not psutil.pid_exists(launcher_pid))
    archive_path = tmp_path / "archive"
    with (
        start_cluster(2, scratch=tmp_path / "scratch") as cluster,
        connect_with_capacity(cluster, 0.25) as client,
    ):
        assert list_scratch_arrays(tmp_path) == []
        client.publish("series", ro.from_zarr(archive_path).rechunk(SERIES_CHUNKS))
        with connect_with_scratch(shared_cluster, tmp_path):
            np.testing.assert_array_equal(ro.from_zarr(archive_path).rechunk(SERIES_CHUNKS), VALUES)
        np.testing.assert_array_equal(client.get_published("series"), VALUES)
    assert list_scratch_arrays(tmp_path) == []


@pytest.mark.long
def test_write_error_rolls_back_an_assignment(tmp_path):
    def limit_file_size():
        """A write above this limit fails as one to a full disk does, after part of its bytes."""
        if os.getpid() != client_pid:
            resource.setrlimit(resource.RLIMIT_FSIZE, (3000, resource.RLIM_INFINITY))

    client_pid = os.getpid()
    with start_cluster(2) as cluster, connect_with_scratch(cluster, tmp_path) as client:
        series = open_archive(tmp_path).rechunk(SERIES_CHUNKS)
        client.register_setup(limit_file_size)
        with pytest.raises(ro.ScratchError, match="while writing"):
            series[...] = series.map_blocks(np.negative)
        np.testing.assert_array_equal(series, VALUES)
        wait_until(lambda: len(list_scratch_arrays(tmp_path)) == 1)


@pytest.mark.long
def test_node_that_is_killed_in_a_shared_pass_changes_no_value(tmp_path, monkeypatch):
    with start_cluster() as cluster, connect_with_scratch(cluster, tmp_path, 0.4) as client:
        series = open_archive(tmp_path).rechunk(SERIES_CHUNKS)
        submit_entry, killed_nodes = client.session.queue.submit_unconfirmed_entry, []

        def submit_and_kill(entry):
            submit_entry(entry)
            if not killed_nodes:
                killed_nodes.append(1)
                cluster.kill_node(1)

        monkeypatch.setattr(client.session.queue, "submit_unconfirmed_entry", submit_and_kill)
        results = series.mean(0), series.max(0), series.sum()
        for actual, expected in zip(results, (VALUES.mean(0), VALUES.max(0), VALUES.sum()), strict=True):
            np.testing.assert_allclose(actual, expected)
        assert killed_nodes and client.get_faults() == []
