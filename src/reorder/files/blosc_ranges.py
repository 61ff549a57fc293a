"""Decodes a range of a Blosc buffer, which consists of blocks that are compressed independently.

The format (version 2 of c-blosc's header) is 16 bytes of header, the offset of each block, and the blocks.
numcodecs decodes only whole buffers, so the blocks of the range are given a header of their own.
"""

import struct
from typing import Any

import numcodecs
import numpy as np

_HEADER = struct.Struct("<4B3I")
_FORMAT_VERSION = 2
_UNCOMPRESSED_FLAG = 2


def decode_range(data: Any, start: int, stop: int) -> memoryview:
    """Return the decoded bytes from start to stop. The caller has checked the lengths in the header."""
    data = memoryview(data).cast("B")
    version, codec_version, flags, item_size, length, block_size, _ = _HEADER.unpack_from(data)
    if version != _FORMAT_VERSION or flags & _UNCOMPRESSED_FLAG or not 0 < 2 * block_size <= length:
        return memoryview(numcodecs.blosc.decompress(data))[start:stop]
    offsets = np.frombuffer(data, "<u4", -(-length // block_size), _HEADER.size)
    # Blosc rejects a buffer that is shorter than one block.
    first, last = min(start, length - block_size) // block_size, -(-stop // block_size)
    selected = offsets[first:last]
    # A compressor with several threads stores the blocks in the order in which they finish.
    low, high = int(selected.min()), int(offsets[offsets > selected.max()].min(initial=len(data)))
    table = (selected - low + _HEADER.size + selected.nbytes).astype("<u4").tobytes()
    blocks, origin = data[low:high], first * block_size
    lengths = (min(length, last * block_size) - origin, block_size, _HEADER.size + len(table) + len(blocks))
    header = _HEADER.pack(version, codec_version, flags, item_size, *lengths)
    return memoryview(numcodecs.blosc.decompress(b"".join([header, table, blocks])))[
        start - origin : stop - origin
    ]
