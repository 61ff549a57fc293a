"""Chooses a tile grid from the user's chunks= argument."""

import operator
import sys
from collections.abc import Mapping
from math import prod
from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_index

from reorder.primitives.tiling import (
    fill_auto_axes,
    make_single_tile,
    merge_runs,
)
from reorder.protocol.grid import Chunks, Grid, encode_chunks, make_regular_chunks
from reorder.protocol.sizes import parse_byte_count

AUTO_TILE_BYTES = 16 << 20
"""Upper bound on the size of a tile chosen by chunks="auto"."""


def check_shape_size(shape: tuple[int, ...]) -> None:
    """Raise ValueError, as NumPy does, unless every index into shape fits in a signed 64-bit integer."""
    if prod(filter(None, shape)) > sys.maxsize:
        raise ValueError(
            f"array is too big: the lengths of shape={shape} multiply to more than {sys.maxsize}"
        )


def normalize_chunks(
    chunks: Any,
    shape: tuple[int, ...],
    dtype: np.dtype[Any],
    previous: Grid | None = None,
    limit: int | str | None = None,
) -> Grid:
    """Return the grid for a chunks= argument.

    chunks is one entry for all axes, a sequence with one entry per axis, or a dict keyed by axis. An entry is
    a size, -1 (the whole axis), a sequence of sizes, "auto", or None (as in previous, else the whole axis).
    "auto" chooses tiles of at most limit bytes, which are multiples of previous where those are smaller.
    A size such as "64MiB" is "auto" with that limit.
    """
    check_shape_size(shape)
    if chunks is None:
        chunks = "auto" if previous is None else None
    if isinstance(chunks, Mapping):
        by_axis = {normalize_axis_index(axis, len(shape)): entry for axis, entry in chunks.items()}
        entries = [by_axis.get(axis) for axis in range(len(shape))]
    elif isinstance(chunks, str) or not np.iterable(chunks):
        entries = [chunks] * len(shape)
    else:
        entries = list(chunks)
        if len(shape) == 1 and len(entries) > 1 and not any(map(np.iterable, entries)):
            entries = [entries]
        if not shape or (not entries and not any(shape)):
            entries = [-1] * len(shape)
        if len(entries) != len(shape):
            raise ValueError(f"chunks={chunks} has {len(entries)} entries, but shape={shape}")
    defaults = previous or make_single_tile(shape)
    grid = [_normalize_entry(*arguments) for arguments in zip(entries, shape, defaults, strict=True)]
    limits = {
        parse_byte_count(entry, "chunks") for entry in entries if isinstance(entry, str) and entry != "auto"
    }
    if len(limits) > 1:
        raise ValueError(f"chunks={chunks} names different sizes in bytes")
    limit = limits.pop() if limits else parse_byte_count(limit, "limit") if isinstance(limit, str) else limit
    element_limit = (limit or AUTO_TILE_BYTES) // max(1, dtype.itemsize)
    return fill_auto_axes(grid, shape, previous, element_limit)


def _convert_size(size: Any) -> int:
    """Accept a float with an integral value, as Dask does."""
    return int(size) if isinstance(size, float | np.floating) and size.is_integer() else operator.index(size)


def _normalize_entry(entry: Any, length: int, default: Chunks) -> Chunks | None:
    if entry is None:
        return default
    if isinstance(entry, str):
        return None
    if np.iterable(entry):
        sizes = list(map(_convert_size, entry))
        if sum(sizes) != length or min(sizes, default=0) < 0:
            raise ValueError(f"chunk sizes {tuple(sizes)} do not partition an axis of length={length}")
        return merge_runs(encode_chunks(sizes))
    size = _convert_size(entry)
    if size < -1 or (size == 0 and length):
        raise ValueError(f"a chunk size must be positive or -1, not {size}")
    return make_regular_chunks(length, length if size == -1 else size)
