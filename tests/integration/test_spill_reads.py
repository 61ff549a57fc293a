"""What the processes of a cluster read of an array that is only on disk, and that they detect corruption."""

import time
from unittest.mock import Mock

import numpy as np
import psutil
import pytest
import zarr

import reorder as ro
from reorder.array.core import redistribution
from tests.unit.storage_harness import corrupt_file

pytestmark = pytest.mark.long
VALUES_SHAPE = (48, 256, 1024)


@pytest.fixture(scope="module")
def values():
    return np.random.default_rng(0).random(VALUES_SHAPE, np.float32)


def count_read_bytes(cluster):
    nodes = list(map(psutil.Process, cluster.node_pids))
    total = 0
    for process in [*nodes, *(child for node in nodes for child in node.children(recursive=True))]:
        try:
            total += process.io_counters().read_chars
        except psutil.Error:  # Once it has been reaped, it counts for its parent.
            continue
    return total


@pytest.fixture
def spilled(tmp_path, values):
    """Yield a cluster of two hosts and an array that, after a restart, it has only in segments."""
    options = {"nodes": 2, "hosts": 2, "executors_per_node": 1, "data_directory": tmp_path}
    with ro.LocalCluster(**options) as cluster, ro.connect(cluster.address) as client:
        client.publish("values", ro.asarray(values, chunks=(-1, -1, 512)))
        client.sync(durable=True)
    with ro.LocalCluster(**options) as cluster, ro.connect(cluster.address) as client:
        deadline = time.monotonic() + 120
        while count_read_bytes(cluster) < 2 * values.nbytes:  # Each node verifies its copy.
            assert time.monotonic() < deadline
            time.sleep(0.05)
        yield cluster, client.get_published("values")


def test_readers_of_parts_do_not_read_whole_blocks(spilled, values):
    """Each case would read the array 12 or 16 times. The bound allows for the verification at the start."""
    cluster, array = spilled
    months = np.arange(len(values)) % 12
    irregular_rows = [[month, month + 12, 47 - month] for month in range(12)]
    cases = {
        "steps": lambda x: np.stack([x[months == month].max(axis=0) for month in range(12)]),
        "indices": lambda x: np.stack([x[rows].max(axis=0) for rows in irregular_rows]),
        "bands": lambda x: np.stack([x[:, row : row + 16].max(axis=0) for row in range(0, 256, 16)]),
        "gathers": lambda x: np.stack([np.asarray(x[:, row : row + 16]) for row in range(0, 256, 16)]),
    }
    for name, compute_result in cases.items():
        initial_bytes = count_read_bytes(cluster)
        np.testing.assert_array_equal(compute_result(array), compute_result(values))
        assert count_read_bytes(cluster) - initial_bytes < 5 * values.nbytes, name


@pytest.mark.parametrize(
    "read_part",
    [lambda x: x[:, :64], lambda x: x[:2, 0], lambda x: x[[0, 5, 7, 24, 29, 31]].max(axis=0)],
    ids=["data connection", "message", "task"],
)
def test_corrupt_part_is_read_from_the_other_copy(spilled, values, read_part):
    cluster, array = spilled
    paths = list(cluster.node_directories[1].rglob("*.segment"))
    assert paths
    for path in paths:
        corrupt_file(path, 64 + 3)  # The sign and the exponent of the first value.
    np.testing.assert_array_equal(read_part(array), read_part(values))
    deadline = time.monotonic() + 120
    while all(path.exists() for path in paths):
        assert time.monotonic() < deadline
        time.sleep(0.05)


def test_shuffle_of_a_file_that_spills_reads_whole_pages(tmp_path):
    """The readers of 16 ranges of columns would each read every page of the shuffle's input."""
    values, path = np.random.default_rng(0).random((16, 1000, 1021), np.float32), tmp_path / "maps.zarr"
    zarr.create_array(path, data=values, chunks=(4, 1000, 1021), compressors=None)
    options = {"nodes": 2, "hosts": 2, "executors_per_node": 1, "memory_limit": "80MiB"}
    with ro.LocalCluster(**options) as cluster, ro.connect(cluster.address) as client:
        assert ro.from_zarr(path).max() == values.max()  # The executors import their modules.
        initial_bytes = count_read_bytes(cluster)
        columns = ro.from_zarr(path).rechunk((-1, -1, 64))
        client.sync()
        # The file, two readers per strip, and a checksum and a copy of each version make at most 7.
        assert count_read_bytes(cluster) - initial_bytes < 8 * values.nbytes
        np.testing.assert_array_equal(columns, values)


def test_shuffle_in_strips_is_replayed_after_the_loss_of_a_node(tmp_path, monkeypatch):
    values, path = np.random.default_rng(0).random((16, 1000, 1021), np.float32), tmp_path / "maps.zarr"
    zarr.create_array(path, data=values, chunks=(4, 1000, 1021), compressors=None)
    monkeypatch.setattr(
        redistribution, "store_strips", store_strips := Mock(wraps=redistribution.store_strips)
    )
    options = {"nodes": 2, "hosts": 2, "executors_per_node": 1, "memory_limit": "80MiB"}
    with ro.LocalCluster(**options) as cluster, ro.connect(cluster.address, mode="deferred"):
        cluster.pause_node(1)  # It has tasks of the strips, so the launch cannot finish before the restart.
        columns = ro.from_zarr(path).rechunk((-1, -1, 64))
        assert store_strips.called
        cluster.restart_node(1, wipe=True)
        np.testing.assert_array_equal(columns, values)


def test_repair_does_not_copy_a_corrupt_page(spilled):
    """The only source is corrupt, so a repair that did not verify it would give both copies a wrong value."""
    cluster, array = spilled
    cluster.pause_node(0)
    for path in cluster.node_directories[1].rglob("*.segment"):
        corrupt_file(path, path.stat().st_size // 2)
    cluster.restart_node(0, wipe=True)
    with pytest.raises(ro.DataLostError):
        array.max().item()
