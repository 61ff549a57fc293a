"""A chain of unstored function results runs each function once per tile, also if tiles are large."""

import numpy as np
import pytest

import reorder as ro
from reorder.primitives.expressions import Graph, is_kernel, iterate_nodes
from tests.capacity_support import count_recomputed_tiles

pytestmark = pytest.mark.long

LINE_COUNT = 10


@pytest.fixture
def client():
    """A task holds one tile of 160 kB, but not two."""
    with (
        ro.LocalCluster(nodes=2, executors_per_node=1, memory_limit="8MB", disk_limit="8MB") as cluster,
        ro.connect(cluster) as client,
    ):
        yield client


def build_chain(line_count, select_second, shape=(57, 100, 100)):
    values = ro.asarray(np.zeros(shape), chunks=(2, -1, -1))
    for _ in range(line_count):
        values = ro.map_blocks(lambda first, second: (first + second) / 2 + 1, values, select_second(values))
    return values


def test_chain_of_aligned_operands_is_not_exponential(client):
    values = build_chain(LINE_COUNT, lambda values: values)
    np.testing.assert_array_equal(values, np.full(values.shape, LINE_COUNT))
    # Without a cache, each line runs all earlier ones once, which is about half of this bound.
    assert count_recomputed_tiles(client) <= len(values.chunks[0]) * LINE_COUNT**2


def test_chain_of_misaligned_operands_does_not_nest_graphs(client):
    """Each nested Graph multiplies the work, because each of its cells reads several cells of the next."""
    values = build_chain(6, lambda values: values[::-1])
    assert sum(type(node) is Graph for node in iterate_nodes(values.get_expression())) <= 1


def test_chain_of_misaligned_operands_equals_numpy_after_few_runs(client):
    expected = np.random.default_rng(0).random((57, 100, 100))
    values, line_count = ro.asarray(expected, chunks=(2, -1, -1)), 7
    for _ in range(line_count):
        values = ro.map_blocks(lambda first, second: first - second / 2, values, values[::-1])
        expected = expected - expected[::-1] / 2
    np.testing.assert_array_equal(values, expected)
    # Line n needs about n tiles of each earlier line. Nested graphs multiplied the runs by 4 per line.
    assert count_recomputed_tiles(client) <= len(values.chunks[0]) * line_count**3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a cell of the whole chain does not fit")
def test_chain_of_large_misaligned_tiles_becomes_one_graph(client):
    expression = build_chain(5, lambda values: values[::-1], shape=(25, 100, 240)).get_expression()
    assert [type(node) for node in iterate_nodes(expression) if is_kernel(node)] == [Graph]
