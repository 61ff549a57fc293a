"""Chooses the requests that read byte ranges of objects."""

from collections.abc import Sequence

from reorder.primitives.block_store import RangeRead

MAX_GAP_BYTES = 512 << 10
"""A request costs the client and the service about as much processor time as this many bytes."""
MAX_REQUEST_BYTES = 8 << 20
"""One connection to S3 moves about 90 MB/s, so a longer range is read by concurrent requests."""
MIN_REQUEST_COUNT, MIN_SPLIT_BYTES = 4, 2 << 20
"""A small read is split further, down to requests whose bytes take as long as their latency of 20 ms."""


def group_ranges(ranges: Sequence[RangeRead]) -> list[list[RangeRead]]:
    """Return the ranges of each request, as buffers of bytes in the order of their offsets."""
    groups: list[list[RangeRead]] = []
    last_key, first, stop = None, 0, 0
    share_bytes = -(-sum([buffer.nbytes for _, _, buffer in ranges]) // MIN_REQUEST_COUNT)
    max_bytes = min(MAX_REQUEST_BYTES, max(MIN_SPLIT_BYTES, share_bytes))
    for key, offset, buffer in sorted(ranges, key=lambda item: item[:2]):
        for start in range(0, buffer.nbytes, max_bytes):
            part = buffer.cast("B")[start : start + max_bytes]
            is_near = key == last_key and 0 <= offset + start - stop <= MAX_GAP_BYTES
            last_key, stop = key, offset + start + len(part)
            if not is_near or stop - first > max_bytes:
                first = offset + start
                groups.append([])
            groups[-1].append((key, offset + start, part))
    return groups
