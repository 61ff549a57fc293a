"""Computes any region of the result of a kernel from aligned regions of its operands."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterator, Sequence
from math import prod
from sys import getrefcount
from typing import Any, NamedTuple, Protocol

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from reorder.primitives.axes import Axes, make_identity_axes, map_tile_ranges
from reorder.primitives.expressions.task_memo import get_task_memo
from reorder.primitives.expressions.warning_sites import WarningSite, attribute_warnings
from reorder.primitives.payload import Payload
from reorder.primitives.reference_counts import LOCAL_REFERENCE_COUNT
from reorder.primitives.regions import slice_array
from reorder.protocol.grid import (
    Grid,
    Region,
    find_chunk_range,
    get_bounds,
    get_chunk_counts,
    get_grid_shape,
    get_region_shape,
    get_relative_slices,
    group_chunks,
    intersect_regions,
    is_empty_region,
    replace_range,
)
from reorder.protocol.version import Placement, decode_dtype


class Evaluable(Protocol):
    """The part of an expression that this module uses."""

    @property
    def shape(self) -> tuple[int, ...]: ...

    @property
    def dtype(self) -> np.dtype[Any]: ...

    def evaluate(self, region: Region, reader: Any) -> NDArray[Any]: ...

    def evaluate_into(self, region: Region, reader: Any, out: NDArray[Any]) -> None: ...


class KernelOutput(Struct, frozen=True, array_like=True, gc=False):
    shape: tuple[int, ...]
    dtype_code: str
    axes: Axes


class KernelCall(Struct, array_like=True, eq=False, gc=False):
    """What a Stage says about its kernel, without blocks or versions.

    The kernel must give the same bits for a tile in whichever box of tiles it receives it.
    """

    kernel: Payload
    tiles: Grid
    """Of the loop, in elements. A call covers a box of whole tiles."""
    cells: Grid
    """In tiles. A box of whole cells decodes few file chunks in vain, and one cell fits in a task."""
    max_bytes: int
    """A box whose operands and outputs are larger is split between cells."""
    operand_axes: tuple[Axes, ...]
    outputs: tuple[KernelOutput, ...]
    takes_context: bool = False
    """Pass a BoxContext before the operands."""
    site: WarningSite | None = None
    is_verified: bool = False
    """kernel is recomputation.recompute_tiles, whose first operands are a function and its digests."""
    needs_confinement: bool = False
    """Only a confined stage may evaluate it, because the function is not yet known to have no effects."""
    rechunk_layout: tuple[Grid, Placement] | None = None
    """If set, kernel returns its operand, and the cache holds the values in these blocks of whole cells."""

    def get_output_cells(self, output_index: int) -> Grid:
        """Return cells in the elements of an output."""
        output = self.outputs[output_index]
        return tuple(
            ((length, 1),)
            if axis is None
            else group_chunks(axis.chunks or self.tiles[axis.loop_axis], self.cells[axis.loop_axis])
            for axis, length in zip(output.axes, output.shape, strict=True)
        )

    def find_tile_ranges(self, output_index: int, region: Region) -> Region:
        """Return the least box of tiles whose result contains region."""
        ranges = [(0, count) for count in get_chunk_counts(self.tiles)]
        for axis, (start, stop) in zip(self.outputs[output_index].axes, region, strict=True):
            if axis is not None:
                bounds = get_bounds(axis.chunks or self.tiles[axis.loop_axis])
                ranges[axis.loop_axis] = find_chunk_range(bounds, start, stop)
        return tuple(ranges)

    def get_operand_regions(self, operands: Sequence[Evaluable], tile_ranges: Region) -> list[Region]:
        return [
            map_tile_ranges(self.tiles, tile_ranges, axes, operand.shape)
            for axes, operand in zip(self.operand_axes, operands, strict=True)
        ]

    def get_output_regions(self, tile_ranges: Region) -> list[Region]:
        return [map_tile_ranges(self.tiles, tile_ranges, item.axes, item.shape) for item in self.outputs]

    def count_box_bytes(self, operands: Sequence[Evaluable], tile_ranges: Region) -> int:
        """Return the size of the operands and outputs of one call."""
        regions = self.get_operand_regions(operands, tile_ranges) + self.get_output_regions(tile_ranges)
        dtypes = [item.dtype for item in operands] + [decode_dtype(item.dtype_code) for item in self.outputs]
        return sum(
            prod(get_region_shape(region)) * dtype.itemsize
            for region, dtype in zip(regions, dtypes, strict=True)
        )


class BoxContext(NamedTuple):
    """The counterpart of execution.TaskContext for a kernel inside an expression."""

    call: KernelCall
    tile_ranges: Region
    outputs: Sequence[NDArray[Any]]
    """A kernel may fill these and return None, which saves a copy."""
    operand_regions: Sequence[Region]

    @property
    def tile_index(self) -> tuple[int, ...]:
        return tuple([start for start, _ in self.tile_ranges])

    @property
    def region(self) -> Region:
        """The box in elements of the loop."""
        tiles = self.call.tiles
        return map_tile_ranges(tiles, self.tile_ranges, make_identity_axes(len(tiles)), get_grid_shape(tiles))

    @property
    def operand_axes(self) -> Sequence[Axes]:
        return self.call.operand_axes

    @property
    def output_axes(self) -> Sequence[Axes]:
        return [output.axes for output in self.call.outputs]

    def get_operand_region(self, operand_index: int) -> Region:
        return self.operand_regions[operand_index]


def evaluate_call(
    call: KernelCall,
    operands: Sequence[Evaluable],
    output_index: int,
    region: Region,
    reader: Any,
    out: NDArray[Any],
) -> None:
    """Write region of one output to out."""
    for box in _split_box(call, operands, call.find_tile_ranges(output_index, region)):
        regions = call.get_output_regions(box)
        if is_empty_region(part := intersect_regions(regions[output_index], region)):
            continue
        target = slice_array(out, get_relative_slices(part, region))
        is_direct = (
            part == regions[output_index]
            and target.dtype == decode_dtype(call.outputs[output_index].dtype_code)
            and target.flags.c_contiguous
        )
        outputs = [
            target
            if is_direct and index == output_index
            else np.empty(get_region_shape(regions[index]), decode_dtype(output.dtype_code))
            for index, output in enumerate(call.outputs)
        ]
        operand_regions = call.get_operand_regions(operands, box)
        _call_kernel(
            BoxContext(call, box, outputs, operand_regions),
            _read_operands(call, operands, operand_regions, reader),
        )
        if not is_direct:
            target[...] = slice_array(outputs[output_index], get_relative_slices(part, regions[output_index]))


def compute_single_box(
    call: KernelCall, operands: Sequence[Evaluable], output_index: int, region: Region, reader: Any
) -> NDArray[Any] | None:
    """Return region of one output, or None unless it is exactly the result of one call of the kernel.

    The result is allocated after the operands, so a chain of calls holds two of its tiles, and not all.
    """
    box = call.find_tile_ranges(output_index, region)
    regions = call.get_output_regions(box)
    if regions[output_index] != region or next(_split_box(call, operands, box)) != box:
        return None
    operand_regions = call.get_operand_regions(operands, box)
    inputs = _read_operands(call, operands, operand_regions, reader)
    outputs = [
        np.empty(get_region_shape(part), decode_dtype(output.dtype_code))
        for part, output in zip(regions, call.outputs, strict=True)
    ]
    return _call_kernel(BoxContext(call, box, outputs, operand_regions), inputs, True)[output_index]


def _split_box(call: KernelCall, operands: Sequence[Evaluable], box: Region) -> Iterator[Region]:
    """Yield, in C order, boxes that have at most call.max_bytes or lie within one cell."""
    if call.count_box_bytes(operands, box) > call.max_bytes:
        for axis, (bounds, (start, stop)) in enumerate(zip(map(get_bounds, call.cells), box, strict=True)):
            first, last = bisect_right(bounds, start), bisect_left(bounds, stop)
            if first < last:
                cut = bounds[(first + last) // 2]
                yield from _split_box(call, operands, replace_range(box, axis, start, cut))
                yield from _split_box(call, operands, replace_range(box, axis, cut, stop))
                return
    yield box


def _read_operands(
    call: KernelCall, operands: Sequence[Evaluable], regions: Sequence[Region], reader: Any
) -> list[NDArray[Any]]:
    """The values are read-only, except for a verified call those whose memory has no other reference."""
    inputs = []
    for operand, axes, region in zip(operands, call.operand_axes, regions, strict=True):
        values = _read_operand(call, operand, axes, region, reader)
        if not (call.is_verified and values.flags.owndata and getrefcount(values) == LOCAL_REFERENCE_COUNT):
            values = values.view()
            values.flags.writeable = False
        inputs.append(values)
    return inputs


def _call_kernel(
    context: BoxContext, inputs: Sequence[NDArray[Any]], can_replace_outputs: bool = False
) -> Sequence[NDArray[Any]]:
    """Return the filled outputs. With can_replace_outputs, that may be the new array of a verified call."""
    call, outputs = context.call, context.outputs
    with attribute_warnings(call.site):
        result = call.kernel.load()(*[context] * call.takes_context, *inputs)
        if result is not None:
            if can_replace_outputs and call.is_verified:
                return [result]
            for output, values in zip(outputs, result if len(outputs) > 1 else [result], strict=True):
                output[...] = values
    return outputs


def _find_overlap(axes: Axes, region: Region) -> tuple[int, int]:
    """Return the first axis with a halo, and the length that region shares with the box before it, or 0."""
    for index, (axis, (start, stop)) in enumerate(zip(axes, region, strict=True)):
        if axis is not None and (overlap := axis.before + axis.after):
            return index, overlap if stop - start > overlap else 0
    return 0, 0


def remove_overlap(axes: Axes, region: Region) -> Region:
    """Return the part of an operand's region that the box before it has not read."""
    axis, overlap = _find_overlap(axes, region)
    if not overlap or not region[axis][0]:
        return region
    return replace_range(region, axis, region[axis][0] + overlap, region[axis][1])


def _read_operand(
    call: KernelCall, operand: Evaluable, axes: Axes, region: Region, reader: Any
) -> NDArray[Any]:
    """Take the overlap with the previous box from the task's memo, so that its chunks are decoded once."""
    if is_empty_region(region):
        return np.empty(get_region_shape(region), operand.dtype)
    axis, overlap = _find_overlap(axes, region)
    if not overlap:
        return operand.evaluate(region, reader)
    (start, stop), memo, prefix = region[axis], get_task_memo(reader), (slice(None),) * axis

    def make_key(first: int) -> Any:
        return operand, replace_range(region, axis, first, first + overlap)

    if (head := memo.pop_arrays(make_key(start))) is None:
        values = operand.evaluate(region, reader)
    else:
        values = np.empty(get_region_shape(region), operand.dtype)
        (values[(*prefix, slice(overlap))],) = head
        remainder = replace_range(region, axis, start + overlap, stop)
        operand.evaluate_into(remainder, reader, values[(*prefix, slice(overlap, None))])
    if stop < operand.shape[axis]:
        tail = values[(*prefix, slice(-overlap, None))].copy()
        memo.add_arrays(make_key(stop - overlap), (tail,), call.max_bytes)
    return values
