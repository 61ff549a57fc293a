"""Folds a program that keeps applying kernels to its own results into a Graph, and plans its cells.

In a tree, x = x - f(x) doubles the description and the work with each line. In a Graph each kernel runs once
per cell, and a cell is as long as all kernels together need. See journal/decisions/shared-subexpressions.md.
"""

from collections.abc import Sequence
from itertools import pairwise
from math import prod
from typing import NamedTuple

from msgspec.structs import replace

from reorder.array.core.graphs import KernelFolding, belongs_to_step, fold_expression, is_foldable_kernel
from reorder.array.core.streaming import get_state_limit
from reorder.primitives.expressions import Blockwise, Expression, Graph, Scan
from reorder.primitives.expressions.graph_evaluation import plan_demands
from reorder.primitives.planning import ClusterShape
from reorder.primitives.recomputation import is_recomputed
from reorder.primitives.tiling import get_max_chunk, split_chunks
from reorder.protocol.grid import (
    Chunks,
    Grid,
    Region,
    get_bounds,
    get_region_shape,
    group_chunks,
    make_regular_chunks,
)

MAX_TREE_KERNELS = 4
"""Occurrences in a tree that repeats one of them. A small tree keeps halos and carries between pieces."""

MAX_TREE_FUNCTIONS = 16
"""The same for a tree with a user's function, which is only forwarded and buffered outside a Graph."""

MAX_KERNEL_DEPTH = 12

RECENT_STEP_COUNT = 64

MIN_CELL_BYTES = 4 << 20
"""Each cell plans and calls every step."""

MIN_GROWTH_GAIN = 1.1
"""A cell is doubled along an axis if that divides the work per element by at least this."""

MAX_CELL_EXCESS = 4
"""A cell may exceed the limit of a task by this factor, if a smaller one would repeat work too often."""

MAX_LANE_EXCESS = 8
"""The same for a cell with a scan, which no shorter cell makes smaller."""

MAX_CHAIN_EXCESS = 8
"""Of the whole limit of a task, for a chain of functions in which each line needs one more tile."""

MAX_CELLS_PER_LANE = 128

MAX_AMPLIFICATION = 2.0


class _KernelCount(NamedTuple):
    occurrence_count: int
    is_repeated: bool
    depth: int
    has_function: bool
    graphs: list[Graph]
    """The occurrences of those with kernels."""


def _count_kernels(expression: Expression) -> _KernelCount:
    kernels, graphs, max_depth, stack = [], [], 0, [(expression, 0)]
    while stack:
        node, depth = stack.pop()
        if is_kernel := is_foldable_kernel(node):
            kernels.append(node)
            max_depth = max(max_depth, depth + 1)
        elif type(node) is Graph and node.has_kernels:
            graphs.append(node)
            continue
        if is_kernel or type(node) is Graph or belongs_to_step(node):
            stack += [(child, depth + is_kernel) for child in node.get_children()]
    is_repeated = len(set(kernels)) < len(kernels)
    return _KernelCount(len(kernels), is_repeated, max_depth, any(map(is_recomputed, kernels)), graphs)


def fold_kernels(cluster: ClusterShape, expression: Expression) -> Expression | None:
    """Return expression as a Graph if its tree has grown large, and if a cell of the Graph fits in a task.

    A scan that would get short cells stays outside, with the Graph as its operand.
    """
    count = _count_kernels(expression)
    max_count = MAX_TREE_FUNCTIONS if count.has_function else MAX_TREE_KERNELS
    is_large = count.depth > MAX_KERNEL_DEPTH or (count.is_repeated and count.occurrence_count > max_count)
    if not (is_large or len(count.graphs) > 1) or 0 in expression.shape:
        return None
    # Kernels along different axes may together need more than a task holds. A pass then separates them.
    for folding in (KernelFolding.ALL, KernelFolding.OUTERMOST):
        graph = fold_expression(expression, folding)
        if not graph.has_kernels:
            return graph
        bases = [item for item in count.graphs if item.steps[0] is graph.steps[0]]
        if bases and _can_inherit_cells(base := max(bases, key=lambda item: len(item.steps)), graph):
            return replace(graph, cells=base.cells)
        cells = _plan_cells(graph, get_state_limit(cluster))
        if cells and _needs_whole_lanes(graph, cells):
            cells = _plan_cells(graph, get_state_limit(cluster), includes_lanes=True)
        is_only_kernel = type(expression) is Scan and folding is KernelFolding.OUTERMOST
        if cells and is_only_kernel and _has_short_cells(graph, cells):
            values, *carries = expression.get_children()  # Above the Graph, the scan keeps its carries.
            return expression.replace_children((fold_expression(values), *carries))
        if cells:
            return replace(graph, cells=cells)
    return None


def _can_inherit_cells(base: Graph, graph: Graph) -> bool:
    """Planning visits every step, so it is repeated only if their number has doubled or a kernel needs it."""
    if base.shape != graph.shape or len(base.steps).bit_length() < len(graph.steps).bit_length():
        return False
    lengths = zip(map(get_max_chunk, base.cells), map(get_max_chunk, graph.cells), strict=True)
    return all(new < 2 * old for old, new in lengths) and _find_whole_axes(
        graph.steps[len(base.steps) :]
    ) <= _find_whole_axes(base.steps[-RECENT_STEP_COUNT:])


def _find_whole_axes(steps: Sequence[Expression]) -> set[int]:
    """Return the axes of operands that a kernel among steps reads from their start."""
    maps = [axes for step in steps if type(step) is Blockwise for axes in step.call.operand_axes]
    scanned_axes = {step.rule.axis for step in steps if type(step) is Scan}
    return scanned_axes | {index for axes in maps for index, axis in enumerate(axes) if axis is None}


