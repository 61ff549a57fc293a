"""Both ends of a data connection, on a real store and a loopback socket."""

import socket
import threading
from queue import SimpleQueue

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from reorder.bulk import compression, requests
from reorder.bulk.reading import ReadingThread
from reorder.bulk.requests import RecordBudget, divide_region
from reorder.bulk.serving import serve_connection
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
        self.events = SimpleQueue()
        with socket.create_server(("127.0.0.1", 0)) as listener:
            self.reader_end = socket.create_connection(listener.getsockname())
            self.owner_end = listener.accept()[0]

    def start_owner(self):
        arena = ArenaMapping(self.store.get_arena_descriptors()[0], writable=False)
        arguments = (self.owner_end, ACCESS_KEY, {arena.token: arena}, RecordBudget())
        threading.Thread(target=serve_connection, args=arguments, daemon=True).start()

    def start_reader(self, timeout=30):
        self.reader = ReadingThread(0, self.reader_end, ACCESS_KEY, timeout, RecordBudget(), self.events.put)

    def read_region(self, region):
        """Return the event and the target."""
        target = np.zeros_like(select_region(VALUES, region), order="C")
        source = LeasedRegion(1, self.buffer.location, VALUES.shape, VALUES.itemsize, region)
        self.reader.add_chunk([source], iter([target.reshape(-1).view(np.uint8).data]))
        return self.events.get(timeout=60), target


@pytest.fixture
def block(tmp_path):
    with StoreHarness(tmp_path, 8 * MIB) as harness:
        block = LeasedBlock(harness.store)
        yield block
        block.reader.close()


@pytest.mark.parametrize("is_link_slow", [False, True])
@pytest.mark.parametrize("region", [WHOLE_REGION, ((1, 6), (3, 190), (7, 290)), ((0, 6), (0, 200), (5, 6))])
def test_region_arrives_and_is_compressed_only_on_a_slow_link(block, monkeypatch, region, is_link_slow):
    monkeypatch.setattr(compression, "CODEC_BYTES_PER_SECOND", np.inf if is_link_slow else -1)
    monkeypatch.setattr(requests, "MAX_RECORD_BYTES", 1 << 16)
    block.start_owner()
    block.start_reader()
    event, target = block.read_region(region)
    np.testing.assert_array_equal(target, select_region(VALUES, region))
    assert (event.is_complete, event.wire_bytes < target.nbytes) == (True, is_link_slow)


def test_read_is_void_once_the_owner_has_left_the_epoch_of_the_lease(block):
    block.start_owner()
    block.start_reader()
    assert block.read_region(WHOLE_REGION)[0].is_complete
    block.store.set_epoch(2)
    assert not block.read_region(WHOLE_REGION)[0].is_complete


def test_silent_owner_is_reported_as_a_stall(block):
    block.start_reader(timeout=0.05)
    with block.owner_end:
        assert block.read_region(WHOLE_REGION)[0].is_stalled


@settings(deadline=None)
@given(st.lists(st.tuples(st.integers(0, 3), st.integers(1, 6)), max_size=4), st.integers(1, 400))
def test_divided_region_is_bounded_and_in_c_order(ranges, max_bytes):
    region = tuple((start, start + length) for start, length in ranges)
    values = np.arange(9 ** len(region), dtype=np.int32).reshape((9,) * len(region))
    runs = [select_region(values, run).tobytes() for run in divide_region(region, 4, max_bytes)]
    assert b"".join(runs) == select_region(values, region).tobytes()
    assert max(map(len, runs)) <= max(max_bytes, 4)
