"""The result of persist() outlives both its file and a node."""

import shutil

import pytest
import zarr

import reorder as ro
from tests.array_support import assert_same, make_values


@pytest.mark.long_except("precise")
@pytest.mark.parametrize("mode", ["precise", "deferred"])
def test_persisted_array_survives_the_loss_of_its_file_and_of_a_node(tmp_path, mode):
    values = make_values((12, 8, 6))
    zarr.create_array(tmp_path / "a", data=values, chunks=(1, 8, 6))
    with (
        ro.LocalCluster(nodes=3, executors_per_node=1) as cluster,
        ro.connect(cluster.address, mode=mode, commit_interval=600),
    ):
        archive = ro.from_zarr(tmp_path / "a")
        # The precise case persists an expression, and the deferred one an array that its line has stored.
        result = (archive.copy() if mode == "precise" else archive.rechunk((-1, 2, 2))).persist()
        shutil.rmtree(tmp_path / "a")
        cluster.kill_node(1)
        assert_same(result, values)
