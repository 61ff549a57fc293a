"""A function may write to its tiles, which costs at most one copy and changes no array."""

import numpy as np
import pytest

import reorder as ro
from reorder.primitives.private_tiles import MAX_EXPANDED_TILE_BYTES, TileCopier


def add_in_place(first, second):
    try:  # A function with a handler is not provably stateless.
        first += 1
        second += first
    except MemoryError:
        pass
    return second


@pytest.mark.parametrize("chunks", [(32, 64), (64, 32), (4, 4)])
def test_writes_to_tiles_change_no_other_operand_or_array(client, chunks):
    values = np.arange(64.0 * 64).reshape(64, 64)
    array = ro.asarray(values, chunks=chunks)
    for operand, expected in [(array, values), (array * 2, values * 2), (array[::-1], values[::-1])]:
        actual = ro.map_blocks(add_in_place, operand, operand, dtype=float)
        np.testing.assert_array_equal(actual, 2 * expected + 1)
        np.testing.assert_array_equal(operand, expected)
    actual = ro.map_overlap(add_in_place, array, array, depth=1, boundary="nearest", dtype=float)
    np.testing.assert_array_equal(actual, 2 * values + 1)
    np.testing.assert_array_equal(array, values)


def test_a_private_tile_is_copied_only_if_the_call_may_be_repeated():
    copier, tile = TileCopier(lambda *tiles: tiles[0], 0), np.zeros(4)
    assert copier(tile) is tile
    assert not np.shares_memory(copier(tile, np.broadcast_to(0.0, MAX_EXPANDED_TILE_BYTES)), tile)
