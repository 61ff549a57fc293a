import errno
import os
import random
import threading

import pytest
from msgspec.structs import replace

from reorder.storage import segment_writer
from reorder.storage.interface import StorageFullError
from reorder.storage.segment import compute_checksum
from tests.unit.storage_harness import KIB, MIB, StoreHarness, corrupt_file, make_bytes

BLOCK_BYTES = 256 * KIB


@pytest.fixture
def node(tmp_path):
    with StoreHarness(tmp_path / "store") as harness:
        yield harness


def raise_no_space(*arguments):
    raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))


def test_idle_store_starts_no_thread_and_creates_no_file(tmp_path):
    threads = set(threading.enumerate())
    with StoreHarness(tmp_path) as node:
        node.advance_time(1000)
        assert set(threading.enumerate()) <= threads
        assert node.list_files() == []


@pytest.mark.parametrize("nbytes", [0, 1, 65, BLOCK_BYTES, 9 * MIB + 1])
def test_block_survives_restart(node, nbytes):
    node.put((0, 0), 3)
    node.put((1, 2), nbytes)
    assert node.get_location((1, 2)).offset % 64 == 0
    assert node.read((1, 2)) == make_bytes((1, 2), nbytes)
    assert node.persist([(1, 2)]) is None
    node.restart()
    assert node.store.get_keys() == [(1, 2)]
    assert node.read((1, 2)) == make_bytes((1, 2), nbytes)


def test_memory_is_recycled_after_the_last_name_and_pin(node):
    node.put((1, 0), BLOCK_BYTES)
    node.put((1, 0), 64)
    node.store.alias((2, 0), (1, 0))
    node.store.discard_version(1)
    buffer = node.store.acquire((2, 0))
    node.store.discard((2, 0))
    node.store.discard((2, 0))
    assert node.store.acquire((2, 0)) is None
    assert node.get_metric("memory_used_bytes") == BLOCK_BYTES
    node.store.release(buffer)
    assert node.get_metric("memory_used_bytes") == 0
    assert node.get_metric("memory_peak_bytes") == BLOCK_BYTES + 64


def test_invalid_calls_name_the_cause(node):
    with pytest.raises(ValueError, match="nbytes=-1"):
        node.store.allocate(-1)
    with pytest.raises(KeyError, match="source_key"):
        node.store.alias((1, 0), (2, 0))
    buffer = node.store.allocate(1)
    node.store.release(buffer)
    with pytest.raises(ValueError, match="not pinned"):
        node.store.release(buffer)
    with pytest.raises(ValueError, match="recycled"):
        node.store.insert((1, 0), buffer)


def test_eviction_takes_the_least_recently_used_unpinned_block(node):
    keys = [(1, index) for index in range(4)]
    for key in keys:
        node.put(key, BLOCK_BYTES)
    assert node.persist(keys) is None
    pinned = node.store.acquire(keys[0])
    for key in keys[2], keys[1], keys[3]:
        node.read(key)
    node.put((2, 0), BLOCK_BYTES)
    assert [node.get_location(key).is_segment for key in keys] == [False, False, True, False]
    assert node.get_location((2, 0)).token == pinned.location.token
    assert node.read(keys[2]) == make_bytes(keys[2], BLOCK_BYTES)


def test_allocation_that_cannot_fit_in_memory_evicts_nothing(node):
    keys = [(1, index) for index in range(4)]
    for key in keys:
        node.put(key, BLOCK_BYTES)
    assert node.persist(keys) is None
    pinned = node.store.acquire(keys[1])
    assert node.store.allocate(3 * BLOCK_BYTES).location.token != pinned.location.token
    assert not any(node.get_location(key).is_segment for key in keys)


def test_overflow_blocks_are_not_written_again_while_others_overflow(tmp_path):
    with StoreHarness(tmp_path, 0) as node:
        for index in range(4):
            node.put((1, index), BLOCK_BYTES)
            node.advance_time(3)
            node.wait_for_writes()
        assert not node.list_files()
        node.advance_time(3)
        node.wait_for_writes()
        assert len(node.list_files()) == 4


def test_overflow_blocks_release_their_disk_space(node):
    descriptor = node.store.get_arena_descriptors()[1]
    node.put((1, 0), 4 * MIB)
    assert os.fstat(descriptor).st_blocks * 512 >= 4 * MIB
    assert node.persist([(1, 0)]) is None
    assert node.get_location((1, 0)).is_segment
    assert node.get_metric("disk_used_bytes") == 4 * MIB + 4 * KIB
    node.wait_until(lambda: os.fstat(descriptor).st_blocks * 512 < MIB)


