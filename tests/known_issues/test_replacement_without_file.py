"""A durable array is freed before a sync has read its replacement."""

import shutil
import warnings

import numpy as np
import pytest
import zarr

import reorder as ro
from tests.support import parametrize_trigger


@pytest.mark.long
@parametrize_trigger("a dropped array yields its space to a launch")
def test_durable_array_outlasts_a_shortage_before_its_replacement_is_read(tmp_path, has_trigger):
    zarr.create_array(tmp_path / "day", data=np.ones(1000))
    options = {"executors_per_node": 1, "disk_limit": "128MiB"}
    with ro.LocalCluster(1, "64MiB", **options) as cluster, ro.connect(cluster) as client:
        element_count = int(0.6 * client.session.get_free_bytes()) // 8
        state = ro.asarray(np.ones(element_count), chunks=1 << 16)
        client.sync(durable=True)
        state = ro.from_zarr(tmp_path / "day") * 2
        ro.asarray(np.ones(element_count if has_trigger else state.size), chunks=1 << 16).sum().item()
        shutil.rmtree(tmp_path / "day")
        with warnings.catch_warnings(action="ignore", category=RuntimeWarning):
            client.sync()
        assert [array.size for array in client.recover_arrays().values()] == [element_count]


@pytest.mark.long
@parametrize_trigger("a new array of the same shape counts as the successor of an updated one")
def test_updated_array_outlasts_a_replacement_beside_an_array_of_its_shape(tmp_path, has_trigger):
    zarr.create_array(tmp_path / "day", data=np.ones(1000))
    with ro.LocalCluster(1, "256MiB", executors_per_node=1) as cluster, ro.connect(cluster) as client:
        state = ro.asarray(np.arange(1000.0))
        client.sync(durable=True)
        state = (state + 1).persist()
        loaded = ro.from_zarr(tmp_path / "day") * 2
        _weights = ro.asarray(np.arange(1000.0 if has_trigger else 500.0))
        state = loaded
        ro.asarray(np.arange(3)).persist()
        shutil.rmtree(tmp_path / "day")
        with warnings.catch_warnings(action="ignore", category=RuntimeWarning):
            client.sync()
        assert len(client.recover_arrays()) == 1
