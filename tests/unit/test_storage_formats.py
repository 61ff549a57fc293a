"""Stored files of earlier releases, and the address space that a store needs."""

import os
import shutil
from pathlib import Path

from reorder.storage.mapper import LocationMapper
from tests.unit.storage_harness import MIB, StoreHarness


def test_segment_of_format_version_1_opens(tmp_path):
    shutil.copytree(Path(__file__).parents[1] / "fixtures" / "segment_v1", tmp_path, dirs_exist_ok=True)
    with StoreHarness(tmp_path) as harness:
        assert harness.store.get_keys() == [(68719476737, 3)]
        buffer = harness.store.acquire((68719476737, 3))
        assert harness.call(harness.store.open_memory, buffer) == bytes(range(256))


def get_address_space_bytes():
    return int(Path("/proc/self/statm").read_text().split()[0]) * os.sysconf("SC_PAGE_SIZE")


def test_address_space_does_not_grow_with_the_disk_limit(tmp_path):
    initial_bytes = get_address_space_bytes()
    with StoreHarness(tmp_path, MIB, disk_bytes=1 << 40) as harness:
        mapper = LocationMapper(harness.store.get_arena_descriptors())
        buffer = harness.store.allocate(2 * MIB)
        mapper.map_output(buffer.location)[-3:] = b"end"
        assert harness.store.get_memory(buffer)[-3:] == mapper.map_input(buffer.location)[-3:] == b"end"
        assert get_address_space_bytes() - initial_bytes < 1 << 34
