"""Functions whose results are not stored pass their tiles on without copies, and share none by it."""

import os

import numpy as np
import pytest

import reorder as ro
from tests.array_support import assert_same
from tests.capacity_support import SERIES_CHUNKS, VALUES, connect_with_capacity, open_archive


@pytest.fixture
def series(shared_cluster, tmp_path):
    with connect_with_capacity(shared_cluster, 0.4):
        yield open_archive(tmp_path).rechunk(SERIES_CHUNKS)


def increment_in_place(tile):
    np.copyto(tile, tile + 1)
    return tile.copy()


def test_a_function_that_writes_its_tile_changes_no_other_operand(series):
    doubled = series.map_blocks(lambda tile: 2 * tile, dtype=float)
    incremented = doubled.map_blocks(increment_in_place, dtype=float)
    result = ro.map_blocks(
        lambda first, second: increment_in_place(first) - second, incremented, doubled, dtype=float
    )
    for _ in range(2):
        assert_same(result.max(axis=0), np.full(VALUES.shape[1:], 2.0), atol=1e-9)
    assert_same(doubled, 2 * VALUES)


def test_a_result_that_the_function_keeps_is_not_passed_on(series):
    buffers = {}

    def add_into_buffer(tile, constant):
        return np.add(tile, constant, out=buffers.setdefault(tile.shape, np.empty(tile.shape)))

    def get_constant(tile):
        return constants.setdefault(tile.shape, np.ones(tile.shape))

    constants = {shape: np.ones(shape) for shape in [tuple(chunks[0] for chunks in series.chunks)]}
    first, second = (series.map_blocks(add_into_buffer, constant, dtype=float) for constant in (1, 5))
    ones = series.map_blocks(get_constant, dtype=float).map_blocks(increment_in_place, dtype=float)
    assert_same((second - first + ones).min(axis=0), np.full(VALUES.shape[1:], 6.0), atol=1e-9)


def test_arguments_that_make_known_code_irreproducible_are_refused_at_their_line(series):
    def add_noise(tile, scale):
        return tile + scale * np.frombuffer(os.urandom(4), np.uint32)[0]

    assert_same(series.map_blocks(add_noise, 0.0, dtype=float).max(axis=0), VALUES.max(axis=0))
    with pytest.raises(ro.UnrepeatableResultError, match="two different results"):
        series.map_blocks(add_noise, 1.0, dtype=float)


def test_each_executor_repeats_a_tile_for_new_arguments_of_known_code(shared_cluster, tmp_path):
    constant_corners = (float(VALUES[0, 0, 0]), float(VALUES[0, 12, 10]))  # Of tiles 0 and 17.

    def add_noise(tile, scale):
        if scale and tile[0, 0, 0] not in constant_corners:
            return tile + scale * np.random.normal(size=tile.shape)
        return tile

    with connect_with_capacity(shared_cluster, 0.4):
        archive = open_archive(tmp_path, (24, 4, 5))
        assert_same(archive.map_blocks(add_noise, 0.0, dtype=float).max(axis=0), VALUES.max(axis=0))
        with pytest.raises(ro.UnrepeatableResultError, match="two different results"):
            archive.map_blocks(add_noise, 1.0, dtype=float)
