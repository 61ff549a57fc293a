"""A stop and a restart of the whole cluster change no value, or the command fails."""

import pickle
import shutil

import numpy as np
import pytest
import xarray as xr
from click.testing import CliRunner

import reorder as ro
from reorder.cli import main

pytestmark = pytest.mark.long


def start_cluster(directory, nodes=2, **options):
    return ro.LocalCluster(nodes, "128MiB", executors_per_node=1, data_directory=directory, **options)


def test_restart_does_not_migrate_descriptions_again(tmp_path):
    dataset = xr.Dataset({"t": ("x", np.arange(100.0))})
    dataset.encoding["source"] = dataset.attrs["source"] = "https://example.org/era5?tab=overview"
    expected = np.bytes_(pickle.dumps(dataset))
    with start_cluster(tmp_path) as cluster, ro.connect(cluster) as client:
        client.publish("records", ro.full(3, expected))
    with start_cluster(tmp_path) as cluster, ro.connect(cluster) as client:
        assert client.get_published("records").compute()[0] == expected


def publish_range(cluster, start, length=1000):
    with ro.connect(cluster, min_block_elements=1) as client:
        client.publish("result", ro.arange(start, start + length, chunks=length // 16).persist())


def check_range(cluster, start, length=1000):
    with ro.connect(cluster, data_loss_timeout=1) as client:
        assert np.array_equal(client.get_published("result").compute(), np.arange(start, start + length))


@pytest.mark.parametrize("replicas", [1, 2])
def test_down_returns_when_more_than_the_disk_limit_is_saved(tmp_path, replicas):
    options = {"disk_limit": "4MiB", "replicas": replicas}
    with start_cluster(tmp_path / "data", **options) as cluster:
        publish_range(cluster, 0, 1 << 22)
        assert CliRunner().invoke(main, ["down", "-c", cluster.address]).exit_code == 0
        shutil.copytree(tmp_path / "data", tmp_path / "backup")
    with start_cluster(tmp_path / "backup", **options) as cluster:
        check_range(cluster, 0, 1 << 22)


def test_down_and_close_report_a_failed_save(tmp_path):
    with start_cluster(tmp_path) as cluster:
        for directory in cluster.node_directories:
            (directory / "blocks").rename(directory / "unavailable")
        publish_range(cluster, 0)
        result = CliRunner().invoke(main, ["down", "-c", cluster.address])
        assert (result.exit_code, "did not save" in result.output) == (1, True)
        with pytest.raises(ro.ClusterError, match="did not save"):
            cluster.close()


def test_renamed_node_directories_are_refused(tmp_path):
    def rotate_names(step):
        for index in range(4):
            (tmp_path / f"node-{index}").rename(tmp_path / str((index + step) % 4))
        for index in range(4):
            (tmp_path / str(index)).rename(tmp_path / f"node-{index}")

    with start_cluster(tmp_path, 4) as cluster:
        publish_range(cluster, 0)
    rotate_names(1)
    with pytest.raises(ro.ClusterError, match="has the blocks of node_id"):
        start_cluster(tmp_path, 4).close()
    rotate_names(-1)
    with start_cluster(tmp_path, 4) as cluster:
        check_range(cluster, 0)


def test_old_coordinator_directories_are_refused(tmp_path):
    def copy_coordinators(source, target):
        for directory in (tmp_path / source).glob("coordinator-*"):
            shutil.copytree(directory, tmp_path / target / directory.name, dirs_exist_ok=True)

    for start in (0, 10):
        with start_cluster(tmp_path / "data") as cluster:
            publish_range(cluster, start)
        copy_coordinators("data", f"backup-{start}")
    copy_coordinators("backup-0", "data")
    with pytest.raises(ro.ClusterError, match="another history"):
        start_cluster(tmp_path / "data").close()
    copy_coordinators("backup-10", "data")
    with start_cluster(tmp_path / "data") as cluster:
        check_range(cluster, 10)
