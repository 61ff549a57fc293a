"""Plans the temporaries that hold file data in blocks of whole chunks, and slabs that fit in them."""

from bisect import bisect_right
from collections.abc import Iterator
from math import prod

import numpy as np

from reorder.primitives.expressions import Expression, Strided, get_read_grid
from reorder.primitives.planning import ClusterShape, plan_loop
from reorder.primitives.remote import reads_remote_source
from reorder.primitives.stage import Loop, Operand, make_identity_axes
from reorder.primitives.tiling import count_tiles, get_tile_elements
from reorder.protocol.grid import (
    Grid,
    Region,
    encode_chunks,
    get_bounds,
    get_chunk_counts,
    get_grid_shape,
    get_region_shape,
    group_chunks,
    make_regular_chunks,
)

MIN_FRAGMENT_BYTES = 64 << 10
"""Below this size, the cost per fragment of a shuffle exceeds that of its bytes."""

READ_WAVE_COUNT = 4

MAX_READ_TILES = 4096
"""File chunks are merged into this many tiles, unless the array has more."""


def choose_read_tiles(expression: Expression, tiles: Grid) -> Grid:
    """Return tiles that consist of whole file chunks."""
    grid = list(get_read_grid(expression))
    for axis in reversed(range(len(grid))):
        factor = -(-count_tiles(tuple(grid)) // max(MAX_READ_TILES, count_tiles(tiles)))
        grid[axis] = group_chunks(grid[axis], make_regular_chunks(count_tiles((grid[axis],)), factor))
    return tuple(grid)


def plan_buffer_loop(cluster: ClusterShape, expression: Expression, tiles: Grid, seed: int) -> Loop:
    """Return the loop that stores the file-backed expression for a consumer with tiles.

    A block travels as soon as it exists, so reading in several waves overlaps the two. Each wave over a
    remote source would wait for a round trip, whereas the requests of one block are concurrent.
    """
    size = prod(expression.shape)
    receiver_count = max(cluster.executor_count, size // cluster.max_block_elements)
    block_elements = max(
        size // (READ_WAVE_COUNT * cluster.executor_count) + 1,
        READ_WAVE_COUNT * MIN_FRAGMENT_BYTES * receiver_count // max(1, expression.dtype.itemsize),
    )
    if not reads_remote_source(expression):
        cluster = cluster._replace(max_block_elements=min(cluster.max_block_elements, block_elements))
    operands = [Operand(expression, make_identity_axes(len(expression.shape)))]
    tiles = choose_read_tiles(expression, tiles)
    groups = _merge_short_edges(tiles, cluster)
    loop = plan_loop(tuple(map(group_chunks, tiles, groups)), operands, False, cluster, seed)
    # Only the blocks are merged: a fault names a tile, which must not include an intact neighboring chunk.
    return Loop(tiles, tuple(map(group_chunks, groups, loop.blocks)), loop.placement)


def _merge_short_edges(tiles: Grid, cluster: ClusterShape) -> Grid:
    """Join a short first or last tile to its neighbor, along axes whose tiles each take whole nodes.

    Blocks are placed by count in C order, so those nodes would stay almost empty and the others overfill.
    Return the groups, in tiles.
    """
    groups = [make_regular_chunks(count, 1) for count in get_chunk_counts(tiles)]
    max_elements = max(cluster.max_block_elements, 3 * get_tile_elements(tiles) // 2)
    for axis in range(len(tiles)):
        if count_tiles(tiles[: axis + 1]) > cluster.node_count:
            break
        for edge, neighbor in ((0, 1), (-1, -2)):
            lengths = np.diff(get_bounds(tiles[axis])).tolist()
            if len(lengths) > 1 and 2 * lengths[edge] <= lengths[neighbor]:
                counts = [1] * (len(lengths) - 1)
                counts[edge] = 2
                grouping = encode_chunks(counts)
                merged = (*tiles[:axis], group_chunks(tiles[axis], grouping), *tiles[axis + 1 :])
                if get_tile_elements(merged) <= max_elements:
                    tiles, groups[axis] = merged, group_chunks(groups[axis], grouping)
    return tuple(groups)


def make_region_view(expression: Expression, region: Region) -> Expression:
    if (shape := get_region_shape(region)) == expression.shape:
        return expression
    steps = tuple(map(tuple, np.eye(len(region), dtype=int).tolist()))
    return Strided(expression, shape, tuple([start for start, _ in region]), steps)


def iterate_slabs(tiles: Grid, max_elements: int) -> Iterator[Region]:
    """Yield boxes of tile indices in C order. Each has at most max_elements, or is a single tile."""
    if not tiles:
        yield ()
        return
    bounds, row_size = get_bounds(tiles[0]), prod(get_grid_shape(tiles[1:]))
    rest = tuple([(0, count) for count in get_chunk_counts(tiles[1:])])
    start = 0
    while start < len(bounds) - 1:
        stop = bisect_right(bounds, bounds[start] + max_elements // max(1, row_size)) - 1
        if stop > start:
            yield ((start, stop), *rest)
        else:
            stop = start + 1
            for box in iterate_slabs(tiles[1:], max_elements // (bounds[stop] - bounds[start])):
                yield ((start, stop), *box)
        start = stop
