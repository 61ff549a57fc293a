"""Relates the regions of an expression to the chunks of the files that it reads."""

from bisect import bisect_left, bisect_right
from itertools import chain, islice, pairwise, product
from math import prod

import numpy as np

from reorder.primitives.expressions.base_nodes import cache_by_node, get_node_types
from reorder.primitives.expressions.elementwise_node import Elementwise
from reorder.primitives.expressions.graph_nodes import Graph
from reorder.primitives.expressions.join_nodes import Concatenate, Overlay
from reorder.primitives.expressions.kernel_nodes import Blockwise, Scan
from reorder.primitives.expressions.leaf_nodes import Source
from reorder.primitives.expressions.nodes import Expression
from reorder.primitives.expressions.selection_nodes import Gather, Reshape, Strided, Take
from reorder.primitives.expressions.traversal import has_source, is_kernel
from reorder.primitives.regions import find_cell_indices
from reorder.primitives.scratch_layout import get_read_units
from reorder.primitives.tiling import (
    get_max_chunk,
    get_strided_tiles,
    get_tile_elements,
    make_single_tile,
    merge_runs,
    reshape_tiles,
)
from reorder.protocol.grid import (
    Chunks,
    Grid,
    Region,
    encode_chunks,
    get_bounds,
    get_region_shape,
    is_empty_region,
    make_regular_chunks,
    merge_regions,
    replace_range,
)
from reorder.protocol.grid_caches import cache_by_grid

MAX_PIECE_ELEMENTS = 1 << 22
"""A region that reads more than this from files is evaluated in pieces, if it spans several chunks."""

MAX_HALF_FRACTION = 0.8
"""A piece is not split if both halves would read more than this fraction of it: it is mostly halo."""

MAX_WINDOW_ELEMENTS = 1 << 25
"""Counting each element once per window that contains it."""

MAX_EDGE_OPERANDS = 3
"""A concatenation of at most this many operands may be one array with other edges."""

UNSORTED_CELL_CHUNKS = 8
"""Indices that keep revisiting chunks have no aligned partition. Their cells are this many chunks long."""


def collect_source_reads(expression: Expression, region: Region) -> list[tuple[Source, Region]]:
    """Return the regions of sources that evaluating region holds.

    This omits what a task usually keeps from its previous piece: a window's halo and the start of a scan.
    """
    reads, stack = [], [] if is_empty_region(region) else [(expression, region)]
    while stack:
        node, part = stack.pop()
        if type(node) is Source:
            reads.append((node, part))
        elif type(node) not in (Take, Gather) or Source in get_node_types(node):
            stack += node.get_continued_regions(part)
    return reads


def get_source_chunks(source: Source) -> Grid:
    return source.chunks or make_single_tile(source.shape)


@cache_by_node
def get_read_grid(expression: Expression) -> Grid:
    """Return the chunks of the largest file operand, in the coordinates of expression.

    Regions that consist of whole cells decode each chunk about once. An axis that no file spans has cells of
    length 1.
    """
    shape = expression.shape
    if 0 in shape:
        return make_single_tile(shape)
    if type(expression) is Source:
        return get_source_chunks(expression)
    if type(expression) is Scan:
        return expression.rule.cells
    if type(expression) is Graph:
        return expression.cells
    if type(expression) is Blockwise:
        return tuple(map(merge_runs, expression.call.get_output_cells(expression.output_index)))
    children = [child for child in expression.get_children() if has_source(child)]
    units = tuple([((1, length),) for length in shape])
    if not children or (type(expression) is Overlay and children[0] is not expression.operands[0]):
        return units
    if type(expression) is Concatenate:
        grids, axis = list(map(get_read_grid, expression.operands)), expression.axis
        grid = grids[expression.operands.index(max(children, key=lambda child: child.shape[axis]))]
        # Cells of length 1 in an operand without a file would make every piece of it that short.
        parts = [
            item[axis]
            if has_source(operand)
            else make_regular_chunks(operand.shape[axis], get_max_chunk(grid[axis]) or 1)
            for operand, item in zip(expression.operands, grids, strict=True)
        ]
        chunks = merge_runs(chain.from_iterable(parts))
        if len(grids) <= MAX_EDGE_OPERANDS:
            chunks = _join_edge_cells(expression, chunks)
        return (*grid[:axis], chunks, *grid[axis + 1 :])
    size = max([prod(child.shape) for child in children])
    child, *others = [child for child in children if prod(child.shape) == size]
    if others:  # The cells of a kernel are as long as its halo, its lanes or its tiles need.
        child = max(child, *others, key=_count_indivisible_elements)
    grid = get_read_grid(child)
    if type(expression) is Elementwise:
        extra = len(shape) - len(child.shape)
        return units[:extra] + tuple(
            [
                unit if size == 1 else chunks
                for unit, size, chunks in zip(units[extra:], child.shape, grid, strict=True)
            ]
        )
    if type(expression) is Strided:
        return _get_view_cells(expression, grid)
    if type(expression) is Reshape:
        return _get_reshaped_cells(grid, child, shape)
    if type(expression) is Take:
        axis = expression.axis
        return (*grid[:axis], _take_chunks(grid[axis], expression.indices.data), *grid[axis + 1 :])
    if type(expression) is Gather:
        first, cells = expression.axes[0], tuple([grid[axis] for axis in expression.axes])
        kept = [chunks for axis, chunks in enumerate(grid) if axis not in expression.axes]
        return (*kept[:first], _gather_chunks(cells, expression.points.data), *kept[first:])
    return grid


