"""Decodes a range of a Blosc buffer, which consists of blocks that are compressed independently.

The format (version 2 of c-blosc's header) is 16 bytes of header, the offset of each block, and the blocks.
numcodecs decodes only whole buffers, so the blocks of the range are given a header of their own.
"""

import struct
from collections.abc import Callable
from typing import Any

import numcodecs
import numpy as np

_HEADER = struct.Struct("<4B3I")
_FORMAT_VERSION = 2
_UNCOMPRESSED_FLAG = 2
_SHUFFLED_BLOCK_FLAGS = 0x31
"""Byte shuffle, blocks that are not split, and LZ4."""

UNSHUFFLE_LENGTHS = range(1 << 14, 1 << 28)
"""In bytes. A shorter buffer does not repay the call, and Blosc limits the size of a block."""


ReadRange = Callable[[int, int], Any]
"""Returns the encoded bytes at (offset, length), or fewer at the end of the buffer."""


def decode_range(read_range: ReadRange, length: int, start: int, stop: int) -> memoryview:
    """Return the bytes from start to stop of a buffer that decodes to length bytes."""
    fields = _HEADER.unpack(read_range(0, _HEADER.size))
    version, codec_version, flags, item_size, decoded_length, block_size, encoded_length = fields
    # Blosc trusts its header, and would read past the end of a truncated buffer.
    if decoded_length != length or len(read_range(encoded_length - 1, 2)) != 1:
        raise ValueError(
            f"the Blosc header has encoded_length={encoded_length} and decoded_length={decoded_length}, "
            f"which do not match the data and a chunk of {length} bytes"
        )
    if version != _FORMAT_VERSION or flags & _UNCOMPRESSED_FLAG or not 0 < 2 * block_size <= length:
        return memoryview(numcodecs.blosc.decompress(read_range(0, encoded_length)))[start:stop]
    block_count = -(-length // block_size)
    offsets = np.frombuffer(read_range(_HEADER.size, 4 * block_count), "<u4", block_count)
    # Blosc rejects a buffer that is shorter than one block.
    first, last = min(start, length - block_size) // block_size, -(-stop // block_size)
    selected = offsets[first:last]
    # A compressor with several threads stores the blocks in the order in which they finish.
    low, high = int(selected.min()), int(offsets[offsets > selected.max()].min(initial=encoded_length))
    table = (selected - low + _HEADER.size + selected.nbytes).astype("<u4").tobytes()
    blocks, origin = read_range(low, high - low), first * block_size
    lengths = (min(length, last * block_size) - origin, block_size, _HEADER.size + len(table) + len(blocks))
    header = _HEADER.pack(version, codec_version, flags, item_size, *lengths)
    return memoryview(numcodecs.blosc.decompress(b"".join([header, table, blocks])))[
        start - origin : stop - origin
    ]


def unshuffle_into(data: Any, item_size: int, out: Any) -> None:
    """Undo a byte shuffle with Blosc's SIMD code, by presenting data as one block that did not compress."""
    length, block_offset = len(data), _HEADER.size + 4
    header = _HEADER.pack(
        _FORMAT_VERSION, 1, _SHUFFLED_BLOCK_FLAGS, item_size, length, length, block_offset + 4 + length
    )
    numcodecs.blosc.decompress(b"".join([header, struct.pack("<2I", block_offset, length), data]), out)
