"""Compression of records, while their connection is slower than the codec.

journal/decisions/transport.md compares the codecs.
numcodecs is imported on first use, which saves a client 0.1 s.
"""

import struct

from reorder.bulk.records import RecordError

CODEC_BYTES_PER_SECOND = 500e6
"""One core's output of compressed bytes, roughly. On a faster connection, compression loses time."""
RATE_DECAY = 0.9
"""Per record. A busy receiver lowers single samples of the rate, so the estimate is a decaying maximum."""
MAX_RATIO = 0.9
SKIPPED_RECORD_COUNT = 3
"""After a record that did not shrink to MAX_RATIO, this many are sent as they are."""
MAX_SHUFFLE_BYTES = 16

_BLOSC_SIZES = struct.Struct("<4xI4xI")
"""The original and the compressed size in a Blosc header. Blosc trusts both."""


class RecordCompressor:
    """One per connection."""

    def __init__(self) -> None:
        self._peak_rate = 0.0
        self._skip_count = 0

    def compress_record(self, data: memoryview, itemsize: int, delivery_rate: float) -> bytes | None:
        """Return None if data should be sent as it is. delivery_rate is the connection's, in bytes/s."""
        self._peak_rate = max(delivery_rate, RATE_DECAY * self._peak_rate)
        if self._peak_rate > CODEC_BYTES_PER_SECOND:
            return None
        if self._skip_count:
            self._skip_count -= 1
            return None
        from numcodecs import blosc

        typesize = itemsize if itemsize <= MAX_SHUFFLE_BYTES else 4
        compressed: bytes = blosc.compress(data, b"lz4", 5, blosc.SHUFFLE, typesize=typesize)
        if len(compressed) > MAX_RATIO * len(data):
            self._skip_count = SKIPPED_RECORD_COUNT
        return compressed if len(compressed) < len(data) else None


def decompress_record(data: memoryview, target: memoryview) -> int:
    """Write the original bytes to the start of target, and return their count."""
    from numcodecs import blosc

    original_bytes, compressed_bytes = _BLOSC_SIZES.unpack(bytes(data[:16]).ljust(16, b"\0"))
    if compressed_bytes != len(data) or not 0 < original_bytes <= len(target):
        raise RecordError(f"a compressed record of {len(data)} bytes has an invalid header")
    try:
        blosc.decompress(data, target[:original_bytes])
    except RuntimeError as error:
        raise RecordError(f"a compressed record is corrupt: {error}") from None
    return int(original_bytes)
