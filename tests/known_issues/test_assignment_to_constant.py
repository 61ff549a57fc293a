"""Values from a file that are assigned to a constant array that does not fit."""

import shutil

import numpy as np
import pytest

import reorder as ro
from tests.capacity_support import VALUES, connect_with_capacity, open_archive


@pytest.mark.xfail(strict=True, raises=ro.SourceChangedError, reason="the assigned values are not stored")
def test_small_value_in_a_large_constant_array_outlasts_its_file(shared_cluster, tmp_path):
    with connect_with_capacity(shared_cluster, 0.5, runahead=False) as client:
        array = ro.zeros(VALUES.shape, chunks=(2, -1, -1))
        array[:, 5] = open_archive(tmp_path)[:, 5]
        client.sync()
        shutil.rmtree(tmp_path / "archive")
        np.testing.assert_array_equal(array[:, 5].compute(), VALUES[:, 5])


@pytest.mark.xfail(strict=True, raises=ro.ClusterMemoryError, reason="the assigned values fill the cluster")
def test_filling_a_large_constant_array_leaves_capacity(shared_cluster, tmp_path):
    with connect_with_capacity(shared_cluster, 0.5, runahead=False):
        array, archive = ro.zeros(VALUES.shape, chunks=(2, -1, -1)), open_archive(tmp_path)
        array[:2] = ro.asarray(VALUES[:2]).persist()
        for index in range(2, len(VALUES), 2):
            array[index : index + 2] = archive[index : index + 2]
        np.testing.assert_array_equal(archive[:6].persist(), VALUES[:6])
