"""Analyzes what an expression reads: how much, and from which blocks."""

from bisect import bisect_right
from collections.abc import Sequence
from functools import lru_cache
from math import prod
from typing import NamedTuple

from reorder.primitives.expressions import (
    Blockwise,
    Concatenate,
    Elementwise,
    Expression,
    Gather,
    Graph,
    Overlay,
    Reshape,
    Scan,
    Source,
    Stored,
    Strided,
    Take,
    has_rechunk,
)
from reorder.primitives.regions import pair_reshape_axes
from reorder.primitives.tiling import get_max_chunk, get_tile_elements, merge_runs
from reorder.protocol.grid import (
    Chunks,
    Grid,
    Region,
    get_bounds,
    get_chunk_counts,
    get_grid_shape,
    get_region_shape,
    make_full_region,
    select_chunks,
)
from reorder.protocol.grid_caches import cache_by_grid
from reorder.protocol.version import Placement, Version

MAX_MERGED_BLOCKS = 64
MAX_PADDED_BLOCK_RATIO = 1.25
"""Of a block with padding to the mean block, along one axis. It bounds the blocks of a loop that appends."""
MAX_JOINED_ELEMENTS = 1 << 25
"""Sliding windows over more stored elements per task are read in strips, at the cost of repeated copies."""


class Layout(NamedTuple):
    """Apart from thin padding, cell b of blocks reads only block b of a version, which has this placement."""

    blocks: Grid
    placement: Placement


def is_small_version(version: Version, min_elements: int) -> bool:
    """Return whether version has fewer than min_elements, in so few blocks that one task can read them."""
    return version.placement.block_count <= MAX_MERGED_BLOCKS and prod(version.shape) < min_elements


def find_layout(expression: Expression, min_elements: int = 0) -> Layout | None:
    """Return the layout of the main version that expression reads, unless expression cuts across it.

    A version that is small by min_elements has none.
    """
    if type(expression) is Stored:
        if min_elements and is_small_version(expression.version, min_elements):
            return None
        return Layout(expression.version.blocks, expression.version.placement)
    if type(expression) is Blockwise:
        return _find_cached_layout(expression)
    if type(expression) is Overlay:
        return find_layout(expression.operands[0], min_elements)
    if type(expression) is Elementwise:
        best = None
        for child in expression.operands:
            layout = find_layout(child, min_elements) if child.shape == expression.shape else None
            if layout and (best is None or layout.placement.block_count > best.placement.block_count):
                best = layout
        return best
    if type(expression) is Concatenate:
        return _find_joined_layout(expression, min_elements)
    if not isinstance(expression, Strided | Reshape | Take | Gather):
        return None
    if (layout := find_layout(expression.base, min_elements)) is None:
        return None
    if type(expression) is Strided:
        blocks = _map_strided_blocks(layout.blocks, expression.shape, expression.offsets, expression.steps)
    elif type(expression) is Take:
        blocks = _resize_whole_axis(layout.blocks, expression.axis, expression.shape[expression.axis])
    elif type(expression) is Gather:
        blocks = _map_gathered_blocks(layout.blocks, expression.axes, expression.shape)
    else:
        blocks = _map_reshaped_blocks(layout.blocks, expression.shape)
    return None if blocks is None else Layout(blocks, layout.placement)


def _find_joined_layout(node: Concatenate, min_elements: int) -> Layout | None:
    """The shorter operands join the first and the last block of the longest."""
    axis, length = node.axis, node.shape[node.axis]
    lengths = [child.shape[axis] for child in node.operands[:3]]
    index = lengths.index(max(lengths))
    if (layout := find_layout(node.operands[index], min_elements)) is None:
        return None
    if blocks := _resize_whole_axis(layout.blocks, axis, length):
        return Layout(blocks, layout.placement)
    chunks = _shift_chunks(layout.blocks[axis], sum(lengths[:index]), length)
    max_length = MAX_PADDED_BLOCK_RATIO * length / get_chunk_counts(layout.blocks)[axis]
    if chunks is None or get_max_chunk(chunks) > max_length:
        return None
    return Layout((*layout.blocks[:axis], chunks, *layout.blocks[axis + 1 :]), layout.placement)


