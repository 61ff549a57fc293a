"""The node types of an expression. No method is called with an empty region."""

from bisect import bisect_left, bisect_right
from collections.abc import Callable
from functools import lru_cache
from itertools import starmap
from math import prod
from typing import Any, Self, TypeGuard

import numpy as np
from msgspec import Struct
from msgspec.structs import replace
from numpy.lib.stride_tricks import as_strided
from numpy.typing import NDArray

from reorder.primitives.decoded_cache import decoded_cache
from reorder.primitives.expressions.graph_evaluation import evaluate_steps, plan_demands
from reorder.primitives.expressions.instructions import (
    ErrorState,
    Instruction,
    run_instructions,
)
from reorder.primitives.expressions.kernel_calls import KernelCall, evaluate_call, remove_overlap
from reorder.primitives.expressions.scanning import ScanRule, evaluate_scan
from reorder.primitives.payload import Payload
from reorder.primitives.regions import (
    IndexRun,
    Key,
    find_sparse_axes,
    get_broadcast_region,
    get_reshape_source,
    get_strided_overlap,
    get_view_source,
    group_indices,
    group_indices_by_cell,
    group_points,
    slice_array,
    split_region_by_index,
    split_reshape_region,
    split_view_region,
)
from reorder.primitives.strips import CACHE_STRIP_ELEMENTS, iterate_strips
from reorder.primitives.time_casts import convert_decoded
from reorder.protocol.grid import (
    Chunks,
    Grid,
    Region,
    get_bounds,
    get_region_shape,
    get_region_slices,
    get_relative_slices,
    is_empty_region,
    replace_range,
    split_region,
)
from reorder.protocol.version import Version, decode_dtype

Reader = Callable[[Version, Region], NDArray[Any]]
"""Returns a read-only array with one region of a version."""


class _Node(Struct, tag=True, array_like=True, eq=False, gc=False):
    def get_children(self) -> tuple["Expression", ...]:
        return ()

    def replace_children(self, children: tuple["Expression", ...]) -> Self:
        return self

    def get_payloads(self) -> list[bytes]:
        """Return the functions, constants and indices that this node itself carries."""
        return []

    def get_child_regions(self, region: Region) -> list[tuple["Expression", Region]]:
        """Return the regions of the children that evaluating region reads."""
        return []

    def get_continued_regions(self, region: Region) -> list[tuple["Expression", Region]]:
        """Like get_child_regions, for a task that has just evaluated the region before this one."""
        return self.get_child_regions(region)

    def evaluate(self, region: Region, reader: Reader) -> NDArray[Any]:
        """Return the values of region. They may alias a block and must not be written."""
        raise NotImplementedError

    def evaluate_into(self, region: Region, reader: Reader, out: NDArray[Any]) -> None:
        out[...] = self.evaluate(region, reader)


class Stored(_Node):
    """A version held by the nodes."""

    version: Version

    @property
    def shape(self) -> tuple[int, ...]:
        return self.version.shape

    @property
    def dtype(self) -> np.dtype[Any]:
        return self.version.dtype

    def evaluate(self, region: Region, reader: Reader) -> NDArray[Any]:
        return reader(self.version, region)

    def evaluate_into(self, region: Region, reader: Reader, out: NDArray[Any]) -> None:
        if read_into := getattr(reader, "read_into", None):
            read_into(self.version, region, out)
        else:
            out[...] = reader(self.version, region)


class _Typed(_Node):
    shape: tuple[int, ...]
    dtype_code: str

    @property
    def dtype(self) -> np.dtype[Any]:
        return decode_dtype(self.dtype_code)


class Literal(_Typed):
    """A small NumPy array or a scalar. A function receives a Python scalar as it is, for weak promotion."""

    value: Payload

    def get_payloads(self) -> list[bytes]:
        return [self.value.data]

    def evaluate(self, region: Region, reader: Reader) -> NDArray[Any]:
        return slice_array(np.asarray(self.value.load(), self.dtype), get_region_slices(region))


