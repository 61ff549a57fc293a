"""A running cluster writes only to the directory that it locked, whatever its path names later."""

import asyncio
import os
import shutil
from contextlib import closing, suppress
from pathlib import Path

import pytest

import reorder as ro
from reorder.consensus.disk import FileDisk
from reorder.coordinator.admin import request_shutdown
from reorder.deploy.directories import link_connection_file
from tests.integration.test_restarts import check_range, publish_range, start_cluster
from tests.support import wait_until


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


@pytest.mark.long
def test_stop_does_not_save_into_the_directory_of_the_next_cluster(tmp_path):
    directory = tmp_path / "data"
    with start_cluster(directory) as first_cluster:
        publish_range(first_cluster, 0)
        directory.rename(tmp_path / "old")
        with start_cluster(directory) as second_cluster:
            publish_range(second_cluster, 10)
        with suppress(ro.ClusterError):
            first_cluster.close()
    with start_cluster(directory) as cluster:
        check_range(cluster, 10)


@pytest.mark.long
def test_shutdown_leaves_a_backup_at_its_path_unchanged(tmp_path):
    directory = tmp_path / "data"
    start_cluster(directory).close()
    shutil.copytree(directory, tmp_path / "backup")
    with start_cluster(directory) as cluster:
        with ro.connect(cluster) as client:
            client.publish("result", ro.arange(1000).persist())
            directory.rename(tmp_path / "old")
            with pytest.raises(ro.ClusterError):
                client.sync(durable=True)
        # The probe that reports the error follows every write that began before the rename.
        wait_until(lambda: all(member.disk_error for member in cluster.get_status().members))
        (tmp_path / "backup").rename(directory)
        expected = read_files(directory)
        request_shutdown(cluster.connection)
        wait_until(lambda: cluster.launcher.get_exit_codes().keys() >= {"node-0", "node-1"})
        with pytest.raises(ro.ClusterError, match="did not save"):
            cluster.close()
    assert read_files(directory) == expected


def test_compaction_keeps_the_log_of_the_next_coordinator(tmp_path):
    async def compact_log():
        with closing(FileDisk(directory)) as disk:
            directory.rename(tmp_path / "old")
            directory.mkdir()
            (directory / "record.log").write_bytes(b"second")
            disk.write(b"first", True, True, lambda: None)
        return disk.error

    directory = tmp_path / "data"
    error = asyncio.run(compact_log())
    assert read_files(directory) == {directory / "record.log": b"second"}
    assert "was replaced" in error


@pytest.mark.long
def test_relative_data_directory_outlives_the_working_directory(tmp_path, monkeypatch):
    (tmp_path / "project").mkdir()
    monkeypatch.chdir(tmp_path / "project")
    with start_cluster("../data") as cluster:
        for link in (Path("../data/connection.json"), tmp_path / "data/connection.json"):
            with link_connection_file(link, Path(cluster.address)):
                assert not link.is_symlink()
        os.chdir(tmp_path)
        (tmp_path / "project").rename(tmp_path / "renamed")
        publish_range(cluster, 0)
    with start_cluster(tmp_path / "data") as cluster:
        check_range(cluster, 0)
