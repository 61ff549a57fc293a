"""A shape that no index can address is refused at its line, so that it cannot fail a later commit."""

import numpy as np
import pytest

import reorder as ro

OPERATIONS = {
    "full": lambda values: ro.full((3, 2**64), 1.0),
    "empty axis": lambda values: ro.zeros((0, 2**64)),
    "product": lambda values: ro.ones((2**40, 2**40)),
    "like": lambda values: np.zeros_like(values, shape=(2**64,)),
    "random": lambda values: ro.random.default_rng(0).random(2**64),
    "broadcast": lambda values: np.broadcast_to(values + 1, (2**64, 4)),
    "reshape": lambda values: (values + 1)[:0].reshape(0, 2**64),
}


@pytest.mark.parametrize("name", OPERATIONS)
def test_oversized_shape_keeps_earlier_arrays(client, name):
    values = ro.arange(4) + 1
    with pytest.raises(ValueError, match="array is too big"):
        OPERATIONS[name](values)
    client.sync()
    assert values.sum().item() == 10
