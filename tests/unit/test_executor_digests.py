import numpy as np
import pytest

from reorder.executor.digests import OutputHasher
from reorder.primitives.digests import compute_digest
from reorder.primitives.execution import PROGRESS_BYTES, BlockRun, PartReader
from reorder.primitives.expressions import Stored, make_map
from reorder.primitives.payload import pack_importable, pack_object
from reorder.primitives.stage import Loop, Operand, Output, Stage, make_identity_axes
from reorder.protocol.grid import get_chunk_counts, make_regular_chunks
from reorder.protocol.version import Placement, Version

PADDED_RECORD = np.dtype([("flag", "u1"), ("values", np.longdouble, 2), ("count", "i4")], align=True)


@pytest.mark.parametrize("dtype", [np.longdouble, np.clongdouble, PADDED_RECORD])
def test_padding_does_not_change_the_digest(dtype):
    digests = set()
    for fill_byte in (0, 255):
        block = np.full(6 * np.dtype(dtype).itemsize, fill_byte, np.uint8).view(dtype)
        for field in [block[name] for name in block.dtype.names] if block.dtype.names else [block]:
            np.add(1, 2, out=field, dtype=field.dtype)
        expected = block.copy()
        digests.add(compute_digest([block], 0))
        assert np.array_equal(block, expected)
    assert len(digests) == 1


def test_digest_depends_on_values_block_and_output_order():
    first, second = np.arange(4.0), np.ones(4)
    cases = [([first, second], 0), ([first, second], 1), ([second, first], 0), ([first + 1, second], 0)]
    assert len({compute_digest(*case) for case in cases}) == len(cases)


@pytest.mark.parametrize("shape", [(), (0, 3), (2, 3)])
@pytest.mark.parametrize("dtype", ["M8[ns]", "U3", "?"])
def test_equal_blocks_have_equal_digests(shape, dtype):
    assert compute_digest([np.zeros(shape, dtype)], 5) == compute_digest([np.zeros(shape, dtype)], 5)


@pytest.mark.parametrize("tile_shape", [(512, 512), (4, 512), (200, 512), (512, 64), (64, 64)])
@pytest.mark.parametrize(
    "function", [np.sqrt, np.asfortranarray, lambda tile: tile.astype(np.float32) if tile[0, 0] else tile]
)
def test_the_digest_does_not_depend_on_how_the_block_was_written(tile_shape, function):
    values, output = np.arange(512.0**2).reshape(512, 512), np.empty((512, 512))
    tiles = tuple(make_regular_chunks(512, size) for size in tile_shape)
    placement, block, axes = Placement(1, 1, 0), (((512, 1),),) * 2, make_identity_axes(2)
    stage = Stage(
        Loop(tiles, tuple(((count, 1),) for count in get_chunk_counts(tiles)), placement),
        (Operand(Stored(Version(1, "<f8", block, placement, 1)), axes),),
        (Output(Version(2, "<f8", block, placement, 2), axes),),
        pack_object(function),
        per_tile=True,
    )
    reader, hasher = PartReader({(1, 0): (((0, 512),) * 2, values)}), OutputHasher([output], 7)
    progress = memoryview(bytearray(PROGRESS_BYTES)).cast("q")
    BlockRun(stage, 0, reader, [output], progress, hasher.get_consumer()).run_kernel(function)
    assert (output == function(values)).all()
    assert hasher.compute_digest() == compute_digest([output], 7)


@pytest.mark.parametrize("input_block_shape", [(1000, 700), (130, 700), (1000, 300)])
@pytest.mark.parametrize("function", [None, np.sqrt, np.round])
def test_the_digest_of_an_expression_does_not_depend_on_its_strips(input_block_shape, function):
    values, output = np.arange(700_000.0).reshape(1000, 700), np.empty((1000, 700))
    blocks, axes = tuple(map(make_regular_chunks, values.shape, input_block_shape)), make_identity_axes(2)
    version = Version(1, "<f8", blocks, Placement(int(np.prod(get_chunk_counts(blocks))), 1, 0), 1)
    expression, whole, placement = Stored(version), (((1000, 1),), ((700, 1),)), Placement(1, 1, 0)
    if function:
        expression = make_map(values.shape, "<f8", (expression,), pack_importable(function))
    stage = Stage(
        Loop(whole, (((1, 1),),) * 2, placement),
        (Operand(expression, axes),),
        (Output(Version(2, "<f8", whole, placement, 2), axes),),
    )
    parts = {(1, block): (((0, 1000), (0, 700)), values) for block in range(version.placement.block_count)}
    hasher, progress = OutputHasher([output], 7), memoryview(bytearray(PROGRESS_BYTES)).cast("q")
    BlockRun(stage, 0, PartReader(parts), [output], progress, hasher.get_consumer()).run_kernel(None)
    assert (output == (function(values) if function else values)).all()
    assert hasher.compute_digest() == compute_digest([output], 7)
