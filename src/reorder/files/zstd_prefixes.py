"""Decodes the start of a Zstandard frame (RFC 8878), whose blocks depend only on those before them.

numcodecs decodes only whole frames, so the leading blocks are given a frame header of their own.
"""

import struct
from math import ceil
from typing import Any

import numcodecs

ZSTD_MAGIC = 0xFD2FB528
MAX_BLOCK_BYTES = 128 << 10
MAX_PREFIX_FRACTION = 0.9
"""A longer prefix does not repay the copy of its blocks."""
MAX_UNSIZED_FRACTION = 0.6
"""The same for a frame without a content size, which takes 1.6 times as long per byte."""
SPLIT_BLOCK_MARGIN = 1.1

_SINGLE_SEGMENT_FLAG = 0x20
_FOUR_BYTE_SIZE_FLAG = 0x80
_MIN_WINDOW_LOG = 10
_EMPTY_LAST_BLOCK = b"\1\0\0"
_RLE_BLOCK_TYPE = 1


def decode_prefix(data: Any, length: int, stop: int) -> bytes | None:
    """Return at least the first stop bytes of a frame that decodes to length bytes.

    Return None if the whole frame should be decoded: it has a checksum or a dictionary, it is malformed,
    most of it is needed, or its leading blocks are shorter than estimated.
    """
    if stop + MAX_BLOCK_BYTES > MAX_PREFIX_FRACTION * length:
        return None
    view = memoryview(data).cast("B")
    magic, descriptor = struct.unpack_from("<IB", view)
    if magic != ZSTD_MAGIC or descriptor & ~_SINGLE_SEGMENT_FLAG != _FOUR_BYTE_SIZE_FLAG:
        return None
    start = 9 if descriptor & _SINGLE_SEGMENT_FLAG else 10
    bounds = _find_block_bounds(view, start)
    if struct.unpack_from("<I", view, start - 4)[0] != length or bounds[-1] != len(view):
        return None
    block_count = len(bounds) - 1
    if block_count == -(-length // MAX_BLOCK_BYTES):
        # The blocks are probably full. The decoder checks this size.
        prefix_count = -(-stop // MAX_BLOCK_BYTES)
        header = struct.pack("<IBI", magic, descriptor | _SINGLE_SEGMENT_FLAG, prefix_count * MAX_BLOCK_BYTES)
    else:
        # The encoder has split blocks, as release 1.5.7 does. Their sizes are unknown, so assume equal ones.
        prefix_count = ceil(SPLIT_BLOCK_MARGIN * block_count * stop / length) + 1
        if prefix_count > MAX_UNSIZED_FRACTION * block_count:
            return None
        header = struct.pack("<IBB", magic, 0, length.bit_length() - _MIN_WINDOW_LOG << 3)
    frame = b"".join([header, view[start : bounds[prefix_count]], _EMPTY_LAST_BLOCK])
    try:
        decoded: bytes = numcodecs.Zstd().decode(frame)
    except RuntimeError:
        return None
    return decoded if len(decoded) >= stop else None


def _find_block_bounds(view: memoryview, start: int) -> list[int]:
    """Return the offset of each block, and the end of the last. That is beyond view if it is truncated."""
    bounds = [start]
    while bounds[-1] <= len(view):
        header = int.from_bytes(view[bounds[-1] : bounds[-1] + 3], "little")
        bounds.append(bounds[-1] + 3 + (1 if header >> 1 & 3 == _RLE_BLOCK_TYPE else header >> 3))
        if header & 1:
            break
    return bounds
