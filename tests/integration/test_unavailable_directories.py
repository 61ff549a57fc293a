"""A directory or a file that cannot be seen is not replaced by a new one."""

import os

import pytest

import reorder as ro
from reorder.driver.frontend.scratch_space import ScratchSpace
from tests.capacity_support import SERIES_CHUNKS, open_archive
from tests.scratch_support import connect_with_scratch


def test_node_does_not_create_a_scratch_directory_that_it_cannot_see(shared_cluster, tmp_path, monkeypatch):
    def create_array_and_unmount(*arguments):
        result = create_array(*arguments)
        (tmp_path / "scratch").rename(tmp_path / "client's scratch")
        return result

    create_array = ScratchSpace.create_array
    with connect_with_scratch(shared_cluster, tmp_path):
        archive = open_archive(tmp_path)
        monkeypatch.setattr(ScratchSpace, "create_array", create_array_and_unmount)
        with pytest.raises(ro.ScratchError, match="every node must share it"):
            archive.rechunk(SERIES_CHUNKS)
        assert not (tmp_path / "scratch").exists()


@pytest.mark.long
def test_start_never_replaces_the_key_of_a_stored_cluster(tmp_path, monkeypatch):
    def start_cluster():
        return ro.LocalCluster(1, "256MiB", executors_per_node=1, data_directory=tmp_path / "data")

    start_cluster().close()
    content, exists = (path := tmp_path / "data" / "connection.json").read_bytes(), os.path.exists
    monkeypatch.setattr(os.path, "exists", lambda item: item != path and exists(item))  # As after EIO.
    start_cluster().close()
    assert path.read_bytes() == content
    path.unlink()
    with pytest.raises(ro.ClusterError, match="restore that file"):
        start_cluster()
    assert not path.exists()
