"""The memory of a task that runs a chain of functions again."""

import tracemalloc

import numpy as np

from reorder.primitives.execution import PartReader
from reorder.primitives.expressions import (
    Blockwise,
    KernelCall,
    KernelOutput,
    Literal,
    Strided,
    evaluate_region,
)
from reorder.primitives.payload import pack_importable
from reorder.primitives.stage import make_identity_axes

SHAPE, TILE_BYTES = (1 << 17,), 1 << 20


def test_chain_holds_the_tiles_of_one_call_however_long_it_is():
    tiles, axes = (((SHAPE[0], 1),),), make_identity_axes(1)
    call = KernelCall(
        pack_importable(np.negative), tiles, (((1, 1),),), 0, (axes,), (KernelOutput(SHAPE, "<f8", axes),)
    )
    node = Strided(Literal((), "<f8", pack_importable(np.ones(()))), SHAPE, (), ((),))
    for _ in range(8):
        node = Blockwise(SHAPE, "<f8", (node,), call)
    tracemalloc.start()
    try:
        values = evaluate_region(node, ((0, SHAPE[0]),), PartReader({}))
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert (values == 1).all()
    assert peak_bytes < 3.5 * TILE_BYTES