class _CellCost(NamedTuple):
    work: float
    """Elements that all steps compute, per element of the cell."""
    nbytes: int
    """Of the largest region of a step or an operand."""


def _measure_cell(graph: Graph, lengths: Sequence[int], includes_lanes: bool) -> _CellCost:
    """includes_lanes counts what a scan passes before the cell, which is most for a cell at an end."""

    def measure_position(half_count: int) -> _CellCost:
        starts = [
            (size - length) * half_count // 2 for size, length in zip(graph.shape, lengths, strict=True)
        ]
        spans = [(start, start + length) for start, length in zip(starts, lengths, strict=True)]
        return _measure_region(graph, tuple(spans), includes_lanes)

    cost = measure_position(1)
    if includes_lanes:
        return cost._replace(nbytes=max(cost.nbytes, measure_position(0).nbytes, measure_position(2).nbytes))
    return cost


def _needs_whole_lanes(graph: Graph, cells: Grid) -> bool:
    """Return whether cells are so short that the scans, which start at index 0 for each, repeat too often.

    Each nested Graph multiplies the work. Above one, short cells let admission see that and refuse the
    launch, which would otherwise run for minutes. See journal/bugs/slow-nested-scans.md.
    """
    return _has_short_cells(graph, cells) and not any(_count_kernels(item).graphs for item in graph.operands)


def _has_short_cells(graph: Graph, cells: Grid) -> bool:
    axes = {step.rule.axis for step in graph.steps if type(step) is Scan and step.shape == graph.shape}
    return any(len(get_bounds(cells[axis])) > MAX_CELLS_PER_LANE for axis in axes)


def _has_scan(graph: Graph) -> bool:
    return any(type(step) is Scan for step in graph.steps)


def _measure_region(graph: Graph, region: Region, includes_lanes: bool = False) -> _CellCost:
    element_count = nbytes = 0
    for index, demands in plan_demands(graph.steps, region).items():
        node = graph.operands[~index] if index < 0 else graph.steps[index]
        regions = [demand.region for demand in demands]
        if includes_lanes and index >= 0 and type(node) is Scan:  # Without carries, it starts at index 0.
            regions = [node.get_child_regions(item)[0][1] for item in regions]
        size = sum([prod(get_region_shape(item)) for item in regions])
        element_count += size * (index >= 0)
        nbytes = max(nbytes, size * node.dtype.itemsize)
    return _CellCost(element_count / prod(get_region_shape(region)), nbytes)


def _can_keep_cells(graph: Graph, max_bytes: int) -> bool:
    """Return whether graph has a user's function, and no other form is better than its largest cell.

    The centered cell of _measure_cell can straddle tiles of that function, which graph.cells do not.
    """
    if not graph.is_verified or _has_scan(graph):
        return False
    spans = [max(pairwise(get_bounds(chunks)), key=lambda span: span[1] - span[0]) for chunks in graph.cells]
    cost = _measure_region(graph, tuple(spans))
    cell_bytes = prod(get_region_shape(tuple(spans))) * graph.dtype.itemsize
    if cost.nbytes <= min(len(graph.steps) * cell_bytes, MAX_CHAIN_EXCESS * max_bytes):
        return True  # Nested graphs would hold a tile for each step too, and multiply the work.
    return cost.nbytes <= max_bytes and cost.work <= len(graph.steps)


def _plan_cells(graph: Graph, max_bytes: int, includes_lanes: bool = False) -> Grid | None:
    """Lengthen graph.cells along halos and lanes, and shorten them along other axes until they fit."""
    max_bytes //= 4  # A kernel holds its operand, its result and an earlier step, beside its temporaries.
    lengths = list(map(get_max_chunk, graph.cells))
    cost = _measure_cell(graph, lengths, includes_lanes)

    def resize_cell(axis: int, length: int) -> list[int]:
        return [*lengths[:axis], length, *lengths[axis + 1 :]]

    for axis, size in reversed(list(enumerate(graph.shape))):
        while lengths[axis] < size:
            longer = resize_cell(axis, size if 3 * lengths[axis] > size else 2 * lengths[axis])
            new_cost = _measure_cell(graph, longer, includes_lanes)
            if MIN_GROWTH_GAIN * new_cost.work > cost.work and new_cost.nbytes > min(
                MIN_CELL_BYTES, max_bytes
            ):
                break
            lengths, cost = longer, new_cost
    least_work = cost.work
    while cost.nbytes > max_bytes:
        halves = [resize_cell(axis, -(-length // 2)) for axis, length in enumerate(lengths) if length > 1]
        costs = [(_measure_cell(graph, item, includes_lanes), item) for item in halves]
        if not (smaller := [item for item in costs if item[0].nbytes < cost.nbytes]):
            break
        new_cost, shorter = min(smaller)
        if new_cost.work > MAX_AMPLIFICATION * least_work and cost.nbytes <= MAX_CELL_EXCESS * max_bytes:
            break
        lengths, cost = shorter, new_cost
    if cost.nbytes > (MAX_LANE_EXCESS if includes_lanes else MAX_CELL_EXCESS) * max_bytes:
        return graph.cells if _can_keep_cells(graph, MAX_CELL_EXCESS * max_bytes) else None
    return tuple(map(_resize_chunks, graph.cells, lengths))


def _resize_chunks(chunks: Chunks, length: int) -> Chunks:
    bounds = get_bounds(chunks)
    if length == bounds[-1]:
        return ((length, 1),)
    if (group_size := length // get_max_chunk(chunks)) > 1:
        return group_chunks(chunks, make_regular_chunks(len(bounds) - 1, group_size))
    return split_chunks(chunks, length)
