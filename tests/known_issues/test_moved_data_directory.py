"""A coordinator cannot distinguish its moved or modified data directory from a copy."""

import shutil

import numpy as np
import pytest

import reorder as ro
from tests.capacity_support import SERIES_CHUNKS, VALUES, open_archive
from tests.integration.test_scratch_lifetimes import reconnect
from tests.scratch_support import collect_scratch, list_scratch_arrays


@pytest.mark.long
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the directory ids in the name have changed")
def test_cluster_deletes_its_dropped_array_after_a_move_to_another_file_system(tmp_path):
    def start_cluster(name):
        return ro.LocalCluster(2, "256MiB", executors_per_node=1, data_directory=tmp_path / name)

    with start_cluster("original") as cluster, reconnect(cluster, tmp_path) as client:
        client.publish("series", open_archive(tmp_path).rechunk(SERIES_CHUNKS))
    shutil.copytree(tmp_path / "original", tmp_path / "moved")
    shutil.rmtree(tmp_path / "original")
    with start_cluster("moved") as cluster, reconnect(cluster, tmp_path) as client:
        if not np.array_equal(client.get_published("series").compute(), VALUES):
            pytest.fail("the values of the published array have changed")
        client.unpublish("series")
        client.sync()
        collect_scratch(client)
    assert list_scratch_arrays(tmp_path) == []
