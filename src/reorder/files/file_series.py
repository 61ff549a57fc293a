"""Describes the concatenation of many local files as one source, which a launch names by its digest.

Stored array descriptions name FileSeries and its attributes. See journal/decisions/file-series.md.
"""

import re
import zlib
from bisect import bisect_left, bisect_right
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import lru_cache
from itertools import chain, groupby
from typing import Any, NamedTuple, cast

import numpy as np
from msgspec import msgpack
from msgspec.structs import replace
from numpy.typing import NDArray

from reorder.files.decoding import DecodedSource
from reorder.files.posix.fingerprints import FileFingerprint
from reorder.primitives.expressions import (
    Concatenate,
    Expression,
    Reader,
    Reshape,
    Source,
    Strided,
    Take,
    collect_source_reads,
    evaluate_into,
    get_read_grid,
    migrate_expressions,
    replace_sources,
)
from reorder.primitives.payload import Payload, pack_importable
from reorder.primitives.stage import encode_inline, make_decoder
from reorder.primitives.tiling import merge_runs
from reorder.protocol.grid import Grid, Region, encode_chunks, get_grid_shape, replace_range

PAGE_ROW_COUNT = 64
"""A task decompresses this many rows to read one."""
MIN_SERIES_LENGTH = 8
"""Fewer neighbors stay separate operands."""

_PRIVATE_CLASS_PATTERN = re.compile(rb"xarray\.(backends|coding|core)\.")
_NO_READER = cast(Reader, None)
_decode_row: Callable[[bytes], Expression] = make_decoder(Expression)


class Row(NamedTuple):
    data: bytes
    """An encoded expression that selects from one file."""
    chunks: Grid


@dataclass(frozen=True)
class FileSeries:
    """The rows of a table, joined along axis. Each has its own fingerprint and decoders."""

    axis: int
    dtype: np.dtype[Any]
    bounds: NDArray[np.int64]
    """Of the rows along axis."""
    pages: tuple[bytes, ...]
    page_row_count: int

    def decode_row(self, index: int) -> Expression:
        page, position = divmod(index, self.page_row_count)
        return _decode_row(migrate_expressions(_decode_page(self.pages[page])[position]))

    def _iterate_parts(self, region: Region) -> Iterator[tuple[Expression, Region, slice]]:
        """Yield each row that region intersects, its part of region, and the range of that along axis."""
        start, stop = region[self.axis]
        for index in range(bisect_right(self.bounds, start) - 1, bisect_left(self.bounds, stop)):
            low, high = self.bounds[index : index + 2].tolist()
            first, last = max(start, low), min(stop, high)
            part = replace_range(region, self.axis, first - low, last - low)
            yield self.decode_row(index), part, slice(first - start, last - start)

    def __getitem__(self, slices: tuple[slice, ...]) -> NDArray[Any]:
        out = np.empty([item.stop - item.start for item in slices], self.dtype)
        self.read_into(tuple((item.start, item.stop) for item in slices), out)
        return out

    def read_into(self, region: Region, out: NDArray[Any]) -> None:
        for row, part, span in self._iterate_parts(region):
            evaluate_into(row, part, _NO_READER, out[(*[slice(None)] * self.axis, span)])

    def identify_region(self, region: Region) -> object:
        """See input_keys.IdentifiableSource."""
        identities = []
        for row, part, _ in self._iterate_parts(region):
            ((leaf, leaf_region),) = collect_source_reads(row, part)
            identify = getattr(leaf.source.load(), "identify_region", None)
            if identify is None or (identity := identify(leaf_region)) is None:
                return None
            selection = replace_sources(row, lambda item: replace(item, source=Payload(b"")))
            identities.append((identity, encode_inline(selection), part))
        return identities


@lru_cache(maxsize=16)
def _decode_page(page: bytes) -> list[bytes]:
    return msgpack.decode(zlib.decompress(page), type=list[bytes])