class Source(_Typed):
    """External data. source is indexed with a tuple of slices, in the task that uses the region.

    Its values may be cached if it has a method check_region(region), which raises if they have changed.
    """

    source: Payload
    chunks: Grid | None = None
    """The units in which the data is decoded. None is a single chunk."""
    is_verified: bool = False
    """Every read returns the values of the opening or raises. False if that is unknown."""

    def get_payloads(self) -> list[bytes]:
        return [self.source.data]

    def read_region(self, region: Region) -> NDArray[Any]:
        """The values must not be written."""
        if (values := self._find_cached_values(region)) is not None:
            return values
        values = convert_decoded(self.source.load()[get_region_slices(region)], self.dtype)
        if values.shape != get_region_shape(region):
            raise ValueError(f"source returned shape={values.shape} for region={region}")
        if self._is_cacheable(region):
            decoded_cache.add_values(self.source.data, region, values)
        return values

    def _find_cached_values(self, region: Region) -> NDArray[Any] | None:
        if (values := decoded_cache.find_values(self.source.data, region)) is not None:
            self.source.load().check_region(region)
        return values

    def _is_cacheable(self, region: Region) -> bool:
        nbytes = prod(get_region_shape(region)) * self.dtype.itemsize
        return decoded_cache.can_hold(nbytes) and hasattr(self.source.load(), "check_region")

    def _get_shared_values(self, region: Region, reader: Reader) -> NDArray[Any] | None:
        get_values = getattr(reader, "get_shared_values", None)
        return get_values(self, region) if get_values else None

    def evaluate(self, region: Region, reader: Reader) -> NDArray[Any]:
        values = self._get_shared_values(region, reader)
        return self.read_region(region) if values is None else values

    def evaluate_into(self, region: Region, reader: Reader, out: NDArray[Any]) -> None:
        """This saves a copy if source has a method read_into(region, out)."""
        values = self._get_shared_values(region, reader)
        if values is not None or (values := self._find_cached_values(region)) is not None:
            out[...] = values
        elif not self._is_cacheable(region) and (read_into := getattr(self.source.load(), "read_into", None)):
            read_into(region, out)
        else:
            out[...] = self.read_region(region)


class _Unary(_Node):
    base: "Expression"
    shape: tuple[int, ...]

    @property
    def dtype(self) -> np.dtype[Any]:
        return self.base.dtype

    def get_children(self) -> tuple["Expression", ...]:
        return (self.base,)

    def replace_children(self, children: tuple["Expression", ...]) -> Self:
        return replace(self, base=children[0])


class Strided(_Unary):
    """Element i is base[offsets + sum(i[k] * steps[k])].

    This one form covers slices, transposes, new axes, broadcasts, diagonals and sliding windows.
    """

    offsets: tuple[int, ...]
    """One per axis of base."""
    steps: tuple[tuple[int, ...], ...]
    """One row per axis of the result, one column per axis of base."""

    def _split_gaps(self, region: Region) -> list[Region]:
        """Return pieces between which nothing is read, whatever part of region is evaluated."""
        axes = find_sparse_axes(self.steps, self.base.shape) if type(self.base) is Stored else []
        return split_region_by_index(region, axes)

    def get_child_regions(self, region: Region) -> list[tuple["Expression", Region]]:
        pieces = self._split_gaps(region)
        if any(sum(map(bool, row)) > 1 for row in self.steps):  # The bounding box of a diagonal is quadratic.
            pieces = [part for piece in pieces for part in split_view_region(self.offsets, self.steps, piece)]
        return [(self.base, get_view_source(self.offsets, self.steps, piece)[0]) for piece in pieces]

    def evaluate(self, region: Region, reader: Reader) -> NDArray[Any]:
        pieces = self._split_gaps(region)
        if len(pieces) > 1 or len(pieces := split_view_region(self.offsets, self.steps, region)) > 1:
            return _assemble_pieces(self, region, pieces, reader)
        source_region, origin = get_view_source(self.offsets, self.steps, region)
        source = self.base.evaluate(source_region, reader)
        if source.dtype.kind == "T":  # as_strided cannot describe StringDType.
            return self._view_source(source.astype(object), origin, region).astype(source.dtype)
        return self._view_source(source, origin, region)

    def _view_source(self, source: NDArray[Any], origin: tuple[int, ...], region: Region) -> NDArray[Any]:
        strides = [sum(map(int.__mul__, row, source.strides)) for row in self.steps]
        first = slice_array(source, [slice(index, None) for index in origin])
        return as_strided(first, get_region_shape(region), strides, writeable=False)


