"""Tile grids, against their explicit forms."""

from itertools import groupby

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from reorder.array.core.chunking import normalize_chunks
from reorder.primitives.tiling import slice_chunks
from reorder.protocol.grid import decode_chunks, encode_chunks, get_chunk_counts


@given(st.lists(st.integers(1, 4), min_size=1, max_size=12), st.data())
def test_sliced_chunks_follow_the_tile_of_each_element(sizes, data):
    key = data.draw(st.slices(sum(sizes)))
    selected = range(sum(sizes))[key]
    owners = np.repeat(np.arange(len(sizes)), sizes)[key]
    expected = [len(list(run)) for _, run in groupby(owners)] or [0]
    assert slice_chunks(encode_chunks(sizes), selected.start, selected.step, len(selected)) == encode_chunks(
        expected
    )


def test_grid_size_does_not_depend_on_the_tile_count():
    grid = normalize_chunks(10, (10**12 + 5,), np.dtype("f4"))
    assert grid == (((10, 10**11), (5, 1)),)
    assert slice_chunks(grid[0], 3, 1, 10**12) == ((7, 1), (10, 10**11 - 1), (3, 1))


def test_auto_chunks_respect_the_limit_and_previous_chunks():
    previous = normalize_chunks((3, 50, 50), (1000, 100, 100), np.dtype("f4"))
    grid = normalize_chunks("auto", (1000, 100, 100), np.dtype("f4"), previous, limit=400_000)
    assert [decode_chunks(chunks)[0] for chunks in grid] == [9, 100, 100]
    grid = normalize_chunks((-1, "auto", "auto"), (1000, 100, 100), np.dtype("f4"), previous, limit=400_000)
    assert get_chunk_counts(grid)[0] == 1
    assert 50 <= np.prod([decode_chunks(chunks)[0] for chunks in grid[1:]]) <= 100


@pytest.mark.parametrize("chunks", [0, -2, "large", (2, 2, 2), ((2, 3), 2), {2: 1}], ids=str)
def test_invalid_chunks_are_rejected(chunks):
    with pytest.raises(ValueError):
        normalize_chunks(chunks, (4, 4), np.dtype("f8"))


def test_size_in_bytes_limits_automatic_axes():
    assert normalize_chunks(("1KiB", 8), (100, 16), np.dtype("f8")) == (((16, 6), (4, 1)), ((8, 2),))
