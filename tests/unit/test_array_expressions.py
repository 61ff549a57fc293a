"""Any region of an expression reads a bounded amount, and equals NumPy's result."""

from math import prod

import numpy as np
import pytest

from reorder.array.core.views import apply_view, make_slice_view, take_expression
from reorder.primitives.expressions import Gather, Reshape, Stored, collect_reads, evaluate_region
from reorder.primitives.payload import IndexPayload
from reorder.primitives.stage import group_reads
from reorder.protocol.grid import (
    contains_region,
    get_region_shape,
    get_region_slices,
    make_full_region,
    make_regular_chunks,
)
from reorder.protocol.version import Placement, Version


def make_stored(shape):
    return Stored(Version(1, "<i8", tuple(((length, 1),) for length in shape), Placement(1, 1, 0)))


def get_read_sizes(expression, region):
    reads = []
    collect_reads(expression, region, reads)
    return [prod(get_region_shape(part)) for _, part in reads]


@pytest.mark.parametrize(
    ("source", "target", "region"),
    [
        ((2, 500_000), (1_000_000,), ((499_000, 501_000),)),
        ((1_000_000,), (10, 100, 1000), ((0, 10), (10, 20), (0, 1000))),
        ((1000, 1000), (8, 125_000), ((0, 8), (70_000, 70_100))),
    ],
)
def test_reshape_reads_little_more_than_its_region(source, target, region):
    values = np.arange(prod(source)).reshape(source)
    expression = Reshape(make_stored(source), target)
    result = evaluate_region(expression, region, lambda _, part: values[get_region_slices(part)])
    np.testing.assert_array_equal(result, values.reshape(target)[get_region_slices(region)])
    assert sum(get_read_sizes(expression, region)) <= 3 * result.size + (1 << 16)


def test_sparse_view_is_read_in_bounded_pieces():
    rows = np.broadcast_to(np.arange(10**6)[:, None], (10**6, 1000))
    expression = apply_view(make_stored(rows.shape), make_slice_view(rows.shape, 0, 10**6 - 1, 200, -5000))
    region = make_full_region(expression.shape)
    result = evaluate_region(expression, region, lambda _, part: rows[get_region_slices(part)])
    np.testing.assert_array_equal(result, rows[::-5000])
    assert max(get_read_sizes(expression, region)) <= 1 << 24


def test_gather_reads_only_around_its_points():
    points = np.array([[5, 990, 5], [7, 500, 7]])
    cells = (make_regular_chunks(1000, 100),) * 2
    expression = Gather(make_stored((40, 1000, 1000)), (40, 3), (1, 2), IndexPayload(points.tobytes()), cells)
    assert get_read_sizes(expression, make_full_region(expression.shape)) == [40, 40]


@pytest.mark.parametrize(
    "select",
    [
        lambda stored: apply_view(stored, make_slice_view(stored.shape, 0, 3, 10_000, 100)),
        lambda stored: apply_view(stored, make_slice_view(stored.shape, 0, 3, 500, 2000)),
        lambda stored: take_expression(stored, 0, np.random.default_rng(0).integers(0, 10**6, 10_000)),
    ],
)
def test_piece_reads_nothing_that_the_whole_does_not(select):
    blocks = (make_regular_chunks(10**6, 1000), ((1000, 1),))
    expression = select(Stored(Version(1, "<i8", blocks, Placement(1000, 1, 0))))

    def get_block_reads(start, stop, column_count):
        reads = []
        collect_reads(expression, ((start, stop), (0, column_count)), reads)
        return {key: region for key, (_, region) in group_reads(reads).items()}

    length = expression.shape[0]
    whole = get_block_reads(0, length, 1000)
    for start in range(0, length * 9 // 10, length // 13):
        for key, region in get_block_reads(start, start + length // 10, 3).items():
            assert contains_region(whole[key], region)
