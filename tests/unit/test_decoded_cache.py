"""The bookkeeping of the cache of decoded regions."""

import numpy as np
import pytest

from reorder.primitives.decoded_cache import DecodedCache

VALUES = np.arange(40.0).reshape(10, 4)


def add_rows(cache, start, stop, key=b"a"):
    cache.add_values(key, ((start, stop), (0, 4)), VALUES[start:stop].copy())


def find_rows(cache, start, stop, key=b"a"):
    return cache.find_values(key, ((start, stop), (1, 3)))


@pytest.fixture
def cache():
    cache = DecodedCache()
    cache.set_capacity(VALUES[:6].nbytes)
    cache.begin_task(can_read=True, can_add=True)
    return cache


def test_a_region_is_found_only_if_entries_of_its_source_cover_it(cache):
    add_rows(cache, 0, 2)
    add_rows(cache, 2, 4)
    add_rows(cache, 5, 6)
    add_rows(cache, 4, 5, b"b")
    np.testing.assert_array_equal(find_rows(cache, 1, 3), VALUES[1:3, 1:3])
    assert not find_rows(cache, 2, 3).flags.writeable
    assert find_rows(cache, 3, 6) is None
    assert find_rows(cache, 0, 1, b"b") is None


def test_overlapping_entries_do_not_hide_a_gap(cache):
    add_rows(cache, 0, 2)
    add_rows(cache, 1, 3)
    assert find_rows(cache, 0, 4) is None


def test_the_least_recently_used_entry_is_evicted(cache):
    for start in (0, 2, 4):
        add_rows(cache, start, start + 2)
    find_rows(cache, 0, 2)
    add_rows(cache, 6, 8)
    assert [find_rows(cache, start, start + 2) is None for start in (0, 2, 4, 6)] == [
        False,
        True,
        False,
        False,
    ]


def test_a_miss_does_not_evict_the_chunks_that_its_scan_reads_next(cache):
    for key in (b"a", b"b"):
        for start in range(4):
            add_rows(cache, start, start + 1, key)
    cache.begin_task(can_read=True, can_add=True)
    missed_rows = []
    for start in range(4):
        if find_rows(cache, start, start + 1) is None:
            missed_rows.append(start)
            add_rows(cache, start, start + 1)
    assert missed_rows == [0, 1]