@pytest.mark.parametrize("is_write_finished", [False, True])
def test_write_behind_does_not_reduce_capacity(tmp_path, is_write_finished):
    with StoreHarness(tmp_path, MIB, 4 * MIB) as node:
        for index in range(4):
            node.put((1, index), BLOCK_BYTES)
        node.advance_time(10)
        if is_write_finished:
            node.wait_for_writes()
        assert node.get_metric("disk_used_bytes") > MIB
        node.put((2, 0), 4 * MIB)
        assert node.get_metric("disk_used_bytes") == 4 * MIB
        with pytest.raises(StorageFullError, match=f"{4 * MIB} of {4 * MIB} bytes of disk"):
            node.store.allocate(1)
        node.wait_for_writes()
        node.wait_until(lambda: not node.list_files())
        assert node.read((1, 3)) == make_bytes((1, 3), BLOCK_BYTES)


def test_write_behind_skips_short_lived_blocks_and_limits_the_file_rate(node):
    for index in range(2000):
        node.put((1, index), 64)
    node.advance_time(1)
    node.wait_for_writes()
    assert node.list_files() == []
    node.advance_time(10)
    node.wait_for_writes()
    assert 0 < len(node.list_files()) <= 100


def test_memory_pressure_starts_write_behind_at_once(node):
    for index in range(4):
        node.put((1, index), BLOCK_BYTES)
    node.advance_time(0.01)
    node.wait_for_writes()
    node.put((2, 0), BLOCK_BYTES)
    assert node.get_location((1, 0)).is_segment


def test_memory_recycled_during_a_write_never_reaches_a_segment(node, monkeypatch):
    is_started, is_recycled = threading.Event(), threading.Event()
    write_segment = segment_writer.write_segment

    def write_after_recycling(*arguments):
        is_started.set()
        is_recycled.wait(60)
        return write_segment(*arguments)

    monkeypatch.setattr(segment_writer, "write_segment", write_after_recycling)
    node.put((1, 0), BLOCK_BYTES)
    node.advance_time(10)
    assert is_started.wait(60)
    node.store.discard((1, 0))
    node.put((2, 0), BLOCK_BYTES)
    is_recycled.set()
    node.restart()
    assert node.store.get_keys() == []


def test_full_file_system_is_an_error(node, monkeypatch):
    node.put((1, 0), BLOCK_BYTES)
    with monkeypatch.context() as patch:
        patch.setattr(os, "posix_fallocate", raise_no_space)
        patch.setattr(os, "fsync", raise_no_space)
        with pytest.raises(StorageFullError, match="No space left"):
            node.store.allocate(2 * MIB)
        assert "No space left" in node.persist([(1, 0)])
    assert node.get_metric("disk_used_bytes") == 0
    assert node.persist([(1, 0)]) is None


def test_persist_reports_the_disk_limit(tmp_path):
    with StoreHarness(tmp_path, MIB, 64 * KIB) as node:
        node.put((1, 0), BLOCK_BYTES)
        assert "disk_bytes=65536" in node.persist([(1, 0)])


@pytest.mark.parametrize("confirmation", ["before", "after", "alias"])
def test_failed_request_releases_only_the_segments_that_no_other_request_needs(tmp_path, confirmation):
    with StoreHarness(tmp_path, 16 * MIB, 4 * BLOCK_BYTES + 64 * KIB) as node:
        keys, later_keys = ([(version, index) for index in range(6)] for version in (1, 2))
        for key in keys + later_keys:
            node.put(key, BLOCK_BYTES)
        saved_key = (3, 0) if confirmation == "alias" else keys[-1]
        node.store.alias(saved_key, keys[-1])
        if confirmation == "before":
            assert node.call(node.store.persist_revocably, [saved_key]) is None
        assert "disk_bytes" in node.call(node.store.persist_revocably, keys)
        if confirmation != "before":
            assert node.call(node.store.persist_revocably, [saved_key]) is None
        assert "disk_bytes" in node.call(node.store.persist_revocably, keys)
        assert node.persist(later_keys[:3]) is None
        assert "disk_bytes" in node.persist(later_keys)
        assert all(node.read(key) == make_bytes(key, BLOCK_BYTES) for key in keys)
        node.restart()
        assert node.read(saved_key) == make_bytes(keys[-1], BLOCK_BYTES)
        assert all(node.read(key) == make_bytes(key, BLOCK_BYTES) for key in later_keys[:3])


