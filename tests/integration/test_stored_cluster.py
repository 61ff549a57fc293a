"""What each release stored still opens: connection file, coordinator logs, descriptions and blocks."""

import base64
import json
import re
import shutil
import signal
import tarfile
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
from msgspec import msgpack

import reorder as ro
from reorder.consensus.log import FORMAT_VERSION, Log
from reorder.coordinator.record import Record, RecordCommand
from reorder.deploy.directories import claim_directory
from reorder.transport.credentials import Credentials, read_connection_file
from tests.fixtures.write_cluster import OPTIONS, SECRET
from tests.support import wait_until
from tests.unit.test_coordinator_log import MemoryDisk

GRID = np.arange(480.0).reshape(24, 20) * 2


COMMITS = ["7cd7d75", "9fe0683", "b7238fd", "1f2455e6"]
KILL_POINTS = [f"coordinator:_write_batch,_replace_log,_write_data:{count}" for count in range(1, 8)]
KILL_POINTS += ["node:_write_content:1", "node:_write_content:2"]


@pytest.fixture(params=COMMITS)
def commit(request):
    return request.param


@pytest.fixture
def stored_directory(tmp_path, commit):
    """The archive has no keys, so the cluster gets SECRET and a key that does not match."""
    with tarfile.open(Path(__file__).parents[1] / f"fixtures/cluster-{commit}.tar.gz") as archive:
        archive.extractall(tmp_path, filter="data")
    credentials = Credentials.generate()
    replace_credentials(
        tmp_path, secret=base64.b64encode(SECRET).decode(), private_key=credentials.private_key
    )
    return tmp_path


@pytest.fixture
def directory(stored_directory):
    """A cluster's id is derived from its certificate, so a new key pair needs a new id in each directory."""
    stored = read_connection_file(stored_directory / "connection.json").credentials
    credentials = Credentials.generate()
    for path in stored_directory.glob("*/cluster-id"):
        claim_directory(path.parent, stored)
        path.unlink()
        claim_directory(path.parent, credentials)
    replace_credentials(
        stored_directory, certificate=credentials.certificate, private_key=credentials.private_key
    )
    return stored_directory


def replace_credentials(directory, **fields):
    connection = json.loads((directory / "connection.json").read_text())
    connection["credentials"] |= fields
    (directory / "connection.json").write_text(json.dumps(connection))


def check_published_objects(client):
    coordinates = {"time": xr.date_range("2000", periods=24, calendar="noleap"), "x": np.arange(20)}
    dataset = xr.Dataset({"grid": (("time", "x"), GRID, {"units": "K"})}, coordinates, {"title": "Grid"})
    xr.testing.assert_identical(client.get_published("dataset").compute(), dataset)
    xr.testing.assert_identical(
        client.get_published("anomaly").compute(), dataset.grid - dataset.grid.mean("time")
    )
    xr.testing.assert_identical(
        client.get_published("tree").compute(), xr.DataTree.from_dict({"child": dataset})
    )


def check_published_arrays(client):
    np.testing.assert_array_equal(client.get_published("grid").compute(), GRID)
    np.testing.assert_array_equal(client.get_published("view").compute(), GRID.T[::2])
    np.testing.assert_array_equal(client.get_published("dates").compute(), np.arange(9).astype("M8[D]"))


def test_connection_file_opens(stored_directory):
    connection = read_connection_file(stored_directory / "connection.json")
    assert [address.partition(":")[0] for address in connection.coordinators] == ["127.0.0.77"] * 3


@pytest.mark.parametrize("commit", COMMITS[:1])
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


@pytest.mark.long
def test_cluster_opens_whole_and_keeps_working(directory, commit, tmp_path_factory, monkeypatch):
    """The archive's ports are fixed, so the killed and the plain migration cannot be separate tests."""
    killed_directory = shutil.copytree(directory, tmp_path_factory.mktemp("killed") / "data")
    for kill_point in KILL_POINTS:
        monkeypatch.setenv("KILL_POINT", kill_point)
        run_until_killed(killed_directory, kill_point)
    for data_directory in (killed_directory, directory):
        check_stored_cluster(data_directory, commit)


def run_until_killed(directory, kill_point):
    """A node writes its identity after it has joined, so its kill can follow the return of LocalCluster."""
    try:
        cluster = ro.LocalCluster(
            **OPTIONS, data_directory=directory, preload=["tests.integration.kill_points"]
        )
    except ro.ClusterError as error:
        if f"exited with code {-signal.SIGKILL}" not in str(error):
            raise
    else:
        with cluster:
            wait_until(lambda: -signal.SIGKILL in cluster.launcher.get_exit_codes().values())
            try:
                cluster.close()
            except ro.ClusterError as error:  # The kill of another node can occur during the stop.
                summary, separator, _ = str(error).partition("did not save")
                names = re.findall(r"node-\d+", summary)
                assert separator and names
                for name in names:
                    assert f"KILL_POINT={kill_point}\n" in (directory / name / "process.log").read_text()


def check_stored_cluster(directory, commit):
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
            if commit != COMMITS[0]:
                check_published_objects(client)
