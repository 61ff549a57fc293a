"""A commit frees a durable array before the sync finds that its replacement cannot be read."""

import shutil
from contextlib import suppress

import numpy as np
import pytest
import zarr

import reorder as ro


@pytest.mark.long
@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a replacement that fits does not hold the snapshot"
)
def test_durable_array_outlasts_a_replacement_whose_file_is_removed_before_the_sync(tmp_path):
    with ro.LocalCluster(2, "256MiB", executors_per_node=1, data_directory=tmp_path / "data") as cluster:
        with ro.connect(cluster) as client:
            state = ro.asarray(np.arange(1000.0))
            client.sync(durable=True)
            zarr.create_array(tmp_path / "day", data=np.ones(state.shape))
            state = ro.from_zarr(tmp_path / "day") * 2
            shutil.rmtree(tmp_path / "day")
            with suppress(ro.ClusterMemoryError):
                client.sync()
        with ro.connect(cluster) as client:
            assert any("(snapshot)" in label for label in client.recover_arrays())
