"""Lets the remote parts of a shuffle arrive in the output block, which saves their buffers and a copy."""

from math import prod

from reorder.node.scheduling.task import BlockTask
from reorder.node.transfer.fetch import PartTarget
from reorder.node.transfer.serving import needs_lease
from reorder.primitives.expressions import Stored
from reorder.primitives.stage import Stage
from reorder.protocol.grid import Region, get_region_shape, ravel_index
from reorder.protocol.version import BlockKey, Version

MIN_DIRECT_FRACTION = 1 / 3
"""Of a block. The first part allocates the whole block, whereas the budget for parts counts only them."""


def get_copied_version(stage: Stage) -> Version | None:
    """Return the version that stage only copies into other blocks, as a step of a shuffle does."""
    if stage.kernel is not None or len(stage.operands) != 1 or len(stage.outputs) != 1:
        return None
    source = stage.operands[0].expression
    return (
        source.version if type(source) is Stored and source.dtype == stage.outputs[0].version.dtype else None
    )


def plan_part_targets(
    task: BlockTask, reads: dict[BlockKey, tuple[Version, Region]]
) -> dict[BlockKey, PartTarget]:
    """Return a target for each large remote part that task would copy to one range of its output."""
    stage, context = task.stage, task.launch.context
    if (source := get_copied_version(stage)) is None:
        return {}
    operand = stage.operands[0]
    targets, direct_bytes = {}, 0
    outer = operand.get_region(stage.loop, stage.loop.get_tile_ranges(task.block))
    for key, (version, region) in reads.items():
        if (
            needs_lease(nbytes := version.get_region_nbytes(region), False)
            and context.view.get_block_primary(version, key[1]).memory_domain != context.member.memory_domain
            and (index := _find_range_start(region, outer)) is not None
        ):
            targets[key] = PartTarget(task.allocate_only_output, index * version.dtype.itemsize)
            direct_bytes += nbytes
    block_bytes = source.get_region_nbytes(outer)
    return targets if direct_bytes >= MIN_DIRECT_FRACTION * block_bytes else {}


def _find_range_start(region: Region, outer: Region) -> int | None:
    """Return the index in outer of the first element of region, if its elements are consecutive there."""
    shape = get_region_shape(outer)
    first = ravel_index([span[0] - start for span, (start, _) in zip(region, outer, strict=True)], shape)
    last = ravel_index([span[1] - 1 - start for span, (start, _) in zip(region, outer, strict=True)], shape)
    return first if last - first + 1 == prod(get_region_shape(region)) else None
