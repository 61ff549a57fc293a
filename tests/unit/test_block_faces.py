"""The faces of a version give its values, and keep a block with a halo from reading other blocks."""

from itertools import count

import numpy as np
from hypothesis import given
from hypothesis import strategies as st

from reorder.driver.frontend.block_faces import plan_faces
from reorder.primitives.expressions import collect_reads
from reorder.protocol.grid import (
    encode_chunks,
    get_grid_shape,
    get_region_slices,
    intersect_regions,
    make_full_region,
)
from reorder.protocol.version import Placement, Version

BLOCK_LENGTHS = st.lists(st.sampled_from([1, 2, 4, 5, 32]), min_size=1, max_size=3).map(
    lambda lengths: encode_chunks([32, 32, *lengths])
)


def draw_region(data, outer):
    starts = [data.draw(st.integers(start, stop - 1)) for start, stop in outer]
    return tuple(
        (at, data.draw(st.integers(at + 1, stop))) for at, (_, stop) in zip(starts, outer, strict=True)
    )


def get_reads(expression, region):
    collect_reads(expression, region, reads := [])
    return reads


@given(BLOCK_LENGTHS, BLOCK_LENGTHS, st.integers(1, 2), st.data())
def test_any_piece_of_a_region_has_the_values_of_the_version(rows, columns, depth, data):
    shape, block_count = get_grid_shape((rows, columns)), sum(n for _, n in rows) * sum(n for _, n in columns)
    version = Version(0, "<i8", (rows, columns), Placement(block_count, 1, 0))
    halo_region = intersect_regions(((0, 32 + depth),) * 2, make_full_region(shape))
    plan = plan_faces(version, [halo_region], count(1).__next__)
    arrays = {version: np.arange(np.prod(shape)).reshape(shape)}
    for stage in plan.stages:
        selection = stage.operands[0].expression
        indices = np.frombuffer(selection.indices.data, np.int64)
        arrays[stage.outputs[0].version] = arrays[version].take(indices, selection.axis)
    reads = get_reads(plan.values, region := draw_region(data, make_full_region(shape)))

    def read_declared_part(item, part):
        assert any(other is item and intersect_regions(box, part) == part for other, box in reads)
        return arrays[item][get_region_slices(part)]

    piece = draw_region(data, region)
    actual = plan.values.evaluate(piece, read_declared_part)
    np.testing.assert_array_equal(actual, arrays[version][get_region_slices(piece)])
    (own_region,) = [part for item, part in get_reads(plan.values, halo_region) if item is version]
    assert max(stop for _, stop in own_region) <= 32