def _shift_chunks(chunks: Chunks, shift: int, length: int) -> Chunks | None:
    """Move the inner bounds of chunks by shift, in an axis of length. None means that one falls outside."""
    bounds = get_bounds(chunks)
    first, last = bounds[1] + shift, length - bounds[-2] - shift
    if first <= 0 or last <= 0:
        return None
    return merge_runs([(first, 1), *select_chunks(chunks, 1, len(bounds) - 2), (last, 1)])


def _find_cached_layout(node: Blockwise) -> Layout | None:
    """A rechunk, and the results of the same shape that derive from it, are usually in the cache."""
    if (layout := node.call.rechunk_layout) is not None:
        return Layout(*layout)
    child = next((item for item in node.operands if item.shape == node.shape and has_rechunk(item)), None)
    return None if child is None else find_layout(child)


def _map_gathered_blocks(blocks: Grid, axes: tuple[int, ...], shape: tuple[int, ...]) -> Grid | None:
    if any(get_chunk_counts(blocks)[axis] > 1 for axis in axes):
        return None
    kept = tuple([chunks for axis, chunks in enumerate(blocks) if axis not in axes[1:]])
    return _resize_whole_axis(kept, axes[0], shape[axes[0]])


def _resize_whole_axis(blocks: Grid, axis: int, length: int) -> Grid | None:
    return (
        (*blocks[:axis], ((length, 1),), *blocks[axis + 1 :]) if get_chunk_counts(blocks)[axis] == 1 else None
    )


@cache_by_grid(maxsize=1024)
def _map_strided_blocks(
    blocks: Grid, shape: tuple[int, ...], offsets: tuple[int, ...], steps: tuple[tuple[int, ...], ...]
) -> Grid | None:
    """The split axes of the base must be kept in order, each whole or trimmed by less than half."""
    mapped: list[Chunks] = [((length, 1),) for length in shape]
    previous = -1
    for base_axis, (count, length) in enumerate(
        zip(get_chunk_counts(blocks), get_grid_shape(blocks), strict=True)
    ):
        if count > 1:
            axis = next(
                (axis for axis, row in enumerate(steps) if row[base_axis] == 1 and shape[axis] == length), -1
            )
            chunks: Chunks | None = blocks[base_axis]
            if axis < 0 and (axis := _find_sliced_axis(steps, base_axis)) >= 0:
                is_trimmed = 2 * shape[axis] > length
                chunks = (
                    _shift_chunks(blocks[base_axis], -offsets[base_axis], shape[axis]) if is_trimmed else None
                )
            if axis <= previous or chunks is None:
                return None
            mapped[axis], previous = chunks, axis
    return tuple(mapped)


def _find_sliced_axis(steps: tuple[tuple[int, ...], ...], base_axis: int) -> int:
    """Return the only axis of a view that moves along base_axis, if its step is 1, and otherwise -1."""
    column = [row[base_axis] for row in steps]
    return column.index(1) if [step for step in column if step] == [1] else -1


