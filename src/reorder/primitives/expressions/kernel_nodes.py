"""The nodes that run a kernel: over aligned regions, or along an axis with a carry."""

from math import prod
from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.primitives.expressions.base_nodes import Child, Reader, VariadicNode
from reorder.primitives.expressions.kernel_calls import (
    KernelCall,
    compute_single_box,
    evaluate_call,
    remove_overlap,
)
from reorder.primitives.expressions.scanning import ScanRule, evaluate_scan
from reorder.protocol.grid import (
    Region,
    get_region_shape,
    is_empty_region,
    replace_range,
)


class KernelNode(VariadicNode):
    """The result of a kernel. Equal nodes that one piece reads in the same tiles are computed once."""

    def compute_into(self, region: Region, reader: Reader, out: NDArray[Any]) -> None:
        raise NotImplementedError

    def compute_values(self, region: Region, reader: Reader) -> NDArray[Any]:
        self.compute_into(region, reader, values := np.empty(get_region_shape(region), self.dtype))
        return values

    def get_computed_region(self, region: Region) -> Region:
        """Return a region that contains region, and takes no more work or much more memory to compute."""
        return region

    def _get_shared_result(self, region: Region, reader: Reader) -> NDArray[Any] | None:
        get_result = getattr(reader, "get_shared_result", None)
        return get_result(self, region) if get_result else None

    def evaluate(self, region: Region, reader: Reader) -> NDArray[Any]:
        values = self._get_shared_result(region, reader)
        return self.compute_values(region, reader) if values is None else values

    def evaluate_into(self, region: Region, reader: Reader, out: NDArray[Any]) -> None:
        if (values := self._get_shared_result(region, reader)) is None:
            self.compute_into(region, reader, out)
        else:
            out[...] = values


class Blockwise(KernelNode):
    """One output of a kernel over aligned regions of operands, with halos and whole axes as in a Stage."""

    call: KernelCall
    output_index: int = 0

    def get_payloads(self) -> list[bytes]:
        return [self.call.kernel.data]

    def get_child_regions(self, region: Region) -> list[tuple[Child, Region]]:
        tile_ranges = self.call.find_tile_ranges(self.output_index, region)
        pairs = zip(self.operands, self.call.get_operand_regions(self.operands, tile_ranges), strict=True)
        return [(child, part) for child, part in pairs if not is_empty_region(part)]

    def get_continued_regions(self, region: Region) -> list[tuple[Child, Region]]:
        tile_ranges = self.call.find_tile_ranges(self.output_index, region)
        parts = map(
            remove_overlap, self.call.operand_axes, self.call.get_operand_regions(self.operands, tile_ranges)
        )
        return [pair for pair in zip(self.operands, parts, strict=True) if not is_empty_region(pair[1])]

    def get_computed_region(self, region: Region) -> Region:
        tile_ranges = self.call.find_tile_ranges(self.output_index, region)
        computed = self.call.get_output_regions(tile_ranges)[self.output_index]
        element_count = prod(get_region_shape(computed))
        is_one_call = element_count * self.dtype.itemsize <= self.call.max_bytes
        return computed if is_one_call or element_count <= 2 * prod(get_region_shape(region)) else region

    def compute_into(self, region: Region, reader: Reader, out: NDArray[Any]) -> None:
        evaluate_call(self.call, self.operands, self.output_index, region, reader, out)

    def compute_values(self, region: Region, reader: Reader) -> NDArray[Any]:
        values = None
        if not is_empty_region(region):
            values = compute_single_box(self.call, self.operands, self.output_index, region, reader)
        return (
            super().compute_values(region, reader)
            if values is None
            else values.astype(self.dtype, copy=False)
        )


class Scan(KernelNode):
    """The running result of a kernel along an axis of operands[0]. The other operands are stored carries."""

    rule: ScanRule

    def get_payloads(self) -> list[bytes]:
        return [self.rule.kernel.data]

    def get_child_regions(self, region: Region) -> list[tuple[Child, Region]]:
        axis, (values, *carries) = self.rule.axis, self.operands
        segment, start = self.rule.find_segment(region[axis][0])
        # A task may evaluate any part of region first, so it needs the carry before each of its segments.
        span = max(0, segment - 1), self.rule.find_segment(region[axis][1] - 1)[0]
        parts = [(carry, replace_range(region, axis, *span)) for carry in carries if span[1]]
        return [(values, replace_range(region, axis, start, region[axis][1])), *parts]

    def get_continued_regions(self, region: Region) -> list[tuple[Child, Region]]:
        return [(self.operands[0], region)]

    def compute_into(self, region: Region, reader: Reader, out: NDArray[Any]) -> None:
        evaluate_scan(self.rule, self.operands, region, reader, out)
