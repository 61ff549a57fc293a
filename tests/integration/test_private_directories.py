"""Other users of a shared file system cannot read what the runtime writes there."""

import os

import pytest

from reorder.coordinator.config import MARKER_DIRECTORY_NAME
from reorder.coordinator.directory_ids import read_directory_id
from tests.capacity_support import SERIES_CHUNKS, open_archive
from tests.scratch_support import connect_with_scratch


@pytest.fixture(autouse=True)
def set_usual_umask():
    original_umask = os.umask(0o022)
    yield
    os.umask(original_umask)


def list_exposed_files(directory):
    """Return the files that another user can reach through directory."""
    if not directory.stat().st_mode & 0o077:
        return []
    paths = directory.iterdir()
    return [item for path in paths for item in (list_exposed_files(path) if path.is_dir() else [path])]


def test_scratch_is_private_in_a_shared_directory(shared_cluster, tmp_path):
    (tmp_path / "scratch").mkdir()
    with connect_with_scratch(shared_cluster, tmp_path):
        series = open_archive(tmp_path).rechunk(SERIES_CHUNKS)
        assert any(path.is_file() for path in (tmp_path / "scratch").rglob("*"))
        assert list_exposed_files(tmp_path / "scratch") == []
        del series


@pytest.mark.parametrize("does_exist", [False, True])
def test_checkpoint_is_private_unless_its_directory_existed(client, tmp_path, does_exist):
    if does_exist:
        (tmp_path / "checkpoints").mkdir()
    client.checkpoint(tmp_path / "checkpoints", {"values": open_archive(tmp_path)[:2].persist()})
    assert bool(list_exposed_files(tmp_path / "checkpoints")) == does_exist


def test_directory_with_the_same_inodes_on_another_mount_has_another_id(tmp_path, monkeypatch):
    """So it is for a snapshot of a block device, whose cluster must not delete the original's scratch."""
    (tmp_path / MARKER_DIRECTORY_NAME).mkdir()
    directory_ids = [read_directory_id(tmp_path) for _ in range(2)]
    monkeypatch.setattr("os.path.ismount", lambda path: path == tmp_path)
    directory_ids.append(read_directory_id(tmp_path))
    monkeypatch.setattr("socket.gethostname", lambda: "another-host")
    directory_ids.append(read_directory_id(tmp_path))
    assert directory_ids[0] == directory_ids[1] and len(set(directory_ids)) == 3
