"""Divides a block into strips, whose temporaries stay in the cache."""

from collections.abc import Collection, Iterator
from math import prod

from reorder.primitives.tiling import fit_tiles
from reorder.protocol.grid import get_cell_region, get_chunk_counts, get_region_slices


def iterate_strips(shape: tuple[int, ...], element_limit: int) -> Iterator[tuple[slice, ...]]:
    """Yield C-contiguous boxes of at most element_limit elements that cover shape."""
    if prod(shape) <= element_limit:
        yield (slice(None),) * len(shape)
        return
    grid = fit_tiles(shape, element_limit)
    for index in range(prod(get_chunk_counts(grid))):
        yield get_region_slices(get_cell_region(grid, index))


def iterate_series(
    shape: tuple[int, ...], axes: Collection[int], element_limit: int
) -> Iterator[tuple[slice, ...]]:
    """Yield boxes of about element_limit elements that cover shape and are whole along axes."""
    free_shape = tuple(1 if axis in axes else length for axis, length in enumerate(shape))
    # A box that is narrow along the last axis would make NumPy's inner loops short.
    min_width = 1 if len(shape) - 1 in axes else 64
    for strip in iterate_strips(
        free_shape, max(min_width, element_limit // prod(shape[axis] for axis in axes))
    ):
        yield tuple(slice(None) if axis in axes else part for axis, part in enumerate(strip))
