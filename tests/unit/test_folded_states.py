"""Folding the states of pieces gives the result of reducing the whole, whatever the number of tasks."""

import numpy as np
import pytest

from reorder.array.reductions import reducers

DTYPE = np.dtype(float)
REDUCERS = [
    reducers.UfuncReducer(np.add, DTYPE, skips_nan=True),
    reducers.VarianceReducer(DTYPE, skips_nan=True, ddof=0, takes_root=False),
    reducers.ArgReducer(is_maximum=True, skips_nan=True, flattened_shape=None),
    *[reducers.MeanReducer(DTYPE, True, tracks) for tracks in (False, True)],
    *[reducers.WeightedMeanReducer(DTYPE, tracks) for tracks in (False, True)],
    *[reducers.ValidWeightedMeanReducer(DTYPE, tracks) for tracks in (False, True)],
]


@pytest.mark.parametrize("piece_length", [1, 3])
@pytest.mark.parametrize("reducer", REDUCERS, ids=lambda reducer: type(reducer).__name__)
def test_folded_pieces_equal_the_whole(reducer, piece_length):
    def reduce_rows(start, stop):
        extra = weights[start:stop] if isinstance(reducer, reducers.WeightedMeanReducer) else True
        return reducer.reduce((0,), ((start, stop), (0, 4)), values[start:stop], extra)

    values, weights = np.random.default_rng(0).uniform(1, 2, (2, 12, 4))
    values[:, :2] = -1.8
    values[:3, 1:3] = np.nan
    totals = [part.copy() for part in reduce_rows(0, piece_length)]
    for start in range(piece_length, 12, piece_length):
        reducers.fold_state(reducer, 0, totals, reduce_rows(start, start + piece_length))
    np.testing.assert_allclose(reducer.finish(tuple(totals)), reducer.finish(reduce_rows(0, 12)), atol=1e-20)
