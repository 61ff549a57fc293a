"""The vectorized steps of the replay planner, against the functions for single blocks."""

import numpy as np
from hypothesis import given
from hypothesis import strategies as st

from reorder.driver.core import partial_stages
from reorder.primitives.stage import Loop
from reorder.protocol.grid import get_bounds, get_chunk_counts, get_grid_shape, split_region
from reorder.protocol.version import Placement

RUNS = st.tuples(st.integers(0, 3), st.sampled_from([1, 2, 600]))
GRIDS = st.lists(st.lists(RUNS, min_size=1, max_size=3).map(tuple), max_size=2).map(tuple)


def draw_region(data, grid):
    starts = [data.draw(st.integers(0, length)) for length in get_grid_shape(grid)]
    spans = zip(starts, get_grid_shape(grid), strict=True)
    return tuple((start, min(length, start + data.draw(st.integers(0, 9)))) for start, length in spans)


@given(GRIDS, st.data())
def test_blocks_of_regions_are_those_of_their_elements(grid, data):
    regions, expected = [draw_region(data, grid) for _ in range(data.draw(st.integers(0, 3)))], set()
    for region in regions:
        positions = [
            np.searchsorted(np.asarray(get_bounds(chunks)), np.arange(*span), "right") - 1
            for chunks, span in zip(grid, region, strict=True)
        ]
        blocks = set(np.ravel_multi_index(np.ix_(*positions), get_chunk_counts(grid)).flat) if grid else {0}
        assert [block for block, _ in split_region(grid, region)] == sorted(blocks)
        expected |= blocks
    assert partial_stages.find_blocks(grid, regions) == sorted(expected)


def test_first_tiles_are_those_of_single_blocks():
    loop = Loop((((1, 20),), ((2, 9),)), (((3, 2), (1, 1)), ((2, 3),)), Placement(9, 1, 0), origin=(4, 1))
    assert partial_stages.find_first_tiles(loop, [8, 0, 4]) == list(map(loop.get_first_tile, [8, 0, 4]))
