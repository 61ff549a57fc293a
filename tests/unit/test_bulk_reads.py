"""Both ends of a data connection, on a real store and a loopback socket."""

import asyncio
import socket

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from reorder.bulk import compression, requests
from reorder.bulk.process import ArenaSources
from reorder.bulk.reading import ChunkReader
from reorder.bulk.requests import MAX_RECORD_BYTES, divide_region
from reorder.bulk.serving import ChunkServer
from reorder.protocol.bulk import LeasedRegion
from reorder.protocol.grid import select_region
from reorder.storage.arena_mapping import ArenaMapping
from tests.unit.storage_harness import MIB, StoreHarness

ACCESS_KEY = bytes(32)
VALUES = np.arange(6 * 200 * 300, dtype=np.float32).reshape(6, 200, 300)
WHOLE_REGION = ((0, 6), (0, 200), (0, 300))


class LeasedBlock:
    def __init__(self, store):
        self.store = store
        store.set_epoch(1)
        self.buffer = store.allocate(VALUES.nbytes)
        store.get_memory(self.buffer)[:] = VALUES.tobytes()

    def read_regions(self, regions, timeout=30, has_owner=True):
        """Read regions as one chunk. Return its event and its targets."""
        targets = [np.zeros_like(select_region(VALUES, region), order="C") for region in regions]
        sources = [LeasedRegion(1, self.buffer.location, VALUES.shape, 4, region) for region in regions]
        arena = ArenaMapping(self.store.get_arena_descriptors()[0], writable=False)

        async def read_chunk():
            events = asyncio.Queue()
            reader = ChunkReader(events.put_nowait)
            server = ChunkServer(ACCESS_KEY, ArenaSources({arena.token: arena}))
            with socket.create_server(("127.0.0.1", 0)) as listener:
                reader.open_connection(
                    0, socket.create_connection(listener.getsockname()), ACCESS_KEY, timeout
                )
                if has_owner:
                    server.add_connection(listener.accept()[0])
                reader.add_chunk(0, sources, (target.reshape(-1).view(np.uint8).data for target in targets))
                return await events.get()

        return asyncio.run(read_chunk()), targets


@pytest.fixture
def block(tmp_path):
    with StoreHarness(tmp_path, 8 * MIB) as harness:
        yield LeasedBlock(harness.store)


@pytest.mark.parametrize("is_link_slow", [False, True])
def test_regions_arrive_and_are_compressed_only_on_a_slow_link(block, monkeypatch, is_link_slow):
    monkeypatch.setattr(compression, "CODEC_BYTES_PER_SECOND", np.inf if is_link_slow else -1)
    monkeypatch.setattr(requests, "MAX_RECORD_BYTES", 1 << 16)
    regions = [WHOLE_REGION, ((1, 6), (3, 190), (7, 290)), ((0, 6), (0, 200), (5, 6))]
    event, targets = block.read_regions(regions)
    for region, target in zip(regions, targets, strict=True):
        np.testing.assert_array_equal(target, select_region(VALUES, region))
    assert event.is_complete
    assert (event.wire_bytes < sum(target.nbytes for target in targets)) == is_link_slow


def test_read_is_void_once_the_owner_has_left_the_epoch_of_the_lease(block):
    block.store.set_epoch(2)
    event = block.read_regions([WHOLE_REGION])[0]
    assert not event.is_complete
    assert event.wire_bytes < MAX_RECORD_BYTES + 1000 < VALUES.nbytes


def test_silent_owner_is_reported_as_a_stall(block):
    assert block.read_regions([WHOLE_REGION], timeout=0.05, has_owner=False)[0].is_stalled


@settings(deadline=None)
@given(st.lists(st.tuples(st.integers(0, 3), st.integers(1, 6)), max_size=4), st.integers(1, 400))
def test_divided_region_is_bounded_and_in_c_order(ranges, max_bytes):
    region = tuple((start, start + length) for start, length in ranges)
    values = np.arange(9 ** len(region), dtype=np.int32).reshape((9,) * len(region))
    runs = [select_region(values, run).tobytes() for run in divide_region(region, 4, max_bytes)]
    assert b"".join(runs) == select_region(values, region).tobytes()
    assert max(map(len, runs)) <= max(max_bytes, 4)
