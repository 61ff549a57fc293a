"""A reader of a part of a block on disk verifies that part, and reads little else."""

import os
import random
from math import prod

import numpy as np
import pytest

from reorder.bulk.process import ArenaSources
from reorder.protocol.bulk import LeasedRegion
from reorder.protocol.grid import select_region
from reorder.storage.arena_mapping import map_own_arenas
from reorder.storage.interface import CorruptSegmentError
from reorder.storage.mapper import LocationMapper
from reorder.storage.page_checksums import BlockPart, find_pages
from tests.unit.storage_harness import MIB, StoreHarness, corrupt_file, make_bytes

KEY, SHAPE = (1, 0), (4, 301, 1001)
BLOCK_BYTES = 4 * prod(SHAPE)
PART = BlockPart(SHAPE, 4, ((0, 4), (291, 301), (0, 1001)))
PART_BYTES = 4 * 4 * 10 * 1001


@pytest.mark.parametrize("seed", range(4))
def test_find_pages_returns_exactly_the_pages_of_a_part(seed):
    generator = random.Random(seed)
    for _ in range(100):
        lengths = [generator.choice([1, 2, 7, 40, 700, 3000]) for _ in range(generator.randrange(5))]
        shape, itemsize = tuple(lengths), generator.choice([1, 4, 12, 5000])
        if prod(shape) > 200_000:
            continue
        spans = [sorted(generator.sample(range(length + 1), 2)) for length in shape]
        region = tuple(generator.choice([tuple(span), (0, n)]) for span, n in zip(spans, shape, strict=True))
        elements, selection = select_region(np.arange(prod(shape)).reshape(shape), region), None
        axis = generator.randrange(len(shape) + 1)
        if axis < len(shape) and prod(shape[axis + 1 :]) * itemsize >= 4096:
            selection = axis, tuple(range(*region[axis], 3))
            elements = elements.take(range(0, elements.shape[axis], 3), axis)
        offsets = np.ravel(elements) * itemsize
        expected = np.unique([(offsets + delta) // 4096 for delta in (0, itemsize // 2, itemsize - 1)])
        np.testing.assert_array_equal(find_pages(BlockPart(shape, itemsize, region, selection)), expected)


@pytest.fixture(params=["segment", "restored segment", "overflow"])
def harness(request, tmp_path):
    with StoreHarness(tmp_path, 8 * MIB if request.param == "restored segment" else 0) as harness:
        harness.put(KEY, BLOCK_BYTES)
        if request.param != "overflow":
            assert harness.persist([KEY]) is None
        if request.param == "restored segment":
            harness.restart()
        harness.wait_until(lambda: harness.get_location(KEY).has_page_checksums)
        yield harness


def read_in_executor(harness):
    try:
        return LocationMapper(harness.store.get_arena_descriptors()).map_input(
            harness.get_location(KEY), PART
        )
    except CorruptSegmentError:
        return None


def read_in_transfer_process(harness):
    sources = ArenaSources(map_own_arenas(harness.store.get_arena_descriptors(), writable=False))
    return sources.map_source(LeasedRegion(0, harness.get_location(KEY), *PART[:3]))


def read_in_node(harness):
    return harness.call(
        lambda callback: harness.store.open_memory(harness.store.acquire(KEY), callback, PART)
    )


for_each_reader = pytest.mark.parametrize(
    "read_part", [read_in_executor, read_in_transfer_process, read_in_node]
)


@for_each_reader
def test_reader_verifies_only_the_pages_of_its_part(harness, read_part, monkeypatch):
    sizes, preadv = [], os.preadv
    monkeypatch.setattr(os, "preadv", lambda *arguments: sizes.append(preadv(*arguments)) or sizes[-1])
    assert read_part(harness) == make_bytes(KEY, BLOCK_BYTES)
    assert PART_BYTES <= sum(sizes) <= PART_BYTES + 8 * 4096


@for_each_reader
@pytest.mark.parametrize("offset", [4 * 291 * 1001, 4 * 601 * 1001, BLOCK_BYTES - 1])
def test_corruption_in_the_part_is_detected(harness, read_part, offset):
    location = harness.get_location(KEY)
    corrupt_file(location.path, location.offset + offset)
    assert read_part(harness) is None


@for_each_reader
def test_corrupt_table_does_not_lose_an_intact_block(harness, read_part):
    location = harness.get_location(KEY)
    corrupt_file(location.path, location.offset + BLOCK_BYTES + 8 * (BLOCK_BYTES // 4096))
    assert read_part(harness) == make_bytes(KEY, BLOCK_BYTES)


@for_each_reader
def test_pages_and_table_of_another_block_are_rejected(harness, read_part):
    other_key, location = (2, 0), harness.get_location(KEY)
    harness.put(other_key, BLOCK_BYTES)
    assert harness.persist([other_key]) is None
    (other_path,) = harness.directory.glob("2_0_*")
    with open(location.path, "r+b") as file:
        file.seek(location.offset)
        file.write(other_path.read_bytes()[64:])
    assert read_part(harness) is None


def test_large_segment_of_format_version_1_is_verified_whole(tmp_path):
    with StoreHarness(tmp_path, 8 * MIB) as harness:
        harness.put(KEY, BLOCK_BYTES)
        assert harness.persist([KEY]) is None
        (path,) = harness.list_files()
        content = path.read_bytes()
        path.write_bytes(content[:8] + b"\1" + content[9 : 64 + BLOCK_BYTES])
        harness.restart()
        assert read_in_executor(harness) == make_bytes(KEY, BLOCK_BYTES)
        corrupt_file(path, 64)
        assert read_in_executor(harness) is None
