"""The encoded Map and Formula nodes of release 0.2 decode as Elementwise."""

import pickle

import numpy as np
from msgspec import msgpack

from reorder.primitives.execution import PartReader
from reorder.primitives.expressions import (
    Expression,
    evaluate_region,
    is_formula,
    is_map,
    migrate_expressions,
)
from reorder.primitives.stage import make_decoder


def test_map_inside_a_formula():
    values = ["Literal", [3], "<f8", pickle.dumps(np.arange(3.0))]
    scalar = ["Literal", [], "<f8", pickle.dumps(10.0)]
    difference = ["Map", [3], "<f8", [scalar, values], pickle.dumps(np.subtract), None]
    instruction = [pickle.dumps(np.negative), [-1], "<f8", True, 0, "Map", 1]
    data = msgpack.encode(["Formula", [3], "<f8", [difference], [instruction]])
    expression = make_decoder(Expression)(migrate_expressions(data))
    assert is_formula(expression)
    assert is_map(expression.operands[0])
    assert evaluate_region(expression, ((0, 3),), PartReader({})).tolist() == [-10, -9, -8]
