"""Access to a store's blocks from executors and from other nodes of the host."""

import errno
import os
import signal
import subprocess
import sys
import threading
import time

import pytest
from msgspec.structs import replace

from reorder.storage import copier, segment
from reorder.storage.interface import ArenaUnavailableError, CorruptSegmentError
from reorder.storage.mapper import LocationMapper
from tests.unit.storage_harness import KIB, MIB, StoreHarness, corrupt_file, make_bytes

KEY = (1, 0)

EXECUTOR_SCRIPT = """
import ctypes, os, pathlib, resource, sys
import numpy as np
from reorder.storage.mapper import LocationMapper
from reorder.storage.store import BlockStore

store = BlockStore(pathlib.Path(sys.argv[1]), 8 << 20, 0, print)
buffer = store.allocate(4 << 20)
if os.fork() == 0:
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    mapper = LocationMapper(store.get_arena_descriptors())
    np.frombuffer(mapper.map_output(buffer.location), "u1")[:] = 7
    ctypes.memset(np.frombuffer(mapper.map_input(buffer.location), "u1").ctypes.data, 9, 1)
    os._exit(0)
print(os.waitstatus_to_exitcode(os.wait()[1]), *set(store.get_memory(buffer)))
"""


@pytest.fixture
def node(tmp_path):
    with StoreHarness(tmp_path / "node", 32 * MIB) as harness:
        yield harness


@pytest.fixture
def mapper(node):
    return LocationMapper(node.store.get_arena_descriptors())


@pytest.fixture(params=["memory", "overflow", "segment"])
def tier(request):
    return request.param


@pytest.fixture
def peer(tmp_path, tier):
    with StoreHarness(tmp_path / "peer", 0 if tier == "overflow" else 32 * MIB) as harness:
        yield harness


def lease_block(peer, tier, nbytes):
    peer.put((0, 0), 100)
    peer.put(KEY, nbytes)
    if tier == "segment":
        assert peer.persist([KEY]) is None
        peer.restart()
    peer.store.set_epoch(3)
    return peer.store.acquire(KEY).location


def copy_block(node, location, epoch):
    buffer = node.store.allocate(location.nbytes)
    is_valid = node.call(node.store.copy_from, location, epoch, buffer)
    data = bytes(node.store.get_memory(buffer)) if is_valid else None
    node.store.release(buffer)
    return data


@pytest.mark.parametrize("nbytes", [0, 100, 300 * KIB, 17 * MIB + 5])
def test_lease_can_be_copied_and_mapped(node, mapper, peer, tier, nbytes):
    location = lease_block(peer, tier, nbytes)
    expected = make_bytes(KEY, nbytes)
    assert copy_block(node, location, 3) == expected
    view = mapper.map_input(location)
    assert view.readonly
    mapper.check_epoch(3)
    mapper.finish_task()
    mapper.forget_peers()
    assert bytes(view) == expected


@pytest.mark.parametrize("nbytes", [100, MIB])
@pytest.mark.parametrize("tier", ["memory", "overflow"])
def test_lease_ends_with_its_epoch(node, mapper, peer, tier, nbytes):
    location = lease_block(peer, tier, nbytes)
    assert not mapper.has_peer_inputs
    mapper.map_input(location)
    assert mapper.has_peer_inputs
    peer.store.set_epoch(4)
    assert copy_block(node, location, 3) is None
    with pytest.raises(ArenaUnavailableError, match="epoch 4, expected 3"):
        mapper.check_epoch(3)
    mapper.finish_task()
    mapper.check_epoch(3)


@pytest.mark.parametrize("tier", ["memory"])
def test_path_that_names_another_file_is_rejected(node, mapper, peer, tier, tmp_path):
    location = lease_block(peer, tier, 100)
    os.mkfifo(tmp_path / "pipe")
    (tmp_path / "empty").touch()
    locations = [replace(location, path=str(tmp_path / name)) for name in ("pipe", "empty", "absent")]
    for invalid in [*locations, replace(location, token=1), replace(location, offset=1 << 40)]:
        assert copy_block(node, invalid, 3) is None
        with pytest.raises(ArenaUnavailableError):
            mapper.map_input(invalid)
    with pytest.raises(ArenaUnavailableError, match="not in an arena of this node"):
        mapper.map_output(location)