class Reshape(_Unary):
    """The elements of base, in C order, with another shape."""

    def get_child_regions(self, region: Region) -> list[tuple["Expression", Region]]:
        pieces = split_reshape_region(self.base.shape, self.shape, region)
        return [
            (self.base, get_reshape_source(self.base.shape, self.shape, piece).region) for piece in pieces
        ]

    def evaluate(self, region: Region, reader: Reader) -> NDArray[Any]:
        if len(pieces := split_reshape_region(self.base.shape, self.shape, region)) > 1:
            return _assemble_pieces(self, region, pieces, reader)
        source = get_reshape_source(self.base.shape, self.shape, region)
        groups = self.base.evaluate(source.region, reader).reshape(source.group_shape)
        return slice_array(
            slice_array(groups, source.group_slices).reshape(source.outer_shape), source.outer_slices
        )


def _assemble_pieces(
    expression: Strided | Reshape, region: Region, pieces: list[Region], reader: Reader
) -> NDArray[Any]:
    result = np.empty(get_region_shape(region), expression.dtype)
    for piece in pieces:
        result[get_relative_slices(piece, region)] = expression.evaluate(piece, reader)
    return result


class Take(_Unary):
    """base indexed along axis by indices that the driver has checked."""

    axis: int
    indices: bytes
    """Non-negative int64 values."""
    cells: Chunks | None = None
    """The file chunks of base along axis. One range is read from each."""

    def get_payloads(self) -> list[bytes]:
        return [self.indices]

    def _group_indices(self, region: Region) -> list[IndexRun]:
        start, stop = region[self.axis]
        indices = self.indices[8 * start : 8 * stop]
        if self.cells is not None:
            return group_indices_by_cell(indices, self.cells)
        if type(self.base) is Stored:
            # A task receives the bounding box of what it reads from a block, so one range costs nothing more.
            (hull,) = runs = group_indices(indices, 1)
            if (
                len(
                    split_region(
                        self.base.version.blocks, replace_range(region, self.axis, hull.start, hull.stop)
                    )
                )
                == 1
            ):
                return runs
        return group_indices(indices)

    def get_child_regions(self, region: Region) -> list[tuple["Expression", Region]]:
        return [
            (self.base, replace_range(region, self.axis, *run[:2])) for run in self._group_indices(region)
        ]

    def evaluate(self, region: Region, reader: Reader) -> NDArray[Any]:
        runs = self._group_indices(region)
        prefix: Key = (slice(None),) * self.axis
        parts = (
            self._select_run(self.base.evaluate(replace_range(region, self.axis, *run[:2]), reader), run)
            for run in runs
        )
        if len(runs) == 1:
            return next(parts)
        result = np.empty(get_region_shape(region), self.dtype)
        for run, part in zip(runs, parts, strict=True):
            result[(*prefix, run.positions)] = part
        return result

    def _select_run(self, values: NDArray[Any], run: IndexRun) -> NDArray[Any]:
        """An index array would put axis first in memory. np.take does not, but copies a strided input."""
        if not isinstance(run.selector, slice) and (
            values.flags.c_contiguous or 2 * len(run.selector) >= run.stop - run.start
        ):
            return values.take(run.selector, self.axis)
        return values[(*(slice(None),) * self.axis, run.selector)]


