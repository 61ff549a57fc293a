"""How the evaluation of an expression reads its sources."""

from collections import Counter

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from reorder.array.core.formulas import defer_functions
from reorder.array.core.views import select_region_expression, take_expression
from reorder.driver.launch import Origin
from reorder.primitives.expressions import (
    Source,
    evaluate_region,
    file_reads,
    get_read_amplification,
    make_map,
)
from reorder.primitives.payload import pack_importable
from reorder.protocol.grid import (
    decode_chunks,
    encode_chunks,
    get_bounds,
    group_chunks,
    make_full_region,
    make_regular_chunks,
    select_chunks,
    split_region,
)

VALUES = np.arange(40.0 * 30).reshape(40, 30)
CHUNKS = (make_regular_chunks(40, 4), make_regular_chunks(30, 15))
decoded_chunks = Counter()
read_sizes = []


class CountingReader:
    def __getitem__(self, slices):
        decoded_chunks.update(
            index for index, _ in split_region(CHUNKS, tuple((s.start, s.stop) for s in slices))
        )
        read_sizes.append(VALUES[slices].size)
        return VALUES[slices].copy()


SOURCE = Source(VALUES.shape, "<f8", pack_importable(CountingReader()), CHUNKS)


def evaluate(expression):
    decoded_chunks.clear()
    read_sizes.clear()
    return evaluate_region(expression, make_full_region(expression.shape), None)


def apply_function(function, *operands):
    node = make_map(operands[0].shape, "<f8", operands, pack_importable(function))
    return defer_functions(node, Origin(1, "test", __file__, 1))


def test_shifted_views_of_a_formula_decode_each_chunk_once():
    squares = apply_function(np.multiply, SOURCE, SOURCE)
    right, left = (select_region_expression(squares, ((0, 40), span)) for span in ((1, 30), (0, 29)))
    np.testing.assert_array_equal(evaluate(apply_function(np.subtract, right, left)), np.diff(VALUES**2))
    assert decoded_chunks == dict.fromkeys(range(20), 1)


def test_unsorted_indices_decode_each_selected_chunk_once():
    indices = np.array([39, 0, 37, 2, 39, 1])
    np.testing.assert_array_equal(evaluate(take_expression(SOURCE, 0, indices)), VALUES[indices])
    assert decoded_chunks == dict.fromkeys([0, 1, 18, 19], 1)


def test_large_region_is_read_in_bounded_pieces(monkeypatch):
    monkeypatch.setattr(file_reads, "MAX_PIECE_ELEMENTS", 250)
    np.testing.assert_array_equal(evaluate(apply_function(np.negative, SOURCE)), -VALUES)
    assert max(read_sizes) <= 250
    assert decoded_chunks == dict.fromkeys(range(20), 1)


@pytest.mark.parametrize(("block_shape", "expected"), [((8, 15), 1), ((40, 5), 3), ((2, 5), 6)])
def test_read_amplification(block_shape, expected):
    assert (
        get_read_amplification(SOURCE, tuple(map(make_regular_chunks, VALUES.shape, block_shape))) == expected
    )


@given(
    st.lists(st.tuples(st.integers(0, 4), st.integers(1, 400)), min_size=1, max_size=5), st.integers(1, 50)
)
def test_run_length_arithmetic_equals_that_on_explicit_sizes(runs, group_size):
    chunks = tuple(runs)
    sizes = decode_chunks(chunks)
    expected = np.cumsum([0, *sizes])
    bounds = get_bounds(chunks)
    assert list(bounds) == np.asarray(bounds).tolist() == expected.tolist()
    assert (bounds[-1], bounds[::group_size]) == (expected[-1], tuple(expected[::group_size]))
    groups = make_regular_chunks(len(sizes), group_size)
    assert group_chunks(chunks, groups) == encode_chunks(
        np.add.reduceat(sizes, range(0, len(sizes), group_size))
    )
    assert decode_chunks(select_chunks(chunks, group_size, 300)) == sizes[group_size:300]
