"""Finds the file-backed subexpressions that a stencil reads at several offsets."""

from math import prod

from reorder.primitives.expressions import Expression, has_source
from reorder.protocol.grid import Region, get_region_shape, intersect_regions, is_empty_region

MIN_OFFSET_COUNT = 3


def find_stencil_inputs(expression: Expression, region: Region) -> list[Expression]:
    """Return the nodes of which evaluating region reads mostly the same part at MIN_OFFSET_COUNT offsets."""
    reads: dict[int, tuple[Expression, set[Region]]] = {}
    stack = [(expression, region)]
    while stack:
        node, part = stack.pop()
        regions = reads.setdefault(id(node), (node, set()))[1]
        if part not in regions and not is_empty_region(part):
            regions.add(part)
            stack += node.get_child_regions(part)
    return [
        node
        for node, regions in reads.values()
        if len(regions) >= MIN_OFFSET_COUNT
        and _count_offsets(regions) >= MIN_OFFSET_COUNT
        and has_source(node)
    ]


def _count_offsets(regions: set[Region]) -> int:
    """Return how many of regions cover more than half of the largest one."""
    largest = max(sorted(regions), key=_count_elements)
    overlaps = [intersect_regions(largest, region) for region in regions]
    return sum(
        not is_empty_region(item) and 2 * _count_elements(item) > _count_elements(largest)
        for item in overlaps
    )


def _count_elements(region: Region) -> int:
    return prod(get_region_shape(region))
