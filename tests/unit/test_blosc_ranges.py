"""A selection from a Blosc chunk decodes only the blocks that it spans."""

import zlib

import numcodecs
import numpy as np
import pytest

from reorder.files.hdf5_chunks import Hdf5Codec
from reorder.files.zarr_layout import DirectCodec

VALUES = np.random.default_rng(0).integers(0, 500, (7, 101, 303)).astype("f4")


@pytest.mark.parametrize("options", [("lz4", 5, 1), ("zstd", 1, 2), ("blosclz", 5, 0), ("lz4", 0, 1)])
@pytest.mark.parametrize(
    "key",
    [np.s_[:1, :1, :1], np.s_[6:, 100:, 302:], np.s_[2:5:2, 3:90:7, 5:9], np.s_[3:, :, :], np.s_[4:5, :, 1:]],
)
def test_selection_equals_that_of_the_whole_chunk(options, key):
    codec = DirectCodec(VALUES.dtype, (numcodecs.Blosc(*options, blocksize=4096), numcodecs.CRC32C()))
    selection = tuple(range(length)[entry] for length, entry in zip(VALUES.shape, key, strict=True))
    codec.decode_into(codec.encode(VALUES), VALUES.shape, selection, out := np.empty_like(VALUES[key]))
    np.testing.assert_array_equal(out, VALUES[key])


def test_other_blocks_are_not_decoded():
    codec = DirectCodec(VALUES.dtype, (numcodecs.Blosc("zstd", 1, blocksize=4096),))
    data = codec.encode(VALUES)[:-1000] + b"\xff" * 1000
    out = np.empty_like(VALUES[:1])
    codec.decode_into(data, VALUES.shape, (range(1), range(101), range(303)), out)
    np.testing.assert_array_equal(out, VALUES[:1])
    with pytest.raises(RuntimeError):
        codec.decode_into(data, VALUES.shape, (range(6, 7), range(101), range(303)), out)


def test_small_selection_reads_a_small_part_of_the_file():
    codec = DirectCodec(VALUES.dtype, (numcodecs.Blosc("zstd", 1, blocksize=4096),))
    data, parts = codec.encode(VALUES), []

    def read_range(offset, length):
        parts.append(data[offset : offset + length])
        return parts[-1]

    selection = (range(3, 4), range(50, 52), range(303))
    np.testing.assert_array_equal(
        codec.decode_selection(read_range, VALUES.shape, selection), VALUES[3:4, 50:52]
    )
    assert sum(map(len, parts)) < len(data) / 20
    for data in (data[:-1], data + b"00"):  # noqa: B007, B020
        with pytest.raises(ValueError, match="encoded_length="):
            codec.decode_selection(read_range, VALUES.shape, selection)


@pytest.mark.parametrize("dtype", ["u1", "<i2", ">f4", "<f8"])
def test_whole_hdf5_chunk_is_unshuffled(dtype):
    values = np.random.default_rng(0).integers(0, 255, (131, 127)).astype(dtype)
    codec, out = Hdf5Codec(values.dtype, True, 1), np.empty_like(values)
    data = zlib.compress(numcodecs.Shuffle(values.itemsize).encode(values))
    codec.decode_into(data, values.shape, tuple(map(range, values.shape)), out)
    np.testing.assert_array_equal(out, values)