def test_failed_request_releases_the_segments_of_evicted_blocks(tmp_path):
    with StoreHarness(tmp_path, 8 * BLOCK_BYTES, 4 * BLOCK_BYTES + 64 * KIB) as node:
        for index in range(6):
            node.put((1, index), BLOCK_BYTES)
        node.call(node.store.persist_revocably, node.store.get_keys())
        for index in range(6):
            node.put((2, index), BLOCK_BYTES)
        node.store.discard_version(2)
        node.put((3, 0), BLOCK_BYTES)
        assert node.persist([(3, 0)]) is None
        assert all(node.read((1, index)) == make_bytes((1, index), BLOCK_BYTES) for index in range(6))


def test_durable_segments_do_not_return_to_memory(tmp_path):
    keys = [(1, index) for index in range(4)]
    with StoreHarness(tmp_path, 8 * BLOCK_BYTES, 4 * BLOCK_BYTES + 64 * KIB) as node:
        for key in keys:
            node.put(key, BLOCK_BYTES)
        node.advance_time(10)
        node.wait_for_writes()
        node.store.release_memory(8 * BLOCK_BYTES)
        assert node.get_metric("spilled_bytes") > 0
        assert node.persist(keys) is None
        node.put((2, 0), BLOCK_BYTES)
        assert "disk_bytes" in node.persist([(2, 0)])
        node.restart()
        assert all(node.read(key) == make_bytes(key, BLOCK_BYTES) for key in keys)


def test_store_restarts_on_a_file_system_without_a_free_block(tmp_path, monkeypatch):
    def write_to_memory_only(descriptor, *arguments):
        is_on_disk = os.fstat(descriptor).st_dev == tmp_path.stat().st_dev
        return raise_no_space() if is_on_disk else pwrite(descriptor, *arguments)

    with StoreHarness(tmp_path) as node:
        node.put((1, 0), BLOCK_BYTES)
        assert node.persist([(1, 0)]) is None
    pwrite = os.pwrite
    monkeypatch.setattr(os, "pwrite", write_to_memory_only)
    with StoreHarness(tmp_path) as node:
        assert node.read((1, 0)) == make_bytes((1, 0), BLOCK_BYTES)
        with pytest.raises(StorageFullError, match="full when the node started"):
            node.store.allocate(2 * MIB)


def test_persist_converts_overflow_blocks_without_double_space(tmp_path):
    with StoreHarness(tmp_path, 0, 10 * BLOCK_BYTES) as node:
        for index in range(8):
            node.put((1, index), BLOCK_BYTES)
        assert node.persist(node.store.get_keys()) is None


def test_persist_synchronizes_a_written_behind_segment_and_its_directory(node, monkeypatch):
    node.put((1, 0), BLOCK_BYTES)
    node.advance_time(10)
    node.wait_for_writes()
    inodes = []
    monkeypatch.setattr(os, "fsync", lambda descriptor: inodes.append(os.fstat(descriptor).st_ino))
    assert node.persist([(1, 0), (9, 9)]) is None
    assert inodes[:2] == [node.list_files()[0].stat().st_ino, node.directory.stat().st_ino]


def test_alias_is_a_hard_link_that_outlives_its_source(node):
    node.put((1, 0), 2 * MIB)
    assert node.persist([(1, 0)]) is None
    node.store.alias((2, 0), (1, 0))
    node.store.alias((3, 0), (1, 0))
    node.store.discard((1, 0))
    assert node.persist([(2, 0), (3, 0)]) is None
    node.restart()
    assert sorted(node.store.get_keys()) == [(2, 0), (3, 0)]
    assert len({path.stat().st_ino for path in node.list_files()}) == 1
    assert node.get_metric("disk_used_bytes") == 2 * MIB + 4 * KIB
    assert node.read((3, 0)) == make_bytes((1, 0), 2 * MIB)


def test_pinned_segment_outlives_its_names_during_a_link(node):
    node.put((1, 0), 2 * MIB)
    assert node.persist([(1, 0)]) is None
    buffer = node.store.acquire((1, 0))
    node.store.alias((2, 0), (1, 0))
    results = []
    node.store.persist([(2, 0)], results.append)
    node.store.discard((1, 0))
    node.store.discard((2, 0))
    node.wait_until(lambda: results)
    assert results == [None]
    assert node.call(node.store.open_memory, buffer) == make_bytes((1, 0), 2 * MIB)
    node.store.release(buffer)
    node.wait_until(lambda: not node.list_files())


