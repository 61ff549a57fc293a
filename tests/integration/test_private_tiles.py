"""A function may write to its tiles, which costs at most one copy and changes no array."""

import errno
import os

import numpy as np
import pytest

import reorder as ro
from reorder.linux import create_memory_file
from reorder.primitives.private_tiles import (
    MAX_EXPANDED_TILE_BYTES,
    MIN_MAPPED_TILE_BYTES,
    TileCopier,
    copy_on_write,
    tile_copies,
)
from reorder.storage.arena_mapping import ArenaMapping, format_arena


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
    copier, tile = TileCopier(lambda *tiles: tiles[0], 0, 0), np.zeros(4)
    assert copier(tile) is tile
    assert not np.shares_memory(copier(tile, np.broadcast_to(0.0, MAX_EXPANDED_TILE_BYTES)), tile)


def test_writes_to_mapped_tiles_change_no_other_operand_or_array(client):
    length = MIN_MAPPED_TILE_BYTES // 8 + 1
    values = np.arange(3.0 * length)
    array = ro.map_blocks(np.copy, ro.asarray(values, chunks=length), dtype=float)
    for _ in range(2):
        np.testing.assert_array_equal(ro.map_blocks(add_in_place, array, array, dtype=float), 2 * values + 1)
    np.testing.assert_array_equal(array, values)


@pytest.fixture
def arena_tile(monkeypatch):
    descriptor = create_memory_file("arena")
    offset = format_arena(descriptor, MIN_MAPPED_TILE_BYTES, 1, is_file_backed=False)
    arena = ArenaMapping(descriptor, writable=False)
    monkeypatch.setattr(copy_on_write, "map_private", arena.map_private)
    monkeypatch.setattr(copy_on_write, "backoff_counts", {})
    yield np.frombuffer(arena.view[offset:])
    os.close(descriptor)


def test_a_function_that_writes_to_a_mapped_tile_gets_copies_afterwards(arena_tile):
    def fill_tile(tile):
        tile.fill(1)
        return tile.flags.owndata

    copier = TileCopier(fill_tile, 0, 0)
    assert [copier(arena_tile), copier(arena_tile)] == [False, True]
    assert not arena_tile.any()


def test_a_retained_view_of_a_mapped_tile_is_detected(arena_tile):
    view = TileCopier(lambda tile: tile[1:], 0, 0)(arena_tile)
    assert not view.base.flags.owndata
    assert tile_copies[id(view.base)] is view.base


def test_a_tile_is_copied_if_its_mapping_fails(arena_tile, monkeypatch):
    def refuse_mapping(*_arguments):
        raise OSError(errno.ENOMEM, os.strerror(errno.ENOMEM))

    monkeypatch.setattr("reorder.storage.mapping._map_pages", refuse_mapping)
    assert TileCopier(lambda tile: tile.flags.owndata, 0, 0)(arena_tile)
