"""Each node's budget holds, and a program whose live data fits is not refused."""

from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pytest

import reorder as ro
from reorder.driver.core import limits
from tests.capacity_support import VALUES, connect_with_capacity, open_archive
from tests.support import connect_to_empty_cluster

MIB = 1 << 20


@contextmanager
def connect_to_small_nodes(node_count, memory_limit="96MiB", disk_limit="1MiB", **settings):
    with (
        ro.LocalCluster(node_count, memory_limit, executors_per_node=1, disk_limit=disk_limit) as cluster,
        ro.connect(cluster.address, **settings) as client,
    ):
        yield cluster, client


@pytest.mark.long
def test_loop_of_writes_to_one_block_waits_for_its_node():
    with connect_to_small_nodes(8):
        values = ro.asarray(np.zeros((1600, 1000)), chunks=(100, -1)).persist()
        for row in range(100):
            values[row] = 1
        assert values.sum().item() == 100_000


@pytest.mark.long
def test_small_results_of_one_array_spread_over_the_nodes():
    with connect_to_small_nodes(8) as (_, client):
        base, results = ro.asarray(np.zeros((256, 256))), []
        for index in range(140):
            results.append(base + index)
        client.sync()
        assert [result.max().item() for result in results] == list(range(140))


@pytest.mark.long
def test_results_of_map_do_not_accumulate_on_the_node():
    with connect_to_small_nodes(1, "256MiB", "1GiB") as (cluster, _):
        results = ro.map(lambda index: bytes([index]) * 4 * MIB, range(150))
        status = Path(f"/proc/{cluster.node_pids[0]}/status").read_text()
    assert all(result == bytes([index]) * 4 * MIB for index, result in enumerate(results))
    assert int(status.partition("VmHWM:")[2].split()[0]) << 10 < 400 * MIB


@pytest.mark.long
def test_large_tile_is_refused_while_other_arrays_fill_memory_and_disk():
    with connect_to_small_nodes(1, "256MiB") as (_, client):
        values, *others = (ro.asarray(np.ones(size * MIB // 8), chunks=-1).persist() for size in (48, 40, 40))
        with pytest.raises(ro.ClusterMemoryError, match="temporaries of one tile"):
            values.map_blocks(np.max, keepdims=True, chunks=(1,), dtype=float)
        del others
        client.sync()
        assert values.map_blocks(np.max, keepdims=True, chunks=(1,), dtype=float).item() == 1


def test_blocks_that_snapshots_share_count_once(shared_cluster):
    with connect_with_capacity(shared_cluster, 1.5) as client:
        values, snapshots = ro.asarray(VALUES, chunks=(1, -1, -1)), []
        for index in range(3):
            snapshots.append(values.copy())
            values[index, 0, 0] = -1
        for row_count in (27, 26, 25):
            client.sync()
            assert client.get_stats()["bytes_stored"] == row_count * VALUES[0].nbytes
            del snapshots[0]
        del values
        client.sync()
        assert client.get_stats()["bytes_stored"] == 0


def test_uploads_in_the_window_are_bounded(shared_cluster, monkeypatch):
    monkeypatch.setattr(limits, "MAX_WINDOW_UPLOAD_BYTES", 2 * VALUES.nbytes, raising=False)
    with connect_to_empty_cluster(shared_cluster) as client:
        for _ in range(20):
            ro.asarray(VALUES)
        client.sync()
        assert client.get_stats()["window_peak_launches"] <= 2


def test_broadcast_numpy_array_that_does_not_fit_is_not_uploaded(shared_cluster):
    with connect_with_capacity(shared_cluster, 1):
        template = ro.asarray(np.broadcast_to(VALUES[0], (1000, 20, 24)), chunks=(10, -1, -1))
        template[1] = 0
        np.testing.assert_array_equal(template[:3], [VALUES[0], 0 * VALUES[0], VALUES[0]])


def test_file_whose_chunk_exceeds_the_free_storage_can_be_read(shared_cluster, tmp_path):
    with connect_with_capacity(shared_cluster, 0.8):
        np.testing.assert_array_equal(open_archive(tmp_path, VALUES.shape) + 1, VALUES + 1)
