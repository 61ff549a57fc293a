"""Keeps one copy of a rechunked file in the cache, if a stored array with its backup would not fit.

The array is an expression that has the new tiles as its cells, so consumers are planned for the blocks of the
cache whether or not those exist. See journal/decisions/cached-rechunks.md.
"""

from typing import cast

import numpy as np

from reorder.array.core.array import Array
from reorder.array.core.lazy_results import make_unit_tiles
from reorder.array.core.lowering import create_array, pack_cached
from reorder.array.core.redistribution import plan_blocks
from reorder.array.core.streaming import get_state_limit
from reorder.driver.frontend.session import Session
from reorder.driver.launch import Launch
from reorder.primitives.expressions import Blockwise, Expression, KernelCall, KernelOutput
from reorder.primitives.stage import make_identity_axes
from reorder.primitives.tiling import make_single_tile
from reorder.protocol.grid import Grid
from reorder.protocol.version import encode_dtype


def cache_rechunk(launch: Launch, expression: Expression, tiles: Grid) -> Array | None:
    """Return the file-backed expression with tiles, and have launch cache it. None means no capacity."""
    session, axes = cast(Session, launch.session), make_identity_axes(len(tiles))
    loop, blocks = plan_blocks(launch, expression, tiles)
    output = KernelOutput(expression.shape, encode_dtype(expression.dtype), axes)
    call = KernelCall(
        pack_cached(np.asarray),
        make_unit_tiles(expression.shape),
        tiles,
        get_state_limit(session.cluster_shape),
        (axes,),
        (output,),
        rechunk_layout=(blocks, loop.placement),
    )
    node = Blockwise(output.shape, output.dtype_code, (expression,), call)
    if not session.result_cache.admit_rechunk(node, launch.origin):
        return None
    # An entry needs a stage, and the plan without the cache has nothing to compute.
    launch.upload(np.zeros(1, np.uint8), make_single_tile((1,)))
    launch.cached_rechunk = node
    launch.properties = launch.properties._replace(is_fallible=True)
    return create_array(launch, node, tiles)
