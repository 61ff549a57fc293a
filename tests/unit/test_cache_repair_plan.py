"""The stages of a repair give the missing blocks their values, whichever those are."""

from itertools import count

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from reorder.driver.core.cache_repair_plan import RepairPlanner, UnrepairableCacheError
from reorder.primitives.expressions import (
    Blockwise,
    Concatenate,
    KernelCall,
    KernelOutput,
    Source,
    Stored,
    Strided,
    evaluate_region,
)
from reorder.primitives.payload import pack_importable, pack_object
from reorder.primitives.planning import ClusterShape
from reorder.primitives.stage import make_identity_axes
from reorder.protocol.cluster import Catalog, Member, Shard, View
from reorder.protocol.grid import get_region_slices, make_regular_chunks
from reorder.protocol.version import Placement, Version

VALUES = np.arange(8 * 13 * 11).reshape(8, 13, 11)
TILES = tuple(map(make_regular_chunks, VALUES.shape, (8, 2, 3)))
BLOCK_COUNT = 7 * 4
MEMBERS = tuple(Member(name, 0, name, name, name, 1, 1 << 20, 0, ()) for name in "abcd")
VIEW = View(1, MEMBERS, tuple(Shard((index,)) for index in range(4)), 1, "driver", Catalog())


def make_rechunk():
    chunks = tuple(map(make_regular_chunks, VALUES.shape, (1, 13, 11)))
    source, axes = Source(VALUES.shape, "<i8", pack_object(VALUES), chunks, True), make_identity_axes(3)
    outputs, layout = (KernelOutput(VALUES.shape, "<i8", axes),), (TILES, Placement(BLOCK_COUNT, 4, 0))
    call = KernelCall(
        pack_importable(np.asarray), TILES, TILES, 1 << 20, (axes,), outputs, rechunk_layout=layout
    )
    return Blockwise(VALUES.shape, "<i8", (source,), call)


def plan_repair(original, missing):
    slabs = [
        Version(0, "<i8", (((length, 1),), *TILES[1:]), Placement(BLOCK_COUNT, 4, 0)) for length in (5, 3)
    ]
    values = Concatenate(VALUES.shape, "<i8", tuple(map(Stored, slabs)), 0, ((5, 1), (3, 1)))
    planner = RepairPlanner(VIEW, ClusterShape(4, 256, 1), count(1).__next__)
    planner.add_result(values, original, lambda _: sorted(missing))
    return planner, slabs


@given(st.sets(st.integers(0, BLOCK_COUNT - 1), min_size=1, max_size=BLOCK_COUNT // 2), st.booleans())
def test_missing_blocks_get_their_values(missing, is_reversed):
    original, expected = make_rechunk(), VALUES
    if is_reversed:
        original = Strided(original, VALUES.shape, (0, 12, 0), ((1, 0, 0), (0, -1, 0), (0, 0, 1)))
        expected = VALUES[:, ::-1]
    (planner, slabs), arrays = plan_repair(original, missing), {}
    for stage in planner.stages:
        (operand,), version = stage.operands, stage.outputs[0].version
        array = arrays.setdefault(version, np.full(version.shape, -1))
        for block in stage.loop.placement.get_all_blocks():
            array[get_region_slices(version.get_block_region(block))] = evaluate_region(
                operand.expression,
                operand.get_region(stage.loop, stage.loop.get_tile_ranges(block)),
                lambda item, region: arrays[item][get_region_slices(region)],
            )
    for slab, values in zip(slabs, (expected[:5], expected[5:]), strict=True):
        for block in range(BLOCK_COUNT):
            key = get_region_slices(slab.get_block_region(block))
            np.testing.assert_array_equal(arrays[slab][key], values[key] if block in missing else -1)


def test_buffer_omits_the_ranges_between_distant_blocks():
    planner, _ = plan_repair(make_rechunk(), {0, BLOCK_COUNT - 1})
    assert [version.shape for version in planner.temporaries] == [(8, 3, 5)]


def test_result_that_lacks_most_blocks_is_not_repaired():
    with pytest.raises(UnrepairableCacheError):
        plan_repair(make_rechunk(), range(BLOCK_COUNT - 1))
