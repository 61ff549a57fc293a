"""Adapts a selection that was planned for the chunks of a file to the cached blocks that it now reads."""

from itertools import pairwise

from msgspec.structs import replace

from reorder.primitives.coverage import make_axis_bounds
from reorder.primitives.expressions import Expression, Gather, Source, Take, has_source, iterate_nodes
from reorder.primitives.recomputation import is_recomputed
from reorder.primitives.repeated_work import estimate_work
from reorder.primitives.shared_reads import has_kernel
from reorder.protocol.grid import encode_chunks, get_bounds, make_full_region, replace_range

MAX_SEPARATE_POINTS = 1 << 14
"""A node finds the inputs of each such point between two heartbeats."""


def align_take(node: Expression) -> Expression:
    """Let a Take read one range of each cached slab. One across them would be a copy with all the gaps."""
    if type(node) is not Take or node.cells is None or has_source(node):
        return node
    region = make_full_region(node.base.shape)
    cuts = [*node.base.find_chunk_cuts(region), *[(node.axis, index) for index in get_bounds(node.cells)]]
    bounds = make_axis_bounds(region, cuts)[node.axis]
    return replace(node, cells=encode_chunks([stop - start for start, stop in pairwise(bounds)]))


def separate_points(node: Expression) -> Expression:
    """Let a Gather run a built-in kernel for each point, if that costs less than a run for each cell."""
    if type(node) is not Gather or not 0 < (count := node.shape[node.axes[0]]) <= MAX_SEPARATE_POINTS:
        return node
    if not has_kernel(node) or any(
        type(item) is Source or is_recomputed(item) for item in iterate_nodes(node)
    ):
        return node
    separate = replace(node, cells=tuple([((1, node.base.shape[axis]),) for axis in node.axes]))
    region = make_full_region(node.shape)
    point_work = estimate_work(separate, replace_range(region, node.axes[0], count // 2, count // 2 + 1))
    return separate if count * point_work < estimate_work(node, region) else node
