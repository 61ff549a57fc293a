"""Decoding the leading blocks of a Zstandard frame, against decoding all of it."""

import struct

import numcodecs
import numpy as np
import pytest

from reorder.files.zarr_layout import DirectCodec, get_selection_slices
from reorder.files.zstd_prefixes import MAX_BLOCK_BYTES, ZSTD_MAGIC, decode_prefix

SHAPE = (24, 100, 250)


def make_values():
    """They give compressed, run-length and raw blocks."""
    rng = np.random.default_rng(0)
    values = rng.integers(0, 50, SHAPE, np.uint32)
    values[2:6], values[8:11] = 0, rng.integers(0, 2**32, (3, *SHAPE[1:]))
    return values


def encode_raw_blocks(data, sizes):
    bounds = np.cumsum([0, *sizes]).tolist()
    blocks = [
        (size << 3 | (stop == len(data))).to_bytes(3, "little") + data[stop - size : stop]
        for size, stop in zip(sizes, bounds[1:], strict=True)
    ]
    return b"".join([struct.pack("<IBI", ZSTD_MAGIC, 0xA0, len(data)), *blocks])


@pytest.mark.parametrize("level", [-5, 0, 9])
def test_selection_equals_that_of_the_whole_chunk(level):
    values = make_values()
    codec = DirectCodec(values.dtype, (numcodecs.Zstd(level),))
    data = codec.encode(values)
    assert len(decode_prefix(data, values.nbytes, 1000)) < values.nbytes / 2
    for index in range(1, SHAPE[0] + 1):
        selection = (range(index // 3, index, 2), range(index, 100, 3), range(250 - index, 250))
        out = np.empty(list(map(len, selection)), values.dtype)
        codec.decode_into(data, SHAPE, selection, out)
        np.testing.assert_array_equal(out, values[get_selection_slices(selection)])


def test_blocks_that_are_not_full():
    data = make_values().tobytes()[: 10 * MAX_BLOCK_BYTES - 100]
    split = encode_raw_blocks(data, [1000, MAX_BLOCK_BYTES - 1100, *[MAX_BLOCK_BYTES] * 9])
    prefix = decode_prefix(split, len(data), 2 * MAX_BLOCK_BYTES)
    assert 2 * MAX_BLOCK_BYTES <= len(prefix) < len(data) and data.startswith(prefix)
    fragmented = encode_raw_blocks(data, [*[100] * 8, MAX_BLOCK_BYTES - 900, *[MAX_BLOCK_BYTES] * 9])
    assert decode_prefix(fragmented, len(data), MAX_BLOCK_BYTES) is None
    shifted = encode_raw_blocks(data, [MAX_BLOCK_BYTES - 100, *[MAX_BLOCK_BYTES] * 9])
    assert numcodecs.Zstd().decode(shifted) == data
    assert decode_prefix(shifted, len(data), MAX_BLOCK_BYTES) is None


@pytest.mark.parametrize("damage", ["truncated", "other_length", "checksum"])
def test_damage_beyond_the_selection_is_detected(damage):
    values = make_values()
    codec = DirectCodec(values.dtype, (numcodecs.Zstd(checksum=damage == "checksum"),))
    data = codec.encode(values[:-1] if damage == "other_length" else values)
    data = {"truncated": data[:-9], "checksum": data[:-1] + bytes([data[-1] ^ 1])}.get(damage, data)
    with pytest.raises((RuntimeError, ValueError)):
        codec.decode_into(data, SHAPE, (range(1),) * 3, np.empty((1, 1, 1), values.dtype))