@cache_by_grid(maxsize=256)
def _map_reshaped_blocks(blocks: Grid, shape: tuple[int, ...]) -> Grid | None:
    """In each group of axes, only the first may be split, and only between whole rows of the result."""
    if 0 in shape:
        return None
    source, counts = get_grid_shape(blocks), get_chunk_counts(blocks)
    mapped: list[Chunks] = [((length, 1),) for length in shape]
    for source_axes, target_axes in pair_reshape_axes(source, shape):
        if all(counts[axis] == 1 for axis in source_axes):
            continue
        first, *rest = source_axes
        if not target_axes or any(counts[axis] > 1 for axis in rest):
            return None
        source_row, target_row = (
            prod(source[axis] for axis in rest),
            prod(shape[axis] for axis in target_axes[1:]),
        )
        if any(size * source_row % target_row for size, _ in blocks[first]):
            return None
        mapped[target_axes[0]] = tuple(
            (size * source_row // target_row, count) for size, count in blocks[first]
        )
    return tuple(mapped)


def find_first_shard(expressions: Sequence[Expression]) -> int | None:
    """Return the shard with the first element of the largest of expressions that reads a version."""
    if len(expressions) > 1:
        expressions = sorted(expressions, key=lambda expression: -prod(expression.shape))
    for expression in expressions:
        if (
            0 not in expression.shape
            and (shard := _find_shard(expression, (0,) * len(expression.shape))) is not None
        ):
            return shard
    return None


def _find_shard(expression: Expression, index: Sequence[int]) -> int | None:
    if type(expression) is Stored:
        block = 0
        for chunks, position in zip(expression.version.blocks, index, strict=True):
            bounds = get_bounds(chunks)
            block = block * (len(bounds) - 1) + bisect_right(bounds, position) - 1
        return expression.version.placement.get_shard(block)
    if type(expression) is Strided and not any(index):
        return _find_shard(expression.base, expression.offsets)
    parts = expression.get_child_regions(tuple([(position, position + 1) for position in index]))
    for child, region in sorted(parts, key=lambda part: -prod(part[0].shape)):
        if (shard := _find_shard(child, [start for start, _ in region])) is not None:
            return shard
    return None


def count_leaf_elements(expression: Expression) -> int:
    """Return how many stored or file elements expression reads. Of a function, the largest operand counts."""
    return (
        0 if 0 in expression.shape else _count_region_elements(expression, make_full_region(expression.shape))
    )


def _count_region_elements(expression: Expression, region: Region) -> int:
    if type(expression) in (Stored, Source, Blockwise, Scan, Graph):
        return prod(get_region_shape(region))
    counts = [_count_region_elements(*part) for part in expression.get_child_regions(region)]
    return max(counts) if type(expression) is Elementwise else sum(counts)


def is_piecewise(expression: Expression) -> bool:
    """Return whether to evaluate expression in pieces. Pieces of a reshape or a file repeat reads."""
    inner = expression.base if type(expression) is Strided else expression
    stack = list(inner.get_children())
    if not stack:
        return (
            type(expression) is Strided and type(inner) is Stored and _spans_blocks(expression, inner.version)
        )
    has_overlap = type(inner) in (Reshape, Blockwise, Scan)
    while stack and not has_overlap:
        node = stack.pop()
        has_overlap = type(node) in (Reshape, Source, Blockwise, Scan)
        stack.extend(node.get_children())
    return not has_overlap or 2 * count_leaf_elements(inner) <= prod(inner.shape)


def _spans_blocks(view: Strided, version: Version) -> bool:
    """Return whether view has sliding windows across so many blocks that their copy would be large."""
    for chunks, column in zip(version.blocks, zip(*view.steps, strict=True), strict=False):
        lengths = [length for length, step in zip(view.shape, column, strict=True) if step]
        if len(lengths) > 1 and (block_count := min(lengths) // max(1, get_max_chunk(chunks))):
            return (block_count + 1) * get_tile_elements(version.blocks) > MAX_JOINED_ELEMENTS
    return False


def is_sparse(expression: Expression) -> bool:
    """Return whether expression skips elements, so that its tasks read more than its size."""
    if type(expression) is Strided:
        return _has_long_step(expression.steps)
    if type(expression) is Gather:
        return True
    return type(expression) is Elementwise and any(map(is_sparse, expression.operands))


@lru_cache(maxsize=1024)
def _has_long_step(steps: tuple[tuple[int, ...], ...]) -> bool:
    return any(abs(step) > 1 for row in steps for step in row)