@pytest.mark.parametrize("tier", ["segment"])
def test_segment_is_verified_again_after_it_changes(node, mapper, peer, tier):
    location = lease_block(peer, tier, 5000)
    os.utime(location.path, (0, 0))
    mapper.map_input(location)
    mapper.finish_task()
    for damage_file in (lambda path: corrupt_file(path, 1000), lambda path: os.truncate(path, 99), os.unlink):
        damage_file(location.path)
        assert copy_block(node, location, 3) is None
        with pytest.raises(CorruptSegmentError) as error:
            mapper.map_input(location)
        assert error.value.path == location.path


@pytest.mark.parametrize("tier", ["segment"])
def test_mapping_holds_no_descriptor_and_ends_with_its_last_view(mapper, peer, tier):
    def is_mapped():
        with open("/proc/self/maps") as file:
            return location.path in file.read()

    location = lease_block(peer, tier, 5000)
    view = mapper.map_input(location)
    mapper.finish_task()
    assert is_mapped()
    assert location.path not in [os.path.realpath(entry) for entry in os.scandir("/proc/self/fd")]
    del view
    assert not is_mapped()


@pytest.mark.parametrize("tier", ["memory"])
def test_target_of_a_copy_is_not_recycled_before_the_copy_ends(node, peer, tier):
    buffer = node.store.allocate(MIB)
    results = []
    node.store.copy_from(lease_block(peer, tier, MIB), 3, buffer, results.append)
    node.store.release(buffer)
    assert node.get_metric("memory_used_bytes") == MIB
    node.wait_until(lambda: results)
    assert node.get_metric("memory_used_bytes") == 0


def test_output_in_the_overflow_arena_survives_the_end_of_the_task(node, mapper):
    node.store.allocate(32 * MIB)
    buffer = node.store.allocate(MIB)
    mapper.map_output(buffer.location)[:] = make_bytes(KEY, MIB)
    mapper.finish_task()
    assert bytes(node.store.get_memory(buffer)) == make_bytes(KEY, MIB)


def test_huge_page_request_preserves_concurrent_writes_to_the_same_chunk(node, mapper):
    counters, outputs = [], []
    for _ in range(15):
        counters.append(node.store.get_memory(node.store.allocate(64)).cast("q"))
        outputs.append(node.store.allocate(2 * MIB))
    thread = threading.Thread(target=lambda: [mapper.map_output(output.location) for output in outputs])
    thread.start()
    increment_count = 0
    while thread.is_alive() or not increment_count:
        increment_count += 1
        for counter in counters:
            counter[0] += 1
        time.sleep(0)
    assert [counter[0] for counter in counters] == [increment_count] * 15


def test_forked_executor_writes_outputs_and_cannot_write_inputs(tmp_path):
    result = subprocess.run(
        [sys.executable, "-c", EXECUTOR_SCRIPT, tmp_path], capture_output=True, text=True, timeout=120
    )
    assert result.stdout.split() == [str(-signal.SIGSEGV), "7"], result.stderr


@pytest.mark.parametrize("tier", ["segment"])
def test_exhausted_descriptors_are_not_reported_as_corruption(node, peer, tier, monkeypatch):
    location = lease_block(peer, tier, 5000)
    errors = []

    def open_file(*arguments, **options):
        if errors:
            raise errors.pop()
        return open(*arguments, **options)

    for module, read_block in (
        (copier, lambda: copy_block(node, location, 3)),
        (segment, lambda: peer.read(KEY)),
    ):
        monkeypatch.setattr(module, "open", open_file, raising=False)
        errors.append(OSError(errno.EMFILE, os.strerror(errno.EMFILE)))
        assert read_block() == make_bytes(KEY, 5000)
        assert not errors
