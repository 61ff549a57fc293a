"""Divides the download of an expression, so that it transfers little more than its values at a time."""

from collections.abc import Iterator
from math import prod
from typing import NamedTuple

from reorder.driver.core.reads import count_transferred_bytes
from reorder.primitives.expressions import Expression, Reads, collect_reads
from reorder.protocol.grid import Region, get_region_shape, make_full_region, replace_range

MAX_BATCH_BYTES = 128 << 20
"""Of one download. It bounds the temporary memory of the client, and the blocks that it pins on the nodes."""
PIECE_COST_BYTES = 256 << 10
"""One more piece takes about as long as the transfer of this many bytes."""


class Piece(NamedTuple):
    region: Region
    reads: Reads
    transferred_bytes: int


def plan_batches(expression: Expression) -> Iterator[list[Piece]]:
    """Yield pieces that cover expression. A batch exceeds MAX_BATCH_BYTES only if it is a single piece."""
    batch, batch_bytes = list[Piece](), 0
    for piece in _split_piece(expression, _make_piece(expression, make_full_region(expression.shape))):
        if batch and batch_bytes + piece.transferred_bytes > MAX_BATCH_BYTES:
            yield batch
            batch, batch_bytes = [], 0
        batch.append(piece)
        batch_bytes += max(piece.transferred_bytes, PIECE_COST_BYTES)
    yield batch


def is_oversized(batch: list[Piece]) -> bool:
    return any(piece.transferred_bytes > MAX_BATCH_BYTES for piece in batch)


def _make_piece(expression: Expression, region: Region) -> Piece:
    reads: Reads = []
    collect_reads(expression, region, reads)
    return Piece(region, reads, count_transferred_bytes(reads))


def _split_piece(expression: Expression, piece: Piece) -> Iterator[Piece]:
    parts = _split_gaps(expression, piece) or _split_halves(expression, piece)
    for part in parts:
        yield from _split_piece(expression, part)
    if not parts:
        yield piece


def _list_long_axes(region: Region) -> list[tuple[int, int, int]]:
    return [(axis, start, stop) for axis, (start, stop) in enumerate(region) if stop - start > 1]


def _split_gaps(expression: Expression, piece: Piece) -> list[Piece]:
    """Return one piece per index of an axis, if that halves the cost. A piece travels with its gaps."""
    if piece.transferred_bytes <= 2 * prod(get_region_shape(piece.region)) * expression.dtype.itemsize:
        return []
    for axis, start, stop in _list_long_axes(piece.region):
        first = _make_piece(expression, replace_range(piece.region, axis, start, start + 1))
        if 2 * (stop - start) * (first.transferred_bytes + PIECE_COST_BYTES) < piece.transferred_bytes:
            regions = [replace_range(piece.region, axis, index, index + 1) for index in range(start, stop)]
            return [_make_piece(expression, region) for region in regions]
    return []


def _split_halves(expression: Expression, piece: Piece) -> list[Piece]:
    """Return the halves of a large piece, unless they would transfer the same bytes twice."""
    for axis, start, stop in (
        _list_long_axes(piece.region) if piece.transferred_bytes > MAX_BATCH_BYTES else ()
    ):
        spans = (start, (start + stop) // 2), ((start + stop) // 2, stop)
        halves = [_make_piece(expression, replace_range(piece.region, axis, *span)) for span in spans]
        if sum(half.transferred_bytes for half in halves) <= 1.25 * piece.transferred_bytes:
            return halves
    return []
