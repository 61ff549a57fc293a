"""Decodes the files of a narrow selection on different executors, instead of one after another.

See journal/measurements/xarray-from-files.md.
"""

from math import prod

from reorder.driver.launch import Launch, OutputSpec
from reorder.primitives.expressions import Expression, Stored, collect_source_reads, has_source, is_formula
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
    stored = {
        id(child): add_shifted_stage(launch, child, loop, index, len(files))
        for index, child in enumerate(files)
    }
    return expression.replace_children(tuple([stored.get(id(child), child) for child in expression.operands]))


def add_shifted_stage(launch: Launch, expression: Expression, loop: Loop, index: int, count: int) -> Stored:
    """Store expression as stage index of count concurrent ones, each of which starts at another shard."""
    block_count, shard_count = loop.placement.block_count, loop.placement.shard_count
    # The blocks of a loop are spread evenly, so those of the other stages lie between them.
    offset = (loop.placement.offset + index * shard_count // (block_count * count)) % shard_count
    shifted = Loop(loop.tiles, loop.blocks, Placement(block_count, shard_count, offset))
    axes = make_identity_axes(len(loop.tiles))
    output = OutputSpec(expression.shape, expression.dtype, axes)
    return launch.add_stage(shifted, None, [Operand(expression, axes)], [output])[0]
