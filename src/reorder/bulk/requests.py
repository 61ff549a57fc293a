"""What a reader asks of an owner, and the sizes into which both divide a region."""

from collections.abc import Iterator
from math import prod

from msgspec import Struct

from reorder.protocol.bulk import LeasedRegion
from reorder.protocol.grid import Region, get_region_shape, replace_range

MAX_CHUNK_REGIONS = 16
MAX_REQUEST_BYTES = 1 << 17
MIN_RECORD_BYTES = 32 << 10
MAX_RECORD_BYTES = 512 << 10
RECORD_BUDGET_BYTES = 4 << 20
"""The active connections of one direction of a process divide this. Each holds one record."""


class ChunkRequest(Struct, frozen=True, array_like=True, gc=False):
    """The answer is the data records of each source in turn, and then END or UNAVAILABLE."""

    sources: list[LeasedRegion]
    max_record_bytes: int


class RecordBudget:
    """Bounds the memory of a process however many peers it has."""

    def __init__(self) -> None:
        self.active_connections: set[object] = set()

    def get_record_bytes(self) -> int:
        share = RECORD_BUDGET_BYTES // max(1, len(self.active_connections))
        return max(MIN_RECORD_BYTES, min(MAX_RECORD_BYTES, share))


def divide_region(region: Region, itemsize: int, max_bytes: int, axis: int = 0) -> Iterator[Region]:
    """Yield consecutive runs of a non-empty region in C order, each of at most max_bytes or of one item."""
    shape = get_region_shape(region)
    if axis == len(region) or prod(shape) * itemsize <= max_bytes:
        yield region
        return
    start, stop = region[axis]
    max_rows = max(1, max_bytes // (prod(shape[axis + 1 :]) * itemsize))
    row_count = -(-shape[axis] // -(-shape[axis] // max_rows))  # Equal runs, without a short last one.
    for first in range(start, stop, row_count):
        rows = replace_range(region, axis, first, min(first + row_count, stop))
        yield from divide_region(rows, itemsize, max_bytes, axis + 1)
