"""Divides a listing into concurrent ranges of keys. The division affects only its speed."""

from collections.abc import Callable, Collection, Iterator, Sequence
from math import prod
from typing import NamedTuple

MAX_PAGE_LENGTH = 1000
MIN_SPLIT_KEY_COUNT = MAX_PAGE_LENGTH
"""Fewer keys are listed with one request, which can begin before the metadata of their array is known."""

_MAX_RANGE_COUNT = 128
_DATASET_RANGE_COUNT, _MIN_RANGE_LIMIT = 512, 16
"""The arrays of a dataset share the first, because even an empty range costs a request."""
_FIRST_PAGE_LENGTHS = (100, 400)
"""They bound the keys that several ranges list, if most of the expected ones are absent."""
_EXTRA_KEY_COUNT = 3
"""The metadata of an array, and the first key of the next range."""


class KeyRanges(NamedTuple):
    boundaries: Sequence[str] = ()
    """The last name of each range but the last one."""
    range_length: int = 0
    """The expected number of keys in each range."""

    def iterate_page_lengths(self) -> Iterator[int]:
        """Yield a limit for each request of one range, so that a complete range ends with a page."""
        remaining_count, limits = self.range_length + _EXTRA_KEY_COUNT, iter(_FIRST_PAGE_LENGTHS)
        while True:
            limit = next(limits, MAX_PAGE_LENGTH)
            yield (length := min(limit, remaining_count) if remaining_count > 0 else limit)
            remaining_count -= length


def _split_keys(key_count: int, get_name: Callable[[int], str], range_limit: int) -> KeyRanges:
    """get_name returns the name at an index of the sorted names."""
    if key_count < MIN_SPLIT_KEY_COUNT:
        return KeyRanges()
    length = max(_FIRST_PAGE_LENGTHS[0] - _EXTRA_KEY_COUNT, -(-key_count // range_limit))
    return KeyRanges([get_name(index - 1) for index in range(length, key_count, length)], length)


def split_names(names: Collection[str]) -> KeyRanges:
    return _split_keys(len(names), sorted(names).__getitem__, _MAX_RANGE_COUNT)


def split_chunk_grid(key_format: str, counts: Sequence[int], array_count: int = 1) -> KeyRanges:
    """Like split_names for all keys of a grid of chunks, without creating them.

    array_count is the number of arrays that are listed together.
    """

    def get_name(index: int) -> str:
        position = []
        for count in reversed(counts):  # Each separator sorts before the digits.
            index, rank = divmod(index, count)
            position.append(_find_decimal(rank, count))
        return key_format.format(*reversed(position))

    range_limit = min(_MAX_RANGE_COUNT, max(_MIN_RANGE_LIMIT, _DATASET_RANGE_COUNT // array_count))
    return _split_keys(prod(counts), get_name, range_limit)


def _find_decimal(rank: int, count: int) -> int:
    """Return sorted(range(count), key=str)[rank]."""
    if rank == 0:
        return 0
    number, rank = 1, rank - 1
    while rank:
        scales = (10**exponent for exponent in range(len(str(count))))
        prefixed_count = sum(min(scale, max(0, count - number * scale)) for scale in scales)
        number, rank = (
            (number + 1, rank - prefixed_count) if prefixed_count <= rank else (10 * number, rank - 1)
        )
    return number
