"""What commit 7cd7d75 stored still opens: connection file, coordinator logs, descriptions and blocks."""

import tarfile
from pathlib import Path

import numpy as np
import pytest
from msgspec import msgpack

import reorder as ro
from reorder.consensus.log import FORMAT_VERSION, Log
from reorder.coordinator.record import Record, RecordCommand
from reorder.transport.credentials import read_connection_file
from tests.fixtures.write_cluster import OPTIONS
from tests.unit.test_coordinator_log import MemoryDisk

GRID = np.arange(480.0).reshape(24, 20) * 2


@pytest.fixture
def directory(tmp_path):
    with tarfile.open(Path(__file__).parents[1] / "fixtures/cluster-7cd7d75.tar.gz") as archive:
        archive.extractall(tmp_path, filter="data")
    return tmp_path


def check_published_arrays(client):
    np.testing.assert_array_equal(client.get_published("grid").compute(), GRID)
    np.testing.assert_array_equal(client.get_published("view").compute(), GRID.T[::2])
    np.testing.assert_array_equal(client.get_published("dates").compute(), np.arange(9).astype("M8[D]"))


def test_connection_file_opens(directory):
    connection = read_connection_file(directory / "connection.json")
    assert [address.partition(":")[0] for address in connection.coordinators] == ["127.0.0.77"] * 3


def test_coordinator_log_is_migrated(directory):
    disk = MemoryDisk((directory / "coordinator-0/record.log").read_bytes())
    assert disk.content[8] == 1
    log, record = Log(disk, lambda: None), Record()
    for entry in log.get_entries(log.snapshot.index + 1):
        assert not entry.command or record.apply_command(msgpack.decode(entry.command, type=RecordCommand))
    assert list(record.members) == ["node-0", "node-1", "node-2"]
    assert (len(record.shards), record.shards_per_executor, record.draining_ids) == (3, 1, [])
    assert record.catalog.durable_versions == set(record.catalog.versions) != set()
    assert disk.content[8] == FORMAT_VERSION
    assert Log(MemoryDisk(disk.content), lambda: None).get_entries(2) == log.get_entries(2)


def test_cluster_opens_whole_and_keeps_working(directory):
    with ro.LocalCluster(**OPTIONS, data_directory=directory) as cluster:
        with ro.connect(cluster.address) as client:
            check_published_arrays(client)
            arrays = client.recover_arrays()
            (unpublished,) = [array for array in arrays.values() if array.shape == (30,)]
            assert unpublished.compute().tolist() == [1, 2, 3, -1, *range(5, 31)]
            client.publish("derived", client.get_published("grid") + 1)
            client.sync(durable=True)
        cluster.restart()
        cluster.kill_node(0)
        with ro.connect(cluster.address) as client:
            check_published_arrays(client)
            np.testing.assert_array_equal(client.get_published("derived").compute(), GRID + 1)
