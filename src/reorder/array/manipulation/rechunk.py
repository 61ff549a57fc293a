"""Changes the tiles of an array."""

from typing import Any

from reorder.array.core.array import Array
from reorder.array.core.cached_rechunks import cache_rechunk
from reorder.array.core.chunking import normalize_chunks
from reorder.array.core.dispatch import implements
from reorder.array.core.lowering import copy_expression, create_array, evaluate_array
from reorder.array.core.redistribution import get_policy, plan_blocks, redistribute
from reorder.array.core.scratch_results import export_rechunk
from reorder.primitives.expressions import has_source
from reorder.primitives.layout import count_leaf_elements
from reorder.primitives.tiling import get_max_chunk
from reorder.protocol.grid import Chunks, make_regular_chunks


@implements("Array.rechunk")
def rechunk(
    array: Array, chunks: Any = "auto", *, block_size_limit: int | None = None, balance: bool = False
) -> Array:
    """Return a copy with other tiles. No data moves if the blocks already consist of whole new tiles.

    A file is read and shuffled now if the new tiles cut across its chunks and the result fits in the cluster.
    With balance, a short last tile is spread over the others.
    """
    tiles = normalize_chunks(chunks, array.shape, array.dtype, array.tiles, block_size_limit)
    if balance:
        tiles = tuple(map(_balance_chunks, tiles, array.shape))
    with array.session.begin_launch("rechunk") as launch:
        expression, policy = array.get_expression(), get_policy(launch)
        if tiles != array.tiles and not array.dtype.hasobject and not _is_expanded(array):
            # If a copy does not fit, tasks read the new tiles from the old blocks.
            loop, blocks = plan_blocks(launch, expression, tiles)
            if not has_source(expression) and policy.can_store_blocks(
                expression, blocks, loop.placement, is_shuffled=True
            ):
                return create_array(launch, redistribute(launch, expression, tiles), tiles)
            if policy.is_amplified(expression, blocks):
                if policy.can_keep(expression):
                    return evaluate_array(launch, expression, tiles)
                if (cached := cache_rechunk(launch, expression, tiles)) is not None:
                    return cached
            if (exported := export_rechunk(launch, expression, tiles)) is not None:
                return create_array(launch, exported, tiles)
        result = copy_expression(launch, expression, tiles)
        result.is_opened_variable = array.is_opened_variable
        return result


def _balance_chunks(chunks: Chunks, length: int) -> Chunks:
    return make_regular_chunks(length, -(-length // (length // get_max_chunk(chunks)))) if length else chunks


def _is_expanded(array: Array) -> bool:
    return 2 * count_leaf_elements(array.get_expression()) <= array.size