def _count_indivisible_elements(expression: Expression) -> int:
    """Return the size of the largest unit that a kernel in expression computes whole, or 0 without one."""
    if type(expression) is Graph and expression.has_kernels:
        return get_tile_elements(expression.cells)
    count = max(map(_count_indivisible_elements, expression.get_children()), default=0)
    if type(expression) is not Blockwise:
        return count
    call = expression.call
    region = call.get_output_regions(((0, 1),) * len(call.tiles))[expression.output_index]
    return max(1, count, prod(get_region_shape(region)))


def _get_reshaped_cells(grid: Grid, base: Expression, shape: tuple[int, ...]) -> Grid:
    """A kernel's cells that lie within its rows keep their bounds if the rows are joined end to end."""
    if is_kernel(base) and len(grid) == 2 and get_max_chunk(grid[0]) == 1 and not shape[-1] % base.shape[1]:
        row_chunks = merge_runs(grid[1] * (shape[-1] // base.shape[1]))
        return (*[((1, length),) for length in shape[:-1]], row_chunks)
    return reshape_tiles(grid, base.shape, shape)


def _get_view_cells(view: Strided, base_grid: Grid) -> Grid:
    """A cell spans a sliding window, so that it decodes each chunk once, unless they are too many."""
    grid = list(get_strided_tiles(base_grid, view.shape, view.offsets, view.steps))
    for axis, (length, row) in enumerate(zip(view.shape, view.steps, strict=True)):
        if not any(row):
            grid[axis] = ((1, length),)
    is_oversized = get_tile_elements(grid) > max(MAX_WINDOW_ELEMENTS, get_tile_elements(base_grid))
    for axis, row in enumerate(view.steps if is_oversized else ()):
        limit = max(
            [get_max_chunk(chunks) for chunks, step in zip(base_grid, row, strict=True) if step], default=1
        )
        if get_max_chunk(grid[axis]) > limit:
            grid[axis] = make_regular_chunks(view.shape[axis], limit)
    return tuple(grid)


def _join_edge_cells(expression: Concatenate, chunks: Chunks) -> Chunks:
    """Remove the bounds between operands that separate no file chunks, as in a pad, a roll or a gradient."""
    operands = [operand for operand in expression.operands if operand.shape[expression.axis]]

    def find_edge_reads(operand: Expression, index: int) -> list[tuple[Source, Region]]:
        corner = replace_range(((0, 1),) * len(operand.shape), expression.axis, index, index + 1)
        return collect_source_reads(operand, corner)

    removed, bound = [], 0
    for before, after in pairwise(operands):
        bound += (length := before.shape[expression.axis])
        reads = find_edge_reads(before, length - 1), find_edge_reads(after, 0)
        if not all(reads) or any(_share_chunk(*pair) for pair in product(*reads)):
            removed.append(bound)
    if not removed:
        return chunks
    return encode_chunks(np.diff(np.setdiff1d(get_bounds(chunks), removed, assume_unique=True)).tolist())


def _share_chunk(first: tuple[Source, Region], second: tuple[Source, Region]) -> bool:
    if first[0].source.data != second[0].source.data:
        return False
    merged = count_decoded_elements(first[0], merge_regions(first[1], second[1]))
    return merged < count_decoded_elements(*first) + count_decoded_elements(*second)


def _take_chunks(chunks: Chunks, index_bytes: bytes) -> Chunks:
    """Cut wherever no chunk has indices on both sides."""
    cells = np.searchsorted(get_bounds(chunks), np.frombuffer(index_bytes, np.int64), "right") - 1
    positions, last_positions = np.arange(len(cells)), np.zeros(len(get_bounds(chunks)), np.intp)
    last_positions[cells] = positions
    sizes = np.diff(np.flatnonzero(np.maximum.accumulate(last_positions[cells]) == positions), prepend=-1)
    if sizes.max() > (limit := UNSORTED_CELL_CHUNKS * get_max_chunk(chunks)):
        return make_regular_chunks(len(cells), limit)
    starts = np.flatnonzero(np.diff(sizes, prepend=0))
    return tuple(zip(sizes[starts].tolist(), np.diff(starts, append=len(sizes)).tolist(), strict=True))


@cache_by_grid(maxsize=16)
def _gather_chunks(cells: Grid, point_bytes: bytes) -> Chunks:
    """Return one chunk per cell if the points are sorted by cell, and otherwise chunks of a cell's size."""
    points, cell_size = np.frombuffer(point_bytes, np.int64).reshape(len(cells), -1), get_tile_elements(cells)
    cell_indices = find_cell_indices(cells, points)
    if (np.diff(cell_indices) >= 0).all():
        counts = np.unique(cell_indices, return_counts=True)[1]
        if counts.max() <= cell_size:
            return encode_chunks(counts.tolist())
    return make_regular_chunks(len(cell_indices), cell_size)


def get_read_amplification(expression: Expression, blocks: Grid) -> float:
    """Return how many of blocks, which partition expression, decode a file chunk on average."""
    amplification = 1.0
    for chunks, block_chunks in zip(get_read_grid(expression), blocks, strict=True):
        if chunks != block_chunks and get_max_chunk(chunks) > 1:
            bounds, cuts = np.asarray(get_bounds(chunks)), np.asarray(get_bounds(block_chunks))
            amplification *= 1 + len(np.unique(cuts[bounds[bounds.searchsorted(cuts)] != cuts])) / (
                len(bounds) - 1
            )
    return amplification


def count_decoded_elements(source: Source, region: Region) -> int:
    """Return the size of the chunks that region intersects."""
    chunks = get_source_chunks(source)
    return count_cell_elements(get_read_units(chunks) if source.scratch_name else chunks, region)


def count_cell_elements(cells: Grid, region: Region) -> int:
    """Return the size of the cells that region intersects."""
    count = 1
    for chunks, (start, stop) in zip(cells, region, strict=True):
        length, repeat_count = chunks[0]
        if stop <= length * repeat_count and length:
            count *= (-(-stop // length) - start // length) * length
            continue
        bounds = get_bounds(chunks)
        count *= bounds[bisect_left(bounds, stop)] - bounds[bisect_right(bounds, start) - 1]
    return count


def _count_elements(reads: list[tuple[Source, Region]]) -> int:
    return sum([prod(get_region_shape(part)) for _, part in reads])


def split_file_region(expression: Expression, region: Region) -> list[Region]:
    """Split region between file chunks, until each piece reads little and skips the chunks that it can."""
    axis_bounds = list(map(get_bounds, get_read_grid(expression)))
    pieces, stack = [], [region]

    def count_decoded(piece: Region) -> int:
        return sum([count_decoded_elements(*read) for read in collect_source_reads(expression, piece)])

    def count_read(piece: Region) -> int:
        return _count_elements(collect_source_reads(expression, piece))

    while stack:
        piece = stack.pop()
        candidates = []
        for axis, (bounds, (start, stop)) in enumerate(zip(axis_bounds, piece, strict=True)):
            first, last = bisect_right(bounds, start), bisect_left(bounds, stop)
            if first < last:
                cut = bounds[(first + last) // 2]
                candidates.append(
                    [replace_range(piece, axis, cut, stop), replace_range(piece, axis, start, cut)]
                )
        if candidates:
            reads = collect_source_reads(expression, piece)
            if (size := _count_elements(reads)) <= MAX_PIECE_ELEMENTS:
                decoded = sum([count_decoded_elements(*read) for read in reads])
                candidates = [halves for halves in candidates if sum(map(count_decoded, halves)) < decoded]
            else:
                useful = (
                    item for item in candidates if min(map(count_read, item)) <= MAX_HALF_FRACTION * size
                )
                candidates = list(islice(useful, 1))
        if candidates:
            stack += candidates[0]
        else:
            pieces.append(piece)
    return (
        pieces[::-1] if len(pieces) > 1 and is_scanned_backward(expression, pieces[0], pieces[-1]) else pieces
    )


def is_scanned_backward(expression: Expression, first: Region, last: Region) -> bool:
    """Return whether the scans in expression reach the region last before first, as under a reversed view."""
    return Scan in get_node_types(expression) and (
        _sum_scan_positions(expression, first) > _sum_scan_positions(expression, last)
    )


def _sum_scan_positions(expression: Expression, region: Region) -> int:
    total, stack = 0, [(expression, region)]
    while stack:
        node, part = stack.pop()
        if type(node) is Scan:
            total += part[node.rule.axis][0]
        stack += node.get_continued_regions(part)
    return total
