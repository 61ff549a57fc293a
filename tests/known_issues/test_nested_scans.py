"""A scan inside a Graph starts at index 0 for each cell, so its cells must not be short along its axis."""

import numpy as np
import pytest
import zarr

import reorder as ro
from reorder.primitives.expressions import Graph, Scan, iterate_nodes
from reorder.protocol.grid import get_bounds

pytestmark = pytest.mark.long


@pytest.fixture(scope="module")
def cluster():
    with ro.LocalCluster(nodes=2, executors_per_node=1, memory_limit="2MB", disk_limit="2MB") as cluster:
        yield cluster


def count_scan_repetitions(array):
    """Return how often a read of array scans an element, for the worst Scan step of a Graph."""
    counts = [
        sum(get_bounds(node.cells[step.rule.axis])) / node.shape[step.rule.axis]
        for node in iterate_nodes(array.get_expression())
        if type(node) is Graph
        for step in node.steps
        if type(step) is Scan
    ]
    return max(counts, default=1)


def test_scan_of_a_graph_along_another_axis_has_long_cells(cluster, tmp_path):
    def run_program(values):
        values.swapaxes(0, 1)[np.random.default_rng(100007).random(6) < 0.85] = -43
        values = np.cumsum(values, 0)
        values[:, :] = np.cumsum(values, 0)[:, :]
        values.swapaxes(0, 1)[np.random.default_rng(100007).random((6, 8)) < 0.85] = values.max()
        values[::-1][0] = np.cumsum(values[::-1], 0)[0]
        values[0::2, :] = -7
        values = np.roll(values, 1, 0)
        return np.cumsum(np.concatenate([values, values[:2]]), -1)

    zarr.create_array(tmp_path, data=(values := np.ones((8, 6, 6000))), chunks=(1, 2, 3000))
    with ro.connect(cluster):
        actual = run_program(ro.from_zarr(tmp_path))
        repetition_count = count_scan_repetitions(actual)
        assert repetition_count <= 4
        np.testing.assert_array_equal(actual, run_program(values))


def test_scans_take_whole_lanes_if_only_tiny_cells_fit(cluster, tmp_path):
    """Half of a row takes 62,480 bytes, and a cell may take 62,500."""
    zarr.create_array(tmp_path, data=(expected := np.ones((24, 15620), np.int64)), chunks=(2, 1000))
    with ro.connect(cluster):
        actual = ro.from_zarr(tmp_path)
        for _ in range(3):
            actual, expected = actual - np.cumsum(actual, 1), expected - np.cumsum(expected, 1)
        repetition_count = count_scan_repetitions(actual)
        assert repetition_count <= 4
        np.testing.assert_array_equal(actual, expected)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no cell holds the lanes of both axes")
def test_loop_of_scans_along_alternating_axes_does_not_nest_graphs(cluster, tmp_path):
    """Each nested Graph multiplies the work."""
    zarr.create_array(tmp_path, data=np.ones((8, 6, 6000), np.int64), chunks=(1, 2, 3000))
    with ro.connect(cluster):
        values = ro.from_zarr(tmp_path)
        for axis in (0, -1, 0, -1, 0):
            values = values - np.cumsum(values, axis)
        nodes = iterate_nodes(values.get_expression())
        assert sum(type(node) is Graph and node.has_kernels for node in nodes) <= 1
