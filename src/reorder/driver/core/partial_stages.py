"""Derives from a stage one that computes only some regions of its outputs, with the same values.

Each derived block lies within one original block, and runs on the shard of that block. It therefore finds
its inputs where the original did.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Callable, Iterable, Mapping, Sequence
from itertools import chain, pairwise, starmap
from math import prod
from operator import itemgetter
from typing import Any

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from reorder.primitives import expressions
from reorder.primitives.axes import make_identity_axes
from reorder.primitives.expressions import Expression, Stored, iterate_nodes
from reorder.primitives.planning import get_output_blocks, plan_tile_loop
from reorder.primitives.stage import Loop, Operand, Output, Stage
from reorder.protocol.grid import (
    Chunks,
    Grid,
    Region,
    encode_chunks,
    get_bounds,
    get_chunk_counts,
)
from reorder.protocol.version import Version

_DIVISIBLE_EXPRESSION_TYPES = frozenset(
    {
        expressions.Concatenate,
        expressions.Elementwise,
        expressions.Gather,
        expressions.Literal,
        expressions.Overlay,
        expressions.Reshape,
        expressions.Source,
        expressions.Stored,
        expressions.Strided,
        expressions.Take,
    }
)
"""They read no more of a version whose blocks are divided, and their values do not depend on the region."""


def find_blocks(grid: Grid, regions: Iterable[Region]) -> list[int]:
    """Return, in order, the cells of grid that have elements in any of regions."""
    bounds = [get_bounds(chunks) for chunks in grid]
    mask = np.zeros(get_chunk_counts(grid), bool)
    regions = set(regions)
    spans = np.fromiter(chain.from_iterable(chain.from_iterable(regions)), np.int64)
    spans = spans.reshape(len(regions), len(grid), 2)
    spans = spans[(spans[..., 0] < spans[..., 1]).all(axis=1)]
    for axis, axis_bounds in enumerate(map(np.asarray, bounds)):
        spans[:, axis, 0] = axis_bounds.searchsorted(spans[:, axis, 0], "right") - 1
        spans[:, axis, 1] = axis_bounds.searchsorted(spans[:, axis, 1])
    is_single = (spans[..., 1] - spans[..., 0] == 1).all(axis=1)
    if is_single.any():
        mask[tuple(spans[is_single, :, 0].T)] = True
    for box in spans[~is_single].tolist():
        mask[tuple(starmap(slice, box))] = True
    for axis, chunks in enumerate(grid):
        if any(size == 0 for size, _ in chunks):
            mask[(*[slice(None)] * axis, np.diff(np.asarray(bounds[axis])) == 0)] = False
    blocks: list[int] = np.flatnonzero(mask).tolist()
    return blocks


def _find_chunks(bounds: Any, start: int, stop: int) -> tuple[int, int]:
    return bisect_right(bounds, start) - 1, bisect_left(bounds, stop)


def has_divisible_operands(stage: Stage) -> bool:
    return all(
        type(node) in _DIVISIBLE_EXPRESSION_TYPES
        for operand in stage.operands
        for node in iterate_nodes(operand.expression)
    )


def select_blocks(stage: Stage, blocks: Iterable[int]) -> Stage:
    """Return stage with a loop that runs only blocks."""
    placement = stage.loop.placement
    shards = {block: placement.get_shard(block) for block in blocks}
    return replace(stage, loop=replace(stage.loop, placement=placement.assign_blocks(shards)))


def make_fill_stage(expression: Expression, target: Version) -> Stage:
    """Return the stage that evaluates expression into the blocks of target."""
    axes = make_identity_axes(len(target.blocks))
    loop = replace(plan_tile_loop(target.blocks, 1), placement=target.placement)
    return Stage(loop, (Operand(expression, axes),), (Output(target, axes),))


def make_copy_stage(source: Version, target: Version, blocks: Iterable[int]) -> Stage:
    """Return the stage that copies blocks between two versions with equal blocks."""
    return select_blocks(make_fill_stage(Stored(source), target), blocks)


def divide_stage(stage: Stage, regions: list[Region], part_count: int) -> Stage | None:
    """Return a stage with smaller blocks that covers regions of the only output, under a new Version.

    The blocks of a per-tile function are also divided into part_count parts, which run in parallel. Return
    None if the values may depend on the blocks, as those of a built-in kernel do.
    """
    if len(stage.outputs) != 1 or stage.base is not None or stage.loop.origin or stage.is_upload:
        return None
    (output,) = stage.outputs
    hull = tuple([(min(spans)[0], max(map(itemgetter(1), spans))) for spans in _transpose_regions(regions)])
    version, identity = output.version, make_identity_axes(len(hull))
    if stage.per_tile and stage.digested is None:
        loop = _divide_tile_loop(stage.loop, output, hull, part_count)
    elif stage.kernel is None and all(item.axes == output.axes == identity for item in stage.operands):
        loop = plan_tile_loop(tuple(map(_divide_chunks, version.blocks, hull)), 1)
    else:
        return None
    grid = get_output_blocks(loop, output.axes, version.shape)
    blocks = find_blocks(grid, regions)
    shards = map(version.placement.get_shard, _find_enclosing_blocks(grid, blocks, version.blocks))
    placement = replace(version.placement, block_count=prod(get_chunk_counts(grid)))
    placement = placement.assign_blocks(dict(zip(blocks, shards, strict=True)))
    output = Output(Version(version.serial, version.dtype_code, grid, placement), output.axes)
    return replace(stage, loop=replace(loop, placement=placement), outputs=(output,))


def _transpose_regions(regions: list[Region]) -> list[list[tuple[int, int]]]:
    return [list(map(itemgetter(axis), regions)) for axis in range(len(regions[0]))]


def _divide_chunks(chunks: Chunks, positions: Iterable[int]) -> Chunks:
    return encode_chunks(stop - start for start, stop in pairwise(sorted({*get_bounds(chunks), *positions})))


def _divide_tile_loop(loop: Loop, output: Output, hull: Region, part_count: int) -> Loop:
    blocks = list(loop.blocks)
    for axis_map, span in zip(output.axes, hull, strict=True):
        if axis_map is not None:
            axis = axis_map.loop_axis
            positions = [*_find_chunks(get_bounds(axis_map.chunks or loop.tiles[axis]), *span)]
            count = min(part_count, max(size for size, _ in blocks[axis]))
            for start, stop in pairwise(get_bounds(blocks[axis])) if count > 1 else ():
                positions += [start + (stop - start) * index // count for index in range(1, count)]
            blocks[axis], part_count = _divide_chunks(blocks[axis], positions), part_count // count
    return replace(loop, blocks=tuple(blocks))


def _find_enclosing_blocks(grid: Grid, blocks: list[int], outer_grid: Grid) -> list[int]:
    """Return, for each of the nonempty blocks of grid, the block of outer_grid that contains it."""
    if not grid:
        return blocks
    outer_indices = [
        np.searchsorted(np.asarray(get_bounds(outer)), np.asarray(get_bounds(chunks))[indices], "right") - 1
        for chunks, outer, indices in zip(
            grid, outer_grid, np.unravel_index(blocks, get_chunk_counts(grid)), strict=True
        )
    ]
    outer_blocks: list[int] = np.ravel_multi_index(outer_indices, get_chunk_counts(outer_grid)).tolist()
    return outer_blocks


def _get_cell_ranges(grid: Grid, blocks: Sequence[int]) -> list[tuple[NDArray[Any], NDArray[Any]]]:
    """Return the starts and the stops of the cells with the indices blocks, for each axis."""
    ranges, indices = [], np.asarray(blocks, np.int64)
    for chunks in reversed(grid):
        bounds = np.asarray(get_bounds(chunks))
        indices, positions = np.divmod(indices, len(bounds) - 1)
        ranges.append((bounds[positions], bounds[positions + 1]))
    return ranges[::-1]


def _sum_cell_sizes(grid: Grid, blocks: Sequence[int]) -> int:
    lengths = [stops - starts for starts, stops in _get_cell_ranges(grid, blocks)]
    return int(prod(lengths, start=np.ones(len(blocks), np.int64)).sum())


def find_first_tiles(loop: Loop, blocks: Sequence[int]) -> list[int]:
    """Return Loop.get_first_tile of each of blocks."""
    tiles, counts = np.zeros(len(blocks), np.int64), get_chunk_counts(loop.tiles)
    for axis, (starts, _) in enumerate(_get_cell_ranges(loop.blocks, blocks)):
        tiles = tiles * counts[axis] + starts + (loop.origin[axis] if loop.origin else 0)
    first_tiles: list[int] = tiles.tolist()
    return first_tiles


def count_tiles(original: Stage, derived: Stage) -> int:
    """Return how many tiles of original the blocks of derived amount to."""
    loop, blocks = derived.loop, derived.loop.placement.get_all_blocks()
    if loop.tiles is original.loop.tiles:
        return _sum_cell_sizes(loop.blocks, blocks)
    version = derived.outputs[0].version
    nbytes = _sum_cell_sizes(version.blocks, blocks) * version.dtype.itemsize
    return -(-original.loop.tile_count * nbytes // version.nbytes)


def replace_versions(node: Expression, get_replacement: Callable[[Version], Expression | None]) -> Expression:
    if type(node) is Stored:
        return get_replacement(node.version) or node
    old = node.get_children()
    new = tuple([replace_versions(child, get_replacement) for child in old])
    return node if new == old else node.replace_children(new)


def substitute_versions(stage: Stage, replacements: Mapping[Version, Version]) -> Stage:
    """Return stage with each input and output that is a key of replacements replaced."""

    def substitute(expression: Expression) -> Expression:
        return replace_versions(expression, lambda version: Stored(replacements.get(version, version)))

    return replace(
        stage,
        operands=tuple([replace(item, expression=substitute(item.expression)) for item in stage.operands]),
        outputs=tuple(
            [replace(item, version=replacements.get(item.version, item.version)) for item in stage.outputs]
        ),
    )
