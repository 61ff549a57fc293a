"""`reorder restore`, and the refusal of directories that mix two histories of a cluster."""

import errno
import os
import shutil
from pathlib import Path

import pytest
from click.testing import CliRunner

import reorder as ro
from reorder.cli import main
from reorder.deploy import directories
from tests.integration.test_restarts import check_range, publish_range, start_cluster


def invoke_restore(backup_directory, data_directory, *arguments):
    options = ["--backup", str(backup_directory), "--data-directory", str(data_directory)]
    return CliRunner().invoke(main, ["restore", *options, *arguments])


def copy_directory(source, target):
    shutil.copytree(source, target, dirs_exist_ok=True)


def create_diverged_backups(directory, has_token_files=True):
    """Leave backup-0, its continuation backup-10, and in data another one that has published 20."""
    for start in (0, 10, 20):
        if start == 20:
            shutil.rmtree(directory / "data")
            copy_directory(directory / "backup-0", directory / "data")
        with start_cluster(directory / "data") as cluster:
            publish_range(cluster, start)
        if not has_token_files:  # As in release 0.3.
            for path in list(directory.glob("data/*/blocks/history-*")):
                path.unlink()
        copy_directory(directory / "data", directory / f"backup-{start}")


@pytest.mark.long
@pytest.mark.parametrize(
    ("backup_name", "has_token_files", "message"),
    [
        ("backup-0", True, "another history"),
        ("backup-10", True, "another history|different contents"),
        ("backup-10", False, "different contents"),
    ],
)
def test_manual_copy_over_a_directory_is_refused(tmp_path, backup_name, has_token_files, message):
    create_diverged_backups(tmp_path, has_token_files)
    copy_directory(tmp_path / backup_name, tmp_path / "data")
    paths = set(tmp_path.glob("data/*/blocks/*.segment"))
    with pytest.raises(ro.ClusterError, match=message):
        start_cluster(tmp_path / "data").close()
    assert set(tmp_path.glob("data/*/blocks/*.segment")) == paths
    assert invoke_restore(tmp_path / backup_name, tmp_path / "restored").exit_code == 0
    with start_cluster(tmp_path / "restored") as cluster:
        check_range(cluster, int(backup_name.removeprefix("backup-")))


@pytest.mark.long
def test_incremental_backup_and_one_rolled_back_node_are_accepted(tmp_path):
    for start in (0, 10):
        with start_cluster(tmp_path / "data") as cluster:
            publish_range(cluster, start)
        copy_directory(tmp_path / "data", tmp_path / f"backup-{start}")
        copy_directory(tmp_path / "data", tmp_path / "incremental")
    copy_directory(tmp_path / "backup-0/node-0", tmp_path / "data/node-0")
    assert invoke_restore(tmp_path / "incremental", tmp_path / "restored").exit_code == 0
    for name in ("data", "restored"):
        with start_cluster(tmp_path / name) as cluster:
            check_range(cluster, 10)


@pytest.mark.long
@pytest.mark.parametrize("name", ["node-1", "coordinator-2"])
def test_directory_of_another_restore_is_refused(tmp_path, name):
    def restore_server(*arguments):
        shutil.rmtree(tmp_path / "data" / name)
        assert invoke_restore(tmp_path / "backup" / name, tmp_path / "data" / name, *arguments).exit_code == 0

    with start_cluster(tmp_path / "backup") as cluster:
        publish_range(cluster, 0)
    history_id = invoke_restore(tmp_path / "backup", tmp_path / "data").output.split()[-1]
    restore_server()
    with pytest.raises(ro.ClusterError, match=f"history_id={history_id}"):
        start_cluster(tmp_path / "data").close()
    restore_server("--history-id", history_id)
    with start_cluster(tmp_path / "data") as cluster:
        cluster.restart_coordinator(0, wipe=True)
        cluster.restart_node(0, wipe=True)
        check_range(cluster, 0)


@pytest.fixture
def backup_directory(tmp_path):
    (block_directory := tmp_path / "other-disk").mkdir()
    (block_directory / "a").write_bytes(b"data")
    os.link(block_directory / "a", block_directory / "b")
    (tmp_path / "backup/node-0").mkdir(parents=True)
    (tmp_path / "backup/node-0/blocks").symlink_to(block_directory)
    return tmp_path / "backup"


