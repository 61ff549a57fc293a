"""The strides that a kernel sees must not depend on the block plan or on where its inputs are."""

import numpy as np
import pytest
from numpy.lib.stride_tricks import sliding_window_view

from reorder.executor.compact_reader import CompactReader
from reorder.primitives.expressions import Stored
from reorder.primitives.stage import AxisMap, Loop, Operand, Stage
from reorder.primitives.tiles import compact_tile, copy_rows
from reorder.protocol.version import Placement, Version

BLOCK = np.random.default_rng(0).random((300, 400), np.float32)


@pytest.mark.parametrize(
    "make_view",
    [
        lambda values: values,
        np.transpose,
        np.flip,
        lambda values: np.broadcast_to(values, (5, *values.shape)),
    ],
)
def test_a_tile_has_the_same_strides_in_any_block(make_view):
    in_block, alone = (compact_tile(make_view(values)) for values in (BLOCK[:, :200], BLOCK[:, :200].copy()))
    assert in_block.strides == alone.strides and in_block.sum() == alone.sum()
    assert np.array_equal(in_block, make_view(BLOCK[:, :200])) and not in_block.flags.writeable


def test_sliding_windows_are_not_expanded():
    assert np.shares_memory(compact_tile(sliding_window_view(BLOCK, 50, axis=1)), BLOCK)


@pytest.mark.parametrize("piece", [((0, 300), (0, 200)), ((10, 20), (0, 200)), ((0, 300), (5, 50))])
def test_a_local_block_gives_the_same_strides_as_a_fetched_part(piece):
    version = Version(1, "<f4", (((300, 1),), ((400, 1),)), Placement(1, 1, 0), 1)
    loop = Loop((((300, 1),), ((200, 2),)), (((1, 1),), ((1, 2),)), Placement(2, 1, 0))
    stage = Stage(loop, (Operand(Stored(version), (AxisMap(0), AxisMap(1))),), ())
    local, fetched = (
        CompactReader({(1, 0): (((0, 300), (0, values.shape[1])), values)}, stage, 0)(version, piece)
        for values in (BLOCK, BLOCK[:, :200].copy())
    )
    assert local.strides == fetched.strides and np.array_equal(local, fetched)


@pytest.mark.parametrize("dtype", ["f4", ">i2", "M8[s]", "U3", "i1,f8", object])
@pytest.mark.parametrize("step", [1, 2, -1])
def test_short_rows_are_copied_between_views(dtype, step):
    values, target = np.arange(300 * 12).reshape(300, 12).astype(dtype), np.zeros((300, 9), dtype)
    expected = target.copy()
    expected[:, 2:7] = values[:, ::step][:, :5]
    copy_rows(target[:, 2:7], values[:, ::step][:, :5])
    assert (target == expected).all()
