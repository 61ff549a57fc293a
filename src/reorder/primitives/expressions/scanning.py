"""Computes any region of a running result, such as a cumulative sum, from the nearest earlier carry."""

from bisect import bisect_left, bisect_right
from collections.abc import Callable, Iterator, Sequence
from itertools import pairwise
from math import prod
from typing import Any

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from reorder.primitives.expressions.kernel_calls import Evaluable
from reorder.primitives.expressions.task_memo import Arrays, get_task_memo, get_task_reader
from reorder.primitives.expressions.warning_sites import WarningSite, attribute_warnings
from reorder.primitives.payload import Payload
from reorder.protocol.grid import Chunks, Grid, Region, get_bounds, get_region_shape, replace_range

ScanKernel = Callable[[NDArray[Any], int, Arrays], tuple[NDArray[Any], Arrays]]
"""Takes values, their first index along the axis, and the carry before them, which is empty at index 0.

Returns the results and the carry after them. A carry has length 1 along the axis and is not a view.
"""

STEP_DIVISOR = 4
"""On the way to a region, one call of the kernel reads this fraction of max_bytes, or one cell."""

_LATEST = -1
"""In the key of the carry after the latest region, whose position precedes it in the entry."""


class ScanRule(Struct, array_like=True, eq=False, gc=False):
    kernel: Payload
    """A ScanKernel, whose results do not depend on where the axis is cut."""
    axis: int
    cells: Grid
    """The file chunks of the values."""
    segments: Chunks
    """Groups of cells along axis, in elements. Carry k is stored, and follows segment k."""
    max_bytes: int
    """Of the carries that a task keeps."""
    site: WarningSite | None = None

    def find_segment(self, index: int) -> tuple[int, int]:
        """Return the number and the start of the segment that contains index."""
        bounds = get_bounds(self.segments)
        return (segment := bisect_right(bounds, index) - 1), bounds[segment]

    def iterate_steps(self, region: Region, itemsize: int, divisor: int = STEP_DIVISOR) -> Iterator[Region]:
        """Cut region along axis, between cells."""
        (start, stop), bounds = region[self.axis], get_bounds(self.cells[self.axis])
        row_bytes = itemsize * prod(get_region_shape(replace_range(region, self.axis, 0, 1)))
        step = self.max_bytes // divisor // row_bytes
        cuts = [start]
        while cuts[-1] < stop:
            index = max(bisect_right(bounds, cuts[-1] + step) - 1, bisect_right(bounds, cuts[-1]))
            cuts.append(min(stop, bounds[index]))
        return (replace_range(region, self.axis, *span) for span in pairwise(cuts))


def evaluate_scan(
    rule: ScanRule, operands: Sequence[Evaluable], region: Region, reader: Any, out: NDArray[Any]
) -> None:
    """Write region to out. operands are the values, followed by the parts of the stored carries."""
    values, axis, memo = operands[0], rule.axis, get_task_memo(reader)
    (start, stop), itemsize = region[axis], max(values.dtype.itemsize, out.itemsize)
    position, carry = _find_carry(rule, operands, region, reader)
    for step in rule.iterate_steps(replace_range(region, axis, position, start), itemsize):
        # Another region has reported the warnings of these elements, and no other node shares their reads.
        block = values.evaluate(step, get_task_reader(reader))
        with attribute_warnings(WarningSite(0, "", 0)):
            carry = rule.kernel.load()(block, step[axis][0], carry)[1]
        # With a carry wherever the distance has halved, a consumer that runs backward takes n log n steps.
        if position + start <= 2 * step[axis][1] < 2 * start:
            position = step[axis][1]
            memo.add_arrays(_make_key(rule, region, position), carry, rule.max_bytes)
    bounds = get_bounds(rule.cells[axis])
    for position in bounds[bisect_left(bounds, start) : bisect_left(bounds, stop)]:
        memo.pop_arrays(_make_key(rule, region, position))
    # A region that is one step shares its reads with other nodes.
    for step in rule.iterate_steps(region, itemsize, divisor=1):
        low, high = step[axis]
        block = values.evaluate(step, reader)
        with attribute_warnings(rule.site):
            results, carry = rule.kernel.load()(block, low, carry)
        out[(*[slice(None)] * axis, slice(low - start, high - start))] = results
    memo.add_arrays(_make_key(rule, region, _LATEST), (np.array(stop), *carry), rule.max_bytes)


def _make_key(rule: ScanRule, region: Region, position: int) -> Any:
    return rule, replace_range(region, rule.axis, position, position)


def _find_carry(
    rule: ScanRule, operands: Sequence[Evaluable], region: Region, reader: Any
) -> tuple[int, Arrays]:
    """Return the latest position at or before region whose carry is known, and that carry."""
    start, bounds = region[rule.axis][0], get_bounds(rule.cells[rule.axis])
    segment, segment_start = rule.find_segment(start)
    memo = get_task_memo(reader)
    latest = memo.pop_arrays(_make_key(rule, region, _LATEST))
    if latest and not segment_start <= latest[0] <= start:
        latest = None
    first = bisect_right(bounds, int(latest[0]) if latest else segment_start)
    for position in bounds[first : bisect_right(bounds, start)][::-1]:
        if carry := memo.get_arrays(_make_key(rule, region, position)):
            return position, carry
    if latest:
        return int(latest[0]), latest[1:]
    if not segment:
        return 0, ()
    part = replace_range(region, rule.axis, segment - 1, segment)
    return segment_start, tuple([operand.evaluate(part, reader) for operand in operands[1:]])