class Gather(_Unary):
    """base at points that the driver has checked. The points replace axes[0], and the other axes go."""

    axes: tuple[int, ...]
    """Increasing."""
    points: bytes
    """Non-negative int64 values, one row per axis."""
    cells: Grid
    """A partition of axes. The bounding box of the points is read from each cell."""

    def get_payloads(self) -> list[bytes]:
        return [self.points]

    def _get_source_region(self, region: Region, box: Region) -> Region:
        ranges = [*region[: self.axes[0]], *region[self.axes[0] + 1 :]]
        for axis, span in zip(self.axes, box, strict=True):
            ranges.insert(axis, span)
        return tuple(ranges)

    def get_child_regions(self, region: Region) -> list[tuple["Expression", Region]]:
        groups = group_points(self.points, *region[self.axes[0]], self.cells)
        return [(self.base, self._get_source_region(region, box)) for box, _, _ in groups]

    def evaluate(self, region: Region, reader: Reader) -> NDArray[Any]:
        first = self.axes[0]
        prefix: Key = (slice(None),) * first
        result = np.empty(get_region_shape(region), self.dtype)
        for box, positions, indices in group_points(self.points, *region[first], self.cells):
            source = self.base.evaluate(self._get_source_region(region, box), reader)
            source = np.moveaxis(source, self.axes, range(first, first + len(self.axes)))
            result[(*prefix, positions)] = source[(*prefix, *indices)]
        return result


class _Variadic(_Typed):
    operands: tuple["Expression", ...]

    def get_children(self) -> tuple["Expression", ...]:
        return self.operands

    def replace_children(self, children: tuple["Expression", ...]) -> Self:
        return replace(self, operands=children)


class Concatenate(_Variadic):
    """operands joined along axis and cast to dtype."""

    axis: int
    lengths: Chunks
    """Length of each operand along axis."""

    def get_child_regions(self, region: Region) -> list[tuple["Expression", Region]]:
        bounds = get_bounds(self.lengths)
        start, stop = region[self.axis]
        regions = []
        for index in range(bisect_right(bounds, start) - 1, bisect_left(bounds, stop)):
            low, high = bounds[index], bounds[index + 1]
            if low < high:
                part = replace_range(region, self.axis, max(start, low) - low, min(stop, high) - low)
                regions.append((self.operands[index], part))
        return regions

    def evaluate(self, region: Region, reader: Reader) -> NDArray[Any]:
        (child, part), *others = self.get_child_regions(region)
        if not others:
            return child.evaluate(part, reader).astype(self.dtype, copy=False)
        self.evaluate_into(region, reader, out := np.empty(get_region_shape(region), self.dtype))
        return out

    def evaluate_into(self, region: Region, reader: Reader, out: NDArray[Any]) -> None:
        prefix, stop = (slice(None),) * self.axis, 0
        for child, part in self.get_child_regions(region):
            start, stop = stop, stop + part[self.axis][1] - part[self.axis][0]
            target = out[(*prefix, slice(start, stop))]
            if child.dtype == self.dtype:
                child.evaluate_into(part, reader, target)
            else:
                target[...] = child.evaluate(part, reader)


class Elementwise(_Variadic, tag="Formula"):
    """A program of elementwise functions of operands, which broadcast against shape.

    Its value is that of the last instruction. It holds each operand and each common subexpression once.
    """

    instructions: tuple[Instruction, ...]
    is_deferred: bool = True
    """Nothing in it can fail, and each instruction warns for its own line: it is a formula. Otherwise it is a
    map: one instruction, whose errors and warnings belong to the launch that evaluates it."""
    error_state: ErrorState | None = None
    """Of a map that is fused into a stage with another error state."""

    def get_payloads(self) -> list[bytes]:
        return [instruction.function.data for instruction in self.instructions]

    def get_child_regions(self, region: Region) -> list[tuple["Expression", Region]]:
        return [(child, get_broadcast_region(child.shape, self.shape, region)) for child in self.operands]

    def evaluate(self, region: Region, reader: Reader, out: NDArray[Any] | None = None) -> NDArray[Any]:
        """The result may be out."""
        if self.error_state is None:
            return self._compute_values(region, reader, out)
        divide, over, under, invalid = self.error_state
        with np.errstate(divide=divide, over=over, under=under, invalid=invalid):
            return self._compute_values(region, reader, out)

    def evaluate_into(self, region: Region, reader: Reader, out: NDArray[Any]) -> None:
        has_strips = out.size > 2 * CACHE_STRIP_ELEMENTS and not self.is_deferred and _has_temporaries(self)
        for strip, slices in _split_strips(region) if has_strips else [(region, ())]:
            target = slice_array(out, slices)
            result = self.evaluate(strip, reader, target)
            if result is not target:
                target[...] = result

    def _compute_values(self, region: Region, reader: Reader, out: NDArray[Any] | None) -> NDArray[Any]:
        arguments = [
            child.value.load() if type(child) is Literal and not child.shape else child.evaluate(part, reader)
            for child, part in self.get_child_regions(region)
        ]
        if self.is_deferred:
            out = np.empty(get_region_shape(region), self.dtype) if out is None else out
            run_instructions(self.instructions, arguments, out)
            return out
        function = self.instructions[0].function.load()
        if out is not None and isinstance(function, np.ufunc):
            function(*arguments, out=out, casting="unsafe")
            return out
        result = np.asarray(function(*arguments)).astype(self.dtype, copy=False)
        shape = get_region_shape(region)
        return result if result.shape == shape else np.broadcast_to(result, shape)


