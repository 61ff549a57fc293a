"""The bytes of an object in scratch: a table with one entry per page, and then the compressed pages.

The codec of a page is a guess, so two writers of the same values can produce different bytes.
journal/measurements/scratch.md compares the codecs. numcodecs is imported on first use.
"""

import struct
from collections.abc import Callable
from functools import cache, partial

from xxhash import xxh3_64_intdigest

TABLE_ENTRY = struct.Struct("<4Q")
"""The offset, size, codec and checksum of the stored bytes of a page."""
RAW, LZ4, SHUFFLED_LZ4, SHUFFLED_ZSTD = range(4)

LZ4_ACCELERATION = 30
"""It finds only long repetitions, such as a mask, and costs about as much as the copies that it saves."""
SLOW_STORE_BYTES_PER_SECOND = 500e6
"""If one writer reaches less, the bytes that shuffling saves repay its processor time."""
SLOW_LINK_BYTES_PER_SECOND = 150e6
"""The same for the entropy coding of Zstandard."""
ZSTD_BLOCK_BYTES = 128 << 10
"""Zstandard has one code table per block. It is fast and compact only if shuffling gives each byte of the
elements a block of its own, so a page of less than half that size gets LZ4."""
RATE_DECAY = 0.8
"""Per object. A busy host lowers single samples of the rate, so the estimate is a decaying maximum."""
MIN_TIMED_BYTES = 1 << 20
MAX_RATIO = 0.9
"""A page that does not shrink to this fraction is stored as it is."""
MIN_COMPRESSED_BYTES, MAX_COMPRESSED_BYTES = 256, 1 << 30
MAX_SHUFFLE_BYTES = 16

_write_rates: dict[str, float] = {}
"""Of this process, in stored bytes per second, by the URL of the store."""


def record_write(url: str, nbytes: int, seconds: float) -> None:
    if nbytes >= MIN_TIMED_BYTES and seconds > 0:
        _write_rates[url] = max(nbytes / seconds, RATE_DECAY * _write_rates.get(url, 0.0))


def choose_codec(url: str) -> int:
    if (rate := _write_rates.get(url, SLOW_LINK_BYTES_PER_SECOND)) > SLOW_STORE_BYTES_PER_SECOND:
        return LZ4
    return SHUFFLED_ZSTD if rate < SLOW_LINK_BYTES_PER_SECOND else SHUFFLED_LZ4


def _get_shuffle_bytes(itemsize: int) -> int:
    return itemsize if itemsize <= MAX_SHUFFLE_BYTES else 4


def get_entropy_page_bytes(itemsize: int) -> int:
    """Return the page size at which SHUFFLED_ZSTD works best."""
    return ZSTD_BLOCK_BYTES * _get_shuffle_bytes(itemsize)


def compute_checksum(data: bytes | memoryview, object_seed: int, page: int, codec: int) -> int:
    """The seed ties the bytes to their object, index and codec."""
    return xxh3_64_intdigest(data, object_seed + 4 * page + min(codec, 3))


def compute_object_seed(key: str) -> int:
    return xxh3_64_intdigest(key.encode()) >> 1


def encode_page(data: memoryview, codec: int, itemsize: int) -> tuple[bytes | memoryview, int]:
    """Return the bytes to store, and their codec."""
    if codec == SHUFFLED_ZSTD and 2 * len(data) < get_entropy_page_bytes(itemsize):
        codec = SHUFFLED_LZ4
    if MIN_COMPRESSED_BYTES <= len(data) <= MAX_COMPRESSED_BYTES:
        compressed = _load_encoder(codec, itemsize)(data)
        if len(compressed) <= MAX_RATIO * len(data):
            return compressed, codec
    return data, RAW


@cache
def _load_encoder(codec: int, itemsize: int) -> Callable[[memoryview], bytes]:
    from numcodecs import blosc, lz4

    if codec == LZ4:
        return partial(lz4.compress, acceleration=LZ4_ACCELERATION)
    blosc.use_threads = False
    compress = partial(blosc.compress, clevel=1, shuffle=blosc.SHUFFLE, typesize=_get_shuffle_bytes(itemsize))
    if codec == SHUFFLED_LZ4:
        return partial(compress, cname=b"lz4")
    return partial(compress, cname=b"zstd", blocksize=get_entropy_page_bytes(itemsize))


def _copy_bytes(data: memoryview, target: memoryview) -> None:
    target[:] = data


@cache
def load_decoder(codec: int) -> Callable[[memoryview, memoryview], object]:
    """Return decode(data, target). The codecs trust data, so its checksum must have been verified."""
    if codec == RAW:
        return _copy_bytes
    from numcodecs import blosc, lz4

    blosc.use_threads = False
    decode: Callable[[memoryview, memoryview], object] = lz4.decompress if codec == LZ4 else blosc.decompress
    return decode
