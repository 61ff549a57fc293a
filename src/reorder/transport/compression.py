"""Compression of bulk data between hosts, for as long as the network is slower than the sender.

journal/transport.md compares the codecs. numcodecs is imported on first use, which saves a client 0.1 s.
"""

from reorder.transport.framing import MAX_FRAME_BYTES, ProtocolError

MIN_SEGMENT_BYTES = 4 << 10
MAX_RATIO = 0.9
SKIPPED_SEGMENT_COUNT = 15
"""After a segment that did not shrink to MAX_RATIO, this many are sent as they are."""
ALLOWANCE_BYTES = 64 << 20
"""Compression stops once this much has been sent without waiting for the network, until the next wait."""

_ITEM_BYTES = 8
"""The stride of the byte shuffle. It also suits items of 2 and 4 bytes, at any offset."""


class Compressor:
    """One per endpoint, because its links share the host's network interface and the loop's core."""

    def __init__(self) -> None:
        self._allowance_bytes = ALLOWANCE_BYTES
        self._skip_count = 0

    def record_stall(self) -> None:
        """A link has bulk data that it may not send yet."""
        self._allowance_bytes = ALLOWANCE_BYTES

    def compress_segment(self, segment: memoryview) -> bytes | None:
        """Return None if segment should be sent as it is."""
        if self._allowance_bytes <= 0 or len(segment) < MIN_SEGMENT_BYTES:
            return None
        self._allowance_bytes -= len(segment)
        if self._skip_count:
            self._skip_count -= 1
            return None
        from numcodecs import blosc

        data: bytes = blosc.compress(segment, b"lz4", 5, blosc.SHUFFLE, typesize=_ITEM_BYTES)
        if len(data) > MAX_RATIO * len(segment):
            self._skip_count = SKIPPED_SEGMENT_COUNT
        return data if len(data) < len(segment) else None


def decompress_segment(data: memoryview) -> bytes:
    from numcodecs import blosc

    # The Blosc header has the original size at offset 4 and the compressed size at 12. Blosc trusts both.
    original_bytes, compressed_bytes = (
        int.from_bytes(data[start : start + 4], "little") for start in (4, 12)
    )
    if len(data) < 16 or compressed_bytes != len(data) or original_bytes > MAX_FRAME_BYTES:
        raise ProtocolError(f"a compressed segment of {len(data)} bytes has an invalid header")
    try:
        return bytes(blosc.decompress(data))
    except RuntimeError as error:
        raise ProtocolError(f"a compressed segment is corrupt: {error}") from None