def make_map(
    shape: tuple[int, ...], dtype_code: str, operands: tuple["Expression", ...], function: Payload
) -> Elementwise:
    """Return function(*operands), cast to the dtype, for the launch that will evaluate it."""
    instruction = Instruction(function, tuple(range(-1, ~len(operands), -1)), dtype_code, True, 0, "", 0)
    return Elementwise(shape, dtype_code, operands, (instruction,), False)


def is_map(node: "Expression") -> TypeGuard[Elementwise]:
    return type(node) is Elementwise and not node.is_deferred


def is_formula(node: "Expression") -> TypeGuard[Elementwise]:
    return type(node) is Elementwise and node.is_deferred


class Overlay(_Variadic):
    """operands[0] with the other operands, its patches, assigned in order.

    Element i of a patch replaces the element at starts + i * steps. Steps are positive.
    """

    starts: tuple[int, ...]
    """One per axis for each patch, and so are steps."""
    steps: tuple[int, ...]

    def _find_parts(self, region: Region) -> list[tuple["Expression", Region, tuple[slice, ...]]]:
        """Return (operand, its region, slices of region), from the last operand that covers region on."""
        ndim, shape, parts = len(region), get_region_shape(region), []
        for index in range(len(self.operands) - 1, 0, -1):
            patch, span = self.operands[index], slice((index - 1) * ndim, index * ndim)
            part, slices = get_strided_overlap(self.starts[span], self.steps[span], patch.shape, region)
            if not is_empty_region(part):
                parts.append((patch, part, slices))
                if get_region_shape(part) == shape:
                    return parts[::-1]
        return [(self.operands[0], region, ()), *parts[::-1]]

    def get_child_regions(self, region: Region) -> list[tuple["Expression", Region]]:
        return [part[:2] for part in self._find_parts(region)]

    def evaluate(self, region: Region, reader: Reader) -> NDArray[Any]:
        (child, part, _), *patches = self._find_parts(region)
        if not patches:
            return child.evaluate(part, reader)
        self.evaluate_into(region, reader, out := np.empty(get_region_shape(region), self.dtype))
        return out

    def evaluate_into(self, region: Region, reader: Reader, out: NDArray[Any]) -> None:
        for child, part, slices in self._find_parts(region):
            child.evaluate_into(part, reader, slice_array(out, slices))


class KernelNode(_Variadic):
    """The result of a kernel. Equal nodes that one piece reads in the same region are computed once."""

    def compute_into(self, region: Region, reader: Reader, out: NDArray[Any]) -> None:
        raise NotImplementedError

    def _get_shared_result(self, region: Region, reader: Reader) -> NDArray[Any] | None:
        get_result = getattr(reader, "get_shared_result", None)
        return get_result(self, region) if get_result else None

    def evaluate(self, region: Region, reader: Reader) -> NDArray[Any]:
        if (values := self._get_shared_result(region, reader)) is None:
            self.compute_into(region, reader, values := np.empty(get_region_shape(region), self.dtype))
        return values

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

    def get_child_regions(self, region: Region) -> list[tuple["Expression", Region]]:
        tile_ranges = self.call.find_tile_ranges(self.output_index, region)
        pairs = zip(self.operands, self.call.get_operand_regions(self.operands, tile_ranges), strict=True)
        return [(child, part) for child, part in pairs if not is_empty_region(part)]

    def get_continued_regions(self, region: Region) -> list[tuple["Expression", Region]]:
        tile_ranges = self.call.find_tile_ranges(self.output_index, region)
        parts = map(
            remove_overlap, self.call.operand_axes, self.call.get_operand_regions(self.operands, tile_ranges)
        )
        return [pair for pair in zip(self.operands, parts, strict=True) if not is_empty_region(pair[1])]

    def compute_into(self, region: Region, reader: Reader, out: NDArray[Any]) -> None:
        evaluate_call(self.call, self.operands, self.output_index, region, reader, out)