@pytest.mark.parametrize("fault", ["corrupt", "truncate", "delete"])
def test_damaged_segment_is_never_returned(node, fault):
    node.put((1, 0), 2 * MIB)
    node.store.alias((2, 0), (1, 0))
    assert node.persist([(1, 0)]) is None
    assert node.read((1, 0)) is not None
    path = node.get_location((1, 0)).path
    if fault == "corrupt":
        corrupt_file(path, MIB)
    elif fault == "truncate":
        os.truncate(path, MIB)
    else:
        os.unlink(path)
    assert node.read((1, 0)) is None
    node.store.discard_segment(path)
    assert node.store.get_keys() == []
    assert node.get_metric("disk_used_bytes") == 0
    if fault == "delete":  # The link of the alias is intact, so it returns.
        node.wait_until(lambda: node.advance_time(1) or node.store.get_keys())
        assert node.read(*node.store.get_keys()) == make_bytes((1, 0), 2 * MIB)
    else:
        node.wait_until(lambda: not node.list_files())


def test_unreadable_segment_is_forgotten_but_not_deleted(node, monkeypatch):
    def raise_permission_error(*arguments, **keywords):
        raise PermissionError(errno.EACCES, "Permission denied")

    node.put((1, 0), 2 * MIB)
    assert node.persist([(1, 0)]) is None
    with monkeypatch.context() as patch:
        patch.setattr("reorder.storage.segment.open", raise_permission_error, raising=False)
        assert node.read((1, 0)) is None
        node.store.discard_segment(node.get_location((1, 0)).path)
        assert node.store.get_keys() == []
        node.store.close()
    node.open()
    assert node.read((1, 0)) == make_bytes((1, 0), 2 * MIB)


@pytest.mark.parametrize("is_evicted", [False, True])
def test_failed_fsync_is_not_retried_on_the_same_file(node, monkeypatch, is_evicted):
    def raise_quota_error(descriptor):
        raise OSError(errno.EDQUOT, "Disk quota exceeded")

    nbytes = 2 * MIB if is_evicted else BLOCK_BYTES
    node.put((1, 0), nbytes)
    node.advance_time(10)
    node.wait_for_writes()
    (first_path,) = node.list_files()
    with monkeypatch.context() as patch:
        patch.setattr(os, "fsync", raise_quota_error)
        assert "quota" in node.persist([(1, 0)])
    if is_evicted:
        assert "quota" in node.persist([(1, 0)])
    else:
        assert node.persist([(1, 0)]) is None
        node.wait_until(lambda: not first_path.exists())
    assert node.read((1, 0)) == make_bytes((1, 0), nbytes)


def test_block_in_memory_survives_the_loss_of_its_segment(node):
    node.put((1, 0), BLOCK_BYTES)
    assert node.persist([(1, 0)]) is None
    node.store.discard_segment(str(node.list_files()[0]))
    assert node.persist([(1, 0)]) is None
    node.restart()
    assert node.read((1, 0)) == make_bytes((1, 0), BLOCK_BYTES)


def test_persist_does_not_confirm_a_corrupt_restored_segment(node):
    node.put((1, 0), 1000)
    assert node.persist([(1, 0)]) is None
    corrupt_file(node.list_files()[0], 500)
    node.restart()
    assert "corrupt" in node.persist([(1, 0)])
    assert (1, 0) not in node.store


def test_restart_removes_torn_and_temporary_files_only(node):
    for index in range(4):
        node.put((1, index), 1000)
    assert node.persist(node.store.get_keys()) is None
    paths = node.list_files()
    os.truncate(paths[0], 500)
    os.truncate(paths[1], 0)
    paths[2].rename(f"{paths[2]}.tmp")
    unrelated_path = node.directory / "notes.tmp"
    unrelated_path.touch()
    node.restart()
    assert node.store.get_keys() == [(1, 3)]
    assert node.list_files() == [paths[3], unrelated_path]


def test_segment_of_an_unknown_format_version_is_ignored_and_kept(node, caplog):
    for index in range(2):
        node.put((1, index), 1000)
    assert node.persist(node.store.get_keys()) is None
    paths = node.list_files()
    corrupt_file(paths[0], 8)
    content = paths[0].read_bytes()
    node.restart()
    assert node.store.get_keys() == [(1, 1)]
    assert "format version 254" in caplog.text
    assert (node.list_files(), paths[0].read_bytes()) == (paths, content)


