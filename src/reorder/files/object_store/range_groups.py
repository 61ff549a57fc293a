"""Chooses the requests that read byte ranges of objects."""

from collections.abc import Iterable

from reorder.primitives.block_store import RangeRead

MAX_GAP_BYTES = 512 << 10
"""A request costs the client and the service about as much processor time as this many bytes."""
MAX_REQUEST_BYTES = 8 << 20
"""One connection to S3 moves about 90 MB/s, so a longer range is read by concurrent requests."""


def group_ranges(ranges: Iterable[RangeRead]) -> list[list[RangeRead]]:
    """Return the ranges of each request, as buffers of bytes in the order of their offsets."""
    groups: list[list[RangeRead]] = []
    last_key, first, stop = None, 0, 0
    for key, offset, buffer in sorted(ranges, key=lambda item: item[:2]):
        for start in range(0, buffer.nbytes, MAX_REQUEST_BYTES):
            part = buffer.cast("B")[start : start + MAX_REQUEST_BYTES]
            is_near = key == last_key and 0 <= offset + start - stop <= MAX_GAP_BYTES
            last_key, stop = key, offset + start + len(part)
            if not is_near or stop - first > MAX_REQUEST_BYTES:
                first = offset + start
                groups.append([])
            groups[-1].append((key, offset + start, part))
    return groups