def _get_leaf(expression: Expression) -> Expression:
    while isinstance(expression, Strided | Reshape | Take):
        expression = expression.base
    return expression


def make_row(expression: Expression) -> Row | None:
    """Return None unless expression selects from one local file, whose description needs no migration."""
    leaf = _get_leaf(expression)
    if type(leaf) is not Source or type(leaf.source) is not Payload or 0 in expression.shape:
        return None
    if not leaf.is_verified or _PRIVATE_CLASS_PATTERN.search(leaf.source.data):
        return None
    source = leaf.source.load()
    source = source.source if type(source) is DecodedSource else source
    if type(getattr(source, "fingerprint", None)) is not FileFingerprint:
        return None
    return Row(encode_inline(expression), get_read_grid(expression))


def omit_axis(grid: Grid, axis: int) -> Grid:
    return grid[:axis] + grid[axis + 1 :]


def join_grids(grids: Sequence[Grid], axis: int) -> Grid:
    """grids are equal on the other axes."""
    chunks = merge_runs(chain.from_iterable([grid[axis] for grid in grids]))
    return (*grids[0][:axis], chunks, *grids[0][axis + 1 :])


def make_series(rows: Sequence[Row], axis: int) -> Source:
    """rows have the same dtype, and the same chunks on the other axes."""
    pages = [
        zlib.compress(msgpack.encode([row.data for row in rows[start : start + PAGE_ROW_COUNT]]), 3)
        for start in range(0, len(rows), PAGE_ROW_COUNT)
    ]
    bounds = np.cumsum([0, *[sum([size * count for size, count in row.chunks[axis]]) for row in rows]])
    leaf, chunks = cast(Source, _get_leaf(_decode_row(rows[0].data))), [row.chunks for row in rows]
    grid = join_grids(chunks, axis)
    series = FileSeries(axis, leaf.dtype, bounds, tuple(pages), PAGE_ROW_COUNT)
    return Source(get_grid_shape(grid), leaf.dtype_code, pack_importable(series), grid, True)


def _join_parts(
    parts: Sequence[tuple[Expression, Row | None]], shape: tuple[int, ...], dtype_code: str, axis: int
) -> Concatenate:
    def get_layout(part: tuple[Expression, Row | None]) -> object:
        return part[1] and (part[0].dtype, omit_axis(part[1].chunks, axis))

    operands: list[Expression] = []
    for layout, group in groupby(parts, get_layout):
        expressions, rows = zip(*group, strict=True)
        operands += [make_series(rows, axis)] if layout and len(rows) >= MIN_SERIES_LENGTH else expressions
    lengths = encode_chunks([operand.shape[axis] for operand in operands])
    return Concatenate(shape, dtype_code, tuple(operands), axis, lengths)


def gather_series(expression: Expression) -> Expression:
    """Replace neighboring files in each concatenation by a series. Unchanged subtrees are shared."""
    old = expression.get_children()
    if (new := tuple(map(gather_series, old))) != old:
        expression = expression.replace_children(new)
    if type(expression) is not Concatenate or len(new) < MIN_SERIES_LENGTH:
        return expression
    parts = [(operand, make_row(operand)) for operand in new]
    return _join_parts(parts, expression.shape, expression.dtype_code, expression.axis)


def isolate_files(leaf: Source, series: FileSeries, is_selected: Callable[[Source], bool]) -> Expression:
    """Return an expression for leaf, which reads series, in which the selected files are separate sources."""
    rows = list(map(series.decode_row, range(len(series.bounds) - 1)))
    selected = [is_selected(cast(Source, _get_leaf(row))) for row in rows]
    if not any(selected):
        return leaf
    parts = [
        (row, None if is_separate else Row(encode_inline(row), get_read_grid(row)))
        for row, is_separate in zip(rows, selected, strict=True)
    ]
    return _join_parts(parts, leaf.shape, leaf.dtype_code, series.axis)
