"""Gives a built-in computation the same strides whether an input block is local or was fetched in part."""

from functools import cached_property
from typing import Any

from numpy.typing import NDArray

from reorder.primitives.execution import PartReader
from reorder.primitives.expressions import Blockwise, Elementwise, Graph, Scan, get_node_types
from reorder.primitives.stage import Stage, group_reads
from reorder.protocol.grid import Region, get_region_shape, get_relative_slices, split_region
from reorder.protocol.version import BlockKey, Version


class CompactReader(PartReader):
    """NumPy rounds a sum over a strided view differently from one over a contiguous array.

    A part from another host is the bounding box of the task's reads. Of a local block this reader therefore
    returns views of a copy of that box, unless the box is contiguous in the block.
    """

    def __init__(self, parts: dict[BlockKey, tuple[Region, NDArray[Any]]], stage: Stage, block: int) -> None:
        super().__init__(parts)
        self._stage = stage
        self._block = block
        self._boxes: dict[BlockKey, tuple[Version, Region]] | None = None
        self._copies: dict[BlockKey, NDArray[Any]] = {}
        """The most recent, one per operand."""

    def copy_for_stage(self, stage: Stage) -> "CompactReader":
        """Return the reader of the same block of stage, whose inputs are among those of this task."""
        return CompactReader(self._parts, stage, self._block)

    def _find_box(self, version: Version, region: Region) -> tuple[BlockKey, Region]:
        if self._boxes is None:
            self._boxes = group_reads(self._stage.get_block_reads(self._block))
        key = (version.id, split_region(version.blocks, region)[0][0])
        return key, self._boxes[key][1]

    def __call__(self, version: Version, region: Region) -> NDArray[Any]:
        values = super().__call__(version, region)
        if values.flags.c_contiguous:
            return values
        key, box = self._find_box(version, region)
        if key not in self._copies:
            box_values = super().__call__(version, box)
            if box_values.flags.c_contiguous:
                return values
            if len(self._copies) >= len(self._stage.operands):
                del self._copies[next(iter(self._copies))]
            self._copies[key] = box_values.copy()
        return self._copies[key][get_relative_slices(region, box)]


class ExpressionReader(CompactReader):
    """For a stage whose only built-in computation is in its operands.

    They read many blocks in alternating strips, so this reader copies each region and keeps no box.
    """

    @cached_property
    def _has_computed_operand(self) -> bool:
        computed_types = {Elementwise, Blockwise, Scan, Graph}
        return any(computed_types & get_node_types(item.expression) for item in self._stage.operands)

    def __call__(self, version: Version, region: Region) -> NDArray[Any]:
        values = PartReader.__call__(self, version, region)
        if values.flags.c_contiguous or not self._has_computed_operand:
            return values
        key, box = self._find_box(version, region)
        axis = 1 + next(axis for axis, length in enumerate(get_region_shape(box)) if length > 1)
        is_box_contiguous = box[axis:] == version.get_block_region(key[1])[axis:]
        return values if is_box_contiguous else values.copy()
