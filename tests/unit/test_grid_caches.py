"""Caches of grids keep neither large results nor dead partitions."""

import tracemalloc

import numpy as np

from reorder.protocol.grid import (
    decode_chunks,
    encode_chunks,
    find_chunk_indices,
    get_bounds,
    get_chunk_counts,
    get_grid_shape,
    split_region,
)


def test_splits_of_columns_across_many_blocks_are_not_kept():
    tracemalloc.start()
    try:
        for column in range(100):
            assert len(split_region((((1, 1000),), ((100, 1),)), ((0, 1000), (column, column + 1)))) == 1000
        assert tracemalloc.get_traced_memory()[0] < 10 * 1000 * 300
    finally:
        tracemalloc.stop()


def test_long_partitions_that_replace_each_other_have_their_own_bounds():
    """A new tuple often gets the address of a dead one."""
    generator = np.random.default_rng(0)
    for _ in range(100):
        chunks = encode_chunks(generator.integers(3, size=1000))
        bounds = np.cumsum([0, *decode_chunks(chunks)])
        assert (get_chunk_counts((chunks,)), get_grid_shape((chunks,))) == ((1000,), (bounds[-1],))
        assert get_bounds(chunks).index(bounds[500]) == bounds.searchsorted(bounds[500])
        indices = np.arange(bounds[-1])
        assert (find_chunk_indices(chunks, indices) == bounds.searchsorted(indices, "right") - 1).all()
