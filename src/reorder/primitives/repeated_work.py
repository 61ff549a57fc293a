"""Estimates how often the tasks of a launch decode the same file chunks and run the same kernels."""

from bisect import bisect_left, bisect_right
from collections.abc import Hashable, Sequence
from math import prod

from reorder.primitives.expressions import Blockwise, Expression, Graph, Source, is_kernel, iterate_nodes
from reorder.primitives.expressions.file_reads import count_decoded_elements, get_read_grid
from reorder.primitives.shared_reads import has_kernel
from reorder.primitives.stage import Stage
from reorder.protocol.grid import Region, get_bounds, get_region_shape, is_empty_region

MAX_SAMPLE_BLOCKS = 9
MAX_REPETITION_FACTOR = 1000
MIN_REFUSED_ELEMENTS = 1 << 33
"""Per executor. Less work ends within minutes, however much of it is repeated."""
CALL_OVERHEAD_ELEMENTS = 1 << 13
"""Evaluating one term for a region of any size takes about as long as this many elements."""


def describe_excess_work(stages: Sequence[Stage], executor_count: int, run_count: int = 1) -> str | None:
    """Return why run_count runs of stages, whose passes have been planned, must be refused."""
    if not any(has_kernel(operand.expression) for stage in stages for operand in stage.operands):
        return None
    # The blocks of a stage can differ in cost, so more of them must confirm an excess.
    for sample_count in (1, MAX_SAMPLE_BLOCKS):
        cost = run_count * sum(_estimate_stage(item, sample_count, CALL_OVERHEAD_ELEMENTS) for item in stages)
        if cost < MIN_REFUSED_ELEMENTS * executor_count:
            return None
        element_count = run_count * sum(_estimate_stage(stage, sample_count, 0) for stage in stages)
        if (factor := element_count // _count_distinct_elements(stages)) <= MAX_REPETITION_FACTOR:
            return None
    return (
        f"would read or compute its unstored inputs about {factor:,} times, above the limit of "
        f"{MAX_REPETITION_FACTOR:,}, because its intermediate results need different axes and do not fit "
        "in the cluster. Nothing has changed: write an intermediate result with to_zarr and open it, or add "
        "memory or disk"
    )


def estimate_work(expression: Expression, region: Region) -> int:
    """Return the cost, in elements, of evaluating region in one task."""
    return _estimate_region(expression, region, CALL_OVERHEAD_ELEMENTS)


def _count_distinct_elements(stages: Sequence[Stage]) -> int:
    """Each pass has its own copy of a node, with the same call, steps or source."""
    sizes: dict[Hashable, int] = {}
    for expression in (operand.expression for stage in stages for operand in stage.operands):
        for node in iterate_nodes(expression):
            if type(node) is Source:
                sizes[node.source.data] = prod(node.shape)
            elif type(node) is Blockwise:
                sizes[id(node.call), node.output_index] = prod(node.shape)
            elif type(node) is Graph and node.has_kernels:
                sizes[id(node.steps)] = prod(node.shape)
    return sum(sizes.values())


def _estimate_stage(stage: Stage, sample_count: int, overhead: int) -> int:
    """A block that is not sampled counts like the cheapest that is."""
    loop, block_count = stage.loop, stage.loop.placement.block_count
    blocks = {(2 * index + 1) * block_count // (2 * sample_count) for index in range(sample_count)}
    counts = [
        sum(
            _estimate_region(item.expression, item.get_region(loop, box), overhead) for item in stage.operands
        )
        for box in map(loop.get_tile_ranges, blocks)
    ]
    return sum(counts) + (block_count - len(counts)) * min(counts)


def _estimate_region(node: Expression, region: Region, overhead: int) -> int:
    """Return the elements that are decoded or computed, plus overhead for each term that is evaluated.

    One cell of a kernel stands for the others.
    """
    if is_empty_region(region):
        return 0
    if type(node) is Source:
        return overhead + count_decoded_elements(node, region)
    cell_count, element_count = 1, 0
    if is_kernel(node):
        ranges = []
        for bounds, (start, stop) in zip(map(get_bounds, get_read_grid(node)), region, strict=True):
            first, end = bisect_right(bounds, start) - 1, bisect_left(bounds, stop)
            cell_count, middle = cell_count * (end - first), (first + end - 1) // 2
            ranges.append((max(start, bounds[middle]), min(stop, bounds[middle + 1])))
        computed = region = tuple(ranges)
        if type(node) is Blockwise and not is_empty_region(region):
            computed = node.call.get_output_regions(node.call.find_tile_ranges(node.output_index, region))[
                node.output_index
            ]
        if not (element_count := prod(get_region_shape(computed))):
            return 0
    element_count += overhead * (1 + node.term_count if type(node) is Graph else 1)
    return cell_count * (
        element_count + sum(_estimate_region(*item, overhead) for item in node.get_continued_regions(region))
    )
