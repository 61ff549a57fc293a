"""fault.arrays keeps the arrays that a deferred error would otherwise leave without a name."""

import gc

import numpy as np
import pytest

import reorder as ro


def reject_tile(tile):
    raise ValueError("rejected")


def test_rebound_array_outlives_the_garbage_that_held_it(client):
    values = ro.arange(4, chunks=2) + 1
    cycle = [values]
    cycle.append(cycle)
    gc.collect()  # Moves cycle to the oldest generation, where it outlasts the launch.
    del cycle
    with pytest.raises(ValueError, match="rejected"), ro.deferred():
        values = ro.map_blocks(reject_tile, values, dtype=int)
    gc.collect()
    (values,) = ro.get_fault().arrays.values()
    np.testing.assert_array_equal(values, [1, 2, 3, 4])
