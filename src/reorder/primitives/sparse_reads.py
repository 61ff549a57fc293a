"""What a task reads of each block, without the rows that an index array or a slice with a step skips."""

from bisect import bisect_left
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from reorder.primitives.expressions import Expression, Stored, Strided, Take, may_read_versions
from reorder.primitives.stage import Stage
from reorder.protocol.grid import Region, is_empty_region, merge_regions, split_region
from reorder.protocol.version import BlockKey

MAX_INDEX_COUNT = 1 << 14
"""A larger selection counts as its bounding box."""


class BlockRead(NamedTuple):
    """In coordinates of the version."""

    box: Region
    axis: int | None = None
    indices: frozenset[int] = frozenset()
    """With axis, the only ones along it whose values reach the task. There is at least one."""


def find_block_reads(stage: Stage, block: int) -> dict[BlockKey, BlockRead]:
    """The boxes are those of group_reads(stage.get_block_reads(block))."""
    tile_ranges = stage.loop.get_tile_ranges(block)
    operands = [(item.expression, item.get_region(stage.loop, tile_ranges)) for item in stage.operands]
    stack: list[tuple[Expression, Region, int | None, Sequence[int]]] = [
        (expression, region, None, ()) for expression, region in operands if not is_empty_region(region)
    ]
    reads: dict[BlockKey, BlockRead] = {}
    while stack:
        node, region, axis, indices = stack.pop()
        if type(node) is Stored:
            for index, box in split_region(node.version.blocks, region):
                key = (node.version.id, index)
                start, stop = (0, 0) if axis is None else box[axis]
                selected = frozenset(indices[bisect_left(indices, start) : bisect_left(indices, stop)])
                read = BlockRead(box, axis if selected else None, selected)
                reads[key] = _merge_reads(reads[key], read) if key in reads else read
        elif may_read_versions(node):
            selection = _find_selection(node, region)
            stack += [(child, part, *selection) for child, part in node.get_child_regions(region)]
    return reads


def _merge_reads(first: BlockRead, second: BlockRead) -> BlockRead:
    box = merge_regions(first.box, second.box)
    return (
        BlockRead(box, first.axis, first.indices | second.indices)
        if first.axis == second.axis
        else BlockRead(box)
    )


def _find_selection(node: Expression, region: Region) -> tuple[int | None, Sequence[int]]:
    """Return an axis of the stored base of node, and the sorted indices along it that region has."""
    if type(node) is Take and type(node.base) is Stored:
        indices = np.frombuffer(node.indices.data, np.int64)[slice(*region[node.axis])]
        if len(indices) <= MAX_INDEX_COUNT:
            return node.axis, sorted(indices.tolist())
    if type(node) is Strided and type(node.base) is Stored:
        for base_axis, offset in enumerate(node.offsets):
            pairs = zip(node.steps, region, strict=True)
            terms = [(row[base_axis], range(*span)) for row, span in pairs if row[base_axis]]
            if len(terms) == 1 and abs(terms[0][0]) > 1 and len(terms[0][1]) <= MAX_INDEX_COUNT:
                return base_axis, sorted([offset + terms[0][0] * index for index in terms[0][1]])
    return None, ()
