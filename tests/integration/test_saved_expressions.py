"""publish and durable syncs of an array that reads no file, and whose second copy does not fit."""

import numpy as np
import pytest
import xarray as xr

import reorder as ro
from tests.capacity_support import VALUES, connect_with_capacity, open_archive

pytestmark = pytest.mark.long

CHUNKS = (1, 20, 24)
MASK = np.quantile(VALUES, 0.99) < VALUES
POINTS = tuple(np.random.default_rng(0).integers(0, VALUES.shape, (1100, 3)).T)


@pytest.fixture
def cluster():
    with ro.LocalCluster(nodes=1, executors_per_node=1, memory_limit="256MiB") as cluster:
        yield cluster


def assign_series_in_loop(array):
    for index in range(150):
        array[:, index % 20, index // 20] = index


def increment(array):
    array += 1


def assign_by_mask(array):
    array[MASK] = np.arange(MASK.sum())


def assign_points(array):
    array[POINTS] = np.arange(POINTS[0].size)


def make_updated_array(*updates):
    array, expected = ro.asarray(VALUES, chunks=CHUNKS).persist(), VALUES.copy()
    for update in updates:
        update(array)
        update(expected)
    return array, expected


@pytest.mark.parametrize("update", [assign_series_in_loop, increment, assign_by_mask, assign_points])
def test_updated_array_is_published_and_made_durable(cluster, update):
    with connect_with_capacity(cluster, 1.7) as client:
        array, expected = make_updated_array(update)
        client.publish("array", array)
        client.sync(durable=True)
        array[0] = 0
        np.testing.assert_array_equal(client.get_published("array"), expected)


def test_published_expression_survives_a_restart_and_a_new_cluster(tmp_path):
    options = {
        "nodes": 1,
        "executors_per_node": 1,
        "memory_limit": "256MiB",
        "checkpoint": tmp_path / "saved",
    }
    with ro.LocalCluster(data_directory=tmp_path / "data", **options) as cluster:
        with connect_with_capacity(cluster, 1.7) as client:
            array, expected = make_updated_array(increment, assign_series_in_loop, assign_by_mask)
            client.publish("tas", xr.DataArray(array))
            client.sync(durable=True)
        cluster.restart()
        with ro.connect(cluster) as client:
            np.testing.assert_array_equal(client.get_published("tas"), expected)
    with ro.LocalCluster(**options) as cluster, ro.connect(cluster) as client:
        np.testing.assert_array_equal(client.get_published("tas"), expected)


def test_expression_that_fits_again_is_stored_for_read_only_clients(cluster):
    with connect_with_capacity(cluster, 2.6) as client:
        other_array = ro.asarray(-VALUES, chunks=CHUNKS).persist()
        array, expected = make_updated_array(increment)
        del other_array
        client.publish("array", array)
        with ro.connect(cluster, read_only=True) as reader:
            np.testing.assert_array_equal(reader.get_published("array"), expected)


@pytest.mark.parametrize("operand", ["file", "function", "random"])
def test_expression_that_may_change_is_refused(cluster, tmp_path, operand):
    with connect_with_capacity(cluster, 1.7) as client:
        array, _ = make_updated_array()
        if operand == "file":
            array = array + open_archive(tmp_path)
        elif operand == "function":
            array = array.map_blocks(lambda tile: tile + 1, dtype=float)
        else:
            array = array + ro.random.default_rng(0).random(VALUES.shape, chunks=CHUNKS)
        for _ in range(12):
            array = array * 0.5 + array
        with pytest.raises(ro.ClusterMemoryError):
            client.publish("array", array)
        with pytest.raises(ro.ClusterMemoryError):
            client.sync(durable=True)