class Scan(KernelNode):
    """The running result of a kernel along an axis of operands[0]. The other operands are stored carries."""

    rule: ScanRule

    def get_payloads(self) -> list[bytes]:
        return [self.rule.kernel.data]

    def get_child_regions(self, region: Region) -> list[tuple["Expression", Region]]:
        axis, (values, *carries) = self.rule.axis, self.operands
        segment, start = self.rule.find_segment(region[axis][0])
        # A task may evaluate any part of region first, so it needs the carry before each of its segments.
        span = max(0, segment - 1), self.rule.find_segment(region[axis][1] - 1)[0]
        parts = [(carry, replace_range(region, axis, *span)) for carry in carries if span[1]]
        return [(values, replace_range(region, axis, start, region[axis][1])), *parts]

    def get_continued_regions(self, region: Region) -> list[tuple["Expression", Region]]:
        return [(self.operands[0], region)]

    def compute_into(self, region: Region, reader: Reader, out: NDArray[Any]) -> None:
        evaluate_scan(self.rule, self.operands, region, reader, out)


class Reference(_Typed):
    """Inside a step of a Graph: step reference_index, or operand ~reference_index if that is negative."""

    reference_index: int

    def evaluate(self, region: Region, reader: Any) -> NDArray[Any]:
        return reader.read_reference(self.reference_index, region)  # type: ignore[no-any-return]


class Graph(_Variadic):
    """The value of the last of steps, which are expressions of literals, operands and earlier steps.

    The steps are not children, so a traversal takes the same time however many there are.
    """

    steps: tuple["Expression", ...]
    cells: Grid
    """The file chunks of the largest operand, in the coordinates of the result."""
    term_count: int
    """Of the steps."""

    def get_payloads(self) -> list[bytes]:
        nodes = list(self.steps)
        for node in nodes:
            nodes += node.get_children()
        return [data for node in nodes for data in node.get_payloads()]

    def get_child_regions(self, region: Region) -> list[tuple["Expression", Region]]:
        demands = plan_demands(self.steps, region)
        return [
            (operand, demand.region)
            for index, operand in enumerate(self.operands)
            for demand in demands.get(~index, ())
        ]

    def evaluate(self, region: Region, reader: Reader) -> NDArray[Any]:
        return evaluate_steps(self.steps, self.operands, region, reader)


Expression = (
    Stored
    | Literal
    | Source
    | Strided
    | Reshape
    | Take
    | Gather
    | Concatenate
    | Elementwise
    | Overlay
    | Blockwise
    | Scan
    | Reference
    | Graph
)


def _has_temporaries(expression: Elementwise) -> bool:
    """Return whether expression is a chain of elementwise functions that benefits from strips."""
    nodes = list(expression.operands)
    for node in nodes:
        if type(node) in (Source, Blockwise, Scan):
            return False
        nodes += node.get_children()
    return any(
        is_map(child) or type(child) is Take or (type(child) is Reshape and type(child.base) is Strided)
        for child in expression.operands
    )


@lru_cache(maxsize=256)
def _split_strips(region: Region) -> list[tuple[Region, tuple[slice, ...]]]:
    """Return the region and the slices of each strip."""
    return [
        (
            tuple(
                [
                    (span[part].start, span[part].stop)
                    for span, part in zip(starmap(range, region), strip, strict=True)
                ]
            ),
            strip,
        )
        for strip in iterate_strips(get_region_shape(region), CACHE_STRIP_ELEMENTS)
    ]
