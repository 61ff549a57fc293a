"""Decodes the files of a narrow selection of a formula on different executors, instead of one after another.

See journal/xarray-from-files.md.
"""

from math import prod

from reorder.driver.launch import Launch, OutputSpec
from reorder.primitives.expressions import Expression, collect_source_reads, has_source, is_formula
from reorder.primitives.expressions.file_reads import count_decoded_elements
from reorder.primitives.stage import Loop, Operand, make_identity_axes
from reorder.protocol.grid import Grid, make_full_region
from reorder.protocol.version import Placement

MIN_DECODED_ELEMENTS = 1 << 20
"""Per task. Decoding fewer takes less time than a further stage."""
MIN_DECODED_RATIO = 4
"""Relative to the selected elements. Otherwise sending them costs about as much as decoding them."""


def store_file_operands(launch: Launch, expression: Expression, tiles: Grid) -> Expression:
    """Return expression, after adding a stage for each of its file operands if executors would be idle."""
    if not is_formula(expression):
        return expression
    files = [child for child in expression.operands if has_source(child) and child.shape == expression.shape]
    if len(files) < 2:
        return expression
    cluster, axes = launch.session.cluster_shape, make_identity_axes(len(tiles))
    loop = launch.plan_loop(tiles, [Operand(expression, axes)])
    block_count = loop.placement.block_count
    if 2 * block_count > cluster.executor_count:
        return expression
    min_count = max(MIN_DECODED_ELEMENTS * block_count, MIN_DECODED_RATIO * prod(expression.shape))
    source_keys: set[bytes] = set()
    for child in files:
        reads = collect_source_reads(child, make_full_region(child.shape))
        keys = {source.source.data for source, _ in reads}
        # The operands of a stencil share their chunks, which one task decodes once.
        if keys & source_keys or sum(count_decoded_elements(*read) for read in reads) < min_count:
            return expression
        source_keys |= keys
    stored = {}
    for index, child in enumerate(files):
        # The blocks of a loop are spread evenly, so those of the next operand lie between them.
        shift = index * cluster.shard_count // (block_count * len(files))
        offset = (loop.placement.offset + shift) % cluster.shard_count
        placed = Loop(loop.tiles, loop.blocks, Placement(block_count, cluster.shard_count, offset))
        output = OutputSpec(child.shape, child.dtype, axes)
        (stored[id(child)],) = launch.add_stage(placed, None, [Operand(child, axes)], [output])
    return expression.replace_children(tuple([stored.get(id(child), child) for child in expression.operands]))
