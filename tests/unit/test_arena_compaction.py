"""An allocation that fits in the free bytes of a fragmented arena, on a node without a disk."""

import numpy as np
import pytest

from reorder.storage.interface import StorageFullError
from tests.unit.scripted_node import ScriptedNode, make_dispatch
from tests.unit.storage_harness import MIB, StoreHarness, make_bytes

KEYS = [(1, index) for index in range(8)]
SIZES = [MIB, 3 * MIB - 100] * 4


@pytest.fixture
def harness(tmp_path):
    """Four blocks of 3 MiB remain, each after 1 MiB of free memory."""
    with StoreHarness(tmp_path, 16 * MIB, 0) as harness:
        for key, nbytes in zip(KEYS, SIZES, strict=True):
            harness.put(key, nbytes)
        for key in KEYS[::2]:
            harness.store.discard(key)
        yield harness
        assert all(harness.read(key) == make_bytes(key, SIZES[1]) for key in KEYS[1::2])


@pytest.mark.parametrize("mebibytes", [2, 3, 4])
def test_allocation_moves_as_few_blocks_as_possible(harness, mebibytes):
    locations = {harness.get_location(key).offset for key in KEYS[1::2]}
    harness.put((2, 0), mebibytes * MIB)
    assert harness.read((2, 0)) == make_bytes((2, 0), mebibytes * MIB)
    assert len({harness.get_location(key).offset for key in KEYS[1::2]} - locations) == mebibytes - 1


def test_pinned_block_stays_at_its_location(harness):
    location = harness.store.acquire(KEYS[3]).location
    with pytest.raises(StorageFullError):
        harness.store.allocate(3 * MIB)
    harness.put((2, 0), 2 * MIB)
    harness.put((2, 1), 2 * MIB)
    assert harness.get_location(KEYS[3]) == location


def test_inputs_of_a_task_are_moved_for_its_output(tmp_path):
    """The arena has 4 MiB free, before and after an input of 3 MiB."""
    values = np.arange(3 * MIB // 8)
    with StoreHarness(tmp_path, 7 * MIB, 0) as harness:
        node = ScriptedNode(harness.store, memory_bytes=1 << 30)
        harness.put((100, 0), 2 * MIB)
        source = node.add_version(2, values, values.shape)
        harness.store.discard((100, 0))
        node.handle_event(make_dispatch(1, source, 3)[0])
        (request,) = node.requests.values()
        assert request.inputs[0].source == harness.get_location((2, 0))
        assert harness.read((2, 0)) == values.tobytes()