def test_idle_pages_return_to_the_system_and_live_blocks_stay(tmp_path):
    with StoreHarness(tmp_path, 64 * MIB, 0) as node:
        descriptor = node.store.get_arena_descriptors()[0]
        for index, nbytes in enumerate([100, 24 * MIB, 100]):
            node.put((1, index), nbytes)
        node.store.discard((1, 1))
        node.advance_time(30)
        assert os.fstat(descriptor).st_blocks * 512 >= 24 * MIB
        for step in range(200):
            node.advance_time(1)
            if step == 89:
                node.put((2, 0), 8 * MIB)
        assert os.fstat(descriptor).st_blocks * 512 <= 12 * MIB
        for key, nbytes in [((1, 0), 100), ((1, 2), 100), ((2, 0), 8 * MIB)]:
            assert node.read(key) == make_bytes(key, nbytes)


def test_release_memory_takes_free_pages_and_then_blocks_that_have_a_segment(tmp_path):
    with StoreHarness(tmp_path, 26 * MIB) as node:
        descriptor = node.store.get_arena_descriptors()[0]
        for index in range(3):
            node.put((1, index), 8 * MIB)
        assert node.persist([(1, 1)]) is None
        node.store.discard((1, 0))
        node.store.release_memory(6 * MIB)
        assert os.fstat(descriptor).st_blocks * 512 <= 22 * MIB
        assert not node.get_location((1, 1)).is_segment
        node.store.release_memory(26 * MIB)
        assert os.fstat(descriptor).st_blocks * 512 <= 12 * MIB
        for key in [(1, 1), (1, 2)]:
            assert node.read(key) == make_bytes(key, 8 * MIB)


@pytest.mark.long_except("0", "1")
@pytest.mark.parametrize("seed", range(6))
def test_random_operations_match_a_model(tmp_path, seed):
    generator = random.Random(seed)
    disk_bytes = generator.choice([MIB, 8 * MIB])
    sizes = [0, 100, 5000, 70 * KIB, 200 * KIB, 600 * KIB]
    contents, live_keys, durable_keys, pins = {}, set(), set(), []

    with StoreHarness(tmp_path, MIB, disk_bytes) as node:

        def request_persist(keys):
            node.store.persist(keys, lambda error: error or durable_keys.update(keys))

        def release_pin(index):
            buffer, location, expected = pins.pop(index)
            assert buffer.location in (
                location,
                replace(location, overflow_checksum=compute_checksum(expected)),
            )
            assert node.call(node.store.open_memory, buffer) == expected
            node.store.release(buffer)

        for step in range(1500):
            new_key = (step // 8, step % 8)
            key = generator.choice(sorted(live_keys)) if live_keys else None
            choice = generator.random()
            if choice < 0.22 or key is None:
                nbytes = generator.choice(sizes)
                try:
                    node.put(new_key, nbytes)
                except StorageFullError:
                    continue
                contents[new_key] = make_bytes(new_key, nbytes)
                live_keys.add(new_key)
            elif choice < 0.32:
                node.store.alias(new_key, key)
                contents[new_key] = contents[key]
                live_keys.add(new_key)
            elif choice < 0.61:
                node.store.discard(key)
                live_keys.remove(key)
            elif choice < 0.69:
                buffer = node.store.acquire(key)
                pins.append((buffer, buffer.location, contents[key]))
            elif choice < 0.78 and pins:
                release_pin(generator.randrange(len(pins)))
            elif choice < 0.82:
                request_persist(generator.sample(sorted(live_keys), min(3, len(live_keys))))
            elif choice < 0.92:
                node.advance_time(generator.choice([0.1, 3]))
            elif choice < 0.997:
                node.wait_for_writes()
            else:
                pins.clear()
                node.restart()
                assert set(node.store.get_keys()) >= durable_keys & live_keys
                live_keys = set(node.store.get_keys())
                durable_keys.clear()
                assert all(node.read(key) == contents[key] for key in live_keys)
            assert set(node.store.get_keys()) == live_keys
            assert node.get_metric("disk_used_bytes") <= disk_bytes

        while pins:
            release_pin(0)
        for key in live_keys:
            assert node.read(key) == contents[key]
            node.store.discard(key)
        node.wait_until(lambda: not node.list_files())
        for name in "memory_used_bytes", "disk_used_bytes", "spilled_bytes", "block_count":
            assert node.get_metric(name) == 0