def test_restore_keeps_hard_links_and_shares_no_file_with_the_backup(tmp_path, backup_directory):
    assert invoke_restore(backup_directory, tmp_path / "data").exit_code == 0
    assert os.listdir(tmp_path / "data") == ["node-0"]
    path = tmp_path / "data/node-0/blocks/a"
    assert path.samefile(path.with_name("b"))
    assert not path.samefile(tmp_path / "other-disk/a")


@pytest.mark.parametrize(
    ("source", "target", "arguments", "message"),
    [
        ("backup", "other-disk", [], "must be empty"),
        ("backup", "backup/data", [], "must be outside"),
        ("other-disk", "data", [], "no directory of a coordinator or a node"),
        ("backup", "data", ["--history-id", "original"], "history_id='original'"),
        ("backup", "data", ["--history-id", ""], "history_id=''"),
    ],
)
@pytest.mark.usefixtures("backup_directory")
def test_invalid_restore_writes_no_file(tmp_path, source, target, arguments, message):
    paths = set(tmp_path.rglob("*"))
    result = invoke_restore(tmp_path / source, tmp_path / target, *arguments)
    assert (result.exit_code, message in result.output) == (1, True)
    assert set(tmp_path.rglob("*")) - {tmp_path / "data"} == paths


def test_failed_copy_leaves_the_data_directory_empty(tmp_path, backup_directory):
    (backup_directory / "node-1").symlink_to(tmp_path / "missing")
    result = invoke_restore(backup_directory, tmp_path / "data")
    assert (result.exit_code, "node-1" in result.output, os.listdir(tmp_path / "data")) == (1, True, [])


@pytest.mark.parametrize("renamed_count", [0, 1])
def test_interrupted_restore_is_not_started(tmp_path, backup_directory, monkeypatch, renamed_count):
    def rename_until_interrupt(path, target):
        if len(os.listdir(target.parent)) > renamed_count:
            raise KeyboardInterrupt
        os.rename(path, target)

    (backup_directory / "node-1/blocks").mkdir(parents=True)
    monkeypatch.setattr(Path, "rename", rename_until_interrupt)
    assert invoke_restore(backup_directory, tmp_path / "data").exit_code == 1
    with pytest.raises(ro.ClusterError, match="incomplete `reorder restore`"):
        start_cluster(tmp_path / "data").close()
    result = invoke_restore(backup_directory, tmp_path / "data")
    assert (result.exit_code, "incomplete `reorder restore`" in result.output) == (1, True)


def test_restore_from_read_only_storage_gives_private_writable_files(tmp_path, backup_directory, monkeypatch):
    def open_read_only(path, mode):
        if "+" in mode:  # The permissions do not stop root.
            raise OSError(errno.EROFS, os.strerror(errno.EROFS))
        return open(path, mode)

    for name in ("connection.json", "process.lock"):
        (backup_directory / name).touch(0o444)
    (backup_directory / "node-0").chmod(0o555)
    monkeypatch.setattr(directories, "open", open_read_only, raising=False)
    assert invoke_restore(backup_directory, tmp_path / "data").exit_code == 0
    modes = [(tmp_path / "data" / name).stat().st_mode & 0o777 for name in ("connection.json", "node-0")]
    assert modes == [0o600, 0o700]


@pytest.mark.long
def test_reused_history_id_does_not_let_a_host_undo_the_restore(tmp_path):
    def restore_servers(*names):
        for name in names:
            shutil.rmtree(target := tmp_path / "data" / name)
            assert invoke_restore(tmp_path / "backup" / name, target, "--history-id", "reused").exit_code == 0

    with start_cluster(tmp_path / "backup") as cluster:
        publish_range(cluster, 0)
    assert invoke_restore(tmp_path / "backup", tmp_path / "data", "--history-id", "reused").exit_code == 0
    with start_cluster(tmp_path / "data") as cluster:
        publish_range(cluster, 10)
    restore_servers("coordinator-0", "coordinator-1", "node-0", "node-1")
    with pytest.raises(ro.ClusterError, match="has already run with history_id=reused"):
        start_cluster(tmp_path / "data", startup_timeout=12).close()
    restore_servers("coordinator-2")
    with start_cluster(tmp_path / "data") as cluster:
        check_range(cluster, 0)
