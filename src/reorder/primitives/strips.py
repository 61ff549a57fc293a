"""Divides a block into strips, which bounds the temporaries of a kernel whatever the tiles are."""

from collections.abc import Collection, Iterator
from itertools import product
from math import prod

CACHE_STRIP_ELEMENTS = 1 << 16
"""For a kernel that makes many passes. Temporaries of this size stay in the L2 cache."""

REDUCTION_STRIP_ELEMENTS = 1 << 18
"""For a reducer, which makes few passes and has a state to merge for each strip."""

CALL_STRIP_ELEMENTS = 1 << 19
"""For a NumPy function whose calls are costly. It limits the memory, and ignores the cache."""

MAX_TEMPORARY_ELEMENTS = 1 << 22
"""A kernel does not copy a larger block whole, even if that would save calls."""

MIN_SERIES_COUNT = 64
"""A strip of fewer series would make NumPy's inner loops short."""


def iterate_strips(shape: tuple[int, ...], max_elements: int) -> Iterator[tuple[slice, ...]]:
    """Yield, in C order, C-contiguous boxes of at most max_elements elements that cover shape."""
    axis, row_size = len(shape), 1
    while axis and row_size * shape[axis - 1] <= max(1, max_elements):
        axis -= 1
        row_size *= shape[axis]
    whole = (slice(None),) * (len(shape) - axis)
    if not axis:
        yield whole
        return
    step, length = max(1, max_elements // row_size), shape[axis - 1]
    for *prefix, start in product(*map(range, shape[: axis - 1]), range(0, length, step)):
        yield (
            *[slice(index, index + 1) for index in prefix],
            slice(start, min(start + step, length)),
            *whole,
        )


def iterate_series(
    shape: tuple[int, ...], axes: Collection[int], max_elements: int
) -> Iterator[tuple[slice, ...]]:
    """Yield boxes of about max_elements elements that cover shape and are whole along axes."""
    free_shape = tuple(1 if axis in axes else length for axis, length in enumerate(shape))
    min_count = 1 if len(shape) - 1 in axes else MIN_SERIES_COUNT
    for strip in iterate_strips(
        free_shape, max(min_count, max_elements // prod(shape[axis] for axis in axes))
    ):
        yield tuple(slice(None) if axis in axes else part for axis, part in enumerate(strip))
