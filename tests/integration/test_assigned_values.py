"""An array that does not fit twice stores the small values that are assigned to it."""

import shutil

import numpy as np
import pytest
import zarr

import reorder as ro
from reorder.primitives.expressions import Gather, iterate_nodes
from tests.capacity_support import VALUES, connect_with_capacity, open_archive

POINTS = np.unravel_index(np.arange(1100) * 7, VALUES.shape)
CAPACITY = 1.7
KEYS = {
    "increment": [np.s_[:, 5]],
    "mask": [np.quantile(VALUES, 0.99) < VALUES],
    "points": [POINTS],
}


@pytest.mark.parametrize("name", KEYS)
def test_values_from_a_file_outlast_it(shared_cluster, tmp_path, name):
    with connect_with_capacity(shared_cluster, CAPACITY, runahead=False):
        array, expected = ro.asarray(VALUES, chunks=(2, -1, -1)).persist(), VALUES.copy()
        if name == "increment":
            array += 1
            expected += 1
        for key in KEYS[name]:
            expected[key] = values = -expected[key]
            zarr.create_array(tmp_path / "values", data=values)
            array[key] = ro.from_zarr(tmp_path / "values")
            shutil.rmtree(tmp_path / "values")
        np.testing.assert_array_equal(array.compute(), expected)


def test_increments_at_points_do_not_nest_their_selections(shared_cluster):
    with connect_with_capacity(shared_cluster, CAPACITY, runahead=False):
        array, expected = ro.asarray(VALUES, chunks=(2, -1, -1)).persist(), VALUES.copy()
        for _ in range(2):
            array[POINTS] += 1
            expected[POINTS] += 1
            assert not any(type(node) is Gather for node in iterate_nodes(array.get_expression()))
        np.testing.assert_array_equal(array.compute(), expected)


@pytest.mark.parametrize("name", ["increment", "mask", "points"])
def test_small_values_are_stored_after_a_value_that_does_not_fit(shared_cluster, tmp_path, name):
    with connect_with_capacity(shared_cluster, CAPACITY, runahead=False):
        array, expected = ro.asarray(-VALUES, chunks=(2, -1, -1)).persist(), -VALUES
        array[:, 2:], expected[:, 2:] = open_archive(tmp_path)[:, 2:], VALUES[:, 2:]
        (key,) = KEYS[name]
        expected[key] = values = -expected[key]
        zarr.create_array(tmp_path / "values", data=values)
        array[key] = ro.from_zarr(tmp_path / "values")
        shutil.rmtree(tmp_path / "values")
        np.testing.assert_array_equal(array.compute(), expected)
